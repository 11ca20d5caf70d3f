package inspect

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestOccurrencesNeedNoMatch(t *testing.T) {
	const part = `{"resourceLogs":[{"resource":{"attributes":[{"key":"owner","value":{"intValue":"48213007"}}]},"scopeLogs":[{"logRecords":[{` +
		`"body":{"stringValue":"sent 48213007 of 482130070 bytes to ADA"},"severityText":"48213007","attributes":[` +
		`{"key":"trip","value":{"kvlistValue":{"values":[{"key":"legs","value":{"arrayValue":{"values":[{"doubleValue":48213007}]}}}]}}},` +
		`{"key":"balance.48213007","value":{"intValue":"1"}}]}]}]}]}` + "\n"
	fs := vfs.NewMem()
	require.NoError(t, platform.CreateDirectory(fs, "/n1/exports/a"))
	require.NoError(t, platform.WriteFileAtomically(fs, "/n1/exports/a/part.jsonl", []byte(part)))
	report, err := Run(Options{FS: fs, DataDirectory: "/n1", Subjects: []Subject{{Key: "user.id", Value: "48213007"}, {Key: "user.name", Value: "Ada"}}})
	require.NoError(t, err)
	expected := []Occurrence{
		{0, "attributes.balance.********", 1, 1}, {0, "attributes.trip.legs", 1, 1}, {0, "body", 2, 1},
		{0, "resource.attributes.owner", 1, 1}, {0, "severity_text", 1, 1}, {1, "body", 1, 1},
	}
	if report.MatchCount != 0 || report.OccurrenceCount != 7 || !slices.Equal(report.Occurrences, expected) {
		t.Errorf("report = %+v, expected no match and the occurrences %+v", report, expected)
	}
}

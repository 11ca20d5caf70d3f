package inspect

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLargeValuesAreScannedOnceAndCountForEachRow(t *testing.T) {
	const rowCount, maxAllocatedBytes = 500, 64 << 20
	var part string
	for _, riders := range [][2]string{{"r-1", "r-2"}, {"r-2", "r-1"}, {"r-2", "r-2"}} {
		const format = `{"attributes":[{"key":"note","value":{"stringValue":"%s user.id=%s"}}]}`
		text, records := strings.Repeat("library ", 12_000), strings.Repeat(`,{"severityText":"info"}`, rowCount)[1:]
		part += fmt.Sprintf(`{"resourceLogs":[{"resource":`+format+`,"scopeLogs":[{"scope":`+format+`,"logRecords":[%s]}]}]}`+"\n", text, riders[0], text, riders[1], records)
	}
	fs := vfs.NewMem()
	require.NoError(t, platform.CreateDirectory(fs, "/n1/exports/a"))
	require.NoError(t, platform.WriteFileAtomically(fs, "/n1/exports/a/part.jsonl", []byte(part)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	report, err := Run(Options{FS: fs, DataDirectory: "/n1", Subjects: []Subject{{Key: "user.id", Value: "r-1"}}})
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	expected := []Occurrence{{0, "resource.attributes.note", rowCount, rowCount}, {0, "scope.attributes.note", rowCount, rowCount}}
	if report.MatchCount != 2*rowCount || !slices.Equal(report.Occurrences, expected) {
		t.Errorf("report = %+v, expected %d matches and the occurrences %+v", report, 2*rowCount, expected)
	}
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocatedBytes {
		t.Errorf("the audit allocated %d bytes, expected at most %d", allocatedBytes, maxAllocatedBytes)
	}
}

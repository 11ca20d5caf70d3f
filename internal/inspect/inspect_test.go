package inspect

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/require"
)

func TestExportPartIsDecodedAtAnyDepth(t *testing.T) {
	const part = `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"attributes":[{"key":"user.id","value":{"stringValue":"r-1"}}]}]}]}]}` + "\n"
	for _, path := range []string{"exports/a/part.jsonl", "n1/exports/a/part.jsonl"} {
		fs := vfs.NewMem()
		require.NoError(t, platform.CreateDirectory(fs, fs.PathDir("/copy/"+path)))
		require.NoError(t, platform.WriteFileAtomically(fs, "/copy/"+path, []byte(part)))
		report, err := Run(Options{FS: fs, DataDirectory: "/copy", Subjects: []Subject{{Key: "user.id", Value: "r-1"}}})
		require.NoError(t, err)
		if expected := []FileMatches{{Path: path, RecordCount: 1}}; !slices.Equal(report.Files, expected) {
			t.Errorf("Files = %+v, expected %+v", report.Files, expected)
		}
	}
}

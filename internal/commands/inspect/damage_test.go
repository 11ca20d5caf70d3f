package inspect

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/stores/wal"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const firstRiderID = 48213000

func makeRiderRows() (rows []record.Row) {
	for index := range 8 {
		rows = append(rows, record.Row{
			Signal: record.Logs, Position: record.Position{Offset: 1, Ordinal: uint32(index)}, Attributes: segmenttest.EncodeAttribute("user.id", fmt.Sprint(firstRiderID+index)),
		})
	}
	return rows
}

// inspectContent audits a data directory whose only file, at path, has content.
func inspectContent(t *testing.T, path string, content []byte, riderID int) *Report {
	t.Helper()
	fs := vfs.NewMem()
	require.NoError(t, errors.Join(platform.CreateDirectory(fs, fs.PathDir("/data/"+path)), platform.WriteFileAtomically(fs, "/data/"+path, content)))
	report, err := Run(Options{FS: fs, DataDirectory: "/data", Subjects: []Subject{{Key: "user.id", Value: fmt.Sprint(riderID)}}})
	require.NoError(t, err)
	return report
}

func TestNoDamageHidesARecord(t *testing.T) {
	rows := makeRiderRows()
	entry := record.AppendBatch(logentry.AppendBatchHeader(nil, &idempotency.Record{}, true, nil, nil, len(rows)), rows)
	log, encodedSegment := wal.AppendEntryFrame(nil, 1, 1, entry), segmenttest.EncodeRows(t, rows, 1<<20)
	for path, intact := range map[string][]byte{"log/0-1/wal/0000000000000001.wal": log, "log/0-1/overwritten": log, "shards/0-1-1.seg": encodedSegment} {
		if report := inspectContent(t, path, slices.Concat(intact, make([]byte, 100)), firstRiderID); report.MatchCount == 0 || len(report.DamagedFiles) > 0 {
			t.Fatalf("the intact %s gives %+v, expected a match and no damage", path, report)
		}
		for position := 0; position < len(intact); position += 7 {
			flipped := slices.Clone(intact)
			flipped[position] ^= 1
			for name, damaged := range map[string][]byte{"a flipped bit": flipped, "zeros": slices.Concat(intact[:position+1], make([]byte, len(intact)-position-1))} {
				if report := inspectContent(t, path, damaged, firstRiderID); report.MatchCount == 0 && !slices.Equal(report.DamagedFiles, []string{path}) {
					t.Fatalf("%s with %s at byte %d gives %+v, expected a match or damage", path, name, position, report)
				}
			}
		}
	}
}

func TestTornLogIsSearchedForClearText(t *testing.T) {
	log := wal.AppendEntryFrame(nil, 1, 1, fmt.Appendf(nil, "user.id=%d and a further record", firstRiderID))
	torn := log[:bytes.Index(log, []byte("further"))]
	for riderID, expectedCount := range map[int]int{firstRiderID: 1, firstRiderID + 1: 0} {
		if report := inspectContent(t, "log/0-1/wal/0000000000000001.wal", torn, riderID); report.MatchCount != expectedCount || len(report.DamagedFiles) != 1 {
			t.Errorf("the audit for %d gives %+v, expected %d matches and one damaged file", riderID, report, expectedCount)
		}
	}
}

func TestIntactControlLogIsNotDamaged(t *testing.T) {
	log := wal.AppendEntryFrame(nil, 1, 1, []byte("a command"))
	for _, directory := range []string{"control", "control.superseded.ABC", "control" + platform.TemporarySuffix} {
		if report := inspectContent(t, directory+"/wal/0000000000000001.wal", log, firstRiderID); len(report.DamagedFiles) > 0 {
			t.Errorf("DamagedFiles = %q, expected none", report.DamagedFiles)
		}
	}
}

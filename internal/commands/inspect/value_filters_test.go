package inspect

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/stores/storedir"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestOutdatedValueFilterMatchesUnlessItsFileIsBeingPatched(t *testing.T) {
	// Row 0 is a linked record: it has the ride ID, but not the value of its rider.
	rows := make([]record.Row, 100)
	for rider := range rows {
		rows[rider] = record.Row{
			Signal: record.Logs, Position: record.Position{Offset: 1, Ordinal: uint32(rider)}, Subjects: []record.SubjectDigest{segmenttest.DigestRider(rider)},
			Attributes: segmenttest.EncodeAttribute("ride.id", fmt.Sprintf("ride-%016x", uint64(rider+1)*0x9e3779b97f4a7c15)),
		}
	}
	original := segmenttest.EncodeRows(t, rows, 1<<20)
	f := segmenttest.MustOpenBytes(t, append([]byte(nil), original...))
	require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(0)))
	scrubbed, outdated, table := segmenttest.ReadFileBytes(t, f), segmenttest.ReadFileBytes(t, f), f.Header().GetFilterTable(record.Logs)
	copy(outdated[table.Offset:][:table.Count], original[table.Offset:])
	encodeRedoLog := func(segmentID uint64) []byte {
		return storedir.SealPayload("TLSR", binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, segmentID), 0))
	}
	for name, test := range map[string]struct {
		content, redoLog []byte
		otherFileName    string
		expectedCount    int
	}{
		"scrubbed":              {scrubbed, storedir.SealPayload("TLSR", nil), "state", 0},
		"outdated":              {outdated, storedir.SealPayload("TLSR", nil), "state", 1},
		"patch of another file": {outdated, encodeRedoLog(8), "distrust-6", 1},
		"patch in progress":     {outdated, encodeRedoLog(7), "state", 0},
		"lost redo log":         {outdated, storedir.SealPayload("TLSR", nil), "distrust-7", 0},
	} {
		fs := vfs.NewMem()
		require.NoError(t, errors.Join(
			platform.CreateDirectory(fs, "/data/shards"),
			platform.WriteFileAtomically(fs, fmt.Sprintf("/data/shards/%020d-%020d-%010d%s", 0, 1, 7, segment.FileSuffix), test.content),
			platform.WriteFileAtomically(fs, "/data/shards/redo", test.redoLog),
			platform.WriteFileAtomically(fs, "/data/shards/"+test.otherFileName, nil)))
		report, err := Run(Options{FS: fs, DataDirectory: "/data", Subjects: []Subject{{Key: "user.id", Value: "rider-0"}}})
		if err != nil || report.MatchCount != test.expectedCount {
			t.Errorf("%s: Run() = %+v, %v, expected %d matches", name, report, err, test.expectedCount)
		}
	}
}

package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// The frame kinds of docs/internals/format/segment.md.
const (
	kindPageDetail = 3
	kindDictionary = 4
)

func flipBit(t *testing.T, fs vfs.FS, path string, offset int) {
	data, err := platform.ReadFile(fs, path)
	require.NoError(t, err)
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

// findFrame returns the offset of the frame with index among those of kind.
func findFrame(t *testing.T, fs vfs.FS, path string, kind byte, index int) int {
	data, err := platform.ReadFile(fs, path)
	require.NoError(t, err)
	var offsets []int
	for offset := range len(data) - 13 {
		if bytes.HasPrefix(data[offset:], []byte("TLSG")) && data[offset+13] == kind {
			offsets = append(offsets, offset)
		}
	}
	return offsets[index]
}

// listUnreadableRows returns those of rows that the audit does not find whole in the file at path.
func listUnreadableRows(t *testing.T, fs vfs.FS, path string, rows []record.Row) []record.Row {
	encodeFields := func(row *record.Row) string {
		return string(slices.Concat(row.Resource, row.Scope, row.Name, row.Attributes, row.Body, row.Rest, row.SpanID[:]))
	}
	found := map[record.Position]string{}
	require.NoError(t, audit.VisitFile(fs, path, audit.Visitor{Row: func(row *record.Row) { found[row.Position] = encodeFields(row) }}))
	return filterRows(rows, func(row *record.Row) bool { return found[row.Position] != encodeFields(row) })
}

// findSubject returns a subject from the middle of rows.
func findSubject(rows []record.Row) record.SubjectDigest {
	rows = filterRows(rows, func(row *record.Row) bool { return len(row.NamedSubjects()) > 0 })
	return rows[len(rows)/2].NamedSubjects()[0]
}

func TestDamagedPageStopsOnlyTheQueriesAndErasuresThatNeedIt(t *testing.T) {
	runWithStore(t, Config{PageBytes: 1500}, Options{}, func(t *testing.T, f *fixture) {
		f.append(1, 10)
		path := listSegmentPaths(t, f.fs)[0]
		flipBit(t, f.fs, path, findFrame(t, f.fs, path, kindPageDetail, 5)+15)
		unreadable := listUnreadableRows(t, f.fs, path, f.rows)
		for range 2 {
			snapshot := f.Snapshot()
			if _, err := scanAllSignals(snapshot, Selection{}, f.ledger.set.View()); err == nil {
				t.Fatal("a scan of the damaged page succeeds, expected an error")
			}
			snapshot.Release()
		}
		unrelated := findSubject(filterRows(f.rows, func(row *record.Row) bool {
			return len(row.NamedSubjects()) > 0 && !slices.ContainsFunc(unreadable, func(lost record.Row) bool { return slices.Contains(lost.NamedSubjects(), row.NamedSubjects()[0]) })
		}))
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{EndTime: 1}), nil)
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{Subject: &unrelated}),
			filterRows(f.rows, func(row *record.Row) bool { return slices.Contains(row.NamedSubjects(), unrelated) }))

		f.ledger.erase(unrelated)
		waitForBackgroundWork()
		f.requireScrubbed()
		f.ledger.erase(findSubject(unreadable))
		waitForBackgroundWork()
		if current := f.Status(); current.Scrubbed.Sequence != 1 || current.Err != nil {
			t.Fatalf("Status() = %+v, expected the damaged page to hold sequence 1", current)
		}
	})
}

func TestBitFlipInAnEmptyRedoLogLeavesTheSegmentsReadable(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(2, 1)
		require.NoError(t, f.Close())
		flipBit(t, f.fs, f.directory.JoinPath(redoFileName), 6)
		recordtest.RequireSameRows(t, scanStore(t, openStore(t, f.fs, f.ledger, Config{}, Options{}), Selection{}), f.rows)
	})
}

// At the configured rate, a pass over this store would take more than two weeks.
func TestVerificationFindsDamageWithinAWeekAcrossRestarts(t *testing.T) {
	const week, restartInterval = 7 * 24 * time.Hour, 12 * time.Hour
	config := Config{VerifyBytesPerSecond: 1, MaxSegmentRowCount: 1}
	runWithStore(t, config, Options{}, func(t *testing.T, f *fixture) {
		for f.Status().StoredBytes < 2*int64(week.Seconds()) {
			f.append(1, 20)
		}
		paths := listSegmentPaths(t, f.fs)
		damagedPaths := []string{paths[0], paths[len(paths)/2], paths[len(paths)-1]}
		for _, path := range damagedPaths {
			flipBit(t, f.fs, path, 1000)
		}
		for range week / restartInterval {
			require.NoError(t, f.Close())
			f.Store = openStore(t, f.fs, f.ledger, config, Options{})
			time.Sleep(restartInterval)
		}
		if corrupt := f.Status().Corrupt; len(corrupt) != len(damagedPaths) {
			t.Fatalf("Corrupt = %v after a week, expected %d ranges", corrupt, len(damagedPaths))
		}
		require.NoError(t, f.Close())
		time.Sleep(week)
		if age := openStore(t, f.fs, f.ledger, config, Options{}).verifier.getVerificationAge(); age < week || age > 2*week {
			t.Fatalf("getVerificationAge() = %s after a week of downtime, expected one to two weeks", age)
		}
	})
}

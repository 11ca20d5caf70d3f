package store

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (f *fixture) requireSegmentCount(expected int) {
	f.t.Helper()
	if current := f.Status(); current.SegmentCount != expected || current.Err != nil {
		f.t.Fatalf("Status() = %+v, expected %d segments", current, expected)
	}
}

func TestErasureFindsAResourceAfterOnesThatOnlyTheMergeAdmits(t *testing.T) {
	testErasureInMergedResource(t, func(*testing.T, *fixture) {})
}

// shifted_tokens.seg is the merged segment from a writer with the defect of release 7554404.
func openShiftedTokens(t *testing.T, f *fixture) {
	reopenWithSegment(t, f, "testdata/shifted_tokens.seg")
}

// reopenWithSegment overwrites the only segment of f with the file at path.
func reopenWithSegment(t *testing.T, f *fixture, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	f.fs = f.fs.CrashClone(vfs.CrashCloneCfg{})
	file, err := f.fs.Create(listSegmentPaths(t, f.fs)[0], vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
	f.Store = openStore(t, f.fs, f.ledger, Config{}, Options{})
}

func TestBackfillRewritesASegmentWithShiftedTokens(t *testing.T) {
	testErasureInMergedResource(t, func(t *testing.T, f *fixture) {
		openShiftedTokens(t, f)
		f.ledger.extendRules(subject.KeyRule{Key: "trip.id"})
		waitForBackgroundWork()
	})
}

func testErasureInMergedResource(t *testing.T, afterMerge func(*testing.T, *fixture)) {
	// By the time of the merge, no pooled Writer remembers the values.
	runWithStore(t, Config{IdleMergeDelay: 10 * time.Minute}, Options{}, func(t *testing.T, f *fixture) {
		view := f.ledger.set.View()
		for offset := logpos.Offset(1); offset <= 4; offset++ {
			rows := []record.Row{{Signal: record.Logs, Resource: encodeResource("owner", formatKeylessID(1))}}
			// Beyond 1 MiB, a dictionary refuses a device that has only one rider in its segment.
			for pod := range 300 {
				rows = append(rows, record.Row{Signal: record.Traces, Resource: encodeResource("pod", fmt.Sprint(pod, strings.Repeat(" ", 3600)))})
				rows = append(rows, record.Row{Signal: record.Logs, Resource: encodeResource("job", fmt.Sprint(pod))})
			}
			for device := range uint64(60) {
				rows = append(rows, record.Row{Signal: record.Traces, Resource: encodeResource("model", fmt.Sprint(device)), Attributes: encodeAttributes("user.id", fmt.Sprint("r-", 4*device+uint64(offset)))})
			}
			for index := range rows {
				rows[index].Position = record.Position{Offset: offset, Ordinal: uint32(index)}
				view.Matcher().SetSubjects(&rows[index])
			}
			require.NoError(t, buildRows(f.Store, rows, offset, view.Stamp()))
			f.rows = append(f.rows, rows...)
		}
		time.Sleep(10 * time.Minute)
		waitForBackgroundWork()
		f.requireSegmentCount(1)
		afterMerge(t, f)
		f.ledger.erase(f.ledger.digestSubject("user.id", formatKeylessID(1)))
		waitForBackgroundWork()
		if count, expected := countStore(t, f.Store), len(f.rows)-4; count != expected {
			t.Fatalf("%d rows are left after the erasure, expected %d", count, expected)
		}
		f.requireScrubbed()
	})
}

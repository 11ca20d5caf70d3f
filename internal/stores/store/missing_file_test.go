package store

import (
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSegmentDeletedWithoutADescriptorIsCorrupt(t *testing.T) {
	runWithStore(t, Config{MaxOpenFileCount: 2}, Options{DefersMerges: true}, func(t *testing.T, f *fixture) {
		f.append(8, 1)
		waitForBackgroundWork()
		require.NoError(t, f.fs.Remove(listSegmentPaths(t, f.fs)[0]))
		snapshot := f.Snapshot()
		_, err := scanAllSignals(snapshot, Selection{}, f.ledger.set.View())
		snapshot.Release()
		lost := Range{Through: 1}
		if corrupt := f.Status().Corrupt; err == nil || !slices.Equal(corrupt, []Range{lost}) {
			t.Fatalf("the scan returns %v and Corrupt = %v, expected an error and %v", err, corrupt, lost)
		}
		require.NoError(t, f.Salvage(t.Context(), lost, nil, func(SalvageResult) bool { return true }))
		if corrupt := f.Status().Corrupt; len(corrupt) > 0 {
			t.Fatalf("Corrupt = %v after the salvage, expected none", corrupt)
		}
	})
}

func TestVerificationFindsASegmentThatWasDeletedWhileOpen(t *testing.T) {
	runWithStore(t, Config{VerifyInterval: time.Minute}, Options{DefersMerges: true}, func(t *testing.T, f *fixture) {
		f.append(2, 1)
		waitForBackgroundWork()
		require.NoError(t, f.fs.Remove(listSegmentPaths(t, f.fs)[0]))
		time.Sleep(2 * time.Minute)
		deleted := Range{Through: 1}
		if corrupt := f.Status().Corrupt; !slices.Equal(corrupt, []Range{deleted}) {
			t.Fatalf("Corrupt = %v, expected %v", corrupt, deleted)
		}
		require.NoError(t, f.Salvage(t.Context(), deleted, nil, func(SalvageResult) bool { return true }))
		if corrupt, paths := f.Status().Corrupt, listSegmentPaths(t, f.fs); len(corrupt) > 0 || len(paths) != 2 {
			t.Fatalf("Corrupt = %v and the files are %v after the salvage, expected none and two", corrupt, paths)
		}
	})
}

// A verification pins no segment, so the store can remove one between its last read and the lookup of its name.
func TestVerificationReportsNoSegmentThatTheStoreHasRemoved(t *testing.T) {
	runWithStore(t, Config{}, Options{DefersMerges: true}, func(t *testing.T, f *fixture) {
		f.append(1, 1)
		waitForBackgroundWork()
		set := f.set
		set.mutex.Lock()
		verified := set.verifier.queue.Front().Value.(*entry)
		set.mutex.Unlock()
		set.update(func() { set.reclassifyLocked(verified, func() { verified.isRetired = true }) })
		require.NoError(t, f.fs.Remove(set.getPath(verified)))
		require.NoError(t, set.verifier.checkDirectoryEntry(verified))
	})
}

package store

import (
	"errors"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// addLinkEntry appends an erasure and its link entry, which match no row.
func (l *ledger) addLinkEntry() {
	l.erase(record.SubjectDigest{1})
	sequence := l.set.View().Stamp().Sequence + 1
	require.NoError(l.t, l.set.Apply(tombstone.Delta{After: sequence - 1, Through: sequence, Links: []tombstone.Link{{Sequence: sequence, Erasure: sequence - 1}}}))
}

// expireLinks appends an entry that expires all link tombstones.
func (l *ledger) expireLinks() {
	view := l.set.View()
	require.NoError(l.t, l.set.Apply(tombstone.Delta{After: view.Stamp().Sequence, Through: view.Stamp().Sequence + 1, LinksExpiredThrough: view.LastLinkSequence()}))
}

func TestLinkEntryIsAcknowledgedOnlyWithAStoredStamp(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(2, 2)
		f.interceptWrites(func(operation errorfs.Op) error {
			if strings.Contains(operation.Path, stateFileName) {
				return syscall.ENOSPC
			}
			return nil
		})
		f.ledger.addLinkEntry()
		waitForBackgroundWork()
		if actual := f.Acknowledge(watermark.Unbounded); actual.Sequence > 1 {
			t.Fatalf("Acknowledge() = %v without a state file, expected at most sequence 1", actual)
		}
		f.onWrite.Store(nil)
		waitForBackgroundWork()
		if actual := f.Acknowledge(watermark.Unbounded); actual.Sequence != 2 {
			t.Fatalf("Acknowledge() = %v, expected sequence 2", actual)
		}
		crashed, withDamagedState := f.fs.CrashClone(vfs.CrashCloneCfg{}), f.fs.CrashClone(vfs.CrashCloneCfg{})
		damageFile(t, withDamagedState, f.directory.JoinPath(stateFileName), 8)
		f.ledger.expireLinks()
		for _, disk := range []vfs.FS{crashed, withDamagedState} {
			reopened := openStore(t, disk, f.ledger, Config{}, Options{})
			waitForBackgroundWork()
			if current := reopened.Status(); current.Scrubbed.Sequence != 3 || len(current.Corrupt) > 0 {
				t.Fatalf("Status() = %+v, expected sequence 3 and no corrupt range", current)
			}
		}
	})
}

// The copy passes a link entry while it is in flight, so its header has an older stamp.
func TestStampOfACopyIsStoredWithIt(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.appendModelSegments(1, 12_000)
		disk := vfs.NewCrashableMem()
		receiver := openStore(t, disk, f.ledger, Config{}, Options{})
		reader, writer := io.Pipe()
		go func() { writer.CloseWithError(f.Send(t.Context(), writer, Range{Through: 1}, watermark.Stamp{})) }()
		time.AfterFunc(time.Second/2, f.ledger.addLinkEntry)
		// The maintenance task would store the stamp a moment after the commit.
		require.NoError(t, receiver.collector.lock.Acquire(t.Context(), 1))
		require.NoError(t, receiver.Receive(t.Context(), slowReader{reader}))
		crashed := disk.CrashClone(vfs.CrashCloneCfg{})
		receiver.collector.lock.Release(1)
		f.ledger.expireLinks()
		reopened := openStore(t, crashed, f.ledger, Config{}, Options{})
		waitForBackgroundWork()
		if current := reopened.Status(); current.Scrubbed.Sequence != 3 {
			t.Fatalf("Status() = %+v, expected sequence 3", current)
		}
	})
}

func TestFileBelowExpiredLinksIsNotUsed(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(1, 2)
		rolledBack := f.fs.CrashClone(vfs.CrashCloneCfg{})
		f.ledger.addLinkEntry()
		waitForBackgroundWork()
		f.ledger.expireLinks()
		stale := openStore(t, rolledBack, f.ledger, Config{}, Options{})
		waitForBackgroundWork()
		current := stale.Status()
		if current.Scrubbed.Sequence != 0 || len(current.Corrupt) != 1 {
			t.Fatalf("Status() = %+v, expected a corrupt range that holds sequence 0", current)
		}
		snapshot := stale.Snapshot()
		_, err := scanAllSignals(snapshot, Selection{}, f.ledger.set.View())
		snapshot.Release()
		if err == nil {
			t.Fatal("the scan succeeded, expected an error")
		}
		if err := stale.Salvage(t.Context(), current.Corrupt[0], nil, func(SalvageResult) bool { return false }); !errors.Is(err, ErrLossRefused) {
			t.Fatalf("Salvage() = %v, expected %v", err, ErrLossRefused)
		}
	})
}

func TestFileWithoutAHeaderLowersNoStoredStamp(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(1, 2)
		f.ledger.addLinkEntry()
		waitForBackgroundWork()
		f.append(1, 2)
		require.NoError(t, f.Close())
		damageFile(t, f.fs, listSegmentPaths(t, f.fs)[1], 20)
		f.ledger.expireLinks()
		reopened := openStore(t, f.fs, f.ledger, Config{}, Options{})
		require.NoError(t, errors.Join(reopened.DropThrough(1), reopened.Close()))
		reopened = openStore(t, f.fs, f.ledger, Config{}, Options{})
		waitForBackgroundWork()
		if corrupt := reopened.Status().Corrupt; len(corrupt) != 1 {
			t.Fatalf("Corrupt = %v, expected only the damaged segment", corrupt)
		}
	})
}

package wal

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestCompactionAcceptsAFileThatIsAlreadyGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		log, _ := openLog(t, fs)
		defer log.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, log.Append(ctx, State{Term: 1}, []*raftpb.Entry{newEntry(1, 1, "B"), newEntry(2, 1, "kept")}))
		require.NoError(t, fs.Remove(log.getPath(log.files[0].sequence)))
		require.NoError(t, compactAndRemove(ctx, log, newSnapshot(1), nil))
	})
}

func TestRetriedWriteIsTrackedUntilItSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		var tracker diskspace.ErrorTracker
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpCreate {
				return syscall.EPERM
			}
			return nil
		}))
		log, _, err := Open(newEnv(fs), testDirectory, Options{WriteErrors: &tracker})
		require.NoError(t, err)
		defer log.Close()
		isFailing.Store(true)
		result := make(chan error)
		go func() { result <- log.Append(t.Context(), State{Term: 1}, []*raftpb.Entry{newEntry(1, 1, "data")}) }()
		for _, expected := range []error{nil, syscall.EPERM} {
			time.Sleep(diskspace.MinErrorAge * 2 / 3)
			if age, err := tracker.GetLastingError(); !errors.Is(err, expected) {
				t.Errorf("GetLastingError() = %v, %v, expected %v", age, err, expected)
			}
		}
		isFailing.Store(false)
		require.NoError(t, <-result)
		_, err = tracker.GetLastingError()
		require.NoError(t, err)
	})
}

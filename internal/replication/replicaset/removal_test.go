package replicaset

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// reportRemoval returns the report of a Set a minute after it has begun to destroy its replica on fs.
func reportRemoval(t *testing.T, fs vfs.FS, destroyError error) (report cluster.Report) {
	env := platform.NewSystemEnv()
	env.FS = fs
	require.NoError(t, fs.MkdirAll("/storage/0-1/wal", 0o700))
	set := New(env, destroyingView{}, Config[Instance]{
		Directory: "/storage", ReportSoon: func() {},
		List:    func(partition *cluster.Partition) []cluster.Replica { return partition.Storage },
		Destroy: func(cluster.Epoch) error { return destroyError },
	})
	err := set.Start()
	require.NoError(t, err)
	time.Sleep(time.Minute)
	set.AddToReport(&report)
	require.NoError(t, set.Close())
	return report
}

func TestRemovalNeedsNoFreeSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		report := reportRemoval(t, fs, syscall.ENOSPC)
		names, err := fs.List("/storage/0-1")
		if len(report.Replicas) != 1 || !report.Replicas[0].Destroyed || len(names) > 0 || err != nil {
			t.Errorf("reports are %+v and files %q, %v; expected a destroyed replica with an empty directory", report.Replicas, names, err)
		}
	})
}

func TestFailedRemovalIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report := reportRemoval(t, newFSWithoutRemovals(), nil)
		if len(report.WriteErrors) != 1 || report.WriteErrors[0].Epoch != 1 || report.Replicas[0].Destroyed {
			t.Errorf("report is %+v, expected a write error of a replica that is not destroyed", report)
		}
	})
}

func newFSWithoutRemovals() vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemoveAll {
			return syscall.EPERM
		}
		return nil
	}))
}

func TestUndeletableUnregisteredReplicaPreventsTheStart(t *testing.T) {
	env := platform.NewSystemEnv()
	env.FS = newFSWithoutRemovals()
	require.NoError(t, env.FS.MkdirAll("/storage/0-7/wal", 0o700))
	err := New(env, fixedView{}, Config[Instance]{Directory: "/storage", ReportSoon: func() {}, List: func(*cluster.Partition) []cluster.Replica { return nil }}).Start()
	if !errors.Is(err, syscall.EPERM) {
		t.Errorf("Start() = %v, expected %v", err, syscall.EPERM)
	}
}

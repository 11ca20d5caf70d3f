package replicaset

import (
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// fixedView assigns one storage replica to node 1.
type fixedView struct{ cluster.View }

func (fixedView) LocalID() cluster.NodeID     { return 1 }
func (fixedView) MapChanged() <-chan struct{} { return nil }
func (fixedView) Map() *cluster.Map {
	return &cluster.Map{Partitions: []cluster.Partition{{Storage: []cluster.Replica{{Node: 1, Epoch: 1, State: cluster.ReplicaActive}}}}}
}

func TestFullDiskAtOpenIsNoFailure(t *testing.T) {
	for openError, expectedCount := range map[error]int{syscall.ENOSPC: 0, syscall.EIO: 1} {
		env := platform.NewSystemEnv()
		env.FS = vfs.NewMem()
		set := New(env, fixedView{}, Config[Instance]{
			Directory: "/storage", ReportSoon: func() {},
			List: func(partition *cluster.Partition) []cluster.Replica { return partition.Storage },
			Open: func(*cluster.Partition, cluster.Replica, string) (Instance, error) {
				return nil, fmt.Errorf("open: %w", openError)
			},
		})
		err := set.Start()
		require.NoError(t, err)
		var report cluster.Report
		set.AddToReport(&report)
		require.NoError(t, set.Close())
		if len(report.Replicas) != expectedCount {
			t.Errorf("%v: reports are %+v, expected %d failures", openError, report.Replicas, expectedCount)
		}
	}
}

// destroyingView has replaced the replica of fixedView.
type destroyingView struct{ fixedView }

func (v destroyingView) Map() *cluster.Map {
	clusterMap := v.fixedView.Map()
	clusterMap.Partitions[0].Storage[0].State = cluster.ReplicaDestroying
	return clusterMap
}

func TestPostponedRemovalKeepsAndReportsTheFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		env := platform.NewSystemEnv()
		env.FS = vfs.NewMem()
		require.NoError(t, env.FS.MkdirAll("/storage/0-1", 0o700))
		for _, isRemoved := range []bool{false, true} {
			set := New(env, destroyingView{}, Config[Instance]{
				Directory: "/storage", ReportSoon: func() {},
				List:                func(partition *cluster.Partition) []cluster.Replica { return partition.Storage },
				MustPostponeRemoval: func(*cluster.Partition) bool { return !isRemoved },
			})
			err := set.Start()
			require.NoError(t, err)
			time.Sleep(time.Hour)
			var report cluster.Report
			set.AddToReport(&report)
			epochs, err := ListEpochs(env.FS, "/storage")
			require.NoError(t, err)
			if len(report.Replicas) != 1 || report.Replicas[0].Destroyed != isRemoved || (len(epochs) == 0) != isRemoved {
				t.Errorf("epochs are %v and reports %+v; a removal is expected: %v", epochs, report.Replicas, isRemoved)
			}
			require.NoError(t, set.Close())
		}
	})
}

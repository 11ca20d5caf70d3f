package replicaset

import (
	"fmt"
	"syscall"
	"testing"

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
		set, err := Start(env, fixedView{}, Config[Instance]{
			Directory: "/storage", ReportSoon: func() {},
			List: func(partition *cluster.Partition) []cluster.Replica { return partition.Storage },
			Open: func(*cluster.Partition, cluster.Replica, string) (Instance, error) {
				return nil, fmt.Errorf("open: %w", openError)
			},
		})
		require.NoError(t, err)
		var report cluster.Report
		set.AddToReport(&report)
		require.NoError(t, set.Close())
		if len(report.Replicas) != expectedCount {
			t.Errorf("%v: reports are %+v, expected %d failures", openError, report.Replicas, expectedCount)
		}
	}
}

package node

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
)

// slowReplicaFS delays each listing of the directory of a replica.
type slowReplicaFS struct{ vfs.FS }

func (f slowReplicaFS) List(directory string) ([]string, error) {
	if name := f.PathBase(directory); strings.HasPrefix(name, "0-") || strings.HasPrefix(name, "1-") {
		time.Sleep(20 * time.Second)
	}
	return f.FS.List(directory)
}

func TestFullCollectorSpillsWhileItsOtherReplicasOpen(t *testing.T) {
	runSeparateNodes(t, func(_ *testing.T, c *restorableCluster) {
		c.configure = func(o *Options) { o.Config.Partitions = 2 }
		logRoles := []cluster.Role{cluster.RoleController, cluster.RoleCollector, cluster.RoleQuery}
		var collector *separateNode
		for _, name := range restorableHosts {
			collector = c.startNode(name, logRoles, nil, restorableHosts...)
		}
		var storageNodes []*separateNode
		for _, name := range []string{"d", "e"} {
			storageNodes = append(storageNodes, c.startNode(name, []cluster.Role{cluster.RoleStorage}, nil, restorableHosts...))
		}
		c.sendTraceRecord(0, "")
		for _, storage := range storageNodes {
			storage.stop()
		}
		// The collector stops with ranges that are cut, and not yet in its spill.
		for number := range 32 {
			c.sendTraceRecord(number+1, "")
			time.Sleep(250 * time.Millisecond)
		}
		disk := collector.stop()

		availableBytes := new(atomic.Int64)
		availableBytes.Store(1 << 20)
		c.wrapDisk = func(fs vfs.FS) vfs.FS { return slowReplicaFS{tombstoneSpaceFS{fs, availableBytes}} }
		collector = c.startNode("c", logRoles, disk, restorableHosts...)
		time.Sleep(4 * time.Minute)
		select {
		case <-collector.exited:
			t.Fatalf("the collector has exited with %v, expected it to run", collector.err)
		default:
		}
	})
}

package node

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// unwritableMapFS fails each write of the cluster map while isFull is set.
type unwritableMapFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f unwritableMapFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.isFull.Load() && f.PathBase(path) == "map"+platform.TemporarySuffix {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(path, category)
}

func TestControllerThatCannotStoreTheMapConfirmsNoNode(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		controllerHosts, isFull := []string{"x", "a", "b"}, new(atomic.Bool)
		c.wrapDisk = func(disk vfs.FS) vfs.FS { return unwritableMapFS{disk, isFull} }
		c.startNode("x", controllerRoles, nil, controllerHosts...)
		c.wrapDisk = nil
		c.startNode("a", cluster.AllRoles, nil, controllerHosts...)
		c.startNode("b", cluster.AllRoles, nil, controllerHosts...)
		c.startNode("c", dataRoles, nil, controllerHosts...)
		c.waitUntilReady()
		time.Sleep(10 * time.Second)
		isFull.Store(true)
		added := c.startNode("added", dataRoles, nil, controllerHosts...)
		hasReplica := func() bool {
			names, err := added.disk.List("/data/" + datadir.Log)
			require.NoError(t, err)
			return slices.ContainsFunc(names, func(name string) bool { return '0' <= name[0] && name[0] <= '9' })
		}
		time.Sleep(10 * time.Second)
		require.NoError(t, c.admin.SetPartitionCount(t.Context(), 3))
		if time.Sleep(15 * time.Second); hasReplica() {
			t.Error("the added node has a log replica before every controller has stored a map with it")
		}
		isFull.Store(false)
		require.WaitUntil(t, time.Minute, time.Second, "the added node has a log replica", hasReplica)
	})
}

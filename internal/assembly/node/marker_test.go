package node

import (
	"errors"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// observedFS calls its functions, unless they are nil, before the operation of that name.
type observedFS struct {
	vfs.FS
	beforeRemove, beforeCreate func(name string)
}

func (o observedFS) Remove(name string) error {
	if o.beforeRemove != nil {
		o.beforeRemove(name)
	}
	return o.FS.Remove(name)
}

func (o observedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if o.beforeCreate != nil {
		o.beforeCreate(name)
	}
	return o.FS.Create(name, category)
}

func TestDecommissionMarkerPrecedesTheRemovalOfTheIdentity(t *testing.T) {
	const markerPath = "/decommissioned"
	runConfiguredCluster(t, func(o *Options) { o.DecommissionMarkerPath = markerPath }, func(t *testing.T, c configuredCluster) {
		var hadMarker atomic.Bool
		c.wrapDisk = func(disk vfs.FS) vfs.FS {
			return observedFS{FS: disk, beforeRemove: func(name string) {
				if _, err := disk.Stat(markerPath); path.Base(name) == "identity" {
					hadMarker.Store(err == nil)
				}
			}}
		}
		drained := c.startNode("d", dataRoles, nil, restorableHosts...)
		time.Sleep(10 * time.Second)
		nodes := c.getCluster().Nodes
		_, err := c.admin.DecommissionNode(t.Context(), nodes[slices.IndexFunc(nodes, func(node client.Node) bool { return node.Name == "d" })].ID, client.DecommissionRequest{})
		require.NoError(t, err)
		<-drained.exited
		if !errors.Is(drained.err, membership.ErrDecommissioned) || !hadMarker.Load() {
			t.Errorf("the node has exited with %v, and its marker preceded the removal: %t", drained.err, hadMarker.Load())
		}
	})
}

// The nodes of one machine share the marker of their secret.
func TestSecretMarkerIsWrittenThroughAFileOfEachNode(t *testing.T) {
	runConfiguredCluster(t, func(o *Options) { o.SecretMarkerPath = "/secret.used" }, func(t *testing.T, c configuredCluster) {
		names := make(chan string, 2)
		c.wrapDisk = func(disk vfs.FS) vfs.FS {
			return observedFS{FS: disk, beforeCreate: func(name string) {
				if strings.HasPrefix(name, "/secret.used") {
					names <- name
				}
			}}
		}
		c.startNode("d", dataRoles, nil, restorableHosts...)
		c.startNode("e", dataRoles, nil, restorableHosts...)
		if first, second := <-names, <-names; first == second {
			t.Errorf("two nodes write to %s", first)
		}
	})
}

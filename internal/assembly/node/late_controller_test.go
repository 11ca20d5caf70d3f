package node

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestControllerThatRegistersLateLowersTheFirstVersionOnlyIfItIsOlder(t *testing.T) {
	newest := version.GetRelease().Versions.Max
	for lateVersion, expected := range map[version.Version]version.Version{newest: newest, newest - 1: version.Baseline} {
		runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
			controllers := []string{"x", "y", "z"}
			for _, name := range restorableHosts {
				c.startNode(name, dataRoles, nil, controllers...)
			}
			c.startNode("x", controllerRoles, nil, controllers...)
			c.startNode("y", controllerRoles, nil, controllers...)
			var delay sync.Once
			c.configure, c.wrapDisk = withVersions(version.Baseline, lateVersion), func(disk vfs.FS) vfs.FS {
				return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpMkdirAll && strings.Contains(operation.Path, datadir.Control) {
						delay.Do(func() { time.Sleep(15 * time.Second) })
					}
					return nil
				}))
			}
			c.startNode("z", controllerRoles, nil, controllers...)
			time.Sleep(12 * time.Second)
			description, err := c.admin.GetCluster(t.Context())
			if require.NoError(t, err); len(description.Nodes) != 5 || len(description.Partitions) == 0 || version.Version(description.ClusterVersion) != expected {
				t.Errorf("the cluster has %d nodes, %d partitions and version %d, expected 5, some and %d",
					len(description.Nodes), len(description.Partitions), description.ClusterVersion, expected)
			}
		})
	}
}

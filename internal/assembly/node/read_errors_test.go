package node

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/datadir"
)

func TestUnreadableDatabaseIsResetOnlyIfAnotherCopyExists(t *testing.T) {
	for name, test := range map[string]struct {
		directory    string
		hosts        []string
		expectsReset bool
	}{
		"one controller":  {datadir.Control + "/state", []string{"c"}, true},
		"one collector":   {datadir.Idempotency, []string{"c"}, true},
		"every collector": {datadir.Idempotency, restorableHosts, false},
	} {
		t.Run(name, func(t *testing.T) {
			runConfiguredCluster(t, nil, func(t *testing.T, c configuredCluster) {
				c.storeRecords(1)
				time.Sleep(10 * time.Second)
				var isReset atomic.Bool
				errorsEnd := time.Now().Add(150 * time.Second)
				c.wrapDisk = func(disk vfs.FS) vfs.FS {
					return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
						if strings.Contains(operation.Path, test.directory+"/RESET") {
							isReset.Store(true)
						}
						if operation.Kind == errorfs.OpFileRead && strings.Contains(operation.Path, test.directory+"/MANIFEST") && !isReset.Load() && time.Now().Before(errorsEnd) {
							return syscall.EIO
						}
						return nil
					}))
				}
				c.restartNodes(test.hosts...)
				time.Sleep(3 * time.Minute)
				if health := c.getCluster().Health.Data; isReset.Load() != test.expectsReset || health.State != client.DataSafe {
					t.Fatalf("reset: %t, health: %+v; expected %t and safe", isReset.Load(), health, test.expectsReset)
				}
				// The same batch again.
				c.batchCount--
				c.storeRecords(1)
				time.Sleep(10 * time.Second)
				c.requireLogCount(1)
			})
		})
	}
}

package keystore

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// failOpens alternates opens that fail at the options file with ones that add a table, until a flush starts a compaction.
func failOpens(t *testing.T) {
	disk, env := vfs.NewCrashableMem(), platform.NewSystemEnv()
	load := func(*Database) error { return nil }
	for range 12 {
		env.FS = disk
		database, err := Open(env, "/state", 64<<10, load)
		require.NoError(t, err)
		batch := database.NewBatch()
		require.NoError(t, errors.Join(batch.Set([]byte("a"), nil, nil), database.Commit(batch, pebble.Sync), batch.Close(), database.Close()))
		var createdTableCount atomic.Int64
		env.FS = errorfs.Wrap(disk.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".dbtmp") {
				return syscall.EIO
			}
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
				createdTableCount.Add(1)
			}
			return nil
		}))
		if _, err := Open(env, "/state", 64<<10, load); !errors.Is(err, syscall.EIO) {
			t.Fatalf("Open() = %v, expected EIO", err)
		}
		if time.Sleep(20 * time.Millisecond); createdTableCount.Load() > 1 {
			t.Fatalf("the failed Open() has created %d tables, expected only that of its flush", createdTableCount.Load())
		}
	}
}

func TestFailedOpenLeavesNoCompactionRunning(t *testing.T) {
	const childVariable = "TOMBLINE_TEST_FAILS_OPENS"
	if os.Getenv(childVariable) != "" {
		failOpens(t)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("the process fails with %v: %.2000s", err, output)
	}
}

package keystore

import (
	"errors"
	"os"
	"os/exec"
	"strings"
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
		env.FS = errorfs.Wrap(disk.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".dbtmp") {
				return syscall.EIO
			}
			return nil
		}))
		if _, err := Open(env, "/state", 64<<10, load); !errors.Is(err, syscall.EIO) {
			t.Fatalf("Open() = %v, expected EIO", err)
		}
		time.Sleep(20 * time.Millisecond)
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
	output, violation := child.CombinedOutput()
	if strings.Contains(string(output), "expected EIO") {
		t.Fatalf("%s", output)
	}
	t.Logf("%.200s", output)
	require.ExpectIntermittentFailure(t, "a node whose database fails to open can panic", violation)
}

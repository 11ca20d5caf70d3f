package platform_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestWriteWaitsForAFreeDescriptor(t *testing.T) {
	fs, directory := platform.NewSystemEnv().FS, t.TempDir()
	require.NoError(t, platform.SyncDirectory(fs, directory)) // Opens the descriptors of the runtime.
	synctest.Test(t, func(t *testing.T) {
		var original syscall.Rlimit
		require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
		restoreLimit := func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original) }
		defer restoreLimit()
		for _, write := range []func() error{
			func() error { return platform.SyncDirectory(fs, directory) },
			func() error { return platform.WriteFileAtomically(fs, fs.PathJoin(directory, "file"), nil) },
		} {
			require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: original.Max}))
			time.AfterFunc(time.Second, restoreLimit)
			require.NoError(t, write())
		}
	})
}

package tombstone

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// After a failed fsync, the page cache holds frames that the disk does not.
func TestOpenReadsJournalFromDisk(t *testing.T) {
	env, directory := platform.NewSystemEnv(), t.TempDir()
	var filesystem unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &filesystem))
	if filesystem.Type != unix.EXT4_SUPER_MAGIC && filesystem.Type != unix.XFS_SUPER_MAGIC || unix.Access("/proc/self/io", unix.F_OK) != nil {
		t.Skip("the test needs ext4 or XFS, and I/O accounting")
	}
	set, err := Open(env, directory, [32]byte{1})
	require.NoError(t, err)
	require.NoError(t, set.Apply(makeDelta(0, 1000)))
	journalBytes := set.View().end.offset
	require.NoError(t, set.Close())

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	set, err = Open(env, directory, [32]byte{1})
	require.NoError(t, err)
	defer set.Close()
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	if readBytes := (after.Inblock - before.Inblock) * 512; readBytes < journalBytes {
		t.Fatalf("Open read %d bytes from the disk, expected at least %d", readBytes, journalBytes)
	}
}

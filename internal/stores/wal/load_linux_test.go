package wal

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// After a failed fsync, the page cache holds frames that the disk does not.
func TestOpenReadsLogFromDisk(t *testing.T) {
	const entryBytes = 1 << 20
	directory := t.TempDir()
	var filesystem unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &filesystem))
	if filesystem.Type != unix.EXT4_SUPER_MAGIC && filesystem.Type != unix.XFS_SUPER_MAGIC || unix.Access("/proc/self/io", unix.F_OK) != nil {
		t.Skip("the test needs ext4 or XFS, and I/O accounting")
	}
	log, _, err := Open(platform.NewSystemEnv(), directory, Options{IsBoundary: isBoundary})
	require.NoError(t, err)
	require.NoError(t, log.Append(t.Context(), State{Term: 1}, []*raftpb.Entry{newEntry(1, 1, strings.Repeat("x", entryBytes))}))
	require.NoError(t, log.Close())
	// A read caches the pages, as a write without direct I/O does.
	paths, err := filepath.Glob(filepath.Join(directory, "*"+FileSuffix))
	require.NoError(t, err)
	for _, path := range paths {
		_, err := os.ReadFile(path)
		require.NoError(t, err)
	}

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	log, _, err = Open(platform.NewSystemEnv(), directory, Options{IsBoundary: isBoundary})
	require.NoError(t, err)
	defer log.Close()
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	if readBytes := (after.Inblock - before.Inblock) * 512; readBytes < entryBytes {
		t.Fatalf("Open read %d bytes from the disk, expected at least %d", readBytes, entryBytes)
	}
}

package keystore

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// noSpaceFS is the real filesystem, except that it reports no free space.
type noSpaceFS struct{ vfs.FS }

func (noSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }
func (noSpaceFS) Unwrap() vfs.FS                             { return vfs.Default }

func TestCommitIfSpaceFailsWithoutAnEffect(t *testing.T) {
	env := platform.NewSystemEnv()
	env.FS = noSpaceFS{env.FS}
	database, err := Open(env, t.TempDir(), 1<<20, func(*Database) error { return nil })
	require.NoError(t, err)
	defer database.Close()
	batch := database.NewBatch()
	defer batch.Close()
	require.NoError(t, batch.Set([]byte("key"), nil, nil))
	if err := database.CommitIfSpace(batch); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("CommitIfSpace() = %v, expected ENOSPC", err)
	}
	if _, _, err := database.Get([]byte("key")); !errors.Is(err, pebble.ErrNotFound) {
		t.Errorf("Get() = %v, expected %v", err, pebble.ErrNotFound)
	}
}

func TestDatabaseWaitsForSpaceBehindSeveralWrappers(t *testing.T) {
	env, directory := platform.NewSystemEnv(), t.TempDir()
	env.FS = platform.NewWriteMonitor(env.FS, directory)
	database, err := Open(env, directory, 1<<20, func(*Database) error { return nil })
	require.NoError(t, err)
	defer database.Close()
	if !database.waitsForSpace {
		t.Error("waitsForSpace is false on the real filesystem, so a full disk would stop the node")
	}
}

// preallocationCountingFS is the real filesystem, and adds up the lengths of all preallocations.
type preallocationCountingFS struct {
	vfs.FS
	preallocatedBytes *atomic.Int64
}

type preallocationCountingFile struct {
	vfs.File
	preallocatedBytes *atomic.Int64
}

func (preallocationCountingFS) Unwrap() vfs.FS { return vfs.Default }

func (f preallocationCountingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return preallocationCountingFile{file, f.preallocatedBytes}, err
}

func (f preallocationCountingFile) Preallocate(_, length int64) error {
	f.preallocatedBytes.Add(length)
	return nil
}

func TestLogTakesOnlyTheSpaceOfItsContent(t *testing.T) {
	env, preallocatedBytes := platform.NewSystemEnv(), new(atomic.Int64)
	env.FS = preallocationCountingFS{env.FS, preallocatedBytes}
	database, err := Open(env, t.TempDir(), 8<<20, func(*Database) error { return nil })
	require.NoError(t, err)
	defer database.Close()
	for range 3 {
		batch := database.NewBatch()
		require.NoError(t, errors.Join(batch.Set([]byte("key"), nil, nil), database.CommitIfSpace(batch), batch.Close()))
	}
	if preallocatedBytes.Load() != 0 {
		t.Errorf("the database has preallocated %d bytes, expected 0", preallocatedBytes.Load())
	}
}

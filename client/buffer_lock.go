package client

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// identityLockFS locks a directory under every path that leads to it. The lock of vfs excludes
// other processes, but within this one it compares only the text of paths.
type identityLockFS struct{ vfs.FS }

type directoryLock struct {
	file      io.Closer
	directory os.FileInfo
}

var (
	directoryLockMutex sync.Mutex
	directoryLocks     = map[*directoryLock]struct{}{}
)

// Lock implements vfs.FS for at most one file in each directory.
func (fs identityLockFS) Lock(path string) (io.Closer, error) {
	directory, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	directoryLockMutex.Lock()
	defer directoryLockMutex.Unlock()
	for held := range directoryLocks {
		if os.SameFile(held.directory, directory) {
			return nil, errors.New("this process already has the directory open")
		}
	}
	lock := &directoryLock{directory: directory}
	if lock.file, err = fs.FS.Lock(path); err != nil {
		return nil, err
	}
	directoryLocks[lock] = struct{}{}
	return lock, nil
}

// Close releases l.
func (l *directoryLock) Close() error {
	directoryLockMutex.Lock()
	defer directoryLockMutex.Unlock()
	delete(directoryLocks, l)
	return l.file.Close()
}

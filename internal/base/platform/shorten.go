package platform

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ShortenFile frees the blocks of file beyond sizeBytes, if that is positive and the filesystem supports it. Callers must accept a longer file.
func ShortenFile(file vfs.File, sizeBytes int64) {
	if info, err := file.Stat(); err == nil && sizeBytes > 0 && sizeBytes < info.Size() && file.Fd() != vfs.InvalidFd {
		_ = syscall.Ftruncate(int(file.Fd()), sizeBytes)
	}
}

package platform

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// BypassPageCache turns on direct I/O for file where the filesystem supports
// it, which saves a copy and a page allocation for data that is not read back.
// The offset, length and address of every write must then be multiples of 4096.
func BypassPageCache(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT) // Without it, writes are buffered.
	}
}

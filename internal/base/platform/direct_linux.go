package platform

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// BypassPageCache turns on direct I/O for file where the filesystem supports
// it, which saves a copy and a page allocation for data that is not read back.
// The file must then be written with WriteBlocks.
func BypassPageCache(file vfs.File) {
	_ = setStatusFlags(file, unix.O_DIRECT) // Without it, writes are buffered.
}

// WriteBlocks writes blocks at offset. The offset, length and address should be
// multiples of 4096. If direct I/O needs a larger alignment, it is turned off for file.
func WriteBlocks(file vfs.File, blocks []byte, offset int64) error {
	_, err := file.WriteAt(blocks, offset)
	if errors.Is(err, unix.EINVAL) && setStatusFlags(file, 0) == nil {
		_, err = file.WriteAt(blocks, offset)
	}
	return err
}

func setStatusFlags(file vfs.File, flags int) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	return err
}

// EvictCleanPages makes later reads of file return only what is on disk or will
// be after the next fsync. Recovery needs that: a failed fsync leaves its pages
// cached and clean, so a restarted process can read them, but no fsync writes them.
func EvictCleanPages(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // It fails only for a file without a page cache.
	}
}

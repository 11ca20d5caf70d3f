//go:build !linux

package platform

import "github.com/cockroachdb/pebble/v2/vfs"

// BypassPageCache does nothing: only Linux has direct I/O with these semantics.
func BypassPageCache(vfs.File) {}

// WriteBlocks writes blocks at offset.
func WriteBlocks(file vfs.File, blocks []byte, offset int64) error {
	_, err := file.WriteAt(blocks, offset)
	return err
}

// EvictCleanPages does nothing outside Linux.
func EvictCleanPages(vfs.File) {}

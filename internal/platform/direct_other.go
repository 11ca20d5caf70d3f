//go:build !linux

package platform

import "github.com/cockroachdb/pebble/v2/vfs"

// BypassPageCache does nothing: only Linux has direct I/O with these semantics.
func BypassPageCache(vfs.File) {}

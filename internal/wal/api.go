// Package wal stores the Raft log of one group.
package wal

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt marks damage to a log that is not a torn tail.
var ErrCorrupt = errors.New("write-ahead log is corrupt")

// AuditFile calls visit for the data of every frame in the file at path.
func AuditFile(fs vfs.FS, path string, visit func(entryData []byte)) error { panic("unimplemented") }

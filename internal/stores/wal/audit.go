package wal

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// AuditFile calls visit with the data of every entry frame in the file at
// path. It finds frames by their magic, so it includes overwritten entries,
// unfinished batches and what remains of a damaged or truncated payload.
func AuditFile(fs vfs.FS, path string, visit func(entryData []byte)) error {
	data, err := readFile(fs, path)
	if err != nil {
		return fmt.Errorf("audit log file %s: %w", path, err)
	}
	AuditEntries(data, func(_ uint64, entryData []byte) {
		if len(entryData) > 0 {
			visit(entryData)
		}
	})
	return nil
}

// AuditEntries is AuditFile for the content of a file. It also visits the entries without data and the changes of configuration, with empty entryData.
func AuditEntries(data []byte, visit func(index uint64, entryData []byte)) {
	searchFrames(data, 0, func(_ int, found frame, _ bool) {
		if found.entryType != 0 {
			found.payload = nil
		}
		if found.kind == entryFrame {
			visit(found.index, found.payload)
		}
	})
}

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
	searchFrames(data, 0, func(_ int, found frame, _ bool) {
		if found.kind == entryFrame && found.entryType == 0 && len(found.payload) > 0 {
			visit(found.payload)
		}
	})
	return nil
}

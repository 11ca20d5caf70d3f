package wal

import (
	"bytes"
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

// ListUnreadable returns the parts of data, the content of a file, that are outside its intact frames and not only zeros.
func ListUnreadable(data []byte) (parts [][]byte) {
	intactEnd := 0
	addPart := func(end int) {
		if part := bytes.Trim(data[intactEnd:end], "\x00"); len(part) > 0 {
			parts = append(parts, part)
		}
	}
	searchFrames(data, 0, func(offset int, found frame, isPayloadValid bool) {
		if isPayloadValid {
			addPart(offset)
			intactEnd = offset + frameHeaderBytes + len(found.payload)
		}
	})
	addPart(len(data))
	return parts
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

package keystore

import (
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fullFile takes one byte for each write, and fails with ENOSPC if there are more.
type fullFile struct {
	vfs.File
	content []byte
}

func (f *fullFile) Write(data []byte) (int, error) {
	if f.content = append(f.content, data[0]); len(data) > 1 {
		return 1, syscall.ENOSPC
	}
	return 1, nil
}

func TestWriteResumesAfterAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := &fullFile{}
		file := retryingFile{File: target, fs: retryingFS{logger: slog.New(slog.DiscardHandler)}, path: "000001.log"}
		if byteCount, err := file.Write([]byte("abc")); byteCount != 3 || err != nil || string(target.content) != "abc" {
			t.Fatalf("Write = %d, %v and wrote %q, expected all of \"abc\" once", byteCount, err, target.content)
		}
	})
}

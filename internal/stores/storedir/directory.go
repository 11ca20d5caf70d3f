// Package storedir writes and removes the files in the directory of a store.Set durably, and
// seals the small ones with a checksum. docs/internals/format/store.md describes the directory.
//
// A failed fsync stops the node through platform.Env.Fail, because the kernel may have dropped the dirty pages.
package storedir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
)

const formatVersion = 1

// ErrDamaged marks a sealed file whose checksum or magic is wrong.
var ErrDamaged = errors.New("checksum mismatch")

// Directory is an existing directory. It is safe for concurrent use on different files.
type Directory struct {
	Env  platform.Env
	Path string
}

// JoinPath returns the path of the file with name.
func (d *Directory) JoinPath(name string) string { return d.Env.FS.PathJoin(d.Path, name) }

// SealPayload returns magic, the version, payload and the checksum of the three.
func SealPayload(magic string, payload []byte) []byte {
	data := append(append(append(make([]byte, 0, len(payload)+9), magic...), formatVersion), payload...)
	return codec.AppendChecksum(data, 0)
}

// UnsealPayload is the inverse of SealPayload.
func UnsealPayload(magic string, data []byte) ([]byte, error) {
	content, isIntact := codec.CutChecksum(data)
	if !isIntact || len(content) <= len(magic) || string(content[:len(magic)]) != magic {
		return nil, ErrDamaged
	}
	if version := content[len(magic)]; version != formatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", version, formatVersion)
	}
	return content[len(magic)+1:], nil
}

// WriteFile atomically and durably replaces the file with name.
func (d *Directory) WriteFile(name string, data []byte) error {
	return d.replaceFile(name, func(file vfs.File) error {
		_, err := file.WriteAt(data, 0)
		return err
	})
}

// WriteSealedFile is WriteFile for the result of SealPayload, without holding all of that in memory. appendPart appends
// the part of the payload with index, which is below partCount. payloadBytes is the sum of their sizes.
func (d *Directory) WriteSealedFile(name, magic string, partCount int, appendPart func(dst []byte, index int) []byte) (payloadBytes int64, err error) {
	const minWriteBytes = 256 << 10
	err = d.replaceFile(name, func(file vfs.File) error {
		buffer, offset, checksum := append([]byte(magic), formatVersion), int64(0), uint32(0)
		for index := range partCount {
			if len(buffer) >= minWriteBytes {
				if _, err := file.WriteAt(buffer, offset); err != nil {
					return err
				}
				buffer, offset, checksum = buffer[:0], offset+int64(len(buffer)), codec.ComputeSeededChecksum(checksum, buffer)
			}
			start := len(buffer)
			buffer = appendPart(buffer, index)
			payloadBytes += int64(len(buffer) - start)
		}
		_, err := file.WriteAt(binary.LittleEndian.AppendUint32(buffer, codec.ComputeSeededChecksum(checksum, buffer)), offset)
		return err
	})
	return payloadBytes, err
}

func (d *Directory) replaceFile(name string, write func(file vfs.File) error) error {
	temporaryPath := d.JoinPath(name + platform.TemporarySuffix)
	file, err := d.Env.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = d.SyncTemporaryFile(file)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, err)
	}
	if err := d.Env.FS.Rename(temporaryPath, d.JoinPath(name)); err != nil {
		return err
	}
	return d.Sync()
}

func (d *Directory) failOnError(err error) error {
	if err != nil {
		d.Env.Fail(fmt.Errorf("sync in store %s: %w", d.Path, err))
	}
	return err
}

// SyncFile makes the content of file durable.
func (d *Directory) SyncFile(file vfs.File) error { return d.failOnError(file.SyncData()) }

// IsDiskFull reports whether err says that the disk or the quota is full.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// SyncTemporaryFile tolerates a full disk, because the caller then discards the file.
func (d *Directory) SyncTemporaryFile(file vfs.File) error {
	err := file.SyncData()
	if IsDiskFull(err) {
		return err
	}
	return d.failOnError(err)
}

// Sync makes the renames and removals in d durable.
func (d *Directory) Sync() error {
	return d.failOnError(platform.SyncDirectory(d.Env.FS, d.Path))
}

// RemoveFile removes the file at path if it exists. It does not sync the directory.
func (d *Directory) RemoveFile(path string) error {
	if err := d.Env.FS.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

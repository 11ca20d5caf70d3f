package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/codec"
	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/watermark"
)

const (
	stateFileName        = "state"
	redoFileName         = "redo"
	verificationFileName = "verification"
	// distrustNameFormat names an empty file. The segments through its number may be partly patched.
	distrustNameFormat = "distrust-%d"
	// gapNameFormat names an empty file. Offsets after its number were skipped, which the
	// segments alone would not show if the state file were damaged.
	gapNameFormat = "gap-%d"
	// segmentNameFormat holds After, Through and the file number.
	segmentNameFormat = "%020d-%020d-%010d" + segment.FileSuffix

	stateMagic        = "TLSS"
	redoMagic         = "TLSR"
	verificationMagic = "TLSV"
	formatVersion     = 1
)

var (
	errDamaged = errors.New("checksum mismatch")
)

// state is the content of the state file.
type state struct {
	Start uint64
	// Through is a lower bound, which reveals the loss of the newest files.
	Through uint64
	// Stamp holds for every file with a number of at most LastNumber.
	LastNumber uint64
	Stamp      watermark.Stamp
}

func formatSegmentName(offsets Range, number uint64) string {
	return fmt.Sprintf(segmentNameFormat, offsets.After, offsets.Through, number)
}

func parseSegmentName(name string) (*entry, bool) {
	e := new(entry)
	_, err := fmt.Sscanf(name, segmentNameFormat, &e.offsets.After, &e.offsets.Through, &e.number)
	return e, err == nil && e.offsets.After < e.offsets.Through && name == formatSegmentName(e.offsets, e.number)
}

func (s *Store) joinPath(name string) string { return s.env.FS.PathJoin(s.directory, name) }

func (s *Store) getPath(e *entry) string { return s.joinPath(formatSegmentName(e.offsets, e.number)) }

// sealPayload returns magic, the version, payload and the checksum of the three.
func sealPayload(magic string, payload []byte) []byte {
	data := append(append(append(make([]byte, 0, len(payload)+9), magic...), formatVersion), payload...)
	return binary.LittleEndian.AppendUint32(data, codec.ComputeChecksum(data))
}

func unsealPayload(magic string, data []byte) ([]byte, error) {
	end := len(data) - 4
	if end <= len(magic) || string(data[:len(magic)]) != magic || codec.ComputeChecksum(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, errDamaged
	}
	if version := data[len(magic)]; version != formatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", version, formatVersion)
	}
	return data[len(magic)+1 : end], nil
}

func decodeState(data []byte) (state, error) {
	var decoded state
	payload, err := unsealPayload(stateMagic, data)
	if err == nil {
		_, err = binary.Decode(payload, binary.LittleEndian, &decoded)
	}
	return decoded, err
}

// writeState durably records start, at least through, and the current stamps. The caller holds commitSlot.
func (s *Store) writeState(start, through uint64) error {
	s.mutex.Lock()
	next := state{Start: start, Through: max(through, s.through), LastNumber: s.lastNumber, Stamp: s.status.Scrubbed}
	s.mutex.Unlock()
	// An empty store says nothing about later files, so its stamp is never used.
	next.Stamp = next.Stamp.Min(s.manager.tombstones.View().Stamp())
	payload, err := binary.Append(nil, binary.LittleEndian, &next)
	if err == nil {
		err = s.writeFile(stateFileName, sealPayload(stateMagic, payload))
	}
	if err == nil {
		s.state = next
	}
	return err
}

// writeFile atomically and durably replaces the file with name.
func (s *Store) writeFile(name string, data []byte) error {
	temporaryPath := s.joinPath(name + platform.TemporarySuffix)
	file, err := s.env.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = s.syncTemporaryFile(file)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, err)
	}
	if err := s.env.FS.Rename(temporaryPath, s.joinPath(name)); err != nil {
		return err
	}
	return s.syncDirectory()
}

func (s *Store) failOnError(err error) error {
	if err != nil {
		s.env.Fail(fmt.Errorf("sync in store %s: %w", s.directory, err))
	}
	return err
}

func (s *Store) syncFile(file vfs.File) error { return s.failOnError(file.SyncData()) }

// syncTemporaryFile tolerates a full disk, because the caller then discards the file.
func (s *Store) syncTemporaryFile(file vfs.File) error {
	err := file.SyncData()
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return err
	}
	return s.failOnError(err)
}

func (s *Store) syncDirectory() error {
	return s.failOnError(platform.SyncDirectory(s.env.FS, s.directory))
}

// removeFile removes the file at path if it exists. It does not sync the directory.
func (s *Store) removeFile(path string) error {
	if err := s.env.FS.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

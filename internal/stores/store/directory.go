package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/segment"
)

const (
	stateFileName        = "state"
	redoFileName         = "redo"
	verificationFileName = "verification"
	// distrustNameFormat names an empty file. The segments through its number may be partly patched.
	distrustNameFormat = "distrust-%d"
	// obsoleteGapPrefix starts the names of empty files that earlier releases wrote.
	obsoleteGapPrefix = "gap-"
	// segmentNameFormat holds After, Through and the SegmentID. The name of a shard and chainSeparator precede it.
	segmentNameFormat = "%020d-%020d-%010d" + segment.FileSuffix
	chainSeparator    = "_"

	stateMagic        = "TLSS"
	redoMagic         = "TLSR"
	verificationMagic = "TLSV"
	formatVersion     = 1
)

var (
	errDamaged = errors.New("checksum mismatch")
)

// segmentName is the content of the file name of a segment.
type segmentName struct {
	chain   string
	offsets Range
	id      SegmentID
}

func (n segmentName) String() string {
	name := fmt.Sprintf(segmentNameFormat, n.offsets.After, n.offsets.Through, n.id)
	if n.chain == "" {
		return name
	}
	return n.chain + chainSeparator + name
}

func parseSegmentName(name string) (parsed segmentName, isSegment bool) {
	numbers := name
	if chain, rest, hasChain := strings.Cut(name, chainSeparator); hasChain {
		parsed.chain, numbers = chain, rest
	}
	_, err := fmt.Sscanf(numbers, segmentNameFormat, &parsed.offsets.After, &parsed.offsets.Through, &parsed.id)
	return parsed, err == nil && parsed.offsets.After < parsed.offsets.Through && name == parsed.String()
}

func (s *Set) joinPath(name string) string { return s.env.FS.PathJoin(s.directory, name) }

func (s *Set) getPath(e *entry) string {
	return s.joinPath(segmentName{e.chain.name, e.offsets, e.id}.String())
}

// sealPayload returns magic, the version, payload and the checksum of the three.
func sealPayload(magic string, payload []byte) []byte {
	data := append(append(append(make([]byte, 0, len(payload)+9), magic...), formatVersion), payload...)
	return codec.AppendChecksum(data, 0)
}

func unsealPayload(magic string, data []byte) ([]byte, error) {
	content, isIntact := codec.CutChecksum(data)
	if !isIntact || len(content) <= len(magic) || string(content[:len(magic)]) != magic {
		return nil, errDamaged
	}
	if version := content[len(magic)]; version != formatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", version, formatVersion)
	}
	return content[len(magic)+1:], nil
}

// writeFile atomically and durably replaces the file with name.
func (s *Set) writeFile(name string, data []byte) error {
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

func (s *Set) failOnError(err error) error {
	if err != nil {
		s.env.Fail(fmt.Errorf("sync in store %s: %w", s.directory, err))
	}
	return err
}

func (s *Set) syncFile(file vfs.File) error { return s.failOnError(file.SyncData()) }

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// syncTemporaryFile tolerates a full disk, because the caller then discards the file.
func (s *Set) syncTemporaryFile(file vfs.File) error {
	err := file.SyncData()
	if isDiskFull(err) {
		return err
	}
	return s.failOnError(err)
}

func (s *Set) syncDirectory() error {
	return s.failOnError(platform.SyncDirectory(s.env.FS, s.directory))
}

// removeFile removes the file at path if it exists. It does not sync the directory.
func (s *Set) removeFile(path string) error {
	if err := s.env.FS.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

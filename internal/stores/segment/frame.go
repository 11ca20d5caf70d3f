// Package segment implements the segment file: the rows of one range of log
// offsets in small columnar pages, with a subject index, a trace index, a count
// index and three dictionaries. docs/format/segment.md has the byte layout.
//
// Invariants:
//   - Rows are clustered by signal and subject, so that a subject with few rows
//     occupies few pages.
//   - Every byte that a reader uses is covered by a checksum. A mismatch is an
//     error that wraps ErrCorrupt.
//   - Every byte of a file is live or zero, once its last Patch is applied.
//   - A subject index entry exists if and only if a row of its page has a subject or an owner
//     with its fingerprint, or an entry of its dictionary block has an inherited token
//     that the rows do not list. A hit is confirmed on the bytes of the row.
//   - A dictionary entry is blank or used by its page of first use, and by no page
//     before that one.
//   - The count index counts exactly the rows of the pages, and names only their services.
//   - Page numbers and dictionary IDs never change.
package segment

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/torvik/tombline/internal/base/codec"
)

// FileSuffix ends the name of a segment file.
const FileSuffix = ".seg"

// ErrCorrupt marks stored bytes that fail a checksum or do not decode.
var ErrCorrupt = errors.New("segment is corrupt")

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

const (
	frameMagic       = "TLSG"
	formatVersion    = 2
	frameHeaderBytes = 14
)

type frameKind uint8

// The values of frameKind are part of the stored format.
const (
	frameHeader frameKind = iota + 1
	framePageSummary
	framePageDetail
	frameDictionary
	frameSubjectIndex
	frameTraceIndex
	frameTransfer
	frameServices
	frameLinkIndex
)

var (
	littleEndian = binary.LittleEndian
)

// beginFrame appends a frame header that endFrame completes.
func beginFrame(dst []byte, kind frameKind) []byte {
	dst = append(dst, frameMagic...)
	return append(dst, 0, 0, 0, 0, 0, 0, 0, 0, formatVersion, byte(kind))
}

// endFrame sets the checksum and the length of frame, a header and its payload.
func endFrame(frame []byte) {
	littleEndian.PutUint32(frame[8:], uint32(len(frame)-frameHeaderBytes))
	littleEndian.PutUint32(frame[4:], codec.ComputeChecksum(frame[8:]))
}

func getFrameChecksum(frame []byte) uint32 { return littleEndian.Uint32(frame[4:]) }

// parseFrame verifies the frame at the start of data and returns its payload.
func parseFrame(data []byte, kind frameKind) ([]byte, error) {
	if !hasFrameKind(data, kind) {
		return nil, newCorruptionError("no frame of kind %d", kind)
	}
	end := frameHeaderBytes + int64(littleEndian.Uint32(data[8:]))
	if end > int64(len(data)) || codec.ComputeChecksum(data[8:end]) != getFrameChecksum(data) {
		return nil, newCorruptionError("checksum mismatch in a frame of kind %d", kind)
	}
	if data[12] == 0 || data[12] > formatVersion {
		return nil, fmt.Errorf("segment format version is %d, expected 1 to %d", data[12], formatVersion)
	}
	return data[frameHeaderBytes:end], nil
}

// hasFrameKind reports whether data starts with the header of a frame of kind.
func hasFrameKind(data []byte, kind frameKind) bool {
	return len(data) >= frameHeaderBytes && string(data[:4]) == frameMagic && frameKind(data[13]) == kind
}

// parseLinkedFrame is parseFrame for a frame whose checksum is stored with the
// reference to it, which detects a valid frame at the wrong offset.
func parseLinkedFrame(data []byte, kind frameKind, checksum uint32) ([]byte, error) {
	payload, err := parseFrame(data, kind)
	if err == nil && getFrameChecksum(data) != checksum {
		return nil, newCorruptionError("frame of kind %d is not the referenced one", kind)
	}
	return payload, err
}

func appendCount(dst []byte, count int) []byte { return binary.AppendUvarint(dst, uint64(count)) }

// resize returns a slice of length elements with unspecified content, in the
// memory of slice if it is large enough.
func resize[T any](slice []T, length int) []T {
	if cap(slice) < length {
		return make([]T, length, length+length/4)
	}
	return slice[:length]
}

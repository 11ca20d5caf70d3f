package frame

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/torvik/tombline/internal/base/codec"
)

// ErrCorrupt marks stored bytes that fail a checksum or do not decode.
var ErrCorrupt = errors.New("segment is corrupt")

// NewCorruptionError returns an error that wraps ErrCorrupt.
func NewCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

const (
	// Magic starts every frame.
	Magic         = "TLSG"
	formatVersion = 3
	// HeaderBytes is the size of the magic, checksum, length, version and kind of a frame.
	HeaderBytes = 14
)

// Kind states what the payload of a frame is.
type Kind uint8

// The values of Kind are part of the stored format.
const (
	KindHeader Kind = iota + 1
	KindPageSummary
	KindPageDetail
	KindDictionary
	KindSubjectIndex
	KindTraceIndex
	KindTransfer
	KindServices
	KindLinkIndex
	KindValueFilters
)

// Begin appends a frame header that End completes.
func Begin(dst []byte, kind Kind) []byte {
	dst = append(dst, Magic...)
	return append(dst, 0, 0, 0, 0, 0, 0, 0, 0, formatVersion, byte(kind))
}

// End sets the checksum and the length of frame, a header and its payload.
func End(frame []byte) {
	binary.LittleEndian.PutUint32(frame[8:], uint32(len(frame)-HeaderBytes))
	binary.LittleEndian.PutUint32(frame[4:], codec.ComputeChecksum(frame[8:]))
}

// GetChecksum returns the checksum in the header of frame.
func GetChecksum(frame []byte) uint32 { return binary.LittleEndian.Uint32(frame[4:]) }

// Parse verifies the frame at the start of data and returns its payload.
func Parse(data []byte, kind Kind) ([]byte, error) {
	if !hasKind(data, kind) {
		return nil, NewCorruptionError("no frame of kind %d", kind)
	}
	end := GetSize(data)
	if end > int64(len(data)) || codec.ComputeChecksum(data[8:end]) != GetChecksum(data) {
		return nil, NewCorruptionError("checksum mismatch in a frame of kind %d", kind)
	}
	if data[12] == 0 || data[12] > formatVersion {
		return nil, fmt.Errorf("segment format version is %d, expected 1 to %d", data[12], formatVersion)
	}
	return data[HeaderBytes:end], nil
}

// hasKind reports whether data starts with the header of a frame of kind.
func hasKind(data []byte, kind Kind) bool {
	return len(data) >= HeaderBytes && string(data[:4]) == Magic && GetKind(data) == kind
}

// ParseLinked is Parse for a frame whose checksum is stored with the
// reference to it, which detects a valid frame at the wrong offset.
func ParseLinked(data []byte, kind Kind, checksum uint32) ([]byte, error) {
	payload, err := Parse(data, kind)
	if err == nil && GetChecksum(data) != checksum {
		return nil, NewCorruptionError("frame of kind %d is not the referenced one", kind)
	}
	return payload, err
}

// GetKind returns the kind in the header that starts data.
func GetKind(data []byte) Kind { return Kind(data[HeaderBytes-1]) }

// GetSize returns the size, header included, that the header which starts data claims.
func GetSize(data []byte) int64 { return HeaderBytes + int64(binary.LittleEndian.Uint32(data[8:])) }

// CanStart reports whether data starts with the magic of a frame, or is a prefix of it.
func CanStart(data []byte) bool {
	length := min(len(Magic), len(data))
	return string(data[:length]) == Magic[:length]
}

// ForEachPayload visits the payload of each intact frame of kind, and the bytes after it.
func ForEachPayload(data []byte, kind Kind, visit func(payload, following []byte)) {
	for {
		start := bytes.Index(data, []byte(Magic))
		if start < 0 {
			return
		}
		// Most frames are of another kind, for which Parse would format an error.
		if hasKind(data[start:], kind) {
			if payload, err := Parse(data[start:], kind); err == nil {
				visit(payload, data[start+HeaderBytes+len(payload):])
			}
		}
		data = data[start+1:]
	}
}

// HasDamagedFrame reports whether data has the magic of a frame that is not intact, outside all intact ones.
func HasDamagedFrame(data []byte) bool {
	for {
		start := bytes.Index(data, []byte(Magic))
		if start < 0 {
			return false
		}
		if data = data[start:]; len(data) < HeaderBytes {
			return true
		}
		if payload, err := Parse(data, GetKind(data)); err == nil {
			data = data[HeaderBytes+len(payload):]
			continue
		}
		// A table can hold the magic by chance, but hardly with a valid version and kind.
		if data[12] != 0 && data[12] <= formatVersion && GetKind(data) != 0 && GetKind(data) <= KindValueFilters {
			return true
		}
		data = data[len(Magic):]
	}
}

// EncodeFixed returns a frame that holds values, which have fixed sizes.
func EncodeFixed(kind Kind, values ...any) []byte {
	frame := Begin(nil, kind)
	for _, value := range values {
		var err error
		if frame, err = binary.Append(frame, binary.LittleEndian, value); err != nil {
			panic(err) // Append fails only for a type without a fixed size.
		}
	}
	End(frame)
	return frame
}

// DecodeFixed is the inverse of EncodeFixed. It ignores any further bytes of the payload.
func DecodeFixed(frame []byte, kind Kind, values ...any) error {
	payload, err := Parse(frame, kind)
	if err != nil {
		return err
	}
	offset := 0
	for _, value := range values {
		size, err := binary.Decode(payload[offset:], binary.LittleEndian, value)
		if err != nil {
			return NewCorruptionError("frame of kind %d has only %d bytes", kind, len(payload))
		}
		offset += size
	}
	return nil
}

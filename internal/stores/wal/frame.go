package wal

import (
	"bytes"
	"encoding/binary"

	"github.com/torvik/tombline/internal/base/codec"
)

const (
	frameMagic       = "TLwF"
	formatVersion    = 1
	frameHeaderBytes = 36
	trailerBytes     = 48
)

type frameKind uint8

const (
	entryFrame frameKind = iota + 1
	snapshotFrame
	// trailerFrame ends a batch. Frames that no trailer follows are ignored.
	trailerFrame
)

// frame is the unit of checksumming. docs/internals/format/wal.md has its layout.
type frame struct {
	version     uint8
	kind        frameKind
	entryType   uint8
	index, term uint64
	payload     []byte
}

// trailer is the content of a trailerFrame.
type trailer struct {
	state State
	// sequence and offset locate the trailer itself, so that a copy of one
	// inside entry data is not mistaken for it.
	sequence, offset uint64
	// syncedLength is the length of the file's durable prefix when the batch was written.
	syncedLength uint64
	// previousLength is the valid length of the file sequence-1.
	previousLength uint64
}

func appendUint64s(dst []byte, values ...uint64) []byte {
	for _, value := range values {
		dst = binary.LittleEndian.AppendUint64(dst, value)
	}
	return dst
}

func (f frame) appendHeader(dst []byte) []byte {
	start := len(dst)
	dst = append(dst, frameMagic...)
	dst = append(dst, formatVersion, byte(f.kind), f.entryType, 0)
	dst = appendUint64s(dst, f.index, f.term)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(f.payload)))
	dst = binary.LittleEndian.AppendUint32(dst, codec.ComputeChecksum(f.payload))
	return codec.AppendChecksum(dst, start)
}

// parseFrame decodes the frame at the start of data. With a valid header and
// a damaged payload, it returns the payload bytes that data holds.
func parseFrame(data []byte) (parsed frame, isHeaderValid, isPayloadValid bool) {
	if len(data) < frameHeaderBytes || string(data[:4]) != frameMagic ||
		binary.LittleEndian.Uint32(data[32:]) != codec.ComputeChecksum(data[:32]) {
		return frame{}, false, false
	}
	declaredEnd := frameHeaderBytes + uint64(binary.LittleEndian.Uint32(data[24:]))
	end := min(declaredEnd, uint64(len(data)))
	parsed = frame{
		version: data[4], kind: frameKind(data[5]), entryType: data[6],
		index: binary.LittleEndian.Uint64(data[8:]), term: binary.LittleEndian.Uint64(data[16:]),
		payload: data[frameHeaderBytes:end:end],
	}
	return parsed, true, end == declaredEnd && binary.LittleEndian.Uint32(data[28:]) == codec.ComputeChecksum(parsed.payload)
}

// searchFrames visits every frame with a valid header that starts at or after
// start, whatever precedes it.
func searchFrames(data []byte, start int, visit func(offset int, found frame, isPayloadValid bool)) {
	for offset := start; ; {
		distance := bytes.Index(data[offset:], []byte(frameMagic))
		if distance < 0 {
			return
		}
		offset += distance
		found, isHeaderValid, isPayloadValid := parseFrame(data[offset:])
		if isHeaderValid {
			visit(offset, found, isPayloadValid)
		}
		if isPayloadValid {
			offset += frameHeaderBytes + len(found.payload)
		} else {
			offset += len(frameMagic)
		}
	}
}

func (t trailer) encode() frame {
	payload := appendUint64s(make([]byte, 0, trailerBytes),
		t.state.Vote, t.state.RecoveryCount, t.sequence, t.offset, t.syncedLength, t.previousLength)
	return frame{kind: trailerFrame, index: t.state.Commit, term: t.state.Term, payload: payload}
}

// parseTrailer decodes found if it is a trailer that was written at offset in the file sequence.
func parseTrailer(found frame, sequence uint64, offset int) (trailer, bool) {
	if found.kind != trailerFrame || len(found.payload) != trailerBytes {
		return trailer{}, false
	}
	readField := func(index int) uint64 { return binary.LittleEndian.Uint64(found.payload[8*index:]) }
	parsed := trailer{
		state:    State{Term: found.term, Commit: found.index, Vote: readField(0), RecoveryCount: readField(1)},
		sequence: readField(2), offset: readField(3), syncedLength: readField(4), previousLength: readField(5),
	}
	return parsed, parsed.sequence == sequence && parsed.offset == uint64(offset)
}

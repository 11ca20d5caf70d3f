package locator

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
)

const (
	// blockBytes is the unit of a lookup and of a removal.
	blockBytes = 4096
	// A block starts with its checksum (4), number (4), next block (4), first key (8), entry
	// count (2), kind (1), offset bits (1) and member bits (1).
	blockHeaderBytes = 25
	// payloadBits leaves room for an 8-byte access at the last entry.
	payloadBits = 8 * (blockBytes - blockHeaderBytes - 7)
	// maxEntryBits fit an 8-byte access at any bit offset.
	maxEntryBits = 56
)

var littleEndian = binary.LittleEndian

// blockHeader describes the entries of one block. Each is packed as key-firstKey in offsetBits, above its member in memberBits.
type blockHeader struct {
	// number counts from the first bucket. next is the overflow block that continues the bucket, or 0.
	number, next           uint32
	firstKey               uint64
	kind                   Kind
	offsetBits, memberBits uint8
}

func (h *blockHeader) getCapacity() int { return payloadBits / int(h.offsetBits+h.memberBits) }

// encodeBlock fills block with the sorted entries, which must not exceed the capacity.
func (h *blockHeader) encodeBlock(block []byte, entries []Entry) {
	clear(block[:blockBytes])
	littleEndian.PutUint32(block[4:], h.number)
	littleEndian.PutUint32(block[8:], h.next)
	littleEndian.PutUint64(block[12:], h.firstKey)
	littleEndian.PutUint16(block[20:], uint16(len(entries)))
	block[22], block[23], block[24] = byte(h.kind), h.offsetBits, h.memberBits
	position, entryBits := uint(blockHeaderBytes), uint(h.offsetBits+h.memberBits)
	var pending uint64
	var pendingBits uint
	for _, entry := range entries {
		pending |= ((entry.Key()-h.firstKey)<<(h.memberBits&63) | uint64(entry.Member())) << pendingBits
		littleEndian.PutUint64(block[position:], pending)
		pendingBits += entryBits
		position, pending, pendingBits = position+pendingBits/8, pending>>(pendingBits&56), pendingBits%8
	}
	littleEndian.PutUint32(block, codec.ComputeChecksum(block[4:blockBytes]))
}

// decodeBlock appends the entries of block to dst. It reports false if block is not intact.
func decodeBlock(dst []Entry, block []byte) (_ []Entry, h blockHeader, isIntact bool) {
	h = blockHeader{
		number: littleEndian.Uint32(block[4:]), next: littleEndian.Uint32(block[8:]), firstKey: littleEndian.Uint64(block[12:]),
		kind: Kind(block[22]), offsetBits: block[23], memberBits: block[24],
	}
	count, entryBits := uint(littleEndian.Uint16(block[20:])), uint(h.offsetBits)+uint(h.memberBits)
	if littleEndian.Uint32(block) != codec.ComputeChecksum(block[4:blockBytes]) || h.offsetBits == 0 || h.memberBits > memberBits ||
		entryBits > maxEntryBits || count*entryBits > payloadBits {
		return dst, h, false
	}
	start := len(dst)
	dst = slices.Grow(dst, int(count))[:start+int(count)]
	entryMask, memberMask, bit := uint64(1)<<entryBits-1, uint64(1)<<h.memberBits-1, uint(8*blockHeaderBytes)
	for index := start; index < len(dst); index, bit = index+1, bit+entryBits {
		packed := littleEndian.Uint64(block[bit/8:]) >> (bit % 8) & entryMask
		dst[index] = NewEntry(h.firstKey+packed>>(h.memberBits&63), int(packed&memberMask))
	}
	return dst, h, true
}

// AuditFile visits each subject fingerprint in the intact blocks of the file at path. It
// needs no header, so it also reads a run that is being written.
func AuditFile(filesystem vfs.FS, path string, visit func(fingerprint uint64)) error {
	var entries []Entry
	return forEachRawBlock(filesystem, path, func(_ int, block []byte) {
		var header blockHeader
		entries, header, _ = decodeBlock(entries[:0], block)
		for index := 0; header.kind == Subjects && index < len(entries); index++ {
			visit(entries[index].Key())
		}
	})
}

// HasDamagedBlock reports whether AuditFile skips a block of the file at path that is neither zero nor a part of the header.
func HasDamagedBlock(filesystem vfs.FS, path string) (isDamaged bool, err error) {
	var (
		entries     []Entry
		headerBytes int
	)
	err = forEachRawBlock(filesystem, path, func(offset int, block []byte) {
		var first header
		if _, err := binary.Decode(block, littleEndian, &first); err == nil && offset == 0 && string(first.Magic[:]) == headerMagic && first.MemberCount <= MaxMemberCount {
			headerBytes = first.getSizeBytes()
		}
		var isIntact bool
		entries, _, isIntact = decodeBlock(entries[:0], block)
		isDamaged = isDamaged || !isIntact && offset >= headerBytes && len(bytes.TrimLeft(block, "\x00")) > 0
	})
	return isDamaged, err
}

// forEachRawBlock visits each block of the file at path, the last one padded with zeros.
func forEachRawBlock(filesystem vfs.FS, path string, visit func(offset int, block []byte)) error {
	file, err := filesystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, block := bufio.NewReaderSize(file, 64*blockBytes), make([]byte, blockBytes)
	for offset := 0; ; offset += blockBytes {
		readBytes, err := io.ReadFull(reader, block)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		clear(block[readBytes:])
		visit(offset, block)
	}
}

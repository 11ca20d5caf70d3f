package frame

import (
	"encoding/binary"

	"github.com/torvik/tombline/internal/base/codec"
)

const (
	// BlockEntryBytes is the size of a sealed Extent.
	BlockEntryBytes = 20
)

// BlockTable locates an array of fixed-size entries.
type BlockTable struct {
	Offset int64
	Count  uint32
}

// Extent locates a block or a page. checksum is that of its first frame.
type Extent struct {
	Offset   int64
	Length   uint32
	Checksum uint32
}

// NewExtent returns the extent of frames if they are stored at offset.
func NewExtent(offset int64, frames []byte) Extent {
	return Extent{Offset: offset, Length: uint32(len(frames)), Checksum: GetChecksum(frames)}
}

// AppendExtent appends the 16 bytes that start a block entry or a page entry.
func AppendExtent(dst []byte, e Extent) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, uint64(e.Offset))
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, e.Length), e.Checksum)
}

// SealEntry appends the checksum of the table entry that ends dst. The checksum
// is seeded with fileOffset, the offset of the entry.
func SealEntry(dst []byte, entryBytes int, fileOffset int64) []byte {
	return binary.LittleEndian.AppendUint32(dst, codec.ComputeSeededChecksum(uint32(fileOffset), dst[len(dst)-entryBytes+4:]))
}

// IsSealed reports whether entry ends with the checksum that SealEntry appends.
func IsSealed(entry []byte, fileOffset int64) bool {
	end := len(entry) - 4
	return codec.ComputeSeededChecksum(uint32(fileOffset), entry[:end]) == binary.LittleEndian.Uint32(entry[end:])
}

// AppendBlockEntry appends e as the sealed entry that is stored at fileOffset.
func AppendBlockEntry(dst []byte, e Extent, fileOffset int64) []byte {
	return SealEntry(AppendExtent(dst, e), BlockEntryBytes, fileOffset)
}

// GetEntryOffset returns the file offset of the entry with index, if entries are entryBytes apart.
func (t BlockTable) GetEntryOffset(index uint32, entryBytes int64) int64 {
	return t.Offset + int64(index)*entryBytes
}

// ListBlocks returns the block numbers in [first, end).
func ListBlocks(first, end uint32) []uint32 {
	blocks := make([]uint32, end-first)
	for index := range blocks {
		blocks[index] = first + uint32(index)
	}
	return blocks
}

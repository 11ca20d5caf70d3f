package segment

import (
	"sync"

	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

// BlockReader holds the buffers for reading blocks and tables.
type BlockReader struct {
	Buffer  []byte
	Columns encoding.ColumnCodec
}

var blockReaderPool = sync.Pool{New: func() any { return new(BlockReader) }}

// AcquireBlockReader returns a BlockReader from a pool. Pass it to ReleaseBlockReader afterwards.
func AcquireBlockReader() *BlockReader { return blockReaderPool.Get().(*BlockReader) }

// ReleaseBlockReader returns reader to its pool.
func ReleaseBlockReader(reader *BlockReader) { blockReaderPool.Put(reader) }

// ReadBlockEntry returns the extent of a block of table. It requires the read lock.
func (f *File) ReadBlockEntry(reader *BlockReader, table frame.BlockTable, block uint32) (frame.Extent, error) {
	offset := f.Header().GetBlockEntryOffset(table, block)
	reader.Buffer = encoding.Resize(reader.Buffer, frame.BlockEntryBytes)
	if err := f.Frames.ReadAt(reader.Buffer, offset); err != nil {
		return frame.Extent{}, err
	}
	return f.Header().parseExtent(reader.Buffer, offset)
}

// ReadBlock returns the payload of a block, valid until the next use of reader.
// It requires the read lock.
func (f *File) ReadBlock(reader *BlockReader, table frame.BlockTable, kind frame.Kind, block uint32) ([]byte, frame.Extent, error) {
	location, err := f.ReadBlockEntry(reader, table, block)
	if err != nil {
		return nil, frame.Extent{}, err
	}
	payload, err := f.ReadBlockAt(reader, kind, location)
	return payload, location, err
}

// ReadBlockAt is ReadBlock for a known location.
// It requires the read lock.
func (f *File) ReadBlockAt(reader *BlockReader, kind frame.Kind, location frame.Extent) ([]byte, error) {
	reader.Buffer = encoding.Resize(reader.Buffer, int(location.Length))
	if err := f.Frames.ReadAt(reader.Buffer, location.Offset); err != nil {
		return nil, err
	}
	return frame.ParseLinked(reader.Buffer, kind, location.Checksum)
}

// PrefetchBlocks returns the extents of the sorted blocks of table, and starts to read them.
func (f *File) PrefetchBlocks(reader *BlockReader, table frame.BlockTable, blocks []uint32) ([]frame.Extent, error) {
	ahead, locations := frame.Readahead{File: f.Frames}, make([]frame.Extent, len(blocks))
	stride := f.Header().getBlockEntryStride(table)
	for _, block := range blocks {
		ahead.Add(table.GetEntryOffset(block, stride), stride)
	}
	ahead.Flush()
	for index, block := range blocks {
		var err error
		if locations[index], err = f.ReadBlockEntry(reader, table, block); err != nil {
			return nil, err
		}
		if location := locations[index]; location.Offset != table.GetEntryOffset(block, stride)+frame.BlockEntryBytes {
			ahead.Add(location.Offset, int64(location.Length))
		}
	}
	ahead.Flush()
	return locations, nil
}

// ReadExtents appends the extents of the sorted blocks of table, with one read that includes their slots.
func (f *File) ReadExtents(w *frame.ReadWindow, dst []frame.Extent, table frame.BlockTable, blocks []uint32) ([]frame.Extent, error) {
	header := f.Header()
	start, end := header.GetBlockEntryOffset(table, blocks[0]), header.GetBlockEntryOffset(table, blocks[len(blocks)-1]+1)
	entries, err := w.Read([]frame.Extent{{Offset: start, Length: uint32(end - start)}})
	for index := 0; err == nil && index < len(blocks); index++ {
		var location frame.Extent
		offset := header.GetBlockEntryOffset(table, blocks[index])
		location, err = header.parseExtent(entries[offset-start:][:frame.BlockEntryBytes], offset)
		dst = append(dst, location)
	}
	return dst, err
}

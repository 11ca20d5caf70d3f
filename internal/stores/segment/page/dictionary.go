package page

import (
	"sync/atomic"
	"unsafe"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

const (
	// MaxDictionaryEntryCount bounds the IDs of one dictionary. A page stores the further values itself.
	MaxDictionaryEntryCount = 1 << 17
	// DictionaryBlockSize entries form the unit that is read and rewritten.
	DictionaryBlockSize = 128
	// TokenColumnCount symbol columns have inherited tokens: the resource and the scope.
	TokenColumnCount = SymbolName
	// MaxDictionaryBlockCount bounds the blocks of one dictionary.
	MaxDictionaryBlockCount = MaxDictionaryEntryCount / DictionaryBlockSize
)

// DictionaryBlock holds the entries from a multiple of DictionaryBlockSize on.
// ID 0, an erased entry and the IDs after the last entry are empty.
type DictionaryBlock struct {
	Text  []byte
	Spans [DictionaryBlockSize]encoding.Span
	// FirstUses holds for each entry the number of the first page that uses it.
	FirstUses [DictionaryBlockSize]uint32
	// Gaps is empty, or has an element for each entry.
	Gaps  []UseGaps
	Count int
}

// Get returns the value of id, which may be a dictionary ID or an index in b.
func (b *DictionaryBlock) Get(id uint32) []byte {
	s := b.Spans[id%DictionaryBlockSize]
	return b.Text[s.Start:s.End:s.End]
}

// Dictionary holds the blocks of one symbol column that have been read.
type Dictionary struct {
	Blocks      []atomic.Pointer[DictionaryBlock]
	LoadedCount atomic.Int64
	// ChargeBytes, unless nil, receives the size of each block that is added.
	ChargeBytes func(sizeBytes int64)
}

// GetIDLimit returns a number above every ID of d.
func (d *Dictionary) GetIDLimit() int { return len(d.Blocks) * DictionaryBlockSize }

// get returns the value of id, whose block must be loaded.
func (d *Dictionary) get(id uint32) []byte { return d.Blocks[id/DictionaryBlockSize].Load().Get(id) }

// AppendDictionaryBlock appends a frame with the entries of a block, whose spans
// are adjacent in text.
func AppendDictionaryBlock(c *encoding.ColumnCodec, dst []byte, column, block int, text []byte, spans []encoding.Span, firstUses []uint32, gaps []UseGaps) []byte {
	c.References = c.References[:0]
	for _, firstUse := range firstUses {
		c.References = append(c.References, uint64(firstUse))
	}
	start := len(dst)
	dst = encoding.AppendCount(encoding.AppendCount(frame.Begin(dst, frame.KindDictionary), column), block)
	dst = appendGaps(c, encoding.AppendIntegers(c.AppendStrings(dst, text, spans), c.References), firstUses, gaps)
	frame.End(dst[start:])
	return dst
}

// DecodeDictionaryBlock decodes payload into the memory of decoded.
func DecodeDictionaryBlock(c *encoding.ColumnCodec, decoded *DictionaryBlock, payload []byte) (column, block int, err error) {
	d := codec.Decoder{Data: payload}
	column, block = d.ReadCount(SymbolColumnCount-1), d.ReadCount(MaxDictionaryEntryCount/DictionaryBlockSize-1)
	list := encoding.StringList{Text: decoded.Text[:0], Spans: decoded.Spans[:0]}
	c.ReadStrings(&d, &list, DictionaryBlockSize)
	decoded.Text, decoded.Count = list.Text, len(list.Spans)
	clear(decoded.Spans[decoded.Count:])
	c.References = encoding.ReadIntegers(&d, c.References, decoded.Count)
	for index, firstUse := range c.References {
		decoded.FirstUses[index] = uint32(firstUse)
	}
	if readGaps(c, &d, decoded); d.Failed {
		return 0, 0, frame.NewCorruptionError("invalid dictionary block")
	}
	return column, block, nil
}

// DecodeExpectedBlock is DecodeDictionaryBlock, and fails unless payload is that block of column.
func DecodeExpectedBlock(c *encoding.ColumnCodec, decoded *DictionaryBlock, payload []byte, column int, block uint32) error {
	storedColumn, storedBlock, err := DecodeDictionaryBlock(c, decoded, payload)
	if err == nil && (storedColumn != column || uint32(storedBlock) != block) {
		err = frame.NewCorruptionError("block %d of dictionary %d is not the referenced one", block, column)
	}
	return err
}

// AddBlock returns loaded, or the block that another goroutine has added first.
func (d *Dictionary) AddBlock(block uint32, loaded *DictionaryBlock) *DictionaryBlock {
	if d.Blocks[block].CompareAndSwap(nil, loaded) {
		if d.LoadedCount.Add(1); d.ChargeBytes != nil {
			d.ChargeBytes(int64(cap(loaded.Text)) + int64(unsafe.Sizeof(*loaded)+uintptr(cap(loaded.Gaps))*unsafe.Sizeof(UseGaps{})))
		}
	}
	return d.Blocks[block].Load()
}

package split

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

var errInvalidSlice = errors.New("invalid slice stream")

// SliceReader reads the streams that several Splitters have written for the same shards,
// one shard at a time. An error in reading a stream is an *build.InputError.
type SliceReader struct {
	streams []sliceStream
	// symbols holds the distinct symbols of all streams.
	symbols [page.SymbolColumnCount]encoding.Interner
	// nextStream is the first stream whose slice of the current shard is not read to its end.
	nextStream int
	rowCount   int64
	// largeBytes is the size of the large values of symbols.
	largeBytes, maxLargeBytes int

	builder *build.Builder
	// builderSymbols holds for each of symbols its index in builder plus 1, or 0.
	builderSymbols [page.SymbolColumnCount][]uint32
	decoder        blockDecoder
	message        []byte
	newSymbols     []encoding.Span
}

type sliceStream struct {
	io.Reader
	symbols [page.SymbolColumnCount]streamSymbols
}

// streamSymbols maps the IDs of one stream, of which it has sent few, by their rank in a bitmap.
type streamSymbols struct {
	words  []rankedWord
	byRank []uint32
}

type rankedWord struct {
	bits uint64
	// rank counts the set bits of the earlier words.
	rank int
}

func (s *streamSymbols) translate(id uint64) (symbol uint32, isSent bool) {
	if id/64 >= uint64(len(s.words)) || s.words[id/64].bits&(1<<(id%64)) == 0 {
		return 0, false
	}
	word := &s.words[id/64]
	return s.byRank[word.rank+bits.OnesCount64(word.bits&(1<<(id%64)-1))], true
}

// NewSliceReader reads the symbols of streams. It returns build.ErrTooManyLargeValues beyond maxLargeBytes of those.
func NewSliceReader(streams []io.Reader, maxLargeBytes int) (*SliceReader, error) {
	r := &SliceReader{streams: make([]sliceStream, len(streams)), maxLargeBytes: maxLargeBytes}
	for column := range r.symbols {
		r.symbols[column].Reset()
	}
	for index, stream := range streams {
		r.streams[index].Reader = stream
		for column := range r.symbols {
			if err := r.readSymbols(stream, &r.streams[index].symbols[column], &r.symbols[column]); err != nil {
				return nil, &build.InputError{Index: index, Err: err}
			}
		}
	}
	return r, nil
}

func (r *SliceReader) readSymbols(stream io.Reader, symbols *streamSymbols, values *encoding.Interner) (err error) {
	if r.message, err = codec.ReadMessage(stream, r.message); err != nil {
		return err
	}
	count := 0
	for bitmap := r.message; len(bitmap) >= 8; bitmap = bitmap[8:] {
		word := binary.LittleEndian.Uint64(bitmap)
		symbols.words, count = append(symbols.words, rankedWord{word, count}), count+bits.OnesCount64(word)
	}
	for len(symbols.byRank) < count {
		if r.message, err = codec.ReadMessage(stream, r.message); err != nil {
			return err
		}
		d := codec.Decoder{Data: r.message}
		r.decoder.text = r.decoder.codec.ReadText(&d, r.decoder.text[:0], d.ReadCount(encoding.MaxTextBytes))
		for d.Data = r.decoder.text; len(d.Data) > 0; {
			value, previousBytes := d.ReadSized(), len(values.Text)
			if symbols.byRank = append(symbols.byRank, values.Intern(value)); build.IsLargeValue(value) {
				r.largeBytes += len(values.Text) - previousBytes
			}
		}
		if d.Failed {
			return errInvalidSlice
		}
		if r.largeBytes > r.maxLargeBytes {
			return build.ErrTooManyLargeValues
		}
	}
	return nil
}

// GetLargeBytes returns the size of the distinct large values that the streams share among their rows.
func (r *SliceReader) GetLargeBytes() int { return r.largeBytes }

// RowCount returns the number of rows that r has read.
func (r *SliceReader) RowCount() int64 { return r.rowCount }

// Fill adds rows of the current shard to the empty b, until b has maxBytes. isComplete
// is set once no row of that shard is left, and the next call starts the next shard.
func (r *SliceReader) Fill(b *build.Builder, maxBytes int) (isComplete bool, err error) {
	r.builder = b
	for index := range b.Tables {
		b.Tables[index].HasBuckets = true
	}
	for column := range r.symbols {
		r.builderSymbols[column] = encoding.Resize(r.builderSymbols[column], len(r.symbols[column].Spans))
		clear(r.builderSymbols[column])
	}
	for r.nextStream < len(r.streams) {
		if b.SizeBytes() >= maxBytes {
			return false, nil
		}
		stream := &r.streams[r.nextStream]
		if r.message, err = codec.ReadMessage(stream, r.message); err == nil && len(r.message) > 0 {
			err = r.addBlock(r.message, stream)
		} else if err == nil {
			r.nextStream++
		}
		if err != nil {
			return false, &build.InputError{Index: r.nextStream, Err: err}
		}
		if b.Pace != nil {
			b.Pace()
		}
	}
	r.nextStream = 0
	return true, nil
}

// translateSymbols replaces each of symbols, an ID of sent plus 1, with its index in the builder plus 1. 0 stays.
func (r *SliceReader) translateSymbols(column int, symbols []uint64, sent *streamSymbols) (isValid bool) {
	// Separate loops let the cache misses of each step overlap.
	for index, code := range symbols {
		if code == 0 {
			continue
		}
		symbol, isSent := sent.translate(code - 1)
		if !isSent {
			return false
		}
		symbols[index] = uint64(symbol) + 1
	}
	known, values, list := r.builderSymbols[column], &r.symbols[column], &r.builder.Symbols[column]
	r.newSymbols = r.newSymbols[:0]
	for index, code := range symbols {
		if code == 0 {
			continue
		}
		if known[code-1] == 0 {
			r.newSymbols = append(r.newSymbols, values.Spans[code-1])
			known[code-1] = uint32(len(list.Spans) + len(r.newSymbols))
		}
		symbols[index] = uint64(known[code-1])
	}
	for _, s := range r.newSymbols {
		encoding.PrefetchValue(values.Text[s.Start:s.End])
	}
	for _, s := range r.newSymbols {
		r.builder.AddSharedSymbol(column, values.Text[s.Start:s.End])
	}
	return true
}

// addInlineSymbol returns the index of value in the builder. previous is that of the last row.
func (r *SliceReader) addInlineSymbol(column int, previous uint32, value []byte) uint32 {
	list := &r.builder.Symbols[column]
	if len(list.Spans) > 0 && bytes.Equal(list.Get(previous), value) {
		return previous
	}
	return list.Add(value)
}

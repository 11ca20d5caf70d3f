package encoding

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/codec"
)

// MaxTextBytes bounds the decoded text of one column of a page. It exceeds the
// largest request, 64 MiB.
const MaxTextBytes = 256 << 20

// Span is the index range [start, end) of an arena.
type Span struct{ Start, End uint32 }

// Length returns the number of indexes in s.
func (s Span) Length() int { return int(s.End - s.Start) }

// StringList is a list of byte strings in one arena.
type StringList struct {
	Text  []byte
	Spans []Span
}

// Get returns the string with index, in the memory of l.
func (l *StringList) Get(index uint32) []byte {
	s := l.Spans[index]
	return l.Text[s.Start:s.End:s.End]
}

// Add appends value and returns its index.
func (l *StringList) Add(value []byte) uint32 {
	start := uint32(len(l.Text))
	l.Text = append(l.Text, value...)
	l.Spans = append(l.Spans, Span{start, uint32(len(l.Text))})
	return uint32(len(l.Spans) - 1)
}

// The references of a string column. A higher reference R repeats the distinct
// value number R-1 of the column, counted from 1.
const (
	ReferenceEmpty = iota
	ReferenceNew
)

const stringSlotBits = 13

// StringEncoder encodes a column of strings. It stores a value again only if another
// has taken its slot, so colliding values cost space and no time.
type StringEncoder struct {
	// Values starts with the empty string.
	Values     StringList
	References []uint64
	// Pending holds the values that flush has not seen. Their lookups overlap only in a loop of their own.
	Pending [][]byte
	// slots holds the low bits of the index of the last value with the same hash, or those of an earlier column.
	slots [1 << stringSlotBits]uint16
}

// Reset starts an empty column.
func (e *StringEncoder) Reset() {
	e.Values.Text, e.Values.Spans = e.Values.Text[:0], append(e.Values.Spans[:0], Span{})
	e.References, e.Pending = e.References[:0], e.Pending[:0]
}

// Add appends value, which must not change before the next flush.
func (e *StringEncoder) Add(value []byte) { e.Pending = append(e.Pending, value) }

// Flush moves the pending values to e.Values and e.References.
func (e *StringEncoder) Flush() {
	const chunkLength = 256
	for values := e.Pending; len(values) > 0; {
		if HasVectors && len(values[0]) <= VectorBytes {
			chunk := values[:min(len(values), chunkLength)]
			e.Values.Text = slices.Grow(e.Values.Text, (len(chunk)+1)*VectorBytes)
			e.Values.Spans, e.References = slices.Grow(e.Values.Spans, len(chunk)), slices.Grow(e.References, len(chunk))
			count := addVectorStrings(e, chunk)
			if values = values[count:]; count == len(chunk) {
				continue
			}
		}
		e.addWithoutVectors(values[0])
		values = values[1:]
	}
	clear(e.Pending)
	e.Pending = e.Pending[:0]
}

func (e *StringEncoder) addWithoutVectors(value []byte) {
	reference := uint64(ReferenceEmpty)
	if len(value) > 0 {
		slot := &e.slots[xxh3.Hash(value)>>(64-stringSlotBits)]
		if reference = uint64(*slot) + 1; int(*slot) >= len(e.Values.Spans) || !bytes.Equal(e.Values.Get(uint32(*slot)), value) {
			*slot, reference = uint16(e.Values.Add(value)), ReferenceNew
		}
	}
	e.References = append(e.References, reference)
}

// ConcatenateSpans writes values, which are spans of text, to dst, which has at least their total size.
// It is faster if both have a spare capacity of VectorBytes, and may overwrite that of dst.
func ConcatenateSpans(dst, text []byte, values []Span) {
	usesVectors := HasVectors && min(cap(dst)-len(dst), cap(text)-len(text)) >= VectorBytes
	for len(values) > 0 {
		if usesVectors {
			count, size := copyVectorStrings(unsafe.SliceData(dst), unsafe.SliceData(text), values)
			if dst, values = dst[size:], values[count:]; len(values) == 0 {
				return
			}
		}
		dst, values = dst[copy(dst, text[values[0].Start:values[0].End]):], values[1:]
	}
}

// ColumnCodec holds the scratch space for encoding and decoding columns.
type ColumnCodec struct {
	textCodec
	Lengths, References []uint64
	distinct            []Span
}

// AppendStrings appends the strings of spans, which are adjacent in text.
func (c *ColumnCodec) AppendStrings(dst, text []byte, spans []Span) []byte {
	dst = AppendCount(dst, len(spans))
	if len(spans) == 0 {
		return dst
	}
	c.Lengths = Resize(c.Lengths, len(spans))
	for index, s := range spans {
		c.Lengths[index] = uint64(s.Length())
	}
	return c.AppendText(AppendIntegers(dst, c.Lengths), text[spans[0].Start:spans[len(spans)-1].End])
}

// ReadStrings appends to list what AppendStrings stored, at most maxCount strings.
func (c *ColumnCodec) ReadStrings(d *codec.Decoder, list *StringList, maxCount int) {
	c.Lengths = ReadIntegers(d, c.Lengths, d.ReadCount(maxCount))
	start, spanCount := uint64(len(list.Text)), len(list.Spans)
	end := start
	for _, length := range c.Lengths {
		if length > MaxTextBytes-(end-start) {
			d.Fail()
			break
		}
		list.Spans = append(list.Spans, Span{uint32(end), uint32(end + length)})
		end += length
	}
	if list.Text = c.ReadText(d, list.Text, int(end-start)); d.Failed {
		list.Spans = list.Spans[:spanCount]
	}
}

// AppendStringColumn appends the column of e, which must be flushed.
func (c *ColumnCodec) AppendStringColumn(dst []byte, e *StringEncoder) []byte {
	return AppendIntegers(c.AppendStrings(dst, e.Values.Text, e.Values.Spans[1:]), e.References)
}

// ReadStringColumn decodes a column of count strings. It appends their bytes to
// text and returns their spans in the memory of dst.
func (c *ColumnCodec) ReadStringColumn(d *codec.Decoder, text *[]byte, dst []Span, count int) []Span {
	list := StringList{Text: *text, Spans: append(c.distinct[:0], Span{})}
	c.ReadStrings(d, &list, count)
	*text, c.distinct = list.Text, list.Spans
	c.References = ReadIntegers(d, c.References, count)
	dst = Resize(dst, count)
	var newCount uint64
	for index, reference := range c.References {
		number := ResolveReference(reference, &newCount)
		if number >= uint64(len(list.Spans)) {
			d.Fail()
			number = 0
		}
		dst[index] = list.Spans[number]
	}
	return dst
}

// ResolveReference returns the number of the stored value, counted from 1, or 0 for an empty one. newCount counts
// the earlier ReferenceNew of the column. It has no branch, because new and repeated values alternate unpredictably.
func ResolveReference(reference uint64, newCount *uint64) uint64 {
	var isNew uint64
	if reference == ReferenceNew {
		isNew = 1
	}
	*newCount += isNew
	return max(reference, 1) - 1 + *newCount&-isNew
}

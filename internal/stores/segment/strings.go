package segment

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/codec"
)

// maxTextBytes bounds the decoded text of one column of a page. It exceeds the
// largest request, 64 MiB.
const maxTextBytes = 256 << 20

// span is the index range [start, end) of an arena.
type span struct{ start, end uint32 }

func (s span) length() int { return int(s.end - s.start) }

// stringList is a list of byte strings in one arena.
type stringList struct {
	text  []byte
	spans []span
}

func (l *stringList) get(index uint32) []byte {
	s := l.spans[index]
	return l.text[s.start:s.end:s.end]
}

// add appends value and returns its index.
func (l *stringList) add(value []byte) uint32 {
	start := uint32(len(l.text))
	l.text = append(l.text, value...)
	l.spans = append(l.spans, span{start, uint32(len(l.text))})
	return uint32(len(l.spans) - 1)
}

// The references of a string column. A higher reference R repeats the distinct
// value number R-1 of the column, counted from 1.
const (
	referenceEmpty = iota
	referenceNew
)

const stringSlotBits = 13

// stringEncoder encodes a column of strings. It stores a value again only if another
// has taken its slot, so colliding values cost space and no time.
type stringEncoder struct {
	// values starts with the empty string.
	values     stringList
	references []uint64
	// pending holds the values that flush has not seen. Their lookups overlap only in a loop of their own.
	pending [][]byte
	// slots holds the low bits of the index of the last value with the same hash, or those of an earlier column.
	slots [1 << stringSlotBits]uint16
}

func (e *stringEncoder) reset() {
	e.values.text, e.values.spans = e.values.text[:0], append(e.values.spans[:0], span{})
	e.references, e.pending = e.references[:0], e.pending[:0]
}

// add appends value, which must not change before the next flush.
func (e *stringEncoder) add(value []byte) { e.pending = append(e.pending, value) }

// flush moves the pending values to e.values and e.references.
func (e *stringEncoder) flush() {
	const chunkLength = 256
	for values := e.pending; len(values) > 0; {
		if hasVectors && len(values[0]) <= vectorBytes {
			chunk := values[:min(len(values), chunkLength)]
			e.values.text = slices.Grow(e.values.text, (len(chunk)+1)*vectorBytes)
			e.values.spans, e.references = slices.Grow(e.values.spans, len(chunk)), slices.Grow(e.references, len(chunk))
			count := addVectorStrings(e, chunk)
			if values = values[count:]; count == len(chunk) {
				continue
			}
		}
		e.addWithoutVectors(values[0])
		values = values[1:]
	}
	clear(e.pending)
	e.pending = e.pending[:0]
}

func (e *stringEncoder) addWithoutVectors(value []byte) {
	reference := uint64(referenceEmpty)
	if len(value) > 0 {
		slot := &e.slots[xxh3.Hash(value)>>(64-stringSlotBits)]
		if reference = uint64(*slot) + 1; int(*slot) >= len(e.values.spans) || !bytes.Equal(e.values.get(uint32(*slot)), value) {
			*slot, reference = uint16(e.values.add(value)), referenceNew
		}
	}
	e.references = append(e.references, reference)
}

// concatenateSpans writes values, which are spans of text, to dst, which has at least their total size.
// It is faster if both have a spare capacity of vectorBytes, and may overwrite that of dst.
func concatenateSpans(dst, text []byte, values []span) {
	usesVectors := hasVectors && min(cap(dst)-len(dst), cap(text)-len(text)) >= vectorBytes
	for len(values) > 0 {
		if usesVectors {
			count, size := copyVectorStrings(unsafe.SliceData(dst), unsafe.SliceData(text), values)
			if dst, values = dst[size:], values[count:]; len(values) == 0 {
				return
			}
		}
		dst, values = dst[copy(dst, text[values[0].start:values[0].end]):], values[1:]
	}
}

// columnCodec holds the scratch space for encoding and decoding columns.
type columnCodec struct {
	textCodec
	lengths, references []uint64
	distinct            []span
}

// appendStrings appends the strings of spans, which are adjacent in text.
func (c *columnCodec) appendStrings(dst, text []byte, spans []span) []byte {
	dst = appendCount(dst, len(spans))
	if len(spans) == 0 {
		return dst
	}
	c.lengths = resize(c.lengths, len(spans))
	for index, s := range spans {
		c.lengths[index] = uint64(s.length())
	}
	return c.appendText(appendIntegers(dst, c.lengths), text[spans[0].start:spans[len(spans)-1].end])
}

// readStrings appends to list what appendStrings stored, at most maxCount strings.
func (c *columnCodec) readStrings(d *codec.Decoder, list *stringList, maxCount int) {
	c.lengths = readIntegers(d, c.lengths, d.ReadCount(maxCount))
	start, spanCount := uint64(len(list.text)), len(list.spans)
	end := start
	for _, length := range c.lengths {
		if length > maxTextBytes-(end-start) {
			d.Fail()
			break
		}
		list.spans = append(list.spans, span{uint32(end), uint32(end + length)})
		end += length
	}
	if list.text = c.readText(d, list.text, int(end-start)); d.Failed {
		list.spans = list.spans[:spanCount]
	}
}

func (c *columnCodec) appendStringColumn(dst []byte, e *stringEncoder) []byte {
	return appendIntegers(c.appendStrings(dst, e.values.text, e.values.spans[1:]), e.references)
}

// readStringColumn decodes a column of count strings. It appends their bytes to
// text and returns their spans in the memory of dst.
func (c *columnCodec) readStringColumn(d *codec.Decoder, text *[]byte, dst []span, count int) []span {
	list := stringList{text: *text, spans: append(c.distinct[:0], span{})}
	c.readStrings(d, &list, count)
	*text, c.distinct = list.text, list.spans
	c.references = readIntegers(d, c.references, count)
	dst = resize(dst, count)
	var newCount uint64
	for index, reference := range c.references {
		// Branch-free: new and repeated values alternate unpredictably.
		var isNew uint64
		if reference == referenceNew {
			isNew = 1
		}
		newCount += isNew
		number := max(reference, 1) - 1 + newCount&-isNew
		if number >= uint64(len(list.spans)) {
			d.Fail()
			number = 0
		}
		dst[index] = list.spans[number]
	}
	return dst
}

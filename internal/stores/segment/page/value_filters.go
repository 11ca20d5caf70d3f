package page

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

const (
	// MinFilteredBytes is the length of the shortest value in a filter, and that of a gram.
	MinFilteredBytes = 8
	// A text has several grams, and a page repeats them.
	bitsPerValue, bitsPerGram = 16, 4
)

// bloomFilter sets four bits of one little-endian word for each hash. An empty one can contain every hash.
type bloomFilter []byte

func (f bloomFilter) locate(hash uint64) (word []byte, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)/8))
	return f[8*index:], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f bloomFilter) canContain(hash uint64) bool {
	if len(f) < 8 {
		return true
	}
	word, mask := f.locate(hash)
	return binary.LittleEndian.Uint64(word)&mask == mask
}

// fill makes f the filter of hashes, and returns it.
func (f *bloomFilter) fill(hashes []uint64, bitsPerHash int) bloomFilter {
	*f = encoding.Resize(*f, 8*(len(hashes)*bitsPerHash/64+1))
	clear(*f)
	for _, hash := range hashes {
		word, mask := f.locate(hash)
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
	return *f
}

// HashValue returns the argument of CanHaveValue for a text of at least MinFilteredBytes.
func HashValue(text []byte) uint64 { return xxh3.Hash(text) }

// appendListHashes is appendFieldHashes with a shortcut for the usual attribute: a key and then a string or a number, in under 128 bytes.
func appendListHashes(hashes []uint64, keyValueList []byte) []uint64 {
	const firstFieldTag, secondFieldTag, integerTag, maxShortIntegerBytes = 0x0A, 0x12, 0x18, 3
	for len(keyValueList) >= 8 {
		size, valueStart := 2+int(keyValueList[1]), 6+int(keyValueList[3])
		if size > min(0x81, len(keyValueList)) || valueStart+2 > size || keyValueList[0] != firstFieldTag || keyValueList[2] != firstFieldTag {
			break
		}
		anyValue := keyValueList[valueStart:size]
		if keyValueList[valueStart-2] != secondFieldTag || int(keyValueList[valueStart-1]) != len(anyValue) {
			break
		}
		switch {
		case anyValue[0] == StringValueTag && int(anyValue[1])+2 == len(anyValue):
			if len(anyValue) >= 2+MinFilteredBytes {
				hashes = append(hashes, HashValue(anyValue[2:]))
			}
		case anyValue[0] != integerTag || len(anyValue) > 1+maxShortIntegerBytes:
			hashes = appendValueHashes(hashes, anyValue)
		}
		keyValueList = keyValueList[size:]
	}
	if len(keyValueList) == 0 {
		return hashes
	}
	return appendFieldHashes(hashes, keyValueList)
}

func appendFieldHashes(hashes []uint64, keyValueList []byte) []uint64 {
	for field := range wire.Fields(keyValueList) {
		_, anyValue := record.SplitKeyValue(field.Payload)
		hashes = appendValueHashes(hashes, anyValue)
	}
	return hashes
}

func appendValueHashes(hashes []uint64, anyValue []byte) []uint64 {
	value := record.ParseValue(anyValue)
	text := value.Bytes()
	switch value.Kind {
	case record.MapValue:
		return appendFieldHashes(hashes, text)
	case record.ArrayValue:
		for element := range wire.Fields(text) {
			hashes = appendValueHashes(hashes, element.Payload)
		}
		return hashes
	case record.BytesValue:
		text = base64.StdEncoding.AppendEncode(nil, text)
	case record.IntValue:
		return appendIntegerHash(hashes, value.Int())
	case record.DoubleValue:
		number := value.Double()
		if number != math.Trunc(number) || number < math.MinInt64 || number > 1<<63 {
			return hashes
		}
		// Beyond 2^53 the shortest text of a double differs from the integer that equals it.
		if number < 1<<63 {
			hashes = appendIntegerHash(hashes, int64(number))
		}
		if text = nil; math.Abs(number) >= 1<<53 {
			text = strconv.AppendFloat(nil, number, 'f', -1, 64)
		}
	}
	if len(text) < MinFilteredBytes {
		return hashes
	}
	return append(hashes, HashValue(text))
}

func appendIntegerHash(hashes []uint64, number int64) []uint64 {
	// These have fewer than MinFilteredBytes characters.
	if number > -1e6 && number < 1e7 {
		return hashes
	}
	var buffer [20]byte
	return append(hashes, HashValue(strconv.AppendInt(buffer[:0], number, 10)))
}

// AppendGramHashes appends a hash for each gram of text: MinFilteredBytes that start with a digit from 0 to 3 and
// have no space. A text has every gram of its substrings. A UUID has about seven, and ordinary words have none.
func AppendGramHashes(hashes []uint64, text []byte) []uint64 {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	// findZeros sets the high bit of each byte of word that is 0, and no other bit.
	findZeros := func(word uint64) uint64 { return ^(word&^highBits + (highBits - lowBits) | word) & highBits }
	for start := 0; start+MinFilteredBytes <= len(text); start += 8 {
		for digits := findZeros((binary.LittleEndian.Uint64(text[start:]) ^ '0'*lowBits) &^ (3 * lowBits)); digits != 0; digits &= digits - 1 {
			rest := text[start+bits.TrailingZeros64(digits)/8:]
			if len(rest) < MinFilteredBytes {
				break
			}
			if gram := binary.LittleEndian.Uint64(rest); findZeros(gram^' '*lowBits) == 0 {
				high, low := bits.Mul64(gram^0xa0761d6478bd642f, 0xe7037ed1a0b428db)
				hashes = append(hashes, high^low)
			}
		}
	}
	return hashes
}

// ValueFilters are the Bloom filters of one page. Each is a function of its rows alone, or is empty.
type ValueFilters struct {
	// values covers the record attributes, and inlineValues the attributes of the resources that are not in the dictionary.
	values, grams, inlineValues bloomFilter
}

func (f *ValueFilters) listFilters() [3]*bloomFilter {
	return [...]*bloomFilter{&f.values, &f.inlineValues, &f.grams}
}

// CanHaveValue reports whether an attribute of a record or of an inline resource can have a string, bytes in
// base64 or an integer in decimal with hash, at any depth. It is true for a page with an inline scope.
func (f *ValueFilters) CanHaveValue(hash uint64) bool {
	return f.values.canContain(hash) || f.inlineValues.canContain(hash)
}

// CanHaveGrams reports whether the text of a body can have all grams of a result of AppendGramHashes.
func (f *ValueFilters) CanHaveGrams(hashes []uint64) bool {
	for _, hash := range hashes {
		if !f.grams.canContain(hash) {
			return false
		}
	}
	return true
}

// IsImpliedBy reports whether each filter of f is empty or equals that of exact.
func (f *ValueFilters) IsImpliedBy(exact *ValueFilters) bool {
	for index, filter := range f.listFilters() {
		if len(*filter) > 0 && !bytes.Equal(*filter, *exact.listFilters()[index]) {
			return false
		}
	}
	return true
}

// HasBitsOf reports whether a filter of values that is not empty can contain text.
func (f *ValueFilters) HasBitsOf(text []byte) bool {
	hasValue := func(filter bloomFilter) bool { return len(filter) > 0 && filter.canContain(HashValue(text)) }
	return len(text) >= MinFilteredBytes && (hasValue(f.values) || hasValue(f.inlineValues))
}

// filterBuilder holds the memory of the filters of one page.
type filterBuilder struct {
	hashes  []uint64
	storage ValueFilters
}

// build returns filters that are valid until the next call. inline holds the inline values of each symbol column.
// copied, unless nil, supplies the filters of attributes and bodies.
func (b *filterBuilder) build(attributes, bodies *encoding.StringList, inline [2]*encoding.StringList, copied *ValueFilters) (built ValueFilters) {
	if resources := inline[SymbolResource]; len(inline[SymbolScope].Text) == 0 {
		b.hashes = b.hashes[:0]
		for index := range resources.Spans {
			b.hashes = appendListHashes(b.hashes, record.ResourceAttributes(resources.Get(uint32(index))))
		}
		built.inlineValues = b.storage.inlineValues.fill(b.hashes, bitsPerValue)
	}
	if b.hashes = b.hashes[:0]; copied != nil {
		built.values, built.grams = copied.values, copied.grams
		return built
	}
	for index := range attributes.Spans {
		b.hashes = appendListHashes(b.hashes, attributes.Get(uint32(index)))
	}
	built.values, b.hashes = b.storage.values.fill(b.hashes, bitsPerValue), b.hashes[:0]
	for index := range bodies.Spans {
		body := bodies.Get(uint32(index))
		// The text of any other body is not its bytes. A large one would need much memory for its hashes.
		if len(body) > 0 && body[0] != StringValueTag || len(body) > maxPageDecodedBytes {
			return built
		}
		b.hashes = AppendGramHashes(b.hashes, record.ParseValue(body).Bytes())
	}
	built.grams = b.storage.grams.fill(b.hashes, bitsPerGram)
	return built
}

// ComputeFilters returns the filters of the stored values of p, whose detail frame is loaded.
func (p *Page) ComputeFilters() (ValueFilters, error) {
	if err := p.DecodeAttributeValues(); err != nil {
		return ValueFilters{}, err
	}
	var bodies, resources, scopes encoding.StringList
	inline := [...]*encoding.StringList{SymbolResource: &resources, SymbolScope: &scopes}
	p.Codec.ReadStrings(&codec.Decoder{Data: p.Columns[storedBody]}, &bodies, len(p.Rows))
	for column, values := range inline {
		d := codec.Decoder{Data: p.Columns[column]}
		p.ReadByRow(&d)
		p.Codec.ReadStrings(&d, values, len(p.Rows))
	}
	return new(filterBuilder).build(&encoding.StringList{Text: p.Text, Spans: p.Stored.Values}, &bodies, inline, nil), nil
}

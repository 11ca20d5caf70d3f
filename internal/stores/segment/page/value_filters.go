package page

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

// The summary of a page can end with two Bloom filters, of its attribute values and of the grams of its bodies. They
// are a function of its rows alone, and are replaced and zeroed with it, so they keep no bit of an erased record.

const (
	// MinFilteredBytes is the length of the shortest value in a filter, and that of a gram.
	MinFilteredBytes = 8
	// A text has several grams, and a page repeats them.
	bitsPerValue, bitsPerGram = 12, 4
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

// appendBloomFilter appends the sized filter of hashes.
func appendBloomFilter(dst []byte, hashes []uint64, bitsPerHash int) []byte {
	size := 8 * (len(hashes)*bitsPerHash/64 + 1)
	dst = append(encoding.AppendCount(dst, size), make([]byte, size)...)
	for _, hash := range hashes {
		word, mask := bloomFilter(dst[len(dst)-size:]).locate(hash)
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
	return dst
}

// HashValue returns the argument of CanHaveValue for a text of at least MinFilteredBytes.
func HashValue(text []byte) uint64 { return xxh3.Hash(text) }

func appendListHashes(hashes []uint64, keyValueList []byte) []uint64 {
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
		return appendListHashes(hashes, text)
	case record.ArrayValue:
		for element := range wire.Fields(text) {
			hashes = appendValueHashes(hashes, element.Payload)
		}
		return hashes
	case record.BytesValue:
		text = base64.StdEncoding.AppendEncode(nil, text)
	}
	if len(text) < MinFilteredBytes {
		return hashes
	}
	return append(hashes, HashValue(text))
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

// appendValueFilters appends the filters of the stored attributes and bodies of a page. It returns hashes, which is a reusable buffer.
func appendValueFilters(dst []byte, hashes []uint64, attributes, bodies *encoding.StringList) ([]byte, []uint64) {
	hashes = hashes[:0]
	for index := range attributes.Spans {
		hashes = appendListHashes(hashes, attributes.Get(uint32(index)))
	}
	dst, hashes = appendBloomFilter(dst, hashes, bitsPerValue), hashes[:0]
	for index := range bodies.Spans {
		body := bodies.Get(uint32(index))
		// The text of any other body is not its bytes. A large one would need much memory for its hashes.
		if len(body) > 0 && body[0] != StringValueTag || len(body) > maxPageDecodedBytes {
			return encoding.AppendCount(dst, 0), hashes
		}
		hashes = AppendGramHashes(hashes, record.ParseValue(body).Bytes())
	}
	return appendBloomFilter(dst, hashes, bitsPerGram), hashes
}

// CanHaveValue reports whether a record attribute of p can have a string, or bytes in base64, with hash, at any depth.
func (p *Page) CanHaveValue(hash uint64) bool {
	d := codec.Decoder{Data: p.ValueFilters}
	return bloomFilter(d.ReadSized()).canContain(hash)
}

// CanHaveGrams reports whether the text of a body of p can have all grams of a result of AppendGramHashes.
func (p *Page) CanHaveGrams(hashes []uint64) bool {
	d := codec.Decoder{Data: p.ValueFilters}
	d.ReadSized()
	filter := bloomFilter(d.ReadSized())
	for _, hash := range hashes {
		if !filter.canContain(hash) {
			return false
		}
	}
	return true
}

// HasExactFilters reports whether p, whose detail frame is loaded, has no filters or exactly those of its stored values.
func (p *Page) HasExactFilters() bool {
	if len(p.ValueFilters) == 0 {
		return true
	}
	if p.DecodeAttributeValues() != nil {
		return false
	}
	var bodies encoding.StringList
	p.Codec.ReadStrings(&codec.Decoder{Data: p.Columns[storedBody]}, &bodies, len(p.Rows))
	rebuilt, _ := appendValueFilters(nil, nil, &encoding.StringList{Text: p.Text, Spans: p.Stored.Values}, &bodies)
	return bytes.Equal(rebuilt, p.ValueFilters)
}

package subject

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"strconv"
	"unicode"
	"unicode/utf8"

	"github.com/dchest/siphash"

	"github.com/torvik/tombline/internal/records/record"
)

// Everything in this file is a stored format, described in
// docs/internals/format/subject-digest.md. A tombstone cannot be recomputed, so a change
// here would let erased data return.

const derivationLabel = "tombline subject digest v1\x00"

// tokenKey is the subject key under which a distinctive value is digested when it has
// no key. It is the clustering key, so a rider's ID has one digest with and without its key.
const tokenKey = clusteringKey

// digester digests the values of one subject key.
type digester struct {
	key0, key1      uint64
	isClusteringKey bool
	// keyIndex is the index of the subject key in Rules.Keys.
	keyIndex uint16
}

func newDigester(digestKey [32]byte, subjectKey string) digester {
	mac := hmac.New(sha256.New, digestKey[:])
	mac.Write([]byte(derivationLabel + subjectKey))
	derived := mac.Sum(nil)
	return digester{key0: binary.LittleEndian.Uint64(derived), key1: binary.LittleEndian.Uint64(derived[8:]), isClusteringKey: subjectKey == clusteringKey}
}

func (d *digester) digestValue(normalized []byte) (digest record.SubjectDigest) {
	low, high := siphash.Hash128(d.key0, d.key1, normalized)
	binary.LittleEndian.PutUint64(digest[:], low)
	binary.LittleEndian.PutUint64(digest[8:], high)
	return digest
}

// normalizeValue trims value and lowers the case of a UUID or an email
// address. The result aliases value or *buffer.
func normalizeValue(value []byte, buffer *[]byte) []byte {
	value = bytes.TrimSpace(value)
	if isLowerASCII(value) || !isUUID(value) && !isEmailAddress(value) {
		return value
	}
	lowered := (*buffer)[:0]
	for len(value) > 0 {
		character, size := utf8.DecodeRune(value)
		if lower := unicode.ToLower(character); lower != character {
			lowered = utf8.AppendRune(lowered, lower)
		} else {
			lowered = append(lowered, value[:size]...)
		}
		value = value[size:]
	}
	*buffer = lowered
	return lowered
}

// isLowerASCII reports whether value has neither a capital letter nor a byte outside of ASCII.
func isLowerASCII(value []byte) bool {
	var flags uint64
	for ; len(value) >= 8; value = value[8:] {
		word := binary.LittleEndian.Uint64(value)
		flags |= word | (word+(0x80-'A')*lowBits)&^(word+(0x7f-'Z')*lowBits)
	}
	for _, character := range value {
		if character >= utf8.RuneSelf || isUpper(character) {
			return false
		}
	}
	return flags&highBits == 0
}

func isUUID(value []byte) bool {
	if len(value) != 36 {
		return false
	}
	for index, character := range value {
		if index == 8 || index == 13 || index == 18 || index == 23 {
			if character != '-' {
				return false
			}
		} else if decodeHexDigit(character) < 0 {
			return false
		}
	}
	return true
}

func isEmailAddress(value []byte) bool {
	return len(value) >= 3 && bytes.IndexByte(value[1:len(value)-1], '@') >= 0 && !bytes.ContainsFunc(value, unicode.IsSpace)
}

// appendScalarText appends the text that a number or a boolean is equal to.
func appendScalarText(dst []byte, value record.Value) []byte {
	switch value.Kind {
	case record.BoolValue:
		return strconv.AppendBool(dst, value.Bool())
	case record.IntValue:
		return strconv.AppendInt(dst, value.Int(), 10)
	}
	number := value.Double()
	switch {
	case number == 0:
		return append(dst, '0')
	case number == math.Trunc(number):
		return strconv.AppendFloat(dst, number, 'f', 0, 64)
	}
	return strconv.AppendFloat(dst, number, 'f', -1, 64)
}

package subject

import (
	"bytes"
	"encoding/base32"
	"encoding/hex"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/torvik/tombline/internal/records/record"
)

// This file reads IDs and texts that are logged as their bytes, as the log bridges of Go do with a uuid.UUID and a json.RawMessage.

const (
	binaryUUIDBytes     = 16
	binaryObjectIDBytes = 12
	minByteArrayLength  = 8
)

var (
	ulidEncoding = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ")
	xidEncoding  = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv").WithPadding(base32.NoPadding)
)

func isByte(number int64) bool { return number >= math.MinInt8 && number <= math.MaxUint8 }

// decodeBytes returns the content of a BytesValue or of an array of signed or unsigned bytes, or nil.
func decodeBytes(value record.Value) (content []byte) {
	if value.Kind == record.BytesValue {
		return value.Bytes()
	}
	isByteArray := value.Kind == record.ArrayValue
	if isByteArray {
		value.ForEachElement(func(element record.Value) bool {
			if isByteArray = element.Kind == record.IntValue && isByte(element.Int()); isByteArray {
				content = append(content, byte(element.Int()))
			}
			return isByteArray
		})
	}
	if !isByteArray || len(content) < minByteArrayLength {
		return nil
	}
	return content
}

func isText(content []byte) bool {
	return utf8.Valid(content) && !bytes.ContainsFunc(content, func(character rune) bool { return unicode.IsControl(character) && !unicode.IsSpace(character) })
}

// DecodeText returns the content of value if that is a byte string or an array of printable bytes, and else nil.
func DecodeText(value record.Value) []byte {
	if content := decodeBytes(value); isText(content) {
		return content
	}
	return nil
}

// formatBinaryID returns the texts of the UUID and the ULID, or the ObjectId and the xid, that content may be.
// isUUID is set if the first text has a version and a variant.
func formatBinaryID(content []byte) (texts [][]byte, isUUID bool) {
	// An ObjectId starts with its Unix time, here from 2010 on.
	const minTimeByte = 0x4b
	switch {
	case len(content) == binaryUUIDBytes:
		digits := hex.AppendEncode(nil, content)
		// A ULID has its padding first: 4 zero bytes make that 6 characters and 2 bits.
		ulid := ulidEncoding.AppendEncode(nil, append(make([]byte, 4), content...))[6:]
		uuid := bytes.Join([][]byte{digits[:8], digits[8:12], digits[12:16], digits[16:20], digits[20:]}, []byte("-"))
		return [][]byte{uuid, ulid}, restoreUUID(digits) != nil
	case len(content) == binaryObjectIDBytes && content[0] >= minTimeByte:
		return [][]byte{hex.AppendEncode(nil, content), xidEncoding.AppendEncode(nil, content)}, false
	}
	return nil, false
}

// FormatLoggedID returns the text under which a request names the ID in value, if that is a
// UUID as bytes or a string with the prefix of a logger, and else nil.
func FormatLoggedID(value record.Value) []byte {
	if texts, isUUID := formatBinaryID(decodeBytes(value)); isUUID {
		return texts[0]
	} else if value.Kind == record.StringValue {
		return cutLoggerPrefix(value.Bytes())
	}
	return nil
}

// probeBinaryID records the ID that content may be as a value of source. It returns false
// if content is none, or is sorted or printable and so more likely a list of small IDs or a text.
func (s *scanner) probeBinaryID(source *pattern, content []byte, valueRank rank) (isID bool) {
	texts, isUUID := formatBinaryID(content)
	if isID = texts != nil && !slices.IsSorted(content) && (isUUID || !isText(content)); !isID {
		valueRank = rankRecordOnly
	}
	for index, text := range texts {
		first := len(s.findings)
		if s.probe(source, text, valueRank); index > 0 {
			s.markSecondForms(first)
		}
	}
	return isID
}

// probeByteArray is probeBinaryID that also accepts the bytes of a distinctive value or of a JSON value.
func (s *scanner) probeByteArray(source *pattern, content []byte, valueRank rank) bool {
	isID := len(content) >= minByteArrayLength && !slices.IsSorted(content) && json.Valid(content)
	if !isID {
		isID = s.probeBinaryID(source, content, valueRank)
		if !isText(content) || !s.isLongID(content) {
			return isID
		}
		// Sorted or few bytes can also be a list of small IDs.
		isID = len(content) >= minByteArrayLength && !slices.IsSorted(content)
	}
	s.probe(source, bytes.Trim(content, `"`), max(valueRank, rankMention))
	return isID
}

// scanByteArray finds the subjects in value that need no key, if it holds the bytes of a UUID or is an array with those of a text.
func (s *scanner) scanByteArray(value record.Value) {
	content := decodeBytes(value)
	if texts, isUUID := formatBinaryID(content); isUUID && isDistinctive(texts[0], &s.valueTokens) {
		s.probeToken(texts[0])
	} else if content != nil && value.Kind == record.ArrayValue && isText(content) {
		if s.scanText(content); len(s.path) > 0 && mayBeWrapped(content) {
			s.scanAssignment(content)
		}
	}
}

// readByteArray is probeByteArray for the numbers after the bracket at offset. It returns the offset after the closing bracket, or -1.
func (r reader) readByteArray(offset int) int {
	text := r.text
	if strings.IndexByte("[{<", getByte(text, offset)) < 0 {
		return -1
	}
	var content []byte
	for offset = skipSpace(text, offset+1); len(content) <= MaxPatternBytes && (isDigit(getByte(text, offset)) || getByte(text, offset) == '-'); {
		end := skipName(text, offset)
		if end-offset > len("0xff") {
			return -1
		}
		number, err := strconv.ParseInt(string(text[offset:end]), 0, 64)
		if err != nil || !isByte(number) {
			return -1
		}
		if content = append(content, byte(number)); getByte(text, end) == ',' {
			end++
		}
		offset = skipSpace(text, end)
	}
	if strings.IndexByte("]}>", getByte(text, offset)) < 0 || !r.probeByteArray(r.source, content, r.rank) {
		return -1
	}
	return offset + 1
}

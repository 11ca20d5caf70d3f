package otlp

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"strings"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// ResolveTraceID returns the trace of a span or a log record, or zeros if it has none. That is the trace ID
// of OTLP, else the attribute or the field of the body that isTraceIDKey accepts. A placeholder is no trace.
// The result stays the same once it is the TraceID of row.
func ResolveTraceID(row *record.Row) (traceID [traceIDBytes]byte) {
	if row.Signal >= record.Metrics {
		return row.TraceID
	}
	if traceID = normalizeTraceID(row.TraceID, row); traceID != noTraceID {
		return traceID
	}
	if traceID = findTraceIDAttribute(row.Attributes, row); traceID != noTraceID {
		return traceID
	}
	switch body := record.ParseValue(row.Body); body.Kind {
	case record.MapValue:
		return findTraceIDAttribute(body.Bytes(), row)
	case record.StringValue, record.BytesValue:
		if text := bytes.TrimSpace(body.Bytes()); len(text) > 0 && text[0] == '{' && mayContainWordTrace(text) {
			forEachJSONString(text, func(key, value []byte) (continues bool) {
				if isTraceIDKey(key) {
					traceID = normalizeTraceID(decodeTraceIDValue(record.StringValue, value), row)
				}
				return traceID == noTraceID
			})
		}
	}
	return traceID
}

var noTraceID [traceIDBytes]byte

// findTraceIDAttribute returns the first trace ID in keyValueList, a part of row.
func findTraceIDAttribute(keyValueList []byte, row *record.Row) (traceID [traceIDBytes]byte) {
	for len(keyValueList) > 0 && traceID == noTraceID {
		start, size := wire.MeasureShortField(keyValueList, attributeTag)
		keyValue := keyValueList[start:size]
		if size == 0 {
			if _, _, keyValue, size = wire.ReadField(keyValueList); size == 0 {
				break
			}
		}
		if key, anyValue := record.SplitKeyValue(keyValue); isTraceIDKey(key) {
			value := record.ParseValue(anyValue)
			traceID = normalizeTraceID(decodeTraceIDValue(value.Kind, value.Bytes()), row)
		}
		keyValueList = keyValueList[size:]
	}
	return traceID
}

// ResolveTraceIDs sets the TraceID of each of rows to its ResolveTraceID, and reports whether one has changed.
func ResolveTraceIDs(rows []record.Row) (isChanged bool) {
	for index := range rows {
		if row := &rows[index]; row.Signal < record.Metrics && !IsBinaryTraceID(&row.TraceID) {
			if traceID := ResolveTraceID(row); traceID != row.TraceID {
				SetResolvedTraceID(row, traceID)
				isChanged = true
			}
		}
	}
	return isChanged
}

// SetResolvedTraceID gives row traceID, its ResolveTraceID, and records whether that is not from the field of OTLP.
func SetResolvedTraceID(row *record.Row, traceID [traceIDBytes]byte) {
	if traceID == normalizeTraceID(row.TraceID, row) {
		row.TraceID = traceID
	} else {
		row.SetTextTraceID(traceID)
	}
}

// HasPlaceholderTraceID reports whether the TraceID of row is set, and stands for no trace.
func HasPlaceholderTraceID(row *record.Row) bool {
	return row.TraceID != noTraceID && normalizeTraceID(row.TraceID, row) == noTraceID
}

// HasTraceIDInHex reports whether the TraceID of row is the 16 hex digits of the ID that ResolveTraceID returns.
func HasTraceIDInHex(row *record.Row) bool {
	traceID := normalizeTraceID(row.TraceID, row)
	return traceID != row.TraceID && traceID != noTraceID && row.Signal < record.Metrics
}

// IsBinaryTraceID reports whether traceID has a byte above ASCII in its second half, as 255 of 256 random IDs do. ResolveTraceID keeps those.
func IsBinaryTraceID(traceID *[traceIDBytes]byte) bool {
	const highBits = 0x8080808080808080
	return binary.LittleEndian.Uint64(traceID[traceIDBytes/2:])&highBits != 0
}

func mayContainWordTrace(data []byte) bool {
	return bytes.Contains(data, []byte("race")) || bytes.Contains(data, []byte("RACE"))
}

// isTraceIDKey reports whether key is trace_id, traceId or another spelling of those two words.
// A longer key, such as parent_trace_id, can name another trace.
func isTraceIDKey(key []byte) bool {
	const plainKey = "traceid"
	return (len(key) == len(plainKey) || len(key) == len(plainKey)+1 && (key[5] == '_' || key[5] == '.' || key[5] == '-')) &&
		bytes.EqualFold(key[:5], []byte("trace")) && bytes.EqualFold(key[len(key)-2:], []byte("id"))
}

// decodeTraceIDValue returns the ID that a string or bytes with content stand for, or zeros.
func decodeTraceIDValue(kind record.ValueKind, content []byte) (traceID [traceIDBytes]byte) {
	var buffer [traceIDBytes]byte
	switch kind {
	case record.BytesValue:
		copy(traceID[:], decodeIDBytes(wire.KindTraceID, content))
	case record.StringValue:
		if copy(traceID[:], decodeIDText(buffer[:0], wire.KindTraceID, content)) == 0 {
			return decodeHexNumber(content)
		}
	}
	return traceID
}

// decodeHexNumber returns the ID of 64 or 128 bits that text has without its leading zeros, as "%x" writes it, or zeros.
// The field of OTLP has no such form: a sender learns of its rejection, and a cut ID would be another trace.
func decodeHexNumber(text []byte) (traceID [traceIDBytes]byte) {
	const shortDigitCount, longDigitCount, minShortDigitCount, minLongDigitCount = traceIDBytes, 2 * traceIDBytes, 12, 25
	digits, hasPrefix := bytes.CutPrefix(text, []byte("0x"))
	hasIDLength := minShortDigitCount <= len(digits) && len(digits) < shortDigitCount || minLongDigitCount <= len(digits) && len(digits) < longDigitCount
	// A decimal number can be a time, which unrelated records share.
	if !hasIDLength || digits[0] == '0' || !hasPrefix && !bytes.ContainsAny(digits, "abcdefABCDEF") {
		return noTraceID
	}
	padded := [longDigitCount]byte([]byte("00000000000000000000000000000000"))
	copy(padded[longDigitCount-len(digits):], digits)
	if _, err := hex.Decode(traceID[:], padded[:]); err != nil {
		return noTraceID
	}
	return traceID
}

// normalizeTraceID reads a traceID of row that is a text with the length of a binary ID: the hex digits of 64 bits, or a placeholder.
func normalizeTraceID(traceID [traceIDBytes]byte, row *record.Row) [traceIDBytes]byte {
	if traceID == noTraceID || IsBinaryTraceID(&traceID) {
		return traceID
	}
	var decoded [traceIDBytes]byte
	if _, err := hex.Decode(decoded[traceIDBytes/2:], traceID[:]); err == nil {
		traceID = decoded
	}
	text, hasSpanID := bytes.TrimPrefix(traceID[:], noTraceID[:traceIDBytes/2]), row.SpanID != [spanIDBytes]byte{} && !isPhrase(row.SpanID[:])
	// Two in a million random IDs of 64 bits are phrases. A logger outside a trace has no span ID either.
	// 16 letters without punctuation are a generated ID, and no word.
	mayBeWords := !hasSpanID && (len(text) < traceIDBytes || bytes.ContainsAny(text, phraseSeparators+phraseBrackets))
	if len(bytes.Trim(text, "0-x")) == 0 || isPhrase(text) && (mayBeWords || mayContainWordTrace(text)) {
		return noTraceID
	}
	return traceID
}

const phraseSeparators, phraseBrackets = "-_ ./", "<>()[]{}$%!?*#"

// isPhrase reports whether text is words in capitals or with few of them, such as no-trace, (absent) and %traceId.
func isPhrase(text []byte) bool {
	var lowerCount, upperCount int
	for _, character := range bytes.Trim(text, phraseBrackets+"0") {
		switch {
		case 'a' <= character && character <= 'z':
			lowerCount++
		case 'A' <= character && character <= 'Z':
			upperCount++
		case !strings.ContainsRune(phraseSeparators, rune(character)):
			return false
		}
	}
	return lowerCount == 0 || upperCount <= 1+len(text)/8
}

// forEachJSONString visits the members of text, a JSON object from its first byte, whose values are strings, without decoding
// escapes, until visit returns false. It omits those of nested objects, and accepts a text that is cut off.
func forEachJSONString(text []byte, visit func(key, value []byte) (continues bool)) {
	var key []byte
	for offset, depth, isValue := 1, 1, false; offset < len(text) && depth > 0; offset++ {
		switch text[offset] {
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		case ':', ',':
			isValue = text[offset] == ':'
		case '"':
			start := offset + 1
			for offset = start; offset < len(text) && text[offset] != '"'; offset++ {
				if text[offset] == '\\' {
					offset++
				}
			}
			switch {
			case offset >= len(text) || depth > 1:
			case !isValue:
				key = text[start:offset]
			case !visit(key, text[start:offset]):
				return
			}
		}
	}
}

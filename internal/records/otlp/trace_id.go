package otlp

import (
	"bytes"
	"encoding/base64"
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
	hasSpanID := row.SpanID != [spanIDBytes]byte{} && !isPlaceholderText(row.SpanID[:])
	if traceID = normalizeTraceID(row.TraceID, hasSpanID); traceID != [traceIDBytes]byte{} {
		return traceID
	}
	visit := func(key []byte, value record.Value) (continues bool) {
		if isTraceIDKey(key) {
			traceID = normalizeTraceID(decodeTraceIDValue(value.Kind, value.Bytes()), hasSpanID)
		}
		return traceID == [traceIDBytes]byte{}
	}
	if mayHaveTraceIDKey(row.Attributes) {
		record.ForEachAttribute(row.Attributes, visit)
	}
	if traceID != [traceIDBytes]byte{} || !mayHaveTraceIDKey(row.Body) {
		return traceID
	}
	switch body := record.ParseValue(row.Body); body.Kind {
	case record.MapValue:
		record.ForEachAttribute(body.Bytes(), visit)
	case record.StringValue, record.BytesValue:
		forEachJSONString(body.Bytes(), func(key, text []byte) (continues bool) {
			if isTraceIDKey(key) {
				traceID = normalizeTraceID(decodeTraceIDValue(record.StringValue, text), hasSpanID)
			}
			return traceID == [traceIDBytes]byte{}
		})
	}
	return traceID
}

// ResolveTraceIDs sets the TraceID of each of rows to its ResolveTraceID, and reports whether one has changed.
func ResolveTraceIDs(rows []record.Row) (isChanged bool) {
	for index := range rows {
		// A byte above ASCII in the last 8 rules out a text, in all but 1 of 256 random IDs.
		const highBits = 0x8080808080808080
		if row := &rows[index]; row.Signal < record.Metrics && binary.LittleEndian.Uint64(row.TraceID[8:])&highBits == 0 {
			traceID := ResolveTraceID(row)
			isChanged, row.TraceID = isChanged || traceID != row.TraceID, traceID
		}
	}
	return isChanged
}

func mayHaveTraceIDKey(data []byte) bool {
	return bytes.Contains(data, []byte("race")) || bytes.Contains(data, []byte("RACE"))
}

// isTraceIDKey reports whether key is trace_id, traceId or another spelling of those two words.
// A longer key, such as parent_trace_id, can name another trace.
func isTraceIDKey(key []byte) bool {
	const plainKey = "traceid"
	return (len(key) == len(plainKey) || len(key) == len(plainKey)+1 && bytes.ContainsAny(key[5:6], "_.-")) &&
		bytes.EqualFold(key[:5], []byte("trace")) && bytes.EqualFold(key[len(key)-2:], []byte("id"))
}

// decodeTraceIDValue returns the ID that a string or bytes with content stand for, or zeros.
func decodeTraceIDValue(kind record.ValueKind, content []byte) (traceID [traceIDBytes]byte) {
	var buffer [traceIDBytes]byte
	switch {
	case kind == record.BytesValue:
		copy(traceID[:], decodeIDBytes(wire.KindTraceID, content))
	// A phrase of 22 characters is also valid base64.
	case kind == record.StringValue && (len(content) != base64.RawStdEncoding.EncodedLen(traceIDBytes) || !isPhrase(content)):
		copy(traceID[:], decodeIDText(buffer[:0], wire.KindTraceID, content))
	}
	return traceID
}

// normalizeTraceID reads a text that has the length of a binary ID, which Parse takes for one: the hex digits of 64 bits, or a placeholder.
func normalizeTraceID(traceID [traceIDBytes]byte, hasSpanID bool) [traceIDBytes]byte {
	var decoded [traceIDBytes]byte
	if _, err := hex.Decode(decoded[traceIDBytes/2:], traceID[:]); err == nil {
		traceID = decoded
	}
	text := bytes.TrimPrefix(traceID[:], make([]byte, traceIDBytes/2))
	// One in a million random IDs of 64 bits is a phrase. A logger outside a trace has no span ID either.
	if len(bytes.Trim(text, "0-x")) == 0 || isPhrase(text) && (!hasSpanID || mayHaveTraceIDKey(text)) {
		return [traceIDBytes]byte{}
	}
	return traceID
}

// isPhrase reports whether text is words in one letter case or with at most two capitals, such as no-trace, (absent) and %traceId.
func isPhrase(text []byte) bool {
	var lowerCount, upperCount int
	for _, character := range bytes.Trim(text, "<>()[]{}$%") {
		switch {
		case 'a' <= character && character <= 'z':
			lowerCount++
		case 'A' <= character && character <= 'Z':
			upperCount++
		case !strings.ContainsRune("-_ ./{", rune(character)):
			return false
		}
	}
	return lowerCount == 0 || upperCount <= 1+len(text)/8
}

func isPlaceholderText(data []byte) bool { return isPhrase(data) || len(bytes.Trim(data, "0")) == 0 }

// forEachJSONString visits the members of the JSON object text whose values are strings, without decoding
// escapes, until visit returns false. It omits those of nested objects, and accepts a text that is cut off.
func forEachJSONString(text []byte, visit func(key, value []byte) (continues bool)) {
	if text = bytes.TrimSpace(text); !bytes.HasPrefix(text, []byte("{")) {
		return
	}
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

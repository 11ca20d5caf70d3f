package otlp

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/records/wire"
)

// This file reads trace and span IDs in other forms than that of OTLP. The protocol suggests that a log record with
// an invalid trace ID has no trace. The erasure of that trace would miss such a record, so it is converted or rejected.

const traceIDBytes, spanIDBytes = 16, 8

// appendConvertedID appends the field descriptor for payload, which has an invalid length.
func appendConvertedID(dst []byte, descriptor *wire.Descriptor, payload []byte) ([]byte, error) {
	if id := decodeIDBytes(descriptor.Kind, payload); id != nil {
		return wire.AppendBytes(dst, descriptor.Number, id), nil
	}
	// No link depends on a span ID, or on the trace ID of an exemplar.
	if descriptor.IsOptionalID && (descriptor != logTraceIDField || isPlaceholderID(payload)) {
		return dst, nil
	}
	return dst, errMalformedID
}

var logTraceIDField = findDescriptorByName(wire.LogRecord, []byte("trace_id"))

// decodeIDBytes returns the ID that payload, a protobuf field, stands for, or nil.
func decodeIDBytes(kind wire.Kind, payload []byte) []byte {
	if id := padID(kind, payload); id != nil {
		return id
	}
	if id := decodeIDText(nil, kind, payload); id != nil {
		return id
	}
	// A generic JSON parser for protobuf reads the hex digits of OTLP as base64.
	if len(payload) == 3*traceIDBytes/2 || len(payload) == 3*spanIDBytes/2 {
		if id, err := hex.AppendDecode(nil, base64.StdEncoding.AppendEncode(nil, payload)); err == nil {
			return padID(kind, id)
		}
	}
	return nil
}

// decodeIDText returns the ID that text has in hex, as a UUID or in base64, or nil. It may use the memory of the empty buffer.
func decodeIDText(buffer []byte, kind wire.Kind, text []byte) []byte {
	const uuidBytes = 36
	if len(text) > uuidBytes {
		return nil
	}
	digits := bytes.TrimPrefix(text, []byte("0x"))
	if len(text) == uuidBytes && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-' {
		digits = bytes.ReplaceAll(text, []byte("-"), nil)
	}
	if id, err := hex.AppendDecode(buffer, digits); err == nil {
		return padID(kind, id)
	}
	// Without its padding, a word such as "unavailable" would be 8 bytes, and a phrase of 22 characters 16.
	if id, isValid := decodeBase64(text); isValid && (bytes.HasSuffix(text, []byte("=")) || len(id) == traceIDBytes && isEncoderOutput(text)) {
		return padID(kind, id)
	}
	return nil
}

// isEncoderOutput reports whether text, 16 bytes in base64 without padding, is an ID instead of words.
// An encoder leaves the last 4 bits zero. One ID in 40,000 is a phrase, but nearly all of those mix the letter cases.
func isEncoderOutput(text []byte) bool {
	rest := text[1:]
	return strings.IndexByte("AQgw", text[len(text)-1]) >= 0 &&
		(!isPhrase(text) || !mayContainWordTrace(text) && !bytes.Equal(rest, bytes.ToLower(rest)) && !bytes.Equal(rest, bytes.ToUpper(rest)))
}

// padID returns id if it has the length of kind, or nil. Zeros precede a trace ID of 64 bits, as in the propagators for Zipkin and Jaeger.
func padID(kind wire.Kind, id []byte) []byte {
	switch {
	case len(id) > 0 && hasValidLength(kind, len(id)):
		return id
	case len(id) == traceIDBytes/2:
		return append(make([]byte, traceIDBytes/2, traceIDBytes), id...)
	}
	return nil
}

// isPlaceholderID reports whether id identifies nothing: it has only zeros, or is a phrase, or a short text without another digit, such as "none".
func isPlaceholderID(id []byte) bool {
	const maxWordBytes = len("${traceId}")
	return len(bytes.Trim(id, "\x000-")) == 0 || isPhrase(id) || len(id) <= maxWordBytes &&
		!slices.ContainsFunc(id, func(character byte) bool {
			return character < ' ' || character > '~' || '1' <= character && character <= '9'
		})
}

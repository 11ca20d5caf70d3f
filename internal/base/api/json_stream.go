package api

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"unicode/utf8"
)

// streamBufferBytes is the size from which a JSONStream sends what it holds.
const streamBufferBytes = 1 << 20

// JSONStream sends an answer with status 200 in pieces, so its size does not determine
// its memory. A small answer has a Content-Length. After an error it sends nothing.
type JSONStream struct {
	writer     http.ResponseWriter
	buffer     []byte
	hasStarted bool
	err        error
}

// WriteJSONStream answers with what encode adds to a stream, and a newline.
func WriteJSONStream(w http.ResponseWriter, encode func(*JSONStream)) error {
	s := &JSONStream{writer: w}
	if encode(s); s.err != nil {
		return s.err
	}
	if !s.hasStarted {
		return WriteEncodedJSON(w, http.StatusOK, s.buffer)
	}
	_, err := w.Write(append(s.buffer, '\n'))
	return err
}

// AddEncoded adds what appendJSON appends to its argument.
func (s *JSONStream) AddEncoded(appendJSON func(dst []byte) []byte) {
	if s.err != nil {
		return
	}
	if s.buffer = appendJSON(s.buffer); len(s.buffer) >= streamBufferBytes {
		s.writer.Header().Set("Content-Type", "application/json")
		_, s.err = s.writer.Write(s.buffer)
		s.buffer, s.hasStarted = s.buffer[:0], true
	}
}

// HasFailed reports whether s discards what is added.
func (s *JSONStream) HasFailed() bool { return s.err != nil }

// AddText adds text, which is a piece of JSON.
func (s *JSONStream) AddText(text string) {
	s.AddEncoded(func(dst []byte) []byte { return append(dst, text...) })
}

// AddValue adds the JSON encoding of value.
func (s *JSONStream) AddValue(value any) {
	if s.err != nil {
		return
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		s.err = fmt.Errorf("encode the response: %w", err)
	}
	s.AddEncoded(func(dst []byte) []byte { return append(dst, encoded...) })
}

// AddString adds text as a JSON string.
func (s *JSONStream) AddString(text string) {
	s.AddText(`"`)
	for text != "" && s.err == nil {
		// A piece ends before the first byte of a character, unless the text has none there.
		size := min(len(text), streamBufferBytes/8)
		for limit := min(len(text), size+utf8.UTFMax-1); size < limit && !utf8.RuneStart(text[size]); {
			size++
		}
		encoded, _ := json.Marshal(text[:size]) // Every string has an encoding.
		s.AddEncoded(func(dst []byte) []byte { return append(dst, encoded[1:len(encoded)-1]...) })
		text = text[size:]
	}
	s.AddText(`"`)
}

// AddJSONArray adds an array to s, with one call of addElement for each of elements.
func AddJSONArray[Element any](s *JSONStream, elements []Element, addElement func(*Element)) {
	s.AddText("[")
	for index := 0; index < len(elements) && s.err == nil; index++ {
		if index > 0 {
			s.AddText(",")
		}
		addElement(&elements[index])
	}
	s.AddText("]")
}

// AddStringMap adds an object with the members of values, in the order of their keys.
func (s *JSONStream) AddStringMap(values map[string]string) {
	sizeBytes := 0
	for key, value := range values {
		sizeBytes += len(key) + len(value)
	}
	if sizeBytes > 0 && sizeBytes < streamBufferBytes {
		s.AddValue(values)
		return
	}
	s.AddText("{")
	for index, key := range slices.Sorted(maps.Keys(values)) {
		if index > 0 {
			s.AddText(",")
		}
		s.AddString(key)
		s.AddText(":")
		s.AddString(values[key])
	}
	s.AddText("}")
}

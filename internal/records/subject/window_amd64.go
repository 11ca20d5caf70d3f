package subject

import (
	"unicode/utf8"

	"golang.org/x/sys/cpu"
)

// setsByNibble has, for each set of ASCII bytes and each low nibble, a bit for each high nibble.
// The last row has the bit of each high nibble.
var setsByNibble = func() (table [setCount][16]uint8) {
	for character := range utf8.RuneSelf {
		for set := range setNonASCII {
			table[set][character&15] |= setsByByte[character] >> set & 1 << (character >> 4)
		}
		table[setNonASCII][character>>4] = 1 << (character >> 4)
	}
	return table
}()

// classify sets w for the first windowBytes of text, which is not empty.
func (w *window) classify(text []byte) {
	if !cpu.X86.HasAVX2 || !classifyAVX2(w, text, &setsByNibble) {
		w.classifyPortable(text)
	}
}

// classifyAVX2 may read past the end of text, but not into another memory page: it returns false instead.
//
//go:noescape
func classifyAVX2(w *window, text []byte, table *[setCount][16]uint8) bool

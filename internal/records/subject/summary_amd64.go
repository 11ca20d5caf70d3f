package subject

import (
	"unicode/utf8"

	"golang.org/x/sys/cpu"
)

// summarySetsByNibble has the layout of setsByNibble.
var summarySetsByNibble = func() (table [summarySetCount + 1][16]uint8) {
	for character := range utf8.RuneSelf {
		for set := range summarySetCount {
			table[set][character&15] |= summarySetsByByte[character] >> set & 1 << (character >> 4)
		}
	}
	table[summarySetCount] = setsByNibble[setNonASCII]
	return table
}()

// summarize sets summary for text.
func (f *prefilter) summarize(summary *textSummary, text []byte) {
	if !cpu.X86.HasAVX2 || !summarizeAVX2(f, text, summary, &summarySetsByNibble) {
		f.summarizePortable(summary, text)
	}
}

// summarizeAVX2 may read past the end of text, but only in its capacity or its last memory page: it returns false otherwise.
//
//go:noescape
func summarizeAVX2(f *prefilter, text []byte, summary *textSummary, table *[summarySetCount + 1][16]uint8) bool

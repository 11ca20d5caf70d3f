package subject

import (
	"math/bits"
	"unicode/utf8"
)

// windowBytes of a text are classified at a time.
const windowBytes = 64

// The sets of bytes that a window has a mask for.
const (
	setDigit = iota
	setLetter
	setDash
	// setJoiner can connect the parts of a token.
	setJoiner
	setAt
	// setEscape can start an escape.
	setEscape
	setNonASCII
	setCount
)

// window has, for each set, bit N set if byte N of a text is in it.
type window [setCount]uint64

// setsByByte has bit N set for a byte in set N.
var setsByByte = func() (sets [256]uint8) {
	for set, characters := range [...]string{
		setDigit: "0123456789", setLetter: "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ",
		setDash: "-_", setJoiner: tokenJoiners + "+'@", setAt: "@",
	} {
		for _, character := range []byte(characters) {
			sets[character] |= 1 << set
		}
	}
	for _, kind := range escapeKinds {
		sets[kind.introducer[0]] |= 1 << setEscape
	}
	for character := utf8.RuneSelf; character < len(sets); character++ {
		sets[character] = 1 << setNonASCII
	}
	return sets
}()

// classifyPortable is classify without vector instructions.
func (w *window) classifyPortable(text []byte) {
	*w = window{}
	for start := 0; start < min(len(text), windowBytes); start += 8 {
		var word uint64
		for index, character := range text[start:min(start+8, len(text))] {
			word |= uint64(setsByByte[character]) << (8 * index & 63)
		}
		for set := range w {
			// The product gathers the lowest bit of each byte in its highest byte.
			w[set] |= word >> set & lowBits * 0x0102040810204080 >> 56 << start
		}
	}
}

// mayHoldEscape reports whether text has a byte that can start an escape.
func mayHoldEscape(text []byte) bool {
	var w window
	for offset := 0; offset < len(text); offset += windowBytes {
		if w.classify(text[offset:]); w[setEscape] != 0 {
			return true
		}
	}
	return false
}

// tokenRun is a maximal run of the bytes that a token can have. No token depends on anything outside its run.
type tokenRun struct {
	span
	// isToken is true if the run is known to be its only token.
	isToken bool
}

// findTokenRun returns the first run from offset on that may hold a token, or an empty
// one at the end of text. If findsEscapes is set, a byte that can start an escape is such a run too.
func findTokenRun(text []byte, offset int, findsEscapes bool) tokenRun {
	var w window
	for offset < len(text) {
		w.classify(text[offset:])
		alphanumeric, irregular := w[setDigit]|w[setLetter], w[setJoiner]|w[setNonASCII]
		outside, limit := ^(alphanumeric | w[setDash] | irregular), windowBytes
		if findsEscapes {
			limit = bits.TrailingZeros64(w[setEscape])
		}
		for seeds := (w[setDigit] | w[setAt]) & (1<<limit - 1); seeds != 0; {
			below := seeds&-seeds - 1
			start, end := bits.Len64(outside&below), bits.TrailingZeros64(outside&^below)
			if end == windowBytes {
				break
			}
			run := uint64(1)<<(end&63) - 1<<(start&63)
			seeds &^= run
			hasDigits := bits.OnesCount64(w[setDigit]&run) >= minTokenDigitCount && end-start >= minTokenLength
			if hasLetter := (w[setLetter]|w[setNonASCII])&run != 0; hasDigits && (hasLetter || end-start >= uuidBytes) || w[setAt]&run != 0 {
				edges := run &^ (run << 1 & (run >> 1))
				return tokenRun{span{offset + start, offset + end}, hasLetter && irregular&run == 0 && edges&^alphanumeric == 0}
			}
		}
		if limit < windowBytes {
			return tokenRun{span: span{offset + bits.Len64(outside&(1<<limit-1)), offset + limit + 1}}
		}
		if outside == 0 {
			end := offset + windowBytes
			for end < len(text) && setsByByte[text[end]]&^(1<<setEscape) != 0 {
				end++
			}
			return tokenRun{span: span{offset, end}}
		}
		offset += bits.Len64(outside)
	}
	return tokenRun{span: span{len(text), len(text)}}
}

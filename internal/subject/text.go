package subject

import (
	"bytes"
	"unicode"
	"unicode/utf8"
)

const (
	// maxReadingCount is how many delimiters an unquoted value may end at.
	maxReadingCount = 4
	// maxStopRun is the length from which a run of dots and exclamation marks
	// ends a word whatever follows it. It bounds the lookahead.
	maxStopRun = 16
)

// The bits of characterClasses.
const (
	classWord = 1 << iota
	classSpace
	classQuote
	classOpeningBracket
	classDelimiter
	// classStop is a delimiter only where it ends a word.
	classStop
	classNonASCII
)

var characterClasses = func() (classes [256]uint8) {
	for characters, class := range map[string]uint8{
		"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_": classWord,
		" \t\n\v\f\r":  classDelimiter | classSpace,
		"\"'`":         classDelimiter | classQuote,
		"([{<":         classDelimiter | classOpeningBracket,
		")]}>,;:&/?#|": classDelimiter,
		".!":           classStop,
	} {
		for _, character := range []byte(characters) {
			classes[character] = class
		}
	}
	for character := utf8.RuneSelf; character < len(classes); character++ {
		classes[character] = classNonASCII
	}
	return classes
}()

// classify returns the class and the size of the character at offset. The end of text is a delimiter of size 0.
func classify(text []byte, offset int) (class uint8, size int) {
	if offset >= len(text) {
		return classDelimiter, 0
	}
	if class = characterClasses[text[offset]]; class != classNonASCII {
		return class, 1
	}
	character, size := utf8.DecodeRune(text[offset:])
	switch {
	case unicode.IsSpace(character):
		return classDelimiter | classSpace, size
	case unicode.IsLetter(character):
	case unicode.In(character, unicode.Ps, unicode.Pi):
		return classDelimiter | classOpeningBracket, size
	case unicode.In(character, unicode.Pe, unicode.Pf):
		return classDelimiter, size
	}
	return 0, size
}

func hasClass(text []byte, offset int, class uint8) bool {
	return offset < len(text) && characterClasses[text[offset]]&class != 0
}

func hasPrefixAt(text []byte, offset int, prefix string) bool {
	return len(text)-offset >= len(prefix) && string(text[offset:offset+len(prefix)]) == prefix
}

// skipClass returns the offset of the first character from offset on that is not in class.
func skipClass(text []byte, offset int, class uint8) int {
	for {
		actual, size := classify(text, offset)
		if actual&class == 0 {
			return offset
		}
		offset += size
	}
}

// scanText finds the subjects in free text.
func (s *scanner) scanText(text []byte) {
	if s.matcher.prefilter.findCandidate(text, 0) < len(text) {
		s.scanLayers(text)
	}
}

// scanLayers scans text as it is, and again after each layer of escapes is decoded.
func (s *scanner) scanLayers(text []byte) {
	original := layer{text: text}
	current := &original
	for depth := byte(1); ; depth++ {
		s.scanPatterns(current)
		s.scanJSONPaths(current)
		next := &s.layers[(depth-1)%2]
		if depth > maxEscapeDepth || !next.decodeFrom(current, depth) {
			return
		}
		current = next
	}
}

func (s *scanner) scanPatterns(l *layer) {
	text, patterns, filter := l.text, &s.matcher.patternsByFirstByte, &s.matcher.prefilter
	for offset := filter.findCandidate(text, 0); offset < len(text); offset = filter.findCandidate(text, offset+1) {
		character := text[offset]
		if offset > 0 && characterClasses[character]&characterClasses[text[offset-1]]&classWord != 0 {
			continue // It is inside a word.
		}
		for _, candidate := range patterns[character] {
			// A value needs at least one more byte.
			if len(text)-offset > len(candidate.text) && hasPrefixAt(text, offset, candidate.text) && s.remainingProbes >= 0 {
				s.probePattern(l, candidate, offset)
			}
		}
	}
}

// probePattern reads the value that belongs to the occurrence of source at offset.
func (s *scanner) probePattern(l *layer, source *pattern, offset int) {
	end := offset + len(source.text)
	switch source.markerKind {
	case MarkerAfter:
		s.probeTextValue(l, source, skipClass(l.text, end, classSpace), 0)
	case MarkerPrefix:
		s.probeUnquoted(l.text, source, offset, end, 0)
	default:
		start := skipSeparator(l.text, end)
		if start < 0 {
			return
		}
		var options readingOptions
		if l.text[end] == '"' {
			options = readJSONNumber
		} else if offset > 0 && (l.text[offset-1] == '?' || l.text[offset-1] == '&') {
			options = readFormValue
		}
		s.probeTextValue(l, source, start, options)
	}
}

// skipSeparator returns the offset of the value after a key that ends at offset, or -1 if no separator follows.
func skipSeparator(text []byte, offset int) int {
	if text[offset] == '/' {
		return offset + 1
	}
	if hasClass(text, offset, classQuote) {
		offset++
	}
	if hasPrefixAt(text, offset, "]") {
		offset++
	}
	start := skipClass(text, offset, classSpace)
	for _, operator := range [...]string{"=>", "==", ":=", "=", ":", ">"} {
		if hasPrefixAt(text, start, operator) {
			return skipClass(text, start+len(operator), classSpace)
		}
	}
	if start > offset {
		return start
	}
	return -1
}

// readingOptions selects further readings of an unquoted value.
type readingOptions uint8

const (
	// readJSONNumber also reads 42.0 as 42.
	readJSONNumber readingOptions = 1 + iota
	// readFormValue also reads each plus sign as a space.
	readFormValue
)

// probeTextValue reads the quoted value, unquoted value or list of values at start.
func (s *scanner) probeTextValue(l *layer, source *pattern, start int, options readingOptions) {
	s.probeElement(l, source, start, options)
	class, size := classify(l.text, start)
	if class&classOpeningBracket == 0 {
		return
	}
	for offset := start + size; s.remainingProbes >= 0; {
		offset = skipClass(l.text, offset, classSpace)
		if class, _ := classify(l.text, offset); class&(classDelimiter|classQuote) == classDelimiter {
			return
		}
		end := s.probeElement(l, source, offset, options)
		if end < 0 {
			return
		}
		if offset = skipClass(l.text, end, classSpace); hasPrefixAt(l.text, offset, ",") {
			offset++
		} else if offset == end {
			return
		}
	}
}

// probeElement reads one value at start. It returns the offset after its first reading, or -1.
func (s *scanner) probeElement(l *layer, source *pattern, start int, options readingOptions) int {
	if hasClass(l.text, start, classQuote) {
		if end := findClosingQuote(l, start, MaxTextValueBytes); end >= 0 {
			s.probe(source, l.text[start+1:end], rankInText)
			return end + 1
		}
		start++ // The text was truncated.
	}
	return s.probeUnquoted(l.text, source, start, start, options)
}

// findClosingQuote returns the offset of the quote that closes the one at
// start after at most maxBytes, or -1. A quote that is escaped, or that was
// escaped more deeply than the opening one, does not close it.
func findClosingQuote(l *layer, start, maxBytes int) int {
	quote, depth := l.text[start], l.getDepth(start)
	for offset := start + 1; offset < len(l.text) && offset-start-1 <= maxBytes; offset++ {
		switch character := l.text[offset]; {
		case character != quote && character != '\\', l.getDepth(offset) > depth:
		case character == quote:
			return offset
		default:
			offset++
		}
	}
	return -1
}

// probeUnquoted reads the value at start up to each of the first delimiters
// from offset on. It returns the offset of the first delimiter, or -1.
func (s *scanner) probeUnquoted(text []byte, source *pattern, start, offset int, options readingOptions) (firstEnd int) {
	firstEnd = -1
	limit := start + MaxTextValueBytes
	for readingCount := 0; readingCount < maxReadingCount; {
		for offset <= limit && hasClass(text, offset, classWord) {
			offset++
		}
		if offset > limit {
			s.remainingProbes -= MaxTextValueBytes / bytesPerProbe
			break
		}
		class, size := classify(text, offset)
		if class == classStop {
			runEnd := skipClass(text[:min(len(text), offset+maxStopRun)], offset, classStop)
			if following, _ := classify(text, runEnd); following&classDelimiter == 0 && runEnd-offset < maxStopRun {
				offset = runEnd
				continue
			}
			class = classDelimiter
		}
		if class&classDelimiter != 0 {
			if readingCount++; readingCount == 1 {
				firstEnd = offset
			}
			s.probeReading(source, text[start:offset], options)
			if size == 0 {
				break
			}
		}
		offset += size
	}
	return firstEnd
}

func (s *scanner) probeReading(source *pattern, value []byte, options readingOptions) {
	s.probe(source, value, rankInText)
	switch options {
	case readJSONNumber:
		integer, fraction, _ := bytes.Cut(value, []byte("."))
		if len(fraction) > 0 && len(bytes.TrimLeft(fraction, "0"))+len(bytes.TrimLeft(integer, "-0123456789")) == 0 {
			s.probe(source, integer, rankInText)
		}
	case readFormValue:
		if bytes.IndexByte(value, '+') >= 0 {
			s.converted = append(s.converted[:0], value...)
			for index, character := range s.converted {
				if character == '+' {
					s.converted[index] = ' '
				}
			}
			s.probe(source, s.converted, rankInText)
		}
	}
}

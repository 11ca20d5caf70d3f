package subject

import (
	"bytes"
	"cmp"
	"strings"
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
	return characterClasses[getByte(text, offset)]&class != 0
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

// skipSpace skips at most maxSpaceBytes, because several readers can reach the same white space.
func skipSpace(text []byte, offset int) int {
	const maxSpaceBytes = 256
	if !hasClass(text, offset, classSpace|classNonASCII) {
		return offset
	}
	return skipClass(text[:min(len(text), offset+maxSpaceBytes)], offset, classSpace)
}

// scanText finds the subjects in free text.
func (s *scanner) scanText(text []byte) {
	var summary textSummary
	switch s.matcher.prefilter.summarize(&summary, text); {
	case summary.isInert():
	case summary.candidates != 0:
		s.scanCached(textField, text, func() { s.scanLayers(text) })
	case summary.isToken(text):
		s.probeToken(text)
	case len(text) <= windowBytes:
		s.scanKeylessText(text)
	default:
		s.scanCached(textField, text, func() { s.scanKeylessText(text) })
	}
}

// scanKeylessText is scanText for a text without a candidate of the prefilter.
func (s *scanner) scanKeylessText(text []byte) {
	switch run := findTokenRun(text, 0, true); {
	case run.start == run.end:
	case run.isToken && run.end == len(text):
		s.probeToken(text[run.start:])
	case mayHoldEscape(text[run.start:]), bytes.IndexByte(text[run.start:], '+') >= 0:
		s.scanLayers(text)
	default:
		s.scanTokens(text[max(run.start-1, 0):]) // An operator depends on the byte before it.
	}
}

// scanLayers scans text and each of its form values.
func (s *scanner) scanLayers(text []byte) {
	for _, value := range s.scanEscapedText(text, maxFormBytesFactor*len(text)) {
		s.scanEscapedText(value, 0)
	}
}

// scanEscapedText scans text as it is, and again after each layer of escapes is decoded. It returns at most maxFormBytes of form values.
func (s *scanner) scanEscapedText(text []byte, maxFormBytes int) (formValues [][]byte) {
	s.original.text, s.hasLegacyPickle, s.readSpellings = text, false, s.readSpellings[:0]
	current := &s.original
	for depth := byte(1); s.remainingProbes >= 0; depth++ {
		s.lookahead.textBytes, s.parameters.isResolved = len(current.text), false
		if s.scanPatterns(current) {
			s.scanJSONPaths(current)
		}
		if s.selected == nil {
			s.scanTokens(current.text)
			formValues = appendFormValues(formValues, current, &maxFormBytes)
		}
		s.resetLookahead()
		// Layers beyond what any logger needs count against the limit of the batch.
		if depth > usualLayerCount {
			s.remainingProbes -= len(current.text) / 2
		}
		next := &s.layers[(depth-1)%2]
		if depth > maxEscapeDepth || !next.decodeFrom(current, depth) {
			break
		}
		current = next
	}
	if len(s.joinedOwners)+len(s.unreadKeys) > 0 && s.remainingProbes >= 0 {
		for _, owner := range s.joinedOwners {
			s.startReader(current, owner.source).readJoinedOwner(owner.start, owner.end)
		}
		s.probeFallback(current)
		s.resetLookahead()
	}
	for _, start := range s.series {
		s.probeSeries(start.source, current.text, start.offset, start.kind)
	}
	if s.hasLegacyPickle {
		s.scanLegacyPickles()
	}
	return formValues
}

// scanPatterns reads the value of each key and marker in l. It reports whether a
// spelling may continue in a nested object of JSON.
func (s *scanner) scanPatterns(l *layer) (mayHavePath bool) {
	text, patterns, filter := l.text, &s.matcher.patternsByFirstByte, &s.matcher.prefilter
	mayHavePickle := false
	s.unreadKeys, s.joinedOwners, s.series, s.folded = s.unreadKeys[:0], s.joinedOwners[:0], s.series[:0], s.folded[:0]
	for offset := filter.findCandidate(text, 0); offset < len(text); offset = filter.findCandidate(text, offset+1) {
		mayHavePickle = mayHavePickle || mayStartLegacyPickleString(text, offset)
		if !isWordStart(text, offset) {
			continue
		}
		isSystem := isSystemAccount(text, offset)
		for _, candidate := range patterns[text[offset]] {
			wordCount, end, isComplete := candidate.matchAtWordStart(text, offset, isSystem)
			// A value needs at least one more byte.
			if wordCount == 0 && !isComplete || end >= len(text) || s.remainingProbes < 0 || !s.isSelected(candidate) {
				continue
			}
			r := s.startReader(l, candidate)
			switch mayHavePath = true; {
			case !isComplete:
				r.readOwner(offset, end, wordCount)
			case candidate.markerKind == MarkerAfter:
				start := skipClass(text, end, classSpace)
				r.rank = r.rankMarkedValue(start)
				r.readSeparatedValue(start, start, false)
			case candidate.markerKind == MarkerPrefix:
				r.rank = r.rankMarkedValue(offset)
				r.probeUnquoted(text, offset, end)
			case r.enterQualifiedColumn(offset, end):
				r.readWholeKey(offset, end)
			}
		}
	}
	s.hasLegacyPickle = s.hasLegacyPickle || mayHavePickle && hasFirstPickleMemo(text)
	return mayHavePath || s.matcher.hasIrregularPath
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

// probeTextValue reads the quoted value, unquoted value or list of values at start.
func (r reader) probeTextValue(start int) {
	l := r.layer
	r.probeElement(start)
	class, size := classify(l.text, start)
	if class&classOpeningBracket == 0 {
		return
	}
	r.isInList = true
	for offset := start + size; r.remainingProbes >= 0; {
		offset = skipClass(l.text, offset, classSpace)
		if class, _ := classify(l.text, offset); class&(classDelimiter|classQuote) == classDelimiter {
			return
		}
		end := r.skipListedPlaceholder(offset)
		if end < 0 {
			end = r.probeElement(offset)
		}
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
func (r reader) probeElement(start int) int {
	if hasClass(r.text, start, classQuote) {
		if end := r.skipQuoted(start); end >= 0 {
			r.rank = r.probeWholeList(r.source, r.text[start+1:end-1], r.rank)
			r.probeShortest(start+1, end-1)
			return end
		}
		start++ // The text was truncated.
	}
	return r.probeUnquoted(r.text, start, start)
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
// from offset on. text is a prefix of r.text. It returns the offset of the first delimiter, or -1.
func (r reader) probeUnquoted(text []byte, start, offset int) (firstEnd int) {
	numberEnd, mayBeList := skipGroupedNumber(text, start, r.isInForm || r.followsComma)
	if numberEnd <= offset || r.isInList {
		return r.probeReadings(text, start, offset)
	}
	r.probe(r.source, removeGroupSeparators(text[start:numberEnd]), rankRecordOnly)
	firstEnd = r.probeReadings(text, start, numberEnd)
	findingCount := len(r.findings)
	r.rank = rankRecordOnly
	if r.probeReadings(text[:numberEnd], start, offset); !mayBeList {
		r.restrictToEarlierErasures(findingCount)
	}
	return firstEnd
}

// probeReadings is probeUnquoted for a text in which a group separator is a delimiter.
func (r reader) probeReadings(text []byte, start, offset int) (firstEnd int) {
	firstEnd = -1
	limit, softReadingCount := start+MaxTextValueBytes, 0
	for readingCount := 0; readingCount < maxReadingCount; {
		for offset <= limit && hasClass(text, offset, classWord) {
			offset++
		}
		if offset > limit {
			r.remainingProbes -= MaxTextValueBytes / bytesPerProbe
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
			} else {
				r.rank = rankRecordOnly
			}
			r.probeReading(start, offset)
			if size == 0 {
				break
			}
			if readingCount == maxReadingCount && text[firstEnd] == ':' {
				r.probeJoinedParts(text, start, offset)
			}
		} else if softReadingCount < maxReadingCount && (size > 1 && endsValueWithoutSpace(text, start, offset) || hasPrefixAt(text, offset, "*/")) {
			r.probeReading(start, offset)
			r.rank, softReadingCount = rankRecordOnly, softReadingCount+1
		}
		offset += size
	}
	return firstEnd
}

// probeJoinedParts reads the whole of a MAC address, an ARN or a similar value at start, if it continues after lastEnd.
func (r reader) probeJoinedParts(text []byte, start, lastEnd int) {
	end := start
	for end-start <= MaxTextValueBytes && (isKeyByte(getByte(text, end)) || getByte(text, end) == ':' || getByte(text, end) == '/') {
		end++
	}
	r.remainingProbes -= (end - start) / bytesPerProbe
	if value := bytes.TrimRight(text[start:end], ".:/"); start+len(value) > lastEnd && end-start <= MaxTextValueBytes && (end == len(text) || hasClass(text, end, classDelimiter)) {
		r.probe(r.source, value, rankRecordOnly)
	}
}

// endsValueWithoutSpace reports whether the non-ASCII character at offset may end the value at start: punctuation,
// such as that of Chinese and Japanese, or after a long number a letter of a script that has no spaces.
func endsValueWithoutSpace(text []byte, start, offset int) bool {
	switch character, _ := utf8.DecodeRune(text[offset:]); {
	case character == '·', character == '・', character == '．':
		return false // They join the parts of a name or a number.
	case character == '—', unicode.In(character, unicode.Po, unicode.Sm):
		return true
	default:
		return offset >= start+minProseDigitCount && skipDigits(text, start) == offset && unicode.Is(unicode.Lo, character)
	}
}

// probeReading records the unquoted value in [start, end), and what it stands for as a number or in a form.
func (r reader) probeReading(start, end int) {
	value := r.text[start:end]
	if r.converted = appendInteger(r.converted[:0], value); r.isInForm && len(r.converted) == 0 && bytes.IndexByte(value, '+') >= 0 {
		r.converted = append(r.converted, value...)
		for index, character := range r.converted {
			if character == '+' {
				r.converted[index] = ' '
			}
		}
	}
	if len(r.converted) > 0 && (bytes.IndexByte(value, '@') >= 0 || hasPrefixAt(value, 0, "0x")) {
		// An address keeps its plus sign, and an ID may be hexadecimal.
		r.probe(r.source, r.converted, rankRecordOnly)
	} else if len(r.converted) > 0 {
		r.probe(r.source, r.converted, r.rankValue(start, end))
		r.rank = rankRecordOnly
	}
	r.probeShortest(start, end)
}

// probeShortest records the value in [start, end), which no shorter reading precedes.
func (r reader) probeShortest(start, end int) {
	r.probe(r.source, r.text[start:end], r.rankValue(start, end))
}

// rankValue returns r.rank as far as the class of the text in [start, end) allows, or rankRecordOnly if
// that text is unlikely to be the value as it was logged.
func (r reader) rankValue(start, end int) rank {
	value := bytes.TrimSpace(r.text[start:end])
	if r.rank == rankRecordOnly || len(value) == 0 || r.isAfterOwner && !r.mayBeOwnerID(value) {
		return rankRecordOnly
	} else if r.isAfterOwner {
		r.rank = max(r.rank, rankMention)
	}
	isTemplate := value[0] < utf8.RuneSelf && !isAlphanumeric(value[0]) && (len(value) == 1 || strings.IndexByte("-_+", value[0]) < 0)
	isNextField := bytes.IndexByte(bytes.TrimRight(value, "="), '=') >= 0
	isProse := r.isLoose && !bytes.ContainsAny(value, "0123456789@")
	isCharacterClass := getByte(r.text, end) == ']' && strings.IndexByte("+*{", getByte(r.text, end+1)) >= 0
	if isTemplate || isNextField || isProse || isCharacterClass || hasEscape(r.text, start, end, r.character[:]) {
		return rankRecordOnly
	}
	// The value may be the table in "users"."id" and [u].[Id], be cut off, be the code of a status, or be the next name of a list.
	isQualifier := strings.IndexByte("\"`]", getByte(r.text, end)) >= 0 && getByte(r.text, end+1) == '.' && hasClass(r.text, end+2, classQuote|classOpeningBracket|classWord)
	if isQualifier || hasPrefixAt(r.text, end, "...") || hasPrefixAt(r.text, end, "…") || startsWithStatus(r.text[start:]) || r.isLoose && mayBeFieldName(value) {
		r.rank = max(r.rank, rankUncounted)
	}
	syntax := SyntaxUnquoted
	// SQL has the name of a column in backquotes, and in double quotes if the key has those too.
	if getByte(r.text, start-1) != '`' && hasClass(r.text, start-1, classQuote) && !hasFoldedPrefixAt(r.text, start-len(`" = "`), `" = "`) {
		syntax = SyntaxQuoted
	} else if string(value) == "1" && bytes.HasSuffix(bytes.TrimSuffix(r.text[:start], []byte(" ")), []byte(":")) {
		syntax = SyntaxArgument // In MongoDB, {user_id: 1} is also a sort order or a projection.
	}
	switch valueRank := limitRank(rankInText, value, cmp.Or(r.syntax, syntax)); {
	case valueRank != rankUncounted:
		return max(r.rank, valueRank)
	case r.rank == rankComparison:
		return rankRecordOnly
	case getByte(r.text, start-1) == '=' && !bytes.ContainsFunc(value, isPunctuation) && !hasDigit(value) && ClassifyValue(value, SyntaxQuoted) == ClassCertain:
		return max(r.rank, rankMention) // The word in user_id=ada can be a login or a variable.
	}
	return rankUncounted
}

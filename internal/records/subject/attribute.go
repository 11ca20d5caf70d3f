package subject

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// keyMatch tells how a key ends in a spelling.
type keyMatch uint8

const (
	// matchWhole: app.user.id, user[id], user_id.0.
	matchWhole keyMatch = iota
	// matchPlural: user_ids, whose value counts if it is a list.
	matchPlural
	// matchOwner: user, whose value may be the ID or an object with it.
	matchOwner
	// matchPrefix: current_user, whose value may be an object with the remaining words.
	matchPrefix
)

// forEachKeyMatch visits each spelling that starts before offset limit of key and reaches its end, with its offset.
func (m *Matcher) forEachKeyMatch(key []byte, limit int, visit func(*pattern, keyMatch, int)) {
	for offset := m.prefilter.findCandidate(key, 0); offset < limit; offset = m.prefilter.findCandidate(key, offset+1) {
		for _, candidate := range m.patternsByFirstByte[key[offset]] {
			wordCount, end, isComplete := candidate.matchKeyAt(key, offset)
			if candidate.words == nil {
				if isComplete && candidate.markerKind == "" && end == len(key) && (offset == 0 || limit < len(key) && key[offset-1] == '.') {
					visit(candidate, matchWhole, offset)
				}
				continue
			}
			isPlural := toLower(getByte(key, end)) == 's'
			if isPlural {
				end++
			}
			switch indexEnd := skipIndex(key, end); {
			case isComplete && !isPlural && limit == len(key) && isFlattenedWrapper(key[end:]) && classifyLookup(key[:offset]) == noLookup:
				visit(candidate, matchWhole, offset)
			case wordCount == 0 || skipKeyClosing(key, indexEnd) != len(key):
			case isComplete && (!isPlural || indexEnd > end):
				visit(candidate, matchWhole, offset)
			case isComplete:
				visit(candidate, matchPlural, offset)
			case offset == 0 && !isPlural && candidate.identifiesOwner(wordCount):
				visit(candidate, matchOwner, offset)
			default:
				visit(candidate, matchPrefix, offset)
			}
		}
	}
}

// flattenedWrappers are the fields of a filter or a wrapper that hold its value.
var flattenedWrappers = wordSet{"value", "eq", "equals", "in", "oid", "numberlong"}

// isFlattenedWrapper reports whether suffix, which follows a subject key, is one of flattenedWrappers, as in ".equals" and "._in.0".
func isFlattenedWrapper(suffix []byte) bool {
	field, hasDot := bytes.CutPrefix(suffix, []byte("."))
	name, index, hasIndex := bytes.Cut(bytes.TrimLeft(field, "$_"), []byte("."))
	return hasDot && flattenedWrappers.contains(name) && (!hasIndex || isIndex(index))
}

func (s *scanner) scanKeyValue(key, anyValue []byte) {
	value, outerKey := record.ParseValue(anyValue), s.exemptKey
	outer := s.enterAttribute(key)
	hasProbedToken, isMatched := s.probeAttribute(key, value)
	if value.Kind == record.BytesValue {
		s.scanByteArray(value)
	}
	switch text := value.Bytes(); value.Kind {
	case record.StringValue, record.BytesValue:
		// The result of findCandidate also depends on the address of text.
		if hasProbedToken && s.exemptSince == 0 && (isPlainID(text) || isAmbiguousAddress(text)) && s.matcher.prefilter.findCandidatePortable(text, 0) == len(text) {
			break
		}
		if s.scanText(text); (isMatched || len(s.path) > 0) && (mayBeWrapped(text) || hasFoldedPrefixAt(text, 0, "id:") || hasFoldedPrefixAt(text, 0, "id=")) {
			s.path = append(s.path, key)
			s.scanAssignment(text)
			s.path = s.path[:len(s.path)-1]
		}
	case record.ArrayValue, record.MapValue:
		s.path = append(s.path, key)
		s.scanValue(value)
		s.path = s.path[:len(s.path)-1]
	}
	s.exemptSince, s.exemptKey = outer, outerKey
}

// scanAssignment reads a value that is wrapped, or is an object as text, like the text key=value. The key is s.path, joined by dots.
func (s *scanner) scanAssignment(value []byte) {
	first := len(s.path) - 1
	for keyBytes := len(s.path[first]); first > 0 && keyBytes <= MaxPatternBytes; keyBytes += 1 + len(s.path[first]) {
		first--
	}
	s.assignment = s.assignment[:0]
	for _, key := range s.path[first:] {
		// Only the end of a key can match. The extra byte tells whether a spelling starts inside a word.
		s.assignment = append(append(s.assignment, key[max(len(key)-2*MaxPatternBytes, 0):]...), '.')
	}
	key := s.assignment[:len(s.assignment)-1]
	s.matcher.forEachKeyMatch(key, len(key), func(spelling *pattern, _ keyMatch, _ int) {
		s.assignment, s.selected = append(append(s.assignment[:len(key)], '='), value...), spelling
		s.scanLayers(s.assignment)
	})
	s.selected = nil
}

func (s *scanner) isSelected(p *pattern) bool { return s.selected == nil || s.selected == p }

// isPlainID reports whether text can hold no token but itself.
func isPlainID(text []byte) bool {
	if len(text) == 0 || !isAlphanumeric(text[0]) || !isAlphanumeric(text[len(text)-1]) {
		return false
	}
	var w window
	w.classify(text)
	return bits.OnesCount64(w[setDigit]|w[setLetter]|w[setDash]) == len(text)
}

// mayBeWrapped is endsInWrapper that also accepts a wrapper or an object whose end a length limit has cut off.
func mayBeWrapped(text []byte) bool {
	offset := skipName(text, 0)
	if getByte(text, offset) == '#' || getByte(text, offset) == '&' || hasPrefixAt(text, offset, " {") {
		offset++ // #<User id: 7, &{ID:7 and User { id: 7
	}
	return hasClass(text, offset, classOpeningBracket) || endsInWrapper(text)
}

// endsInWrapper reports whether text ends in a bracket, a quote or a percent escape, as a wrapped value and an object do.
func endsInWrapper(text []byte) bool {
	last := len(bytes.TrimRight(text, " \r\n")) - 1
	return isClosingBracket(getByte(text, last)) || getByte(text, last) == '>' || hasClass(text, last, classQuote) || getByte(text, last-2) == '%'
}

// probeAttribute records value under each spelling that key, or its path, ends in, and scans key as a text.
// hasProbedToken is true if that has digested a distinctive value as a token, and isMatched if key ends in any part of a spelling.
func (s *scanner) probeAttribute(key []byte, value record.Value) (hasProbedToken, isMatched bool) {
	if len(s.path) > 0 {
		s.forEachPathSpelling(s.path, key, func(spelling *pattern) { s.probeValue(spelling, value, rankAttribute) })
		if s.isAccountField(key) {
			return false, false
		}
	}
	if spelling := s.matcher.findSpelling(key); spelling != nil && spelling.isUnambiguous {
		s.probeValue(spelling, value, rankAttribute)
		return spelling.digestsToken(), true
	}
	if len(s.path) == 0 && s.inertKeys.containsKey(key) {
		return false, false
	}
	s.matcher.forEachKeyMatch(key, len(key), func(spelling *pattern, match keyMatch, offset int) {
		switch isMatched = true; {
		case match == matchWhole, match == matchPlural && value.Kind == record.ArrayValue:
			s.probePrefixedValue(key[:offset], spelling, value, rankAttribute)
		case match == matchPlural:
			s.probeList(spelling, value)
		case match == matchOwner && value.Kind != record.MapValue && value.Kind != record.ArrayValue:
			s.probeOwnerValue(spelling, value)
		}
	})
	remainingProbes, outerDependencies := s.remainingProbes, s.dependencies
	s.dependencies, s.isInKey = 0, true
	s.scanText(key)
	if s.isInKey = false; !isMatched && s.dependencies == 0 && s.remainingProbes == remainingProbes && remainingProbes >= 0 && len(s.path) == 0 && !s.matcher.isExemptKey(key) {
		s.inertKeys.addKey(key)
	}
	s.dependencies |= outerDependencies
	return false, isMatched
}

func (s *scanner) scanValue(value record.Value) {
	switch value.Kind {
	case record.StringValue:
		s.scanText(value.Bytes())
	case record.BytesValue:
		s.scanText(value.Bytes())
		s.scanByteArray(value)
	case record.MapValue:
		s.probeLabeledPair(value.Bytes())
		s.scanKeyValueList(value.Bytes())
	case record.ArrayValue:
		s.scanByteArray(value)
		var previous record.Value
		value.ForEachElement(func(element record.Value) bool {
			s.probePair(previous, element, rankInText)
			if s.scanValue(element); len(s.path) > 0 && element.Kind == record.StringValue && mayBeWrapped(element.Bytes()) {
				s.scanAssignment(element.Bytes())
			}
			previous = element
			return true
		})
	}
}

// probeOwnerValue records the value of an attribute whose key is the owner of spelling, such as "user".
func (s *scanner) probeOwnerValue(spelling *pattern, value record.Value) {
	text := value.Bytes()
	if value.Kind == record.IntValue {
		s.converted = appendScalarText(s.converted[:0], value)
		text = s.converted
	}
	if (reader{scanner: s, source: spelling}).mayBeOwnerID(text) {
		s.probeValue(spelling, value, rankMention)
	} else {
		s.probeValue(spelling, value, rankRecordOnly)
	}
}

// probePair records value if key is a string that ends in a spelling.
func (s *scanner) probePair(key, value record.Value, valueRank rank) {
	if text := key.Bytes(); key.Kind == record.StringValue && skipName(text, 0) == len(text) {
		s.matcher.forEachKeyMatch(text, len(text), func(spelling *pattern, match keyMatch, offset int) {
			if match == matchWhole {
				s.probePrefixedValue(text[:offset], spelling, value, valueRank)
			}
		})
	}
}

// probeLabeledPair records the value of a map such as {"key": "user.id", "value": 7}.
func (s *scanner) probeLabeledPair(keyValueList []byte) {
	var keys [1 + maxPairFieldCount]record.Value
	var value record.Value
	fieldCount := 0
	record.ForEachAttribute(keyValueList, func(label []byte, field record.Value) bool {
		if isPairValueLabel(label) {
			value = field
		} else if keyLabels.containsLastWord(label) {
			keys[fieldCount] = field
		}
		fieldCount++
		return fieldCount < len(keys)
	})
	for index := 0; index < fieldCount && value.Kind != record.EmptyValue; index++ {
		s.probePair(keys[index], value, rankAttribute)
	}
}

// forEachPathSpelling visits each spelling that starts in path and ends with key, if they are joined by dots.
func (s *scanner) forEachPathSpelling(path [][]byte, key []byte, visit func(*pattern)) {
	// The extra byte tells whether a spelling starts inside a word.
	const capacity = MaxPatternBytes + 1
	start := capacity - len(key)
	if start <= 0 {
		return
	}
	s.dottedPath = slices.Grow(s.dottedPath[:0], capacity)[:capacity]
	copy(s.dottedPath[start:], key)
	for index := len(path) - 1; index >= 0 && start > 0; index-- {
		s.dottedPath[start-1] = '.'
		outerKey := path[index][max(len(path[index])-(start-1), 0):]
		start -= len(outerKey) + 1
		copy(s.dottedPath[start:], outerKey)
	}
	s.matcher.forEachKeyMatch(s.dottedPath[start:], capacity-start-len(key), func(spelling *pattern, match keyMatch, offset int) {
		// The id in tripsByUser is that of a trip. In getTripsByUser it may be the argument.
		if prefix := s.dottedPath[start : start+offset]; match == matchWhole && (classifyLookup(prefix) != lookupOfMany || isFunctionName(prefix)) {
			visit(spelling)
		}
	})
}

// probeList records the IDs in value, the scalar under a plural key. They are identities if commas separate them. A single one may be a count.
func (s *scanner) probeList(spelling *pattern, value record.Value) {
	list := value.Bytes()
	if value.Kind == record.IntValue {
		s.converted = appendScalarText(s.converted[:0], value)
		list = s.converted
	} else if value.Kind != record.StringValue {
		return
	}
	if s.probeSeries(spelling, list, 0, afterPlural); bytes.IndexByte(list, ',') < 0 || mayBeWrapped(list) {
		return
	}
	for element := range bytes.SplitSeq(list, []byte(",")) {
		element = bytes.TrimSpace(element)
		s.probe(spelling, element, limitRank(rankAttribute, element, SyntaxUnquoted))
	}
}

// probePrefixedValue is probeValue for a key in which keyPrefix precedes spelling.
func (s *scanner) probePrefixedValue(keyPrefix []byte, spelling *pattern, value record.Value, valueRank rank) {
	s.keyPrefix = keyPrefix
	s.probeValue(spelling, value, valueRank)
	s.keyPrefix = nil
}

// probeValue records value, each element of it, or what it wraps, as a value of spelling.
func (s *scanner) probeValue(spelling *pattern, value record.Value, valueRank rank) {
	switch value.Kind {
	case record.StringValue, record.BytesValue:
		if value.Kind == record.BytesValue {
			s.probeBinaryID(spelling, value.Bytes(), valueRank)
		}
		if value.Kind == record.BytesValue && !isText(value.Bytes()) {
			valueRank = rankRecordOnly // They may encode the ID of the person of the trace.
		} else if valueRank == rankInText {
			// In an array the element after a key may be the next name of a list of columns.
			if valueRank = limitRank(valueRank, bytes.TrimSpace(value.Bytes()), SyntaxUnquoted); mayBeFieldName(value.Bytes()) {
				valueRank = max(valueRank, rankUncounted)
			}
		} else if endsInWrapper(value.Bytes()) && !bytes.Contains(value.Bytes(), []byte("%")) {
			valueRank = max(valueRank, rankUncounted) // The ID is more likely within the wrapper.
		}
		s.probe(spelling, value.Bytes(), s.probeWholeList(spelling, bytes.TrimSpace(value.Bytes()), valueRank))
		s.probeSeries(spelling, value.Bytes(), 0, afterValue)
	case record.BoolValue, record.IntValue, record.DoubleValue:
		if s.converted = appendScalarText(s.converted[:0], value); len(s.path) > 0 && string(s.converted) == "1" {
			valueRank = limitRank(valueRank, s.converted, SyntaxArgument) // In MongoDB it is also a sort order or a projection.
		}
		if s.probe(spelling, s.converted, valueRank); value.Kind == record.DoubleValue {
			s.converted = appendDisplayedDouble(s.converted[:0], value.Double())
			s.probe(spelling, s.converted, valueRank)
		}
	case record.ArrayValue:
		kind := classifyLookup(s.keyPrefix)
		if kind == lookupOfMany || s.probeByteArray(spelling, decodeBytes(value), valueRank) {
			valueRank = rankRecordOnly
		}
		value.ForEachElement(func(element record.Value) bool {
			if kind == noLookup || element.Kind != record.MapValue {
				s.probeValue(spelling, element, valueRank)
			}
			return true
		})
	case record.MapValue:
		if classifyLookup(s.keyPrefix) != noLookup {
			valueRank = max(valueRank, rankMention)
		}
		var long splitInteger
		record.ForEachAttribute(value.Bytes(), func(label []byte, field record.Value) bool {
			if isValueLabel(label) {
				s.probeValue(spelling, field, valueRank)
			} else if byteLabels.contains(label) {
				s.probeByteArray(spelling, decodeBytes(field), valueRank)
			} else if field.Kind == record.IntValue || field.Kind == record.DoubleValue {
				if s.converted = appendScalarText(s.converted[:0], field); long.addField(label, s.converted) {
					s.probeSplitInteger(spelling, long, valueRank)
				}
			}
			return true
		})
	}
}

package subject

import (
	"bytes"
	"slices"
	"strings"
)

// This file recognizes keys that are the name of a function or of its result, such as findByUserId and tripsByUser.

var (
	lookupPrepositions = wordSet{"by", "for", "of", "per"}
	functionVerbs      = strings.Fields("find get load list fetch query search select read count resolve lookup extract parse validate check")
	// participles, and the words in "ed", make the person the value, as in sentByUser.
	participles = strings.Fields("sent paid made set held seen taken written given driven chosen bought sold brought won lost left run done known kept spent built behalf")
	personNouns = wordSet{"user", "usr", "enduser", "rider", "passenger", "customer", "driver", "account", "profile", "person", "member"}
	// argumentTypes end the name of a type that carries an ID into a function.
	argumentTypes = wordSet{"id", "key", "value", "some", "request", "query", "params", "args", "input", "filter", "criteria", "command"}
	durationUnits = wordSet{"ms", "us", "µs", "ns", "s", "sec", "secs", "seconds", "millis", "milliseconds"}
)

// lookupKind tells what the words before a subject key say about its value.
type lookupKind uint8

const (
	noLookup lookupKind = iota
	// lookupOfOne is tripByUserId or findByUserId.
	lookupOfOne
	// lookupOfMany is tripsByUserId.
	lookupOfMany
)

func splitKeyPrefix(keyPrefix []byte) []string {
	return splitWords(string(bytes.TrimRight(keyPrefix[max(len(keyPrefix)-MaxPatternBytes, 0):], "._- ")))
}

// classifyLookup returns the lookupKind of a key in which keyPrefix precedes the subject key.
func classifyLookup(keyPrefix []byte) lookupKind {
	if len(keyPrefix) == 0 || !lookupPrepositions.containsLastWord(bytes.TrimRight(keyPrefix, "_-")) {
		return noLookup
	}
	words := splitKeyPrefix(keyPrefix)
	if len(words) < 2 {
		return noLookup
	}
	switch noun := words[len(words)-2]; {
	case strings.HasSuffix(noun, "ed"), slices.Contains(participles, noun), personNouns.contains([]byte(strings.TrimSuffix(noun, "s"))):
		return noLookup
	case strings.HasSuffix(noun, "s") && !strings.HasSuffix(noun, "ss"):
		return lookupOfMany
	}
	return lookupOfOne
}

// isFunctionName reports whether the last dotted part of keyPrefix starts with one of functionVerbs.
func isFunctionName(keyPrefix []byte) bool {
	name := bytes.TrimLeft(keyPrefix[bytes.LastIndexByte(keyPrefix, '.')+1:], "_")
	return len(name) > 0 && slices.ContainsFunc(functionVerbs, func(verb string) bool {
		return hasFoldedPrefixAt(name, 0, verb) && (len(name) == len(verb) || isWordStart(name, len(verb)))
	})
}

// enterLookup prepares r for the value at valueStart of the key whose subject key starts at keyStart. It returns false
// if that value holds the objects that a lookup has found, whose IDs are their own. Other objects may be its arguments.
func (r *reader) enterLookup(keyStart, valueStart int) bool {
	kind := classifyLookup(r.text[findKeyStart(r.text, keyStart):keyStart])
	if kind == noLookup || valueStart < 0 {
		return true
	}
	if first := getByte(r.text, valueStart); first == '{' {
		r.rank = max(r.rank, rankMention)
	} else if first == '[' && kind == lookupOfMany {
		r.rank = rankRecordOnly
	}
	return !r.startsResultObject(valueStart)
}

// startsResultObject reports whether the first object with fields from offset on is in a list or has a type, other than that of an argument.
func (r reader) startsResultObject(offset int) bool {
	text, isEnclosed := r.text, false
	for range maxWrapperDepth {
		if hasPrefixAt(text, offset, "#<") {
			offset++
		}
		if getByte(text, offset) == '<' {
			return !isPersonType(text[offset+1 : r.skipTypeName(offset+1)])
		}
		end := r.skipTypeName(offset)
		name, opening := text[offset:end], skipSpace(text, end)
		if !isOpeningBracket(getByte(text, opening)) {
			return false
		}
		isEnclosed = isEnclosed || len(name) > 0 || text[opening] == '['
		if offset = skipSpace(text, opening+1); startsLabel(text, offset) {
			return isEnclosed && !argumentTypes.containsLastWord(name) && !isScalarType(name) && !isPersonType(name)
		}
	}
	return false
}

// isPersonType reports whether name ends in one of personNouns, with or without one of classSuffixes.
func isPersonType(name []byte) bool {
	words := splitWords(string(name))
	if len(words) > 1 && slices.Contains(classSuffixes, words[len(words)-1]) {
		words = words[:len(words)-1]
	}
	return personNouns.containsLastWord([]byte(words[len(words)-1]))
}

// isMeasurementOfFunction reports whether the number at valueStart is the line or the duration of the function whose name is the
// key with the subject key in [start, end), as in "app.auth:get_user_id:42 - " and "findByUserId: 42 ms".
func isMeasurementOfFunction(text []byte, start, end, valueStart int) bool {
	keyStart, digitsEnd := findKeyStart(text, start), skipDigits(text, valueStart)
	if digitsEnd == valueStart || digitsEnd-valueStart >= minProseDigitCount || !isFunctionName(text[keyStart:start]) {
		return false
	}
	if unitEnd := skipName(text, digitsEnd+1); getByte(text, digitsEnd) == ' ' && durationUnits.contains(bytes.TrimRight(text[digitsEnd+1:unitEnd], ".")) {
		return getByte(text, unitEnd) != '='
	}
	isQualified := getByte(text, keyStart-1) == ':' || bytes.IndexByte(text[keyStart:start], '.') >= 0
	return isQualified && text[end] == ':' && valueStart == end+1 &&
		(hasPrefixAt(text, digitsEnd, " - ") || hasPrefixAt(text, digitsEnd, " | ") || isClosingBracket(getByte(text, digitsEnd)))
}

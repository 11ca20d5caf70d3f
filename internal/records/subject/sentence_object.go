package subject

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf8"
)

// This file classifies the object after a sentence such as "Created trip for user: ", which can be the user or the trip.
// Its id is an identity if its type is that of a person, matches nothing if it is another entity, and else is a mention.

var (
	// containerNouns name a representation of any entity.
	containerNouns = wordSet{"api", "http", "real", "row", "tuple", "document", "doc", "object", "struct", "map", "dict", "json", "payload", "body", "response", "reply",
		"result", "view", "projection", "snapshot", "summary", "state", "attributes", "properties", "metadata", "dto", "entity", "model", "info", "record", "data", "details"}
	// entityNouns name neither a person nor a representation of one.
	entityNouns = strings.Fields(`trip ride route booking reservation order cart item product purchase shipment delivery
		payment method card wallet charge hold refund payout transfer transaction invoice receipt fare fee quote balance subscription plan insurance
		promotion promo campaign coupon voucher offer reward discount ticket case dispute incident report review rating comment
		notification message reminder alert event session device vehicle car address location place photo image file folder filter task job consent`)
)

// enterSentenceObject is enterLookup for the owner at ownerStart, if that ends such a sentence.
// It returns false if the object at valueStart is another entity.
func (r *reader) enterSentenceObject(ownerStart, valueStart int) bool {
	text := r.text
	if getByte(text, ownerStart-1) != ' ' || valueStart < 0 {
		return true
	}
	nounEnd := findKeyStart(text, ownerStart-1) - 1
	if getByte(text, nounEnd) != ' ' || !lookupPrepositions.contains(text[nounEnd+1:ownerStart-1]) {
		return true
	}
	typeWords, opening := r.findObjectType(valueStart)
	if opening < 0 {
		return true
	}
	nounStart := findKeyStart(text, nounEnd)
	noun, head := strings.ToLower(string(text[nounStart:nounEnd])), findHeadNoun(typeWords)
	// The details of a user are that user.
	hasOtherNoun := classifyLookup(text[nounStart:ownerStart-1]) != noLookup && !slices.Contains(classSuffixes, noun)
	switch {
	case slices.ContainsFunc(typeWords, func(word string) bool { return slices.Contains(personNouns, word) || word == r.source.words[0] }):
		// UserSession and CustomerOrder can be either.
		if !isEntityNoun(head) && (!hasOtherNoun || head != noun) {
			return true
		}
	case isEntityNoun(head), hasOtherNoun && r.hasSubjectField(opening):
		return false
	case !hasOtherNoun && hasFoldedPrefixAt(text, nounEnd, " by "):
		return true
	case !bytes.ContainsAny(text[ownerStart:valueStart], ":>") && (!hasOtherNoun || !slices.Contains(typeWords, noun) && !slices.Contains(typeWords, strings.TrimSuffix(noun, "s"))):
		return true // In "for user={id=7}" and "for user (id=7)" no sentence ends before the object.
	}
	r.rank = max(r.rank, rankMention)
	return true
}

// findObjectType returns the words of the type of the first object with fields from offset on, without its
// package and behind any lists and wrappers, and the offset that precedes its first field, or -1.
func (r reader) findObjectType(offset int) (typeWords []string, opening int) {
	text, opening := r.text, -1
	for range maxWrapperDepth {
		if strings.IndexByte("#&%@", getByte(text, offset)) >= 0 {
			offset++
		}
		isTag := getByte(text, offset) == '<'
		if isTag {
			offset++
		}
		end := r.skipTypeName(offset)
		name := text[offset:end]
		if getByte(text, end) == '@' {
			end = skipName(text, end+1)
		} else if hasPrefixAt(text, end, " {") {
			end++
		}
		if !isOpeningBracket(getByte(text, end)) && (!isTag || getByte(text, end) != ' ') {
			break
		}
		typeWords, opening = splitWords(string(name[bytes.LastIndexAny(name, `.:\`)+1:])), end
		if offset = skipSpace(text, end+1); startsLabel(text, offset) {
			break
		}
	}
	return typeWords, opening
}

// findHeadNoun returns the last of typeWords that names no representation, as "trip" in TripResponseDto, or "".
func findHeadNoun(typeWords []string) string {
	for index, word := range slices.Backward(typeWords) {
		// The data of a session describes its person.
		if index < len(typeWords)-1 && word == "session" {
			break
		}
		if !slices.Contains(containerNouns, word) {
			return word
		}
	}
	return ""
}

// isEntityNoun reports whether word is one of entityNouns or its plural.
func isEntityNoun(word string) bool {
	return slices.Contains(entityNouns, word) || slices.Contains(entityNouns, strings.TrimSuffix(word, "s"))
}

// hasSubjectField reports whether the object that opens at offset has a number under all words of r.source. A field
// after an unquoted word does not count, because it can be part of that text, as in {id=7, note=thanks, userId=8}.
func (r reader) hasSubjectField(offset int) bool {
	text, words, opening := r.text, r.source.words, r.text[offset]
	if !isOpeningBracket(opening) {
		opening = '<'
	}
	depth, isInBase := 1, false
	for offset++; offset < len(text) && depth > 0 && r.consumeLookahead(1); {
		name, valueStart := findLabel(text, offset)
		switch end := skipName(text, offset); {
		case valueStart >= 0 && startsElement(text, offset):
			isInBase, offset = findBaseValue(text, offset) >= 0, valueStart
			if hasClass(text, valueStart, classQuote) {
				valueStart++
			}
			if wordCount, end := matchWords(name, 0, words); wordCount == len(words) && end == len(name) && isNumber(text[valueStart:skipName(text, valueStart)]) && text[valueStart] != '0' {
				return true
			}
		case closesGroup(text, offset, opening):
			depth, offset = depth-1, offset+1
		case opensGroup(text, offset) && isInBase:
			depth, offset, isInBase = depth+1, offset+1, false
		case opensGroup(text, offset):
			offset = r.skipGroup(offset)
		case depth == 1 && (text[offset] >= utf8.RuneSelf || end > offset && !opensGroup(text, end) && !isLiteral(text[offset:end])):
			return false
		default:
			offset = max(r.skipString(offset), end)
		}
	}
	return false
}

// isLiteral reports whether the unquoted token is a number, a time or one of literalWords.
func isLiteral(token []byte) bool {
	return hasDigit(token) && len(bytes.Trim(token, "0123456789.-TZLn")) == 0 || literalWords.contains(token)
}

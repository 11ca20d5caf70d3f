package subject

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// This file judges the object after a sentence such as "Created trip for user: ", which can be the user or the trip.
// Its id matches unless the text shows another entity, and is certain only if the text shows a person.

var (
	// identityNouns name the result of an authentication, and containerNouns a representation of any entity.
	identityNouns  = wordSet{"identity", "subject", "claim", "claims", "jwt", "login", "signin", "auth", "authentication", "credentials"}
	containerNouns = wordSet{"api", "http", "real", "row", "tuple", "document", "doc", "object", "struct", "map", "dict", "json", "payload", "body", "response", "reply",
		"result", "view", "projection", "snapshot", "summary", "state", "attributes", "properties", "metadata"}
	// entityNouns name neither a person nor a representation of one.
	entityNouns = strings.Fields(`trip ride route booking reservation order cart item product purchase shipment delivery
		payment method card wallet charge hold refund payout transfer transaction invoice receipt fare fee quote balance subscription plan insurance
		promotion promo campaign coupon voucher offer reward discount ticket case dispute incident report review rating comment
		notification message reminder alert event session device vehicle car address location place photo image file folder filter task job consent`)
	// personRepresentations end a type that stands for a person whatever precedes them, as in DeviceIdentity.
	personRepresentations = strings.Fields("identity subject principal claims credentials authentication context jwt")
	// credentialNouns are entities whose data or payload describes the person.
	credentialNouns = strings.Fields("session token")
	// creationVerbs have a new object, and so one with a new ID.
	creationVerbs = strings.Fields("create created creating added adding generated issued scheduled booked placed started sent opened filed submitted uploaded posted")
	// agentSuffixes end most English nouns for people.
	agentSuffixes = strings.Fields("er or ee ant ent ist ian")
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
	noun, head, words := strings.ToLower(string(text[nounStart:nounEnd])), findHeadNoun(typeWords), listPrecedingWords(text, nounEnd)
	// The details of a user are that user.
	hasOtherNoun := classifyLookup(text[nounStart:ownerStart-1]) != noLookup && !slices.Contains(classSuffixes, noun)
	hasNounType := hasOtherNoun && (slices.Contains(typeWords, noun) || slices.Contains(typeWords, strings.TrimSuffix(noun, "s")))
	isCollection := text[valueStart] == '[' && strings.HasSuffix(noun, "s")
	isCreated := (noun == head || noun == typeWords[len(typeWords)-1]) && slices.ContainsFunc(words, func(word string) bool { return slices.Contains(creationVerbs, word) })
	objectRank := rankMention
	if !hasFoldedPrefixAt(text, ownerStart+len(r.source.words[0]), "s") && r.isObjectList(valueStart, opening) {
		objectRank = rankUncounted // Many results for one user do not make a job.
	}
	switch {
	case slices.ContainsFunc(typeWords, func(word string) bool { return slices.Contains(personNouns, word) || word == r.source.words[0] }):
		// UserSession and CustomerOrder can be either.
		if !isEntityNoun(head) && (!hasOtherNoun || head != noun) {
			return true
		}
	case hasOtherNoun && r.hasSubjectField(opening), isEntityNoun(head) && (hasNounType || slices.Contains(words, head)):
		return false
	case isEntityNoun(head):
		objectRank = rankRecordOnly
	case !hasNounType:
		// In "for user={id=7}" and "for user (id=7)" no sentence ends before the object.
		if !hasOtherNoun || !bytes.ContainsAny(text[ownerStart:valueStart], ":>") {
			return true
		}
	case isCollection && head == "", isCreated && head != "" && !isAgentNoun(head):
		return false
	case isCollection, isCreated, head != "" && !isAgentNoun(head) && !slices.Contains(identityNouns, noun) && !slices.Contains(containerNouns, noun):
		objectRank = rankRecordOnly
	}
	r.rank = max(r.rank, objectRank)
	return true
}

// isObjectList reports whether the value at valueStart, whose first object opens at opening, is a list with a second object.
func (r reader) isObjectList(valueStart, opening int) bool {
	if r.text[valueStart] != '[' || opening == valueStart {
		return false
	}
	r.layer = &layer{text: r.text[:min(len(r.text), opening+MaxTextValueBytes)], depths: r.depths}
	separator := skipSpace(r.text, min(r.skipGroup(opening), len(r.text)))
	if getByte(r.text, separator) == ',' {
		separator = skipSpace(r.text, separator+1)
	}
	_, secondOpening := r.findObjectType(separator)
	return secondOpening >= 0 && bytes.ContainsAny(r.text[secondOpening:min(r.skipGroup(secondOpening), len(r.text))], ":=")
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

// listPrecedingWords returns the last few words of the sentence that ends at offset, in lower case.
func listPrecedingWords(text []byte, offset int) (words []string) {
	const maxWordCount = 5
	for len(words) < maxWordCount && getByte(text, offset) == ' ' && isLetter(getByte(text, offset-1)) {
		start := findKeyStart(text, offset)
		words, offset = append(words, strings.ToLower(string(text[start:offset]))), start-1
	}
	return words
}

// findHeadNoun returns the last of typeWords that names no representation, as "trip" in TripResponseDto, or "".
func findHeadNoun(typeWords []string) string {
	for index, word := range slices.Backward(typeWords) {
		if slices.Contains(personRepresentations, word) || index < len(typeWords)-1 && slices.Contains(credentialNouns, word) {
			break
		}
		if !slices.Contains(identityNouns, word) && !slices.Contains(containerNouns, word) && !slices.Contains(classSuffixes, word) {
			return word
		}
	}
	return ""
}

// isEntityNoun reports whether word is one of entityNouns or its plural.
func isEntityNoun(word string) bool {
	return slices.Contains(entityNouns, word) || slices.Contains(entityNouns, strings.TrimSuffix(word, "s"))
}

// isAgentNoun reports whether word has the form of a noun for a person, such as "subscriber".
func isAgentNoun(word string) bool {
	return !strings.HasSuffix(word, "ment") && slices.ContainsFunc(agentSuffixes, func(suffix string) bool { return strings.HasSuffix(word, suffix) })
}

// hasSubjectField reports whether the object that opens at offset has all words of r.source as a field. Beside a numeric
// id, that field must be numeric too: in {"id": 7, "userId": "ada"} it may be the login of user 7.
func (r reader) hasSubjectField(offset int) bool {
	text, words, opening := r.text, r.source.words, r.text[offset]
	if !isOpeningBracket(opening) {
		opening = '<'
	}
	var isFound, hasNumericID, isInBase bool
	start, depth := offset+1, 1
	for offset++; offset < len(text) && depth > 0 && r.consumeLookahead(1); {
		name, valueStart := findLabel(text, offset)
		switch {
		case valueStart >= 0:
			isField := startsObjectField(text[:valueStart], start, offset)
			isInBase, offset = findBaseValue(text, offset) >= 0, valueStart
			if hasClass(text, valueStart, classQuote) {
				valueStart++
			}
			isNumeric := getByte(text, valueStart)-'1' < 9 && skipDigits(text, valueStart) == skipName(text, valueStart)
			if wordCount, end := matchWords(name, 0, words); isField && wordCount == len(words) && end == len(name) {
				if isFound = true; isNumeric {
					return true
				}
			}
			hasNumericID = hasNumericID || wordSet(words[len(words)-1:]).contains(name) && (isNumeric || isWrappedNumber(text[valueStart:]))
		case closesGroup(text, offset, opening):
			depth, offset = depth-1, offset+1
		case opensGroup(text, offset) && isInBase:
			depth, offset, isInBase = depth+1, offset+1, false
		case opensGroup(text, offset):
			offset = r.skipGroup(offset)
		default:
			offset = max(r.skipString(offset), skipName(text, offset))
		}
	}
	return isFound && !hasNumericID
}

// startsObjectField reports whether the label in text[offset:] is a field of the object whose content begins at start, and no part of a value.
func startsObjectField(text []byte, start, offset int) bool {
	before := bytes.TrimSpace(text[max(start, offset-MaxTextValueBytes):offset])
	switch {
	case len(before) == 0 || strings.IndexByte(",([{", before[len(before)-1]) >= 0:
		return true
	case strings.IndexByte(" \t\n", text[offset-1]) < 0:
		return false
	case getByte(text, skipName(text, offset)) == ':':
		// Go prints "Name:7" without commas, even if a value has one.
		return text[len(text)-1] == ':' || bytes.IndexByte(before, ',') < 0
	}
	// In "id=7 user_id=8", the label directly follows another pair.
	return !bytes.ContainsAny(before, ",:") && bytes.IndexByte(before[bytes.LastIndexAny(before, " \t\n")+1:], '=') >= 0
}

var wrappedNumber = regexp.MustCompile(`^(?:[\w.]+[(\[])*['"]?[1-9]\d*[nL]?(?:[^\w-]|$)`)

// isWrappedNumber reports whether text starts with a number that has a wrapper or a suffix, as Some(7), 7n and 7.0 do.
func isWrappedNumber(text []byte) bool {
	const maxValueBytes = 64
	return wrappedNumber.Match(text[:min(len(text), maxValueBytes)])
}

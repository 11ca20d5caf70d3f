package subject

import (
	"bytes"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/publicsuffix"
)

var (
	// extensionLikeDomains are top-level domains that, after another one, are file extensions.
	extensionLikeDomains = wordSet{"zip", "mov", "md", "new", "data"}
	// stringPrefixes precede the opening quote of a literal in Python and SQL.
	stringPrefixes = wordSet{"b", "r", "u", "f", "br", "rb", "n", "e", "x", "_utf8", "_utf8mb4", "_binary"}
)

// appendEmailAddresses appends the readings of the address around the "@" at offset, if its domain has a dot.
func appendEmailAddresses(tokens []span, text []byte, offset int) []span {
	end, labelCount := offset, 0
	for ; labelCount == 0 || getByte(text, end) == '.'; labelCount++ {
		labelEnd, _ := skipTokenPart(text, end+1)
		if labelEnd == end+1 {
			break
		}
		end = labelEnd
	}
	if labelCount < 2 {
		return tokens
	}
	for countsByByte[text[end-1]] == oneCharacter {
		end--
	}
	start, unquotedStart := findLocalPart(text, offset, getByte(text, end) == '\'')
	for _, end := range [...]int{end, findDomainEnd(text, offset, end)} {
		for _, start := range [...]int{start, unquotedStart} {
			if start >= 0 && end >= 0 && end-start <= MaxTextValueBytes {
				tokens = append(tokens, span{start, end})
			}
		}
	}
	return tokens
}

// findLocalPart returns the start of the local part that ends at offset. unquotedStart is the offset after an apostrophe in it
// that may open a literal instead, or -1: one after a prefix as in b'ada@example.com, or any if isQuoteAhead. start is
// -1 if a doubled apostrophe hides it, which a later layer decodes.
func findLocalPart(text []byte, offset int, isQuoteAhead bool) (start, unquotedStart int) {
	unquotedStart = -1
	for start = offset; start > 0; {
		character, size := utf8.DecodeLastRune(text[:start])
		isApostrophe := character == '\''
		if character == '.' || character == '+' || isApostrophe {
			character, _ = utf8.DecodeLastRune(text[:start-size])
		}
		if character < utf8.RuneSelf && countsByByte[character] == 0 || character >= utf8.RuneSelf && !isTokenRune(character) {
			if isApostrophe && character == '\'' && isLetter(getByte(text, start-3)) && !followsStringPrefix(text, start-2) && isAlphanumeric(text[start]) {
				return -1, unquotedStart
			}
			break
		}
		if isApostrophe && unquotedStart < 0 && (followsStringPrefix(text, start-1) || isQuoteAhead && getByte(text, findKeyStart(text, start-1)-1) != '\'') {
			unquotedStart = start
		}
		start -= size
	}
	return start, unquotedStart
}

// isAmbiguousAddress reports whether value is one address in which free text would also find another
// person's: after the apostrophe of n'diaye@example.com, or before the last label of ion@example.com.md.
func isAmbiguousAddress(value []byte) bool {
	localPart, domain, _ := bytes.Cut(value, []byte("@"))
	hasOnly := func(part []byte, punctuation string) bool {
		return !bytes.ContainsFunc(part, func(character rune) bool {
			return isPunctuation(character) && !strings.ContainsRune(punctuation, character)
		})
	}
	label := domain[bytes.LastIndexByte(domain, '.')+1:]
	return len(label) > 0 && (extensionLikeDomains.contains(label) && len(label) == len("md") || bytes.ContainsAny(localPart, "'’") && !isFileExtension(label)) &&
		isLetter(value[0]) && hasOnly(localPart, ".+-_'’") && hasOnly(domain, ".-")
}

// followsStringPrefix reports whether the word before the quote at offset is one of stringPrefixes.
func followsStringPrefix(text []byte, offset int) bool {
	return stringPrefixes.contains(text[findKeyStart(text, offset):offset])
}

// findDomainEnd returns the end of the last top-level domain after the "@" at offset, if that precedes end, or else -1.
// What follows it is a file extension, or starts with a dash or an underscore.
func findDomainEnd(text []byte, offset, end int) int {
	domain := text[offset+1 : min(end, offset+MaxTextValueBytes)]
	for firstDot := bytes.IndexByte(domain, '.'); firstDot >= 0; {
		dot := bytes.LastIndexByte(domain, '.')
		if distance := bytes.IndexAny(domain[dot+1:], "-_"); distance > 1 && !hasFoldedPrefixAt(domain, dot+1, "xn--") {
			domain = domain[:dot+1+distance]
		}
		if dot == firstDot || !isFileExtension(domain[dot+1:]) {
			break
		}
		domain = domain[:dot]
	}
	if offset+1+len(domain) == end {
		return -1
	}
	return offset + 1 + len(domain)
}

// isFileExtension reports whether label, which follows two others, is a number or a word that is no top-level domain.
func isFileExtension(label []byte) bool {
	if len(label) == 1 && isLetter(label[0]) || !isLowerASCII(bytes.ToLower(label)) {
		return false
	}
	_, isTopLevel := publicsuffix.PublicSuffix("a." + string(bytes.ToLower(label)))
	return !isTopLevel || extensionLikeDomains.contains(label)
}

package loki

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	// tokenInvalid is a malformed string or a character outside the language.
	tokenInvalid
	tokenIdentifier
	// tokenNumber may have an exponent or a unit, as 1.5, .5, 1e-3 and 5m do.
	tokenNumber
	tokenString
	tokenSymbol
)

type token struct {
	kind tokenKind
	// text is the source of the token, or the content of a tokenString.
	text string
	// offset is the index of its first byte in the query.
	offset int
}

var numberToken = regexp.MustCompile(`^(?:[0-9.]+[eE][-+][0-9])?[0-9A-Za-z_.µμ]*`)

// lexer splits a query into tokens.
type lexer struct {
	source string
	offset int
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func isWordCharacter(character byte) bool {
	return character == '_' || isDigit(character) || (character|0x20 >= 'a' && character|0x20 <= 'z')
}

func (l *lexer) readToken() token {
	rest := strings.TrimLeft(l.source[l.offset:], " \t\r\n")
	for strings.HasPrefix(rest, "#") {
		_, rest, _ = strings.Cut(rest, "\n")
		rest = strings.TrimLeft(rest, " \t\r\n")
	}
	result, size := token{kind: tokenInvalid, offset: len(l.source) - len(rest)}, 0
	switch {
	case rest == "":
		result.kind = tokenEnd
	case rest[0] == '"' || rest[0] == '`':
		if quoted, err := strconv.QuotedPrefix(rest); err == nil {
			result.text, _ = strconv.Unquote(quoted) // QuotedPrefix has validated it.
			// A filter travels as JSON, which cannot carry other bytes.
			if utf8.ValidString(result.text) {
				result.kind, size = tokenString, len(quoted)
			}
		}
	case isDigit(rest[0]) || rest[0] == '.' && len(rest) > 1 && isDigit(rest[1]):
		result.kind, result.text = tokenNumber, numberToken.FindString(rest)
		size = len(result.text)
	case isWordCharacter(rest[0]):
		for size < len(rest) && isWordCharacter(rest[size]) {
			size++
		}
		result.kind, result.text = tokenIdentifier, rest[:size]
	default:
		for symbol := range strings.FieldsSeq("/* // |= |~ |> != !~ !> =~ == >= <= | = > < { } ( ) [ ] , + - * / % ^") {
			if strings.HasPrefix(rest, symbol) {
				result.kind, result.text, size = tokenSymbol, symbol, len(symbol)
				break
			}
		}
	}
	l.offset = result.offset + size
	return result
}

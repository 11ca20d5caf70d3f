package subject

import (
	"bytes"
	"strings"
)

var (
	statementVerbs = wordSet{"select", "insert", "update", "delete"}
	// compoundKeywords allow a further one of statementVerbs outside parentheses in the same statement.
	compoundKeywords = wordSet{"with", "union", "intersect", "except", "minus", "merge", "for", "do", "duplicate", "begin", "create"}
	// infixKeywords can neither start nor end a statement, and start no log entry.
	infixKeywords = wordSet{"and", "or", "limit", "offset"}
	// continuationKeywords can neither start nor end a statement, but may start a log prefix.
	continuationKeywords = wordSet{"where", "from", "values", "join", "inner", "left", "right", "on", "group", "order", "having", "returning", "union"}
	logLevels            = wordSet{"trace", "debug", "info", "warn", "warning", "error"}
)

// findLastStatement returns the offset of the last verb in text[start:] that certainly starts a statement
// on a line after firstPlaceholder, or 0. It stops at a comment, a compound statement or a batch, which may share its parameters.
func findLastStatement(text []byte, start, firstPlaceholder int) (statementStart int) {
	depth, isQuoted, allowsVerb, nextLine := 0, false, false, skipLine(text, firstPlaceholder)
	for offset := start; offset < len(text) && depth >= 0; {
		character, next := text[offset], offset+1
		switch {
		case character == '\'':
			isQuoted = !isQuoted
		case isQuoted:
		case character == ';', hasPrefixAt(text, offset, "--"), hasPrefixAt(text, offset, "/*"), hasPrefixAt(text, offset, "$$"):
			return statementStart
		case character == '(':
			depth++
		case character == ')':
			depth--
		case isLetter(character):
			next = skipName(text, offset)
			if compoundKeywords.contains(text[offset:next]) {
				return statementStart
			}
			if allowsVerb && depth == 0 && offset >= nextLine && statementVerbs.contains(text[offset:next]) && hasClass(text, next, classSpace) && getByte(text, next+1) != '=' {
				statementStart = offset
			}
		}
		if offset == firstPlaceholder && isQuoted {
			return 0 // An earlier quote inverts isQuoted, so keywords were skipped.
		}
		if character != ' ' && character != '\t' {
			allowsVerb = strings.IndexByte("\n:])\"", character) >= 0 || logLevels.contains(text[offset:next])
		}
		offset = next
	}
	return statementStart
}

// hasStatementBoundary reports whether a line that starts in (start, end) has no indentation and does not continue the previous line.
func hasStatementBoundary(text []byte, start, end int) bool {
	text = text[:end]
	for offset := skipLine(text, start); offset < end; offset = skipLine(text, offset) {
		if !hasClass(text, offset, classSpace) && !continuesStatement(text[bytes.LastIndexByte(text[:offset-1], '\n')+1:offset], text[offset:]) {
			return true
		}
	}
	return false
}

// continuesStatement reports whether the start of line belongs to the statement in previousLine.
func continuesStatement(previousLine, line []byte) bool {
	previousLine, line = bytes.ToLower(bytes.TrimSpace(previousLine)), line[:skipLine(line, 0)]
	firstWord, lastWord := line[:skipName(line, 0)], previousLine[bytes.LastIndexByte(previousLine, ' ')+1:]
	beforeLiteral, _, _ := bytes.Cut(line, []byte("'"))
	switch whereOffset := bytes.LastIndex(previousLine, []byte("where")); {
	case infixKeywords.contains(firstWord):
		return true
	case bytes.Contains(beforeLiteral, []byte(": ")), getByte(line, len(firstWord)) == ':' && isLineEnd(line, len(firstWord)+1):
		return false // The line has a log prefix.
	case bytes.HasSuffix(previousLine, []byte("(")), string(lastWord) == "union", bytes.HasSuffix(previousLine, []byte("union all")):
		return true
	case statementVerbs.contains(firstWord):
		return false
	case whereOffset >= 0 && bytes.EqualFold(firstWord, []byte("where")):
		// A second WHERE clause requires that a subquery starts or ends after the first.
		return bytes.Contains(previousLine[whereOffset:], []byte("select")) || bytes.IndexByte(previousLine[whereOffset:], ')') >= 0
	}
	return continuationKeywords.contains(firstWord) || line[0] == ')' || line[0] == ',' ||
		continuationKeywords.contains(lastWord) || infixKeywords.contains(lastWord) || bytes.HasSuffix(previousLine, []byte("?,"))
}

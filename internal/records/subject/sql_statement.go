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
	// clauseKeywords start a line of a statement, unless a verb or a log level follows them.
	clauseKeywords = wordSet{"set", "case", "when", "then", "else", "end", "using", "into", "do", "cross", "full", "fetch", "for", "between", "not", "in", "like", "is", "as"}
	// verbPrefixes precede one of statementVerbs within a statement.
	verbPrefixes = wordSet{"union", "all", "intersect", "except", "minus", "for", "do", "then", "key"}
	// otherVerbs start the remaining kinds of statements.
	otherVerbs = wordSet{"call", "merge", "replace", "upsert", "exec"}
	logLevels  = wordSet{"trace", "debug", "info", "warn", "warning", "error"}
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

// findLastCommand returns the offset of the last of statementVerbs that follows a semicolon outside a literal, after the placeholder at start, or 0.
func findLastCommand(text []byte, start int) (commandStart int) {
	for offset, isQuoted := start, false; offset < len(text); offset++ {
		if isQuoted = isQuoted != (text[offset] == '\''); !isQuoted && text[offset] == ';' {
			if next := skipSpace(text, offset+1); statementVerbs.contains(text[next:skipName(text, next)]) {
				commandStart = next
			}
		}
	}
	return commandStart
}

// hasStatementBoundary reports whether a line that starts in (start, end) has no indentation and does not continue the previous line.
func hasStatementBoundary(text []byte, start, end int) bool {
	text = text[:end]
	lastStart, lastWhere := findStatementWords(text, start)
	for offset := skipLine(text, start); offset < end; offset = skipLine(text, offset) {
		if hasClass(text, offset, classSpace) {
			continue
		}
		isStartAhead := lastStart >= offset || lastWhere >= offset && strings.IndexByte("+-*/=<>|?", text[offset]) < 0 && !clauseKeywords.contains(text[offset:skipName(text, offset)])
		if !continuesStatement(text[:offset], text[offset:], isStartAhead) {
			return true
		}
	}
	return false
}

// findStatementWords returns the last offset from start on of a verb or a log level that may start
// a statement, and that of the last "where". It skips subqueries. An offset is -1 if there is none.
func findStatementWords(text []byte, start int) (lastStart, lastWhere int) {
	lastStart, lastWhere = -1, -1
	var previousWord []byte
	for offset, depth := start, 0; offset < len(text); offset++ {
		switch character := text[offset]; {
		case character == '(':
			depth++
		case character == ')':
			depth = max(depth-1, 0)
		case character == '\n' && !hasClass(text, offset+1, classSpace):
			depth = 0 // The earlier statement may be truncated.
		case isLetter(character):
			word := text[offset:skipName(text, offset)]
			isVerb := statementVerbs.contains(word) && !verbPrefixes.contains(previousWord) || otherVerbs.contains(word) && getByte(text, offset+len(word)) == ' '
			if isVerb && depth == 0 || logLevels.contains(word) && isUpper(character) {
				lastStart = offset
			} else if depth == 0 && bytes.EqualFold(word, []byte("where")) {
				lastWhere = offset
			}
			previousWord, offset = word, offset+len(word)-1
		}
	}
	return lastStart, lastWhere
}

// endsInTableExpression reports whether text ends in the "as (...)" of a common table expression.
func endsInTableExpression(text []byte) bool {
	const maxExpressionBytes = 2048
	text = bytes.TrimSpace(text[max(len(text)-maxExpressionBytes, 0):])
	for offset, depth := len(text)-1, 0; offset >= 0 && text[len(text)-1] == ')'; offset-- {
		switch text[offset] {
		case ')':
			depth++
		case '(':
			if depth--; depth == 0 {
				before := bytes.TrimSpace(text[:offset])
				return bytes.EqualFold(before[findKeyStart(before, len(before)):], []byte("as"))
			}
		}
	}
	return false
}

// continuesStatement reports whether the start of line belongs to the statement that ends the lines in before.
// isStartAhead is set if a word from line on may start a statement.
func continuesStatement(before, line []byte, isStartAhead bool) bool {
	previousLine := before[bytes.LastIndexByte(before[:len(before)-1], '\n')+1:]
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
		return verbPrefixes.contains(lastWord) || endsInTableExpression(before)
	case whereOffset >= 0 && bytes.EqualFold(firstWord, []byte("where")):
		// A second WHERE clause requires that a subquery starts or ends after the first.
		return bytes.Contains(previousLine[whereOffset:], []byte("select")) || bytes.IndexByte(previousLine[whereOffset:], ')') >= 0
	}
	return !isStartAhead || continuationKeywords.contains(firstWord) || line[0] == ')' || line[0] == ',' ||
		continuationKeywords.contains(lastWord) || infixKeywords.contains(lastWord) || bytes.HasSuffix(previousLine, []byte("?,"))
}

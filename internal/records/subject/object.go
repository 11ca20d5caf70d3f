package subject

import (
	"bytes"
	"strings"
)

// readOwnerObject finds the field with words in the object that follows the key in [start, end).
func (r reader) readOwnerObject(start, end int, words []string) {
	text := r.text
	if r.depth++; r.depth > maxWrapperDepth || end >= len(text) {
		return
	}
	switch following := getByte(text, end+1); {
	case text[end] == '@':
		// Java's default toString puts a hash after the class.
		end = skipName(text, end+1)
	case text[end] == pickleMemoize:
		r.readPickle(end, words)
	case (following == ' ' || following == ')') && hasClass(text, end, classQuote):
		r.readBlessedObject(start, end, words)
	}
	valueStart, isLoose := r.skipOperator(end)
	switch tagStart, closing := findTagStart(text, start), skipKeyClosing(text, end); {
	case tagStart >= 0 && !isOpeningBracket(getByte(text, end)):
		if end = r.readObject(end, '<', words, false); getByte(text, tagStart-1) != '#' && getByte(text, end-2) != '/' {
			r.readChildElements(end, words)
		}
	case isOpeningBracket(getByte(text, end)):
		r.readObject(end+1, text[end], words, false)
	case getByte(text, end) == ']' && isLineEnd(text, end+1):
		r.readSection(end, words)
	case getByte(text, closing) == ':' && isLineEnd(text, skipYAMLTag(text, closing+1)) && !opensGroup(text, valueStart):
		r.readBlock(start, closing, words)
	case hasPrefixAt(text, end, ")#"):
		r.readTypedObject(end, words)
	case hasPrefixAt(text, end, phpConstructor):
		r.readTypedObject(end+len(phpConstructor), words)
	case getByte(text, closing) == ',' && isTypeTag(text, start, end):
		if field := skipSpace(text, closing+1); hasClass(text, field, classQuote) {
			r.readField(field+1, words)
		} else {
			r.readField(field, words)
		}
	case getByte(text, closing) == ',' && (isOpeningBracket(getByte(text, start-1)) || isOpeningBracket(getByte(text, start-2)) && !isKeyByte(text[start-1])):
		r.readTypedObject(skipSpace(text, closing+1), words)
	case valueStart < 0:
	case !isLoose:
		r.readTypedObject(valueStart, words)
	case isUnquotedValue(text, start) && (!isUpper(text[start]) || getByte(text, valueStart) != '{'):
	case hasPrefixAt(text, valueStart, "Object\n"):
		r.readTypedObject(valueStart, words)
	case isOpeningBracket(getByte(text, valueStart)) && (closing == end || wordSet{"into"}.contains(findKeywordBefore(text, start))):
		if r.enterInsert(start, valueStart) {
			r.readObject(valueStart+1, text[valueStart], words, false)
		}
	default:
		r.readWhereClause(start, valueStart, words)
	}
}

// typeLabels name the field that holds the type of its object in JSON:API and GraphQL.
var typeLabels = wordSet{"type", "__typename"}

// isTypeTag reports whether the word in [start, end) is the value in "type": "users" or
// __typename: 'User'. The singular in lower case is more often the role of a message.
func isTypeTag(text []byte, start, end int) bool {
	if !hasClass(text, start-1, classQuote) || !isUpper(text[start]) && text[end-1] != 's' {
		return false
	}
	label := bytes.TrimRight(text[max(start-MaxPatternBytes, 0):start], ` :"'`)
	return typeLabels.contains(label[findKeyStart(label, len(label)):])
}

// findTagStart returns the offset of the "<" before the name that includes offset, as in
// <user>, <ns:user>, #<Models::User and #<struct User, or -1.
func findTagStart(text []byte, offset int) int {
	for limit := offset - MaxPatternBytes; offset > limit && (isKeyByte(getByte(text, offset-1)) || getByte(text, offset-1) == ':'); {
		offset--
	}
	for _, opening := range [...]string{"<", "<struct ", "<data "} {
		if hasFoldedPrefixAt(text, offset-len(opening), opening) {
			return offset - len(opening)
		}
	}
	return -1
}

// readTypedObject is readObject for an object after offset, behind any casts and type names.
func (r reader) readTypedObject(offset int, words []string) {
	text := r.text
	for range maxWrapperDepth {
		if hasPrefixAt(text, offset, "#<") || hasPrefixAt(text, offset, "&{") || hasPrefixAt(text, offset, "%{") || hasPrefixAt(text, offset, "#{") || hasPrefixAt(text, offset, "@{") {
			offset++
		}
		end := r.skipTypeName(offset)
		switch next := skipSpace(text, end); {
		case getByte(text, offset) == '(' && r.skipCast(offset) >= 0:
			offset = r.skipCast(offset)
		case hasClass(text, offset, classQuote) && endsInWrapper(text[offset:r.skipString(offset)-1]):
			offset++
		case hasPrefixAt(text, offset, "<ref *"):
			// Node.js marks an object that refers to itself.
			offset = skipSpace(text, min(skipDigits(text, offset+len("<ref *"))+1, len(text)))
		case hasPrefixAt(text, offset, nullPrototype):
			offset += len(nullPrototype)
		case hasPrefixAt(text, offset, "object(") || hasPrefixAt(text, offset, ")#"):
			// PHP's var_dump: object(User)#1 (2) {
			offset += max(bytes.IndexByte(text[offset:min(len(text), offset+MaxPatternBytes)], '{'), 1)
		case getByte(text, end) == '(' && skipLength(text, end) > end:
			offset = skipLength(text, end)
		case opensGroup(text, end):
			r.readObject(end+1, text[end], words, true)
			return
		case end > offset && getByte(text, end) == '@':
			offset = skipName(text, end+1)
		case end > offset && isUpper(text[offset]) && getByte(text, next) == '{', phpContainers.contains(text[offset:end]), hasPrefixAt(text, end, " Object\n"):
			offset = next
		default:
			return
		}
	}
}

// phpConstructor follows the class in the output of var_export.
const phpConstructor = "::__set_state("

// nullPrototype precedes the parameters of a request in Node.js.
const nullPrototype = "[Object: null prototype] "

// phpContainers have white space before their opening bracket.
var phpContainers = wordSet{"array", "object"}

// readObject finds the field with words from offset to the end of the group that opening
// started, and returns the offset after that. It enters the groups that precede any other content,
// which are list elements or, if hasWrappers is set, wrappers. The others belong to other fields.
func (r reader) readObject(offset int, opening byte, words []string, hasWrappers bool) int {
	text, start, hasContent := r.text, offset, false
	if r.depth++; r.depth > maxWrapperDepth {
		return r.skipGroupRest(offset, opening)
	}
	for offset < len(text) && r.consumeLookahead(1) {
		switch character := text[offset]; {
		case closesGroup(text, offset, opening):
			return skipClosing(text, offset, opening)
		case character == '[' && r.startsPHPField(offset):
			if hasClass(text, offset+1, classQuote) {
				r.readField(offset+2, words)
			} else {
				r.readField(offset+1, words)
			}
			offset, hasContent = r.skipGroup(offset), hasContent || !isDigit(text[offset+1])
		case opensGroup(text, offset) && hasContent:
			offset = r.skipGroup(offset)
		case opensGroup(text, offset):
			offset = r.readObject(offset+1, character, words, hasWrappers)
		case hasClass(text, offset, classQuote):
			r.readField(offset+1, words)
			offset, hasContent = r.skipString(offset), true
		case hasClass(text, offset, classWord):
			if startsElement(text, offset) {
				r.readField(offset, words)
			}
			if !hasContent {
				r.readBaseObject(start-1, offset, words)
			}
			end := max(skipName(text, offset), r.skipTypeName(offset))
			// Protobuf text has "trip { id: 7 }", so a name in lower case is a field.
			name, next := text[offset:end], skipSpace(text, end)
			isWrapper := hasWrappers && isOpeningBracket(getByte(text, next)) &&
				(isUpper(getByte(name, bytes.LastIndexByte(name, '.')+1)) || next == end && hasPrefixAt(name, 0, "map"))
			r.consumeLookahead(next - offset)
			offset, hasContent = next, hasContent || !isWrapper && !isIndex(name)
		case character != ' ' && hasEscape(text, offset, offset+1, r.character[:]):
			// An escaped quote or bracket hides the structure, which a later layer shows.
			return len(text)
		default:
			offset++
		}
	}
	return len(text)
}

// baseLabels name the first field of an object if that holds its inherited or stored fields, in Go, Lombok and Sequelize.
var baseLabels = []string{"Model:", "BaseModel:", "Base:", "BaseEntity:", "super=", "dataValues: "}

// findBaseValue returns the offset after one of baseLabels at offset, or -1.
func findBaseValue(text []byte, offset int) int {
	for _, label := range baseLabels {
		if hasPrefixAt(text, offset, label) {
			return offset + len(label)
		}
	}
	return -1
}

// readBaseObject finds the field with words in the value of the field at offset, if that has one
// of baseLabels and the object that opens at opening has no subject key of its own.
func (r reader) readBaseObject(opening, offset int, words []string) {
	if valueStart := findBaseValue(r.text, offset); valueStart >= 0 && !r.hasSubjectField(opening) {
		// The field may also be an ordinary one, such as the model of a device.
		r.rank = max(r.rank, rankMention)
		r.readTypedObject(valueStart, words)
	}
}

// startsPHPField reports whether `[name] =>` or `["name"]=>` is at offset.
func (r reader) startsPHPField(offset int) bool {
	if offset++; hasClass(r.text, offset, classQuote) {
		offset++
	}
	end := skipKeyClosing(r.text, skipName(r.text, offset))
	return getByte(r.text, end-1) == ']' && (hasPrefixAt(r.text, end, "=>") || hasPrefixAt(r.text, end, " =>"))
}

// startsElement reports whether the word at offset, with a sigil such as that of :id or @id, follows a separator of fields.
func startsElement(text []byte, offset int) bool {
	if previous := text[offset-1]; previous == ':' || previous == '@' || previous == '$' || previous == '.' {
		offset--
	}
	return hasClass(text, offset-1, classSpace|classOpeningBracket) || strings.IndexByte(",;", getByte(text, offset-1)) >= 0
}

// readField reads the value of the field whose name starts at offset, if that name is words or the first of them.
func (r reader) readField(offset int, words []string) {
	text, isQuoted := r.text, hasClass(r.text, offset-1, classQuote)
	if getByte(text, offset) == '_' {
		offset++
	}
	switch wordCount, end := matchWords(text, offset, words); {
	case wordCount == 0 || end >= len(text) || isKeyByte(text[end]) || isQuoted && !hasClass(text, end, classQuote):
	case wordCount == len(words):
		r.readKey(offset, end)
	default:
		r.readOwnerObject(offset, end, words[wordCount:])
	}
}

// readChildElements finds the XML element with words among those from offset to the end of their parent.
func (r reader) readChildElements(offset int, words []string) {
	text := r.text
	if getByte(text, skipSpace(text, offset)) != '<' {
		return
	}
	for depth := 0; depth >= 0; {
		_, tag, _ := bytes.Cut(text[offset:], []byte("<"))
		start := len(text) - len(tag)
		tag, _, isClosed := bytes.Cut(tag, []byte(">"))
		end := start + len(tag)
		if !r.consumeLookahead(1+end-offset) || !isClosed {
			return
		}
		switch offset = end; {
		case hasPrefixAt(tag, 0, "/"):
			depth--
		case isLetter(getByte(tag, 0)):
			if prefixEnd := skipName(text, start); text[prefixEnd] == ':' {
				start = prefixEnd + 1
			}
			if depth == 0 {
				r.readField(start, words)
			}
			if text[end-1] != '/' {
				depth++
			}
		}
	}
}

// skipYAMLTag returns the offset after the spaces, tags and anchors from offset on, as in "user: !ruby/object:User".
func skipYAMLTag(text []byte, offset int) int {
	limit := min(len(text), offset+MaxPatternBytes)
	for isTag := false; offset < limit && !isLineEnd(text, offset); offset++ {
		if isTag = text[offset] == '!' || text[offset] == '&' || isTag && text[offset] != ' '; !isTag && text[offset] != ' ' {
			break
		}
	}
	return offset
}

// skipIndentation returns the offset of the content of the YAML line that starts at offset.
func skipIndentation(text []byte, offset int) int {
	for getByte(text, offset) == ' ' || getByte(text, offset) == '\t' || hasPrefixAt(text, offset, "- ") {
		offset++
	}
	return offset
}

// readBlock finds the field with words in the YAML block that is indented under the key at start.
func (r reader) readBlock(start, offset int, words []string) {
	text := r.text
	lineStart := bytes.LastIndexByte(text[:start], '\n') + 1
	r.consumeLookahead(start - lineStart)
	keyColumn, fieldColumn := skipIndentation(text, lineStart)-lineStart, -1
	for offset = skipLine(text, offset); offset < len(text); {
		content, lineEnd := skipIndentation(text, offset), skipLine(text, offset)
		if column := content - offset; !r.consumeLookahead(lineEnd-offset) || column <= keyColumn && !isLineEnd(text, content) {
			return
		} else if !isLineEnd(text, content) && (fieldColumn < 0 || column == fieldColumn) {
			fieldColumn = column
			if hasClass(text, content, classQuote) || text[content] == ':' {
				content++
			}
			r.readField(content, words)
		}
		offset = lineEnd
	}
}

// readSection finds the field with words in the section of TOML or INI whose title includes offset.
func (r reader) readSection(offset int, words []string) {
	for next := skipLine(r.text, offset); startsLabel(r.text, next) && r.text[next] != '[' && r.consumeLookahead(next-offset); {
		r.readField(next, words)
		offset, next = next, skipLine(r.text, next)
	}
}

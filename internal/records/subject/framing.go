package subject

import "bytes"

var (
	// keyWrappers are the functions and types, besides scalarTypes, that keep the meaning of a key. "count" does not.
	keyWrappers = wordSet{"cast", "lower", "upper", "trim", "tostring", "anyhashable", "symbol"}
	// keyQualifiers follow a key in Elasticsearch, Django, Ransack and the filters of REST APIs.
	keyQualifiers = wordSet{"keyword", "eq", "in", "exact", "iexact", "equals"}
)

// skipKeyWrapper returns the offset after lower(user_id), CAST(user_id AS text), user_id.keyword or
// user_id[$eq] for the key in [start, end), or end. before is the byte before the longer key.
func skipKeyWrapper(text []byte, start, end int, before byte) int {
	switch getByte(text, end) {
	case '.', '_', '[', ']':
		return skipKeyQualifier(text, end)
	case ' ', ')', '"', '\'':
	default:
		return end
	}
	closing, quoteBytes := end, 0
	if hasClass(text, end, classQuote) {
		closing, quoteBytes = end+1, 1
	} else if before == '(' && hasFoldedPrefixAt(text, end, " as ") {
		closing = skipName(text, end+len(" as "))
	}
	if getByte(text, closing) != ')' {
		return end
	}
	if opening := findKeyStart(text, start) - 1 - quoteBytes; getByte(text, opening) == '(' {
		if name := text[findKeyStart(text, opening):opening]; keyWrappers.contains(name) || len(name) > 1 && isScalarType(name) {
			return closing + 1
		}
	}
	return end
}

func skipKeyQualifier(text []byte, offset int) int {
	for _, joiner := range [...]string{".", "__", "_", "[$", "[", "][$", "]["} {
		if start := offset + len(joiner); hasPrefixAt(text, offset, joiner) {
			if end := skipName(text, start); keyQualifiers.contains(text[start:end]) {
				return end
			}
			break
		}
	}
	return offset
}

// skipFraming returns the offset after what a serialization puts between a key that ends at offset and its value, or -1.
func skipFraming(text []byte, offset int) int {
	switch {
	case hasPrefixAt(text, offset, `";`):
		return skipPHPType(text, offset+2)
	case hasPrefixAt(text, offset, "|"):
		return skipPHPType(text, offset+1)
	case hasPrefixAt(text, offset, "</"):
		return skipCellBoundary(text, offset)
	case hasPrefixAt(text, offset, "["):
		// The type of a column in the logical decoding of PostgreSQL.
		if end := skipName(text, offset+1); hasPrefixAt(text, end, "]:") && isScalarType(text[offset+1:end]) && end > offset+2 {
			return end + len("]:")
		}
	case hasPrefixAt(text, offset, " . "):
		return offset + len(" . ") // A pair of Lisp.
	case hasPrefixAt(text, offset, "\r\n$"):
		// The length of a string in the protocol of Redis.
		if end := skipDigits(text, offset+3); hasPrefixAt(text, end, "\r\n") {
			return end + 2
		}
	case hasPrefixAt(text, offset, "\"\n"):
		// redis-cli numbers the elements of a hash from 1, so a value has an even number.
		start := skipSpace(text, offset+2)
		if end := skipDigits(text, start); end > start && text[end-1]%2 == 0 && hasPrefixAt(text, end, `) "`) {
			return end + 2
		}
	}
	return -1
}

// skipCellBoundary returns the offset after the tags at offset between a label and its value in an HTML table or list, or -1.
func skipCellBoundary(text []byte, offset int) int {
	for _, tags := range [...][2]string{{"</td>", "<td>"}, {"</th>", "<td>"}, {"</dt>", "<dd>"}} {
		if hasFoldedPrefixAt(text, offset, tags[0]) {
			if next := skipSpace(text, offset+len(tags[0])); hasFoldedPrefixAt(text, next, tags[1]) {
				return skipSpace(text, next+len(tags[1]))
			}
		}
	}
	return -1
}

// skipPHPType returns the offset after the "i:", "s:8:" or "a:2:" of PHP's serialize at offset, or -1.
func skipPHPType(text []byte, offset int) int {
	if hasPrefixAt(text, offset, "i:") {
		return offset + 2
	}
	if end := skipDigits(text, offset+2); (hasPrefixAt(text, offset, "s:") || hasPrefixAt(text, offset, "a:")) && getByte(text, end) == ':' {
		return end + 1
	}
	return -1
}

// valuePrefixes precede a value in Markdown, HTML, Spring, YAML block scalars, PostgREST and EDN.
var valuePrefixes = [...]string{"** ", "</b>", "</strong>", "rejected value ", ">-\n", "|-\n", "in.", "#uuid "}

// skipValuePrefix returns the offset of the value after one of valuePrefixes at offset, or -1.
func skipValuePrefix(text []byte, offset int) int {
	for _, prefix := range valuePrefixes {
		if text[offset] == prefix[0] && hasPrefixAt(text, offset, prefix) && (prefix != "in." || getByte(text, offset+len(prefix)) == '(') {
			return skipSpace(text, offset+len(prefix))
		}
	}
	return -1
}

// cutLoggerPrefix returns the ID in "unhandled: (main.UserID) 7", as the log bridges of Go send a named
// type, or in "value:7", the text of a wrapper of Protocol Buffers. It returns nil for any other value.
func cutLoggerPrefix(value []byte) []byte {
	if hasPrefixAt(value, 0, "unhandled: (") {
		_, id, _ := bytes.Cut(value, []byte(") "))
		return id
	}
	if hasPrefixAt(value, 0, "value:") {
		return bytes.Trim(value[len("value:"):], " \n\"")
	}
	return nil
}

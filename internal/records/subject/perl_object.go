package subject

import "bytes"

const blessCall = "bless("

// readBlessedObject finds the field with words in Perl's bless( {...}, 'My::User' ), whose class ends at the quote at end.
func (r reader) readBlessedObject(start, end int, words []string) {
	text := r.text
	for limit := start - MaxPatternBytes; start > limit && (isKeyByte(getByte(text, start-1)) || getByte(text, start-1) == ':'); {
		start--
	}
	if getByte(text, start-1) != text[end] || getByte(text, skipSpace(text, end+1)) != ')' {
		return
	}
	before, hasComma := bytes.CutSuffix(bytes.TrimSuffix(text[:start-1], []byte(" ")), []byte(","))
	if !hasComma || !bytes.HasSuffix(before, []byte("}")) {
		return
	}
	// The nearest calls may be those of nested objects.
	for searchEnd := len(before); ; {
		call := bytes.LastIndex(text[:searchEnd], []byte(blessCall))
		if !r.consumeLookahead(searchEnd-call) || call < 0 {
			return
		}
		if opening := skipSpace(text, call+len(blessCall)); getByte(text, opening) == '{' && r.skipGroup(opening) == len(before) {
			r.readObject(opening+1, '{', words, false)
			return
		}
		searchEnd = call
	}
}

package subject

import (
	"bytes"

	"github.com/torvik/tombline/internal/records/record"
)

// This file holds the places where the words of a subject key describe no person.

var (
	// accountNamespaces start the keys of the account under which software runs, such as OpenTelemetry's process.user.id.
	accountNamespaces = wordSet{"process", "container", "os"}
	// accountQualifiers lie between such a namespace and "user", in OpenTelemetry and in the Elastic Common Schema.
	accountQualifiers = wordSet{"real", "saved", "attested", "effective", "parent", "entry", "session", "group", "leader"}
	// accountFields follow "user" in such a key.
	accountFields = wordSet{"id", "name"}
	// attributePrefixes precede an attribute key in a flattened record.
	attributePrefixes = wordSet{"resource", "attributes"}
)

// isSystemAccount reports whether the word at offset of text is the "user" of a system account: in
// process.user.id and its siblings, with dots or underscores, in that as a nested object, or in /run/user/1000.
func isSystemAccount(text []byte, offset int) bool {
	end := offset + len("user")
	if !hasFoldedPrefixAt(text, offset, "user") || isAlphanumeric(getByte(text, end)) || isAlphanumeric(getByte(text, offset-1)) {
		return false
	}
	if hasFoldedPrefixAt(text, offset-len("/run/"), "/run/user/") {
		root := bytes.TrimSuffix(text[:offset-len("/run/")], []byte("/var"))
		return !isKeyByte(getByte(root, len(root)-1)) && !isClosingBracket(getByte(root, len(root)-1))
	}
	separator, keyStart := getByte(text, end), findKeyStart(text, offset)
	hasField := (separator == '.' || separator == '_') && accountFields.contains(text[end+1:skipName(text, end+1)])
	if !hasField && isKeyByte(separator) {
		return false
	}
	for prefix := text[keyStart:offset]; len(prefix) > 0; {
		var word []byte
		prefix, word = cutLastWord(prefix)
		// An escape such as \n hides the start of the key, and a later layer decides.
		followsEscape := len(prefix) == 0 && (getByte(text, keyStart-1) == '\\' || getByte(text, keyStart-1) == '%')
		if accountNamespaces.contains(word) || followsEscape && hasFoldedPrefixAt(word, len(word)-len("process"), "process") {
			// process.user_id is more likely the user of a business process.
			_, outerWord := cutLastWord(prefix)
			return hasField && text[keyStart+len(prefix)+len(word)] == separator && (len(prefix) == 0 || attributePrefixes.contains(outerWord))
		}
		if !accountQualifiers.contains(word) {
			return false
		}
	}
	return separator != '_' && isProcessField(text, keyStart, hasField)
}

// cutLastWord splits prefix, which is empty or ends in a separator, before its last word.
func cutLastWord(prefix []byte) (rest, word []byte) {
	prefix = prefix[:max(len(prefix)-1, 0)]
	start := bytes.LastIndexAny(prefix, "._") + 1
	return prefix[:start], prefix[start:]
}

// isProcessField reports whether the key at keyStart is a field of the object "process", in braces or in YAML.
// Unless allowsScalar is set, its value must be an object too.
func isProcessField(text []byte, keyStart int, allowsScalar bool) bool {
	const label, maxDistanceBytes = "process", 256
	labelStart := keyStart
	if hasClass(text, keyStart-1, classQuote) {
		labelStart--
	}
	_, valueStart := findLabel(text, labelStart)
	if valueStart < 0 || !allowsScalar && getByte(text, valueStart) != '{' && measureIndentation(text, valueStart) < 0 {
		return false
	}
	windowStart := max(keyStart-maxDistanceBytes, 0)
	distance := bytes.LastIndex(text[windowStart:keyStart], []byte(label))
	parentStart := windowStart + distance
	if distance < 0 || isKeyByte(getByte(text, parentStart-1)) {
		return false
	}
	if hasClass(text, parentStart-1, classQuote) {
		parentStart--
	}
	name, opening := findLabel(text, parentStart)
	switch {
	case string(name) != label || opening > labelStart:
		return false
	case text[opening] != '{':
		return isInYAMLBlock(text[:labelStart], parentStart, opening)
	}
	depth := 1
	for position := opening + 1; position < labelStart && depth > 0; position++ {
		switch text[position] {
		case '{':
			depth++
		case '}':
			depth--
		}
	}
	return depth == 1
}

// isInYAMLBlock reports whether text ends at the column of firstField, in the block that is indented under the key at parentStart.
func isInYAMLBlock(text []byte, parentStart, firstField int) bool {
	parentColumn, column := measureIndentation(text, parentStart), measureIndentation(text, firstField)
	if parentColumn < 0 || column <= parentColumn || measureIndentation(text, len(text)) != column {
		return false
	}
	for offset := skipLine(text, firstField); offset < len(text); offset = skipLine(text, offset) {
		if skipIndentation(text, offset)-offset < column {
			return false
		}
	}
	return true
}

var (
	// routeWords follow /users/ in the requests of everyone.
	routeWords = wordSet{
		"me", "self", "current", "my", "new", "all", "search", "list", "count", "batch", "bulk", "lookup", "import", "export", "create", "update", "edit", "delete",
		"login", "logout", "signin", "signout", "signup", "sign_in", "sign_out", "sign_up", "register", "auth", "token", "verify", "password", "invite",
		"profile", "settings", "preferences", "account", "status", "health", "v1", "v2", "v3",
	}
	// routeKeys are the attributes that hold the template of a path.
	routeKeys = wordSet{"http.route", "url.template"}
)

// isRouteElement reports whether the path element in [start, end) is a fixed part of its route: one of
// routeWords, or a word without a digit that the route template of the record has after the same element.
func (r reader) isRouteElement(start, end int) bool {
	word := bytes.TrimRight(r.text[start:end], ".!")
	if r.text[start-1] != '/' || bytes.ContainsAny(word, "0123456789@") && len(word) != len("v1") {
		return false
	}
	if routeWords.contains(word) {
		return true
	}
	r.dependencies |= dependsOnRecord
	elements := r.text[findKeyStart(r.text, start-1) : start+len(word)]
	_, rest, isFound := bytes.Cut(r.getRoute(), elements)
	return isFound && (len(rest) == 0 || rest[0] == '/')
}

// getRoute returns the route template among s.routeAttributes, or nil.
func (s *scanner) getRoute() []byte {
	const maxRouteBytes = 256
	record.ForEachAttribute(s.routeAttributes, func(key []byte, value record.Value) bool {
		if routeKeys.contains(key) && value.Kind == record.StringValue && len(value.Bytes()) <= maxRouteBytes {
			s.route = value.Bytes()
		}
		return s.route == nil
	})
	s.routeAttributes = nil
	return s.route
}

// isAccountField reports whether key, within the innermost map of s.path, is that of a system account.
func (s *scanner) isAccountField(key []byte) bool {
	parent := s.path[len(s.path)-1]
	if !accountNamespaces.contains(parent) || len(key) > MaxPatternBytes {
		return false
	}
	s.dottedPath = append(append(append(s.dottedPath[:0], parent...), '.'), key...)
	offset := bytes.LastIndex(s.dottedPath, []byte("user"))
	return offset > 0 && isSystemAccount(s.dottedPath, offset)
}

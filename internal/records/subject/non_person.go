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
	// attributePrefixes precede an attribute key in a flattened record.
	attributePrefixes = wordSet{"resource", "attributes"}
)

// isSystemAccount reports whether the word at offset of text is the "user" of a system account: in
// process.user.id and its siblings, with dots or underscores, in that as nested JSON, or in /run/user/1000.
func isSystemAccount(text []byte, offset int) bool {
	end := offset + len("user")
	separator := getByte(text, end)
	switch previous := getByte(text, offset-1); {
	case previous != '.' && previous != '_' && previous != '/' && previous != '"', !hasPrefixAt(text, offset, "user"):
		return false
	case previous == '/':
		return hasFoldedPrefixAt(text, offset-len("/run/"), "/run/user/")
	case separator == '"':
		keyStart := findKeyStart(text, offset)
		return getByte(text, keyStart-1) == '"' && isAccountObject(text, keyStart, offset)
	case separator != '.' && separator != '_', !hasPrefixAt(text, end+1, "id") && !hasPrefixAt(text, end+1, "name"):
		return false
	}
	// process.user_id is more likely the user of a business process.
	prefix := text[findKeyStart(text, offset):offset]
	for {
		var word []byte
		if prefix, word = cutLastWord(prefix); accountNamespaces.contains(word) {
			_, outerWord := cutLastWord(prefix)
			return word[:len(word)+1][len(word)] == separator && (len(prefix) == 0 || attributePrefixes.contains(outerWord))
		}
		if !accountQualifiers.contains(word) {
			return false
		}
	}
}

// cutLastWord splits prefix, which is empty or ends in a separator, before its last word.
func cutLastWord(prefix []byte) (rest, word []byte) {
	prefix = prefix[:max(len(prefix)-1, 0)]
	start := bytes.LastIndexAny(prefix, "._") + 1
	return prefix[:start], prefix[start:]
}

// isAccountObject reports whether the JSON key at keyStart, whose last word is at offset, has an object and is a field of "process".
func isAccountObject(text []byte, keyStart, offset int) bool {
	const label, maxDistanceBytes = `"process"`, 512
	_, valueStart := findLabel(text, keyStart-1)
	if _, qualifier := cutLastWord(text[keyStart:offset]); getByte(text, valueStart) != '{' || offset > keyStart && !accountQualifiers.contains(qualifier) {
		return false
	}
	windowStart := max(keyStart-maxDistanceBytes, 0)
	distance := bytes.LastIndex(text[windowStart:keyStart], []byte(label))
	if distance < 0 {
		return false
	}
	_, opening := findLabel(text, windowStart+distance)
	depth := 0
	for position := opening; getByte(text, opening) == '{' && position < keyStart && (depth > 0 || position == opening); position++ {
		switch text[position] {
		case '{':
			depth++
		case '}':
			depth--
		}
	}
	return depth == 1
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

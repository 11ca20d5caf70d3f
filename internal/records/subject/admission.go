package subject

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/torvik/tombline/internal/base/status"
)

// The lists hold keys in lower case and without separators.
var (
	// foldedKeysOfFields are the fields of a record, which are no attributes.
	foldedKeysOfFields = strings.Fields(`traceid spanid parentspanid parentid tracestate traceflags traceparent name kind status statuscode
		statusmessage duration durationms severity severitynumber severitytext body time timestamp starttime endtime observedtime eventname
		scope scopename scopeversion schemaurl attributes resource events links exemplars flags type value unit description count sum min max`)
	// foldedKeysOfNamespaces are the first words of keys that describe software, machines and operations.
	foldedKeysOfNamespaces = strings.Fields(`service host k8s kubernetes container cloud deployment telemetry otel os process thread code
		faas aws gcp azure jvm system rpc db error exception log metric span`)
	// foldedKeysOfCategories are the last words of keys whose values many people share.
	foldedKeysOfCategories = strings.Fields(`route method scheme port protocol version namespace environment env level status state type kind
		role roles tier plan country city region zone locale language currency platform model manufacturer service`)
	// foldedKeysWithoutOwner do not say whose attribute they are, and end keys of every kind.
	foldedKeysWithoutOwner = strings.Fields(`id ids uuid guid name key message msg path url target`)
	// foldedKeysOfSystems are other keys that describe no person.
	foldedKeysOfSystems = strings.Fields(`servicename serviceinstanceid hostname podname nodename clustername namespacename containername
		modelname modelidentifier httproute httpmethod httphost httptarget httpurl httpstatuscode urlpath urltemplate serveraddress
		useragent useragentoriginal`)

	// keyCaseBoundary matches the change of case in serviceName and in HTTPRoute.
	keyCaseBoundary = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(\p{Lu})(\p{Lu}\p{Ll})`)
	// identifierInKeyPattern matches an email address, a number with an optional short prefix, or a UUID.
	identifierInKeyPattern = regexp.MustCompile(`.@.|^(\pL{1,4}-)?\d+$|[[:xdigit:]]{8}-[[:xdigit:]]{4}-`)
	// identifierInNewKeyPattern matches four digits in a row, or three groups of digits in one word.
	identifierInNewKeyPattern = regexp.MustCompile(`\d{4}|\d\pL+\d+\pL+\d`)

	errIdentifierAsKey = errors.New("looks like an identifier, expected an attribute key such as user.id")
)

// CheckKey returns an error if key, in any letter case and with any separators, must
// not identify a subject. The error is a predicate for the caller's name of the key,
// and does not repeat key, which may be a misplaced value (I10).
//
// Stored rules may hold such a key, and its tombstones keep matching.
func CheckKey(key string) error {
	if identifierInKeyPattern.MatchString(key) {
		return errIdentifierAsKey
	}
	words := listKeyWords(key)
	if len(words) == 0 {
		return errors.New("has no letter or digit")
	}
	hasKeySuffix := func(foldedKeys []string) bool {
		// A single word counts only as the whole key: user.name is not the field name.
		for start := range max(len(words)-1, 1) {
			if slices.Contains(foldedKeys, strings.Join(words[start:], "")) {
				return true
			}
		}
		return false
	}
	folded := strings.Join(words, "")
	isInNamespace := slices.ContainsFunc(foldedKeysOfNamespaces, func(namespace string) bool {
		rest, hasPrefix := strings.CutPrefix(folded, namespace)
		return words[0] == namespace || hasPrefix && (slices.Contains(foldedKeysWithoutOwner, rest) || slices.Contains(foldedKeysOfCategories, rest) || slices.Contains(foldedKeysOfSystems, rest))
	})
	switch {
	case hasKeySuffix(foldedKeysOfFields):
		return errors.New("is the name of a record field, which cannot be a subject key")
	case isInNamespace || hasKeySuffix(foldedKeysOfSystems) || slices.Contains(foldedKeysOfCategories, words[len(words)-1]) || slices.Contains(foldedKeysWithoutOwner, folded):
		return errors.New("identifies no single person, so an erasure would permanently drop the records of others")
	}
	return nil
}

// CheckNewKey is CheckKey for the unknown key of an erasure, which may be its misplaced value. CheckKey
// cannot be as strict, because it also decides how stored keys match.
func CheckNewKey(key string) error {
	if identifierInNewKeyPattern.MatchString(key) {
		return cmp.Or(CheckKey(key), fmt.Errorf("%w; if it is a real key, set literal", errIdentifierAsKey))
	}
	return CheckKey(key)
}

// listKeyWords splits key at separators and before capitalized words, in lower case.
func listKeyWords(key string) []string {
	separated := strings.ToLower(keyCaseBoundary.ReplaceAllString(key, "$1$3 $2$4"))
	return strings.FieldsFunc(separated, func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) })
}

// CheckAddition returns status.InvalidArgument if addition would add a key or an alias
// that CheckKey refuses to r, would extend such a key, or has an invisible character. Extend does
// not check this, because it must keep its result for the commands of existing logs.
func (r Rules) CheckAddition(addition Rules) error {
	isNew := func(spelling string) bool {
		return !slices.ContainsFunc(r.Keys, func(rule KeyRule) bool { return rule.Key == spelling || slices.Contains(rule.Aliases, spelling) })
	}
	for index, rule := range addition.Keys {
		if err := CheckKey(rule.Key); err != nil && (isNew(rule.Key) || slices.ContainsFunc(rule.Aliases, isNew)) {
			return status.Errorf(status.InvalidArgument, "keys[%d].key %v", index, err)
		}
		for aliasIndex, alias := range rule.Aliases {
			isStored := slices.ContainsFunc(r.Keys, func(stored KeyRule) bool { return stored.Key == rule.Key && slices.Contains(stored.Aliases, alias) })
			if err := CheckKey(alias); err != nil && !isStored {
				return status.Errorf(status.InvalidArgument, "keys[%d].aliases[%d] %v", index, aliasIndex, err)
			}
		}
	}
	for index, marker := range addition.Markers {
		if err := CheckKey(marker.Key); err != nil && !slices.Contains(r.Markers, marker) {
			return status.Errorf(status.InvalidArgument, "markers[%d].key %v", index, err)
		}
	}
	for index, key := range addition.OtherPartyKeys {
		if err := r.CheckAddition(Rules{Keys: []KeyRule{{Key: key}}}); err != nil {
			return status.Errorf(status.InvalidArgument, "other_party_keys[%d] cannot be a subject key: %v", index, err)
		}
	}
	return addition.checkVisibility()
}

package erasurefile

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

const (
	// maxPathBytes is the length of the end of a dotted path that is kept. It exceeds that of any spelling of a key.
	maxPathBytes = 2 * subject.MaxPatternBytes
	// maxCachedPathCount bounds the memory for records that have a value in their attribute keys.
	maxCachedPathCount = 10_000
)

// The words of an attribute key tell whose identifier it holds. A word that none of the lists has leaves that open.
var (
	// personWords name the person whom a record is about.
	personWords = strings.Fields("user users usr enduser rider passenger customer account")
	// neutralWords name the carrier of an identifier.
	neutralWords = strings.Fields("app application attributes auth baggage client context ctx current data grpc header headers http log metadata " +
		"mobile properties req request resource rpc x")
	// otherPartyWords name a second person.
	otherPartyWords = strings.Fields("driver drivers courier chauffeur partner support agent operator admin staff employee dispatcher " +
		"referrer referral referred inviter invitee invited recipient friend contact peer other target impersonator")
	// roleWords are those of otherPartyWords that mean a person in any key, unless it has one of softwareWords.
	roleWords     = strings.Fields("driver drivers courier chauffeur")
	softwareWords = strings.Fields("db database jdbc odbc sql csi storage")
	// programNamespaces start the keys of texts that describe a program, such as a class path.
	programNamespaces = strings.Fields("process telemetry")
	// otherPartyService matches the name of a service that a second person uses.
	otherPartyService = regexp.MustCompile(`(?i)driver|courier|chauffeur|partner|support|helpdesk|back.?office|admin|dispatcher`)
	// identifierWords end the key of an attribute that identifies someone.
	identifierWords = strings.Fields("id ids uid uuid email phone")
)

// attributePath is the dotted path of a scalar. isElement is set if its parent is an array.
type attributePath struct {
	path      string
	isElement bool
}

// pathMeaning tells what the values of an attributePath are.
type pathMeaning struct {
	// key is the subject key, or empty.
	key string
	// isDirect is set if the value belongs to the person whom the record is about, unlike that of invitee.email.
	isDirect bool
	// isOtherParty is set for an identifier of a second person, such as driver.id, even if that is no subject key.
	isOtherParty bool
	// isRoleFlag is set for a path such as is_driver, unlike driver_arrived.
	isRoleFlag bool
	// hasPersonWord is set if the path has one of personWords.
	hasPersonWord bool
	// isAccountKey is set if key is one of which a person usually has one value, such as user.email and unlike device.id.
	isAccountKey bool
	// describesProgram is set for a stack trace, and if the path starts with one of programNamespaces.
	describesProgram, isStackTrace bool
}

// attributeIdentifier is the value of a subject key in an attribute.
type attributeIdentifier struct {
	pathMeaning
	path, value  string
	digest       record.SubjectDigest
	isCertain    bool
	isInResource bool
}

func (i *attributeIdentifier) getSubject() client.Subject {
	return client.Subject{Key: i.key, Value: i.value}
}

// recordIdentifiers holds whom one record names.
type recordIdentifiers struct {
	serviceName string
	// named is the result of Matcher.AppendNamedSubjects, and attributes has those of them that are whole attribute values.
	named      []record.Owner
	attributes []attributeIdentifier
	// otherPartyValues has the values of the paths with isOtherParty.
	otherPartyValues []string
	// isOtherPartyService is set if service.name names a second person, as driver-app does.
	isOtherPartyService bool
	// hasRoleWord is set if a text has a word such as "driver", with or without an identifier.
	hasRoleWord bool
}

// attributeReader reads the recordIdentifiers of rows. It is not safe for concurrent use.
type attributeReader struct {
	matcher        *subject.Matcher
	otherPartyKeys []string
	// accountKeyIDs has the IDs of the keys with isAccountKey.
	accountKeyIDs []record.KeyID
	meanings      map[attributePath]pathMeaning
}

func newAttributeReader(matcher *subject.Matcher) *attributeReader {
	reader := &attributeReader{matcher: matcher, meanings: map[attributePath]pathMeaning{}}
	for _, key := range matcher.Rules().OtherPartyKeys {
		resolvedKey, _ := matcher.ResolveKey(key)
		reader.otherPartyKeys = append(reader.otherPartyKeys, resolvedKey)
	}
	for _, rule := range matcher.Rules().Keys {
		if key, _ := matcher.ResolveKey(rule.Key); isAccountKey(key) {
			reader.accountKeyIDs = append(reader.accountKeyIDs, subject.ComputeKeyID(key))
		}
	}
	return reader
}

func isAccountKey(key string) bool {
	words := subject.SplitKeyWords(key)
	// A pseudonymous ID belongs to a browser or an installation.
	return containsAnyWord(words, personWords) && !containsAnyWord(words, []string{"pseudo", "device", "session"})
}

func containsAnyWord(words, list []string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(list, word) })
}

func (r *attributeReader) getMeaning(attribute attributePath) pathMeaning {
	if meaning, isCached := r.meanings[attribute]; isCached {
		return meaning
	}
	key, prefix, _ := r.matcher.ResolveAttributeKey(attribute.path, attribute.isElement)
	words := subject.SplitKeyWords(attribute.path)
	meaning := pathMeaning{key: key, hasPersonWord: containsAnyWord(words, personWords), isAccountKey: isAccountKey(key)}
	meaning.isRoleFlag = len(words) > 1 && words[len(words)-2] == "is" && slices.Contains(roleWords, words[len(words)-1])
	meaning.isStackTrace = slices.Contains(words, "stacktrace")
	meaning.describesProgram = meaning.isStackTrace || containsAnyWord(words[:min(len(words), 1)], programNamespaces)
	meaning.isOtherParty = key != "" && slices.Contains(r.otherPartyKeys, key) ||
		containsAnyWord(words, roleWords) && !containsAnyWord(words, softwareWords) ||
		containsAnyWord(words, otherPartyWords) && (key != "" || slices.Contains(identifierWords, words[len(words)-1]))
	isKnownWord := func(word string) bool {
		return word == "" || slices.Contains(personWords, word) || slices.Contains(neutralWords, word)
	}
	// The attribute "email" also holds the address that the person has invited or searched for.
	meaning.isDirect = (meaning.hasPersonWord || !slices.Contains(words, "email")) &&
		!slices.ContainsFunc(subject.SplitKeyWords(strings.TrimRight(prefix, "._- [")), func(word string) bool { return !isKnownWord(word) })
	if len(r.meanings) < maxCachedPathCount {
		r.meanings[attribute] = meaning
	}
	return meaning
}

// readIdentifiers takes the attributes from row, its resource, and its body if that is a map. Another party counts anywhere in row.
func (r *attributeReader) readIdentifiers(row *record.Row) *recordIdentifiers {
	result := &recordIdentifiers{named: r.matcher.AppendNamedSubjects(nil, row)}
	result.serviceName = string(record.ServiceName(row.Resource))
	result.isOtherPartyService = containsAnyWord(subject.SplitKeyWords(result.serviceName), otherPartyWords) || otherPartyService.MatchString(result.serviceName)
	isCertainByDigest := make(map[record.SubjectDigest]bool, len(result.named))
	for _, owner := range result.named {
		isCertainByDigest[owner.Digest] = r.matcher.KeyGroups().GetGroup(owner.Key).Level == link.Identity
	}
	addOtherParty := func(attribute attributePath, value record.Value) {
		switch meaning := r.getMeaning(attribute); {
		case meaning.isOtherParty:
			if text := formatScalar(value); meaning.isRoleFlag && (value.Kind == record.BoolValue && value.Bool() || strings.EqualFold(text, "true")) {
				result.otherPartyValues = append(result.otherPartyValues, "")
			} else if text != "" && subject.ClassifyValue([]byte(text), subject.SyntaxWhole) != subject.ClassNone {
				result.otherPartyValues = append(result.otherPartyValues, text)
			}
		case value.Kind != record.StringValue && value.Kind != record.BytesValue:
			result.addOtherPartiesOfText(subject.DecodeText(value))
		case meaning.describesProgram:
			result.otherPartyValues = append(result.otherPartyValues, findRoleIdentifiers(value.Bytes())...)
			if meaning.isStackTrace {
				result.addOtherPartiesOfText(findExceptionMessage(value.Bytes()))
			}
		default:
			result.addOtherPartiesOfText(value.Bytes())
		}
	}
	isInResource := false
	addScalar := func(attribute attributePath, value record.Value) {
		addOtherParty(attribute, value)
		meaning := r.getMeaning(attribute)
		if meaning.key == "" {
			return
		}
		// The matcher has decided whether the value identifies a person.
		text := formatScalar(value)
		digest, err := r.matcher.DigestSubject(meaning.key, text)
		if isCertain, isNamed := isCertainByDigest[digest]; err == nil && isNamed {
			result.attributes = append(result.attributes, attributeIdentifier{meaning, attribute.path, text, digest, isCertain, isInResource})
		}
	}
	forEachScalarOfMap("", row.Attributes, addScalar)
	if body := record.ParseValue(row.Body); body.Kind == record.MapValue {
		forEachScalarOfMap("", body.Bytes(), addScalar)
	} else {
		forEachScalar(attributePath{}, body, addOtherParty)
	}
	isInResource = true
	forEachScalarOfMap("", record.ResourceAttributes(row.Resource), addScalar)
	addNestedAttribute := func(keyValue []byte) {
		key, anyValue := record.SplitKeyValue(keyValue)
		forEachScalar(attributePath{path: string(key[max(len(key)-maxPathBytes, 0):])}, record.ParseValue(anyValue), addOtherParty)
	}
	record.ForEachKeyValueAndString(row.RestMessage(), row.Rest, addNestedAttribute, result.addOtherPartiesOfText)
	record.ForEachKeyValueAndString(row.Signal.Envelope().ScopeGroup, row.Scope, addNestedAttribute, result.addOtherPartiesOfText)
	result.addOtherPartiesOfText(row.Name)
	return result
}

func (i *recordIdentifiers) addOtherPartiesOfText(text []byte) {
	values, hasRoleWord := findOtherParties(text)
	i.otherPartyValues, i.hasRoleWord = append(i.otherPartyValues, values...), i.hasRoleWord || hasRoleWord
}

func forEachScalarOfMap(prefix string, keyValueList []byte, visit func(attributePath, record.Value)) {
	record.ForEachAttribute(keyValueList, func(key []byte, value record.Value) bool {
		path := prefix + string(key[max(len(key)-maxPathBytes, 0):])
		forEachScalar(attributePath{path: path[max(len(path)-maxPathBytes, 0):]}, value, visit)
		return true
	})
}

func forEachScalar(attribute attributePath, value record.Value, visit func(attributePath, record.Value)) {
	switch {
	case value.Kind == record.MapValue:
		forEachScalarOfMap(attribute.path+".", value.Bytes(), visit)
	case value.Kind == record.ArrayValue && subject.FormatLoggedID(value) == nil:
		if subject.DecodeText(value) != nil {
			visit(attribute, value)
		}
		value.ForEachElement(func(element record.Value) bool {
			forEachScalar(attributePath{attribute.path, true}, element, visit)
			return true
		})
	default:
		visit(attribute, value)
	}
}

// formatScalar returns the text with which a request names value, or "" if there is none.
func formatScalar(value record.Value) string {
	if id := subject.FormatLoggedID(value); id != nil {
		return strings.ToValidUTF8(string(id), "\ufffd")
	}
	switch value.Kind {
	case record.StringValue, record.BytesValue:
		return strings.ToValidUTF8(strings.TrimSpace(string(value.Bytes())), "\ufffd")
	case record.IntValue:
		return strconv.FormatInt(value.Int(), 10)
	case record.DoubleValue:
		return strconv.FormatFloat(value.Double(), 'f', -1, 64)
	}
	return ""
}

package subject

import (
	"slices"

	"golang.org/x/text/unicode/norm"

	"github.com/torvik/tombline/internal/records/record"
)

// ListCoveringDigests returns the digests under which an erasure covers a subject: those of
// ListTombstones, and those under each key that was merged into key.
func (m *Matcher) ListCoveringDigests(key, value string) ([]record.SubjectDigest, error) {
	digests, err := m.ListTombstones(key, value)
	if err != nil {
		return nil, err
	}
	normalized, digesters := normalizeValue(norm.NFC.Bytes([]byte(value)), new([]byte)), m.resolveSpelling(key).digesters
	for index := range digesters {
		if digest := digesters[index].digestValue(normalized); !slices.Contains(digests, digest) {
			digests = append(digests, digest)
		}
	}
	return digests, nil
}

// ListSufficientDigests returns the digests of which each, if erased, removes every record that erasing the subject
// would. That includes the form NFD, in which the first matcher could file a value. Before TraceMatcherVersion it excludes a merged key that was exempt.
func (m *Matcher) ListSufficientDigests(key, value string) ([]record.SubjectDigest, error) {
	digests, err := m.ListTombstones(key, value)
	if err != nil {
		return nil, err
	}
	spelling := m.resolveSpelling(key)
	for _, form := range []norm.Form{norm.NFC, norm.NFD} {
		normalized := normalizeValue(form.Bytes([]byte(value)), new([]byte))
		matchesWithoutKey := isDistinctive(normalized, new([]span)) && m.rules.matchesWithoutKey(spelling.probedKeys[0])
		for index, probedKey := range spelling.probedKeys {
			isSufficient := !matchesWithoutKey || m.rules.matchesWithoutKey(probedKey) || m.GetVersion() >= TraceMatcherVersion && CheckKey(probedKey) == nil
			if digest := spelling.digesters[index].digestValue(normalized); isSufficient && !slices.Contains(digests, digest) {
				digests = append(digests, digest)
			}
		}
	}
	return digests, nil
}

// FindDeclaredKey returns the subject key for which the spelling key was declared, or key if it is unknown.
// Unlike the result of ResolveKey, it stays the same when keys are merged.
func (m *Matcher) FindDeclaredKey(key string) string {
	spelling := m.resolveSpelling(key)
	if spelling == nil {
		return key
	}
	if m.rules.findKey(spelling.spelling) >= 0 {
		return spelling.spelling
	}
	return m.rules.Keys[slices.IndexFunc(m.rules.Keys, func(rule KeyRule) bool { return slices.Contains(rule.Aliases, spelling.spelling) })].Key
}

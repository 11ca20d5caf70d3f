package subject

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
)

// Limits of Rules. Each spelling and marker adds work for every record.
const (
	// MaxPatternBytes is the longest key, alias or marker text.
	MaxPatternBytes = 128
	// MaxPatternCount is the most keys, aliases and markers together.
	MaxPatternCount = 1024
)

// Rules tells where subjects occur in a record.
type Rules struct {
	Keys    []KeyRule `json:"keys" yaml:"keys"`
	Markers []Marker  `json:"markers,omitempty" yaml:"markers,omitempty"`
	// ExemptKeys lists the attribute keys in whose values a distinctive value does not match without its key.
	// It is empty by default, because an exemption can leave a person's records (journal/decisions/keyless-values.md).
	// Add a key whose values have the form of a person's ID but name something else.
	ExemptKeys []string `json:"exempt_keys,omitempty" yaml:"exempt_keys,omitempty"`
	// OtherPartyKeys lists the subject keys that name another party, such as a driver. A record that
	// names a value of one is not erased through its trace. Extend adds those that Keys lacks.
	// It is empty by default, because only the operator knows these keys (journal/decisions/whole-traces.md).
	// Add one before the first erasure if that party's records in a rider's trace must stay.
	OtherPartyKeys []string `json:"other_party_keys,omitempty" yaml:"other_party_keys,omitempty"`
	// Upgrade is nil in a cluster that has had the current matcher from its start. Extend ignores that of an addition.
	Upgrade *Upgrade `json:"upgrade,omitempty" yaml:"-"`
	// RematchVersion, unless 0, is the newest version that follows tombstones of DigestBeforeExemption. Data
	// that is indexed under an earlier version is matched again in full. Extend ignores that of an addition.
	RematchVersion logpos.Sequence `json:"rematch_version,omitempty" yaml:"-"`
}

// KeyRule is a subject key with its other spellings. A key that later became
// an alias keeps its KeyRule, because tombstones with its digests exist.
type KeyRule struct {
	Key     string   `json:"key" yaml:"key"`
	Aliases []string `json:"aliases,omitempty" yaml:"aliases,omitempty"`
	// ValuePattern, unless empty, is an RE2 expression for the whole of each ID. Another value links nothing and keeps no record, and
	// only a literal erasure takes it. It is empty by default, because only the operator knows the form (journal/decisions/value-pattern.md).
	// Set it if the key also holds other values, such as logins beside numbers. Extend adds a further one as an alternative.
	ValuePattern string `json:"value_pattern,omitempty" yaml:"value_pattern,omitempty"`
}

// MarkerKind tells where the value is, relative to the text of a Marker.
type MarkerKind string

// The kinds of Marker.
const (
	// MarkerAfter: the value follows the text, as in "/riders/" and "/riders/r-1".
	MarkerAfter MarkerKind = "after"
	// MarkerPrefix: the value is the token that starts with the text, the text included.
	MarkerPrefix MarkerKind = "prefix"
)

// Marker is a shape in free text that holds a value of Key.
type Marker struct {
	Key  string     `json:"key" yaml:"key"`
	Kind MarkerKind `json:"kind" yaml:"kind"`
	Text string     `json:"text" yaml:"text"`
}

// clusteringKey is the subject key that most erasures name.
const clusteringKey = "user.id"

// DefaultRules returns the rules of a new cluster.
func DefaultRules() Rules { return getDefaultRules().clone() }

var getDefaultRules = sync.OnceValue(func() Rules { return BaseRules().addSynonyms() })

// addSynonyms returns r with each default alias that is not already one of another key.
func (r Rules) addSynonyms() Rules {
	for _, synonyms := range []KeyRule{
		{Key: clusteringKey, Aliases: []string{"usr.id", "user.uuid"}},
		{Key: "user.email", Aliases: []string{"email", "email.address", "usr.email"}},
		{Key: "user.name", Aliases: []string{"usr.name"}},
		{Key: "session.id", Aliases: []string{"session.previous_id"}},
		{Key: "app.installation.id", Aliases: []string{"installation.id"}},
	} {
		for _, alias := range synonyms.Aliases {
			if extended, _, err := r.Extend(Rules{Keys: []KeyRule{{Key: synonyms.Key, Aliases: []string{alias}}}}); err == nil {
				r = extended
			}
		}
	}
	return r
}

// BaseRules returns the keys and aliases that every cluster has. They are part of the format of the ledger.
func BaseRules() Rules {
	return Rules{Keys: []KeyRule{
		{Key: clusteringKey, Aliases: []string{"enduser.id", "user_id", "userId"}},
		{Key: "user.email"},
		{Key: "user.name"},
		{Key: "user.hash"},
		{Key: "enduser.pseudo.id"},
		{Key: "device.id"},
		{Key: "session.id"},
		{Key: "app.installation.id"},
	}}
}

// Extend returns r with what it lacks of addition, and the sorted keys that gained probes or a value
// pattern, or became exempt or another party's: none if nothing is new. Every tombstone that matches a record
// under r does so under extended. An alias that is a key
// of r merges the two keys; one that is an alias of another key is an error.
func (r Rules) Extend(addition Rules) (extended Rules, changedKeys []string, err error) {
	extended = r.clone()
	var changed []string
	addedKeys := slices.Clone(addition.Keys)
	for _, key := range addition.OtherPartyKeys {
		addedKeys = append(addedKeys, KeyRule{Key: key})
	}
	for _, rule := range addedKeys {
		if _, found := extended.resolveKey(rule.Key); !found {
			extended.Keys = append(extended.Keys, KeyRule{Key: rule.Key})
			changed = append(changed, rule.Key)
		}
		if err := checkValuePattern(rule); err != nil {
			return Rules{}, nil, err
		}
		key, _ := extended.resolveKey(rule.Key)
		keyRule := &extended.Keys[extended.findKey(key)]
		if widened := widenValuePattern(keyRule.ValuePattern, rule.ValuePattern); widened != keyRule.ValuePattern && !slices.Contains(extended.listValuePatterns(key), rule.ValuePattern) {
			keyRule.ValuePattern, changed = widened, append(changed, key)
		}
		for _, alias := range rule.Aliases {
			owner, found := extended.resolveKey(alias)
			if found && owner == key {
				continue
			}
			if found && owner != alias {
				return Rules{}, nil, status.Errorf(status.InvalidArgument, "%q is already an alias of subject key %q", alias, owner)
			}
			keyRule.Aliases = append(keyRule.Aliases, alias)
			changed = append(changed, key)
			if err := extended.checkPatternCount(); err != nil {
				return Rules{}, nil, err
			}
		}
		if err := extended.checkPatternCount(); err != nil {
			return Rules{}, nil, err
		}
	}
	for _, marker := range addition.Markers {
		if !slices.Contains(extended.Markers, marker) {
			extended.Markers = append(extended.Markers, marker)
			changed = append(changed, marker.Key)
		}
		if err := extended.checkPatternCount(); err != nil {
			return Rules{}, nil, err
		}
	}
	for _, key := range addition.ExemptKeys {
		if !slices.Contains(extended.ExemptKeys, key) {
			extended.ExemptKeys, changedKeys = append(extended.ExemptKeys, key), append(changedKeys, key)
		}
		if err := extended.checkPatternCount(); err != nil {
			return Rules{}, nil, err
		}
	}
	for _, spelling := range addition.OtherPartyKeys {
		if key, _ := extended.resolveKey(spelling); !slices.Contains(extended.OtherPartyKeys, key) && !slices.Contains(extended.OtherPartyKeys, spelling) {
			extended.OtherPartyKeys, changedKeys = append(extended.OtherPartyKeys, key), append(changedKeys, key)
		}
	}
	if err := cmp.Or(extended.validate(), extended.checkKeyIDs(len(r.Keys))); err != nil {
		return Rules{}, nil, err
	}
	slices.Sort(changed)
	for _, spelling := range slices.Compact(changed) {
		changedKeys = append(changedKeys, extended.listProbedKeys(spelling)...)
	}
	slices.Sort(changedKeys)
	return extended, slices.Compact(changedKeys), nil
}

func (r Rules) clone() Rules {
	clone := Rules{Keys: slices.Clone(r.Keys), Markers: slices.Clone(r.Markers), ExemptKeys: slices.Clone(r.ExemptKeys), Upgrade: r.Upgrade}
	clone.OtherPartyKeys, clone.RematchVersion = slices.Clone(r.OtherPartyKeys), r.RematchVersion
	for index := range clone.Keys {
		clone.Keys[index].Aliases = slices.Clone(clone.Keys[index].Aliases)
	}
	return clone
}

func (r Rules) findKey(key string) int {
	return slices.IndexFunc(r.Keys, func(rule KeyRule) bool { return rule.Key == key })
}

// resolveKey follows aliases from spelling to a key that is no alias. It
// fails for an unknown spelling and for a cycle of aliases.
func (r Rules) resolveKey(spelling string) (string, bool) {
	for range len(r.Keys) + 1 {
		owner := slices.IndexFunc(r.Keys, func(rule KeyRule) bool { return slices.Contains(rule.Aliases, spelling) })
		if owner < 0 {
			return spelling, r.findKey(spelling) >= 0
		}
		spelling = r.Keys[owner].Key
	}
	return "", false
}

// listProbedKeys returns the key that spelling resolves to, then the former keys that were merged into it.
func (r Rules) listProbedKeys(spelling string) []string {
	key, _ := r.resolveKey(spelling)
	keys := []string{key}
	for index := 0; index < len(keys); index++ {
		for _, alias := range r.Keys[r.findKey(keys[index])].Aliases {
			if r.findKey(alias) >= 0 {
				keys = append(keys, alias)
			}
		}
	}
	return keys
}

// matchesWithoutKey reports whether the distinctive values of the subject key match under any other key.
func (r Rules) matchesWithoutKey(key string) bool {
	return !slices.Contains(r.ExemptKeys, key) && CheckKey(key) == nil
}

// listMergedExemptKeys returns the exempt subject keys that have become aliases of a key that matchesWithoutKey.
func (r Rules) listMergedExemptKeys() []string {
	return slices.DeleteFunc(slices.Clone(r.ExemptKeys), func(key string) bool {
		owner, _ := r.resolveKey(key)
		return r.findKey(key) < 0 || CheckKey(key) != nil || !r.matchesWithoutKey(owner)
	})
}

func (r Rules) checkPatternCount() error {
	count := len(r.Keys) + len(r.Markers) + len(r.ExemptKeys)
	for _, rule := range r.Keys {
		count += len(rule.Aliases)
	}
	if count > MaxPatternCount {
		return status.Errorf(status.InvalidArgument, "the rules have more than %d keys, aliases and markers", MaxPatternCount)
	}
	return nil
}

func (r Rules) validate() error {
	if err := r.checkPatternCount(); err != nil {
		return err
	}
	isAlias := map[string]bool{}
	for index, rule := range r.Keys {
		for _, spelling := range append([]string{rule.Key}, rule.Aliases...) {
			if !isValidPattern(spelling) || strings.TrimSpace(spelling) != spelling {
				return status.Errorf(status.InvalidArgument,
					"a subject key or alias must be 1 to %d bytes of printable UTF-8 without surrounding spaces", MaxPatternBytes)
			}
		}
		for _, alias := range rule.Aliases {
			if isAlias[alias] {
				return status.Errorf(status.InvalidArgument, "alias %q is listed twice", alias)
			}
			isAlias[alias] = true
		}
		if err := checkValuePattern(rule); err != nil {
			return err
		}
		if _, found := r.resolveKey(rule.Key); !found || r.findKey(rule.Key) != index {
			return status.Errorf(status.InvalidArgument, "subject key %q is listed twice or is its own alias", rule.Key)
		}
	}
	for index, marker := range r.Markers {
		if _, found := r.resolveKey(marker.Key); !found {
			return status.Errorf(status.InvalidArgument, "the key %q of marker %d is not a subject key", marker.Key, index)
		}
		if marker.Kind != MarkerAfter && marker.Kind != MarkerPrefix {
			return status.Errorf(status.InvalidArgument, "the kind of marker %d is %q, expected %q or %q", index, marker.Kind, MarkerAfter, MarkerPrefix)
		}
		if !isValidPattern(marker.Text) || strings.TrimSpace(marker.Text) == "" {
			return status.Errorf(status.InvalidArgument, "the text of marker %d must be 1 to %d bytes of printable UTF-8", index, MaxPatternBytes)
		}
	}
	for index, key := range r.ExemptKeys {
		if !isValidPattern(key) || key == tokenKey {
			return status.Errorf(status.InvalidArgument, "exempt key %d must be 1 to %d bytes of printable UTF-8, and not %s", index, MaxPatternBytes, tokenKey)
		}
	}
	for index, key := range r.OtherPartyKeys {
		if r.findKey(key) < 0 || key == clusteringKey {
			return status.Errorf(status.InvalidArgument, "other party's key %d must be a subject key, and not %s", index, clusteringKey)
		}
	}
	return nil
}

func isValidPattern(text string) bool {
	return text != "" && len(text) <= MaxPatternBytes && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

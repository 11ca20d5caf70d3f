package subject_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/subject"
)

func newKeyAddition(key string, aliases ...string) subject.Rules {
	return subject.Rules{Keys: []subject.KeyRule{{Key: key, Aliases: aliases}}}
}

func newMarkerAddition(key string, kind subject.MarkerKind, text string) subject.Rules {
	return subject.Rules{Markers: []subject.Marker{{Key: key, Kind: kind, Text: text}}}
}

func TestExtendReportsChangedKeys(t *testing.T) {
	rules := subject.DefaultRules()
	for _, step := range []struct {
		addition subject.Rules
		expected []string
	}{
		{subject.DefaultRules(), nil},
		{newKeyAddition("userId"), nil},
		{newKeyAddition("customer.id", "customerId"), []string{"customer.id"}},
		{newKeyAddition("userId", "uid"), []string{"user.id"}},
		{newKeyAddition("user.id", "customer.id"), []string{"customer.id", "user.id"}},
		{newKeyAddition("customer.id", "customerId"), nil},
		{newMarkerAddition("customerId", subject.MarkerAfter, "/customers/"), []string{"customer.id", "user.id"}},
	} {
		extended, changedKeys, err := rules.Extend(step.addition)
		if err != nil || !slices.Equal(changedKeys, step.expected) {
			t.Fatalf("Extend(%v) changes %q with error %v, expected %q", step.addition, changedKeys, err, step.expected)
		}
		rules = extended
	}
}

func TestExtendRejectsInvalidRules(t *testing.T) {
	var manyAliases []string
	for index := range subject.MaxPatternCount {
		manyAliases = append(manyAliases, fmt.Sprint("alias", index))
	}
	for _, addition := range []subject.Rules{
		newKeyAddition(""), newKeyAddition(" key"), newKeyAddition("a\nb"), newKeyAddition("key", ""),
		newKeyAddition(strings.Repeat("k", subject.MaxPatternBytes+1)), newKeyAddition("key", manyAliases...),
		newKeyAddition("device.id", "userId"), newMarkerAddition("unknown", subject.MarkerAfter, "/a/"),
		newMarkerAddition("user.id", "before", "/a/"), newMarkerAddition("user.id", subject.MarkerPrefix, ""),
	} {
		if _, _, err := subject.DefaultRules().Extend(addition); !status.Is(err, status.InvalidArgument) {
			t.Errorf("Extend(%.40v) returns %v, expected invalid_argument", addition, err)
		}
	}
	cycle := subject.Rules{Keys: []subject.KeyRule{{Key: "a", Aliases: []string{"b"}}, {Key: "b", Aliases: []string{"a"}}}}
	if _, err := subject.NewMatcher([32]byte{}, cycle); err == nil {
		t.Error("NewMatcher accepts a cycle of aliases")
	}
}

func TestMergedKeysMatchBothTombstones(t *testing.T) {
	before := newMatcher(t, newKeyAddition("customer.id", "customerId"))
	after := newMatcher(t, newKeyAddition("customer.id", "customerId"), newKeyAddition("user.id", "customer.id"))
	for _, spelling := range []string{"customer.id", "customerId", "user.id", "userId"} {
		found := findTextSubjects(after, spelling+"=r-1")
		for _, key := range []string{"customer.id", "user.id"} {
			if !slices.Contains(found, digestSubject(t, before, key, "r-1")) {
				t.Errorf("%s=r-1 does not match the earlier tombstone of %s", spelling, key)
			}
		}
		if key, _ := after.ResolveKey(spelling); key != "user.id" {
			t.Errorf("ResolveKey(%q) = %q, expected user.id", spelling, key)
		}
	}
}

func TestRuleChangeOnlyAddsProbes(t *testing.T) {
	spelling := rapid.SampledFrom([]string{"user.id", "userId", "device.id", "a", "ab", "uid", "id", "user", "rider_", "r-"})
	rapid.Check(t, func(t *rapid.T) {
		text := generateText().Draw(t, "text")
		var additions []subject.Rules
		before := newMatcher(t)
		for range 6 {
			addition := newKeyAddition(spelling.Draw(t, "key"), rapid.SliceOfN(spelling, 0, 2).Draw(t, "aliases")...)
			if kind := rapid.SampledFrom([]subject.MarkerKind{"", "", subject.MarkerAfter, subject.MarkerPrefix}).Draw(t, "kind"); kind != "" {
				addition = newMarkerAddition(spelling.Draw(t, "key"), kind, spelling.Draw(t, "marker"))
			}
			rules := before.Rules()
			if _, _, err := rules.Extend(addition); err != nil {
				continue
			}
			if !reflect.DeepEqual(rules, before.Rules()) {
				t.Fatalf("Extend modified its receiver")
			}
			additions = append(additions, addition)
			after := newMatcher(t, additions...)
			found := findTextSubjects(after, text)
			for _, digest := range findTextSubjects(before, text) {
				if !slices.Contains(found, digest) {
					t.Fatalf("%v removed a probe from %q", addition, text)
				}
			}
			if _, changedKeys, err := after.Rules().Extend(addition); err != nil || len(changedKeys) > 0 {
				t.Fatalf("a repeated Extend changes %q with error %v", changedKeys, err)
			}
			before = after
		}
	})
}

package subject_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func addRules(t *testing.T, rules subject.Rules, additions ...subject.Rules) subject.Rules {
	t.Helper()
	for _, addition := range additions {
		resolved, err := rules.ResolveAddition(addition)
		require.NoError(t, err)
		rules, _, err = rules.Extend(resolved)
		require.NoError(t, err)
	}
	return rules
}

func compileRules(t *testing.T, rules subject.Rules) *subject.Matcher {
	t.Helper()
	matcher, err := subject.NewMatcher([32]byte{}, rules)
	require.NoError(t, err)
	return matcher
}

func makePatternAddition(key, valuePattern string, aliases ...string) subject.Rules {
	return subject.Rules{Keys: []subject.KeyRule{{Key: key, ValuePattern: valuePattern, Aliases: aliases}}}
}

func TestKeyMergeNarrowsNoKey(t *testing.T) {
	rider, customer, merge := makePatternAddition("user.id", "[0-9]{8}"), makePatternAddition("customer.id", "C[0-9]{6}"), newKeyAddition("user.id", "customer.id")
	for name, testCase := range map[string]struct {
		additions    []subject.Rules
		acceptsLogin bool
	}{
		"only the alias has a pattern":  {[]subject.Rules{customer, merge}, true},
		"both are in one addition":      {[]subject.Rules{{Keys: slices.Concat(customer.Keys, merge.Keys)}}, true},
		"only the owner has a pattern":  {[]subject.Rules{rider, makePatternAddition("customer.id", ""), merge}, true},
		"both have a pattern":           {[]subject.Rules{rider, customer, merge}, false},
		"the merge declares a pattern":  {[]subject.Rules{customer, makePatternAddition("user.id", "[0-9]{8}", "customer.id")}, false},
		"the pattern follows the merge": {[]subject.Rules{makePatternAddition("customer.id", ""), merge, rider, customer}, false},
	} {
		rules := addRules(t, subject.DefaultRules(), testCase.additions...)
		matcher := compileRules(t, addRules(t, rules, testCase.additions...))
		if !matcher.AcceptsValue("user.id", "48213007") || !matcher.AcceptsValue("user.id", "C123456") || matcher.AcceptsValue("user.id", "ada") != testCase.acceptsLogin {
			t.Errorf("%s: the keys are %v, expected both forms, and a login: %t", name, rules.Keys, testCase.acceptsLogin)
		}
	}
	narrowed := newMatcher(t, customer, merge).Rules()
	for matcherVersion, expected := range map[int]bool{subject.MatcherVersion: false, subject.TraceMatcherVersion: true} {
		if actual := compileRules(t, narrowed.ApplyUpgrade(subject.Upgrade{Version: 1, MatcherVersion: matcherVersion})).AcceptsValue("user.id", "48213007"); actual != expected {
			t.Errorf("after the upgrade to matcher %d, the rider is accepted: %t, expected %t", matcherVersion, actual, expected)
		}
	}
}

func TestMergeOfRulesIsIdempotentAndLosesNoValue(t *testing.T) {
	keys := []string{"user.id", "device.id", "customer.id", "rider.id", "driver.id"}
	valuesByPattern := map[string]string{"[0-9]{8}": "48213007", "(?i)c[0-9]{6}": "C123456", "(?:a)|(?:b)|c": "b", `[)|]x\)|y`: "y", "(?:r-[0-9]+)|q": "r-7"}
	for index := range 3 {
		valuesByPattern[strings.Repeat("z?", 200)+fmt.Sprint("long", index)] = fmt.Sprint("long", index)
	}
	patterns := slices.Sorted(maps.Keys(valuesByPattern))
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		change := func(rules subject.Rules) subject.Rules {
			for range random.IntN(7) {
				key, other := keys[random.IntN(len(keys))], keys[1+random.IntN(len(keys)-1)]
				addition, err := rules.ResolveAddition([]subject.Rules{
					makePatternAddition(key, patterns[random.IntN(len(patterns))]), makePatternAddition(key, patterns[random.IntN(len(patterns))]),
					makePatternAddition(key, "", other), {ExemptKeys: []string{other}}, {OtherPartyKeys: []string{other}},
					{Markers: []subject.Marker{{Key: key, Kind: subject.MarkerAfter, Text: "/" + other + "/"}}},
				}[random.IntN(6)])
				if extended, _, extendError := rules.Extend(addition); err == nil && extendError == nil {
					rules = extended
				}
			}
			return rules
		}
		common := change(subject.DefaultRules())
		current, other := change(common), change(common)
		merged, _ := current.Merge(other)
		for name, repeated := range map[string]subject.Rules{"other": other, "common": common, "current": current, "merged": merged} {
			if again, changedKeys := merged.Merge(repeated); len(changedKeys) > 0 || fmt.Sprint(again) != fmt.Sprint(merged) {
				t.Fatalf("seed %d: merging the %s rules again changes %v: %v becomes %v", seed, name, changedKeys, merged, again)
			}
		}
		matcher := compileRules(t, merged)
		for _, rule := range slices.Concat(current.Keys, other.Keys) {
			for valuePattern, value := range valuesByPattern {
				if strings.Contains(rule.ValuePattern, valuePattern) && !matcher.AcceptsValue(rule.Key, value) {
					t.Fatalf("seed %d: %s no longer accepts %s under %v", seed, rule.Key, value, merged)
				}
			}
		}
	}
}

func TestErasureUnderAnExemptKeyMatchesWithoutItAfterAMerge(t *testing.T) {
	driverKey := subject.Rules{Keys: []subject.KeyRule{{Key: "driver.id"}}, ExemptKeys: []string{"driver.id"}}
	before, merged := newMatcher(t, driverKey), newMatcher(t, driverKey, newKeyAddition("user.id", "driver.id"))
	erased := digestSubject(t, before, "driver.id", "drv-48213007")
	history := subject.History{HasTombstone: func(digest record.SubjectDigest, _ logpos.Sequence) bool { return digest == erased }}
	baseline := history
	baseline.GetInitialVersion = func() int { return 0 }
	for name, matcher := range map[string]*subject.Matcher{
		"merged": merged.WithHistory(history), "added": merged.WithHistory(history).Subtract(before.Rules()), "exempt": before.WithHistory(history), "baseline": merged.WithHistory(baseline),
	} {
		expected := name == "merged" || name == "added"
		if slices.Contains(findTextSubjects(matcher, "paid drv-48213007"), erased) != expected {
			t.Errorf("%s: expected a match without the key: %t", name, expected)
		}
	}
	if digests, err := merged.ListSufficientDigests("user.id", "drv-48213007"); err != nil || !slices.Contains(digests, erased) {
		t.Errorf("ListSufficientDigests() = %v, %v, expected the earlier erasure", digests, err)
	}
}

package subject

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestAdoptedKeysAreProbedUnderTheirNames(t *testing.T) {
	names := []string{"user.id", "customer.id", "courier.id", "holder", "payer", "guest"}
	random := rand.New(rand.NewPCG(1, 2))
	generateRules := func() Rules {
		rules := BaseRules()
		for range random.IntN(5) {
			rule := KeyRule{Key: names[random.IntN(len(names))], Aliases: []string{names[random.IntN(len(names))]}}
			if extended, _, err := rules.Extend(Rules{Keys: []KeyRule{rule}}); err == nil {
				rules = extended
			}
		}
		return rules
	}
	for range 2000 {
		current, other := generateRules(), generateRules()
		adopted, changedKeys := current.AdoptKeys(other)
		require.NoError(t, adopted.validate())
		for _, rule := range current.Keys {
			if !slices.Equal(current.listProbedKeys(rule.Key), adopted.listProbedKeys(rule.Key)) && !slices.Contains(changedKeys, rule.Key) {
				t.Fatalf("changedKeys = %v from %v to %v, expected %s", changedKeys, current.Keys, adopted.Keys, rule.Key)
			}
		}
		if _, changedKeys := adopted.AdoptKeys(other); len(changedKeys) > 0 {
			t.Fatalf("a second adoption of %v changes %v", other.Keys, changedKeys)
		}
		if extended, _, err := adopted.Extend(other); err == nil {
			adopted = extended
		}
		for _, rule := range slices.Concat(current.Keys, other.Keys) {
			if !slices.Contains(adopted.listProbedKeys(rule.Key), rule.Key) {
				t.Fatalf("%v with %v does not probe %s", current.Keys, other.Keys, rule.Key)
			}
		}
	}
}

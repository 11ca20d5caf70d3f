package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestValuePatternMakesALoginNobody(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\nmatching:\n  keys:\n    - key: session.id\n      value_pattern: 's-\\d+'\n"}).Nodes[0]
	addPattern := func(valuePattern string) {
		harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
			return entry.Client.AddRules(ctx, client.Rules{Keys: []client.KeyRule{{Key: "user_id", ValuePattern: valuePattern}}})
		})
	}
	waitUntilErased(t, entry, fileErasure(t, entry, "early-login"))
	addPattern(`\d{8}`)
	harness.WaitUntil(t, "the pattern of the configuration is a rule", func() error {
		if rules := harness.Retry(t, entry.Client.GetRules); !slices.ContainsFunc(rules.Keys, func(rule client.KeyRule) bool { return rule.ValuePattern == `s-\d+` }) {
			return fmt.Errorf("the keys are %v", rules.Keys)
		}
		return nil
	})
	for _, key := range []string{"enduser.id", "session.id"} {
		_, err := entry.Client.FileErasure(t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: key, Value: "ada1815"}}, Literal: true})
		if err == nil || !strings.Contains(err.Error(), "value_pattern") || strings.Contains(err.Error(), "ada1815") {
			t.Errorf("filing a login under %s: %v, expected an error that names value_pattern and not the value", key, err)
		}
	}

	sendTraceLogs(t, entry, "trip", "user.id=48213007", "enduser.id=ada1815", "user.id=48213008")
	sendTraceLogs(t, entry, "login", "enduser.id=bo1906", "Storgata 1")
	waitUntilErased(t, entry, fileErasure(t, entry, "48213007"))
	sendTraceLogs(t, entry, "replay", `user.id="early-login"`, "Storgata 1")
	expectTraceLogCounts(t, entry, map[string]int{"trip": 1, "login": 2, "replay": 0})

	regroupRecords(t, entry)
	addPattern(`[a-z]+\d+`)
	waitUntilErased(t, entry, fileErasure(t, entry, "bo1906"))
	expectTraceLogCounts(t, entry, map[string]int{"trip": 1, "login": 0})
}

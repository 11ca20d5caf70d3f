package test

import (
	"context"
	"fmt"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestRecordsBeforeARuleChangeLinkAndShareTheirTraces(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]string{"segments": "regroup_interval: 0s\n", "shards": "regroup_interval: 200ms\nregroup_delay: 0s\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testRecordsBeforeARuleChange(t, harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n" + config}).Nodes[0], name == "shards")
		})
	}
}

func testRecordsBeforeARuleChange(t *testing.T, entry *harness.Node, isRegrouped bool) {
	const alias = "passenger.number"
	listJobBodies := func(otherRiderCount int, bodies ...string) []string {
		for index := range otherRiderCount {
			bodies = append(bodies, fmt.Sprintf("%s=other-%d", alias, index))
		}
		return append(bodies, "summary")
	}
	expectCounts := func(expectedCounts map[string]int) {
		t.Helper()
		for trace, expectedCount := range expectedCounts {
			if count := countRecords(t, entry, client.SignalLogs, "label", trace); count != expectedCount {
				t.Errorf("trace %q has %d records, expected %d", trace, count, expectedCount)
			}
		}
	}
	retried := map[string][]string{"retry-of-12": listJobBodies(11, alias+"=r-1"), "retry-of-9": listJobBodies(8, alias+"=r-1")}
	retried["retry-of-erased"] = listJobBodies(7, alias+"=r-1 "+alias+"=r-3")
	for trace, bodies := range retried {
		sendTraceLogs(t, entry, trace, bodies...)
	}
	for trace, bodies := range map[string][]string{
		"erased-before": listJobBodies(0, alias+"=r-1"), "erased-after": listJobBodies(0, alias+"=r-2"),
		"job-of-8": listJobBodies(7, alias+"=r-2"), "job-of-9": listJobBodies(8, alias+"=r-2"),
		"late-eighth": listJobBodies(7), "late-ninth": listJobBodies(8), "later-rider": listJobBodies(9),
	} {
		sendTraceLogs(t, entry, trace, bodies...)
	}
	if sendTraceLogs(t, entry, "unrelated", "summary"); isRegrouped {
		regroupRecords(t, entry)
	}
	fileErasure(t, entry, "r-3")
	waitUntilErased(t, entry, fileErasure(t, entry, "r-1"))
	harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
		return entry.Client.AddRules(ctx, client.Rules{Keys: []client.KeyRule{{Key: "user.id", Aliases: []string{alias}}}})
	})
	waitForBackfill(t, entry)
	expectCounts(map[string]int{"erased-before": 0, "retry-of-12": 12, "retry-of-9": 9, "retry-of-erased": 8})

	for trace, bodies := range retried {
		sendTraceLogs(t, entry, trace, bodies...)
	}
	sendTraceLogs(t, entry, "late-eighth", "user.id=r-1")
	sendTraceLogs(t, entry, "late-ninth", "user.id=r-1")
	if sendTraceLogs(t, entry, "later-rider", "user.id=r-2", "second summary"); isRegrouped {
		regroupRecords(t, entry)
	}
	waitUntilErased(t, entry, fileErasure(t, entry, "r-2"))
	expectCounts(map[string]int{
		"retry-of-12": 12, "retry-of-9": 9, "retry-of-erased": 8, "erased-after": 0,
		"job-of-8": 7, "job-of-9": 9, "late-eighth": 7, "late-ninth": 9, "unrelated": 1,
	})
	count := countRecords(t, entry, client.SignalLogs, "label", "later-rider")
	if count < 10 {
		t.Fatalf("the job with a later rider has %d records, expected at least the 10 from before the rule change", count)
	}
	var violation error
	if count != 11 {
		violation = fmt.Errorf("the job with a later rider has %d records, expected 11", count)
	}
	t.Run("later rider", func(t *testing.T) {
		if isRegrouped {
			require.ExpectFailure(t, "a round does not count the values of a trace under a later rule", violation)
		}
		require.NoError(t, violation)
	})
}

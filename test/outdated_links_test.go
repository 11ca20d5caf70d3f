package test

import (
	"fmt"
	"testing"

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
	const alias = laterAlias
	listJobBodies := func(otherRiderCount int, bodies ...string) []string {
		for index := range otherRiderCount {
			bodies = append(bodies, fmt.Sprintf("%s=other-%d", alias, index))
		}
		return append(bodies, "summary")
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
	addLaterAlias(t, entry)
	expectTraceLogCounts(t, entry, map[string]int{"erased-before": 0, "retry-of-12": 12, "retry-of-9": 9, "retry-of-erased": 8})

	for trace, bodies := range retried {
		sendTraceLogs(t, entry, trace, bodies...)
	}
	sendTraceLogs(t, entry, "late-eighth", "user.id=r-1")
	sendTraceLogs(t, entry, "late-ninth", "user.id=r-1")
	if sendTraceLogs(t, entry, "later-rider", "user.id=r-2", "second summary"); isRegrouped {
		regroupRecords(t, entry)
	}
	waitUntilErased(t, entry, fileErasure(t, entry, "r-2"))
	expectTraceLogCounts(t, entry, map[string]int{
		"retry-of-12": 12, "retry-of-9": 9, "retry-of-erased": 8, "erased-after": 0,
		"job-of-8": 7, "job-of-9": 9, "late-eighth": 7, "late-ninth": 9, "later-rider": 11, "unrelated": 1,
	})
}

package test

import (
	"testing"

	"github.com/torvik/tombline/test/harness"
)

func TestErasureRemovesTheVariantsOfAnIDOnlyInItsTraces(t *testing.T) {
	t.Parallel()
	const otherRiderCount = 2
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0]
	bodies := []string{"set user:48213007_profile", "GET /users/48213007-ada-lovelace", "set user:48213008_profile", "user.id=svc-Xk29", "user.id=48213007"}
	sendTraceLogs(t, entry, "regrouped", bodies...)
	regroupRecords(t, entry)
	sendTraceLogs(t, entry, "recent", bodies...)
	sendTraceLogs(t, entry, "unlinked", bodies[:len(bodies)-1]...)
	waitUntilErased(t, entry, fileErasure(t, entry, "48213007"))
	if rejectedCount := sendTraceLogs(t, entry, "later", bodies...); rejectedCount != len(bodies)-otherRiderCount {
		t.Errorf("%d later records are dropped, expected %d", rejectedCount, len(bodies)-otherRiderCount)
	}
	expectTraceLogCounts(t, entry, map[string]int{"regrouped": otherRiderCount, "recent": otherRiderCount, "unlinked": len(bodies) - 1})
}

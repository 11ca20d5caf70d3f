package test

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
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

func TestErasureRemovesATraceWithEightVariantsOfItsRider(t *testing.T) {
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0]
	bodies := []string{"user.id=48213007", "address"}
	for _, suffix := range []string{"profile", "prefs", "cart", "trips", "cards", "flags", "home", "work"} {
		bodies = append(bodies, "GET user:48213007_"+suffix)
	}
	sendTraceLogs(t, entry, "trip", bodies...)
	waitUntilErased(t, entry, fileErasure(t, entry, "48213007"))
	var violation error
	if count := countRecords(t, entry, client.SignalLogs, "label", "trip"); count != 0 {
		violation = fmt.Errorf("the trace has %d records after the completion, expected 0", count)
	}
	require.ExpectFailure(t, "each variant of an ID counts towards a shared trace", violation)
}

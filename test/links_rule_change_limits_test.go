package test

import (
	"context"
	"fmt"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func listOtherRiders(count int) (bodies []string) {
	for index := range count {
		bodies = append(bodies, fmt.Sprint("user.id=", 59990020+index))
	}
	return bodies
}

// eraseAfterValuePattern adds a value pattern, sends bodies and records that name nobody to trace 1, and erases the rider 48213007.
func eraseAfterValuePattern(t *testing.T, entry *harness.Node, bodies ...string) (keptTraceCount int) {
	harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
		return entry.Client.AddRules(ctx, client.Rules{Keys: []client.KeyRule{{Key: "user.id", ValuePattern: "[0-9]{8}"}}})
	})
	waitForBackfill(t, entry)
	sendTraceBodies(t, entry, "trips", 1, append(bodies, "summary", "route", "route")...)
	erasure := harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) {
		return entry.Client.FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "48213007"}}, IdempotencyKey: "rider"})
	})
	waitUntilErased(t, entry, erasure.ID)
	return int(getErasure(t, entry, erasure.ID).KeptSharedTraceCount)
}

func TestValueOutsideALaterPatternIsNoNinthRider(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{}).Nodes[0]
	sendTraceBodies(t, entry, "trips", 1, "enduser.id=ada1815", "user.id=48213007")
	var violation error
	if keptCount := eraseAfterValuePattern(t, entry, listOtherRiders(link.MaxValueCount-1)...); keptCount != 0 {
		violation = fmt.Errorf("kept_shared_trace_count = %d for a trace of %d riders, expected 0", keptCount, link.MaxValueCount)
	}
	require.ExpectFailure(t, "an identity of earlier rules counts towards 8", violation)
}

func TestKeptTraceOfADroppedRecordIsCountedAfterARuleChange(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{}).Nodes[0]
	dropServiceAndWait(t, entry)
	sendTraceBodies(t, entry, droppedService, 1, "user.id=48213007")
	sendTraceBodies(t, entry, "trips", 1, listOtherRiders(link.MaxValueCount+1)...)
	if keptCount := eraseAfterValuePattern(t, entry); keptCount != 1 {
		t.Errorf("kept_shared_trace_count = %d, expected 1", keptCount)
	}
}

package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestNewAliasLinksEarlierNamingRecords(t *testing.T) {
	t.Parallel()
	const alias, rider = "passenger.number", "r-1"
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 300ms\n"}).Nodes[0]
	addAlias := func(name string) {
		rules := harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
			return entry.Client.AddRules(ctx, client.Rules{Keys: []client.KeyRule{{Key: "user.id", Aliases: []string{name}}}})
		})
		harness.WaitUntil(t, "the backfill is done", func() error {
			if current := harness.Retry(t, entry.Client.GetRules); current.BackfilledVersion < rules.Version {
				return fmt.Errorf("backfilled_version = %d, expected %d", current.BackfilledVersion, rules.Version)
			}
			return nil
		})
	}
	eraseRider := func(value string) (linkedSince time.Time) {
		erasureID := fileErasure(t, entry, value)
		waitUntilErased(t, entry, erasureID)
		return *getVerifiedReceipt(t, entry, erasureID, harness.Retry(t, entry.Client.GetReceiptKey)).LinkedSince
	}
	addAlias("traveller.number")
	if linkedSince := eraseRider("r-2"); linkedSince.After(time.Now()) {
		t.Errorf("linked_since = %v after a rule change of an empty cluster, expected a time in the past", linkedSince)
	}

	// The label of the root is the ID of its trace and, under the alias, of its rider.
	sendLabelledTrace(t, entry, "root", alias, rider, "")
	waitForCount(t, entry, client.SignalTraces, alias, rider, 1)
	addAlias(alias)
	sendLabelledTrace(t, entry, "child", "trip.label", rider, "")
	waitForCount(t, entry, client.SignalTraces, "trip.label", rider, 1)
	eraseRider(rider)
	if count := countRecords(t, entry, client.SignalTraces, "trip.label", rider); count != 0 {
		t.Errorf("%d spans of the trace remain, expected 0", count)
	}
}

package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// lostRetryCase repeats the batch of deliverMixedBatch after a loss. An erasure has removed or dropped its first record.
type lostRetryCase struct {
	regroupInterval, linkHorizon time.Duration
	// isDropped files the erasure before the first arrival, and isErasedByOwner once the link rows have expired.
	isDropped, isErasedByOwner bool
	// lossDelay is the time from the erasure to the loss.
	lossDelay time.Duration
	// isHorizonRaised raises the link horizon to its default just before the loss.
	isHorizonRaised bool
	// isPartial loses some pages instead of both storage disks.
	isPartial bool
	// isNamingDropped leaves only a link row of the naming record, so an erasure derives no link from it.
	isNamingDropped bool
	// losesLinksFirst loses the link shards before the erasure.
	losesLinksFirst bool
	// isLostTwice shares the trace after the round of its record, and loses the retry too, before a round has taken it.
	isLostTwice bool
	// restoresTraces is set if the retry must store the records of the other traces.
	restoresTraces bool
}

func (c lostRetryCase) run(i simulator.Injector) {
	if c.isNamingDropped {
		sendDroppedNamingRecord(i)
	} else {
		sendNamingRecord(i)
	}
	if c.isDropped {
		eraseAndWait(i, linkedSubject)
	}
	if deliverMixedBatch(i); c.isErasedByOwner {
		waitForLinkExpiry(i)
	}
	if i.Sleep(5 * time.Second); c.losesLinksFirst {
		loseLinkShards(i)
	} else if c.isLostTwice {
		shareLinkedTrace(i)
	}
	eraseAndWait(i, linkedSubject)
	requireCount(i, linkedCount, 0)
	if i.Sleep(c.lossDelay); c.isHorizonRaised {
		commitDefaultHorizon(i)
	}
	if c.isPartial {
		declarePagesLost(i, datadir.Shards, 20, 50, 70)
	} else {
		replaceAndRecover(i, i.WaitUntilRepaired(), i.ListMachinesWithRole(cluster.RoleStorage))
	}
	if c.isLostTwice {
		loseRetryBeforeItsRound(i)
	}
	for range 2 {
		deliverMixedBatch(i)
		i.Sleep(6 * time.Second)
	}
	requireCount(i, linkedCount, 0)
	withoutTrace := newLargeBatchCount()
	withoutTrace.Filters = append(withoutTrace.Filters, client.Filter{Key: "trace_id", Op: "not_exists"})
	requireCount(i, withoutTrace, largeBatchRowCount/2)
	if c.restoresTraces {
		requireCount(i, newLargeBatchCount(), largeBatchRowCount-1)
	}
}

func sendDroppedNamingRecord(i simulator.Injector) {
	unnamedService := settings.NameDigest(0).String()
	i.WaitForRuleChanges() // Their batches have no service either.
	i.RetryUntilSuccess("the drop", func(ctx context.Context, c *client.Client) error {
		_, err := c.DropService(ctx, client.ServiceDropRequest{Digest: unnamedService})
		return err
	})
	i.Sleep(5 * time.Second)
	sendNamingRecord(i)
	i.RetryUntilSuccess("the end of the drop", func(ctx context.Context, c *client.Client) error {
		_, err := c.LiftServiceDrop(ctx, unnamedService)
		return err
	})
	i.Sleep(3 * time.Second)
}

// shareLinkedTrace adds other riders to the trace of the linked record, once a round has stored its owner.
func shareLinkedTrace(i simulator.Injector) {
	i.Sleep(15 * time.Second)
	var rows []record.Row
	for index := range link.MaxValueCount + 1 {
		rows = append(rows, record.Row{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: 1, Name: fmt.Appendf(nil, "%s=other-rider-%d", linkedSubject.Key, index)})
	}
	deliverLogs(i, rows)
	i.Sleep(5 * time.Second)
}

// loseRetryBeforeItsRound stops the rounds, and loses both storage disks once only they have the retry of the mixed batch.
func loseRetryBeforeItsRound(i simulator.Injector) {
	i.Config.RegroupInterval = 0
	simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))()
	i.WaitUntilRepaired()
	deliverMixedBatch(i)
	i.Sleep(30 * time.Second)
	replaceAndRecover(i, i.WaitUntilRepaired(), i.ListMachinesWithRole(cluster.RoleStorage))
}

func init() {
	const shortHorizon, expiryDelay = 15 * time.Second, time.Minute
	for name, lost := range map[string]lostRetryCase{
		"lost-retry-after-its-link-tombstone":           {linkHorizon: shortHorizon, lossDelay: expiryDelay},
		"lost-retry-after-the-tombstone-of-its-drop":    {linkHorizon: shortHorizon, lossDelay: expiryDelay, isDropped: true},
		"lost-regrouped-retry-after-its-link-tombstone": {regroupInterval: time.Second, linkHorizon: shortHorizon, lossDelay: expiryDelay},
		"lost-regrouped-retry-after-its-link-rows":      {regroupInterval: time.Second, linkHorizon: shortHorizon, isErasedByOwner: true},
		"lost-retry-after-a-raised-horizon":             {linkHorizon: shortHorizon, lossDelay: expiryDelay, isHorizonRaised: true},
		"partly-lost-retry-after-a-raised-horizon":      {regroupInterval: time.Second, linkHorizon: shortHorizon, lossDelay: expiryDelay, isHorizonRaised: true, isPartial: true},
		"lost-retry-after-lost-links":                   {regroupInterval: time.Second, linkHorizon: link.DefaultHorizon, isNamingDropped: true, losesLinksFirst: true, lossDelay: expiryDelay},
		"lost-retry-after-a-second-loss":                {regroupInterval: time.Second, linkHorizon: link.DefaultHorizon, lossDelay: expiryDelay, isLostTwice: true},
		"lost-retry-within-the-horizon":                 {linkHorizon: link.DefaultHorizon, restoresTraces: true},
		"lost-regrouped-retry-within-the-horizon":       {regroupInterval: time.Second, linkHorizon: link.DefaultHorizon, restoresTraces: true},
	} {
		scenarios[name] = simulator.Scenario{
			HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, Run: lost.run,
			Configure: func(c *config.Config) {
				configureShortWindows(c)
				c.Partitions, c.Window, c.RegroupInterval, c.LinkHorizon = 1, 6*time.Second, lost.regroupInterval, lost.linkHorizon
			},
		}
	}
}

func commitDefaultHorizon(i simulator.Injector) {
	i.RetryUntilSuccess("the raise of the link horizon", func(ctx context.Context, c *client.Client) error {
		_, err := c.ChangeSettings(ctx, client.SettingsRequest{LinkHorizon: link.DefaultHorizon.String()})
		return err
	})
}

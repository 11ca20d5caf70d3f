package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// lostBatchCase is a batch that names mentionedSubject, and is lost with both storage replicas before the discovery of an erasure.
type lostBatchCase struct {
	bodies []string
	// aliasedValue, unless empty, is erased before the batch arrives, which mentions it under an alias that is added afterwards.
	aliasedValue string
	// removalDelay decides whether the build or a sweep of the spill removes the naming record.
	removalDelay time.Duration
	// expectedCount is 1 if the erasure must keep a later record of the trace that names nobody.
	expectedCount int64
}

// blockLinks cuts both directions between each of first and each of second.
func blockLinks(i simulator.Injector, first, second []*simulator.Machine) (end func()) {
	var ends []func()
	for _, from := range first {
		for _, to := range second {
			ends = append(ends, i.BlockLink(from.Name, to.Name), i.BlockLink(to.Name, from.Name))
		}
	}
	return simulator.CombineEnds(ends)
}

// run lets the derived link of the spill reach the controllers, and the link row only the two storage disks.
func (c lostBatchCase) run(i simulator.Injector) {
	if c.aliasedValue != "" {
		eraseAndWait(i, inspect.Subject{Key: mentionedSubject.Key, Value: c.aliasedValue})
	}
	i.Sleep(15 * time.Second)
	description, storage := i.WaitUntilRepaired(), i.ListMachinesWithRole(cluster.RoleStorage)
	reconnectControllers := blockLinks(i, storage, i.ListMachinesWithRole(cluster.RoleController))
	reconnectCollectors := blockLinks(i, storage, i.ListMachinesWithRole(cluster.RoleCollector))
	sendLinkedRecordWith(i, c.bodies...)
	if i.Sleep(c.removalDelay); c.aliasedValue != "" {
		addAlias(i, "customer")
	} else {
		simulator.RuleChange{Injector: i}.FileErasure(mentionedSubject)
	}
	i.Sleep(10 * time.Second)
	reconnectCollectors()
	i.Sleep(20 * time.Second)
	replaceAndRecover(i, description, storage, reconnectControllers)
	requireCount(i, linkedCount, 0)
	i.Sleep(10 * time.Second)
	eraseAndWait(i, mentionedSubject)
	sendLinkedRecordWith(i)
	i.Sleep(6 * time.Second)
	requireCount(i, linkedCount, c.expectedCount)
}

// countAfterMentionInLostTrace loses a batch with lostBody. It then stores the linked record
// and a mention, erases the subject of that, and returns how many linked records remain.
func countAfterMentionInLostTrace(i simulator.Injector, lostBody string) (count uint64) {
	i.Sleep(15 * time.Second)
	sendLinkedRecordWith(i, lostBody)
	i.Sleep(30 * time.Second)
	replaceAndRecover(i, i.WaitUntilRepaired(), i.ListMachinesWithRole(cluster.RoleStorage))
	requireCount(i, linkedCount, 0)
	sendLinkedRecordWith(i, mentionBody)
	i.Sleep(6 * time.Second)
	requireCount(i, linkedCount, 1)
	eraseAndWait(i, mentionedSubject)
	i.RetryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, linkedCount)
		if err == nil {
			count = response.Count
		}
		return err
	})
	return count
}

func init() {
	vetoed, job := []string{"user.id=70000001", mentionBody}, []string{"user.id=" + mentionedSubject.Value}
	for index := range link.MaxValueCount {
		job = append(job, fmt.Sprint("user.id=", 70000001+index))
	}
	aliased := []string{vetoed[0], "charged customer_48213008"}
	for name, lost := range map[string]lostBatchCase{
		"lost-veto-of-a-built-spill":          {bodies: vetoed, expectedCount: 1},
		"lost-veto-of-a-swept-spill":          {bodies: vetoed, removalDelay: 10 * time.Second, expectedCount: 1},
		"lost-veto-of-an-alias-in-a-build":    {bodies: aliased, aliasedValue: "48213008", expectedCount: 1},
		"lost-veto-of-an-alias-in-a-backfill": {bodies: aliased, aliasedValue: "48213008", removalDelay: 10 * time.Second, expectedCount: 1},
		"lost-veto-of-a-retained-link":        {bodies: []string{vetoed[0], aliased[1] + " for user_48213007"}, aliasedValue: "48213008", expectedCount: 1},
		"lost-riders-of-a-shared-trace":       {bodies: job, expectedCount: 1},
		"lost-link-row-of-a-lone-mention":     {bodies: []string{mentionBody}},
	} {
		addLostStorageScenario(name, lost.run)
	}

	// The surviving data of these two scenarios has the same records and links.
	addLostStorageScenario("mention-after-a-lost-record", func(i simulator.Injector) {
		if count := countAfterMentionInLostTrace(i, "trip.id=70000001"); count != 0 {
			i.Failf("%d linked records remain, expected 0", count)
		}
	})
	knownIssues["mention-after-a-lost-identity"] = "an identity that is lost with every copy vetoes no mention"
	addLostStorageScenario("mention-after-a-lost-identity", func(i simulator.Injector) {
		if count := countAfterMentionInLostTrace(i, vetoed[0]); count != 1 {
			reportViolation(i, "%d records of the other rider remain, expected 1", count)
		}
	})
}

func addLostStorageScenario(name string, run func(simulator.Injector)) {
	// The workload of the seed 0 changes no rule. A filing after a rule change would wait for storage.
	scenarios[name] = simulator.Scenario{
		HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, Run: run,
		Configure: func(c *config.Config) {
			configureOnePartition(c)
			c.RegroupInterval, c.LinkHorizon = 0, link.DefaultHorizon
		},
	}
}

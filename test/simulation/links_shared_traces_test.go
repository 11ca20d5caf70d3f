package simulation

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

var linkedCount = client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}

func makeJobRow(timestamp uint64, body string) record.Row {
	return record.Row{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: timestamp, Body: protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), body)}
}

// sendJob sends one batch with nine records in riderFormat, the linked record with linkedBody, and a record with otherBody.
func sendJob(i simulator.Injector, riderFormat, linkedBody, otherBody string) {
	rows := []record.Row{makeJobRow(uint64(linkedRecordTime.UnixNano()), linkedBody), makeJobRow(1, otherBody)}
	for index := range link.MaxValueCount + 1 {
		rows = append(rows, makeJobRow(1, fmt.Sprintf(riderFormat, index)))
	}
	deliverLogs(i, rows)
}

// regroupJobBeforeAlias returns once the rows of a job have linkedSubject as their owner, and its link rows have expired.
func regroupJobBeforeAlias(i simulator.Injector) {
	deleteExports(i, i.ListMachines()[0].NewClient())
	sendJob(i, laterAlias+"=other-%d", "summary", linkedSubject.Key+"="+linkedSubject.Value)
	waitForLinkExpiry(i)
	addAlias(i, laterAlias)
}

// eraseOwnerRightAfterAlias does not wait for the backfill, and one copy applies all entries at once.
func eraseOwnerRightAfterAlias(i simulator.Injector) {
	regroupJobBeforeAlias(i)
	storage := i.ListMachinesWithRole(cluster.RoleStorage)
	startFirst := simulator.CutPower(storage[:1])
	erasure := simulator.RuleChange{Injector: i}.FileErasure(linkedSubject)
	startFirst()
	waitForReceipt(i, erasure)
	for index := range storage {
		i.WaitUntilRepaired()
		start := simulator.CutPower(storage[index : index+1])
		requireCount(i, linkedCount, 1)
		start()
	}
}

func eraseOwnerWithoutStorage(i simulator.Injector) {
	regroupJobBeforeAlias(i)
	startStorage := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	var erasure string
	var filing sync.WaitGroup
	filing.Go(func() { erasure = simulator.RuleChange{Injector: i}.FileErasure(linkedSubject) })
	i.Sleep(20 * time.Second)
	startStorage()
	filing.Wait()
	waitForReceipt(i, erasure)
	requireCount(i, linkedCount, 1)
}

// shareTraceDuringRuleChange sends the values of a shared trace, and then its late link,
// while the leader has a rule change that its log gets only at the next cut.
func shareTraceDuringRuleChange(i simulator.Injector) {
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	i.Sleep(2 * i.Config.CutInterval)
	lateTrace{i, 1}.sendChild("start-of-range")
	var change sync.WaitGroup
	defer change.Wait()
	change.Go(func() {
		i.RetryUntilSuccess("the rule change", func(ctx context.Context, c *client.Client) error {
			_, err := c.AddRules(ctx, client.Rules{OtherPartyKeys: []string{"vehicle.id"}})
			return err
		})
	})
	i.Sleep(1500 * time.Millisecond)

	shared := lateTrace{i, 2}
	for index := range 9 {
		shared.requireStatus(http.StatusOK, fmt.Sprint("value-", index), makeNamingRow(fmt.Sprint("other-", index)))
	}
	shared.sendChild("summary")
	shared.sendRoot(http.StatusOK)
	i.Sleep(30 * time.Second)
	shared.requireChildCount(1, 0)
}

func init() {
	addScenario := func(name string, configure func(*config.Config), finish func(simulator.Injector)) {
		scenarios[name] = simulator.Scenario{Configure: configure, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: func(i simulator.Injector) { i.Sleep(time.Second) }, Finish: finish}
	}
	addScenario("owner-before-an-alias", configureShortHorizon, eraseOwnerRightAfterAlias)
	addScenario("owner-before-an-alias-without-storage", configureShortHorizon, eraseOwnerWithoutStorage)
	scenarios["shared-trace-during-rule-change"] = simulator.Scenario{
		Configure: func(c *config.Config) {
			c.Partitions, c.CutInterval, c.SpillQuota, c.LinkHorizon = 1, 8*time.Second, config.Default().SpillQuota, config.Default().LinkHorizon
			c.RegroupInterval = 0
		},
		Run: func(i simulator.Injector) { i.Sleep(time.Second) }, Finish: shareTraceDuringRuleChange,
	}
}

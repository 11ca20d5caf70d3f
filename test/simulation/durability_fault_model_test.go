package simulation

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// requireCountOrReportedLoss is requireCount for the records of batch, without those that a recovery has reported as lost.
func requireCountOrReportedLoss(i simulator.Injector, batch simulator.SentBatch, request client.CountRequest, expected uint64) {
	i.RetryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, request)
		if err != nil || response.Count == expected {
			return err
		}
		description, err := c.GetCluster(ctx)
		if err != nil {
			return err
		}
		recoveries := description.Partitions[0].Recoveries
		if minCount := expected - batch.BoundReportedLoss(recoveries, expected); response.Count < minCount || response.Count > expected {
			i.Failf("count is %d for %+v after the recoveries %+v, expected %d to %d", response.Count, batch, recoveries, minCount, expected)
		}
		return nil
	})
}

func newSeriesCount() (request client.CountRequest) {
	request.Signal, request.Filters = "logs", []client.Filter{{Key: "name", Op: "eq", Value: seriesEventName}}
	return request
}

// countDuringRollback counts while the only replica with an acknowledged batch is down. It may be missing until that returns.
func countDuringRollback(i simulator.Injector) {
	series, startLeader := rollBackWithoutWitnesses(i, 1, 300*time.Millisecond)
	i.Sleep(verify.QueryableDelay)
	i.RetryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, newSeriesCount())
		if err == nil && response.Count > 1 {
			i.Failf("count is %d, expected at most 1", response.Count)
		}
		return err
	})
	startLeader()
	series.checkResent()
}

// countDuringStorageOutage counts an acknowledged batch, which the spill has, while no storage node runs.
func countDuringStorageOutage(i simulator.Injector) {
	i.Sleep(30 * time.Second) // Until storage has records, the spill gives a complete answer.
	i.WaitUntilRepaired()
	restorePower := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	newBatchSeries(i).sendNewBatches(1)
	i.Sleep(verify.QueryableDelay)
	ctx, cancel := context.WithTimeout(i.Ctx, time.Minute)
	defer cancel()
	if response, err := i.ListMachines()[0].NewClient().Count(ctx, newSeriesCount()); !client.HasStatus(err, http.StatusServiceUnavailable) {
		i.Failf("the count without storage returned %+v (%v), expected a 503", response, err)
	}
	partial := newSeriesCount()
	partial.AllowPartial = true
	requireCount(i, partial, 1)
	restorePower()
	requireCount(i, newSeriesCount(), 1)
}

// loseBothLogsOfABatch destroys the two disks that have acknowledged a batch, while the third log is a standby.
func loseBothLogsOfABatch(i simulator.Injector) {
	i.Sleep(8 * time.Second)
	description := i.WaitUntilRepaired()
	batch := simulator.SentBatch{SentAt: time.Now()}
	batch.Position = (&batchSeries{Injector: i, entry: i.ListMachines()[0]}).sendBatch(0).Position
	batch.AcknowledgedAt = time.Now()
	holders := slices.DeleteFunc(i.ListMachinesWithRole(cluster.RoleCollector), func(m *simulator.Machine) bool {
		return !slices.ContainsFunc(i.Disks.ListDurableFiles(m.Disk)[0], func(file simdisk.DurableFile) bool { return bytes.Contains(file.Data, []byte(seriesEventName)) })
	})
	if len(holders) < 2 {
		i.Failf("%d disks hold the acknowledged batch, expected at least 2", len(holders))
		return
	}
	i.ReplaceDisks(description, holders[:2])
	i.RecoverPartitions(2)
	i.Sleep(6 * time.Second)
	requireCountOrReportedLoss(i, batch, newSeriesCount(), 1)
}

// loseLinkShards removes every copy of each link shard, and declares the loss.
func loseLinkShards(i simulator.Injector) {
	holders := i.ListMachinesWithRole(cluster.RoleStorage)
	restorePower := simulator.CutPower(holders)
	for _, holder := range holders {
		removeFiles(i, holder, datadir.Shards+"/*.links.*")
	}
	restorePower()
	i.Sleep(10 * time.Second)
	i.RecoverPartitions(len(holders))
}

// eraseWithoutLinkShards removes every copy of the link between a record and the later one that names its subject.
func eraseWithoutLinkShards(i simulator.Injector) {
	i.WaitUntilRepaired()
	sendLinkedRecord(i)
	i.Sleep(8 * time.Second)
	sendNamingRecord(i)
	i.Sleep(15 * time.Second)
	loseLinkShards(i)
	erasure := simulator.RuleChange{Injector: i}.FileErasure(linkedSubject)
	i.RetryUntilSuccess("the erasure", func(ctx context.Context, c *client.Client) error {
		current, err := c.GetErasure(ctx, erasure)
		if err == nil && current.State != client.ErasureCompleted {
			_, err = i.RecoverPartition(ctx, c, 0)
			return errors.Join(errors.New(current.Reason), err)
		}
		return err
	})
	requireCount(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}, 0)
	i.RecoveredAt = time.Now()
}

func init() {
	configure := func(c *config.Config) {
		configureShortWindows(c)
		c.Partitions, c.Window, c.StandbyRate = 1, time.Hour, 1
	}
	for name, run := range map[string]func(simulator.Injector){
		"lost-logs-of-a-batch": loseBothLogsOfABatch,
		"lost-link-shards":     eraseWithoutLinkShards,
	} {
		scenarios[name] = simulator.Scenario{Configure: configure, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: run}
	}
	scenarios["reads-during-a-rollback"] = simulator.Scenario{Configure: configureOnePartition, HasTwoStorageNodes: true, Run: countDuringRollback}
	// A late link of the other clients would stop the reads with a barrier.
	scenarios["count-during-a-storage-outage"] = simulator.Scenario{
		Configure: configure, ClientDuration: 10 * time.Second, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: countDuringStorageOutage,
	}
}

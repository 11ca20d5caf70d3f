package simulation

import (
	"context"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
)

func (i injector) loseAllLogs() {
	i.replaceDisks(i.waitUntilRepaired(), i.listMachinesWithRole(cluster.RoleCollector))
	i.recoverPartitions(3)
}

// retryAfterLossOfAllLogs destroys every log with the idempotency records and the drop count of batches that storage has.
func (i injector) retryAfterLossOfAllLogs() {
	i.waitUntilRepaired()
	erasure, series := ruleChange{injector: i}.fileErasure(linkedSubject), i.newBatchSeries()
	series.sendSpacedBatches()
	i.sendNamingRecord()
	i.sleep(6 * time.Second)
	// The second new log gets what the first has imported.
	for range 2 {
		i.loseAllLogs()
		series.checkRetries()
		i.sleep(6 * time.Second)
		i.requireCount(newSeriesCount(), seriesBatchCount)
		i.retryUntilSuccess("the drop count", func(ctx context.Context, c *client.Client) error {
			drops, err := c.GetDrops(ctx, erasure)
			if err == nil && drops.DroppedRecordCount != 1 {
				i.failf("the erasure has dropped %d records, expected 1", drops.DroppedRecordCount)
			}
			return err
		})
	}
}

// retryAfterLossOfAllOutcomes also removes the copies of storage, as their expiry or a rebuild of its replicas does.
func (i injector) retryAfterLossOfAllOutcomes() {
	i.waitUntilRepaired()
	series := i.newBatchSeries()
	series.sendNewBatches(1)
	i.sleep(10 * time.Second)
	holders := i.listMachinesWithRole(cluster.RoleStorage)
	restorePower := cutPower(holders)
	for _, holder := range holders {
		names, err := holder.disk.List(dataDirectory + "/" + datadir.Storage)
		if err != nil {
			i.failf("list the storage replicas of %s: %v", holder.name, err)
		}
		for _, name := range names {
			i.removeFiles(holder, datadir.Storage+"/"+name+"/outcomes-*")
		}
	}
	restorePower()
	i.sleep(10 * time.Second)
	i.loseAllLogs()
	series.sendBatch(0)
	i.sleep(6 * time.Second)
	i.expectCount(newSeriesCount(), 1)
}

// retryBesideRebuiltStorage loses all logs after one storage replica was rebuilt without the outcomes. The new log cannot reach the other at first.
func (i injector) retryBesideRebuiltStorage() {
	i.waitUntilRepaired()
	series, storage := i.newBatchSeries(), i.listMachinesWithRole(cluster.RoleStorage)
	series.sendSpacedBatches()
	i.sleep(10 * time.Second)
	i.replaceDisks(i.waitUntilRepaired(), storage[:1])
	i.replaceDisks(i.waitUntilRepaired(), i.listMachinesWithRole(cluster.RoleCollector))
	for _, collector := range i.listMachinesWithRole(cluster.RoleCollector) {
		time.AfterFunc(time.Minute, i.blockLink(collector.name, storage[1].name))
	}
	i.recoverPartitions(3)
	series.checkRetries()
}

func init() {
	for name, run := range map[string]func(injector){
		"retry-beside-rebuilt-storage":                     injector.retryBesideRebuiltStorage,
		"retry-after-the-loss-of-all-logs":                 injector.retryAfterLossOfAllLogs,
		"known-issue-retry-after-the-loss-of-all-outcomes": injector.retryAfterLossOfAllOutcomes,
	} {
		scenarios[name] = scenario{hasDedicatedControllers: true, hasDedicatedCollectors: true, run: run, configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.Window, c.StandbyRate = 1, time.Hour, 1
		}}
	}
}

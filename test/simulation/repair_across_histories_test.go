package simulation

import (
	"context"
	"errors"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
)

// rollBackManyOffsets gives the first holderCount storage nodes a lost history with the batches of write, and batchCount later ones.
// It returns when a new leader runs, with the functions that start those nodes and the old leader.
func (i injector) rollBackManyOffsets(holderCount, batchCount int, write func()) (series *batchSeries, startHolders, startLeader func()) {
	i.sleep(8 * time.Second)
	leader, storage := i.findMachine(i.waitUntilRepaired().Partitions[0].Leader), i.listMachinesWithRole(cluster.RoleStorage)
	series = i.newBatchSeries()
	startOthers := cutPower(storage[holderCount:])
	startLeader = i.rollBackUnnoticed(leader, func() {
		write()
		series.sendNewBatches(batchCount)
		i.sleep(6 * time.Second)
		startHolders = cutPower(storage[:holderCount])
		cutPower(i.listMachinesWithRole(cluster.RoleController))()
	})
	series.sendNewBatches(1)
	startOthers()
	return series, startHolders, startLeader
}

// repairBesideLostHistory damages a segment of the new history under directory, while
// no leader runs, and a storage replica has other records at its offsets.
func (i injector) repairBesideLostHistory(directory string) {
	storage := i.listMachinesWithRole(cluster.RoleStorage)
	series, startHolder, startLeader := i.rollBackManyOffsets(1, 50, func() {})
	collectors := removeMachine(i.listMachinesWithRole(cluster.RoleCollector), i.rollback.leader)
	target, others := storage[1], collectors
	startStorage := func() {}
	if directory == datadir.Log {
		target, others, startStorage = collectors[0], collectors[1:], cutPower(storage[1:])
	}
	i.sendLargeBatch()
	startOthers, startTarget := cutPower(others), cutPower([]*machine{target})
	i.damageLargeSegment(client.Replica{Node: target.name}, directory, 50)
	combineEnds([]func(){startHolder, startTarget})()
	i.sleep(30 * time.Second)
	startOthers()
	// Until storage has it, the large segment must stay on target.
	startHolder = cutPower(storage[:1])
	if i.sleep(15 * time.Second); !i.hasLargeSegment(target, directory) {
		i.failf("%s has replaced its segment with the records of a lost history", target.name)
	}
	combineEnds([]func(){startHolder, startStorage, startLeader})()
	series.checkResent()
	i.requireCount(newLargeBatchCount(), largeBatchRowCount)
}

// repairSegmentOfLostHistory damages one of two storage replicas of a lost history. It must not resend the records that the new one has at those offsets.
func (i injector) repairSegmentOfLostHistory() {
	series, startHolders, startLeader := i.rollBackManyOffsets(2, 1, i.sendLargeBatch)
	series.sendNewBatches(50)
	i.sleep(6 * time.Second)
	damaged := i.listMachinesWithRole(cluster.RoleStorage)[0]
	i.damageLargeSegment(client.Replica{Node: damaged.name}, datadir.Storage, 50)
	combineEnds([]func(){startHolders, startLeader})()
	i.sleep(30 * time.Second)
	erasureID := ruleChange{injector: i}.fileErasure(linkedSubject)
	i.retryUntilSuccess("an erasure", func(ctx context.Context, c *client.Client) error {
		_, err := c.GetReceipt(ctx, erasureID)
		if err != nil {
			_, recoveryErr := i.recoverPartition(ctx, c, 0)
			err = errors.Join(err, recoveryErr)
		}
		return err
	})
	i.sleep(6 * time.Second)
	i.requireCount(newSeriesCount(), int64(len(series.positions)))
	i.requireCount(newLargeBatchCount(), largeBatchRowCount)
}

func init() {
	for name, run := range map[string]func(injector){
		"damaged-storage-beside-a-lost-history": func(i injector) { i.repairBesideLostHistory(datadir.Storage) },
		"damaged-spill-beside-a-lost-history":   func(i injector) { i.repairBesideLostHistory(datadir.Log) },
		"damaged-storage-of-a-lost-history":     injector.repairSegmentOfLostHistory,
	} {
		scenarios[name] = scenario{
			hasDedicatedControllers: true, hasDedicatedCollectors: true, clientDuration: 3 * time.Second, run: run,
			configure: func(c *config.Config) { configureForLargeBatch(c); c.RegroupInterval = 0 },
		}
	}
}

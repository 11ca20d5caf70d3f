package simulation

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
)

// damageOnlySpilledCopy damages the newest spill segment of the leader while storage lacks its
// range and the followers have it only in their Raft logs. No recovery may destroy its rows.
func (i injector) damageOnlySpilledCopy() {
	const pollInterval = 100 * time.Millisecond
	i.sleep(10 * time.Second)
	partition := i.waitUntilRepaired().Partitions[0]
	leader := i.findMachine(partition.Leader)
	waitForSpill := func(isEmpty bool) {
		for i.ctx.Err() == nil && (len(i.listSegmentPaths(leader, datadir.Log)) == 0) != isEmpty {
			i.sleep(pollInterval)
		}
	}
	waitForSpill(true)
	restoreStorage := cutPower(i.listMachinesWithRole(cluster.RoleStorage))
	i.deliverLargeBatch()
	waitForSpill(false)
	for _, replica := range partition.Log {
		if replica.Node == partition.Leader {
			i.damageLargeSegment(replica, datadir.Log, 50)
		}
	}
	restoreStorage()
	i.sleep(time.Second)
	// The count fails, and its read makes the leader detect the corruption.
	ctx, cancel := context.WithTimeout(i.ctx, 2*time.Second)
	_, _ = i.listMachinesWithRole(cluster.RoleQuery)[0].newClient().Count(ctx, newLargeBatchCount())
	cancel()
	for deadline := time.Now().Add(12 * time.Second); i.ctx.Err() == nil && time.Now().Before(deadline); i.sleep(pollInterval) {
		if recovery, err := leader.newClient().RecoverPartition(i.ctx, 0); err == nil {
			// The count shows whether the reported loss is real.
			defer i.failf("the recovery reports %q after damage to one disk, expected a 409", recovery.Description)
			break
		}
	}
	i.requireCount(newLargeBatchCount(), largeBatchRowCount)
	i.isCorruptionExposed = true
}

func init() {
	scenarios["damage-in-the-only-spilled-copy"] = scenario{
		configure: configureForLargeBatch, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: injector.damageOnlySpilledCopy,
	}
}

package simulation

import (
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

// rollBackElections stops the leader, so that the other two logs elect another. It restores
// one of them to its state before that election, copyAge after the batches of the series.
func (i injector) rollBackElections(copyAge time.Duration) {
	i.sleep(8 * time.Second)
	lagging := i.findMachine(i.waitUntilRepaired().Partitions[0].Leader)
	followers := removeMachine(i.listMachinesWithRole(cluster.RoleCollector), lagging)
	intact, restored := followers[0], followers[1]
	series := &batchSeries{injector: i, entry: intact}
	startControllers := cutPower(i.listMachinesWithRole(cluster.RoleController))
	copiedAt := time.Now()
	startIntact := i.rollBackOneWrite([]*machine{restored, lagging}, intact, func() {
		series.sendNewBatches(3)
		i.sleep(copyAge)
	})
	i.rollback = unnoticedRollback{leader: intact, copiedAt: copiedAt, stoppedAt: time.Now()}
	startControllers()
	i.sleep(5 * time.Second)
	i.rollback.startedAt = time.Now()
	startIntact()
	series.checkResent()
}

func init() {
	scenarios["rollback-of-one-election"] = scenario{configure: configureOnePartition, hasTwoStorageNodes: true, run: func(i injector) { i.rollBackElections(time.Second) }}
	scenarios["rollback-of-a-compacted-election"] = scenario{configure: configureOnePartition, hasTwoStorageNodes: true, run: func(i injector) { i.rollBackElections(24 * time.Second) }}
}

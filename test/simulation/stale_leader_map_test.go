package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
)

func init() {
	// A leader that had the seal of a slot in its log, but not the move in its map, refused the batches of that slot.
	scenarios["leader-missed-slot-move"] = scenario{
		configure: configureOnePartition, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: injector.sendToLeaderWithStaleMap,
	}
}

// sendToLeaderWithStaleMap isolates the leader of partition 0 during a slot move, so briefly that it stays the preferred leader.
func (i injector) sendToLeaderWithStaleMap() {
	leaderName, machines := i.waitUntilRepaired().Partitions[0].Leader, i.listMachines()
	leader := machines[slices.IndexFunc(machines, func(m *machine) bool { return m.name == leaderName })]
	series := &batchSeries{injector: i, entry: leader}
	series.sendNewBatches(10)
	endIsolation := i.isolate(leader)
	controllerClient := i.listMachinesWithRole(cluster.RoleController)[0].newClient()
	i.retryUntilSuccess("adding partitions", func(ctx context.Context, _ *client.Client) error { return controllerClient.SetPartitionCount(ctx, 3) })
	i.sleep(2500 * time.Millisecond)
	defer i.holdRoleDown(cluster.RoleController)()
	i.sleep(5 * time.Second)
	endIsolation()
	i.sleep(10 * time.Second)
	series.sendNewBatches(10)
	series.checkRetries()
}

package simulation

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// rollBackOneWrite restores one follower among voters to its state before write,
// and starts it beside the other follower, which has missed write. The leader stays down.
func rollBackOneWrite(i simulator.Injector, voters []*simulator.Machine, leader *simulator.Machine, write func()) (startLeader func()) {
	followers := slices.DeleteFunc(voters, func(m *simulator.Machine) bool { return m == leader })
	restored, startLagging := followers[0], followers[1].HoldDown(simulator.StopKill)
	var backup *simdisk.Disk
	restored.Update(func() { backup = restored.Disk.CrashClone(100, 0) })
	write()
	i.Sleep(i.MaxNetworkLatency)
	startLeader, startRestored := leader.HoldDown(simulator.StopKill), restored.HoldDown(simulator.StopKill)
	i.MarkDestroyed(i.SwapDisk(restored, backup, true))
	startRestored()
	startLagging()
	return startLeader
}

func rollBackOneBatch(i simulator.Injector) {
	i.Sleep(8 * time.Second)
	leader := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader)
	series := &batchSeries{Injector: i, entry: leader}
	startLeader := rollBackOneWrite(i, i.ListMachinesWithRole(cluster.RoleCollector), leader, func() { series.sendNewBatches(1) })
	i.Sleep(12 * time.Second)
	startLeader()
	series.checkRetries()
}

func rollBackOneRuleChange(i simulator.Injector) {
	i.Sleep(8 * time.Second)
	leader := i.FindMachine(i.WaitUntilRepaired().ControllerLeader)
	const key = "rider.alias"
	startLeader := rollBackOneWrite(i, i.ListMachinesWithRole(cluster.RoleController), leader, func() {
		if _, err := leader.NewClient().AddRules(i.Ctx, client.Rules{Keys: []client.KeyRule{{Key: key}}}); err != nil {
			i.Failf("add a rule: %v", err)
		}
	})
	i.Sleep(12 * time.Second)
	startLeader()
	i.RetryUntilSuccess("reading the rules", func(ctx context.Context, c *client.Client) error {
		rules, err := c.GetRules(ctx)
		if err == nil && !slices.ContainsFunc(rules.Keys, func(rule client.KeyRule) bool { return rule.Key == key }) {
			i.Failf("the acknowledged rule for %s is lost", key)
		}
		return err
	})
}

// rollBackWithoutWitnesses restores a copy that lacks batchCount batches, copyAge after the last. The entry of the series is the old leader.
func rollBackWithoutWitnesses(i simulator.Injector, batchCount int, copyAge time.Duration) (series *batchSeries, startLeader func()) {
	i.Sleep(8 * time.Second)
	leader := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader)
	series = &batchSeries{Injector: i, entry: leader}
	startControllers := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))
	startLeader = rollBackUnnoticed(i, leader, func() {
		series.sendNewBatches(batchCount)
		i.Sleep(copyAge)
	})
	startControllers()
	return series, startLeader
}

// repairDivergedLog starts the old leader leaderDelay after its followers.
func repairDivergedLog(i simulator.Injector, leaderDelay time.Duration) {
	series, startLeader := rollBackWithoutWitnesses(i, 3, 300*time.Millisecond)
	i.Sleep(leaderDelay)
	startLeader()
	series.checkResent()
}

// rollBackNewestBatch stops the leader before it has stored that its last batch is committed.
func rollBackNewestBatch(i simulator.Injector) {
	series, startLeader := rollBackWithoutWitnesses(i, 1, 0)
	i.Sleep(simulator.Pick(i.Random, 5*time.Second, 19*time.Second))
	startLeader()
	i.Sleep(15 * time.Second)
	requireCount(i, newSeriesCount(), 1)
	if ack := series.sendBatch(0); !ack.Replayed {
		i.Failf("the retry of the batch is answered with %+v, expected a replay", ack)
	}
}

// restartBeforeResend is rollBackNewestBatch with a kill of the old leader while the new one refuses its overwritten batch.
func restartBeforeResend(i simulator.Injector) {
	series, startLeader := rollBackWithoutWitnesses(i, 1, 0)
	var ends []func()
	for _, m := range removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), series.entry) {
		ends = append(ends, simulator.SetFault(m, &m.Faults.IsLow, true))
	}
	ends = append(ends, simulator.SetFault(series.entry, &series.entry.Faults.IsLow, true))
	i.Sleep(8 * time.Second)
	startLeader()
	i.Sleep(10 * time.Second)
	start := series.entry.HoldDown(simulator.StopKill)
	simulator.CombineEnds(append(ends, start))()
	i.Rollback.StartedAt = time.Now()
	i.Sleep(15 * time.Second)
	requireCount(i, newSeriesCount(), 1)
}

// retryBeforeResend repeats a batch while its only holder is down. It must still be stored once, and keep one answer from then on.
func retryBeforeResend(i simulator.Injector) {
	series, startLeader := rollBackWithoutWitnesses(i, 1, 300*time.Millisecond)
	series.entry = i.ListMachines()[0]
	series.positions[0] = series.sendBatch(0).Position
	startLeader()
	i.Sleep(2 * simulator.MaxResendDuration)
	series.checkResent()
}

// repairReplacedLog starts the old leader after another collector has taken its place.
func repairReplacedLog(i simulator.Injector) {
	series, startLeader := rollBackWithoutWitnesses(i, 3, 300*time.Millisecond)
	i.AddMachine([]cluster.Role{cluster.RoleCollector})
	i.WaitForCluster("the replacement", func(current *client.Cluster) bool {
		active := listLogNodes(current, "active")
		return len(active) == 3 && !slices.Contains(active, series.entry.Name)
	})
	i.Sleep(5 * time.Second)
	startLeader()
	series.checkResent()
}

// checkResent waits for the batches of a diverged log, whose retries must get their first answers.
func (b *batchSeries) checkResent() {
	b.RetryUntilSuccess("the count", func(ctx context.Context, _ *client.Client) error { return b.checkCount(ctx, b.entry) })
	b.checkRetries()
}

func repairDivergedSpill(i simulator.Injector) {
	series, startLeader := rollBackWithoutWitnesses(i, 3, 24*time.Second)
	i.Sleep(5 * time.Second)
	startLeader()
	series.checkResent()
}

// blockResend leaves the other collectors without space until an erasure names the diverged replica.
func blockResend(i simulator.Injector) (series *batchSeries, restoreSpace func()) {
	series, startLeader := rollBackWithoutWitnesses(i, 3, 300*time.Millisecond)
	var ends []func()
	for _, m := range removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), series.entry) {
		ends = append(ends, simulator.SetFault(m, &m.Faults.IsLow, true))
	}
	i.Sleep(8 * time.Second)
	startLeader()
	simulator.RuleChange{Injector: i}.FileErasure(inspect.Subject{Key: "device.id", Value: "d-1"})
	i.Sleep(15 * time.Second)
	i.RetryUntilSuccess("the report of the divergence", func(ctx context.Context, c *client.Client) error {
		var blocked json.RawMessage
		err := c.DoJSON(ctx, http.MethodGet, "/api/v1/erasures?state=blocked", nil, &blocked)
		if err == nil && !bytes.Contains(blocked, []byte(series.entry.Name+" has diverged")) {
			return errors.New("no erasure names the diverged replica")
		}
		return err
	})
	return series, simulator.CombineEnds(ends)
}

// drainDivergedLog follows the workload, because it discards batches. No leader takes them meanwhile.
func drainDivergedLog(i simulator.Injector) {
	series, restoreSpace := blockResend(i)
	defer restoreSpace()
	i.AddMachine([]cluster.Role{cluster.RoleStorage})
	spare := i.AddMachineWithDisk([]cluster.Role{cluster.RoleCollector}, i.Disks.NewDisk(), false)
	defer i.BlockLink(series.entry.Name, spare.Name)()
	id := simulator.FindNodeID(i.WaitUntilRegistered(i.ListMachines()), series.entry.Name)
	i.RetryUntilSuccess("the request to drain", func(ctx context.Context, c *client.Client) error {
		_, err := c.DecommissionNode(ctx, id, client.DecommissionRequest{})
		return err
	})
	i.WaitForDecommission(series.entry)
}

func keepDivergedLog(i simulator.Injector) {
	series, restoreSpace := blockResend(i)
	restoreSpace()
	i.Rollback.StartedAt = time.Now()
	series.checkResent()
}

// rollBackElections stops the leader, so that the other two logs elect another. It restores
// one of them to its state before that election, copyAge after the batches of the series but the last lateBatchCount.
func rollBackElections(i simulator.Injector, copyAge time.Duration, lateBatchCount int) {
	i.Sleep(8 * time.Second)
	lagging := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader)
	followers := removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), lagging)
	intact, restored := followers[0], followers[1]
	series := &batchSeries{Injector: i, entry: intact}
	startControllers := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))
	copiedAt := time.Now()
	startIntact := rollBackOneWrite(i, []*simulator.Machine{restored, lagging}, intact, func() {
		series.sendNewBatches(3)
		i.Sleep(copyAge)
		series.sendNewBatches(lateBatchCount)
	})
	i.Rollback = simulator.UnnoticedRollback{Leader: intact, CopiedAt: copiedAt, StoppedAt: time.Now(), CommittedThrough: readPartitionLog(i, intact).State.Commit}
	startControllers()
	i.Sleep(5 * time.Second)
	i.Rollback.StartedAt = time.Now()
	startIntact()
	series.checkResent()
}

func init() {
	maps.Copy(scenarios, map[string]simulator.Scenario{
		// A follower on a copy from just before a batch elected a replica that lacked the batch too.
		"short-log-rollback": {Configure: configureOnePartition, HasTwoStorageNodes: true, Run: rollBackOneBatch},
		// Likewise in the control group.
		"short-control-rollback": {Configure: configureOnePartition, Run: rollBackOneRuleChange},
		// The old leader stalled for ever, with the only copy of the batch.
		"unwitnessed-rollback": {Configure: configureOnePartition, HasTwoStorageNodes: true, Run: func(i simulator.Injector) { repairDivergedLog(i, 5*time.Second) }},
		// Or it installed a snapshot over that copy.
		"unwitnessed-rollback-and-snapshot": {Configure: configureOnePartition, HasTwoStorageNodes: true, Run: func(i simulator.Injector) { repairDivergedLog(i, 19*time.Second) }},
		// Or it was replaced while it was down, and deleted that copy at its start.
		"unwitnessed-rollback-and-replacement": {Configure: func(c *config.Config) {
			configureOnePartition(c)
			c.RepairDelay = 20 * time.Second
		}, HasTwoStorageNodes: true, Run: repairReplacedLog},
		// Or it had not stored that the batch was committed, and let the new leader overwrite it.
		"rollback-of-the-newest-batch": {Configure: configureOnePartition, HasTwoStorageNodes: true, Run: rollBackNewestBatch},
		// Or it had the overwritten entry only in memory, and restarted before the resend.
		"restart-before-a-resend": {Configure: configureOnePartition, HasTwoStorageNodes: true, ClientDuration: 3 * time.Second, Run: restartBeforeResend},
		"retry-before-a-resend":   {Configure: configureOnePartition, HasTwoStorageNodes: true, Run: retryBeforeResend},
		// Only its spill had the batches, and the only remedy discarded them.
		"long-unwitnessed-rollback": {Configure: configureOnePartition, HasTwoStorageNodes: true, Run: repairDivergedSpill},
		// The leader refuses the batches, so it must keep them.
		"unwitnessed-rollback-and-full-disks": {Configure: configureOnePartition, HasTwoStorageNodes: true, Run: keepDivergedLog},
		"drain-of-a-diverged-log":             {Configure: configureOnePartition, HasTwoStorageNodes: true, Run: func(i simulator.Injector) { i.Sleep(time.Second) }, Finish: drainDivergedLog},
	})
	scenarios["rollback-of-one-election"] = simulator.Scenario{Configure: configureOnePartition, HasTwoStorageNodes: true, Run: func(i simulator.Injector) { rollBackElections(i, time.Second, 0) }}
	// The diverged replica had not stored the commit of its last batch, and resent it as an overwritten one, at a new position.
	scenarios["rollback-of-an-election-and-the-newest-batch"] = simulator.Scenario{Configure: configureOnePartition, HasTwoStorageNodes: true, Run: func(i simulator.Injector) { rollBackElections(i, time.Second, 1) }}
	scenarios["rollback-of-a-compacted-election"] = simulator.Scenario{Configure: configureOnePartition, HasTwoStorageNodes: true, Run: func(i simulator.Injector) { rollBackElections(i, 24*time.Second, 0) }}
}

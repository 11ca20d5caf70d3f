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
)

func init() {
	maps.Copy(scenarios, map[string]scenario{
		// A follower on a copy from just before a batch elected a replica that lacked the batch too.
		"short-log-rollback": {configure: configureOnePartition, hasTwoStorageNodes: true, run: injector.rollBackOneBatch},
		// Likewise in the control group.
		"short-control-rollback": {configure: configureOnePartition, run: injector.rollBackOneRuleChange},
		// The old leader stalled for ever, with the only copy of the batch.
		"unwitnessed-rollback": {configure: configureOnePartition, hasTwoStorageNodes: true, run: func(i injector) { i.repairDivergedLog(5 * time.Second) }},
		// Or it installed a snapshot over that copy.
		"unwitnessed-rollback-and-snapshot": {configure: configureOnePartition, hasTwoStorageNodes: true, run: func(i injector) { i.repairDivergedLog(19 * time.Second) }},
		// Or it was replaced while it was down, and deleted that copy at its start.
		"unwitnessed-rollback-and-replacement": {configure: func(c *config.Config) {
			configureOnePartition(c)
			c.RepairDelay = 20 * time.Second
		}, hasTwoStorageNodes: true, run: injector.repairReplacedLog},
		// Or it had not stored that the batch was committed, and let the new leader overwrite it.
		"rollback-of-the-newest-batch": {configure: configureOnePartition, hasTwoStorageNodes: true, run: injector.rollBackNewestBatch},
		// Or it had the overwritten entry only in memory, and restarted before the resend.
		"restart-before-a-resend":           {configure: configureOnePartition, hasTwoStorageNodes: true, clientDuration: 3 * time.Second, run: injector.restartBeforeResend},
		"known-issue-retry-before-a-resend": {configure: configureOnePartition, hasTwoStorageNodes: true, run: injector.retryBeforeResend},
		// Only its spill had the batches, and the only remedy discarded them.
		"long-unwitnessed-rollback": {configure: configureOnePartition, hasTwoStorageNodes: true, run: injector.repairDivergedSpill},
		// The leader refuses the batches, so it must keep them.
		"unwitnessed-rollback-and-full-disks": {configure: configureOnePartition, hasTwoStorageNodes: true, run: injector.keepDivergedLog},
		"drain-of-a-diverged-log":             {configure: configureOnePartition, hasTwoStorageNodes: true, run: func(i injector) { i.sleep(time.Second) }, finish: injector.drainDivergedLog},
	})
}

// rollBackOneWrite restores one follower among voters to its state before write,
// and starts it beside the other follower, which has missed write. The leader stays down.
func (i injector) rollBackOneWrite(voters []*machine, leader *machine, write func()) (startLeader func()) {
	followers := slices.DeleteFunc(voters, func(m *machine) bool { return m == leader })
	restored, startLagging := followers[0], followers[1].holdDown(stopKill)
	var backup *simdisk.Disk
	restored.update(func() { backup = restored.disk.CrashClone(100, 0) })
	write()
	i.sleep(i.maxNetworkLatency)
	startLeader, startRestored := leader.holdDown(stopKill), restored.holdDown(stopKill)
	i.markDestroyed(i.swapDisk(restored, backup, true))
	startRestored()
	startLagging()
	return startLeader
}

func (i injector) rollBackOneBatch() {
	i.sleep(8 * time.Second)
	leader := i.findMachine(i.waitUntilRepaired().Partitions[0].Leader)
	series := &batchSeries{injector: i, entry: leader}
	startLeader := i.rollBackOneWrite(i.listMachinesWithRole(cluster.RoleCollector), leader, func() { series.sendNewBatches(1) })
	i.sleep(12 * time.Second)
	startLeader()
	series.checkRetries()
}

func (i injector) rollBackOneRuleChange() {
	i.sleep(8 * time.Second)
	leader := i.findMachine(i.waitUntilRepaired().ControllerLeader)
	const key = "rider.alias"
	startLeader := i.rollBackOneWrite(i.listMachinesWithRole(cluster.RoleController), leader, func() {
		if _, err := leader.newClient().AddRules(i.ctx, client.Rules{Keys: []client.KeyRule{{Key: key}}}); err != nil {
			i.failf("add a rule: %v", err)
		}
	})
	i.sleep(12 * time.Second)
	startLeader()
	i.retryUntilSuccess("reading the rules", func(ctx context.Context, c *client.Client) error {
		rules, err := c.GetRules(ctx)
		if err == nil && !slices.ContainsFunc(rules.Keys, func(rule client.KeyRule) bool { return rule.Key == key }) {
			i.failf("the acknowledged rule for %s is lost", key)
		}
		return err
	})
}

// rollBackWithoutWitnesses restores a copy that lacks batchCount batches, copyAge after the last. The entry of the series is the old leader.
func (i injector) rollBackWithoutWitnesses(batchCount int, copyAge time.Duration) (series *batchSeries, startLeader func()) {
	i.sleep(8 * time.Second)
	leader := i.findMachine(i.waitUntilRepaired().Partitions[0].Leader)
	series = &batchSeries{injector: i, entry: leader}
	startControllers := cutPower(i.listMachinesWithRole(cluster.RoleController))
	startLeader = i.rollBackUnnoticed(leader, func() {
		series.sendNewBatches(batchCount)
		i.sleep(copyAge)
	})
	startControllers()
	return series, startLeader
}

// repairDivergedLog starts the old leader leaderDelay after its followers.
func (i injector) repairDivergedLog(leaderDelay time.Duration) {
	series, startLeader := i.rollBackWithoutWitnesses(3, 300*time.Millisecond)
	i.sleep(leaderDelay)
	startLeader()
	series.checkResent()
}

// rollBackNewestBatch stops the leader before it has stored that its last batch is committed.
func (i injector) rollBackNewestBatch() {
	series, startLeader := i.rollBackWithoutWitnesses(1, 0)
	i.sleep(pick(i.random, 5*time.Second, 19*time.Second))
	startLeader()
	i.sleep(15 * time.Second)
	i.requireCount(newSeriesCount(), 1)
	if ack := series.sendBatch(0); !ack.Replayed {
		i.failf("the retry of the batch is answered with %+v, expected a replay", ack)
	}
}

// restartBeforeResend is rollBackNewestBatch with a kill of the old leader while the new one refuses its overwritten batch.
func (i injector) restartBeforeResend() {
	series, startLeader := i.rollBackWithoutWitnesses(1, 0)
	var ends []func()
	for _, m := range removeMachine(i.listMachinesWithRole(cluster.RoleCollector), series.entry) {
		ends = append(ends, setFault(m, &m.faults.isLow, true))
	}
	ends = append(ends, setFault(series.entry, &series.entry.faults.isLow, true))
	i.sleep(8 * time.Second)
	startLeader()
	i.sleep(10 * time.Second)
	start := series.entry.holdDown(stopKill)
	combineEnds(append(ends, start))()
	i.rollback.startedAt = time.Now()
	i.sleep(15 * time.Second)
	i.requireCount(newSeriesCount(), 1)
}

// retryBeforeResend repeats a batch while its only holder is down. It must still be stored once, and keep one answer from then on.
func (i injector) retryBeforeResend() {
	series, startLeader := i.rollBackWithoutWitnesses(1, 300*time.Millisecond)
	series.entry = i.listMachines()[0]
	if ack := series.sendBatch(0); !ack.Replayed || ack.Position != series.positions[0] {
		i.addToTotal(knownIssuePrefix+"the retry gets a new answer", 1)
		series.positions[0] = ack.Position
	}
	startLeader()
	i.sleep(2 * maxResendDuration)
	series.checkResent()
}

// repairReplacedLog starts the old leader after another collector has taken its place.
func (i injector) repairReplacedLog() {
	series, startLeader := i.rollBackWithoutWitnesses(3, 300*time.Millisecond)
	i.addMachine([]cluster.Role{cluster.RoleCollector})
	i.waitForCluster("the replacement", func(current *client.Cluster) bool {
		active := listLogNodes(current, "active")
		return len(active) == 3 && !slices.Contains(active, series.entry.name)
	})
	i.sleep(5 * time.Second)
	startLeader()
	series.checkResent()
}

// checkResent waits for the batches of a diverged log, whose retries must get their first answers.
func (b *batchSeries) checkResent() {
	b.retryUntilSuccess("the count", func(ctx context.Context, _ *client.Client) error { return b.checkCount(ctx, b.entry) })
	b.checkRetries()
}

func (i injector) repairDivergedSpill() {
	series, startLeader := i.rollBackWithoutWitnesses(3, 24*time.Second)
	i.sleep(5 * time.Second)
	startLeader()
	series.checkResent()
}

// blockResend leaves the other collectors without space until an erasure names the diverged replica.
func (i injector) blockResend() (series *batchSeries, restoreSpace func()) {
	series, startLeader := i.rollBackWithoutWitnesses(3, 300*time.Millisecond)
	var ends []func()
	for _, m := range removeMachine(i.listMachinesWithRole(cluster.RoleCollector), series.entry) {
		ends = append(ends, setFault(m, &m.faults.isLow, true))
	}
	i.sleep(8 * time.Second)
	startLeader()
	ruleChange{injector: i}.fileErasure(inspect.Subject{Key: "device.id", Value: "d-1"})
	i.sleep(15 * time.Second)
	i.retryUntilSuccess("the report of the divergence", func(ctx context.Context, c *client.Client) error {
		var blocked json.RawMessage
		err := c.DoJSON(ctx, http.MethodGet, "/api/v1/erasures?state=blocked", nil, &blocked)
		if err == nil && !bytes.Contains(blocked, []byte(series.entry.name+" has diverged")) {
			return errors.New("no erasure names the diverged replica")
		}
		return err
	})
	return series, combineEnds(ends)
}

// drainDivergedLog follows the workload, because it discards batches. No leader takes them meanwhile.
func (i injector) drainDivergedLog() {
	series, restoreSpace := i.blockResend()
	defer restoreSpace()
	i.addMachine([]cluster.Role{cluster.RoleStorage})
	spare := i.addMachineWithDisk([]cluster.Role{cluster.RoleCollector}, i.disks.NewDisk(), false)
	defer i.blockLink(series.entry.name, spare.name)()
	id := findNodeID(i.waitUntilRegistered(i.listMachines()), series.entry.name)
	i.retryUntilSuccess("the request to drain", func(ctx context.Context, c *client.Client) error {
		_, err := c.DecommissionNode(ctx, id, client.DecommissionRequest{})
		return err
	})
	i.waitForDecommission(series.entry)
}

func (i injector) keepDivergedLog() {
	series, restoreSpace := i.blockResend()
	restoreSpace()
	i.rollback.startedAt = time.Now()
	series.checkResent()
}

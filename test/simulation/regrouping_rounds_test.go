package simulation

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

func configureShortHorizon(c *config.Config) {
	configureShortWindows(c)
	c.Partitions, c.Window, c.LinkHorizon = 2, 6*time.Second, 20*time.Second
}

// expireLinksBesideExports runs until link tombstones have expired, and link rows unless an export keeps them.
func expireLinksBesideExports(i simulator.Injector) {
	ctx, cancel := context.WithTimeout(i.Ctx, simulator.FaultDuration)
	defer cancel()
	i.InjectTransientFaults(ctx, simulator.TransientFaults)
	i.WaitForCluster("the expiry of links", func(description *client.Cluster) bool {
		if i.CountSteps(simulator.LinkExpiryStep) == 0 {
			return false
		}
		page, err := i.ListMachines()[0].NewClient().ListExports(i.Ctx, "")
		return slices.ContainsFunc(description.Layout.Windows, func(w client.Window) bool { return w.LinksExpired }) ||
			err == nil && slices.ContainsFunc(page.Exports, func(listed client.Export) bool { return listed.State == client.ExportReady })
	})
	i.Sleep(10 * time.Second)
}

// expireLinksAmongFaults injects faults until link tombstones and link rows have expired. It deletes the exports that keep link rows.
func expireLinksAmongFaults(i simulator.Injector) {
	ctx, cancel := context.WithTimeout(i.Ctx, 2*simulator.FaultDuration)
	var faults sync.WaitGroup
	faults.Go(func() { i.NewInjector(120).InjectTransientFaults(ctx, simulator.TransientFaults) })
	i.WaitForCluster("the expiry of link rows", func(description *client.Cluster) bool {
		deleteExports(i, i.ListMachines()[0].NewClient())
		return i.CountSteps(simulator.LinkExpiryStep) > 0 &&
			slices.ContainsFunc(description.Layout.Windows, func(w client.Window) bool { return w.LinksExpired })
	})
	i.Sleep(10 * time.Second)
	cancel()
	faults.Wait()
}

// deleteExports makes one attempt to end the exports, which keep the links of their rows from expiring.
func deleteExports(i simulator.Injector, c *client.Client) {
	page, err := c.ListExports(i.Ctx, "")
	if err != nil {
		return
	}
	for _, listed := range page.Exports {
		if listed.State == client.ExportReady {
			_, _ = c.DeleteExport(i.Ctx, listed.ID)
		}
	}
}

// waitForRetention follows the workload. Among faults, each record must keep two copies for the
// retention after it was sent, and then leave every query and every disk. So must each link shard once the exports have ended.
func waitForRetention(i simulator.Injector) {
	i.Sleep(i.Config.Retention - 10*time.Second - time.Since(i.Start))
	ctx, cancel := context.WithTimeout(i.Ctx, simulator.FaultDuration)
	defer cancel()
	var faults sync.WaitGroup
	faults.Go(func() { i.InjectTransientFaults(ctx, simulator.TransientFaults) })
	for platform.Sleep(ctx, simulator.CopyCheckInterval) == nil {
		i.CheckTwoCopies(nil)
	}
	faults.Wait()
	i.WaitForCluster("the expiry of all windows", func(description *client.Cluster) bool { return description.Layout.WindowCount == 0 })
	for _, signal := range []string{"traces", "logs", "metrics"} {
		requireCount(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: signal}}}, 0)
	}
	// Only link shards may outlive the retention, and only for an export.
	waitForRemoval(i, func(path string) bool {
		return !strings.Contains(path, "."+layout.LinkShard.String()+".")
	})
	i.WaitForCluster("the expiry of all link shards", func(description *client.Cluster) bool {
		deleteExports(i, i.ListMachines()[0].NewClient())
		return description.Layout.ShardCount == 0
	})
	waitForRemoval(i, func(string) bool { return true })
}

// waitForRemoval waits until no disk has a record, or a segment of a shard for which isExpired is true.
func waitForRemoval(i simulator.Injector, isExpired func(path string) bool) {
	i.RetryUntilSuccess("the removal of expired records", func(context.Context, *client.Client) error {
		i.AuditMutex.Lock()
		defer i.AuditMutex.Unlock()
		for _, audited := range i.CloneIntactDisks() {
			for _, file := range i.Disks.ListDurableFiles(audited.Disk)[0] {
				if simulator.IsRecordPath(file.Path) && len(i.ListRecordIDs(file)) > 0 || simulator.IsShardPath(file.Path) && simulator.IsSegmentPath(file.Path) && isExpired(file.Path) {
					return fmt.Errorf("%s still has %s", audited.Name, file.Path)
				}
			}
		}
		return nil
	})
}

// loseBothShardCopies destroys the disks of the only two storage nodes, which recover must report.
func loseBothShardCopies(i simulator.Injector) {
	waitForWindows(i, 3)
	before := checkLinkLossInReceipt(i, "rider-receipt-0-x", false)
	targets := i.ListMachinesWithRole(cluster.RoleStorage)
	i.ReplaceDisks(i.WaitUntilRepaired(), targets)
	i.RecoverPartitions(len(targets))
	if description := i.WaitUntilRepaired(); description.Layout.LostCount == 0 || len(i.ListLosses(description).ShardPositions) == 0 {
		i.Failf("no shard is reported as lost: %+v", description)
	}
	checkLinkLossInReceipt(i, "rider-receipt-1-x", true)
	if !waitForReceipt(i, before).LinksLostAt.IsZero() {
		i.Failf("the recovery has changed the receipt of %s", before)
	}
	i.Sleep(15 * time.Second)
}

// checkLinkLossInReceipt erases value, and fails unless the receipt has links_lost_at exactly if isExpected.
func checkLinkLossInReceipt(i simulator.Injector, value string, isExpected bool) (erasureID string) {
	erasureID = simulator.RuleChange{Injector: i}.FileErasure(inspect.Subject{Key: verify.SubjectKey, Value: value})
	if lostAt := waitForReceipt(i, erasureID).LinksLostAt; lostAt.IsZero() == isExpected {
		i.Failf("the receipt of %s has links_lost_at %s, expected a loss: %t", erasureID, lostAt, isExpected)
	}
	return erasureID
}

func waitForReceipt(i simulator.Injector, erasureID string) (receipt client.Receipt) {
	i.RetryUntilSuccess("the receipt of "+erasureID, func(ctx context.Context, c *client.Client) error {
		signed, err := c.GetReceipt(ctx, erasureID)
		if err != nil {
			return err
		}
		return json.Unmarshal(signed.Receipt, &receipt)
	})
	return receipt
}

// ingestWhileRoundsFail requires the spill to drain while no attempt can write a run.
func ingestWhileRoundsFail(i simulator.Injector) {
	waitForWindows(i, 1)
	defer i.StallEverywhere(datadir.Shards)()
	for index := range 15 {
		i.Sleep(time.Second)
		timeout := time.AfterFunc(10*time.Second, func() { i.Failf("liveness: batch %d is refused while rounds fail", index) })
		deliverLogs(i, []record.Row{{Signal: record.Logs, Time: uint64(1 + index)}})
		timeout.Stop()
	}
}

// stallScrubs blocks the redo logs of the sources of rounds, and then those of the shards. Nothing
// else waits, so an erasure completes early if one of them is not a consumer (I12).
func stallScrubs(i simulator.Injector) {
	waitForWindows(i, 1)
	for _, m := range i.ListMachines() {
		defer simulator.SetFault(m, &m.Faults.StalledSuffix, "/redo"+platform.TemporarySuffix)()
	}
	for _, directory := range []string{datadir.Storage, datadir.Shards} {
		i.Sleep(8 * time.Second)
		endStall := i.StallEverywhere(directory)
		i.Sleep(15 * time.Second)
		endStall()
	}
}

// injectFaultAtEveryStep covers every variant of every step in StepVariantCount consecutive seeds.
func injectFaultAtEveryStep(i simulator.Injector) {
	for index, step := range append(slices.Clone(simulator.ProtocolSteps), simulator.LinkExpiryStep) {
		ctx, cancel := context.WithTimeout(i.Ctx, simulator.LivenessTimeout)
		duration := simulator.DrawDuration(i.Random, 0, simulator.Pick(i.Random, time.Second, time.Second, 8*time.Second))
		if !i.InjectStepFault(ctx, step, (int(i.Seed)+index)%simulator.StepVariantCount, duration) {
			i.Failf("liveness: no node reaches the step %s", step)
		}
		cancel()
	}
}

func configureLongWindow(c *config.Config) {
	configureShortWindows(c)
	c.Partitions, c.Window, c.RegroupInterval, c.CutInterval = 4, time.Hour, 8*time.Second, time.Second
}

// requireRoundEvents calls inject, and fails unless the count of each of events then rises before the call of its result.
func requireRoundEvents(i simulator.Injector, inject func() (end func()), events ...string) {
	before := i.CountRoundEvents()
	defer inject()()
	for deadline := time.Now().Add(45 * time.Second); len(events) > 0 && i.Ctx.Err() == nil; i.Sleep(500 * time.Millisecond) {
		if time.Now().After(deadline) {
			i.Failf("no round has had the events %v", events)
			return
		}
		counts := i.CountRoundEvents()
		events = slices.DeleteFunc(events, func(event string) bool { return counts[event] > before[event] })
	}
}

// startSteadySender sends logs until the call of stop. The workload of some seeds leaves partitions idle, and rounds without several sources.
func startSteadySender(i simulator.Injector) (stop func()) {
	var sender sync.WaitGroup
	sendCtx, stopSending := context.WithCancel(i.Ctx)
	sender.Go(func() {
		for index := uint64(1); platform.Sleep(sendCtx, 250*time.Millisecond) == nil; index++ {
			rows := make([]record.Row, 6)
			for ordinal := range rows {
				rows[ordinal] = record.Row{Signal: record.Logs, Time: index<<8 + uint64(ordinal)}
			}
			deliverLogs(i, rows)
		}
	})
	return func() {
		stopSending()
		sender.Wait()
	}
}

func waitForStep(i simulator.Injector, step string) {
	ctx, cancel := context.WithTimeout(i.Ctx, simulator.LivenessTimeout)
	defer cancel()
	if !i.WaitForStep(ctx, &simulator.StepTrigger{Step: step, IsFinished: true, Machines: i.ListMachines(), Fire: func(*simulator.Machine) <-chan struct{} { return nil }}) {
		i.Failf("liveness: no node reaches the step %s", step)
	}
}

// waitForIdleRounds returns once no round has started for 2 s, so that the next one overlaps with no predecessor.
func waitForIdleRounds(i simulator.Injector) {
	for hasStarted := true; hasStarted; {
		ctx, cancel := context.WithTimeout(i.Ctx, 2*time.Second)
		hasStarted = i.WaitForStep(ctx, &simulator.StepTrigger{Step: "regroup.prepare", Machines: i.ListMachines(), Fire: func(*simulator.Machine) <-chan struct{} { return nil }})
		cancel()
	}
}

// holdFlushes makes one collector after another respond late to flushes, so that rounds take only the rows that an earlier one follows.
func holdFlushes(i simulator.Injector) {
	defer startSteadySender(i)()
	for range 2 {
		i.Sleep(2 * i.Config.RegroupInterval)
		// The hold starts while the rows of one round arrive, so that a finished flush follows about half of them.
		waitForStep(i, "regroup.describe")
		i.Sleep(i.Config.RegroupInterval * 5 / 8)
		requireRoundEvents(i, func() func() { return i.HoldStep("partition.flush") }, "flush_limited")
	}
}

// startWideRounds returns once the open window has shards on 8 storage nodes. It sends logs until the call of stop.
func startWideRounds(i simulator.Injector) (stop func()) {
	// Each of 8 nodes builds three row shards, so one of them waits behind a build that is held.
	const storageCount, shardCount = 8, 4 * 8
	for len(i.ListMachinesWithRole(cluster.RoleStorage)) < storageCount {
		i.AddMachine([]cluster.Role{cluster.RoleStorage})
	}
	stop = startSteadySender(i)
	i.WaitForCluster("a window on all storage nodes", func(description *client.Cluster) bool {
		open := slices.IndexFunc(description.Layout.Windows, func(w client.Window) bool { return w.Open })
		if open >= 0 && description.Layout.Windows[open].ShardCount < shardCount {
			_ = i.ListMachines()[0].NewClient().RequestCompaction(i.Ctx) // The next call repeats it.
			i.Sleep(i.Config.RegroupInterval)
			return false
		}
		return open >= 0
	})
	return stop
}

// delayAndLoseTasks makes the rounds leave their plans in every way, among the erasures of the workload.
func delayAndLoseTasks(i simulator.Injector) {
	defer startWideRounds(i)()
	// Each fault hits the first task of its kind in a round, which follows the step previous.
	hold := func(previous, step string) func() func() {
		return func() func() {
			waitForStep(i, previous)
			return i.HoldStep(step)
		}
	}
	// These variants hit the start of a step. After a power loss a task is late before it fails.
	const kill, powerLoss = 0, 16
	// A node that returns before the round has found it lost needs no substitute.
	const outageDuration = 10 * time.Second
	stop := func(previous, step string, variant int) func() func() {
		return func() func() {
			// A predecessor that loses the node too cancels the round before it reacts.
			waitForIdleRounds(i)
			waitForStep(i, previous)
			ctx, cancel := context.WithTimeout(i.Ctx, simulator.LivenessTimeout)
			defer cancel()
			if !i.InjectStepFault(ctx, step, variant, outageDuration) {
				i.Failf("liveness: no node reaches the step %s", step)
			}
			return func() { i.WaitUntilRepaired() }
		}
	}
	// A source whose replica moves to a new node fails, and may be the only other builder of the held task.
	i.WaitUntilRepaired()
	waitForIdleRounds(i)
	requireRoundEvents(i, hold("layout.register_round", "regroup.build"), "moved", "duplicated", "overlap")
	requireRoundEvents(i, hold("regroup.prepare", "regroup.split"), "split_stopped")
	// The next round may have only the rows that this source has left.
	i.Sleep(i.Config.RegroupInterval)
	requireRoundEvents(i, hold("regroup.prepare", "regroup.scan"), "source_replaced", "source_omitted")
	requireRoundEvents(i, stop("regroup.prepare", "regroup.traces", kill), "source_replaced", "join_repeated")
	requireRoundEvents(i, stop("regroup.prepare", "regroup.split", powerLoss), "source_omitted")
	requireRoundEvents(i, stop("layout.register_round", "regroup.build", kill), "failed", "substitution")
	endDelay := i.DelayTasks(simulator.Pick(i.Random, i.ListMachinesWithRole(cluster.RoleStorage)...))
	i.Sleep(12 * time.Second)
	endDelay()
	requireRoundEvents(i, stop("layout.register_round", "regroup.collect", simulator.Pick(i.Random, kill, powerLoss)), "substitution")
}

// rollBackAtStepOfSeed covers every step in len(ProtocolSteps)+1 consecutive seeds.
func rollBackAtStepOfSeed(i simulator.Injector) {
	step := append(slices.Clone(simulator.ProtocolSteps), simulator.LinkExpiryStep)[int(i.Seed)%(len(simulator.ProtocolSteps)+1)]
	i.RollBackSelectedDirectory(i.DrawExpendableMachines(), func(candidates []*simulator.Machine, stop func(*simulator.Machine)) {
		if i.SelectAtStep(step, simulator.LivenessTimeout, candidates, stop) {
			i.AddToTotal("rollbacks at the step "+step, 1)
		}
	})
}

func init() {
	scenarios["expiring-link-rows"] = simulator.Scenario{Configure: configureShortHorizon, Run: expireLinksAmongFaults}
	maps.Copy(scenarios, map[string]simulator.Scenario{
		"expiring-links-and-records": {
			Configure: func(c *config.Config) {
				configureShortHorizon(c)
				c.Retention = 4 * time.Minute
			},
			Run: expireLinksBesideExports, Finish: waitForRetention,
		},
		"failing-rounds": {
			Configure: func(c *config.Config) {
				configureShortWindows(c)
				c.SpillQuota = 16 << 10
			},
			Run: ingestWhileRoundsFail,
		},
		"stalled-scrubs": {Configure: configureShortWindows, Run: stallScrubs},
		"lost-shards":    {Configure: configureShortWindows, HasTwoStorageNodes: true, Run: loseBothShardCopies},
	})
	maps.Copy(scenarios, map[string]simulator.Scenario{
		"fault-at-every-step": {Configure: configureShortHorizon, ClientDuration: 10 * time.Minute, Run: injectFaultAtEveryStep, HasLargeClusterRounds: true},
		"slow-and-lost-tasks": {
			Configure: configureLongWindow, ClientDuration: 10 * time.Minute, Run: delayAndLoseTasks, HasLargeClusterRounds: true, HasSmallTasks: true, HasDedicatedControllers: true,
		},
		"slow-flushes": {
			Configure: func(c *config.Config) {
				configureLongWindow(c)
				c.RegroupDelay = c.RegroupInterval
			},
			ClientDuration: 3 * time.Minute, Run: holdFlushes,
		},
		"lost-state-at-a-step": {Configure: configureShortHorizon, HasLargeClusterRounds: true, Run: func(i simulator.Injector) {
			rollBackAtStepOfSeed(i)
			i.LoseDiskAtStep()
			i.RollBackAtStep()
		}},
	})
}

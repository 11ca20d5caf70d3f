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
	c.Partitions, c.Window, c.RegroupInterval = 4, time.Hour, 8*time.Second
}

// delayAndLoseTasks slows one storage node after another, and kills a node in each kind of task, among the
// erasures of the workload. The tests of package regroup provoke each event of a round by itself.
func delayAndLoseTasks(i simulator.Injector) {
	for range 2 {
		i.AddMachine([]cluster.Role{cluster.RoleStorage})
	}
	for _, step := range []string{"regroup.split", "regroup.collect", "regroup.build"} {
		endDelay := i.DelayTasks(simulator.Pick(i.Random, i.ListMachinesWithRole(cluster.RoleStorage)...))
		i.Sleep(12 * time.Second)
		endDelay()
		ctx, cancel := context.WithTimeout(i.Ctx, simulator.LivenessTimeout)
		// The variants below 2 kill the node of the step, or cut its power.
		if !i.InjectStepFault(ctx, step, i.Random.IntN(2), 4*time.Second) {
			i.Failf("liveness: no node reaches the step %s", step)
		}
		cancel()
	}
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
		"slow-and-lost-tasks": {Configure: configureLongWindow, ClientDuration: 10 * time.Minute, Run: delayAndLoseTasks, HasLargeClusterRounds: true},
		"lost-state-at-a-step": {Configure: configureShortHorizon, HasLargeClusterRounds: true, Run: func(i simulator.Injector) {
			rollBackAtStepOfSeed(i)
			i.LoseDiskAtStep()
			i.RollBackAtStep()
		}},
	})
}

package simulation

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// returnRunOfFailedRound stops a holder with the large batch in the run of a round that then fails.
// It returns after both copies of the shard that a later round has written are destroyed.
func returnRunOfFailedRound(i simulator.Injector) {
	for range 2 {
		i.AddMachine([]cluster.Role{cluster.RoleStorage})
	}
	i.WaitUntilRepaired()
	newBatchSeries(i).sendSpacedBatches()
	i.Sleep(10 * time.Second)
	holder := i.ListMachines()[0]
	deliverLargeBatch(i.NewInjector(200))
	startHolder := func() {}
	for isStopped := false; !isStopped && i.Ctx.Err() == nil; {
		release := make(chan struct{})
		driver := blockAtStep(i, simulator.CommitStep, false, release)
		if holders := listLargeSegmentHolders(i, datadir.Shards); len(holders) > 0 {
			holder, isStopped = holders[0], true
			startHolder = holder.HoldDown(simulator.StopKill)
			driver.HoldDown(simulator.StopKill)()
		}
		close(release)
	}
	for range 20 {
		sendLinkedRecord(i)
		i.Sleep(2 * time.Second)
	}
	description := i.WaitForCluster("the nodes", func(*client.Cluster) bool { return true })
	lost := removeMachine(listLargeSegmentHolders(i, datadir.Shards), holder)
	// The holder keeps its copy until it has compared it with the current ones.
	for _, other := range removeMachine(i.ListMachinesWithRole(cluster.RoleStorage), holder) {
		time.AfterFunc(40*time.Second, i.BlockLink(holder.Name, other.Name))
	}
	restorePower, removedDisks := i.RemoveDisks(lost)
	simulator.CombineEnds([]func(){startHolder, restorePower})()
	i.Sleep(10 * time.Second)
	i.AttestDisks(description, lost, removedDisks)
	hasRun := hasLargeSegment(i, holder, datadir.Shards)
	i.RecoverPartitions(2)
	if !hasRun {
		i.Failf("%s has deleted the last copy of the large batch", holder.Name)
	}
	for deadline := time.Now().Add(time.Minute); hasLargeSegment(i, holder, datadir.Shards) && time.Now().Before(deadline); {
		i.Sleep(time.Second)
	}
	i.Sleep(6 * time.Second)
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
	deliverLargeBatch(i.NewInjector(200))
	i.Sleep(6 * time.Second)
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
}

// loseSourcesOfJoiningReplica destroys both storage replicas while a third has copied
// only their first segments. The records of those must survive the recovery and a round.
func loseSourcesOfJoiningReplica(i simulator.Injector) {
	for range 2 {
		i.AddMachine([]cluster.Role{cluster.RoleStorage, cluster.RoleQuery})
	}
	description := i.WaitUntilRepaired()
	endStall := i.StallEverywhere(datadir.Shards)
	i.Sleep(2 * time.Second)
	sendLinkedRecord(i)
	i.Sleep(5 * time.Second)
	sources := i.WaitUntilRepaired().Partitions[0].Storage
	for index := range 60 {
		deliverLogs(i, []record.Row{{Signal: record.Logs, Time: uint64(1 + index)}})
		i.Sleep(i.Config.CutInterval)
	}
	if i.Ctx.Err() != nil {
		return
	}
	lost := []*simulator.Machine{i.FindMachine(sources[0].Node), i.FindMachine(sources[1].Node)}
	var ends []func()
	for _, m := range i.ListMachinesWithRole(cluster.RoleStorage) {
		if !slices.Contains(lost, m) {
			ends = append(ends, simulator.SetFault(m, &m.Faults.MaxSyncDelay, 300*time.Millisecond))
		}
	}
	startFirst := lost[0].HoldDown(simulator.StopKill)
	i.WaitForCluster("a partial copy", func(current *client.Cluster) bool {
		return slices.ContainsFunc(current.Partitions[0].Storage, func(r client.Replica) bool { return r.State == "joining" && r.Offset >= sources[1].Offset })
	})
	restorePower, removedDisks := i.RemoveDisks(lost)
	simulator.CombineEnds(append(ends, startFirst, restorePower, endStall))()
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(len(lost))
	recovered := i.WaitUntilRepaired()
	if !slices.ContainsFunc(recovered.Partitions[0].Recoveries, func(r client.Recovery) bool { return r.LostThrough != nil }) {
		i.Failf("no recovery reports a loss")
	}
	count := client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}
	requireCount(i, count, 1)
	i.WaitForCluster("a round", func(current *client.Cluster) bool {
		return current.Layout.CommittedRound > recovered.Layout.CommittedRound
	})
	requireCount(i, count, 1)
}

// listLargeSegmentHolders returns the machines with the segment of the large batch under directory.
func listLargeSegmentHolders(i simulator.Injector, directory string) []*simulator.Machine {
	return slices.DeleteFunc(i.ListMachinesWithRole(cluster.RoleStorage), func(m *simulator.Machine) bool { return !hasLargeSegment(i, m, directory) })
}

func hasLargeSegment(i simulator.Injector, m *simulator.Machine, directory string) bool {
	return slices.ContainsFunc(i.Disks.ListDurableFiles(m.Disk)[0], func(file simdisk.DurableFile) bool {
		return simulator.IsSegmentPath(file.Path) && strings.HasPrefix(file.Path, simulator.GetDirectoryPath(directory)) && len(file.Data) > 50<<10
	})
}

// damageBesideReplacedCopy damages both current copies of a segment while a node that is down has a third.
func damageBesideReplacedCopy(i simulator.Injector, directory string) {
	deliverLargeBatch(i)
	i.Sleep(20 * time.Second)
	replaced := listLargeSegmentHolders(i, directory)[1]
	start := replaced.HoldDown(simulator.StopKill)
	i.Sleep(i.Config.RepairDelay + 30*time.Second)
	holders := slices.DeleteFunc(listLargeSegmentHolders(i, directory), func(m *simulator.Machine) bool { return m == replaced })
	if len(holders) != 2 {
		i.Failf("%d running nodes hold the segment, expected 2", len(holders))
	}
	for _, holder := range holders {
		damageLargeSegment(i, client.Replica{Node: holder.Name}, directory, 50)
	}
	for range 3 {
		ctx, cancel := context.WithTimeout(i.Ctx, time.Minute)
		c := holders[0].NewClient()
		if _, err := c.Count(ctx, newLargeBatchCount()); err == nil {
			i.Failf("the count succeeds, expected damage in both copies")
		}
		if _, err := c.RecoverPartition(ctx, 0); !client.HasStatus(err, http.StatusConflict) {
			i.Failf("the recovery returns %v, expected a 409", err)
		}
		cancel()
		i.Sleep(5 * time.Second)
	}
	start()
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
	i.IsCorruptionExposed = true
}

// replaceStoppedStorage sends a series, and stops a storage node until its replica is replaced.
func replaceStoppedStorage(i simulator.Injector) (replaced *simulator.Machine, startReplaced func(), description *client.Cluster) {
	newBatchSeries(i).sendSpacedBatches()
	replaced = i.ListMachinesWithRole(cluster.RoleStorage)[0]
	startReplaced = replaced.HoldDown(simulator.StopKill)
	i.AddMachine([]cluster.Role{cluster.RoleStorage})
	return replaced, startReplaced, i.WaitForCluster("the replacement", func(current *client.Cluster) bool {
		return slices.ContainsFunc(current.Partitions[0].Storage, func(replica client.Replica) bool { return replica.State == string(cluster.ReplicaDestroying) })
	})
}

// returnReplacedCopyAfterAttestations starts the node of a replaced replica after both current storage disks are attested.
func returnReplacedCopyAfterAttestations(i simulator.Injector) {
	replaced, startReplaced, description := replaceStoppedStorage(i)
	i.ReplaceDisks(description, removeMachine(i.ListMachinesWithRole(cluster.RoleStorage), replaced))
	i.Sleep(simulator.Pick(i.Random, 0, 30*time.Second))
	startReplaced()
	i.RecoverPartitions(2)
	requireCount(i, newSeriesCount(), seriesBatchCount)
}

// returnReplacedCopyWithoutLeader destroys both current storage disks in an outage of all nodes. The node of the
// replaced replica starts with the controllers, which therefore never see it down without those disks.
func returnReplacedCopyWithoutLeader(i simulator.Injector) {
	replaced, startReplaced, description := replaceStoppedStorage(i)
	startControllers, startCollectors := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController)), simulator.CutPower(i.ListMachinesWithRole(cluster.RoleCollector))
	lost := removeMachine(i.ListMachinesWithRole(cluster.RoleStorage), replaced)
	restorePower, removedDisks := i.RemoveDisks(lost)
	simulator.CombineEnds([]func(){startControllers, startReplaced, restorePower})()
	i.Sleep(20 * time.Second)
	startCollectors()
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(len(lost))
	requireCount(i, newSeriesCount(), seriesBatchCount)
}

// returnReleasedDirectory destroys both current copies of a series while a third is in a directory that is not attested:
// that of a node which has stopped in its drain, or one whose name an empty directory has taken.
func returnReleasedDirectory(i simulator.Injector, isDrained bool) {
	newBatchSeries(i).sendSpacedBatches()
	i.Sleep(20 * time.Second)
	description, released := i.WaitUntilRepaired(), i.ListMachinesWithRole(cluster.RoleStorage)[0]
	lost := removeMachine(i.ListMachinesWithRole(cluster.RoleStorage), released)
	var startReleased func()
	if isDrained {
		spare := i.AddMachineWithDisk([]cluster.Role{cluster.RoleStorage, cluster.RoleQuery}, i.Disks.NewDisk(), false)
		i.WaitUntilRegistered(i.ListMachines())
		requestDrain(i, description, released)
		startReleased, lost = released.HoldDown(simulator.StopKill), append(lost, spare)
	} else {
		start := released.HoldDown(simulator.StopKill)
		volume := i.SwapDisk(released, i.Disks.NewDisk(), false)
		start()
		lost = append(lost, released)
		startReleased = func() {
			defer released.HoldDown(simulator.StopKill)()
			i.ReturnDisk(released, volume)
		}
	}
	i.Sleep(time.Minute)
	running := i.WaitForCluster("the nodes", func(*client.Cluster) bool { return true })
	running.Nodes = slices.DeleteFunc(running.Nodes, func(node client.Node) bool { return node.Replaced })
	restorePower, removedDisks := i.RemoveDisks(lost)
	i.AttestDisks(running, lost, removedDisks)
	i.AddMachine([]cluster.Role{cluster.RoleStorage, cluster.RoleQuery})
	i.Sleep(10 * time.Second)
	if recovery, err := i.RecoverPartition(i.Ctx, i.ListMachines()[0].NewClient(), 0); !client.HasStatus(err, http.StatusConflict) {
		i.Failf("the recovery returns %+v (%v), expected a 409", recovery, err)
	}
	startReleased()
	restorePower()
	i.RecoverPartitions(len(lost))
	requireCount(i, newSeriesCount(), seriesBatchCount)
}

func init() {
	for directory, regroupInterval := range map[string]time.Duration{datadir.Storage: 0, datadir.Shards: time.Second} {
		for name, isDrained := range map[string]bool{"last-copy-in-the-drained-": true, "last-copy-in-the-unmounted-": false} {
			scenarios[name+directory] = simulator.Scenario{
				HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second,
				Run: func(i simulator.Injector) { returnReleasedDirectory(i, isDrained) },
				Configure: func(c *config.Config) {
					configureShortWindows(c)
					c.Partitions, c.Window, c.RegroupInterval, c.RepairDelay = 1, time.Hour, regroupInterval, 8*time.Second
				},
			}
		}
	}
	configure := func(c *config.Config) {
		configureShortWindows(c)
		c.Partitions, c.Window = 2, 15*time.Second
	}
	afterWarmUp := func(run func(simulator.Injector)) func(simulator.Injector) {
		return func(i simulator.Injector) {
			i.Sleep(8 * time.Second)
			run(i)
		}
	}
	scenarios["several-damaged-files"] = simulator.Scenario{Configure: configure, Run: afterWarmUp(simulator.Injector.DamageSeveralFiles)}
	scenarios["several-damaged-files-and-a-lost-disk"] = simulator.Scenario{Configure: configure, Run: afterWarmUp(simulator.Injector.DamageFilesAndLoseDisk)}
	// With the seed 1, the next round usually continues the window of the failed one.
	for name, seed := range map[string]uint64{"last-copy-in-a-failed-round": 1, "last-copy-in-a-failed-round-of-another-window": 3} {
		scenarios[name] = simulator.Scenario{
			Seed: seed, HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, Run: returnRunOfFailedRound,
			Configure: func(c *config.Config) {
				configureShortWindows(c)
				c.Partitions, c.Window, c.RepairDelay = 1, time.Hour, time.Second
			},
		}
	}
	scenarios["lost-sources-of-joining-replica"] = simulator.Scenario{
		Configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.Window = 1, time.Hour
		},
		HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: 4 * time.Minute, Run: loseSourcesOfJoiningReplica,
	}
	scenarios["replaced-copy-returns-after-attestations"] = simulator.Scenario{
		HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, Run: returnReplacedCopyAfterAttestations,
		Configure: func(c *config.Config) { configureOnePartition(c); c.RegroupInterval, c.RepairDelay = 0, 8*time.Second },
	}
	scenarios["replaced-copy-returns-without-a-leader"] = simulator.Scenario{
		HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: returnReplacedCopyWithoutLeader,
		Configure: func(c *config.Config) { configureOnePartition(c); c.RegroupInterval, c.RepairDelay = 0, 8*time.Second },
	}
	for directory, regroupInterval := range map[string]time.Duration{datadir.Storage: 0, datadir.Shards: time.Second} {
		scenarios["replaced-copy-repairs-"+directory] = simulator.Scenario{Run: func(i simulator.Injector) { damageBesideReplacedCopy(i, directory) }, Configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.Window, c.RegroupInterval, c.RepairDelay = 1, 6*time.Second, regroupInterval, 8*time.Second
		}}
	}
}

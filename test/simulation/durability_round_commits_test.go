package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// blockAtStep stops the driver at the next start or end of step, until release is closed.
func blockAtStep(i simulator.Injector, step string, isFinished bool, release <-chan struct{}) (driver *simulator.Machine) {
	i.WaitForStep(i.Ctx, &simulator.StepTrigger{Step: step, IsFinished: isFinished, Machines: i.ListMachines(), Fire: func(m *simulator.Machine) <-chan struct{} {
		driver = m
		return release
	}})
	return driver
}

// readNewestLayout returns the newest layout on the disk of a storage node.
func readNewestLayout(i simulator.Injector) *layout.Layout { return i.ReadNewestLayout() }

// selectSources returns the storage replicas of a partition without whose nodes each open row shard has a holder, or nil.
func selectSources(i simulator.Injector, description *client.Cluster) []client.Replica {
	shards := readNewestLayout(i).FindOpenWindow().Shards[layout.RowShard]
	for _, partition := range description.Partitions {
		survives := func(holder cluster.NodeID) bool {
			return !slices.ContainsFunc(partition.Storage, func(replica client.Replica) bool { return replica.NodeID == holder.String() })
		}
		if !slices.ContainsFunc(shards, func(shard layout.Shard) bool { return !slices.ContainsFunc(shard.Holders, survives) }) {
			return partition.Storage
		}
	}
	return nil
}

// countShardRecords returns the number of the nanoseconds in [start, start+count) that are the time of a record in a shard outside excludedNodes.
func countShardRecords(i simulator.Injector, start time.Time, count uint64, excludedNodes ...string) int {
	isFound := map[uint64]bool{}
	for _, m := range i.ListMachines() {
		for _, file := range i.Disks.ListDurableFiles(m.Disk)[0] {
			if slices.Contains(excludedNodes, m.Name) || !simulator.IsShardPath(file.Path) || !simulator.IsSegmentPath(file.Path) {
				continue
			}
			scratch := new(simdisk.Group).NewDisk()
			if err := errors.Join(platform.WriteFileAtomically(scratch, "/run", file.Data), audit.VisitFile(scratch, "/run", audit.Visitor{Row: func(row *record.Row) {
				if index := row.Time - uint64(start.UnixNano()); index < count {
					isFound[index] = true
				}
			}})); err != nil {
				i.Failf("decode %s: %v", file.Path, err)
			}
		}
	}
	return len(isFound)
}

// lostCommitVariant is a further fault of loseCommitAndSources.
type lostCommitVariant int

const (
	noFurtherFault lostCommitVariant = iota
	// anyRowShardHolders does not wait for a round whose row shards survive.
	anyRowShardHolders
	// lostRuns removes the runs of one surviving holder.
	lostRuns
	// failedSource keeps the disk of one source, whose replica cannot be opened.
	failedSource
)

// selectRedundantHolder returns a holder outside sources whose open shards all have a third holder, or nil.
func selectRedundantHolder(i simulator.Injector, description *client.Cluster, sources []client.Replica) *simulator.Machine {
	for _, node := range description.Nodes {
		isHolder, isRedundant := false, !slices.ContainsFunc(sources, func(replica client.Replica) bool { return replica.NodeID == node.ID })
		for _, shard := range readNewestLayout(i).FindOpenWindow().AllShards() {
			if slices.ContainsFunc(shard.Holders, func(holder cluster.NodeID) bool { return holder.String() == node.ID }) {
				isHolder, isRedundant = true, isRedundant && !slices.ContainsFunc(shard.Holders, func(holder cluster.NodeID) bool {
					return slices.ContainsFunc(sources, func(replica client.Replica) bool { return replica.NodeID == holder.String() })
				})
			}
		}
		if isHolder && isRedundant {
			return i.FindMachine(node.Name)
		}
	}
	return nil
}

// breakStorageReplica replaces the directory of sources[1] with a file.
func breakStorageReplica(i simulator.Injector, description *client.Cluster, sources []client.Replica) {
	partition := slices.IndexFunc(description.Partitions, func(p client.Partition) bool { return &p.Storage[0] == &sources[0] })
	target, directory := i.FindMachine(sources[1].Node), simulator.GetDirectoryPath(datadir.Storage)
	defer target.HoldDown(simulator.StopKill)()
	i.RecordCorruption(target)
	target.Update(func() {
		names, err := target.Disk.List(directory)
		for _, name := range names {
			if strings.HasPrefix(name, fmt.Sprint(partition, "-")) {
				err = errors.Join(err, platform.RemoveDirectory(target.Disk, directory+name), platform.WriteFileAtomically(target.Disk, directory+name, nil))
			}
		}
		if err != nil {
			i.Failf("break the storage replica of %s: %v", target.Name, err)
		}
	})
}

// removeBrokenReplica gives up the result of breakStorageReplica, once a recovery has asked for that.
func removeBrokenReplica(i simulator.Injector, replica client.Replica) {
	var partition uint32
	i.RetryUntilSuccess("the refusal of the recovery", func(ctx context.Context, c *client.Client) error {
		partition = 1 - partition
		if _, err := c.RecoverPartition(ctx, partition); !client.HasStatus(err, http.StatusConflict) || !strings.Contains(err.Error(), "cannot be opened") {
			return fmt.Errorf("the recovery of partition %d returns %w", partition, err)
		}
		return nil
	})
	target := i.FindMachine(replica.Node)
	defer target.HoldDown(simulator.StopKill)()
	removeFiles(i, target, fmt.Sprintf("%s/%d-*", datadir.Storage, partition))
}

// loseCommitAndSources destroys most controllers and both storage replicas of a partition
// when a round has written its runs. Those are then the last copies of its records.
func loseCommitAndSources(i simulator.Injector, variant lostCommitVariant) {
	const batchCount, attemptsPerLayout = 12, 6
	start := time.Date(1980, 1, 1, 0, 0, 0, 0, time.UTC)
	for range 3 {
		i.AddMachine([]cluster.Role{cluster.RoleStorage})
	}
	controllers := i.ListMachinesWithRole(cluster.RoleController)
	var join []string
	for _, m := range controllers {
		join = append(join, m.Name+simulator.PeerPort)
	}
	i.WaitUntilRepaired()
	i.Join.Store(&join)
	i.Sleep(20 * time.Second)
	description := i.WaitUntilRepaired()

	var driver, damaged *simulator.Machine
	var sources []client.Replica
	var isDestroyed chan struct{}
	isCounted := true
	for attempt := 1; sources == nil && i.Ctx.Err() == nil; attempt++ {
		// Link shards keep their holders across windows, which can rule out every redundant holder. A further node changes them.
		if variant == lostRuns && attempt%attemptsPerLayout == 0 {
			i.AddMachine([]cluster.Role{cluster.RoleStorage})
			i.Sleep(20 * time.Second)
			description = i.WaitUntilRepaired()
		}
		isStored := make(chan struct{})
		start, isDestroyed = start.Add(time.Second), make(chan struct{})
		// The driver plans no further round meanwhile, so the one after this usually has all batches.
		blockAtStep(i, "layout.register_round", true, isStored)
		for index := range batchCount {
			deliverLogs(i, []record.Row{{Signal: record.Logs, Time: uint64(start.UnixNano()) + uint64(index)}})
		}
		i.Sleep(5 * time.Second)
		time.AfterFunc(time.Millisecond, func() { close(isStored) })
		blockAtStep(i, simulator.CommitStep, true, isStored)
		driver = blockAtStep(i, simulator.CommitStep, false, isDestroyed)
		if sources = selectSources(i, description); variant == anyRowShardHolders {
			isCounted, sources = sources != nil && &sources[0] == &description.Partitions[0].Storage[0], description.Partitions[0].Storage
		} else if variant == lostRuns {
			if damaged = selectRedundantHolder(i, description, sources); damaged == nil {
				sources = nil
			}
		}
		// The selection has read the open window, which may not be that of the runs.
		var affectedNodes []string
		if sources != nil && damaged != nil {
			affectedNodes = []string{damaged.Name, sources[0].Node, sources[1].Node}
		}
		// A round can end before the segment of one partition.
		if countShardRecords(i, start, batchCount, affectedNodes...) < batchCount {
			sources = nil
		}
		if sources == nil {
			close(isDestroyed)
		}
	}

	survivor := controllers[slices.IndexFunc(controllers, func(m *simulator.Machine) bool { return m != driver })]
	lost := slices.DeleteFunc(controllers, func(m *simulator.Machine) bool { return m == survivor })
	for _, replica := range sources {
		lost = append(lost, i.FindMachine(replica.Node))
	}
	if variant == failedSource && sources != nil {
		breakStorageReplica(i, description, sources)
		lost = lost[:len(lost)-1]
	}
	startSurvivor := survivor.HoldDown(simulator.StopKill)
	restorePower, removedDisks := i.RemoveDisks(lost)
	close(isDestroyed)
	i.RecoverControllers(survivor)
	if damaged != nil {
		startDamaged := damaged.HoldDown(simulator.StopKill)
		removeFiles(i, damaged, fmt.Sprintf("%s/*-%020d-??????????.seg", datadir.Shards, readNewestLayout(i).Attempt))
		startDamaged()
	}
	startSurvivor()
	restorePower()
	i.WaitUntilRegistered(i.ListMachines())
	i.AttestDisks(description, lost, removedDisks)
	if variant == failedSource && sources != nil {
		removeBrokenReplica(i, sources[1])
	}
	i.RecoverPartitions(2)
	if len(i.ListLosses(i.WaitUntilRepaired()).Recoveries) == 0 {
		i.Failf("no recovery reports a loss")
	}
	if !isCounted {
		return
	}
	requireCount(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs", Start: start, End: start.Add(time.Second)}}}, batchCount)
}

// regroupBesideUnconfirmedStorage lets rounds run while the storage replicas of a lost history reach
// the controllers, but no leader. The new batches must not get behind the frontier unread.
func regroupBesideUnconfirmedStorage(i simulator.Injector) {
	series, startStorage, startLeader := rollBackBehindStorage(i, 2)
	series.sendNewBatches(2)
	var reconnects []func()
	for _, storage := range i.ListMachinesWithRole(cluster.RoleStorage) {
		for _, collector := range i.ListMachinesWithRole(cluster.RoleCollector) {
			reconnects = append(reconnects, i.BlockLink(storage.Name, collector.Name))
		}
	}
	startStorage()
	i.Sleep(40 * time.Second)
	simulator.CombineEnds(append(reconnects, startLeader))()
	series.checkResent()
}

func init() {
	for name, variant := range map[string]lostCommitVariant{
		"lost-commit": noFurtherFault, "lost-commit-of-any-holders": anyRowShardHolders, "lost-commit-and-runs": lostRuns, "lost-commit-with-failed-source": failedSource,
	} {
		scenarios[name] = simulator.Scenario{
			Configure: func(c *config.Config) {
				configureShortWindows(c)
				c.Partitions = 2
			},
			HasDedicatedControllers: true, ClientDuration: 4 * time.Minute, Run: func(i simulator.Injector) { loseCommitAndSources(i, variant) },
		}
	}
	scenarios["rounds-beside-unconfirmed-storage"] = simulator.Scenario{
		Configure: func(c *config.Config) {
			configureShortWindows(c)
			configureOnePartition(c)
			c.Window, c.RegroupDelay = time.Hour, 40*time.Second
		},
		HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: 5 * time.Second, Run: regroupBesideUnconfirmedStorage,
	}
}

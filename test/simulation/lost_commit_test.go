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
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// blockAtStep stops the driver at the next start or end of step, until release is closed.
func (i injector) blockAtStep(step string, isFinished bool, release <-chan struct{}) (driver *machine) {
	i.waitForStep(i.ctx, &stepTrigger{step: step, isFinished: isFinished, machines: i.listMachines(), fire: func(m *machine) <-chan struct{} {
		driver = m
		return release
	}})
	return driver
}

// readNewestLayout returns the newest layout on the disk of a storage node.
func (i injector) readNewestLayout() *layout.Layout {
	newest, env := new(layout.Layout), platform.NewSystemEnv()
	for _, m := range i.listMachinesWithRole(cluster.RoleStorage) {
		env.FS = m.disk
		if stored := catalog.OpenFollower(env, strings.TrimSuffix(getDirectoryPath(datadir.Layout), "/")).Layout(); stored.Version > newest.Version {
			newest = stored
		}
	}
	return newest
}

// selectSources returns the storage replicas of a partition without whose nodes each open row shard has a holder, or nil.
func (i injector) selectSources(description *client.Cluster) []client.Replica {
	shards := i.readNewestLayout().FindOpenWindow().Shards[layout.RowShard]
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

// countShardRecords returns the number of the nanoseconds in [start, start+count) that are the time of a record in a shard.
func (i injector) countShardRecords(start time.Time, count uint64) int {
	isFound := map[uint64]bool{}
	for _, m := range i.listMachines() {
		for _, file := range i.disks.ListDurableFiles(m.disk)[0] {
			if !isShardPath(file.Path) || !isSegmentPath(file.Path) {
				continue
			}
			scratch := new(simdisk.Group).NewDisk()
			if err := errors.Join(platform.WriteFileAtomically(scratch, "/run", file.Data), segment.AuditFile(scratch, "/run", segment.AuditVisitor{Row: func(row *record.Row) {
				if index := row.Time - uint64(start.UnixNano()); index < count {
					isFound[index] = true
				}
			}})); err != nil {
				i.failf("decode %s: %v", file.Path, err)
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
func (i injector) selectRedundantHolder(description *client.Cluster, sources []client.Replica) *machine {
	for _, node := range description.Nodes {
		isHolder, isRedundant := false, !slices.ContainsFunc(sources, func(replica client.Replica) bool { return replica.NodeID == node.ID })
		for _, shard := range i.readNewestLayout().FindOpenWindow().AllShards() {
			if slices.ContainsFunc(shard.Holders, func(holder cluster.NodeID) bool { return holder.String() == node.ID }) {
				isHolder, isRedundant = true, isRedundant && !slices.ContainsFunc(shard.Holders, func(holder cluster.NodeID) bool {
					return slices.ContainsFunc(sources, func(replica client.Replica) bool { return replica.NodeID == holder.String() })
				})
			}
		}
		if isHolder && isRedundant {
			return i.findMachine(node.Name)
		}
	}
	return nil
}

// breakStorageReplica replaces the directory of sources[1] with a file.
func (i injector) breakStorageReplica(description *client.Cluster, sources []client.Replica) {
	partition := slices.IndexFunc(description.Partitions, func(p client.Partition) bool { return &p.Storage[0] == &sources[0] })
	target, directory := i.findMachine(sources[1].Node), getDirectoryPath(datadir.Storage)
	defer target.holdDown(stopKill)()
	i.noteCorruption(target)
	target.update(func() {
		names, err := target.disk.List(directory)
		for _, name := range names {
			if strings.HasPrefix(name, fmt.Sprint(partition, "-")) {
				err = errors.Join(err, platform.RemoveDirectory(target.disk, directory+name), platform.WriteFileAtomically(target.disk, directory+name, nil))
			}
		}
		if err != nil {
			i.failf("break the storage replica of %s: %v", target.name, err)
		}
	})
}

// removeBrokenReplica gives up the result of breakStorageReplica, once a recovery has asked for that.
func (i injector) removeBrokenReplica(replica client.Replica) {
	var partition uint32
	i.retryUntilSuccess("the refusal of the recovery", func(ctx context.Context, c *client.Client) error {
		partition = 1 - partition
		if _, err := c.RecoverPartition(ctx, partition); !client.HasStatus(err, http.StatusConflict) || !strings.Contains(err.Error(), "cannot be opened") {
			return fmt.Errorf("the recovery of partition %d returns %w", partition, err)
		}
		return nil
	})
	target := i.findMachine(replica.Node)
	defer target.holdDown(stopKill)()
	i.removeFiles(target, fmt.Sprintf("%s/%d-*", datadir.Storage, partition))
}

// loseCommitAndSources destroys most controllers and both storage replicas of a partition
// when a round has written its runs. Those are then the last copies of its records.
func (i injector) loseCommitAndSources(variant lostCommitVariant) {
	const batchCount = 12
	start := time.Date(1980, 1, 1, 0, 0, 0, 0, time.UTC)
	for range 3 {
		i.addMachine([]cluster.Role{cluster.RoleStorage})
	}
	controllers := i.listMachinesWithRole(cluster.RoleController)
	var join []string
	for _, m := range controllers {
		join = append(join, m.name+peerPort)
	}
	i.waitUntilRepaired()
	i.join.Store(&join)
	i.sleep(20 * time.Second)
	description := i.waitUntilRepaired()

	var driver, damaged *machine
	var sources []client.Replica
	var isDestroyed chan struct{}
	isCounted := true
	for sources == nil && i.ctx.Err() == nil {
		isStored := make(chan struct{})
		start, isDestroyed = start.Add(time.Second), make(chan struct{})
		// The driver plans no further round meanwhile, so the one after this usually has all batches.
		i.blockAtStep("layout.register_round", true, isStored)
		for index := range batchCount {
			i.deliverLogs([]record.Row{{Signal: record.Logs, Time: uint64(start.UnixNano()) + uint64(index)}})
		}
		i.sleep(5 * time.Second)
		time.AfterFunc(time.Millisecond, func() { close(isStored) })
		i.blockAtStep(commitStep, true, isStored)
		driver = i.blockAtStep(commitStep, false, isDestroyed)
		if sources = i.selectSources(description); variant == anyRowShardHolders {
			isCounted, sources = sources != nil && &sources[0] == &description.Partitions[0].Storage[0], description.Partitions[0].Storage
		} else if variant == lostRuns {
			if damaged = i.selectRedundantHolder(description, sources); damaged == nil {
				sources = nil
			}
		}
		// A round can end before the segment of one partition.
		if i.countShardRecords(start, batchCount) < batchCount {
			sources = nil
		}
		if sources == nil {
			close(isDestroyed)
		}
	}

	survivor := controllers[slices.IndexFunc(controllers, func(m *machine) bool { return m != driver })]
	lost := slices.DeleteFunc(controllers, func(m *machine) bool { return m == survivor })
	for _, replica := range sources {
		lost = append(lost, i.findMachine(replica.Node))
	}
	if variant == failedSource && sources != nil {
		i.breakStorageReplica(description, sources)
		lost = lost[:len(lost)-1]
	}
	startSurvivor := survivor.holdDown(stopKill)
	restorePower, removedDisks := i.removeDisks(lost)
	close(isDestroyed)
	i.recoverControllers(survivor)
	if damaged != nil {
		startDamaged := damaged.holdDown(stopKill)
		i.removeFiles(damaged, fmt.Sprintf("%s/*-%020d-??????????.seg", datadir.Shards, i.readNewestLayout().Attempt))
		startDamaged()
	}
	startSurvivor()
	restorePower()
	i.waitUntilRegistered(i.listMachines())
	i.attestDisks(description, lost, removedDisks)
	if variant == failedSource && sources != nil {
		i.removeBrokenReplica(sources[1])
	}
	i.recoverPartitions(2)
	if len(i.listLosses(i.waitUntilRepaired()).recoveries) == 0 {
		i.failf("no recovery reports a loss")
	}
	if !isCounted {
		return
	}
	i.requireCount(client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs", Start: start, End: start.Add(time.Second)}}}, batchCount)
}

func init() {
	for name, variant := range map[string]lostCommitVariant{
		"lost-commit": noFurtherFault, "lost-commit-of-any-holders": anyRowShardHolders, "lost-commit-and-runs": lostRuns, "lost-commit-with-failed-source": failedSource,
	} {
		scenarios[name] = scenario{
			configure: func(c *config.Config) {
				configureShortWindows(c)
				c.Partitions = 2
			},
			hasDedicatedControllers: true, clientDuration: 4 * time.Minute, run: func(i injector) { i.loseCommitAndSources(variant) },
		}
	}
}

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
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// listLargeSegmentHolders returns the machines with the segment of the large batch under directory.
func (i injector) listLargeSegmentHolders(directory string) []*machine {
	return slices.DeleteFunc(i.listMachinesWithRole(cluster.RoleStorage), func(m *machine) bool { return !i.hasLargeSegment(m, directory) })
}

func (i injector) hasLargeSegment(m *machine, directory string) bool {
	return slices.ContainsFunc(i.disks.ListDurableFiles(m.disk)[0], func(file simdisk.DurableFile) bool {
		return isSegmentPath(file.Path) && strings.HasPrefix(file.Path, getDirectoryPath(directory)) && len(file.Data) > 50<<10
	})
}

// damageBesideReplacedCopy damages both current copies of a segment while a node that is down has a third.
func (i injector) damageBesideReplacedCopy(directory string) {
	i.deliverLargeBatch()
	i.sleep(20 * time.Second)
	replaced := i.listLargeSegmentHolders(directory)[1]
	start := replaced.holdDown(stopKill)
	i.sleep(i.config.RepairDelay + 30*time.Second)
	holders := slices.DeleteFunc(i.listLargeSegmentHolders(directory), func(m *machine) bool { return m == replaced })
	if len(holders) != 2 {
		i.failf("%d running nodes hold the segment, expected 2", len(holders))
	}
	for _, holder := range holders {
		i.damageLargeSegment(client.Replica{Node: holder.name}, directory, 50)
	}
	for range 3 {
		ctx, cancel := context.WithTimeout(i.ctx, time.Minute)
		c := holders[0].newClient()
		if _, err := c.Count(ctx, newLargeBatchCount()); err == nil {
			i.failf("the count succeeds, expected damage in both copies")
		}
		if _, err := c.RecoverPartition(ctx, 0); !client.HasStatus(err, http.StatusConflict) {
			i.failf("the recovery returns %v, expected a 409", err)
		}
		cancel()
		i.sleep(5 * time.Second)
	}
	start()
	i.requireCount(newLargeBatchCount(), largeBatchRowCount)
	i.isCorruptionExposed = true
}

// replaceStoppedStorage sends a series, and stops a storage node until its replica is replaced.
func (i injector) replaceStoppedStorage() (replaced *machine, startReplaced func(), description *client.Cluster) {
	i.newBatchSeries().sendSpacedBatches()
	replaced = i.listMachinesWithRole(cluster.RoleStorage)[0]
	startReplaced = replaced.holdDown(stopKill)
	i.addMachine([]cluster.Role{cluster.RoleStorage})
	return replaced, startReplaced, i.waitForCluster("the replacement", func(current *client.Cluster) bool {
		return slices.ContainsFunc(current.Partitions[0].Storage, func(replica client.Replica) bool { return replica.State == string(cluster.ReplicaDestroying) })
	})
}

// returnReplacedCopyAfterAttestations starts the node of a replaced replica after both current storage disks are attested.
func (i injector) returnReplacedCopyAfterAttestations() {
	replaced, startReplaced, description := i.replaceStoppedStorage()
	i.replaceDisks(description, removeMachine(i.listMachinesWithRole(cluster.RoleStorage), replaced))
	i.sleep(pick(i.random, 0, 30*time.Second))
	startReplaced()
	i.recoverPartitions(2)
	i.requireCount(newSeriesCount(), seriesBatchCount)
}

// returnReplacedCopyWithoutLeader destroys both current storage disks in an outage of all nodes. The node of the
// replaced replica starts with the controllers, which therefore never see it down without those disks.
func (i injector) returnReplacedCopyWithoutLeader() {
	replaced, startReplaced, description := i.replaceStoppedStorage()
	startControllers, startCollectors := cutPower(i.listMachinesWithRole(cluster.RoleController)), cutPower(i.listMachinesWithRole(cluster.RoleCollector))
	lost := removeMachine(i.listMachinesWithRole(cluster.RoleStorage), replaced)
	restorePower, removedDisks := i.removeDisks(lost)
	combineEnds([]func(){startControllers, startReplaced, restorePower})()
	i.sleep(20 * time.Second)
	startCollectors()
	i.attestDisks(description, lost, removedDisks)
	i.recoverPartitions(len(lost))
	i.requireCount(newSeriesCount(), seriesBatchCount)
}

func init() {
	scenarios["replaced-copy-returns-after-attestations"] = scenario{
		hasDedicatedControllers: true, hasDedicatedCollectors: true, clientDuration: time.Second, run: injector.returnReplacedCopyAfterAttestations,
		configure: func(c *config.Config) { configureOnePartition(c); c.RegroupInterval, c.RepairDelay = 0, 8*time.Second },
	}
	scenarios["replaced-copy-returns-without-a-leader"] = scenario{
		hasDedicatedControllers: true, hasDedicatedCollectors: true, run: injector.returnReplacedCopyWithoutLeader,
		configure: func(c *config.Config) { configureOnePartition(c); c.RegroupInterval, c.RepairDelay = 0, 8*time.Second },
	}
	for directory, regroupInterval := range map[string]time.Duration{datadir.Storage: 0, datadir.Shards: time.Second} {
		scenarios["replaced-copy-repairs-"+directory] = scenario{run: func(i injector) { i.damageBesideReplacedCopy(directory) }, configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.Window, c.RegroupInterval, c.RepairDelay = 1, 6*time.Second, regroupInterval, 8*time.Second
		}}
	}
}

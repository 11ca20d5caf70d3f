package simulation

import (
	"path"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/records/record"
)

// listSegmentPaths returns the segments of target under the directory name, sorted by replica and offset.
func (i injector) listSegmentPaths(target *machine, name string) (paths []string) {
	target.update(func() {
		for _, file := range i.disks.ListDurableFiles(target.disk)[0] {
			if isSegmentPath(file.Path) && strings.HasPrefix(file.Path, getDirectoryPath(name)) {
				paths = append(paths, file.Path)
			}
		}
	})
	slices.Sort(paths)
	return paths
}

// loseOldestSegmentAndState removes the oldest segment under the directory name, and damages the state files there.
func (i injector) loseOldestSegmentAndState(target *machine, name string) {
	defer target.holdDown(stopKill)()
	paths := i.listSegmentPaths(target, name)
	if len(paths) < 2 {
		i.failf("%s has the segments %q, expected at least 2", target.name, paths)
		return
	}
	i.removeFiles(target, strings.TrimPrefix(paths[0], dataDirectory+"/"))
	i.corruptFiles(target, func(path string) bool {
		return strings.HasPrefix(path, getDirectoryPath(name)) && strings.HasSuffix(path, "/state")
	}, 1)
}

// damageStorageState damages one storage replica while rounds stall, and then drains the other.
func (i injector) damageStorageState() {
	i.sleep(15 * time.Second)
	replicas := i.waitUntilRepaired().Partitions[0].Storage
	endStall := i.stallEverywhere(datadir.Shards)
	i.sleep(10 * time.Second)
	i.loseOldestSegmentAndState(i.findMachine(replicas[0].Node), datadir.Storage)
	i.sleep(5 * time.Second)
	endStall()
	i.drain(i.findMachine(replicas[1].Node))
	i.isCorruptionExposed = true
}

// damageSpillState damages the spill of the leader while storage lags.
func (i injector) damageSpillState() {
	i.sleep(10 * time.Second)
	description := i.waitUntilRepaired()
	restoreStorage := cutPower(i.listMachinesWithRole(cluster.RoleStorage))
	i.sleep(25 * time.Second)
	i.loseOldestSegmentAndState(i.findMachine(description.Partitions[0].Leader), datadir.Log)
	i.sleep(15 * time.Second)
	restoreStorage()
	i.recoverPartitions(1)
	i.isCorruptionExposed = true
}

// loseSpillDirectory removes the spill of one collector while storage lags. It must get every segment back.
func (i injector) loseSpillDirectory() {
	target := i.findMachine(i.waitUntilRepaired().Partitions[0].Log[0].Node)
	defer i.stallEverywhere(datadir.Storage)()
	i.sleep(25 * time.Second)
	start := target.holdDown(stopKill)
	lost := i.listSegmentPaths(target, datadir.Log)
	if len(lost) == 0 {
		i.failf("the spill of %s is empty", target.name)
		return
	}
	i.removeFiles(target, strings.TrimPrefix(path.Dir(lost[0]), dataDirectory+"/"))
	start()
	i.sleep(15 * time.Second)
	restored := i.listSegmentPaths(target, datadir.Log)
	for _, lostPath := range lost {
		withoutNumber := lostPath[:strings.LastIndex(lostPath, "-")]
		if !slices.ContainsFunc(restored, func(other string) bool { return strings.HasPrefix(other, withoutNumber) }) {
			i.failf("the spill of %s is %q, expected the offsets of %s", target.name, restored, lostPath)
		}
	}
}

// loseNewestStorageSegment destroys one storage disk and the newest segments of the other. The older ones must survive the recovery.
func (i injector) loseNewestStorageSegment() {
	i.sendLinkedRecord()
	i.sleep(10 * time.Second)
	description := i.waitUntilRepaired()
	damaged, lost := i.findMachine(description.Partitions[0].Storage[0].Node), []*machine{i.findMachine(description.Partitions[0].Storage[1].Node)}
	for index := range 6 {
		i.deliverLogs([]record.Row{{Signal: record.Logs, Time: uint64(1 + index)}})
		i.sleep(2 * time.Second)
	}
	startDamaged := damaged.holdDown(stopKill)
	restorePower, removedDisks := i.removeDisks(lost)
	paths := i.listSegmentPaths(damaged, datadir.Storage)
	for _, path := range paths[max(0, len(paths)-3):] {
		i.removeFiles(damaged, strings.TrimPrefix(path, dataDirectory+"/"))
	}
	startDamaged()
	restorePower()
	i.attestDisks(description, lost, removedDisks)
	i.recoverPartitions(2)
	if len(i.waitUntilRepaired().Partitions[0].Recoveries) == 0 {
		i.failf("no recovery reports a loss")
	}
	i.requireCount(client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}, 1)
}

func init() {
	configure := func(regroupInterval time.Duration) func(*config.Config) {
		return func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.CutInterval, c.Window, c.RegroupInterval = 1, time.Second, time.Hour, regroupInterval
		}
	}
	scenarios["damaged-storage-state"] = scenario{configure: configure(time.Second), run: injector.damageStorageState}
	scenarios["damaged-storage-state-without-rounds"] = scenario{configure: configure(0), run: injector.damageStorageState}
	scenarios["damaged-spill-state"] = scenario{configure: configure(0), hasDedicatedControllers: true, hasDedicatedCollectors: true, run: injector.damageSpillState}
	scenarios["lost-newest-storage-segment"] = scenario{configure: configure(0), hasDedicatedControllers: true, hasDedicatedCollectors: true, run: injector.loseNewestStorageSegment}
}

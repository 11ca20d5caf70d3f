package simulation

import (
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// flipEveryKindOfFile damages one kind after the other, each on a stopped node.
func flipEveryKindOfFile(i simulator.Injector) {
	i.Sleep(25 * time.Second)
	// A restart turns the logs of the databases into tables.
	simulator.CutPower(i.ListMachines())()
	i.Sleep(5 * time.Second)
	i.WaitUntilRepaired()
	isFlipped := map[string]bool{}
	flipRemainingKinds := func() {
		for _, target := range i.ListMachines() {
			for _, kind := range i.ListFileKinds(target) {
				if isFlipped[kind] || i.Ctx.Err() != nil {
					continue
				}
				start := target.HoldDown(simulator.StopKill)
				isFlipped[kind] = slices.Contains(i.ListFileKinds(target), kind)
				i.CorruptFiles(target, func(path string) bool { return simulator.GetFileKind(path) == kind }, 1)
				start()
				i.ExposeCorruption(target)
			}
		}
	}
	flipRemainingKinds()
	// A storage replica has segments only until the next round, and the workload may have ended.
	const storageSegmentKind = "storage/*-*/*-*-*.seg"
	for deadline := time.Now().Add(simulator.LivenessTimeout); !isFlipped[storageSegmentKind] && time.Now().Before(deadline) && i.Ctx.Err() == nil; {
		deliverLogs(i, []record.Row{{Signal: record.Logs, Time: 1, Name: []byte("a record for a new segment")}})
		i.Sleep(time.Second)
		flipRemainingKinds()
	}
	for _, kind := range []string{"identity", "identity.generation", "revocations", "tombstones/journal", "tombstones/*-*.run", "storage/*-*/redo", storageSegmentKind} {
		if !isFlipped[kind] {
			i.Failf("no file of the kind %s was damaged, only %v", kind, isFlipped)
		}
	}
}

// damageExportParts damages both files of every part, and audits the disks before the holders notice.
func damageExportParts(i simulator.Injector) {
	i.Sleep(15 * time.Second)
	for _, target := range i.ListMachines() {
		var files []simdisk.DurableFile
		target.Update(func() { files = i.Disks.ListDurableFiles(target.Disk)[0] })
		for _, file := range files {
			if slices.Contains([]string{simulator.ExportSourceSuffix, simulator.ExportJSONSuffix, ".parquet"}, filepath.Ext(file.Path)) {
				i.CorruptFiles(target, func(path string) bool { return path == file.Path }, 1)
			}
		}
	}
	if !slices.ContainsFunc(i.ExportFlips, func(flip simulator.BitFlip) bool { return strings.HasSuffix(flip.Path, simulator.ExportSourceSuffix) }) {
		i.Failf("no source file of an export was damaged")
	}
	i.AuditMutex.Lock()
	defer i.AuditMutex.Unlock()
	for _, audited := range i.CloneIntactDisks() {
		i.InspectDisk(audited.Name, audited.Disk, []inspect.Subject{{Key: "device.id", Value: "d-0"}})
	}
}

// damageTombstoneRuns damages every run of each running node. One that then reads a run must not exit.
func damageTombstoneRuns(i simulator.Injector) {
	i.Sleep(15 * time.Second)
	var batch []record.Row
	for index := range 8 {
		value := fmt.Sprint("d-", index)
		simulator.RuleChange{Injector: i}.FileErasure(inspect.Subject{Key: "device.id", Value: value})
		batch = append(batch, record.Row{Signal: record.Logs, Time: 1, Name: []byte("device.id=" + value)})
	}
	i.Sleep(5 * time.Second)
	for _, target := range i.ListMachines() {
		i.CorruptFiles(target, func(path string) bool { return strings.HasSuffix(path, ".run") }, 21)
	}
	deliverLogs(i, batch)
	i.Sleep(10 * time.Second)
	var request client.CountRequest
	request.Signal, request.Filters = "logs", []client.Filter{{Key: "name", Op: "contains", Value: "device.id="}}
	requireCount(i, request, 0)
}

// loseOldestSegmentAndState removes the oldest segment under the directory name, and damages the state files there.
func loseOldestSegmentAndState(i simulator.Injector, target *simulator.Machine, name string) {
	defer target.HoldDown(simulator.StopKill)()
	paths := i.ListSegmentPaths(target, name)
	if len(paths) < 2 {
		i.Failf("%s has the segments %q, expected at least 2", target.Name, paths)
		return
	}
	removeFiles(i, target, strings.TrimPrefix(paths[0], simulator.DataDirectory+"/"))
	i.CorruptFiles(target, func(path string) bool {
		return strings.HasPrefix(path, simulator.GetDirectoryPath(name)) && strings.HasSuffix(path, "/state")
	}, 1)
}

// damageStorageState damages one storage replica while rounds stall, and then drains the other.
func damageStorageState(i simulator.Injector) {
	i.Sleep(15 * time.Second)
	replicas := i.WaitUntilRepaired().Partitions[0].Storage
	endStall := i.StallEverywhere(datadir.Shards)
	i.Sleep(10 * time.Second)
	loseOldestSegmentAndState(i, i.FindMachine(replicas[0].Node), datadir.Storage)
	i.Sleep(5 * time.Second)
	endStall()
	i.Drain(i.FindMachine(replicas[1].Node))
	i.IsCorruptionExposed = true
}

// damageSpillState damages the spill of the leader while storage lags.
func damageSpillState(i simulator.Injector) {
	i.Sleep(10 * time.Second)
	description := i.WaitUntilRepaired()
	restoreStorage := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	i.Sleep(25 * time.Second)
	loseOldestSegmentAndState(i, i.FindMachine(description.Partitions[0].Leader), datadir.Log)
	i.Sleep(15 * time.Second)
	restoreStorage()
	i.RecoverPartitions(1)
	i.IsCorruptionExposed = true
}

// loseSpillDirectory removes the spill of one collector while storage lags. It must get every segment back.
func loseSpillDirectory(i simulator.Injector) {
	target := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Log[0].Node)
	defer i.StallEverywhere(datadir.Storage)()
	i.Sleep(25 * time.Second)
	start := target.HoldDown(simulator.StopKill)
	lost := i.ListSegmentPaths(target, datadir.Log)
	if len(lost) == 0 {
		i.Failf("the spill of %s is empty", target.Name)
		return
	}
	removeFiles(i, target, strings.TrimPrefix(path.Dir(lost[0]), simulator.DataDirectory+"/"))
	start()
	i.Sleep(15 * time.Second)
	restored := i.ListSegmentPaths(target, datadir.Log)
	for _, lostPath := range lost {
		withoutNumber := lostPath[:strings.LastIndex(lostPath, "-")]
		if !slices.ContainsFunc(restored, func(other string) bool { return strings.HasPrefix(other, withoutNumber) }) {
			i.Failf("the spill of %s is %q, expected the offsets of %s", target.Name, restored, lostPath)
		}
	}
}

// loseNewestStorageSegment destroys one storage disk and the newest segments of the other. The older ones must survive the recovery.
func loseNewestStorageSegment(i simulator.Injector) {
	sendLinkedRecord(i)
	i.Sleep(10 * time.Second)
	description := i.WaitUntilRepaired()
	damaged, lost := i.FindMachine(description.Partitions[0].Storage[0].Node), []*simulator.Machine{i.FindMachine(description.Partitions[0].Storage[1].Node)}
	for index := range 6 {
		deliverLogs(i, []record.Row{{Signal: record.Logs, Time: uint64(1 + index)}})
		i.Sleep(2 * time.Second)
	}
	startDamaged := damaged.HoldDown(simulator.StopKill)
	restorePower, removedDisks := i.RemoveDisks(lost)
	paths := i.ListSegmentPaths(damaged, datadir.Storage)
	for _, path := range paths[max(0, len(paths)-3):] {
		removeFiles(i, damaged, strings.TrimPrefix(path, simulator.DataDirectory+"/"))
	}
	startDamaged()
	restorePower()
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(2)
	if len(i.WaitUntilRepaired().Partitions[0].Recoveries) == 0 {
		i.Failf("no recovery reports a loss")
	}
	requireCount(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}, 1)
}

func init() {
	configure := func(regroupInterval time.Duration) func(*config.Config) {
		return func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.CutInterval, c.Window, c.RegroupInterval = 1, time.Second, time.Hour, regroupInterval
		}
	}
	scenarios["damaged-storage-state"] = simulator.Scenario{Configure: configure(time.Second), Run: damageStorageState}
	scenarios["damaged-storage-state-without-rounds"] = simulator.Scenario{Configure: configure(0), Run: damageStorageState}
	scenarios["damaged-spill-state"] = simulator.Scenario{Configure: configure(0), HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: damageSpillState}
	scenarios["lost-newest-storage-segment"] = simulator.Scenario{Configure: configure(0), HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: loseNewestStorageSegment}
}

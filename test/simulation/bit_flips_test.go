package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// variablePathPart matches the numbers and IDs in a path.
var variablePathPart = regexp.MustCompile(`[0-9a-f]{8,}|[0-9]+`)

const (
	// exportSourceSuffix ends the name of the file from which a part of an export is rendered.
	exportSourceSuffix = ".rows"
	exportJSONSuffix   = ".jsonl"
)

// bitFlip is one flip, and the durable content of the file after it.
type bitFlip struct {
	path   string
	offset int
	mask   byte
	data   []byte
}

// flipFileBits inverts mask in the byte at offset of file on disk, and records the flip for undoExportFlips.
func (s *simulation) flipFileBits(disk *simdisk.Disk, file simdisk.DurableFile, offset int, mask byte) {
	if disk.FlipBits(file.Path, offset, mask) && slices.Contains([]string{exportSourceSuffix, exportJSONSuffix}, filepath.Ext(file.Path)) {
		data, _ := platform.ReadFile(disk, file.Path) // A deleted file needs no restoring.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.exportFlips = append(s.exportFlips, bitFlip{file.Path, offset, mask, data[:min(len(data), len(file.Data))]})
	}
}

// undoExportFlips restores the flipped files of exports with suffix on the clone disk.
func (s *simulation) undoExportFlips(disk *simdisk.Disk, suffix string) {
	s.mutex.Lock()
	flips := slices.Clone(s.exportFlips)
	s.mutex.Unlock()
	for _, flip := range slices.Backward(flips) {
		if data, err := platform.ReadFile(disk, flip.path); err == nil && strings.HasSuffix(flip.path, suffix) && bytes.HasPrefix(data, flip.data) {
			disk.FlipBits(flip.path, flip.offset, flip.mask)
		}
	}
}

// getFileKind returns a pattern such as storage/*-*/state for path.
func getFileKind(path string) string {
	return variablePathPart.ReplaceAllString(strings.TrimPrefix(path, dataDirectory+"/"), "*")
}

// listFileKinds returns the kinds of the non-empty files of target that the cluster can repair.
// They come from the disk, so a new kind of file is drawn without a change here.
func (i injector) listFileKinds(target *machine) []string {
	hasControlPeers := len(i.listMachinesWithRole(cluster.RoleController)) >= 3
	kinds := map[string]bool{}
	target.update(func() {
		for _, file := range i.disks.ListDurableFiles(target.disk)[0] {
			if len(file.Data) > 0 && (hasControlPeers || !strings.HasPrefix(file.Path, getDirectoryPath(datadir.Control))) {
				kinds[getFileKind(file.Path)] = true
			}
		}
	})
	return slices.Sorted(maps.Keys(kinds))
}

// flipBits damages files of a few kinds on one node, which runs or is down.
func (i injector) flipBits() {
	target := pick(i.random, i.listMachines()...)
	i.waitUntilRepaired()
	if i.random.IntN(4) == 0 {
		time.AfterFunc(12*time.Second, i.stallEverywhere(datadir.Storage))
		i.sleep(8 * time.Second) // The spill fills meanwhile.
	}
	start := func() {}
	if i.random.IntN(2) == 0 {
		start = target.holdDown(pick(i.random, stopKill, stopPowerLoss))
	}
	kinds := i.listFileKinds(target)
	for range 1 + i.random.IntN(4) {
		kind := pick(i.random, kinds...)
		i.corruptFiles(target, func(path string) bool { return getFileKind(path) == kind }, 1)
		// A file and its mirror are the only two copies.
		kinds = slices.DeleteFunc(kinds, func(other string) bool {
			return strings.HasPrefix(kind, "identity") && strings.HasPrefix(other, "identity")
		})
	}
	start()
	if i.random.IntN(3) > 0 {
		i.sleep(drawDuration(i.random, 0, 15*time.Second))
		i.exposeCorruption(target)
	}
}

// exposeCorruption restarts target, which then reads its logs and verifies its segments, and waits
// for the repair. Every record must have two intact copies again afterwards.
func (i injector) exposeCorruption(target *machine) {
	target.holdDown(stopKill)()
	i.sleep(5 * time.Second)
	i.waitUntilRepaired()
	i.isCorruptionExposed = true
}

// corruptFiles flips flipCount random bits in the files of target whose paths isSelected accepts.
func (i injector) corruptFiles(target *machine, isSelected func(path string) bool, flipCount int) {
	i.noteCorruption(target)
	target.update(func() {
		files := slices.DeleteFunc(i.disks.ListDurableFiles(target.disk)[0], func(file simdisk.DurableFile) bool {
			return !isSelected(file.Path) || len(file.Data) == 0
		})
		for ; flipCount > 0 && len(files) > 0; flipCount-- {
			file := pick(i.random, files...)
			offset, bit := i.random.IntN(len(file.Data)), i.random.IntN(8)
			// Several kinds of files are mostly zero padding, in which few flips should land.
			isPadding := func() bool { return len(bytes.Trim(file.Data[offset:min(offset+16, len(file.Data))], "\x00")) == 0 }
			for attemptCount := pick(i.random, 0, 1e4, 1e4, 1e4, 1e4); attemptCount > 0 && isPadding(); attemptCount-- {
				offset = i.random.IntN(len(file.Data))
			}
			i.logf("operation: flip bit %d of byte %d of %d in %s on %s", bit, offset, len(file.Data), file.Path, target.name)
			i.addToTotal("bit flips in "+getFileKind(file.Path), 1)
			i.flippedPaths.Store(file.Path, true)
			i.flipFileBits(target.disk, file, offset, 1<<bit)
		}
	})
}

// flipEveryKindOfFile damages one kind after the other, each on a stopped node.
func (i injector) flipEveryKindOfFile() {
	i.sleep(25 * time.Second)
	// A restart turns the logs of the databases into tables.
	cutPower(i.listMachines())()
	i.sleep(5 * time.Second)
	i.waitUntilRepaired()
	isFlipped := map[string]bool{}
	flipRemainingKinds := func() {
		for _, target := range i.listMachines() {
			for _, kind := range i.listFileKinds(target) {
				if isFlipped[kind] || i.ctx.Err() != nil {
					continue
				}
				start := target.holdDown(stopKill)
				isFlipped[kind] = slices.Contains(i.listFileKinds(target), kind)
				i.corruptFiles(target, func(path string) bool { return getFileKind(path) == kind }, 1)
				start()
				i.exposeCorruption(target)
			}
		}
	}
	flipRemainingKinds()
	// A storage replica has segments only until the next round, and the workload may have ended.
	const storageSegmentKind = "storage/*-*/*-*-*.seg"
	for deadline := time.Now().Add(livenessTimeout); !isFlipped[storageSegmentKind] && time.Now().Before(deadline) && i.ctx.Err() == nil; {
		i.deliverLogs([]record.Row{{Signal: record.Logs, Time: 1, Name: []byte("a record for a new segment")}})
		i.sleep(time.Second)
		flipRemainingKinds()
	}
	for _, kind := range []string{"identity", "identity.generation", "revocations", "tombstones/journal", "tombstones/*-*.run", "storage/*-*/redo", storageSegmentKind} {
		if !isFlipped[kind] {
			i.failf("no file of the kind %s was damaged, only %v", kind, isFlipped)
		}
	}
}

// damageExportParts damages both files of every part, and audits the disks before the holders notice.
func (i injector) damageExportParts() {
	i.sleep(15 * time.Second)
	for _, target := range i.listMachines() {
		var files []simdisk.DurableFile
		target.update(func() { files = i.disks.ListDurableFiles(target.disk)[0] })
		for _, file := range files {
			if slices.Contains([]string{exportSourceSuffix, exportJSONSuffix, ".parquet"}, filepath.Ext(file.Path)) {
				i.corruptFiles(target, func(path string) bool { return path == file.Path }, 1)
			}
		}
	}
	if !slices.ContainsFunc(i.exportFlips, func(flip bitFlip) bool { return strings.HasSuffix(flip.path, exportSourceSuffix) }) {
		i.failf("no source file of an export was damaged")
	}
	i.auditMutex.Lock()
	defer i.auditMutex.Unlock()
	for _, audited := range i.cloneIntactDisks() {
		i.inspectDisk(audited.name, audited.disk, []inspect.Subject{{Key: "device.id", Value: "d-0"}})
	}
}

// damageTombstoneRuns damages every run of each running node. One that then reads a run must not exit.
func (i injector) damageTombstoneRuns() {
	i.sleep(15 * time.Second)
	var batch []record.Row
	for index := range 8 {
		value := fmt.Sprint("d-", index)
		ruleChange{injector: i}.fileErasure(inspect.Subject{Key: "device.id", Value: value})
		batch = append(batch, record.Row{Signal: record.Logs, Time: 1, Name: []byte("device.id=" + value)})
	}
	i.sleep(5 * time.Second)
	for _, target := range i.listMachines() {
		i.corruptFiles(target, func(path string) bool { return strings.HasSuffix(path, ".run") }, 21)
	}
	i.deliverLogs(batch)
	i.sleep(10 * time.Second)
	var request client.CountRequest
	request.Signal, request.Filters = "logs", []client.Filter{{Key: "name", Op: "contains", Value: "device.id="}}
	i.requireCount(request, 0)
}

// getTombstoneFlushCount gives the scenarios and two of three seeds runs, despite their few tombstones.
func (s *simulation) getTombstoneFlushCount() int {
	if s.scenario.run != nil {
		return 2
	}
	return [...]int{2, 4, 0}[s.seed%3]
}

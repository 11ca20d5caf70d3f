package simulator

import (
	"bytes"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// variablePathPart matches the numbers and IDs in a path.
var variablePathPart = regexp.MustCompile(`[0-9a-f]{8,}|[0-9]+`)

const (
	// ExportSourceSuffix ends the name of the file from which a part of an export is rendered.
	ExportSourceSuffix = ".rows"
	// ExportJSONSuffix ends the name of the JSON file of an export part.
	ExportJSONSuffix = ".jsonl"
)

// BitFlip is one flip, and the durable content of the file after it.
type BitFlip struct {
	Path   string
	offset int
	mask   byte
	data   []byte
}

// flipFileBits inverts mask in the byte at offset of file on disk, and records the flip for undoExportFlips.
func (s *simulation) flipFileBits(disk *simdisk.Disk, file simdisk.DurableFile, offset int, mask byte) {
	if disk.FlipBits(file.Path, offset, mask) && slices.Contains([]string{ExportSourceSuffix, ExportJSONSuffix}, filepath.Ext(file.Path)) {
		data, _ := platform.ReadFile(disk, file.Path) // A deleted file needs no restoring.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.ExportFlips = append(s.ExportFlips, BitFlip{file.Path, offset, mask, data[:min(len(data), len(file.Data))]})
	}
}

// undoExportFlips restores the flipped files of exports with suffix on the clone disk.
func (s *simulation) undoExportFlips(disk *simdisk.Disk, suffix string) {
	s.mutex.Lock()
	flips := slices.Clone(s.ExportFlips)
	s.mutex.Unlock()
	for _, flip := range slices.Backward(flips) {
		if data, err := platform.ReadFile(disk, flip.Path); err == nil && strings.HasSuffix(flip.Path, suffix) && bytes.HasPrefix(data, flip.data) {
			disk.FlipBits(flip.Path, flip.offset, flip.mask)
		}
	}
}

// GetFileKind returns a pattern such as storage/*-*/state for path.
func GetFileKind(path string) string {
	return variablePathPart.ReplaceAllString(strings.TrimPrefix(path, DataDirectory+"/"), "*")
}

// ListFileKinds returns the kinds of the non-empty files of target that the cluster can repair.
// They come from the disk, so a new kind of file is drawn without a change here.
func (i Injector) ListFileKinds(target *Machine) []string {
	hasControlPeers := len(i.ListMachinesWithRole(cluster.RoleController)) >= 3
	kinds := map[string]bool{}
	target.Update(func() {
		for _, file := range i.Disks.ListDurableFiles(target.Disk)[0] {
			if len(file.Data) > 0 && (hasControlPeers || !strings.HasPrefix(file.Path, GetDirectoryPath(datadir.Control))) {
				kinds[GetFileKind(file.Path)] = true
			}
		}
	})
	return slices.Sorted(maps.Keys(kinds))
}

// flipBits damages files of a few kinds on one node, which runs or is down.
func (i Injector) flipBits() {
	target := Pick(i.Random, i.ListMachines()...)
	i.WaitUntilRepaired()
	if i.Random.IntN(4) == 0 {
		time.AfterFunc(12*time.Second, i.StallEverywhere(datadir.Storage))
		i.Sleep(8 * time.Second) // The spill fills meanwhile.
	}
	start := func() {}
	if i.Random.IntN(2) == 0 {
		start = target.HoldDown(Pick(i.Random, StopKill, StopPowerLoss))
	}
	kinds := i.ListFileKinds(target)
	for range 1 + i.Random.IntN(4) {
		kind := Pick(i.Random, kinds...)
		i.CorruptFiles(target, func(path string) bool { return GetFileKind(path) == kind }, 1)
		// A file and its mirror are the only two copies.
		kinds = slices.DeleteFunc(kinds, func(other string) bool {
			return strings.HasPrefix(kind, "identity") && strings.HasPrefix(other, "identity")
		})
	}
	start()
	if i.Random.IntN(3) > 0 {
		i.Sleep(DrawDuration(i.Random, 0, 15*time.Second))
		i.ExposeCorruption(target)
	}
}

// ExposeCorruption restarts target, which then reads its logs and verifies its segments, and waits
// for the repair. Every record must have two intact copies again afterwards.
func (i Injector) ExposeCorruption(target *Machine) {
	target.HoldDown(StopKill)()
	i.Sleep(5 * time.Second)
	i.WaitUntilRepaired()
	i.IsCorruptionExposed = true
}

// CorruptFiles flips flipCount random bits in the files of target whose paths isSelected accepts.
func (i Injector) CorruptFiles(target *Machine, isSelected func(path string) bool, flipCount int) {
	i.RecordCorruption(target)
	target.Update(func() {
		files := slices.DeleteFunc(i.Disks.ListDurableFiles(target.Disk)[0], func(file simdisk.DurableFile) bool {
			return !isSelected(file.Path) || len(file.Data) == 0
		})
		for ; flipCount > 0 && len(files) > 0; flipCount-- {
			file := Pick(i.Random, files...)
			offset, bit := i.Random.IntN(len(file.Data)), i.Random.IntN(8)
			// Several kinds of files are mostly zero padding, in which few flips should land.
			isPadding := func() bool { return len(bytes.Trim(file.Data[offset:min(offset+16, len(file.Data))], "\x00")) == 0 }
			for attemptCount := Pick(i.Random, 0, 1e4, 1e4, 1e4, 1e4); attemptCount > 0 && isPadding(); attemptCount-- {
				offset = i.Random.IntN(len(file.Data))
			}
			i.Logf("operation: flip bit %d of byte %d of %d in %s on %s", bit, offset, len(file.Data), file.Path, target.Name)
			i.AddToTotal("bit flips in "+GetFileKind(file.Path), 1)
			i.flippedPaths.Store(file.Path, true)
			i.flipFileBits(target.Disk, file, offset, 1<<bit)
		}
	})
}

// getTombstoneFlushCount gives the scenarios and two of three seeds runs, despite their few tombstones.
func (s *simulation) getTombstoneFlushCount() int {
	if s.scenario.Run != nil {
		return 2
	}
	return [...]int{2, 4, 0}[s.Seed%3]
}

// IsSegmentPath reports whether path names a segment file.
func IsSegmentPath(path string) bool { return strings.HasSuffix(path, segment.FileSuffix) }

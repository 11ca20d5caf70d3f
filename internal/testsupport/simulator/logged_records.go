package simulator

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/wal"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

type offsetRange struct{ after, through logpos.Offset }

// isInSpill reports whether one of the ascending segments has the offset of the entry at index, in the log of the last.
// A segment that starts before the last recovery does not count.
func isInSpill(segments []offsetRange, index uint64) bool {
	return slices.ContainsFunc(segments, func(offsets offsetRange) bool {
		offset := partitionrpc.ComputeOffset(partitionrpc.GetRecoveryCount(segments[len(segments)-1].through), logpos.Index(index))
		return offsets.after >= partitionrpc.GetRecoveryOffset(offset) && offsets.after < offset && offset <= offsets.through
	})
}

// listLoggedIDs returns the records in the partition logs of the surviving disks, without the entries that a later leader has replaced:
// by another entry, or by a segment in the spill of the same replica, which has the committed records of its offsets.
func (s *simulation) listLoggedIDs() map[int64]bool {
	var disks [][]simdisk.DurableFile
	s.withDisks(func(audited []AuditedDisk) {
		for _, disk := range audited {
			if !disk.isDestroyed {
				disks = append(disks, s.Disks.ListDurableFiles(disk.Disk)[0])
			}
		}
	})
	type loggedEntry struct {
		index uint64
		data  []byte
	}
	ids := map[int64]bool{}
	for _, files := range disks {
		slices.SortFunc(files, func(first, second simdisk.DurableFile) int { return strings.Compare(first.Path, second.Path) })
		logs, spills := map[string][]loggedEntry{}, map[string][]offsetRange{}
		for _, file := range files {
			if _, isFlipped := s.flippedPaths.Load(file.Path); isFlipped || !strings.HasPrefix(file.Path, GetDirectoryPath(datadir.Log)) {
				continue
			}
			directory := path.Dir(path.Dir(file.Path))
			var offsets offsetRange
			if _, err := fmt.Sscanf(path.Base(file.Path), "%d-%d-", &offsets.after, &offsets.through); err == nil && IsSegmentPath(file.Path) {
				spills[directory] = append(spills[directory], offsets)
			}
			if !strings.HasSuffix(file.Path, wal.FileSuffix) {
				continue
			}
			wal.AuditEntries(file.Data, func(index uint64, data []byte) {
				kept := slices.DeleteFunc(logs[directory], func(earlier loggedEntry) bool { return earlier.index >= index })
				logs[directory] = append(kept, loggedEntry{index, data})
			})
		}
		var batch record.Batch
		for directory, entries := range logs {
			for _, entry := range entries {
				if len(entry.data) == 0 || isInSpill(spills[directory], entry.index) || logentry.DecodeRows(&batch, entry.data) != nil {
					continue
				}
				for index := range batch.Rows {
					if id, found := findRecordID(&batch.Rows[index]); found {
						ids[id] = true
					}
				}
			}
		}
	}
	return ids
}

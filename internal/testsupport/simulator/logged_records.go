package simulator

import (
	"path"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/wal"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// listLoggedIDs returns the records in the partition logs of the surviving disks, without the entries that a later leader has overwritten.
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
		logs := map[string][]loggedEntry{}
		for _, file := range files {
			if _, isFlipped := s.flippedPaths.Load(file.Path); isFlipped || !strings.HasPrefix(file.Path, GetDirectoryPath(datadir.Log)) || !strings.HasSuffix(file.Path, wal.FileSuffix) {
				continue
			}
			directory := path.Dir(file.Path)
			wal.AuditEntries(file.Data, func(index uint64, data []byte) {
				kept := slices.DeleteFunc(logs[directory], func(earlier loggedEntry) bool { return earlier.index >= index })
				logs[directory] = append(kept, loggedEntry{index, data})
			})
		}
		var batch record.Batch
		for _, entries := range logs {
			for _, entry := range entries {
				if len(entry.data) == 0 || logentry.DecodeRows(&batch, entry.data) != nil {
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

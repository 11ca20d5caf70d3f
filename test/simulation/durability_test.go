package simulation

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/bits"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/export"
	"github.com/torvik/tombline/internal/roles/partition"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/wal"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// recordIDKey is the attribute in which package verify numbers its records.
const recordIDKey = "verify.record"

// acknowledgedRecord is a record at one position. A retry after the loss of a log stores the same id at another position.
type acknowledgedRecord struct {
	id       int64
	position string
}

// missingCopy is the first time that an acknowledged record had fewer than two copies.
type missingCopy struct {
	noticedAt   time.Time
	description string
}

// durabilityState is guarded by auditMutex.
type durabilityState struct {
	// acknowledged holds the latest position of each record of a batch that got a 200.
	acknowledged  map[int64]string
	missingCopies map[acknowledgedRecord]missingCopy
	// missingRunCopies counts only the shards. A failed attempt can have one copy of a record that a recovery gives up.
	missingRunCopies map[acknowledgedRecord]missingCopy
	// recordIDs caches the content of files, by their hash.
	recordIDs     map[uint64][]int64
	recoveryAudit recoveryAudit
	// hasCorruption is set once a byte is flipped, which may stay unnoticed for a day.
	hasCorruption bool
	// isCorruptionExposed is set if the nodes have since read the damaged logs and segments.
	isCorruptionExposed bool
}

func isRecordPath(path string) bool {
	return strings.HasPrefix(path, getDirectoryPath(datadir.Log)) || strings.HasPrefix(path, getDirectoryPath(datadir.Storage)) || isShardPath(path)
}

func isShardPath(path string) bool { return strings.HasPrefix(path, getDirectoryPath(datadir.Shards)) }

func findRecordID(row *record.Row) (int64, bool) {
	value, found := record.FindAttribute(row.Attributes, recordIDKey)
	return value.Int(), found
}

// noteAcknowledgement is called when the 200 for the protobuf request body arrives.
func (s *simulation) noteAcknowledgement(signal record.Signal, body []byte, position string) {
	var batch record.Batch
	if _, err := otlp.Parse(&batch, signal, body); err != nil {
		s.failf("parse an acknowledged batch: %v", err)
	}
	s.auditMutex.Lock()
	defer s.auditMutex.Unlock()
	for index := range batch.Rows {
		row := &batch.Rows[index]
		if id, found := findRecordID(row); found {
			s.acknowledged[id] = position
		}
	}
	s.checkTwoCopiesLocked(nil)
}

// checkTwoCopies notes, for checkOutcomes, each acknowledged record that would not
// be on two disks after a power loss at this instant (I4). With isLost,
// destroyed disks do not count, and the records at the positions that it accepts are exempt.
func (s *simulation) checkTwoCopies(isLost func(position string) bool) {
	s.auditMutex.Lock()
	defer s.auditMutex.Unlock()
	s.checkTwoCopiesLocked(isLost)
}

func (s *simulation) checkTwoCopiesLocked(isLost func(position string) bool) {
	holders, names := s.findHoldersLocked(isLost == nil, isRecordPath)
	for id, position := range s.acknowledged {
		if isLost == nil || !isLost(position) {
			noteHolders(s.missingCopies, acknowledgedRecord{id, position}, holders[id], names, time.Now(), "durable")
		}
	}
	s.addToTotal("checks for two durable copies", 1)
}

// noteHolders adds key to missing if mask has fewer than two of the disks with names.
func noteHolders(missing map[acknowledgedRecord]missingCopy, key acknowledgedRecord, mask uint64, names []string, noticedAt time.Time, state string) {
	if mask&(mask-1) != 0 {
		return
	}
	if known, found := missing[key]; !found || noticedAt.Before(known.noticedAt) {
		missing[key] = missingCopy{noticedAt, fmt.Sprintf("%s only on the disks %b, counted from the right, of %q", state, mask, names)}
	}
}

// checkCommittedRound is called at the end of a commit on driver. Each regrouped record must
// then be in the shards of two disks, although its source still counts for I4 (I12).
func (s *simulation) checkCommittedRound(driver *machine) {
	s.auditMutex.Lock()
	holders, names := s.findHoldersLocked(true, isShardPath)
	s.auditMutex.Unlock()
	committedAt, commitCount := time.Now(), s.countSteps(commitStep)
	s.processes.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		description, err := driver.newClient().GetCluster(ctx)
		if err != nil || s.countSteps(commitStep) != commitCount {
			return
		}
		s.auditMutex.Lock()
		defer s.auditMutex.Unlock()
		for id, mask := range holders {
			if bits.OnesCount64(mask) != 1 {
				continue
			}
			key := acknowledgedRecord{int64(id), s.acknowledged[int64(id)]}
			var partitionID int
			var offset uint64
			if _, err := fmt.Sscanf(key.position, "%d:%d", &partitionID, &offset); err == nil &&
				partitionID < len(description.Partitions) && offset <= description.Partitions[partitionID].RegroupedThrough {
				noteHolders(s.missingRunCopies, key, mask, names, committedAt, "committed in shards")
			}
		}
		s.addToTotal("checks of committed rounds", 1)
	})
}

// findHoldersLocked returns, at each record ID, one bit for each of the disks with names on
// which that record is durable in a path that isCounted accepts.
func (s *simulation) findHoldersLocked(withDestroyed bool, isCounted func(path string) bool) (holders []uint64, names []string) {
	var files [][]simdisk.DurableFile
	s.withDisks(func(disks []auditedDisk) {
		var counted []*simdisk.Disk
		for _, audited := range disks {
			if withDestroyed || !audited.isDestroyed {
				names, counted = append(names, audited.name), append(counted, audited.disk)
			}
		}
		files = s.disks.ListDurableFiles(counted...)
	})

	holders = make([]uint64, slices.Max(append(slices.Collect(maps.Keys(s.acknowledged)), 0))+1)
	for diskIndex := range files {
		for _, file := range files[diskIndex] {
			if !isCounted(file.Path) || strings.HasSuffix(file.Path, platform.TemporarySuffix) {
				continue
			}
			for _, id := range s.listRecordIDs(file) {
				if id < int64(len(holders)) {
					holders[id] |= 1 << diskIndex
				}
			}
		}
	}
	return holders, names
}

// listRecordIDs returns the IDs of the records in a log file, a segment file or a file of an export.
func (s *simulation) listRecordIDs(file simdisk.DurableFile) []int64 {
	hash := xxh3.HashSeed(file.Data, xxh3.HashString(filepath.Ext(file.Path)))
	ids, found := s.recordIDs[hash]
	if found {
		return ids
	}
	visit := func(row *record.Row) {
		if id, found := findRecordID(row); found {
			ids = append(ids, id)
		}
	}
	path := "/" + filepath.Base(file.Path)
	scratch := new(simdisk.Group).NewDisk()
	err := platform.WriteFileAtomically(scratch, path, file.Data)
	if err == nil && (strings.HasSuffix(file.Path, wal.FileSuffix) || filepath.Base(file.Path) == overwrittenFileName) {
		var batch record.Batch
		err = wal.AuditFile(scratch, path, func(entryData []byte) {
			if partition.DecodeEntryRows(&batch, entryData) == nil {
				for index := range batch.Rows {
					visit(&batch.Rows[index])
				}
			}
		})
	} else if err == nil && !isRecordPath(file.Path) {
		_ = export.AuditFile(scratch, path, visit) // A part may be unfinished, which inspectDisk checks.
	} else if err == nil {
		err = segment.AuditFile(scratch, path, segment.AuditVisitor{Row: visit})
	}
	if err != nil {
		s.failf("decode %s: %v", file.Path, err)
	}
	s.recordIDs[hash] = ids
	return ids
}

// listDestroyedShardPositions returns the positions of the batches with a record that is in a shard on two destroyed disks.
func (s *simulation) listDestroyedShardPositions() map[string]bool {
	s.auditMutex.Lock()
	defer s.auditMutex.Unlock()
	firstHolders, positions := map[int64]*auditedDisk{}, map[string]bool{}
	for _, removed := range s.removedDisks {
		for _, file := range s.disks.ListDurableFiles(removed.disk)[0] {
			if !removed.isDestroyed || !isShardPath(file.Path) {
				continue
			}
			for _, id := range s.listRecordIDs(file) {
				firstHolders[id] = cmp.Or(firstHolders[id], removed)
				if position, found := s.acknowledged[id]; found && firstHolders[id] != removed {
					positions[position] = true
				}
			}
		}
	}
	return positions
}

// noteCorruption lets the present content of target count as a copy from now on.
func (s *simulation) noteCorruption(target *machine) {
	s.auditMutex.Lock()
	defer s.auditMutex.Unlock()
	target.update(func() {
		s.removedDisks = append(s.removedDisks, &auditedDisk{name: target.name + " before its corruption", disk: target.disk.Clone(), isDestroyed: true})
	})
	s.hasCorruption = true
}

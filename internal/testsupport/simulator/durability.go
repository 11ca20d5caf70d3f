package simulator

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
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/stores/wal"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// RecordIDKey is the attribute in which package verify numbers its records.
const RecordIDKey = "verify.record"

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

// durabilityState is guarded by AuditMutex.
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
	// IsCorruptionExposed is set if the nodes have since read the damaged logs and segments.
	IsCorruptionExposed bool
}

// IsRecordPath reports whether path is in a log, a storage replica or a shard.
func IsRecordPath(path string) bool {
	return strings.HasPrefix(path, GetDirectoryPath(datadir.Log)) || strings.HasPrefix(path, GetDirectoryPath(datadir.Storage)) || IsShardPath(path)
}

// IsShardPath reports whether path is in the directory of shards.
func IsShardPath(path string) bool { return strings.HasPrefix(path, GetDirectoryPath(datadir.Shards)) }

func findRecordID(row *record.Row) (int64, bool) {
	value, found := record.FindAttribute(row.Attributes, RecordIDKey)
	return value.Int(), found
}

// recordAcknowledgement is called when the 200 for the protobuf request body arrives.
func (s *simulation) recordAcknowledgement(signal record.Signal, body []byte, position string) {
	var batch record.Batch
	if _, err := otlp.Parse(&batch, signal, body); err != nil {
		s.Failf("parse an acknowledged batch: %v", err)
	}
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	for index := range batch.Rows {
		row := &batch.Rows[index]
		if id, found := findRecordID(row); found {
			s.acknowledged[id] = position
		}
	}
	s.checkTwoCopiesLocked(nil)
}

// CheckTwoCopies notes, for checkOutcomes, each acknowledged record that would not
// be on two disks after a power loss at this instant (I4). With isLost,
// destroyed disks do not count, and the records at the positions that it accepts are exempt.
func (s *simulation) CheckTwoCopies(isLost func(position string) bool) {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	s.checkTwoCopiesLocked(isLost)
}

func (s *simulation) checkTwoCopiesLocked(isLost func(position string) bool) {
	holders, names := s.findHoldersLocked(isLost == nil, IsRecordPath)
	for id, position := range s.acknowledged {
		if isLost == nil || !isLost(position) {
			recordHolders(s.missingCopies, acknowledgedRecord{id, position}, holders[id], names, time.Now(), "durable")
		}
	}
	s.AddToTotal("checks for two durable copies", 1)
}

// recordHolders adds key to missing if mask has fewer than two of the disks with names.
func recordHolders(missing map[acknowledgedRecord]missingCopy, key acknowledgedRecord, mask uint64, names []string, noticedAt time.Time, state string) {
	if mask&(mask-1) != 0 {
		return
	}
	if known, found := missing[key]; !found || noticedAt.Before(known.noticedAt) {
		missing[key] = missingCopy{noticedAt, fmt.Sprintf("%s only on the disks %b, counted from the right, of %q", state, mask, names)}
	}
}

// checkCommittedRound is called at the end of a commit on driver. Each regrouped record must
// then be in the shards of two disks, although its source still counts for I4 (I12).
func (s *simulation) checkCommittedRound(driver *Machine) {
	s.AuditMutex.Lock()
	holders, names := s.findHoldersLocked(true, IsShardPath)
	s.AuditMutex.Unlock()
	committedAt, commitCount := time.Now(), s.CountSteps(CommitStep)
	s.Processes.Go(func() {
		ctx, cancel := context.WithTimeout(s.Ctx, time.Second)
		defer cancel()
		description, err := driver.NewClient().GetCluster(ctx)
		if err != nil || s.CountSteps(CommitStep) != commitCount {
			return
		}
		s.AuditMutex.Lock()
		defer s.AuditMutex.Unlock()
		for id, mask := range holders {
			if bits.OnesCount64(mask) != 1 {
				continue
			}
			key := acknowledgedRecord{int64(id), s.acknowledged[int64(id)]}
			var partitionID int
			var offset uint64
			if _, err := fmt.Sscanf(key.position, "%d:%d", &partitionID, &offset); err == nil &&
				partitionID < len(description.Partitions) && offset <= description.Partitions[partitionID].RegroupedThrough {
				recordHolders(s.missingRunCopies, key, mask, names, committedAt, "committed in shards")
			}
		}
		s.AddToTotal("checks of committed rounds", 1)
	})
}

// findHoldersLocked returns, at each record ID, one bit for each of the disks with names on
// which that record is durable in a path that isCounted accepts.
func (s *simulation) findHoldersLocked(withDestroyed bool, isCounted func(path string) bool) (holders []uint64, names []string) {
	var files [][]simdisk.DurableFile
	s.withDisks(func(disks []AuditedDisk) {
		var counted []*simdisk.Disk
		for _, audited := range disks {
			if withDestroyed || !audited.isDestroyed {
				names, counted = append(names, audited.Name), append(counted, audited.Disk)
			}
		}
		files = s.Disks.ListDurableFiles(counted...)
	})

	holders = make([]uint64, slices.Max(append(slices.Collect(maps.Keys(s.acknowledged)), 0))+1)
	for diskIndex := range files {
		for _, file := range files[diskIndex] {
			if !isCounted(file.Path) || strings.HasSuffix(file.Path, platform.TemporarySuffix) {
				continue
			}
			for _, id := range s.ListRecordIDs(file) {
				if id < int64(len(holders)) {
					holders[id] |= 1 << diskIndex
				}
			}
		}
	}
	return holders, names
}

// ListRecordIDs returns the IDs of the records in a log file, a segment file or a file of an export.
func (s *simulation) ListRecordIDs(file simdisk.DurableFile) []int64 {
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
	if err == nil && (strings.HasSuffix(file.Path, wal.FileSuffix) || filepath.Base(file.Path) == OverwrittenFileName) {
		var batch record.Batch
		err = wal.AuditFile(scratch, path, func(entryData []byte) {
			if logentry.DecodeRows(&batch, entryData) == nil {
				for index := range batch.Rows {
					visit(&batch.Rows[index])
				}
			}
		})
	} else if err == nil && !IsRecordPath(file.Path) {
		_ = export.AuditFile(scratch, path, visit) // A part may be unfinished, which inspectDisk checks.
	} else if err == nil {
		err = audit.VisitFile(scratch, path, audit.Visitor{Row: visit})
	}
	if err != nil {
		s.Failf("decode %s: %v", file.Path, err)
	}
	s.recordIDs[hash] = ids
	return ids
}

// listDestroyedShardPositions returns the positions of the batches with a record that is in a shard on two destroyed disks.
func (s *simulation) listDestroyedShardPositions() map[string]bool {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	firstHolders, positions := map[int64]*AuditedDisk{}, map[string]bool{}
	for _, removed := range s.removedDisks {
		for _, file := range s.Disks.ListDurableFiles(removed.Disk)[0] {
			if !removed.isDestroyed || !IsShardPath(file.Path) {
				continue
			}
			for _, id := range s.ListRecordIDs(file) {
				firstHolders[id] = cmp.Or(firstHolders[id], removed)
				if position, found := s.acknowledged[id]; found && firstHolders[id] != removed {
					positions[position] = true
				}
			}
		}
	}
	return positions
}

// RecordCorruption lets the present content of target count as a copy from now on.
func (s *simulation) RecordCorruption(target *Machine) {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	target.Update(func() {
		s.removedDisks = append(s.removedDisks, &AuditedDisk{Name: target.Name + " before its corruption", Disk: target.Disk.Clone(), isDestroyed: true})
	})
	s.hasCorruption = true
}

// OverwrittenFileName names the file of overwritten log entries.
const OverwrittenFileName = "overwritten" // See docs/internals/format/partition-log.md.

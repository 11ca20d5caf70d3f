package simulation

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/datadir"
	"github.com/torvik/tombline/internal/otlp"
	"github.com/torvik/tombline/internal/partition"
	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/simdisk"
	"github.com/torvik/tombline/internal/wal"
)

// recordIDKey is the attribute in which package verify numbers its records.
const recordIDKey = "verify.record"

// acknowledgedRecord is a record of a batch that got a 200.
type acknowledgedRecord struct {
	// subjectValue is empty if the record names nobody.
	subjectValue, position string
}

// durabilityState is guarded by auditMutex.
type durabilityState struct {
	acknowledged map[int64]acknowledgedRecord
	// recordIDs caches the content of the files of the last check, by their hash.
	recordIDs map[uint64][]int64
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
			s.acknowledged[id] = acknowledgedRecord{subjectValue: string(subjectPattern.Find(slices.Concat(row.Resource, row.Attributes))), position: position}
		}
	}
	s.checkTwoCopiesLocked(nil)
}

// checkTwoCopies checks I4: each acknowledged record would be on two disks after
// a power loss at this instant, unless its subject is being erased. With isLost,
// destroyed disks do not count, and the records at the positions that it accepts are exempt.
func (s *simulation) checkTwoCopies(isLost func(position string) bool) {
	s.auditMutex.Lock()
	defer s.auditMutex.Unlock()
	s.checkTwoCopiesLocked(isLost)
}

func (s *simulation) checkTwoCopiesLocked(isLost func(position string) bool) {
	var names []string
	var files [][]simdisk.DurableFile
	s.withDisks(func(disks []auditedDisk) {
		var counted []*simdisk.Disk
		for _, audited := range disks {
			if isLost == nil || !audited.isDestroyed {
				names, counted = append(names, audited.name), append(counted, audited.disk)
			}
		}
		files = s.disks.ListDurableFiles(counted...)
	})

	// holders has one bit for each disk that holds the record with that ID.
	holders := make([]uint64, slices.Max(append(slices.Collect(maps.Keys(s.acknowledged)), 0))+1)
	cache := make(map[uint64][]int64, len(s.recordIDs))
	for diskIndex := range files {
		for _, file := range files[diskIndex] {
			if !isRecordPath(file.Path) || strings.HasSuffix(file.Path, platform.TemporarySuffix) {
				continue
			}
			hash := xxh3.Hash(file.Data)
			ids, found := s.recordIDs[hash]
			if !found {
				ids = s.decodeRecordIDs(file)
			}
			cache[hash] = ids
			for _, id := range ids {
				if id < int64(len(holders)) {
					holders[id] |= 1 << diskIndex
				}
			}
		}
	}
	s.recordIDs = cache

	for id, acknowledged := range s.acknowledged {
		if mask := holders[id]; mask&(mask-1) == 0 && s.requestedAt[acknowledged.subjectValue].IsZero() && (isLost == nil || !isLost(acknowledged.position)) {
			s.failf("two copies: record %d at position %s is durable only on the disks %b, counted from the right, of %q", id, acknowledged.position, mask, names)
			return
		}
	}
	s.addToTotal("checks for two durable copies", 1)
}

// decodeRecordIDs returns the IDs of the records in a log file or a segment file.
func (s *simulation) decodeRecordIDs(file simdisk.DurableFile) (ids []int64) {
	visit := func(row *record.Row) {
		if id, found := findRecordID(row); found {
			ids = append(ids, id)
		}
	}
	const path = "/file"
	scratch := new(simdisk.Group).NewDisk()
	err := platform.WriteFileAtomically(scratch, path, file.Data)
	if err == nil && strings.HasSuffix(file.Path, wal.FileSuffix) {
		var batch record.Batch
		err = wal.AuditFile(scratch, path, func(entryData []byte) {
			if partition.DecodeEntryRows(&batch, entryData) == nil {
				for index := range batch.Rows {
					visit(&batch.Rows[index])
				}
			}
		})
	} else if err == nil {
		err = segment.AuditFile(scratch, path, segment.AuditVisitor{Row: visit})
	}
	if err != nil {
		s.failf("decode %s: %v", file.Path, err)
	}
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
			for _, id := range s.decodeRecordIDs(file) {
				firstHolders[id] = cmp.Or(firstHolders[id], removed)
				if acknowledged, found := s.acknowledged[id]; found && firstHolders[id] != removed {
					positions[acknowledged.position] = true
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

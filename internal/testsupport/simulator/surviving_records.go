package simulator

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/wal"
)

// listCommittedPositionsLocked returns, by the name of each surviving machine, the positions whose committed copy
// is in its log or its spill. An attempt at another offset is no such copy.
func (s *simulation) listCommittedPositionsLocked() map[string]map[string]bool {
	positions := map[string]map[string]bool{}
	var batch record.Batch
	for _, audited := range s.CloneIntactDisks() {
		found := map[string]bool{}
		positions[audited.Name] = found
		for _, file := range s.Disks.ListDurableFiles(audited.Disk)[0] {
			if _, isFlipped := s.flippedPaths.Load(file.Path); isFlipped || !strings.HasPrefix(file.Path, GetDirectoryPath(datadir.Log)) {
				continue
			}
			if IsSegmentPath(file.Path) {
				for _, id := range s.ListRecordIDs(file) {
					found[s.acknowledged[id]] = true
				}
			} else if strings.HasSuffix(file.Path, wal.FileSuffix) {
				wal.AuditEntries(file.Data, func(index uint64, data []byte) {
					if len(data) == 0 || logentry.DecodeRows(&batch, data) != nil {
						return
					}
					for rowIndex := range batch.Rows {
						if id, hasID := findRecordID(&batch.Rows[rowIndex]); hasID && hasIndex(s.acknowledged[id], logpos.Index(index)) {
							found[s.acknowledged[id]] = true
						}
					}
				})
			}
		}
	}
	return positions
}

// hasIndex reports whether position is that of the log entry with index.
func hasIndex(position string, index logpos.Index) bool {
	var partitionID uint32
	var offset logpos.Offset
	_, err := fmt.Sscanf(position, "%d:%d", &partitionID, &offset)
	return err == nil && partitionrpc.GetIndex(partitionrpc.GetRecoveryCount(offset), offset) == index
}

// needsResend reports whether a recovery has continued without the batch at position, which
// another copy must therefore supply: on a collector, or in the run of a failed round.
func (l lossList) needsResend(position string) bool {
	hasLostRows := func(recovery client.Recovery) bool {
		return slices.ContainsFunc(recovery.WindowLosses, func(loss client.WindowLoss) bool { return loss.EstimatedLostRecordCount > 0 })
	}
	return l.ShardPositions[position] && slices.ContainsFunc(l.Recoveries, hasLostRows) || l.containsPosition(position, func(recovery client.Recovery, offset uint64) bool {
		readable := l.readable[getRecoveryKey(recovery)]
		// A seed has dropped the offsets of lost storage, even if its files still have them.
		isInSeed := readable.committedOn[recovery.Seed][position] && !isInLostStorage(recovery, offset)
		return (isInLostLog(recovery, offset) || isInLostSegment(recovery, offset)) && !readable.storage.positions[position] && !isInSeed
	})
}

// isOnlyInLogs reports whether the batch at position was in a lost shard, and a surviving log had it at each loss of shards.
func (l lossList) isOnlyInLogs(position string) bool {
	return l.isInLostShard(position) && !slices.ContainsFunc(l.Recoveries, func(recovery client.Recovery) bool {
		hasDamage := slices.ContainsFunc(recovery.WindowLosses, func(loss client.WindowLoss) bool { return loss.MaxDamagedRecordCount > 0 })
		return len(recovery.WindowLosses) > 0 && (hasDamage || !l.readable[getRecoveryKey(recovery)].logs.positions[position])
	})
}

// selectRecord returns l as if each batch had only the record id.
func (l lossList) selectRecord(id verify.RecordID, position string) lossList {
	l.readable = maps.Clone(l.readable)
	for key, readable := range l.readable {
		for _, copies := range [...]*readableCopies{&readable.logs, &readable.spills, &readable.storage, &readable.shards} {
			copies.positions = map[string]bool{position: int(id) < len(copies.holders) && copies.holders[id] != 0}
		}
		l.readable[key] = readable
	}
	return l
}

// checkSurvivingRecords requires that a read after the recoveries returns each acknowledged record that a surviving disk has held,
// even if others of its batch are lost. acknowledged has the positions of the records. It returns the number that it has required.
func (l lossList) checkSurvivingRecords(history *verify.History, acknowledged map[int64]string, recoveredAt verify.Instant, retention time.Duration) (requiredCount int, _ error) {
	lastReadAt, end := listLastReads(history)
	outcomes := verify.ListOutcomes(history)
	mayBeLinked := findPossiblyLinkedRecords(history, outcomes)
	for _, number := range slices.Sorted(maps.Keys(acknowledged)) {
		id, position := verify.RecordID(number), acknowledged[number]
		outcome, isKnown := outcomes[id]
		if !isKnown || !l.mayBeLost(position) && !l.needsResend(position) {
			continue
		}
		// A log returns no record that an erasure may have removed from a shard. An arrival time has whole seconds.
		trace, isOld := getContext(history, id).Trace, recoveredAt-outcome.SentAt+time.Second >= history.LinkHorizon/12
		mayBeOmitted := isLinkable(history, id) && (isOld || mayBeLinked(id) || !l.isDeclaredLost(position) && l.mayRouteToLostLinks(trace))
		selected := l.selectRecord(id, position)
		if selected.mayBeLost(position) && (mayBeOmitted || !selected.isOnlyInLogs(position)) || outcome.RemovableAt != math.MaxInt64 || outcome.SentAt+retention < end {
			continue
		}
		if requiredCount++; lastReadAt[id] < recoveredAt {
			return requiredCount, fmt.Errorf("no read returns record %v of position %s, which a surviving disk has held", id, position)
		}
	}
	return requiredCount, nil
}

package simulator

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/roles/placement"
)

// lossList is what the recoveries of a cluster have declared.
type lossList struct {
	Recoveries []client.Recovery
	// lostBatches holds client.Partition.LostBatches by partition.
	lostBatches [][]client.OffsetRange
	// ShardPositions holds the positions of the batches that had a record in a lost shard.
	ShardPositions map[string]bool
	// hasLostLinkRow is nil unless a recovery has reported lost links.
	hasLostLinkRow func(trace int) bool
	// hasLostLinkShard is nil like hasLostLinkRow. It is also true for a trace that had no row in its lost link shard.
	hasLostLinkShard func(trace int) bool
	// hasLostStorage lists the partitions of which a storage replica was destroyed or damaged.
	hasLostStorage   map[uint32]bool
	removedLogStarts []uint64
	recoveryAudit
}

func (s *simulation) listPartitionsWithLostStorage() map[uint32]bool {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	partitions := map[uint32]bool{}
	for _, removed := range s.removedDisks {
		for _, file := range s.Disks.ListDurableFiles(removed.Disk)[0] {
			var id uint32
			if _, err := fmt.Sscanf(file.Path, DataDirectory+"/"+datadir.Storage+"/%d-", &id); err == nil {
				partitions[id] = true
			}
		}
	}
	return partitions
}

// mayKeepRowsWithoutAnswers reports whether recovery can have lost the idempotency record of the batch at position, although it survives.
func (l lossList) mayKeepRowsWithoutAnswers(recovery client.Recovery, position string) bool {
	isOnlyInSpill := recovery.Partition == 0 && l.containsPosition(position, func(_ client.Recovery, offset uint64) bool {
		return slices.ContainsFunc(l.removedLogStarts, func(start uint64) bool {
			return offset > start && recovery.MayBeLostAfter != nil && partitionrpc.GetRecoveryCount(logpos.Offset(*recovery.MayBeLostAfter)) == 0
		})
	})
	mayLackOutcome := recovery.IdempotencyRecordsLost || l.hasLostStorage[recovery.Partition]
	return isOnlyInSpill && !l.readable[getRecoveryKey(recovery)].inOutcomes[position] || mayLackOutcome && !l.hasStoredOutcome(recovery, position)
}

// hasStoredOutcome reports whether a storage replica had the outcome of the batch at position at recovery, or
// must have had it. One that was rebuilt may lack those that all three logs had.
func (l lossList) hasStoredOutcome(recovery client.Recovery, position string) bool {
	readable, hasLostStorage := l.readable[getRecoveryKey(recovery)], l.hasLostStorage[recovery.Partition]
	if readable.inOutcomes[position] && (readable.storage.positions[position] || readable.shards.positions[position]) {
		return true
	}
	if recovery.IdempotencyRecordsLost && (hasLostStorage || len(l.storageNodes[recovery.Partition]) > placement.StorageReplicaCount) {
		return false
	}
	return readable.storage.positions[position] || readable.shards.positions[position] && !hasLostStorage
}

// findKeptDropsEnd returns an instant before which every answered attempt keeps its drops: in each
// recovered log, its entry precedes one that the seed or storage has kept.
func (l lossList) findKeptDropsEnd(history *verify.History) verify.Instant {
	end := verify.Instant(math.MaxInt64)
	for _, recovery := range l.Recoveries {
		if recovery.MayBeLostAfter == nil {
			continue
		}
		var lastKeptStart verify.Instant
		for _, attempt := range history.Operations {
			if !attempt.IsReplayed && (lossList{Recoveries: []client.Recovery{recovery}}).containsPosition(attempt.Position, func(_ client.Recovery, offset uint64) bool {
				isOfLog := partitionrpc.GetRecoveryCount(logpos.Offset(offset)) == partitionrpc.GetRecoveryCount(logpos.Offset(*recovery.MayBeLostAfter))
				return offset <= *recovery.MayBeLostAfter && !recovery.IdempotencyRecordsLost || isOfLog && l.hasStoredOutcome(recovery, attempt.Position)
			}) {
				lastKeptStart = max(lastKeptStart, attempt.Start)
			}
		}
		end = min(end, lastKeptStart)
	}
	return end
}

func (s *simulation) ListLosses(description *client.Cluster) (losses lossList) {
	losses.recoveryAudit, losses.hasLostStorage = s.getRecoveryAudit(), s.listPartitionsWithLostStorage()
	losses.removedLogStarts = s.RemovedLogStarts
	for _, described := range description.Partitions {
		losses.Recoveries = append(losses.Recoveries, described.Recoveries...)
		losses.lostBatches = append(losses.lostBatches, described.LostBatches)
	}
	if slices.ContainsFunc(losses.Recoveries, func(recovery client.Recovery) bool { return len(recovery.WindowLosses) > 0 }) {
		losses.ShardPositions = s.listDestroyedShardPositions()
	}
	if slices.ContainsFunc(losses.Recoveries, func(recovery client.Recovery) bool {
		return slices.ContainsFunc(recovery.WindowLosses, func(loss client.WindowLoss) bool { return loss.LinksLost })
	}) {
		losses.hasLostLinkRow, losses.hasLostLinkShard = s.findDestroyedLinkRows(), s.findLostLinkShards()
	}
	return losses
}

func (l lossList) containsPosition(position string, matches func(recovery client.Recovery, offset uint64) bool) bool {
	var partitionID uint32
	var offset uint64
	if _, err := fmt.Sscanf(position, "%d:%d", &partitionID, &offset); err != nil {
		return false
	}
	return slices.ContainsFunc(l.Recoveries, func(recovery client.Recovery) bool {
		return recovery.Partition == partitionID && matches(recovery, offset)
	})
}

// isDeclaredLost reports whether the retry of the batch at position gets a new answer. It must still duplicate no record.
func (l lossList) isDeclaredLost(position string) bool {
	var partitionID int
	var offset uint64
	_, err := fmt.Sscanf(position, "%d:%d", &partitionID, &offset)
	return err == nil && partitionID < len(l.lostBatches) &&
		slices.ContainsFunc(l.lostBatches[partitionID], func(lost client.OffsetRange) bool { return lost.After < offset && offset <= lost.Through })
}

// isInLostLog reports whether offset is in the part of a log that recovery discarded.
func isInLostLog(recovery client.Recovery, offset uint64) bool {
	after := recovery.MayBeLostAfter
	return after != nil && offset > *after && partitionrpc.GetRecoveryCount(logpos.Offset(offset)) == partitionrpc.GetRecoveryCount(logpos.Offset(*after))
}

// hasLostAnswer reports whether a recovery has declared the idempotency record of position lost.
func (l lossList) hasLostAnswer(position string) bool {
	return l.containsPosition(position, func(recovery client.Recovery, offset uint64) bool {
		return isInLostLog(recovery, offset) || recovery.IdempotencyRecordsLost && offset <= *recovery.MayBeLostAfter
	})
}

// countLogRecoveries counts the recoveries of the logs that have accepted a slot for which isCandidate is true.
func (l lossList) countLogRecoveries(isCandidate func(client.SlotRange) bool) (count int) {
	for _, recovery := range l.Recoveries {
		if recovery.MayBeLostAfter != nil && slices.ContainsFunc(l.slots, func(slots client.SlotRange) bool { return slots.Partition == recovery.Partition && isCandidate(slots) }) {
			count++
		}
	}
	return count
}

// countLogRecoveriesOf is countLogRecoveries for the slot of a batch that was answered with position, which may be empty.
// Without an ingest ID, the slot is a secret, and may be any that the partition of position has had.
func (l lossList) countLogRecoveriesOf(ingestID, position string) int {
	slot := uint16(cluster.HashIngestID(ingestID))
	return l.countLogRecoveries(func(slots client.SlotRange) bool {
		if ingestID != "" {
			return slots.First <= slot && slot <= slots.Last
		}
		return position == "" || slices.ContainsFunc(l.slots, func(other client.SlotRange) bool {
			return strings.HasPrefix(position, fmt.Sprint(other.Partition, ":")) && other.First <= slots.Last && slots.First <= other.Last
		})
	})
}

// followsLostLog reports whether the batch at position was written after a recovery of its log,
// or in a partition that has its slot from a recovered log.
func (l lossList) followsLostLog(ingestID, position string) bool {
	hasOwnRecovery := l.containsPosition(position, func(recovery client.Recovery, _ uint64) bool { return recovery.MayBeLostAfter != nil })
	isInherited := position != "" && l.countLogRecoveriesOf(ingestID, position) > l.countLogRecoveries(func(slots client.SlotRange) bool {
		return strings.HasPrefix(position, fmt.Sprint(slots.Partition, ":"))
	})
	return isInherited || hasOwnRecovery && l.containsPosition(position, func(_ client.Recovery, offset uint64) bool {
		return partitionrpc.GetRecoveryCount(logpos.Offset(offset)) > 0
	})
}

// isInLostStorage reports whether offset is in the range that recovery has given up with both storage replicas.
func isInLostStorage(recovery client.Recovery, offset uint64) bool {
	return recovery.LostThrough != nil && recovery.LostAfter < offset && offset <= *recovery.LostThrough
}

// isInLostSegment reports whether offset is in a range that recovery has given up as missing or damaged.
func isInLostSegment(recovery client.Recovery, offset uint64) bool {
	return isInLostStorage(recovery, offset) ||
		slices.ContainsFunc(recovery.DamagedRanges, func(damaged client.DamagedRange) bool { return damaged.After < offset && offset <= damaged.Through })
}

// isInLostShard is true for the last position of a batch that had a record in a lost shard, at any position.
func (l lossList) isInLostShard(position string) bool {
	return l.ShardPositions[position] && slices.ContainsFunc(l.Recoveries, func(recovery client.Recovery) bool {
		return len(recovery.WindowLosses) > 0 && !l.readable[getRecoveryKey(recovery)].shards.positions[position]
	})
}

// listLostBatches returns the indexes of the batches of history with a position that isLost accepts.
func listLostBatches(history *verify.History, isLost func(position string) bool) map[int]bool {
	indexes := map[int]bool{}
	for _, attempt := range history.Operations {
		if attempt.Kind == verify.KindIngest && isLost(attempt.Position) {
			indexes[attempt.Batch] = true
		}
	}
	return indexes
}

// mayChangeAnswer reports whether a recovery can have freed the ID of the batch at position.
func (l lossList) mayChangeAnswer(position string) bool {
	return l.isDeclaredLost(position) || slices.ContainsFunc(l.Recoveries, func(recovery client.Recovery) bool {
		return lossList{Recoveries: []client.Recovery{recovery}}.hasLostAnswer(position) &&
			(!l.hasStoredOutcome(recovery, position) || l.mayKeepRowsWithoutAnswers(recovery, position))
	})
}

// mayForgetAnswer reports whether such a recovery can lie between answer and attempt.
func (l lossList) mayForgetAnswer(history *verify.History, recoveredAt time.Time, answer, attempt *verify.Operation) bool {
	return l.mayChangeAnswer(answer.Position) && !history.Epoch.Add(answer.Start).After(recoveredAt) && history.Epoch.Add(attempt.End).After(l.firstCallAt)
}

// mayBeLost reports whether a recovery has declared that the records at position
// may be lost, while one of them had no readable copy on a surviving disk.
func (l lossList) mayBeLost(position string) bool {
	return l.isInLostShard(position) || l.containsPosition(position, func(recovery client.Recovery, offset uint64) bool {
		readable := l.readable[getRecoveryKey(recovery)]
		if isInLostLog(recovery, offset) || isInLostStorage(recovery, offset) {
			return !readable.logs.positions[position] && !readable.storage.positions[position] && !readable.shards.positions[position]
		}
		return isInLostSegment(recovery, offset) && !readable.storage.positions[position] && (recovery.MayBeLostAfter == nil || !readable.spills.positions[position])
	})
}

// exemptRunCopies deletes the entries of missing that were noted at a position that may be lost.
func (l lossList) exemptRunCopies(missing map[acknowledgedRecord]missingCopy) {
	maps.DeleteFunc(missing, func(key acknowledgedRecord, _ missingCopy) bool { return l.mayBeLost(key.position) })
}

// getBatchID returns a string that the batches with one ingest ID share.
func getBatchID(history *verify.History, batchIndex int) string {
	return cmp.Or(history.Batches[batchIndex].IngestID, fmt.Sprint(batchIndex))
}

// exemptLinks marks the traces whose links may be lost: after a reported loss of links, those with a
// link row on two destroyed or damaged disks, and after a damaged range, those of its batches.
func (l lossList) exemptLinks(history *verify.History, recoveredAt verify.Instant) {
	hasDamagedRange := slices.ContainsFunc(l.Recoveries, func(recovery client.Recovery) bool { return len(recovery.DamagedRanges) > 0 })
	if !hasDamagedRange && l.hasLostLinkRow == nil {
		return
	}
	history.LinksLostBefore, history.TracesWithLostLinks = recoveredAt, map[int]bool{}
	hasPosition := listLostBatches(history, func(position string) bool { return position != "" })
	isDamaged := listLostBatches(history, func(position string) bool { return l.containsPosition(position, isInLostSegment) })
	for batchIndex, batch := range history.Batches {
		for _, relations := range batch.Contexts {
			if hasDamagedRange && (isDamaged[batchIndex] || !hasPosition[batchIndex]) || l.hasLostLinkRow != nil && l.hasLostLinkRow(relations.Trace) {
				history.TracesWithLostLinks[relations.Trace] = true
			}
		}
	}
}

// exemptBatches turns each answer about a batch that may be lost into an unknown
// outcome. A lost log takes idempotency records and drop counts with it, so a retry can get
// a new answer. It can store a second copy only after mayKeepRowsWithoutAnswers.
// An attempt that starts after RecoveredAt cannot be in a lost log.
func (l lossList) exemptBatches(history *verify.History, recoveredAt time.Time) {
	l.exemptLinks(history, recoveredAt.Sub(history.Epoch))
	l.exemptOmittedRecords(history, recoveredAt.Sub(history.Epoch))
	l.exemptLateConflicts(history, recoveredAt.Sub(history.Epoch))
	keptDropsEnd := l.findKeptDropsEnd(history)
	isExempt, mayRepeat, hasUnknownOutcome, positions := map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]string{}
	for index := range history.Operations {
		if operation := &history.Operations[index]; operation.Kind == verify.KindIngest {
			id, ingestID := getBatchID(history, operation.Batch), history.Batches[operation.Batch].IngestID
			precedesRecovery := !history.Epoch.Add(operation.Start).After(recoveredAt)
			hasUnknownOutcome[id] = hasUnknownOutcome[id] || precedesRecovery && operation.Position == "" && operation.Status != http.StatusConflict
			mayRepeat[id] = mayRepeat[id] || l.hasLostAnswer(operation.Position) || hasUnknownOutcome[id] && l.followsLostLog(ingestID, operation.Position)
			isExempt[id] = isExempt[id] || l.mayBeLost(operation.Position) || l.mayChangeAnswer(operation.Position) || l.needsResend(operation.Position)
			// A replay has the position of another entry than that of its drops.
			operation.KeepsDrops = !operation.IsReplayed && !l.hasLostAnswer(operation.Position) || operation.End < keptDropsEnd
			positions[id] = cmp.Or(positions[id], operation.Position)
		}
	}
	for batchIndex := range history.Batches {
		batch, id := &history.Batches[batchIndex], getBatchID(history, batchIndex)
		if l.countLogRecoveriesOf(batch.IngestID, positions[id]) > 0 {
			batch.DropsLostBefore = recoveredAt.Sub(history.Epoch)
		}
		if mayRepeat[id] {
			duplicating := l
			duplicating.Recoveries = slices.DeleteFunc(slices.Clone(l.Recoveries), func(recovery client.Recovery) bool {
				audited := l.readable[getRecoveryKey(recovery)].hasRowsWithoutOutcome
				return !l.mayKeepRowsWithoutAnswers(recovery, positions[id]) || !audited[batchIndex]
			})
			batch.LogRecoveryCount = duplicating.countLogRecoveriesOf(batch.IngestID, positions[id])
		}
	}
	l.markLaterArrivals(history)
	l.exemptAnswers(history, recoveredAt.Sub(history.Epoch), func(id string) bool { return isExempt[id] || mayRepeat[id] && hasUnknownOutcome[id] })
	for index := range history.Operations {
		operation := &history.Operations[index]
		seenCounts := map[verify.RecordID]int{}
		operation.Records = slices.DeleteFunc(operation.Records, func(id verify.RecordID) bool {
			seenCounts[id]++
			batchIndex := int(id) / recordIDsPerBatch
			return seenCounts[id] > 1 && batchIndex < len(history.Batches) && seenCounts[id] <= 1+history.Batches[batchIndex].LogRecoveryCount
		})
	}
}

// markLaterArrivals sets MayStoreAgain for the attempts that end after a recovery can have freed the ID
// of their answered batch, and have an unknown outcome or the first response with another position.
func (l lossList) markLaterArrivals(history *verify.History) {
	positions := map[int][]string{}
	for index := range history.Operations {
		attempt := &history.Operations[index]
		known := positions[attempt.Batch]
		if attempt.Kind != verify.KindIngest || attempt.Status == http.StatusConflict || slices.Contains(known, attempt.Position) {
			continue
		}
		attempt.MayStoreAgain = history.Epoch.Add(attempt.End).After(l.firstCallAt) && slices.ContainsFunc(known, l.mayChangeAnswer)
		if attempt.Position != "" {
			positions[attempt.Batch] = append(known, attempt.Position)
		}
	}
}

// recordIDsPerBatch is the factor of the batch index in a verify.RecordID.
const recordIDsPerBatch = 32

// exemptAnswers leaves each batch whose ID isExempt accepts only the first answer that promises all its records, and
// the replays of that. checkRetryAnswers and checkRestoredRecords cover the others.
func (l lossList) exemptAnswers(history *verify.History, recoveredAt verify.Instant, isExempt func(id string) bool) {
	hasLostShard := listLostBatches(history, l.isInLostShard)
	promisesRecords := func(attempt *verify.Operation) bool {
		if !hasLostShard[attempt.Batch] && !l.mayBeLost(attempt.Position) {
			return true
		}
		mayBePartlyLost := !l.isDeclaredLost(attempt.Position) && (hasLostShard[attempt.Batch] || l.containsPosition(attempt.Position, isInLostSegment))
		return attempt.Start > recoveredAt && (!attempt.IsReplayed || !mayBePartlyLost)
	}
	promised, mayBeStored, hasWinner := map[int]string{}, map[int]bool{}, map[string]bool{}
	// A 409 before the first recovery is final, unless a later attempt can have taken the freed ID.
	precedesRecovery := func(attempt *verify.Operation) bool { return history.Epoch.Add(attempt.End).Before(l.firstCallAt) }
	mayTakeID := map[int]bool{}
	var attempts []*verify.Operation
	for index := range history.Operations {
		if attempt := &history.Operations[index]; attempt.Kind == verify.KindIngest && isExempt(getBatchID(history, attempt.Batch)) {
			attempts, mayBeStored[attempt.Batch] = append(attempts, attempt), mayBeStored[attempt.Batch] || attempt.Status != http.StatusConflict
			mayTakeID[attempt.Batch] = mayTakeID[attempt.Batch] || attempt.Status != http.StatusConflict && !precedesRecovery(attempt)
		}
	}
	for _, attempt := range attempts {
		if id := getBatchID(history, attempt.Batch); attempt.Status == http.StatusOK && promised[attempt.Batch] == "" && promisesRecords(attempt) {
			// Another payload has taken a freed ID.
			if hasWinner[id] {
				history.Batches[attempt.Batch].IngestID = ""
			}
			promised[attempt.Batch], hasWinner[id] = attempt.Position, true
		}
		if l.needsResend(attempt.Position) {
			attempt.End = max(attempt.End, recoveredAt)
		}
		mayOutliveConflict := mayTakeID[attempt.Batch] || mayBeStored[attempt.Batch] && !precedesRecovery(attempt)
		if attempt.Status == http.StatusOK && attempt.Position != promised[attempt.Batch] || attempt.Status == http.StatusConflict && mayOutliveConflict {
			attempt.Status = 0
		}
	}
}

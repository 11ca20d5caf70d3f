package simulation

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// lossList is what the recoveries of a cluster have declared.
type lossList struct {
	recoveries []client.Recovery
	// shardPositions holds the positions of the batches that had a record in a lost shard.
	shardPositions map[string]bool
}

func (s *simulation) listLosses(description *client.Cluster) (losses lossList) {
	for _, described := range description.Partitions {
		losses.recoveries = append(losses.recoveries, described.Recoveries...)
	}
	if slices.ContainsFunc(losses.recoveries, func(recovery client.Recovery) bool { return len(recovery.WindowLosses) > 0 }) {
		losses.shardPositions = s.listDestroyedShardPositions()
	}
	return losses
}

func (l lossList) containsPosition(position string, matches func(recovery client.Recovery, offset uint64) bool) bool {
	var partitionID uint32
	var offset uint64
	if _, err := fmt.Sscanf(position, "%d:%d", &partitionID, &offset); err != nil {
		return false
	}
	return slices.ContainsFunc(l.recoveries, func(recovery client.Recovery) bool {
		return recovery.Partition == partitionID && matches(recovery, offset)
	})
}

// isInLostLog reports whether position is in the part of a log that a recovery discarded.
func (l lossList) isInLostLog(position string) bool {
	return l.containsPosition(position, func(recovery client.Recovery, offset uint64) bool {
		after := recovery.MayBeLostAfter
		return after != nil && offset > *after && partitionrpc.GetRecoveryCount(offset) == partitionrpc.GetRecoveryCount(*after)
	})
}

// hasLostAnswer reports whether a recovery has declared the idempotency record of position lost.
func (l lossList) hasLostAnswer(position string) bool {
	return l.isInLostLog(position) || l.containsPosition(position, func(recovery client.Recovery, offset uint64) bool {
		return recovery.IdempotencyRecordsLost && offset <= *recovery.MayBeLostAfter
	})
}

func (l lossList) hasLostLog() bool { return l.countLogRecoveries() > 0 }

func (l lossList) countLogRecoveries() (count int) {
	for _, recovery := range l.recoveries {
		if recovery.MayBeLostAfter != nil {
			count++
		}
	}
	return count
}

// followsLostLog reports whether position was written after a recovery of its log,
// or in an added partition, whose slots may have come from a recovered log.
func (l lossList) followsLostLog(position string, initialPartitionCount int) bool {
	var partitionID int
	if _, err := fmt.Sscanf(position, "%d:", &partitionID); err == nil && partitionID >= initialPartitionCount && l.hasLostLog() {
		return true
	}
	return l.containsPosition(position, func(_ client.Recovery, offset uint64) bool { return partitionrpc.GetRecoveryCount(offset) > 0 })
}

// mayBeLost reports whether a recovery has declared that the records at position may be lost.
func (l lossList) mayBeLost(position string) bool {
	return l.shardPositions[position] || l.isInLostLog(position) || l.containsPosition(position, func(recovery client.Recovery, offset uint64) bool {
		// A damaged range without a count has no file on any disk.
		isMissing := func(damaged client.DamagedRange) bool {
			return damaged.MaxLostRecordCount == nil && damaged.After < offset && offset <= damaged.Through
		}
		return recovery.LostThrough != nil && recovery.LostAfter < offset && offset <= *recovery.LostThrough || slices.ContainsFunc(recovery.DamagedRanges, isMissing)
	})
}

// exemptRunCopies deletes the entries of missing that were noted at a position that may be lost.
func (l lossList) exemptRunCopies(missing map[acknowledgedRecord]missingCopy) {
	maps.DeleteFunc(missing, func(key acknowledgedRecord, _ missingCopy) bool { return l.mayBeLost(key.position) })
}

func TestLostLogExemptsOnlyItsOwnPositions(t *testing.T) {
	lastKeptOffset := uint64(29)
	losses := lossList{recoveries: []client.Recovery{{MayBeLostAfter: &lastKeptOffset}}}
	kept, lost, retried := acknowledgedRecord{1, "0:29"}, acknowledgedRecord{2, "0:38"}, acknowledgedRecord{2, "0:1099511627884"}
	missing := map[acknowledgedRecord]missingCopy{}
	for index, key := range []acknowledgedRecord{kept, lost, retried} {
		noteHolders(missing, key, 1, []string{"n1"}, time.Unix(int64(index), 0), "committed in shards")
	}
	losses.exemptRunCopies(missing)
	for key, expected := range map[acknowledgedRecord]bool{kept: true, lost: false, retried: true} {
		if _, isReported := missing[key]; isReported != expected {
			t.Errorf("the single copy of %v is reported: %t, expected %t", key, isReported, expected)
		}
	}
}

// exemptBatches turns each answer about a batch that may be lost into an unknown
// outcome. A lost log takes idempotency records and drop counts with it, while
// storage may keep the records: a retry of such a batch can store it again.
// An attempt that starts after recoveredAt cannot be in a lost log.
func (l lossList) exemptBatches(history *verify.History, recoveredAt time.Time, initialPartitionCount int) {
	for _, recovery := range l.recoveries {
		if slices.ContainsFunc(recovery.WindowLosses, func(loss client.WindowLoss) bool { return loss.LinksLost }) {
			history.LinksLostBefore = recoveredAt.Sub(history.Epoch)
		}
	}
	getID := func(batchIndex int) string {
		if id := history.Batches[batchIndex].IngestID; id != "" {
			return id
		}
		return fmt.Sprint(batchIndex)
	}
	isExempt, mayRepeat, hasUnknownOutcome := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, operation := range history.Operations {
		if operation.Kind == verify.KindIngest {
			id := getID(operation.Batch)
			precedesRecovery := !history.Epoch.Add(operation.Start).After(recoveredAt)
			hasUnknownOutcome[id] = hasUnknownOutcome[id] || precedesRecovery && operation.Position == "" && operation.Status != http.StatusConflict
			mayRepeat[id] = mayRepeat[id] || l.hasLostAnswer(operation.Position) || hasUnknownOutcome[id] && l.followsLostLog(operation.Position, initialPartitionCount)
			isExempt[id] = isExempt[id] || l.mayBeLost(operation.Position)
		}
	}
	isRepeatable := func(batchIndex int) bool { return mayRepeat[getID(batchIndex)] }
	for batchIndex := range history.Batches {
		if isRepeatable(batchIndex) {
			history.Batches[batchIndex].LogRecoveryCount = l.countLogRecoveries()
		}
	}
	for index := range history.Operations {
		operation := &history.Operations[index]
		if operation.Kind == verify.KindIngest && (isExempt[getID(operation.Batch)] || isRepeatable(operation.Batch)) || operation.Kind == verify.KindDrops && l.hasLostLog() {
			operation.Status = 0
		}
		// A time bucket does not say which batch it counts twice.
		if operation.Kind == verify.KindHistogram && l.hasLostLog() {
			operation.Status = 0
		}
		isSeen := map[verify.RecordID]bool{}
		operation.Records = slices.DeleteFunc(operation.Records, func(id verify.RecordID) bool {
			isRepeated := isSeen[id]
			isSeen[id] = true
			return isRepeated && isRepeatable(int(id)/recordIDsPerBatch)
		})
		for batchIndex := range operation.BatchCounts {
			if isRepeatable(batchIndex) {
				delete(operation.BatchCounts, batchIndex)
			}
		}
	}
}

// recordIDsPerBatch is the factor of the batch index in a verify.RecordID.
const recordIDsPerBatch = 32

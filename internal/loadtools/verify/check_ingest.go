package verify

import (
	"fmt"
	"net/http"
	"slices"
)

func (c *checker) checkIngest() {
	batchesByID := map[string][]int{}
	for batchIndex, batch := range c.history.Batches {
		if batch.IngestID != "" {
			batchesByID[batch.IngestID] = append(batchesByID[batch.IngestID], batchIndex)
		}
	}
	for batchIndex, batch := range c.history.Batches {
		c.checkConflicts(batchIndex, batchesByID[batch.IngestID])
		if answer := c.batches[batchIndex].answer; answer != nil {
			c.checkRetries(batchIndex)
			c.checkRejectedCount(batchIndex)
			description := fmt.Sprintf("batch %d of %s", batchIndex, c.history.Name)
			if other, found := c.shared.positions[answer.Position]; found || answer.Position == "" {
				c.addViolation(RulePosition, answer, "%s has position %q, like %s", description, answer.Position, other)
			}
			c.shared.positions[answer.Position] = description
		}
	}
}

// checkConflicts checks that of the batches with one ID exactly one can win, for ever.
func (c *checker) checkConflicts(batchIndex int, batchesWithID []int) {
	batch := &c.batches[batchIndex]
	for _, rivalIndex := range batchesWithID {
		if rivalIndex < batchIndex && batch.answer != nil && c.batches[rivalIndex].answer != nil {
			c.addViolation(RuleConflict, batch.answer, "batches %d and %d have one ID and both got a 200", rivalIndex, batchIndex)
		}
	}
	for _, attempt := range batch.attempts {
		if attempt.Status != http.StatusConflict {
			continue
		}
		hasWinner := slices.ContainsFunc(batchesWithID, func(rivalIndex int) bool {
			return c.batches[rivalIndex].sentAt < attempt.End && !c.batches[rivalIndex].isRefused
		})
		if batch.answer != nil || !hasWinner {
			c.addViolation(RuleConflict, attempt, "batch %d got a 409, but no other payload can be stored under its ID", batchIndex)
		}
	}
}

func (c *checker) checkRetries(batchIndex int) {
	first := c.batches[batchIndex].answer
	hasOriginal := false
	for _, attempt := range c.batches[batchIndex].attempts {
		if !attempt.isSuccess() {
			continue
		}
		if attempt.Position != first.Position || attempt.Digest != first.Digest {
			c.addViolation(RuleRetryAnswer, attempt, "batch %d got position %s and %d rejected records, but first %s and %d",
				batchIndex, attempt.Position, attempt.RejectedCount, first.Position, first.RejectedCount)
		}
		if !attempt.IsReplayed && (hasOriginal || attempt.Start > first.End) {
			c.addViolation(RuleRetryAnswer, attempt, "a retry of batch %d is not marked as replayed", batchIndex)
		}
		hasOriginal = hasOriginal || !attempt.IsReplayed
	}
}

func (c *checker) checkRejectedCount(batchIndex int) {
	batch := &c.batches[batchIndex]
	minimum, maximum := 0, 0
	for ordinal, removals := range batch.removals {
		if c.history.Batches[batchIndex].getContext(ordinal).IsMalformed || removals.findRule(0, batch.sentAt, batch.answer.End) != "" {
			minimum++
		}
		if removals.mayBeRemovedBy(batch.answer.End) {
			maximum++
		}
	}
	if count := batch.answer.RejectedCount; count < minimum || count > maximum {
		c.addViolation(RuleRejectedCount, batch.answer, "batch %d has %d rejected records, expected %d to %d", batchIndex, count, minimum, maximum)
	}
}

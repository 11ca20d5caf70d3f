package verify

import (
	"net/http"
	"slices"
	"time"
)

// LedgerLoss declares that the controllers lost the end of their log. Its times are by the
// wall clock of the recorders.
type LedgerLoss struct {
	// KeptUntil is a time before the most recent of the running survivors fell behind, or before the backup began.
	KeptUntil time.Time
	// KeptSequence is the last sequence that the recovery has named, or 0. No request through it may be lost.
	KeptSequence uint64
	// LostAt is a time at which the old controllers had stopped and the new ones did not answer yet.
	LostAt time.Time
	// MergedAt, unless it is zero, is when the log of a controller that the recovery could not ask was merged. A list may lack its requests until then.
	MergedAt time.Time
	// IsRestore is set if every disk was lost, and a new cluster formed from a ledger backup.
	// Otherwise the controllers were recovered from a survivor.
	IsRestore bool
}

// split returns the operations of history that ended before the loss, and the history
// as the cluster knows it afterwards: what it may have forgotten has an unknown outcome.
func (l LedgerLoss) split(history *History) (before, after *History) {
	keptUntil, lostAt := l.KeptUntil.Sub(history.Epoch), l.LostAt.Sub(history.Epoch)
	before, after = new(*history), new(*history)
	before.Operations, after.Operations = nil, nil
	// A request in flight at the loss can have taken effect in either history.
	for _, operation := range history.Operations {
		if operation.End < lostAt {
			before.Operations = append(before.Operations, operation)
		} else if operation.Start < lostAt && isWrite(operation.Kind) {
			before.Operations = append(before.Operations, forgetOutcome(operation))
		}
	}
	known := newChecker(before, newReport(), nil)
	mayBeLost := func(subjectIndex int) bool {
		subject := known.getSubject(subjectIndex)
		return subject.requestedAt != never && subject.acceptedAt >= keptUntil
	}
	hasKeptRequest := map[int]bool{}
	for _, operation := range before.Operations {
		if operation.Kind == KindErase && len(operation.Erasures) > 0 && operation.Erasures[0].Sequence <= l.KeptSequence {
			hasKeptRequest[operation.Subject] = true
		}
	}
	isKept, isOldExport := map[string]bool{}, map[string]bool{}
	for _, operation := range history.Operations {
		for _, state := range operation.Erasures {
			isKept[state.ID] = isKept[state.ID] || operation.Start > lostAt
		}
		isOldExport[operation.Export] = operation.Export != "" && (isOldExport[operation.Export] || operation.Start < lostAt)
	}
	after.keptSubjects = map[int]subjectFacts{}
	for subjectIndex := range known.subjects {
		// Every node has the tombstone of a completed erasure, so the recovery adopts it.
		if subject := known.getEarliestFacts(subjectIndex); subject.completedAt < keptUntil || subject.completedAt != never && !l.IsRestore {
			after.keptSubjects[subjectIndex] = subject
		}
	}
	for _, operation := range history.Operations {
		isAboutErasure := slices.Contains([]Kind{KindErase, KindEraseConflict, KindStatus, KindReceipt, KindDrops}, operation.Kind)
		if !l.MergedAt.IsZero() && operation.Start < l.MergedAt.Sub(history.Epoch) {
			operation.IsListHead = false
		}
		switch isOld := operation.End < lostAt; {
		case isOldExport[operation.Export]:
			if isOld || operation.Kind != KindDownload || !operation.isSuccess() {
				continue
			}
			operation.Export = ""
		case !isOld && isAboutErasure && mayBeLost(operation.Subject):
			// Its key may be free or taken by a KindEraseConflict, and the adopted tombstone has its counts.
			if operation.Status == http.StatusNotFound && !hasKeptRequest[operation.Subject] || operation.Kind == KindEraseConflict || operation.Kind == KindDrops ||
				operation.Kind == KindErase && operation.Status == http.StatusConflict {
				continue
			}
			operation.Removed.RemovedRecordCount = nil
		case !isOld, operation.Kind == KindIngest && !l.IsRestore:
		case operation.End < keptUntil && operation.Kind != KindIngest && operation.Kind != KindDrops && (isAboutErasure || isWrite(operation.Kind)):
		case operation.Kind == KindErase && mayBeLost(operation.Subject) && len(operation.Erasures) > 0 && isKept[operation.Erasures[0].ID]:
			operation.Erasures = []ErasureState{{ID: operation.Erasures[0].ID, Sequence: operation.Erasures[0].Sequence}}
		case isWrite(operation.Kind):
			operation = forgetOutcome(operation)
		default:
			continue
		}
		after.Operations = append(after.Operations, operation)
	}
	return before, after
}

func isWrite(kind Kind) bool {
	return kind == KindIngest || kind == KindErase || kind == KindRuleChange || kind == KindOtherParty || kind == KindHorizonRaise || kind == KindUpgrade
}

// forgetOutcome returns a write as a request without an answer.
func forgetOutcome(write Operation) Operation {
	return Operation{Kind: write.Kind, Node: write.Node, Start: write.Start, End: write.End, Batch: write.Batch, Subject: write.Subject}
}

// getEarliestFacts is getSubject, but counts an erasure that was lost while its tombstone was kept.
func (c *checker) getEarliestFacts(subjectIndex int) subjectFacts {
	if subject, found := c.history.keptSubjects[subjectIndex]; found {
		return subject
	}
	return c.getSubject(subjectIndex)
}

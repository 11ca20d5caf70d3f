package partition

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// maxOutcomeBytes of idempotency records end the Outcomes of one poll at the next entry.
const maxOutcomeBytes = 512 << 10

// findDivergence returns the offset after which stored, the history of a storage replica, differs
// from the log. That takes a leader which was elected by a replica with an undetected rollback.
func (r *replica) findDivergence(stored partitionrpc.History) (commonOffset uint64, hasDiverged bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	terms := r.state.Terms
	// Storage keeps what a recovery has lost from the log.
	if partitionrpc.GetRecoveryCount(stored.Through) != r.recoveryCount {
		return 0, false
	}
	commonOffset, isKnown := stored.Terms.FindCommonOffset(terms)
	if !isKnown {
		// An earlier release wrote no tag, and the log forgets the terms that storage has passed.
		if stored.Terms.FindTerm(stored.Through).Tag == 0 || terms.FindTerm(stored.Through).Number == 0 {
			return 0, false
		}
		commonOffset = r.state.Durable
	}
	commonOffset = max(min(commonOffset, r.state.Offset), r.getOffset(0))
	return commonOffset, commonOffset < stored.Through
}

// confirmDivergence is findDivergence, unless a later leader has written stored.
func (r *replica) confirmDivergence(ctx context.Context, stored partitionrpc.History) (commonOffset uint64, hasDiverged bool, err error) {
	if _, hasDiverged = r.findDivergence(stored); !hasDiverged {
		return 0, false, nil
	}
	if _, err := r.confirmLeadership(ctx, 0); err != nil {
		return 0, false, err
	}
	commonOffset, hasDiverged = r.findDivergence(stored)
	return commonOffset, hasDiverged, nil
}

// readOutcomes returns the outcomes after the offset after, through
// at most through. It omits what a damaged table cannot supply, because storage must still advance.
func (r *replica) readOutcomes(after, through uint64) *partitionrpc.Outcomes {
	r.mutex.Lock()
	// A replica that has followed the log gets no gap, because a seed that was rolled back can lack replicated entries too.
	if after < r.state.Durable {
		after = max(after, min(r.state.Replicated, through-1))
	}
	outcomes := &partitionrpc.Outcomes{After: after, History: partitionrpc.History{Terms: r.state.Terms, Through: through}}
	unwritten, releasedThrough, isListed := r.unwrittenRecords, r.releasedThrough, after >= r.dropsListedAfter
	var sequences []uint64
	for sequence, offset := range r.lastDropOffsets {
		if offset > after {
			sequences = append(sequences, sequence)
		}
	}
	r.mutex.Unlock()

	lastOffset := after
	addRecord := func(logged *idempotency.LoggedRecord) bool {
		if len(outcomes.Records) >= maxOutcomeBytes && logged.LogOffset > lastOffset {
			outcomes.Through = lastOffset
		}
		// A recovered log imports the records of other partitions from those again.
		if after < logged.LogOffset && logged.LogOffset <= outcomes.Through && logged.Partition == r.partition {
			outcomes.AddRecord(logged)
			lastOffset = logged.LogOffset
		}
		return logged.LogOffset <= outcomes.Through
	}
	err := r.table.ForEachRecord(after, min(releasedThrough, through), addRecord)
	for index := range unwritten {
		addRecord(&unwritten[index])
	}
	if err == nil && !isListed {
		var written []uint64
		written, err = r.table.ListChangedSequences(after)
		sequences = append(sequences, written...)
	}
	slices.Sort(sequences)
	for _, sequence := range slices.Compact(sequences) {
		if err == nil && sequence != partitionrpc.AllErasures {
			var totals []idempotency.Drop
			if totals, err = r.readDropTotals(sequence); err == nil {
				outcomes.DropTotals = append(outcomes.DropTotals, totals...)
			}
		}
	}
	if err != nil {
		r.logger.Warn("storage gets a segment without all of its idempotency records and drop counts", "error", err)
	}
	return outcomes
}

package leader

import (
	"context"
	"errors"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/state"
)

// proposal is an entry that the leader has proposed.
type proposal struct {
	batches.ProposedEntry
	// With hasClaim, the proposal holds the claim on claimedID until it ends.
	claimedID protocol.Digest
	hasClaim  bool
	sizeBytes int
	// done is closed when the entry is applied, or when the term ends.
	done chan struct{}
	// isDiscarded is set if the entry has not reached the log.
	isDiscarded bool
	// rows receives the rows of the entry, if it has any.
	rows *batches.ProposedRows
}

// proposeLocked appends data to the log after every earlier proposal.
func (l *Leader) proposeLocked(data []byte) (*proposal, error) {
	if l.hasEnded {
		return nil, l.log.NewNotLeaderError()
	}
	if err := l.log.Group.Propose(l.term, data); status.Is(err, status.NotLeader) {
		return nil, l.log.NewNotLeaderError()
	} else if err != nil {
		return nil, err
	}
	proposed := &proposal{sizeBytes: len(data), done: make(chan struct{})}
	l.proposals = append(l.proposals, proposed)
	l.proposedBytes += len(data)
	if logentry.IsBoundary(data) {
		l.uncutEntryCount, l.uncutRowCount, l.uncutBodyBytes, l.cutAt, l.mustCut = 0, 0, 0, time.Now(), false
		l.uncutRows = new(batches.ProposedRows)
	} else if l.uncutEntryCount++; l.uncutEntryCount == 1 {
		l.firstUncutAt = time.Now()
		l.wakeUp()
	}
	return proposed, nil
}

// CompleteProposalLocked takes each applied entry with data, by its term and offset.
func (l *Leader) CompleteProposalLocked(term uint64, offset logpos.Offset) {
	if term == l.term {
		l.completeProposal(offset, l.log.Uncut)
	}
}

// completeProposal ends the oldest proposal. A leader applies its own entries
// in the order in which it proposed them.
func (l *Leader) completeProposal(offset logpos.Offset, target *state.Range) {
	oldest := l.proposals[0]
	l.proposals[0], l.proposals = nil, l.proposals[1:]
	l.proposedBytes -= oldest.sizeBytes
	oldest.Offset = offset
	if oldest.rows != nil && target != nil {
		target.Proposed = oldest.rows
	}
	if oldest.HasUnlistedTraces.Load() && target != nil {
		target.Unlisted = append(target.Unlisted, &oldest.ProposedEntry)
	}
	if oldest.hasClaim {
		l.releaseClaimLocked(oldest.claimedID)
	}
	close(oldest.done)
}

// discardedError is the error of an entry that will never commit, as in a handover.
type discardedError struct{ error }

func (e discardedError) Unwrap() error { return e.error }

// convertCommitError lets the router send a batch again only if its entry was discarded.
func convertCommitError(err error) error {
	if err == nil {
		return nil
	}
	if discarded, isDiscarded := errors.AsType[discardedError](err); isDiscarded {
		return discarded.error
	}
	return protocol.NewUnknownOutcomeError(err)
}

// waitForProposal returns nil once proposed is committed and applied.
func (l *Leader) waitForProposal(ctx context.Context, proposed *proposal) error {
	select {
	case <-proposed.done:
		if proposed.isDiscarded {
			return discardedError{l.log.NewNotLeaderError()}
		}
		if proposed.Offset == 0 {
			return l.log.NewNotLeaderError()
		}
		return nil
	case <-ctx.Done():
		return status.Errorf(status.Unavailable, "partition %d did not commit in time: %v", l.log.Partition, ctx.Err())
	}
}

// commit proposes data and waits until it is applied. onProposed, if set, runs
// under the mutex of the log before any later proposal.
func (l *Leader) commit(ctx context.Context, data []byte, onProposed func()) error {
	l.log.Mutex.Lock()
	proposed, err := l.proposeLocked(data)
	if err == nil && onProposed != nil {
		onProposed()
	}
	l.log.Mutex.Unlock()
	if err != nil {
		return err
	}
	return l.waitForProposal(ctx, proposed)
}

// commitImport is a recovery.CommitFunc.
func (l *Leader) commitImport(data []byte, mustCut bool) error {
	return l.commit(l.ctx, data, func() {
		if mustCut {
			l.mustCut = true
			l.wakeUp()
		}
	})
}

package derivedlink

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// NoWork is the delay that Queue.CommitOldest returns for an empty queue.
	NoWork = 24 * time.Hour
	// retryDelay is the longest pause between two calls of an unavailable Ledger.
	retryDelay = time.Second
)

// MaxBatchLinkCount derived links share one search of the controller leader.
const MaxBatchLinkCount = 1 << 12

// Ledger turns derived links into link tombstones.
type Ledger interface {
	// HasLostLinks reports whether a recovery has declared link rows lost that a record in the rounds (after, through] may need.
	HasLostLinks(after, through layout.Round) bool
	// MayPrecedeRules reports whether a record in the rounds that follow after may have its owners from rules before version.
	MayPrecedeRules(after layout.Round, version logpos.Sequence) bool
	// WaitForDiscovery returns the head of the ledger once discovery has passed sequence. HasLostLinks then covers every earlier recovery.
	WaitForDiscovery(ctx context.Context, sequence logpos.Sequence) (head logpos.Sequence, err error)
	// CommitDerivedLinks commits a link tombstone for each pending marker of rows.
	// Nothing beyond limit completes before every consumer has applied those.
	CommitDerivedLinks(ctx context.Context, rows []record.Row, limit watermark.Stamp) error
	// RetainLinks keeps the links of rows that have no link row, for the erasures of their subjects. None of
	// those is erased through checkedSequence, and it skips the ones that have been erased since. The Time of a row is 0, or at least the arrival of its record.
	RetainLinks(ctx context.Context, rows []record.Row, checkedSequence logpos.Sequence) error
	// ReplicateDerivedLinks commits batch. The controller leader passes it to Committer.CommitBatches.
	ReplicateDerivedLinks(ctx context.Context, batch *ReplicatedBatch) error
}

// Committer has the Ledger commit the link tombstones that derived links lack.
type Committer struct {
	// Ledger may be nil. A Queue then derives no link from an erased record.
	Ledger     Ledger
	Tombstones *tombstone.Set
}

// CommitOldest has the ledger take the oldest derived links, and then deletes them. It returns the delay
// before its next call, which is NoWork until QueueConfig.OnGroupAdded is called.
func (q *Queue) CommitOldest(ctx context.Context) (time.Duration, error) {
	if q.config.Committer.Ledger == nil {
		return NoWork, nil
	}
	groups := q.closeGroups()
	if err := q.replicateGroups(ctx, groups); errors.Is(err, errNotReplicated) {
		return retryDelay / 10, nil
	} else if err != nil {
		return NoWork, err
	}
	links, groups, err := q.readOldestLinks(groups)
	if len(groups) == 0 || err != nil {
		return NoWork, err
	}
	if err := q.retryCall(ctx, func() (err error) {
		links, err = q.removeNeedlessLinks(ctx, links)
		return err
	}); err != nil {
		return NoWork, err
	}
	for chunk := range slices.Chunk(links, MaxBatchLinkCount) {
		if err := q.retryCall(ctx, func() error { return q.config.Committer.commitLinks(ctx, chunk, computeLimit(groups)) }); err != nil {
			return NoWork, err
		}
	}
	return 0, q.deleteGroups(groups)
}

// retryCall repeats call until it succeeds or ctx ends. A failure of another node is no error of this disk.
func (q *Queue) retryCall(ctx context.Context, call func() error) error {
	for backoff := (platform.Backoff{Min: retryDelay / 10, Max: retryDelay}); ; {
		err := call()
		if err == nil {
			return nil
		}
		if backoff.IsLastBelowMax() {
			q.config.Directory.Env.Logger.Info("derived links are waiting for the controllers", "directory", q.config.Directory.Path, "error", err)
		}
		if err := backoff.Wait(ctx); err != nil {
			return err
		}
		_ = q.replicateGroups(ctx, q.closeGroups()) // The next iteration repeats it.
	}
}

// commitLinks passes to the ledger those of links that have no link tombstone after the discovery of their erasures.
func (c *Committer) commitLinks(ctx context.Context, links []derivedLink, limit watermark.Stamp) error {
	if err := c.commitErasedLinks(ctx, slices.DeleteFunc(slices.Clone(links), func(derived derivedLink) bool { return derived.marker == retainedMarker }), limit); err != nil {
		return err
	}
	erased, err := c.retainLinks(ctx, links)
	if err != nil {
		return err
	}
	return c.commitErasedLinks(ctx, erased, limit)
}

// waitForDiscovery returns a view with the head of the ledger, once discovery has passed sequence.
func (c *Committer) waitForDiscovery(ctx context.Context, sequence logpos.Sequence) (*tombstone.View, error) {
	// A discovery through the rule change also proves that each partition has cut the records before it.
	head, err := c.Ledger.WaitForDiscovery(ctx, max(sequence, c.Tombstones.View().Stamp().Rules))
	if err != nil {
		return nil, err
	}
	return c.Tombstones.WaitFor(ctx, head)
}

// commitErasedLinks is commitLinks for links without retainedMarker.
func (c *Committer) commitErasedLinks(ctx context.Context, links []derivedLink, limit watermark.Stamp) error {
	if len(links) == 0 {
		return nil
	}
	ledger, sequence := c.Ledger, logpos.Sequence(0)
	for index := range links {
		sequence = max(sequence, logpos.Sequence(link.GetMarkerNumber(links[index].marker)))
	}
	view, err := c.waitForDiscovery(ctx, sequence)
	if err != nil {
		return err
	}
	var rows []record.Row
	isLostByRounds, upgradeVersion := map[[2]layout.Round]bool{}, view.Matcher().GetTraceUpgradeVersion()
	for _, derived := range links {
		// The identity that has vetoed a mention in its round may be none now.
		mayLackOwner := view.Matcher().KeyGroups().GetGroup(derived.marker.Key).Level == link.Mention && ledger.MayPrecedeRules(derived.afterRound, view.Stamp().Rules)
		// A record that the scan of the upgrade has moved into the trace has no owners.
		mayLackOwner = mayLackOwner || upgradeVersion > 0 && ledger.MayPrecedeRules(derived.afterRound, upgradeVersion)
		if rounds := [...]layout.Round{derived.afterRound, derived.throughRound}; derived.isInLinkShard && !mayLackOwner {
			if _, isKnown := isLostByRounds[rounds]; !isKnown {
				isLostByRounds[rounds] = ledger.HasLostLinks(rounds[0], rounds[1])
			}
			if !isLostByRounds[rounds] {
				continue
			}
		}
		if isCommitted, err := derived.isCommitted(view); err != nil {
			return err
		} else if !isCommitted {
			// A shared marker would displace the pending one from a common row.
			rows = append(rows, record.Row{Signal: record.Links, TraceID: derived.trace, Owners: []record.Owner{derived.marker}},
				record.Row{Signal: record.Links, TraceID: derived.trace, Owners: derived.named})
		}
	}
	if len(rows) == 0 {
		return nil
	}
	return ledger.CommitDerivedLinks(ctx, rows, limit)
}

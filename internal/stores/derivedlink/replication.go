package derivedlink

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/storedir"
)

// Other copies take a segment without the records that its source has removed, so a derived link can exist on one disk only.
// A Queue therefore replicates the links that may have no link row to the controllers, whose leader commits them too (I13).

// replicationTimeout outlasts an election of the controllers.
const replicationTimeout = 3 * time.Second

// ReplicatedBatch is a copy of derived links in the ledger.
type ReplicatedBatch struct {
	// Links has the payload format of a file of derived links.
	Links []byte `json:"links"`
	// Rules is at least the rule version under which they were derived.
	Rules logpos.Sequence `json:"rules"`
	// Nothing beyond Limit completes until their link tombstones are committed.
	Limit watermark.Stamp `json:"limit"`
	// IsLost replaces the other fields if their file is damaged, or after Queue.AddLoss. Later receipts state the loss.
	IsLost bool `json:"is_lost,omitempty"`
}

// ErasedLink states that Trace names Owner, a subject of Erasure.
type ErasedLink struct {
	Trace   record.TraceDigest
	Owner   record.Owner
	Erasure logpos.Sequence
}

// NewReplicatedBatch returns the batch of up to MaxBatchLinkCount links, which were found under the version rules. It holds only their erasures and later ones.
func NewReplicatedBatch(links []ErasedLink, rules logpos.Sequence) *ReplicatedBatch {
	derived, limit := make([]derivedLink, len(links)), watermark.Unbounded
	for index, erased := range links {
		derived[index] = derivedLink{trace: erased.Trace, marker: link.NewPendingMarker(erased.Owner.Key, erased.Erasure), named: []record.Owner{erased.Owner}}
		limit.Sequence = min(limit.Sequence, erased.Erasure-1)
	}
	return &ReplicatedBatch{Links: encodeLinks(derived), Rules: rules, Limit: limit}
}

// ListErasedLinks returns the links of b that name only their erased subject, as those of NewReplicatedBatch do.
func (b *ReplicatedBatch) ListErasedLinks() (erased []ErasedLink, err error) {
	links, err := appendDecodedLinks(nil, b.Links)
	for _, derived := range links {
		if derived.marker != retainedMarker && len(derived.named) == 1 && derived.named[0].Key == derived.marker.Key {
			erased = append(erased, ErasedLink{derived.trace, derived.named[0], logpos.Sequence(link.GetMarkerNumber(derived.marker))})
		}
	}
	return erased, err
}

// replicateGroups replicates those of the closed groups that are not replicated yet.
func (q *Queue) replicateGroups(ctx context.Context, groups []*linkGroup) (err error) {
	for _, group := range groups {
		if err = q.replicateGroup(ctx, group); err != nil {
			break
		}
	}
	q.hasReplicationFailed.Store(err != nil)
	return err
}

func (q *Queue) replicateGroup(ctx context.Context, group *linkGroup) (err error) {
	rules := q.config.Committer.Tombstones.View().Stamp().Rules
	q.mutex.Lock()
	links, isReplicated := group.links, group.isReplicated
	q.mutex.Unlock()
	if isReplicated || rules == 0 && !q.config.IsSpill {
		return nil
	}
	if links == nil {
		links, err = q.appendStoredLinks(nil, group)
	}
	if errors.Is(err, storedir.ErrDamaged) || err == nil && len(links) == 0 {
		err = q.sendBatch(ctx, &ReplicatedBatch{IsLost: true})
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // The links of a missing file are committed.
		return err
	}
	// Each copy of an expired record queues its own link, and most of those may be needless.
	links = slices.DeleteFunc(slices.Clone(links), func(derived derivedLink) bool { return derived.isInLinkShard || derived.expiredArrival != 0 })
	for chunk := range slices.Chunk(links, MaxBatchLinkCount) {
		if err := q.sendBatch(ctx, &ReplicatedBatch{Links: encodeLinks(chunk), Rules: rules, Limit: group.limit}); err != nil {
			return err
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// A spill must acknowledge erasures while storage is down. After a rule change, ScanDerivedLinks needs its links.
	group.isReplicated, group.isDelegated = true, rules == 0
	return nil
}

var errNotReplicated = errors.New("the ledger has not taken the derived links")

func (q *Queue) sendBatch(ctx context.Context, batch *ReplicatedBatch) error {
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	if err := q.config.Committer.Ledger.ReplicateDerivedLinks(ctx, batch); err != nil {
		return errors.Join(errNotReplicated, err)
	}
	return nil
}

// CommitBatches has the ledger append the link tombstones that batches lack.
func (c *Committer) CommitBatches(ctx context.Context, batches []ReplicatedBatch) (err error) {
	var links []derivedLink
	limit, rules := watermark.Unbounded, logpos.Sequence(0)
	for _, batch := range batches {
		if links, err = appendDecodedLinks(links, batch.Links); err != nil {
			return err
		}
		limit, rules = limit.Min(batch.Limit), max(rules, batch.Rules)
	}
	if _, err := c.Tombstones.WaitFor(ctx, rules); err != nil {
		return err
	}
	for chunk := range slices.Chunk(links, MaxBatchLinkCount) {
		if err := c.commitLinks(ctx, chunk, limit); err != nil {
			return err
		}
	}
	return nil
}

// ListTraces returns the trace of each link of b.
func (b *ReplicatedBatch) ListTraces() (traces []record.TraceDigest, err error) {
	links, err := appendDecodedLinks(nil, b.Links)
	for _, derived := range links {
		traces = append(traces, derived.trace)
	}
	return traces, err
}

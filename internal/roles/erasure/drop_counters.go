package erasure

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// dropCounters tells where the arrivals with the subjects of one erasure are counted. A partition uses the first
// sequence that it knows for a subject, and a tombstone has several after a recovery of the controllers or an added backup.
type dropCounters struct {
	// sequences are those that count for the erasure.
	sequences []logpos.Sequence
	// earlierIDs lists the erasures that had erased one of its subjects before it.
	earlierIDs []string
}

// findDropCounters returns those of the erasure with erasureSequence, whose tombstones have sequence.
func (c *Client) findDropCounters(ctx context.Context, view *tombstone.View, erasureSequence, sequence logpos.Sequence) (counters dropCounters, err error) {
	isOwn, isEarlier := map[record.SubjectDigest]bool{}, map[logpos.Sequence]bool{}
	scanError := view.Truncate(sequence).ForEachTombstoneAfter(sequence-1, func(own tombstone.Tombstone) {
		first, _, lookupError := view.Lookup(own.Digest)
		if isOwn[own.Digest], err = true, cmp.Or(err, lookupError); first != 0 && first < sequence {
			isEarlier[first] = true
		}
	})
	if err = cmp.Or(scanError, err); err != nil {
		return counters, err
	}
	earlier := slices.Sorted(maps.Keys(isEarlier))
	erasures, err := c.findByTombstones(ctx, earlier)
	if err != nil {
		return counters, err
	}
	counters.sequences = []logpos.Sequence{erasureSequence, sequence}
	if len(erasures) < len(earlier) {
		copies, err := c.listTombstoneCopies(ctx, view.Truncate(sequence-1), earlier[0]-1, isOwn)
		if err != nil {
			return counters, err
		}
		counters.sequences = append(counters.sequences, copies...)
	}
	counters.sequences = slices.Compact(slices.Sorted(slices.Values(counters.sequences)))
	for _, first := range slices.Sorted(maps.Keys(erasures)) {
		counters.earlierIDs = append(counters.earlierIDs, erasures[first].ID)
	}
	return counters, nil
}

// listTombstoneCopies returns the sequences above after in view that belong to no erasure, and whose digests
// are all in isOwn, but not all in one erasure of view, which would be the earlier one to match.
func (c *Client) listTombstoneCopies(ctx context.Context, view *tombstone.View, after logpos.Sequence, isOwn map[record.SubjectDigest]bool) (copies []logpos.Sequence, err error) {
	ownDigests, hasOtherDigest := map[logpos.Sequence][]record.SubjectDigest{}, map[logpos.Sequence]bool{}
	var lastOther logpos.Sequence
	if err := view.ForEachTombstoneAfter(after, func(erased tombstone.Tombstone) {
		if isOwn[erased.Digest] {
			ownDigests[erased.Sequence] = append(ownDigests[erased.Sequence], erased.Digest)
		} else {
			lastOther = erased.Sequence
		}
		if lastOther == erased.Sequence && ownDigests[lastOther] != nil {
			hasOtherDigest[lastOther] = true
		}
	}); err != nil {
		return nil, err
	}
	sequences := slices.Sorted(maps.Keys(ownDigests))
	erasures, err := c.findByTombstones(ctx, sequences)
	for _, candidate := range sequences {
		isCovered := hasOtherDigest[candidate]
		for owned := range erasures {
			isCovered = isCovered || !slices.ContainsFunc(ownDigests[candidate], func(digest record.SubjectDigest) bool { return !slices.Contains(ownDigests[owned], digest) })
		}
		if !isCovered {
			copies = append(copies, candidate)
		}
	}
	return copies, err
}

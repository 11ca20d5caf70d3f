package erasure

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/completion"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A subject is looked up in the tombstones of the node that received it. Only sequences reach a controller (I10).

// MaxLookupErasureCount bounds the erasures that a lookup lists for one subject.
const MaxLookupErasureCount = 100

var findByTombstonesMethod = transport.NewMethod[ledger.SequencesRequest, tombstoneOwners]("erasure.find_by_tombstones")

// tombstoneOwners has, for each entry of Statuses, the sequence of its tombstones.
type tombstoneOwners struct {
	Sequences []logpos.Sequence     `json:"sequences"`
	Statuses  completion.StatusList `json:"statuses"`
}

// readCurrentView returns the tombstones of every erasure that was filed before the call.
func (c *Client) readCurrentView(ctx context.Context) (*tombstone.View, error) {
	head, err := c.ReadLedgerHead(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, ledger.ReadTimeout)
	defer cancel()
	return c.tombstones.WaitFor(ctx, head.Sequence)
}

// LookUpSubjects returns the erasures that cover each of subjects, oldest first.
func (c *Client) LookUpSubjects(ctx context.Context, subjects []client.Subject) ([]client.SubjectErasures, error) {
	if len(subjects) == 0 || len(subjects) > MaxSubjectCount {
		return nil, status.Errorf(status.InvalidArgument, "subjects has %d elements, expected 1 to %d", len(subjects), MaxSubjectCount)
	}
	view, err := c.readCurrentView(ctx)
	if err != nil {
		return nil, err
	}
	indexesByDigest, after := map[record.SubjectDigest][]int{}, logpos.Sequence(math.MaxUint64)
	for index, item := range subjects {
		if _, isKnown := view.Matcher().ResolveKey(item.Key); !isKnown {
			return nil, newUnknownKeyError(view.Matcher(), index)
		}
		digests, first, err := findFirstTombstone(view, item)
		if err != nil {
			return nil, err
		}
		for _, digest := range digests {
			indexesByDigest[digest] = append(indexesByDigest[digest], index)
		}
		if first != 0 {
			after = min(after, first-1)
		}
	}
	// The index has only the earliest erasure of a digest.
	sequences := make([][]logpos.Sequence, len(subjects))
	if err := view.ForEachTombstoneAfter(after, func(erased tombstone.Tombstone) {
		for _, index := range indexesByDigest[erased.Digest] {
			if len(sequences[index]) < MaxLookupErasureCount && !slices.Contains(sequences[index], erased.Sequence) {
				sequences[index] = append(sequences[index], erased.Sequence)
			}
		}
	}); err != nil {
		return nil, err
	}
	erasures, err := c.findByTombstones(ctx, slices.Concat(sequences...))
	results := make([]client.SubjectErasures, len(subjects))
	for index := range results {
		results[index] = client.SubjectErasures{IsErased: len(sequences[index]) > 0, Erasures: []client.Erasure{}}
		for _, sequence := range sequences[index] {
			if erasure, found := erasures[sequence]; found {
				results[index].Erasures = append(results[index].Erasures, erasure)
			}
		}
	}
	return results, err
}

// findFirstTombstone returns the digests that cover item, and the sequence of the earliest that is erased, or 0.
func findFirstTombstone(view *tombstone.View, item client.Subject) (digests []record.SubjectDigest, sequence logpos.Sequence, err error) {
	if digests, err = view.Matcher().ListSufficientDigests(item.Key, item.Value); err == nil {
		sequence, err = view.FindErasure(digests)
	}
	return digests, sequence, err
}

// FindEarlierErasures returns, for each of the valid requests, the ID of the erasure since
// which all its subjects are erased, or "". It uses the tombstones that this node has, because a
// check before a filing must not fail while only reads are unavailable.
func (c *Client) FindEarlierErasures(ctx context.Context, requests []client.ErasureRequest) (_ []string, err error) {
	view, sequences := c.tombstones.View(), make([]logpos.Sequence, len(requests))
	for index, request := range requests {
		for _, item := range request.Subjects {
			var first logpos.Sequence
			if _, isKnown := view.Matcher().ResolveKey(item.Key); isKnown {
				if _, first, err = findFirstTombstone(view, item); err != nil {
					return nil, err
				}
			}
			if sequences[index] = max(sequences[index], first); first == 0 {
				sequences[index] = 0
				break
			}
		}
	}
	erasures, err := c.findByTombstones(ctx, sequences)
	ids := make([]string, len(requests))
	for index, sequence := range sequences {
		ids[index] = erasures[sequence].ID
	}
	return ids, err
}

// findByTombstones returns the erasures whose tombstones have sequences. It ignores 0, and a
// tombstone that the controllers have adopted from the nodes without its erasure.
func (c *Client) findByTombstones(ctx context.Context, sequences []logpos.Sequence) (map[logpos.Sequence]client.Erasure, error) {
	sequences = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(sequences))), func(sequence logpos.Sequence) bool { return sequence == 0 })
	if len(sequences) == 0 {
		return nil, nil
	}
	owners, err := ledger.CallLeader(ctx, c.control, ledger.ReadTimeout, findByTombstonesMethod, &ledger.SequencesRequest{Sequences: sequences})
	if err != nil {
		return nil, err
	}
	erasures := map[logpos.Sequence]client.Erasure{}
	for index, erasure := range c.expandStatuses(&owners.Statuses) {
		erasures[owners.Sequences[index]] = erasure
	}
	return erasures, nil
}

func (s *Service) findTombstoneOwners(reader control.Reader, request *ledger.SequencesRequest) (*tombstoneOwners, error) {
	state, err := ledger.ReadState(reader)
	if err != nil {
		return nil, err
	}
	owners, finder, isMissing := &tombstoneOwners{}, ledger.ErasureFinder{Reader: reader}, map[logpos.Sequence]bool{}
	var erasures []ledger.Erasure
	addOwner := func(sequence logpos.Sequence, erasure ledger.Erasure) {
		if !erasure.Relocation.MarksDuplicate() {
			owners.Sequences, erasures = append(owners.Sequences, sequence), append(erasures, erasure)
		}
	}
	for _, sequence := range request.Sequences {
		switch erasure, err := finder.Find(sequence); {
		case err == nil && erasure.Relocation.GetShift() == 0:
			addOwner(sequence, erasure)
		case err != nil && !status.Is(err, status.NotFound):
			return nil, err
		case sequence <= state.RestoredSequence:
			isMissing[sequence] = true
		}
	}
	// No index leads from the moved tombstones of a fork to their erasure.
	if len(isMissing) > 0 {
		err = ledger.ScanErasures(reader, 0, func(erasure ledger.Erasure) bool {
			if sequence := erasure.GetRequiredStamp().Sequence; isMissing[sequence] {
				addOwner(sequence, erasure)
				delete(isMissing, sequence)
			}
			return len(isMissing) > 0
		})
	}
	statuses, describeError := s.Completion.DescribeErasures(reader, erasures)
	if err = cmp.Or(err, describeError); err != nil {
		return nil, err
	}
	owners.Statuses = *statuses
	return owners, nil
}

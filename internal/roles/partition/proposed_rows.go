package partition

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/build"
)

// proposedRows collects the rows that one leader proposes between two cuts, while
// they are in the CPU cache. That spares the build their decoding and matching.
type proposedRows struct {
	// sizeBytes is the size of builder plus largeValueBytes, the sum of build.MeasureLargeValues.
	// Both are read without mutex.
	sizeBytes, largeValueBytes atomic.Int64

	mutex sync.Mutex
	// Until takeBuilder, the offset of a row of builder is the index of its proposal.
	builder   *build.Builder
	proposals []*proposal
	isSealed  bool
	// namedTraces has the trace hash of each link row that can make its trace shared or veto a mention. It only grows.
	namedTraces []uint64
}

// addBatch copies the rows of proposed, which need not be committed yet.
func (p *proposedRows) addBatch(pool *build.Pool, proposed *proposal, batch *linkedBatch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isSealed {
		return
	}
	if p.builder == nil {
		p.builder = pool.AcquireBuilder()
	}
	batch.addToBuilder(p.builder, uint64(len(p.proposals)))
	p.proposals = append(p.proposals, proposed)
	p.sizeBytes.Store(int64(p.builder.SizeBytes()) + p.largeValueBytes.Add(int64(build.MeasureLargeValues(batch.batch.Rows))))
	for index := range batch.linkRows {
		if row := &batch.linkRows[index]; !namesOnlyErasedPerson(row.Owners) {
			p.namedTraces = append(p.namedTraces, record.TraceDigest(row.TraceID).Hash())
		}
	}
	proposed.hasUnlistedTraces.Store(false)
}

// namesOnlyErasedPerson reports whether the owner list has at most one owner of each key, and either only
// pending markers or one of link.PersonKey, whose link tombstone removes every record that a veto would keep.
func namesOnlyErasedPerson(owners []record.Owner) bool {
	hasValue := false
	for index, owner := range owners {
		kind := link.GetKind(owner)
		if kind == link.Shared || index > 0 && owners[index-1].Key == owner.Key {
			return false
		}
		hasValue = hasValue || !kind.IsMarker()
	}
	return !hasValue || owners[0].Key == link.PersonKey && link.GetKind(owners[0]) == link.Pending
}

// namesSubjectInTraces reports whether a batch of p names a subject in a trace with one of the sorted hashes.
func (p *proposedRows) namesSubjectInTraces(hashes []uint64) bool {
	p.mutex.Lock()
	namedTraces := p.namedTraces
	p.mutex.Unlock()
	return slices.ContainsFunc(namedTraces, func(hash uint64) bool {
		_, isFound := slices.BinarySearch(hashes, hash)
		return isFound
	})
}

// takeBuilder returns a builder with the batches at addedOffsets. The cut after them must be
// applied, so that every proposal has ended. The builder is empty if p is nil, in a
// second call, and if leadership ended before a proposal was applied: the log may lack that batch.
func (p *proposedRows) takeBuilder(pool *build.Pool) (builder *build.Builder, addedOffsets map[uint64]struct{}) {
	var proposals []*proposal
	if p != nil {
		p.mutex.Lock()
		builder, proposals = p.builder, p.proposals
		p.builder, p.proposals, p.isSealed = nil, nil, true
		p.mutex.Unlock()
	}
	if builder == nil {
		return pool.AcquireBuilder(), nil
	}
	offsets, addedOffsets := make([]uint64, len(proposals)), make(map[uint64]struct{}, len(proposals))
	for index, proposed := range proposals {
		if proposed.offset == 0 {
			builder.Reset()
			return builder, nil
		}
		offsets[index], addedOffsets[proposed.offset] = proposed.offset, struct{}{}
	}
	builder.TranslateOffsets(offsets)
	return builder, addedOffsets
}

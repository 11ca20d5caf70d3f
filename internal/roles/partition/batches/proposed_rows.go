package batches

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/build"
)

// ProposedEntry is what ProposedRows knows of the proposal of a batch.
type ProposedEntry struct {
	// Offset is set when the entry is applied. It stays 0 if the leadership ends first.
	Offset uint64
	// HasUnlistedTraces is set while the entry has link rows that ProposedRows.NamesSubjectInTraces misses.
	HasUnlistedTraces atomic.Bool
}

// ProposedRows collects the rows that one leader proposes between two cuts, while
// they are in the CPU cache. That spares the build their decoding and matching.
type ProposedRows struct {
	// SizeBytes is the size of builder plus LargeValueBytes, the sum of build.MeasureLargeValues.
	// Both are read without mutex.
	SizeBytes, LargeValueBytes atomic.Int64

	mutex sync.Mutex
	// Until TakeBuilder, the offset of a row of builder is the index of its proposal.
	builder   *build.Builder
	proposals []*ProposedEntry
	isSealed  bool
	// namedTraces has the trace hash of each link row that can make its trace shared or veto a mention. It only grows.
	namedTraces []uint64
}

// AddBatch copies the rows of proposed, which need not be committed yet.
func (p *ProposedRows) AddBatch(pool *build.Pool, proposed *ProposedEntry, batch *Linked) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isSealed {
		return
	}
	if p.builder == nil {
		p.builder = pool.AcquireBuilder()
	}
	batch.AddToBuilder(p.builder, uint64(len(p.proposals)))
	p.proposals = append(p.proposals, proposed)
	p.SizeBytes.Store(int64(p.builder.SizeBytes()) + p.LargeValueBytes.Add(int64(build.MeasureLargeValues(batch.Batch.Rows))))
	for index := range batch.linkRows {
		if row := &batch.linkRows[index]; !namesOnlyErasedPerson(row.Owners) {
			p.namedTraces = append(p.namedTraces, record.TraceDigest(row.TraceID).Hash())
		}
	}
	proposed.HasUnlistedTraces.Store(false)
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

// NamesSubjectInTraces reports whether a batch of p names a subject in a trace with one of the sorted hashes.
func (p *ProposedRows) NamesSubjectInTraces(hashes []uint64) bool {
	p.mutex.Lock()
	namedTraces := p.namedTraces
	p.mutex.Unlock()
	return slices.ContainsFunc(namedTraces, func(hash uint64) bool {
		_, isFound := slices.BinarySearch(hashes, hash)
		return isFound
	})
}

// TakeBuilder returns a builder with the batches at addedOffsets. The cut after them must be
// applied, so that every proposal has ended. The builder is empty if p is nil, in a
// second call, and if leadership ended before a proposal was applied: the log may lack that batch.
func (p *ProposedRows) TakeBuilder(pool *build.Pool) (builder *build.Builder, addedOffsets map[uint64]struct{}) {
	var proposals []*ProposedEntry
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
		if proposed.Offset == 0 {
			builder.Reset()
			return builder, nil
		}
		offsets[index], addedOffsets[proposed.Offset] = proposed.Offset, struct{}{}
	}
	builder.TranslateOffsets(offsets)
	return builder, addedOffsets
}

package partition

import (
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/stores/segment"
)

// proposedRows collects the rows that one leader proposes between two cuts, while
// they are in the CPU cache. That spares the build their decoding and matching.
type proposedRows struct {
	// sizeBytes is the size of builder, which is read without mutex.
	sizeBytes atomic.Int64

	mutex sync.Mutex
	// Until takeBuilder, the offset of a row of builder is the index of its proposal.
	builder   *segment.Builder
	proposals []*proposal
	isSealed  bool
}

// addBatch copies the rows of proposed, which need not be committed yet.
func (p *proposedRows) addBatch(pool *segment.Pool, proposed *proposal, batch *linkedBatch) {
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
	p.sizeBytes.Store(int64(p.builder.SizeBytes()))
}

// takeBuilder returns a builder with the batches at addedOffsets. The cut after them must be
// applied, so that every proposal has ended. The builder is empty if p is nil, in a
// second call, and if leadership ended before a proposal was applied: the log may lack that batch.
func (p *proposedRows) takeBuilder(pool *segment.Pool) (builder *segment.Builder, addedOffsets map[uint64]struct{}) {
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

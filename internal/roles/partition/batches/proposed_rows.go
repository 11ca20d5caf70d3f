package batches

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/match"
)

// ProposedEntry is what ProposedRows knows of the proposal of a batch.
type ProposedEntry struct {
	// Offset is set when the entry is applied. It stays 0 if the leadership ends first.
	Offset logpos.Offset
	// HasUnlistedTraces is set while the entry has link rows that ProposedRows.FindLinkRows misses.
	HasUnlistedTraces atomic.Bool
}

// FindUnlistedOffset returns the last offset among the applied entries that have HasUnlistedTraces, or 0. A later
// call of ProposedRows.FindLinkRows has the link rows of the others.
func FindUnlistedOffset(entries []*ProposedEntry) (offset logpos.Offset) {
	for _, entry := range entries {
		if entry.HasUnlistedTraces.Load() {
			offset = max(offset, entry.Offset)
		}
	}
	return offset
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
	// linkRows and their owners only grow, so a reader needs mutex only to copy the slices.
	linkRows []proposedLinkRow
	owners   []record.Owner
}

// proposedLinkRow has the owners from the ownerEnd of its predecessor to its own.
type proposedLinkRow struct {
	trace                   record.TraceDigest
	arrival                 uint64
	proposalIndex, ownerEnd uint32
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
	batch.AddToBuilder(p.builder, logpos.Offset(len(p.proposals)))
	p.proposals = append(p.proposals, proposed)
	p.SizeBytes.Store(int64(p.builder.SizeBytes()) + p.LargeValueBytes.Add(int64(build.MeasureLargeValues(batch.Batch.Rows))))
	for index := range batch.linkRows {
		row := &batch.linkRows[index]
		p.owners = append(p.owners, row.Owners...)
		p.linkRows = append(p.linkRows, proposedLinkRow{row.TraceID, row.Time, uint32(len(p.proposals) - 1), uint32(len(p.owners))})
	}
	proposed.HasUnlistedTraces.Store(false)
}

// FindLinkRows returns the link rows whose traces have one of the sorted hashes, and the entry of each, which
// need not be committed. p may be nil. The caller must not modify the elements of their Owners.
func (p *ProposedRows) FindLinkRows(hashes []uint64) (rows []record.Row, entries []*ProposedEntry) {
	if p == nil {
		return nil, nil
	}
	p.mutex.Lock()
	linkRows, owners, proposals := p.linkRows, p.owners, p.proposals
	p.mutex.Unlock()
	var ownerStart uint32
	filter := match.NewHashFilter(nil, hashes)
	for index := range linkRows {
		row := &linkRows[index]
		if hash := row.trace.Hash(); filter.CanContainTrace(hash) && containsHash(hashes, hash) {
			rows = append(rows, record.Row{Signal: record.Links, Time: row.arrival, TraceID: row.trace, Owners: slices.Clip(owners[ownerStart:row.ownerEnd])})
			entries = append(entries, proposals[row.proposalIndex])
		}
		ownerStart = row.ownerEnd
	}
	return rows, entries
}

func containsHash(sorted []uint64, hash uint64) bool {
	_, isFound := slices.BinarySearch(sorted, hash)
	return isFound
}

// TakeBuilder returns a builder with the batches at addedOffsets. The cut after them must be
// applied, so that every proposal has ended. The builder is empty if p is nil, in a
// second call, and if leadership ended before a proposal was applied: the log may lack that batch.
func (p *ProposedRows) TakeBuilder(pool *build.Pool) (builder *build.Builder, addedOffsets map[logpos.Offset]struct{}) {
	var proposals []*ProposedEntry
	if p != nil {
		p.mutex.Lock()
		builder, proposals = p.builder, p.proposals
		p.builder, p.isSealed = nil, true
		p.mutex.Unlock()
	}
	if builder == nil {
		return pool.AcquireBuilder(), nil
	}
	offsets, addedOffsets := make([]logpos.Offset, len(proposals)), make(map[logpos.Offset]struct{}, len(proposals))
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

package discovery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// ErrLinksLost is the permanent error of an OwnerResolver whose rows may have outlived their link rows.
var ErrLinksLost = errors.New("link rows have expired, or a recovery has declared them lost, since the read has started")

// Chunk is rows that no round through AfterRound has taken.
type Chunk struct {
	Rows       []record.Row
	AfterRound layout.Round
}

// OwnerResolver finds the owners of rows that were read before they were regrouped, whose round has omitted them,
// or whose trace may precede a rule change. It is safe for concurrent use after LoadHistory.
type OwnerResolver interface {
	// LoadHistory finds out whether stored records precede a rule change. It returns an uptime
	// from which the retention of every record that is stored now counts at the earliest.
	LoadHistory(ctx context.Context) (oldestArrival time.Duration, err error)
	// NeedsOwners reports whether ResolveOwners looks row up.
	NeedsOwners(row *record.Row) bool
	// ResolveOwners sets the Owners of the rows of chunks that need them, as link.KeyGroups.SelectRecordOwners selects them. It reads from every
	// storage node and waits for the slowest, however few those rows are. It fails with status.Gone if retention has removed records that may have their owners.
	ResolveOwners(ctx context.Context, view *tombstone.View, chunks []Chunk) error
	// GetIncompleteArrival reports whether the scan of the upgrade may have hidden owners from a ResolveOwners that has returned. Only
	// link tombstones then reach its rows, and the retention of the records that those need counts from arrival at the earliest.
	GetIncompleteArrival() (arrival time.Duration, isIncomplete bool)
}

type ownerResolver struct {
	finder     *Finder
	offsets    []logpos.Offset
	initial    *layout.Layout
	initialMap *cluster.Map
	start      Cursor
	// hasLostLinks is set if the link rows of initial may lack the ninth value of a regrouped trace.
	hasLostLinks bool
	// history is zero unless stored records may precede a rule change.
	history History
	// partitionCount covers every batch that was acknowledged before the rows through offsets were logged.
	partitionCount int

	mutex sync.Mutex
	// incompleteArrival is AnyArrival until addIncompleteChunks.
	incompleteArrival time.Duration
}

// NewOwnerResolver returns the resolver for a read that has yet to start, of each partition through offsets.
func (f *Finder) NewOwnerResolver(offsets []logpos.Offset) OwnerResolver {
	return f.newOwnerResolver(offsets)
}

func (f *Finder) newOwnerResolver(offsets []logpos.Offset) *ownerResolver {
	r := &ownerResolver{finder: f, offsets: offsets, initial: f.GetLayout(), initialMap: f.View.Map(), incompleteArrival: AnyArrival}
	for _, window := range r.initial.Windows {
		if window.HasExpiredLinks {
			r.start.round = window.Through
		}
		r.hasLostLinks = r.hasLostLinks || r.initial.HasLostLinks(window)
	}
	return r
}

func (r *ownerResolver) isRegrouped(row *record.Row) bool {
	return row.Position.Offset <= r.initial.GetFrontier(cluster.PartitionID(row.Position.Partition))
}

func (r *ownerResolver) NeedsOwners(row *record.Row) bool {
	if r.history.OutdatedThrough != 0 {
		return row.CanLink()
	}
	return row.CanLink() && len(row.Owners) == 0 && r.initial.MayLackOwners(cluster.PartitionID(row.Position.Partition), row.Position.Offset) &&
		(!r.hasLostLinks || !r.isRegrouped(row))
}

func (r *ownerResolver) ResolveOwners(ctx context.Context, view *tombstone.View, chunks []Chunk) error {
	var unresolved []*record.Row
	ownersByTrace := map[record.TraceDigest][]record.Owner{}
	for _, chunk := range chunks {
		for index := range chunk.Rows {
			if row := &chunk.Rows[index]; r.NeedsOwners(row) {
				trace := view.Digester().DigestTrace(&row.TraceID)
				unresolved, ownersByTrace[trace] = append(unresolved, row), link.MergeOwners(ownersByTrace[trace], row.Owners)
			}
		}
	}
	start := r.start
	if slices.ContainsFunc(unresolved, r.isRegrouped) {
		start = Cursor{} // Link rows with omitted owners have late markers, and so do not expire.
	}
	p := r.finder.newOwnerPass(r.offsets, r.history, view)
	p.minPartitionCount = r.partitionCount
	if err := p.readOwners(ctx, start, ownersByTrace); err != nil {
		return err
	}
	if p.hasUnresolvedRecords {
		r.addIncompleteChunks(chunks)
	}
	hasExpired := func(row *record.Row) bool {
		return !r.isRegrouped(row) && row.Position.Offset <= p.expiredOffsets[cluster.PartitionID(row.Position.Partition)]
	}
	if slices.ContainsFunc(unresolved, hasExpired) || len(unresolved) > 0 && r.finder.hasLostLinksSince(r.initial, r.initialMap) {
		return ErrLinksLost
	}
	if r.history.OutdatedThrough != 0 {
		// view and the layout of this node can lack the erasures and the expiry that have removed records during the lookup.
		current, err := r.finder.ReadHead(ctx)
		if err != nil {
			return err
		}
		if err := cmp.Or(r.checkOutdatedRecords(chunks), removeOverruledIdentities(current, ownersByTrace)); err != nil {
			return err
		}
	}
	for _, row := range unresolved {
		row.Owners = ownersByTrace[view.Digester().DigestTrace(&row.TraceID)]
	}
	return nil
}

func (f *Finder) hasLostLinksSince(initial *layout.Layout, initialMap *cluster.Map) bool {
	for _, window := range f.GetLayout().Windows {
		for index, shard := range window.Shards[layout.LinkShard] {
			if !shard.IsLost {
				continue
			}
			if earlier := initial.FindShard(layout.ShardID{Window: window.ID, Kind: layout.LinkShard, Index: uint32(index)}); earlier == nil || !earlier.IsLost {
				return true
			}
		}
	}
	return slices.ContainsFunc(f.View.Map().Partitions, func(placement cluster.Partition) bool {
		earlier := initialMap.FindPartition(placement.ID)
		return earlier != nil && (placement.LogRecoveryCount > earlier.LogRecoveryCount ||
			placement.LostThrough > earlier.LostThrough || placement.GapAfter != earlier.GapAfter || placement.GapThrough != earlier.GapThrough)
	})
}

// readOwners completes each value of ownersByTrace with the subjects in the link rows after start, and with those that p.History requires.
func (p *pass) readOwners(ctx context.Context, start Cursor, ownersByTrace map[record.TraceDigest][]record.Owner) error {
	p.vetoesLaterMentions, p.linkedOwners = true, map[record.TraceDigest][]record.Owner{}
	if err := p.completeOwners(ctx, start, ownersByTrace); err != nil {
		return err
	}
	for trace, owners := range ownersByTrace {
		ownersByTrace[trace] = p.removeUnverifiedOwners(trace, p.KeyGroups.SelectRecordOwners(owners))
	}
	return nil
}

// newOwnerPass returns a pass through offsets for any node.
func (f *Finder) newOwnerPass(offsets []logpos.Offset, history History, view *tombstone.View) *pass {
	history.Rules = view.Stamp().Rules
	p := &pass{Finder: f, Request: Request{Map: f.View.Map(), Head: view.Stamp().Sequence, KeyGroups: view.Matcher().KeyGroups(), History: history}, expiredOffsets: map[cluster.PartitionID]logpos.Offset{}}
	p.offsets = make([]logpos.Offset, len(p.Map.Partitions))
	copy(p.offsets, offsets)
	for _, placement := range p.Map.Partitions {
		p.leaders = append(p.leaders, cmp.Or(f.router.GuessLeader(placement.ID), placement.GetPreferredNode()))
	}
	return p
}

// completeOwners is readOwners without the selection of the owners that a record stores.
func (p *pass) completeOwners(ctx context.Context, start Cursor, ownersByTrace map[record.TraceDigest][]record.Owner) error {
	sorted := slices.SortedFunc(maps.Keys(ownersByTrace), func(first, second record.TraceDigest) int { return bytes.Compare(first[:], second[:]) })
	for traces := range slices.Chunk(sorted, maxRequestTraceCount) {
		request := readRequest{Traces: encodeHashes(traces)}
		if _, err := p.readRows(ctx, request, start, collectOwners(ownersByTrace)); err != nil {
			return err
		}
	}
	if p.History.OutdatedThrough == 0 {
		return p.confirmMentions(ctx, start, ownersByTrace)
	}
	for traces := range slices.Chunk(sorted, maxRequestTraceCount) {
		if err := p.completeOutdatedOwners(ctx, start, traces, ownersByTrace); err != nil {
			return err
		}
	}
	return nil
}

// SubjectRequest selects the link rows of traces.
type SubjectRequest struct {
	// Map has every partition, and Head is the head of the ledger.
	Map  *cluster.Map
	Head logpos.Sequence
	// KeyGroups is that of the rules at Head.
	KeyGroups link.KeyGroups
	// TraceHashes holds sorted, distinct results of record.TraceDigest.Hash.
	TraceHashes []uint64
	// MaxArrival, if positive, excludes the windows with a later arrival.
	MaxArrival time.Duration
}

// FindSubjects returns the subjects of each trace of request by its hash. Under load it waits for
// a cut of every partition, however few those traces are.
func (f *Finder) FindSubjects(ctx context.Context, request SubjectRequest) (map[uint64][]record.Owner, error) {
	p := &pass{Finder: f, Request: Request{Map: request.Map, Through: request.Head, Head: request.Head, KeyGroups: request.KeyGroups}, maxArrival: request.MaxArrival, isOnLeader: true}
	if err := p.waitForErasureEntries(ctx); err != nil {
		return nil, err
	}
	subjectsByHash := map[uint64][]record.Owner{}
	for hashes := range slices.Chunk(request.TraceHashes, maxRequestTraceCount) {
		traces, ownersByTrace := make([]byte, 0, len(hashes)*hashBytes), map[record.TraceDigest][]record.Owner{}
		for _, hash := range hashes {
			traces = binary.BigEndian.AppendUint64(traces, hash)
		}
		if _, err := p.readRows(ctx, readRequest{Traces: traces}, Cursor{}, collectOwners(ownersByTrace)); err != nil {
			return nil, err
		}
		if err := p.confirmMentions(ctx, Cursor{}, ownersByTrace); err != nil {
			return nil, err
		}
		for trace, owners := range ownersByTrace {
			subjectsByHash[trace.Hash()] = request.KeyGroups.AppendSubjects(subjectsByHash[trace.Hash()], owners)
		}
	}
	return subjectsByHash, nil
}

// collectOwners returns a visitor that merges the owners of each row into ownersByTrace.
func collectOwners(ownersByTrace map[record.TraceDigest][]record.Owner) func(*row) error {
	return func(current *row) error {
		for _, found := range current.owners {
			ownersByTrace[current.trace] = link.AddOwner(ownersByTrace[current.trace], found.Owner)
		}
		return nil
	}
}

// Package discovery finds the traces that name erased subjects, and computes their link
// tombstones. A Finder runs on the controller leader, and every node serves its link rows.
// In a large cluster the Finder calls only delegates, which call the other nodes.
//
// Invariants:
//   - A read covers each partition above the frontier and each link shard under one layout,
//     or fails. It may return a row twice. On the leader, it follows the rounds that overtake it.
//   - A trace gets a tombstone for an erasure only after every partition has been read through
//     the entry of that erasure, so all values that were acknowledged before it count (I13).
//     For a pending marker or a mention, all values that were acknowledged before it count,
//     also those in a partition that was added after the start of the pass.
//   - Rows are masked by the link tombstones of the ledger, so a repeated pass finds only the remainder.
package discovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// A pass sorts up to defaultBufferedTraceCount traces (32 MiB), and then resolves a range of
	// maxRequestTraceCount at a time. Each range is adjacent in the indexes.
	defaultBufferedTraceCount = 2 << 20
	maxRequestTraceCount      = 32 << 10
	// The traces of written markers are new, so they have few link rows, and reads wait for them.
	maxMarkerTraceCount = 128 << 10
)

// Config is what a Finder needs.
type Config struct {
	Transport *transport.Transport
	View      cluster.View
	// GetMap, unless nil, replaces View.Map, which can lag. Its result has every partition that has acknowledged a batch before the call.
	GetMap func() *cluster.Map
	// GetLayout returns a layout with every committed round.
	GetLayout func() *layout.Layout
	Clock     *clusterclock.Clock
	Horizon   settings.Duration
	// Retention is that of the storage replicas; nil is unlimited.
	Retention settings.Duration
	// MaxDirectCallCount is that of cluster.CallDelegates.
	MaxDirectCallCount int
	// FindSpillBelow, unless nil, returns a node whose spill may have rows at or below the offset of a partition, or 0.
	FindSpillBelow func(offsets map[cluster.PartitionID]logpos.Offset) (cluster.NodeID, cluster.PartitionID)
	// ReadHistory, which only an OwnerResolver needs, takes a concatenation of trace digests.
	ReadHistory func(ctx context.Context, traces []byte) (*HistoryExcerpt, error)
	// ReadHead, which only an OwnerResolver needs, returns a view with every commit before the call, once GetLayout has those too.
	ReadHead func(ctx context.Context) (*tombstone.View, error)
}

// Finder runs passes. It is safe for concurrent use.
type Finder struct {
	Config
	router             *routing.Router
	coordinator        *fanout.Coordinator
	summaries          summaryCache
	leaderLatencies    leaderLatencies
	bufferedTraceCount int
	outdatedOffsets    atomic.Pointer[outdatedOffsets]
	lastLoss           atomic.Pointer[lossObservation]
}

// NewFinder returns a Finder.
func NewFinder(config Config) *Finder {
	if config.GetMap == nil {
		config.GetMap = config.View.Map
	}
	router := routing.NewRouter(config.View)
	coordinator := fanout.NewCoordinator(fanout.Config{View: config.View, Router: router})
	coordinator.MaxDirectNodeCount = cmp.Or(config.MaxDirectCallCount, cluster.DefaultMaxDirectCallCount)
	return &Finder{Config: config, router: router, coordinator: coordinator, bufferedTraceCount: defaultBufferedTraceCount}
}

// Cursor is a position before which no pending marker lacks its tombstone. The zero value is the start.
type Cursor struct {
	round   layout.Round
	offsets []logpos.Offset
	// afterQueue, unless nil, is the end of a later pass that has left markers only to the search for their provisional entries.
	afterQueue *Cursor
}

// SkipQueuedMarkers returns the position that c has reached once the provisional entries of its passes have their link tombstones.
func (c Cursor) SkipQueuedMarkers() Cursor { return *cmp.Or(c.afterQueue, &c) }

func (c Cursor) getOffset(id cluster.PartitionID) logpos.Offset {
	if int(id) >= len(c.offsets) {
		return 0
	}
	return c.offsets[id]
}

// PrecedesEveryRecord reports whether c is the result of a pass at which no partition had ever cut a record.
func (c Cursor) PrecedesEveryRecord() bool { return len(c.offsets) > 0 && slices.Max(c.offsets) == 0 }

// Request describes one pass.
type Request struct {
	// Map has every partition that exists at the start of the pass.
	Map *cluster.Map
	// The pass finds the traces of the subjects that were erased in (After, Through], and those
	// with a pending marker of an erasure through Through. Head is the head of the ledger.
	After, Through, Head logpos.Sequence
	// KeyGroups is that of the rules at Head.
	KeyGroups link.KeyGroups
	History   History
	// ReadRules, unless nil, returns the current KeyGroups and History. The pass can read a mention that is younger than a rule change which follows its start.
	ReadRules func() (link.KeyGroups, History, error)
	// Cursor is the result of an earlier pass. It is used if After equals Through.
	Cursor Cursor
	// Commit appends found to the ledger, and returns the new head. Calls do not overlap.
	Commit func(ctx context.Context, found Findings) (head logpos.Sequence, err error)
	// ScanQueuedMarkers, unless nil, visits the markers of the committed provisional entries. The
	// pass leaves those to their own search, unless their erasure is in (After, Through].
	ScanQueuedMarkers func(visit func([]link.Marker)) error
	// ReportDelay, unless nil, gets a *SourceError for a partition that is overdue, on the goroutine of the pass.
	ReportDelay func(error)
}

// Findings is a part of the result of a pass.
type Findings struct {
	// Links is sorted by Erasure and Owner, and has no Sequence.
	Links []tombstone.Link
	// OldestPending is the earliest arrival of a pending marker among Links, or 0.
	OldestPending time.Duration
	// Deferred has the links that Links removes from link rows and records without a final verdict. The ledger must retain them before it has Links (I13).
	Deferred []DeferredLink
}

// pass is one call of FindLinks.
type pass struct {
	*Finder
	Request
	// offsets and leaders hold, for each partition, the offset to read through and the node that named it.
	offsets []logpos.Offset
	leaders []cluster.NodeID
	// unreadOffsets, unless nil, replaces offsets for link rows, because the leaders have returned the later ones.
	unreadOffsets []logpos.Offset
	traces        []record.TraceDigest
	// hasDeferredMarker is set once a pending marker was left to a later pass.
	hasDeferredMarker bool
	// minPartitionCount is the least number of partitions that readLaterOwners accepts in the map of this node.
	minPartitionCount int
	// isOnLeader is set on the controller leader.
	isOnLeader bool
	// hasFailed holds the nodes on which a read has failed, whose derived links are skipped unless needsAllNodes is set.
	hasFailed map[cluster.NodeID]bool
	// expiredOffsets, unless nil, gets the offset of each partition through which retention has left nothing to read.
	expiredOffsets map[cluster.PartitionID]logpos.Offset
	// writtenMarkers, unless nil, has a row for each of traces, with the only owners that get tombstones. Such a pass waits for no build.
	writtenMarkers []row
	// isDerived is MarkerRequest.IsDerived.
	isDerived bool
	// vetoesLaterMentions is set if an export keeps the resulting owners, whose identities then veto mentions that have not arrived.
	vetoesLaterMentions bool
	// hasUnresolvedRecords is set once a read of records has returned a row of unresolvedTrace.
	hasUnresolvedRecords bool
	// movedSince is readRequest.MovedSince.
	movedSince time.Duration
	// defersLinks makes the pass call deferUnverifiedLinks.
	defersLinks bool
	// linkedOwners, unless nil, gets the owner lists of completeOwners as link rows and stored owners show them, if History has outdated records.
	linkedOwners map[record.TraceDigest][]record.Owner
	// needsAllNodes makes the pass fail unless it can read the derived links of every node.
	needsAllNodes bool
	// recordArrivals, unless nil, makes a read take the records of the partitions and of the windows that overlap it.
	recordArrivals *arrivalRange
	// recordOffsets, unless nil, replaces offsets for those records.
	recordOffsets []logpos.Offset
	// resolvesOnlyMarkers makes the pass leave the subjects in its traces to their discovery.
	resolvesOnlyMarkers bool
	// foundMarkers holds the pending markers that any other pass has yet to settle.
	foundMarkers []record.Row
	// subjects is readRequest.Subjects, and storedOwners has those of them that records carry.
	subjects     []byte
	storedOwners map[record.TraceDigest][]owner
	// maxArrival is SubjectRequest.MaxArrival.
	maxArrival time.Duration
	// startedAt is the start of the first span of the phase trace.
	startedAt time.Time
}

// FindLinks commits the link tombstones for request. A failure to read is a *SourceError.
func (f *Finder) FindLinks(ctx context.Context, request Request) (Cursor, error) {
	// The rounds through this one hold only rows that precede p.offsets.
	p, round := &pass{Finder: f, Request: request, isOnLeader: true, defersLinks: true}, f.GetLayout().Committed
	if err := p.waitForErasureEntries(ctx); err != nil {
		return request.Cursor, err
	}
	if request.Cursor.PrecedesEveryRecord() {
		request.Cursor = Cursor{} // It is the same position, and may be returned after records have arrived.
	}
	var start Cursor
	if request.After == request.Through {
		if start = request.Cursor; slices.Equal(start.offsets, p.offsets) {
			return Cursor{round: round, offsets: p.offsets}, nil
		}
	} else {
		p.expiredOffsets = map[cluster.PartitionID]logpos.Offset{}
	}
	hasQueuedMarker, err := p.resolveSelectedRows(ctx, start)
	if err != nil || p.hasDeferredMarker {
		return request.Cursor, err
	}
	end := Cursor{round: round, offsets: p.offsets}
	if hasQueuedMarker {
		request.Cursor.afterQueue = &end
		return request.Cursor, nil
	}
	return end, nil
}

// resolveSelectedRows resolves the traces of the link rows after start that have a pending marker or a subject of p.
func (p *pass) resolveSelectedRows(ctx context.Context, start Cursor) (hasQueuedMarker bool, _ error) {
	queued, err := p.listQueuedMarkers()
	if err != nil {
		return false, err
	}
	var resolveError error
	_, err = p.readRows(ctx, readRequest{}, start, func(found *row) error {
		if queued.coversRow(found) {
			hasQueuedMarker = true
			return resolveError
		}
		if p.traces = append(p.traces, found.trace); len(p.traces) >= p.bufferedTraceCount && resolveError == nil {
			resolveError = p.resolveBufferedTraces(ctx)
		}
		return resolveError
	})
	if err == nil {
		err = p.resolveBufferedTraces(ctx)
	}
	if err == nil {
		err = p.checkExpiredSpills()
	}
	return hasQueuedMarker, err
}

// checkExpiredSpills fails while the spill of a follower has rows whose link rows no readable copy has (I13).
func (p *pass) checkExpiredSpills() error {
	if len(p.expiredOffsets) == 0 || p.FindSpillBelow == nil {
		return nil
	}
	node, id := p.FindSpillBelow(p.expiredOffsets)
	if node == 0 {
		return nil
	}
	return &SourceError{
		Consumer: cluster.Consumer{Kind: cluster.ConsumerSpill, Node: node, Partition: &id},
		Cause:    fmt.Errorf("a spill of partition %d has not dropped the expired offsets through %d", id, p.expiredOffsets[id]),
	}
}

func compareTraces(first, second record.TraceDigest) int {
	if order := cmp.Compare(first.Hash(), second.Hash()); order != 0 {
		return order
	}
	return bytes.Compare(first[:], second[:])
}

func (p *pass) resolveBufferedTraces(ctx context.Context) error {
	slices.SortFunc(p.traces, compareTraces)
	chunkSize := maxRequestTraceCount
	if p.writtenMarkers != nil && !p.isDerived {
		chunkSize = maxMarkerTraceCount
	}
	for traces := range slices.Chunk(slices.Compact(p.traces), chunkSize) {
		if err := p.updateRules(); err != nil {
			return err
		}
		found, err := p.resolveTraces(ctx, traces)
		if err == nil && len(found.Links) > 0 {
			endPhase := p.startPhase("commit")
			p.Head, err = p.Commit(ctx, found)
			endPhase()
		}
		if err == nil {
			err = p.commitFoundMarkers(ctx)
		}
		if err != nil {
			return err
		}
	}
	p.traces = p.traces[:0]
	return nil
}

// updateRules takes the current rules, and makes the nodes wait for them if the pass may have them read records.
func (p *pass) updateRules() (err error) {
	if p.ReadRules != nil {
		p.KeyGroups, p.History, err = p.ReadRules()
	}
	if p.History.OutdatedThrough != 0 {
		p.Head = max(p.Head, p.History.Rules)
	}
	return err
}

// readEvidence adds each row that request selects to the summary of its trace. It returns the result of readRows.
func (p *pass) readEvidence(ctx context.Context, request readRequest, summariesByTrace map[record.TraceDigest]*evidence) (*layout.Layout, error) {
	addRow := collectEvidence(summariesByTrace)
	return p.readRows(ctx, request, Cursor{}, func(current *row) error {
		if current.hasUnvetoedMention(p.KeyGroups) && summariesByTrace[current.trace] != nil {
			summariesByTrace[current.trace].hasUnvetoedMention = true
		}
		return addRow(current)
	})
}

// collectEvidence returns a visitor that adds each row to the summary of its trace.
func collectEvidence(summariesByTrace map[record.TraceDigest]*evidence) func(*row) error {
	return func(current *row) error {
		if summary := summariesByTrace[current.trace]; summary != nil {
			summary.addRow(current)
		}
		return nil
	}
}

// resolveTraces reads all link rows of the sorted traces, and returns the tombstones that they lack.
func (p *pass) resolveTraces(ctx context.Context, traces []record.TraceDigest) (found Findings, err error) {
	if p.resolvesOnlyMarkers {
		return found, p.collectMarkers(ctx, traces)
	}
	request, written := readRequest{Traces: encodeHashes(traces)}, p.sliceWrittenMarkers(traces)
	summaries, summariesByTrace := newSummaries(len(traces)), make(map[record.TraceDigest]*evidence, len(traces))
	for index, trace := range traces {
		summariesByTrace[trace] = &summaries[index]
		if owners := p.storedOwners[trace]; owners != nil {
			summaries[index].addRow(&row{owners: owners})
		}
		if written != nil {
			summaries[index].addRow(&written[index])
		}
		if p.isDerived {
			for _, named := range written[index].owners {
				summaries[index].addCurrentOwners(named.Owner)
			}
		}
	}
	if p.writtenMarkers != nil {
		if err := p.readUnstoredLinks(ctx, request.Traces, collectEvidence(summariesByTrace)); err != nil {
			return found, err
		}
	}
	pinned, err := p.readEvidence(ctx, request, summariesByTrace)
	// The offsets of a filing after a rule change cover whatever precedes that.
	if err == nil && p.writtenMarkers == nil && (p.subjects == nil || p.History.OutdatedThrough == 0) {
		err = p.confirmErasedMentions(ctx, traces, summariesByTrace)
	}
	if err == nil {
		err = p.addExpiredEvidence(ctx, pinned, traces, summariesByTrace)
	}
	if err == nil {
		err = p.addRecordEvidence(ctx, traces, summariesByTrace)
	}
	if err == nil && p.mayLackLinkRows(pinned) {
		err = p.addRemovedValues(ctx, pinned, traces, summariesByTrace)
	}
	if err != nil {
		return found, err
	}
	found.Links = make([]tombstone.Link, 0, len(traces))
	windows, now, horizon := p.summaries.summarizeLayout(pinned), p.Clock.GetUptime(), p.Horizon.Get()
	for index, trace := range traces {
		summary := &summaries[index]
		if written != nil {
			summary.keepWrittenMarkers(&written[index])
		} else {
			erasedCount := len(summary.erased)
			summary.erased = slices.DeleteFunc(summary.erased, func(erased erasedOwner) bool { return erased.erasure > p.Through })
			p.hasDeferredMarker = p.hasDeferredMarker || len(summary.erased) < erasedCount
			p.foundMarkers = summary.takePendingMarkers(p.foundMarkers, trace)
		}
		found.Links, now = summary.appendLinks(found.Links, trace, windows.findUnknownRounds(trace, summary, horizon), p.KeyGroups), max(now, summary.newestArrival)
		if summary.oldestPending != 0 && len(summary.erased) > 0 {
			found.OldestPending = min(cmp.Or(found.OldestPending, summary.oldestPending), summary.oldestPending)
		}
	}
	if p.defersLinks && p.hasUnresolvedRecords {
		p.deferUnverifiedLinks(&found, summariesByTrace)
	}
	for index := range found.Links {
		p.markLastingVeto(&found.Links[index], summariesByTrace[found.Links[index].Trace])
		found.Links[index].SettledThrough, found.Links[index].CommittedRound = link.ComputeSettledThrough(now, horizon), pinned.Committed
	}
	found.Links = groupLinks(found.Links)
	return found, nil
}

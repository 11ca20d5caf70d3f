package discovery

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// openTimeout bounds the wait for the tombstones, the layout and the offsets of a request.
	openTimeout = 3 * time.Second
	// progressInterval is the time after which a worker sends a frame that is not full.
	progressInterval = time.Second
)

// Copies opens the copies that a node holds.
type Copies interface {
	OpenStorage(ctx context.Context, partition cluster.PartitionID, minThrough logpos.Offset) (snapshot *store.Snapshot, isCurrent bool, err error)
	// CheckFrontier returns status.StaleLayout if a round has taken rows after frontier from snapshot.
	CheckFrontier(snapshot *store.Snapshot, partition cluster.PartitionID, frontier logpos.Offset) error
	OpenSpillThrough(ctx context.Context, partition cluster.PartitionID, through logpos.Offset) (*store.Snapshot, error)
	// OpenUnstoredLinks is partition.Host.OpenUnstoredLinks.
	OpenUnstoredLinks(ctx context.Context, partition cluster.PartitionID, traceHashes []uint64) (unbuiltRows []record.Row, spill *store.Snapshot, err error)
	OpenShard(ctx context.Context, id layout.ShardID, through layout.Round) (*store.Snapshot, error)
	// ScanDerivedLinks is store.Manager.ScanDerivedLinks.
	ScanDerivedLinks(traces []record.TraceDigest, visit func(rows []record.Row) error) error
}

type server struct {
	transport  *transport.Transport
	router     *routing.Router
	tombstones *tombstone.Set
	layouts    layout.View
	copies     Copies
	summaries  summaryCache
}

// Serve answers the reads of a Finder from copies, and forwards them as a delegate. The transport owns the goroutines.
func Serve(t *transport.Transport, router *routing.Router, tombstones *tombstone.Set, layouts layout.View, copies Copies) {
	s := &server{transport: t, router: router, tombstones: tombstones, layouts: layouts, copies: copies, summaries: summaryCache{node: t.LocalID()}}
	readMethod.Handle(t, s.handleRead)
	readUnstoredMethod.Handle(t, s.handleReadUnstored)
	leaderStepMethod.Handle(t, s.handleLeaderStep)
}

// source is the copy of a shard if isShard is set, and else of a partition. It has a snapshot or an error.
type source struct {
	isShard   bool
	shard     layout.ShardID
	snapshot  *store.Snapshot
	selection store.LinkSelection
	result    partitionResult
}

func (s *source) isRowShard() bool { return s.isShard && s.shard.Kind == layout.RowShard }

func (s *source) setError(err error) {
	if err != nil {
		s.result.Error = status.FromError(err)
	}
}

// shardRoute identifies the traces of one link shard, which are the same in each window with shardCount.
type shardRoute struct {
	index      uint32
	shardCount int
}

// scan runs one readRequest.
type scan struct {
	request *readRequest
	// view settles rows, and erased, which ends at request.Through, decides which owners are erased.
	view, erased *tombstone.View
	// subjects is the set of request.Subjects.
	subjects      map[record.SubjectDigest]bool
	selection     store.LinkSelection
	tracesByRoute map[shardRoute][]record.TraceDigest
	// routedCounts has each shardRoute.shardCount whose routes are in tracesByRoute.
	routedCounts map[int]bool
	// sources starts with the partitions of the request.
	sources      []source
	startedCount atomic.Int64
	output       *frameWriter
}

func (*server) newScan(request *readRequest, view *tombstone.View, output *frameWriter) (*scan, error) {
	current := &scan{
		request: request, view: view, erased: view.Truncate(request.Through), output: output,
		tracesByRoute: map[shardRoute][]record.TraceDigest{}, routedCounts: map[int]bool{},
	}
	return current, current.prepareSelection()
}

func (s *server) handleRead(ctx context.Context, _ cluster.NodeID, request *readRequest, output io.Writer) error {
	if len(request.Nodes) != 1 || request.Nodes[0].Node != s.transport.LocalID() {
		return s.forwardRead(ctx, request, newFrameWriter(output))
	}
	openContext, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	view, err := s.tombstones.WaitFor(openContext, request.Head)
	if err != nil {
		return err
	}
	current, err := s.newScan(request, view, newFrameWriter(output))
	if err != nil {
		return err
	}
	// Every snapshot is taken first, so that a long scan outlasts later commits of the layout.
	defer current.releaseSources()
	if err := s.openSources(openContext, current); err != nil {
		return current.output.writeFailure(request.Nodes[0].Node, err)
	}
	var narrower store.LinkNarrower
	for index := range current.sources {
		if opened := &current.sources[index]; opened.result.Error == nil && ctx.Err() == nil && !opened.isRowShard() {
			opened.selection.Traces = narrower.NarrowTraces(opened.snapshot, opened.selection.Traces)
			opened.selection.Owners = narrower.NarrowOwners(opened.snapshot, opened.selection.Owners)
		}
	}
	// The first worker runs on this goroutine, and its last frame has the result.
	first := newWorker(current)
	first.frame = current.appendUnresolvedRows(first.frame)
	group, ctx := errgroup.WithContext(ctx)
	for range min(len(current.sources)-1, platform.GetCoreCount()/2) {
		group.Go(func() error {
			other := newWorker(current)
			return cmp.Or(other.readSources(ctx), other.flush())
		})
	}
	if err := cmp.Or(first.readSources(ctx), group.Wait()); err != nil {
		return err
	}
	if request.Nodes[0].ReadsDerivedLinks {
		if err := s.copies.ScanDerivedLinks(current.selection.Traces, first.addDerivedLinks); err != nil {
			return err
		}
	}
	first.frame = appendResult(first.frame, current.collectResult())
	return first.flush()
}

// openSources fills current.sources. It omits a link shard to which no trace of the request is routed.
func (s *server) openSources(ctx context.Context, current *scan) error {
	requested, rounds := &current.request.Nodes[0], current.request.Rounds
	for _, partition := range requested.Partitions {
		opened := source{selection: current.selection}
		opened.selection.After = partition.After
		opened.setError(s.openPartition(ctx, partition, &opened))
		current.sources = append(current.sources, opened)
	}
	shards, known := requested.Shards, s.layouts.Layout()
	var layoutError error
	for (len(shards) > 0 && known.Committed < layout.Round(rounds.Through) || requested.PrimaryShardsDigest != 0 && known.Version < current.request.LayoutVersion) && layoutError == nil {
		_, layoutError = s.layouts.WaitForLayout(ctx, known.Version+1)
		known = s.layouts.Layout()
	}
	if requested.PrimaryShardsDigest != 0 {
		primary := s.summaries.summarizeLayout(known).primaryShards[requested.Node]
		if digestShards(primary) != requested.PrimaryShardsDigest {
			return status.Errorf(status.StaleLayout, "the node has other link shards in layout version %d than in version %d", known.Version, current.request.LayoutVersion)
		}
		shards = slices.Concat(primary, shards)
	}
	for id := range shards.All() {
		opened, window := source{isShard: true, shard: id, selection: current.selection}, known.FindWindow(id.Window)
		opened.selection.After = rounds.After
		switch {
		case layoutError != nil:
			opened.setError(layoutError)
		case window == nil:
			opened.setError(status.Errorf(status.StaleLayout, "window %d has expired", id.Window))
		default:
			if id.Kind == layout.LinkShard && current.selection.Traces != nil {
				if opened.selection.Traces = current.routeTraces(window, id.Index); opened.selection.Traces == nil {
					continue
				}
			}
			through := min(window.Through, layout.Round(rounds.Through))
			snapshot, err := s.copies.OpenShard(ctx, id, through)
			if opened.snapshot = snapshot; err == nil {
				err = checkEnd(snapshot, logpos.Offset(through))
			}
			opened.setError(err)
		}
		current.sources = append(current.sources, opened)
	}
	return nil
}

// openPartition sets opened.snapshot, unless that cannot be opened.
func (s *server) openPartition(ctx context.Context, requested partitionSource, opened *source) (err error) {
	if requested.IsSpill {
		opened.snapshot, err = s.copies.OpenSpillThrough(ctx, requested.Partition, requested.Through)
	} else {
		opened.snapshot, _, err = s.copies.OpenStorage(ctx, requested.Partition, requested.Through)
	}
	if err != nil {
		return err
	}
	if err := checkEnd(opened.snapshot, requested.Through); err != nil || requested.IsSpill {
		return err
	}
	// The layout of the reader may be too old to tell a round from retention.
	return s.copies.CheckFrontier(opened.snapshot, requested.Partition, requested.After)
}

func checkEnd(snapshot *store.Snapshot, minThrough logpos.Offset) error {
	if snapshot.Through() < minThrough {
		return fmt.Errorf("the copy ends at %d, expected at least %d", snapshot.Through(), minThrough)
	}
	return nil
}

func (s *scan) releaseSources() {
	for _, opened := range s.sources {
		if opened.snapshot != nil {
			opened.snapshot.Release()
		}
	}
}

// collectResult requires that every source has been read.
func (s *scan) collectResult() *nodeResult {
	result := &nodeResult{Node: s.request.Nodes[0].Node}
	var failed fanout.ShardListBuilder
	for _, read := range s.sources {
		if !read.isShard {
			result.Partitions = append(result.Partitions, read.result)
		} else if read.result.Error != nil {
			failed.Add(read.shard)
			result.ShardError = cmp.Or(result.ShardError, read.result.Error)
		}
	}
	result.FailedShards = failed.List
	return result
}

func (s *scan) prepareSelection() error {
	if len(s.request.Traces)%hashBytes != 0 {
		return status.Errorf(status.InvalidArgument, "the request has %d bytes of traces, expected a multiple of %d", len(s.request.Traces), hashBytes)
	}
	if len(s.request.Traces) > 0 {
		s.selection.Traces = make([]record.TraceDigest, len(s.request.Traces)/hashBytes)
	}
	// The second half of each digest is zero. See scan.Selection.TraceDigests.
	for index := range s.selection.Traces {
		copy(s.selection.Traces[index][:hashBytes], s.request.Traces[index*hashBytes:])
	}
	if len(s.request.Subjects)%digestBytes != 0 {
		return status.Errorf(status.InvalidArgument, "the request has %d bytes of subjects, expected a multiple of %d", len(s.request.Subjects), digestBytes)
	}
	s.subjects = make(map[record.SubjectDigest]bool, len(s.request.Subjects)/digestBytes)
	for digest := range slices.Chunk(s.request.Subjects, digestBytes) {
		s.subjects[record.SubjectDigest(digest)] = true
	}
	if s.selection.Traces != nil {
		return nil
	}
	var fingerprints []uint64
	err := s.forEachSelectedOwner(func(digest record.SubjectDigest) {
		fingerprints = append(fingerprints, segment.FingerprintSubject(digest))
	})
	slices.Sort(fingerprints)
	// worker.addRows compares the full digests.
	s.selection.Owners = &match.Predicate{Fingerprints: slices.Compact(fingerprints), Confirm: func(*record.Row) (bool, error) { return true, nil }}
	return err
}

// forEachSelectedOwner visits the digests by which a request without traces selects rows.
func (s *scan) forEachSelectedOwner(visit func(record.SubjectDigest)) error {
	if len(s.subjects) == 0 {
		visit(link.NewPendingMarker(0, 0).Digest)
		return s.erased.ForEachAfter(s.request.After, visit)
	}
	for digest := range s.subjects {
		visit(digest)
	}
	return nil
}

// routeTraces returns the selected traces that the link shard of window with index can hold, or nil.
func (s *scan) routeTraces(window *layout.Window, index uint32) []record.TraceDigest {
	shardCount := len(window.Shards[layout.LinkShard])
	if !s.routedCounts[shardCount] {
		s.routedCounts[shardCount] = true
		for _, trace := range s.selection.Traces {
			route := shardRoute{window.RouteKey(layout.LinkShard, trace.Hash()), shardCount}
			s.tracesByRoute[route] = append(s.tracesByRoute[route], trace)
		}
	}
	return s.tracesByRoute[shardRoute{index, shardCount}]
}

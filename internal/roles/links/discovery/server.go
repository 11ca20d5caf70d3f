package discovery

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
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
	OpenStorage(ctx context.Context, partition cluster.PartitionID, minThrough uint64) (snapshot *store.Snapshot, isCurrent bool, err error)
	// CheckFrontier returns status.StaleLayout if a round has taken rows after frontier from snapshot.
	CheckFrontier(snapshot *store.Snapshot, partition cluster.PartitionID, frontier uint64) error
	OpenSpillThrough(ctx context.Context, partition cluster.PartitionID, through uint64) (*store.Snapshot, error)
	OpenShard(ctx context.Context, id layout.ShardID, through layout.Round) (*store.Snapshot, error)
	// ScanDerivedLinks is store.Manager.ScanDerivedLinks.
	ScanDerivedLinks(traces []record.TraceDigest, visit func(rows []record.Row) error) error
}

type server struct {
	tombstones *tombstone.Set
	layouts    layout.View
	copies     Copies
}

// Serve answers the reads of a Finder from copies. The transport owns the goroutines.
func Serve(t *transport.Transport, tombstones *tombstone.Set, layouts layout.View, copies Copies) {
	readMethod.Handle(t, (&server{tombstones, layouts, copies}).handleRead)
}

// openedSource has a snapshot or an error.
type openedSource struct {
	snapshot  *store.Snapshot
	selection store.LinkSelection
	err       error
}

// shardRoute identifies the traces of one link shard, which are the same in each window with shardCount.
type shardRoute struct {
	index      uint32
	shardCount int
}

// scan runs one readRequest.
type scan struct {
	request *readRequest
	copies  Copies
	// view settles rows, and erased, which ends at request.Through, decides which owners are erased.
	view, erased *tombstone.View
	// subjects is the set of request.Subjects.
	subjects      map[record.SubjectDigest]bool
	selection     store.LinkSelection
	tracesByRoute map[shardRoute][]record.TraceDigest
	sources       []openedSource
	startedCount  atomic.Int64

	// outputMutex guards output.
	outputMutex platform.Semaphore
	output      io.Writer
}

func (s *server) handleRead(ctx context.Context, _ cluster.NodeID, request *readRequest, output io.Writer) error {
	openContext, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	view, err := s.tombstones.WaitFor(openContext, request.Head)
	if err != nil {
		return err
	}
	current := &scan{
		request: request, copies: s.copies, view: view, erased: view.Truncate(request.Through), tracesByRoute: map[shardRoute][]record.TraceDigest{},
		sources: make([]openedSource, len(request.Sources)), outputMutex: platform.NewSemaphore(1), output: output,
	}
	if err := current.prepareSelection(); err != nil {
		return err
	}
	// Every snapshot is taken first, so that a long scan outlasts later commits of the layout.
	for index, requested := range request.Sources {
		if requested.IsDerived {
			continue
		}
		opened := &current.sources[index]
		if opened.snapshot, opened.err = s.openSource(openContext, requested); opened.err == nil {
			defer opened.snapshot.Release()
			opened.selection, opened.err = current.selectRows(requested, s.layouts.Layout())
		}
	}
	var narrower store.LinkNarrower
	for index, opened := range current.sources {
		if opened.snapshot != nil && opened.err == nil && ctx.Err() == nil && !request.Sources[index].isRowShard() {
			current.sources[index].selection.Traces = narrower.NarrowTraces(opened.snapshot, opened.selection.Traces)
			current.sources[index].selection.Owners = narrower.NarrowOwners(opened.snapshot, opened.selection.Owners)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for range min(len(request.Sources), 1+platform.GetCoreCount()/2) {
		group.Go(func() error { return (&worker{scan: current}).run(ctx) })
	}
	return group.Wait()
}

func (s *server) openSource(ctx context.Context, requested source) (snapshot *store.Snapshot, err error) {
	switch {
	case requested.Shard != nil:
		snapshot, err = s.copies.OpenShard(ctx, *requested.Shard, layout.Round(requested.Through))
	case requested.IsSpill:
		snapshot, err = s.copies.OpenSpillThrough(ctx, requested.Partition, requested.Through)
	default:
		snapshot, _, err = s.copies.OpenStorage(ctx, requested.Partition, requested.Through)
	}
	if err != nil {
		return nil, err
	}
	if snapshot.Through() < requested.Through {
		err = fmt.Errorf("the copy ends at %d, expected at least %d", snapshot.Through(), requested.Through)
	} else if requested.Shard == nil && !requested.IsSpill {
		// The layout of the reader may be too old to tell a round from retention.
		err = s.copies.CheckFrontier(snapshot, requested.Partition, requested.After)
	}
	if err != nil {
		snapshot.Release()
		return nil, err
	}
	return snapshot, nil
}

func (s *scan) prepareSelection() error {
	if len(s.request.Traces)%traceBytes != 0 {
		return status.Errorf(status.InvalidArgument, "the request has %d bytes of traces, expected a multiple of %d", len(s.request.Traces), traceBytes)
	}
	for trace := range slices.Chunk(s.request.Traces, traceBytes) {
		s.selection.Traces = append(s.selection.Traces, record.TraceDigest(trace))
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

// selectRows narrows s.selection to the offsets and the traces that requested can hold.
func (s *scan) selectRows(requested source, current *layout.Layout) (store.LinkSelection, error) {
	selection := s.selection
	selection.After = requested.After
	if requested.Shard == nil || requested.isRowShard() || selection.Traces == nil {
		return selection, nil
	}
	window := current.FindWindow(requested.Shard.Window)
	if window == nil {
		return selection, status.Errorf(status.StaleLayout, "window %d has expired", requested.Shard.Window)
	}
	route := shardRoute{requested.Shard.Index, len(window.Shards[layout.LinkShard])}
	if s.tracesByRoute[route] == nil {
		routed := []record.TraceDigest{}
		for _, trace := range selection.Traces {
			if window.RouteKey(layout.LinkShard, trace.Hash()) == route.index {
				routed = append(routed, trace)
			}
		}
		s.tracesByRoute[route] = routed
	}
	selection.Traces = s.tracesByRoute[route]
	return selection, nil
}

// worker reads one source of a scan after another.
type worker struct {
	*scan
	buffer    store.PageBuffer
	row       row
	frame     []byte
	flushedAt time.Time
}

func (w *worker) run(ctx context.Context) error {
	w.frame, w.flushedAt = make([]byte, frameHeaderBytes), time.Now()
	for {
		index := int(w.startedCount.Add(1)) - 1
		if index >= len(w.sources) {
			return w.flush()
		}
		opened, result := &w.sources[index], outcome{Index: index}
		err := opened.err
		if w.request.Sources[index].IsDerived {
			err = w.copies.ScanDerivedLinks(w.selection.Traces, w.addDerivedLinks)
		} else if err == nil {
			result.Start, result.ExpiredThrough = opened.snapshot.Start(), opened.snapshot.FindLastExpiredOffset()
			scanSource, addRows := opened.snapshot.ScanLinks, w.addRows
			if w.request.ReadsRecords && w.selection.Traces == nil {
				scanSource, addRows = opened.snapshot.ScanOwnerRecords, w.addStoredOwners
			} else if w.request.ReadsRecords || w.request.Sources[index].isRowShard() {
				scanSource, addRows = opened.snapshot.ScanTraceRecords, w.addRecords
			}
			err = scanSource(ctx, opened.selection, &w.buffer, func(rows []record.Row, offsets store.Range) error {
				var rounds roundRange
				if w.request.Sources[index].Shard != nil {
					rounds = roundRange{layout.Round(offsets.After + 1), layout.Round(offsets.Through)}
				}
				return addRows(rows, rounds)
			})
			opened.snapshot.Release()
		}
		if err != nil {
			result.Error = status.FromError(err)
		}
		w.frame = appendOutcome(w.frame, result)
		if err := w.flushIfDue(); err != nil {
			return err
		}
	}
}

func (w *worker) addRows(rows []record.Row, rounds roundRange) error {
	for index := range rows {
		stored := &rows[index]
		if w.request.MaxArrival > 0 && time.Duration(stored.Time) > w.request.MaxArrival {
			continue
		}
		if _, err := w.view.CheckRow(stored); err != nil {
			return err
		}
		w.row = row{trace: stored.TraceID, arrival: time.Duration(stored.Time), rounds: rounds, owners: w.row.owners[:0]}
		hasErasure := false
		for _, current := range stored.Owners {
			erasure, err := w.findErasure(current)
			if err != nil {
				return err
			}
			w.row.owners, hasErasure = append(w.row.owners, owner{current, erasure}), hasErasure || erasure != 0
		}
		if w.selection.Traces != nil {
			w.frame = appendRow(w.frame, &w.row)
		} else if hasErasure {
			w.frame = appendRow(w.frame, &row{trace: w.row.trace})
		}
	}
	return w.flushIfDue()
}

// addRecords sends the link rows that records would have, under the current rules. Their
// owners have no erasure: the store that removes such a record derives its link.
func (w *worker) addRecords(records []record.Row, rounds roundRange) error {
	var namings []record.Naming
	if err := w.view.Matcher().FillNamings(&record.Batch{Rows: records}, &namings, math.MaxInt); err != nil {
		return err
	}
	var lookupError error
	isErased := func(digest record.SubjectDigest) bool {
		_, isFound, err := w.view.Lookup(digest)
		lookupError = cmp.Or(lookupError, err)
		return isFound
	}
	for index := range records {
		w.row = row{trace: w.view.Digester().DigestTrace(&records[index].TraceID), rounds: rounds, owners: w.row.owners[:0]}
		w.row.isUnlinked = records[index].Time < w.request.UnlinkedBefore
		for ; len(namings) > 0 && int(namings[0].RowIndex) == index; namings = namings[1:] {
			w.row.owners = append(w.row.owners, owner{Owner: namings[0].Owner})
		}
		if w.row.isUnlinked && len(w.row.owners) > 0 {
			// The affixed ID of an erased subject is no second person for evidence.namesSeveralPeople.
			w.row.owners = w.row.owners[:0]
			for _, named := range w.view.Matcher().AppendNamedSubjectsInTrace(nil, &records[index], isErased) {
				w.row.owners = append(w.row.owners, owner{Owner: named})
			}
		}
		// An owner outlives its link row, and can outlive its naming record.
		isFirst := index == 0 || records[index].TraceID != records[index-1].TraceID
		if isFirst || !slices.Equal(records[index].Owners, records[index-1].Owners) {
			for _, stored := range records[index].Owners {
				w.row.owners = append(w.row.owners, owner{Owner: stored})
			}
		}
		if len(w.row.owners) > 0 || isFirst {
			w.frame = appendRow(w.frame, &w.row)
		}
	}
	return cmp.Or(lookupError, w.flushIfDue())
}

// addDerivedLinks sends the values that removed records have named. As in addRecords, they have no erasure.
func (w *worker) addDerivedLinks(rows []record.Row) error {
	for index := range rows {
		w.row = row{trace: rows[index].TraceID, owners: w.row.owners[:0]}
		for _, named := range rows[index].Owners {
			w.row.owners = append(w.row.owners, owner{Owner: named})
		}
		w.frame = appendRow(w.frame, &w.row)
	}
	return w.flushIfDue()
}

func (s *scan) findErasure(current record.Owner) (sequence uint64, err error) {
	if len(s.subjects) > 0 {
		if _, isErased, err := s.view.Lookup(current.Digest); !s.subjects[current.Digest] || isErased || err != nil {
			return 0, err
		}
		return s.request.Through, nil
	}
	switch link.GetKind(current) {
	case link.Pending:
		sequence = link.GetMarkerNumber(current)
	case link.Subject:
		sequence, _, err = s.erased.Lookup(current.Digest)
	default:
	}
	return sequence, err
}

func (w *worker) flushIfDue() error {
	if len(w.frame) < targetFrameBytes && time.Since(w.flushedAt) < progressInterval {
		return nil
	}
	return w.flush()
}

func (w *worker) flush() error {
	binary.LittleEndian.PutUint32(w.frame, uint32(len(w.frame)-frameHeaderBytes))
	w.outputMutex.AcquireUninterruptibly()
	defer w.outputMutex.Release()
	_, err := w.output.Write(w.frame)
	w.frame, w.flushedAt = w.frame[:frameHeaderBytes], time.Now()
	return err
}

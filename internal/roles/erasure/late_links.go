package erasure

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

const (
	// settleTimeout and the timeout of the append are together below the 10 s of stock exporters.
	settleTimeout = 4 * time.Second
	// Searches for a group of markers are repeated for settleRetryPeriod before a read barrier replaces them.
	settleRetryPeriod = time.Second
	settleRetryDelay  = 100 * time.Millisecond
	// Each group adds a ledger entry for every node, so groups are settleInterval apart after a burst of settleBurstCount.
	settleInterval   = 250 * time.Millisecond
	settleBurstCount = 32
	// A group that has maxGroupRowCount link rows takes no further batch.
	maxGroupRowCount = 1 << 16
)

var settleMarkersMethod = transport.NewMethod[settleRequest, sequenceRequest]("erasure.settle_markers")

type settleRequest struct {
	// Rows is encoded link rows whose owners are pending markers.
	Rows []byte `json:"rows"`
	// IsResent is set if the batch may have been acknowledged before the open erasures were filed.
	IsResent bool `json:"is_resent,omitempty"`
}

// markerGroup is the pending markers of batches that share one search. err is set before done is closed.
type markerGroup struct {
	rows []record.Row
	done chan struct{}
	err  error
}

// markerQueue holds the group whose search has not started.
type markerQueue struct {
	mutex   sync.Mutex
	next    *markerGroup
	changed platform.Notifier
}

func (q *markerQueue) addRows(rows []record.Row) (*markerGroup, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.next == nil {
		q.next = &markerGroup{done: make(chan struct{})}
		q.changed.Notify()
	}
	if len(q.next.rows) >= maxGroupRowCount {
		return nil, status.Errorf(status.Overloaded, "%d traces of erased subjects are waiting already", len(q.next.rows))
	}
	q.next.rows = append(q.next.rows, rows...)
	return q.next, nil
}

func (q *markerQueue) hasGroup() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.next != nil
}

func (q *markerQueue) takeGroup() *markerGroup {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	group := q.next
	q.next = nil
	return group
}

// SettlePendingMarkers returns nil once no read can return a record that the pending markers of encodedRows link (I14).
// partition and encodedRows are those of partition.AppendResponse. The error is status.Unavailable.
func (c *Client) SettlePendingMarkers(ctx context.Context, partition cluster.PartitionID, encodedRows string) error {
	return c.settleMarkers(ctx, partition, &settleRequest{Rows: []byte(encodedRows)})
}

// SettleResentMarkers is SettlePendingMarkers for a batch that returns from a lost history.
// Discovery has missed its links, so no open erasure completes before their records are removed.
func (c *Client) SettleResentMarkers(ctx context.Context, partition cluster.PartitionID, encodedRows string) error {
	return c.settleMarkers(ctx, partition, &settleRequest{Rows: []byte(encodedRows), IsResent: true})
}

func (c *Client) settleMarkers(ctx context.Context, partition cluster.PartitionID, request *settleRequest) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	head, err := control.Call(ctx, c.control, settleMarkersMethod, request)
	if err == nil {
		c.noteHead(head.Sequence)
		err = c.waitForWitnesses(ctx, partition, head.Sequence)
	}
	if err != nil {
		return status.Errorf(status.Unavailable, "the batch names an erased subject in a new trace, and the controllers have not erased that trace yet; send it again: %v", err)
	}
	return nil
}

// handleSettleMarkers returns the head. The search continues if the caller gives up, so its retry need not wait.
func (s *Service) handleSettleMarkers(ctx context.Context, _ cluster.NodeID, request *settleRequest) (*sequenceRequest, error) {
	var markers record.Batch
	if err := record.DecodeBatch(&markers, request.Rows); err != nil {
		return nil, status.Errorf(status.InvalidArgument, "decode the pending markers: %v", err)
	}
	group, err := s.markers.addRows(markers.Rows)
	if err != nil {
		return nil, err
	}
	select {
	case <-group.done:
		if err = group.err; err == nil && request.IsResent {
			err = propose(ctx, s.holdCommand, &holdRequest{})
		}
		return &sequenceRequest{Sequence: s.Head()}, err
	case <-ctx.Done():
		return nil, status.Errorf(status.Unavailable, "wait for the link tombstones: %v", ctx.Err())
	}
}

// runSettlement settles the markers of one group after another while this controller leads.
func (s *Service) runSettlement(ctx context.Context) {
	limiter := rate.NewLimiter(rate.Every(settleInterval), settleBurstCount)
	var failedAt time.Time
	for s.markers.changed.WaitUntil(ctx, s.markers.hasGroup) == nil && limiter.Wait(ctx) == nil {
		group := s.markers.takeGroup()
		if err := s.settleRows(ctx, group.rows, &failedAt); err != nil {
			group.err = status.Errorf(status.Unavailable, "append link tombstones: %v", err)
		}
		close(group.done)
	}
}

// settleRows commits the link tombstones of rows. If link rows are unreadable, it commits a read barrier
// instead, so that ingest continues. The partition logs have the markers, where discovery finds them.
// Builds that lag are an overload, which must slow the sender and not stop the readers.
func (s *Service) settleRows(ctx context.Context, rows []record.Row, failedAt *time.Time) error {
	if err := s.waitUntilCurrent(ctx); err != nil {
		return err
	}
	for startedAt := time.Now(); !s.isBarrierStalled(*failedAt) && time.Since(startedAt) < settleRetryPeriod; {
		if err := s.searchMarkers(ctx, rows, nil); err == nil || errors.Is(err, discovery.ErrBuildsLag) {
			return err
		}
		*failedAt = time.Now()
		if err := platform.Sleep(ctx, settleRetryDelay); err != nil {
			return err
		}
	}
	return propose(ctx, s.barrierCommand, &struct{}{})
}

// searchMarkers commits the link tombstones of rows. limit is linkBatch.Limit.
func (s *Service) searchMarkers(ctx context.Context, rows []record.Row, limit *watermark.Stamp) error {
	groups, err := readKeyGroups(s.group)
	if err != nil {
		return err
	}
	return s.links.Finder.ResolveMarkers(ctx, discovery.MarkerRequest{
		Map: s.controller.Map(), Rows: rows, IsDerived: limit != nil, KeyGroups: groups, History: s.getHistory(),
		Commit: func(ctx context.Context, found discovery.Findings) (uint64, error) {
			return s.commitLateLinks(ctx, found, limit)
		},
	})
}

func (s *Service) commitLateLinks(ctx context.Context, found discovery.Findings, limit *watermark.Stamp) (head uint64, err error) {
	// Erasures that are not discovered yet wait for these entries, which may mask rows from their discovery.
	batch := linkBatch{After: s.state.Load().getDiscovered(hashLogs(s.controller.Map())), OldestPending: found.OldestPending, Limit: limit}
	for links := range slices.Chunk(found.Links, maxCommandLinkCount) {
		if err := s.proposeLinks(ctx, links, &appendLinksRequest{Batch: batch}); err != nil {
			return 0, err
		}
	}
	return 0, nil // A pass for written markers does not mask.
}

// isBarrierStalled reports whether reads wait for a discovery that has last failed to read link rows,
// and has made no progress since a search for markers did so at failedAt.
func (s *Service) isBarrierStalled(failedAt time.Time) bool {
	current := s.discoveryStatus.Load()
	return s.state.Load().getOpenBarrier() != 0 && current != nil && current.failure != nil && !failedAt.Before(current.progressedAt)
}

// appendBarrier appends an empty entry. Each partition logs it after the markers that it has
// acknowledged, so a discovery through that entry settles them. Reads wait for that discovery.
func (w *ledgerWriter) appendBarrier(*struct{}) error {
	w.state.Links.BarrierSequence = w.state.Head.Sequence + 1
	return w.skipSequences(w.state.Links.BarrierSequence)
}

// holdCompletions makes the open erasures wait for every link entry so far, and for those of a discovery through the head.
func (w *ledgerWriter) holdCompletions(request *holdRequest) error {
	links, head := &w.state.Links, w.state.Head.Sequence
	links.BlockingSequence, links.HighestAfter, links.HeldThrough = head, head, head
	return recordMatches(w.tx, request.Downloads...)
}

// getOpenBarrier returns the sequence of the last read barrier, or 0 once its discovery has ended.
func (s ledgerState) getOpenBarrier() uint64 {
	if s.Links.BarrierSequence <= s.getLastDiscovered() {
		return 0
	}
	return s.Links.BarrierSequence
}

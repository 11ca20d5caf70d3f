package links

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

const (
	// resolveTimeout and the timeout of the append are together below the 10 s of stock exporters.
	resolveTimeout = 4 * time.Second
	// Searches for a group of markers are repeated for searchRetryPeriod before a read barrier replaces them.
	searchRetryPeriod = time.Second
	searchRetryDelay  = 100 * time.Millisecond
	// Each group adds a ledger entry for every node, so groups are searchInterval apart after a burst of searchBurstCount.
	searchInterval   = 250 * time.Millisecond
	searchBurstCount = 32
	// A group that has maxGroupRowCount link rows takes no further batch.
	maxGroupRowCount = 1 << 16
)

var resolveMarkersMethod = transport.NewMethod[markersRequest, ledger.SequenceRequest]("erasure.settle_markers")

type markersRequest struct {
	// Rows is encoded link rows whose owners are pending markers.
	Rows []byte `json:"rows"`
	// IsResent is set if the batch may have been acknowledged before the open erasures were filed.
	IsResent bool `json:"is_resent,omitempty"`
}

// lateLinkResolver turns the pending markers of arriving batches into link tombstones (I14).
type lateLinkResolver struct {
	*Searcher
	markers markerQueue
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

// CommitLinkTombstones returns nil once no read can return a record that the pending markers of encodedRows link (I14).
// partition and encodedRows are those of partition.AppendResponse. The error is status.Unavailable.
func (c *Client) CommitLinkTombstones(ctx context.Context, partition cluster.PartitionID, encodedRows string) error {
	return c.resolveMarkers(ctx, partition, &markersRequest{Rows: []byte(encodedRows)})
}

// CommitResentLinkTombstones is CommitLinkTombstones for a batch that returns from a lost history.
// Discovery has missed its links, so no open erasure completes before their records are removed.
func (c *Client) CommitResentLinkTombstones(ctx context.Context, partition cluster.PartitionID, encodedRows string) error {
	return c.resolveMarkers(ctx, partition, &markersRequest{Rows: []byte(encodedRows), IsResent: true})
}

func (c *Client) resolveMarkers(ctx context.Context, partition cluster.PartitionID, request *markersRequest) error {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	head, err := control.Call(ctx, c.control, resolveMarkersMethod, request)
	if err == nil {
		c.syncer.ObserveHead(head.Sequence)
		err = c.syncer.WaitForWitnesses(ctx, partition, head.Sequence)
	}
	if err != nil {
		return status.Errorf(status.Unavailable, "the batch names an erased subject in a new trace, and the controllers have not erased that trace yet; send it again: %v", err)
	}
	return nil
}

// handleResolveMarkers returns the head. The search continues if the caller gives up, so its retry need not wait.
func (r *lateLinkResolver) handleResolveMarkers(ctx context.Context, _ cluster.NodeID, request *markersRequest) (*ledger.SequenceRequest, error) {
	var markers record.Batch
	if err := record.DecodeBatch(&markers, request.Rows); err != nil {
		return nil, status.Errorf(status.InvalidArgument, "decode the pending markers: %v", err)
	}
	group, err := r.markers.addRows(markers.Rows)
	if err != nil {
		return nil, err
	}
	select {
	case <-group.done:
		if err = group.err; err == nil && request.IsResent {
			err = ledger.Propose(ctx, r.Ledger.Commands.HoldCompletions, &ledger.BlockRequest{})
		}
		return &ledger.SequenceRequest{Sequence: r.Ledger.Head()}, err
	case <-ctx.Done():
		return nil, status.Errorf(status.Unavailable, "wait for the link tombstones: %v", ctx.Err())
	}
}

// runSearches settles the markers of one group after another while this controller leads.
func (r *lateLinkResolver) runSearches(ctx context.Context) {
	limiter := rate.NewLimiter(rate.Every(searchInterval), searchBurstCount)
	var failedAt time.Time
	for r.markers.changed.WaitUntil(ctx, r.markers.hasGroup) == nil && limiter.Wait(ctx) == nil {
		group := r.markers.takeGroup()
		if err := r.resolveRows(ctx, group.rows, &failedAt); err != nil {
			group.err = status.Errorf(status.Unavailable, "append link tombstones: %v", err)
		}
		close(group.done)
	}
}

// resolveRows commits the link tombstones of rows. If link rows are unreadable, it commits a read barrier
// instead, so that ingest continues. The partition logs have the markers, where discovery finds them.
// Builds that lag are an overload, which must slow the sender and not stop the readers.
func (r *lateLinkResolver) resolveRows(ctx context.Context, rows []record.Row, failedAt *time.Time) error {
	if err := r.Sequencer.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	for startedAt := time.Now(); !r.isBarrierStalled(*failedAt) && time.Since(startedAt) < searchRetryPeriod; {
		if err := r.searchMarkers(ctx, rows, nil); err == nil || errors.Is(err, discovery.ErrBuildsLag) {
			return err
		}
		*failedAt = time.Now()
		if err := platform.Sleep(ctx, searchRetryDelay); err != nil {
			return err
		}
	}
	return ledger.Propose(ctx, r.Ledger.Commands.AppendBarrier, &struct{}{})
}

// isBarrierStalled reports whether reads wait for a discovery that has last failed to read link rows,
// and has made no progress since a search for markers did so at failedAt.
func (r *lateLinkResolver) isBarrierStalled(failedAt time.Time) bool {
	current := r.discoveryStatus.Load()
	return r.Ledger.State().GetOpenBarrier() != 0 && current != nil && current.Failure != nil && !failedAt.Before(current.ProgressedAt)
}

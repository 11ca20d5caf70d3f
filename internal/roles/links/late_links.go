package links

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/erasure/ledgersync"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/roles/links/provisional"
)

const (
	// resolveTimeout and the timeout of the append are together below the 10 s of stock exporters.
	resolveTimeout = 4 * time.Second
	// Searches for a group of markers are repeated for searchRetryPeriod before a read barrier replaces them.
	searchRetryPeriod = time.Second
	searchRetryDelay  = 100 * time.Millisecond
	// Each search adds a ledger entry for every node, so searches are searchInterval apart after a burst of searchBurstCount.
	searchInterval   = 250 * time.Millisecond
	searchBurstCount = 32
)

// lateLinkResolver commits the pending markers of arriving batches (I14). A batch waits for a
// search only if it is resent, or if the provisional entries are at their limit.
type lateLinkResolver struct {
	*Searcher
	provisional   *provisionalQueue
	searchLimiter *rate.Limiter
	markers       *markerQueue
}

func newLateLinkResolver(searcher *Searcher) *lateLinkResolver {
	limiter := rate.NewLimiter(rate.Every(searchInterval), searchBurstCount)
	return &lateLinkResolver{
		Searcher: searcher, searchLimiter: limiter, markers: newMarkerQueue(),
		provisional: &provisionalQueue{
			Searcher: searcher, searchLimiter: limiter, markers: newMarkerQueue(),
			routes: &markerRoutes{view: searcher.config.View, maxDirectCallCount: searcher.config.MaxDirectCallCount},
		},
	}
}

// CommitLinkTombstones returns nil once no read can return a record that the pending markers of encodedRows link (I14).
// partition, encodedRows and witnessedSequence are those of the partition.AppendResponse to a request
// that was sent at sentAt or later. The error is status.Unavailable.
func (c *Client) CommitLinkTombstones(ctx context.Context, partition cluster.PartitionID, encodedRows string, witnessedSequence logpos.Sequence, sentAt time.Time) error {
	return c.resolveMarkers(ctx, partition, encodedRows, false, ledgersync.WitnessReport{Sequence: witnessedSequence, RequestedAt: sentAt})
}

// CommitResentLinkTombstones is CommitLinkTombstones for a batch that returns from a lost history.
// Discovery has missed its links, so no open erasure completes before their records are removed.
func (c *Client) CommitResentLinkTombstones(ctx context.Context, partition cluster.PartitionID, encodedRows string) error {
	return c.resolveMarkers(ctx, partition, encodedRows, true, ledgersync.WitnessReport{})
}

func (c *Client) resolveMarkers(ctx context.Context, partition cluster.PartitionID, encodedRows string, isResent bool, report ledgersync.WitnessReport) error {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	var markers record.Batch
	var response *markersResponse
	err := record.DecodeBatch(&markers, []byte(encodedRows))
	if err == nil {
		response, err = c.markers.commitMarkers(ctx, &markersRequest{Entries: provisional.EncodeEntries(markers.Rows), IsResent: isResent})
	}
	if err == nil {
		if c.syncer.ObserveHead(response.Head); !report.Covers(response.Witnessed) {
			err = c.syncer.WaitForWitnesses(ctx, partition, response.Witnessed)
		}
	}
	if err != nil {
		return status.Errorf(status.Unavailable, "the batch names an erased subject in a new trace, and the controllers have not recorded that trace yet; send it again: %v", err)
	}
	return nil
}

// handleResolveMarkers accepts the entries of any number of batches.
func (r *lateLinkResolver) handleResolveMarkers(ctx context.Context, _ cluster.NodeID, request *markersRequest) (*markersResponse, error) {
	response, err := r.commitMarkers(ctx, request)
	if err != nil && !status.Is(err, status.Overloaded) {
		err = status.Errorf(status.Unavailable, "commit the late links: %v", err)
	}
	return &response, err
}

func (r *lateLinkResolver) commitMarkers(ctx context.Context, request *markersRequest) (response markersResponse, err error) {
	if !request.IsResent {
		if response, err = r.provisional.markers.submitRequest(ctx, request); !status.Is(err, status.LimitExceeded) {
			return response, err
		}
	}
	if response, err = r.markers.submitRequest(ctx, request); err == nil && request.IsResent {
		err = ledger.Propose(ctx, r.Ledger.Commands.HoldCompletions, &ledger.BlockRequest{})
		response = r.newHeadResponse()
	}
	return response, err
}

// newHeadResponse returns the response for markers whose link tombstones or read barrier the ledger has.
func (r *lateLinkResolver) newHeadResponse() markersResponse {
	head := r.Ledger.Head()
	return markersResponse{Witnessed: head, Head: head}
}

// runSearches resolves one group of r.markers after another while this controller leads.
func (r *lateLinkResolver) runSearches(ctx context.Context) {
	var failedAt time.Time
	for r.markers.waitForGroup(ctx) == nil && r.searchLimiter.Wait(ctx) == nil {
		r.markers.completeGroup(func(entries provisional.Entries) (markersResponse, error) {
			err := r.resolveEntries(ctx, entries, &failedAt)
			return r.newHeadResponse(), err
		})
	}
}

// resolveEntries commits the link tombstones of entries. If link rows are unreadable, it commits a read barrier
// instead, so that ingest continues. The partition logs have the markers, where discovery finds them.
// Builds that lag are an overload, which must slow the sender and not stop the readers.
func (r *lateLinkResolver) resolveEntries(ctx context.Context, entries provisional.Entries, failedAt *time.Time) error {
	if err := r.Sequencer.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	for startedAt := time.Now(); !r.isBarrierStalled(*failedAt) && time.Since(startedAt) < searchRetryPeriod; {
		if err := r.searchMarkers(ctx, entries.AppendMarkers(nil), nil); err == nil || errors.Is(err, discovery.ErrBuildsLag) {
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

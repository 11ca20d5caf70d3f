package recovery

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

const (
	// callTimeout bounds one call of a leader, with its failovers.
	callTimeout      = 30 * time.Second
	resendRetryDelay = time.Second
)

// Resender sends the batches of a lost history as their clients would retry them, so the leader filters them again (I2).
type Resender struct {
	View      cluster.View
	Router    *routing.Router
	Transport *transport.Transport
	// CommitLinkTombstones returns nil once no read can return a record that AppendResponse.PendingMarkers links (I14).
	CommitLinkTombstones func(ctx context.Context, id cluster.PartitionID, markers string) error
	// ReportErasedLinks gives AppendResponse.ErasedLinks to the ledger.
	ReportErasedLinks func(ctx context.Context, links string) error
	// GetRestorer returns nil until the node can read.
	GetRestorer func() *Restorer
	// returnedLinks is nil except for a discarded replica.
	returnedLinks *returnedLinks
}

// Resend stores batch and counts its drops once, however many of its holders resend it. An acknowledged batch keeps its first response.
func (r Resender) Resend(ctx context.Context, batch *protocol.LostBatch) error {
	_, err := r.resendBatch(ctx, batch)
	return err
}

// resendBatch is Resend. It returns the response for the rows of batch, or nil if their ID is another batch's or none were sent.
func (r Resender) resendBatch(ctx context.Context, batch *protocol.LostBatch) (*protocol.AppendResponse, error) {
	if batch.Record != nil && batch.Record.IsBinding() {
		return nil, r.resendBinding(ctx, batch.Record)
	}
	// The drops have an ID of their own, because a retry or the resend of a segment may store the rows first.
	if len(batch.Drops) > 0 {
		empty := protocol.AppendRequest{Signal: record.Traces, ID: protocol.DeriveIDInSlot(deriveResentID(batch), "drops")}
		if err := r.sendRequest(ctx, &protocol.ResendRequest{Batch: empty, Drops: batch.Drops}); err != nil {
			return nil, err
		}
	}
	if !hasRowsOrResponse(batch) {
		return nil, nil
	}
	request := newResendRequest(batch)
	switch response, err := r.callLeader(ctx, request); {
	case request.IsOverwritten && (status.Is(err, status.Conflict) || status.Is(err, status.TooLarge)):
		return nil, nil
	case request.Record == nil || !status.Is(err, status.Conflict):
		return response, err
	}
	// Another batch has taken the ID since.
	renamed := *request
	renamed.Batch.ID, renamed.Record = deriveResentID(batch), nil
	return nil, r.sendRequest(ctx, &renamed)
}

func (r Resender) resendBinding(ctx context.Context, binding *idempotency.Record) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := &protocol.BindRequest{Partition: routeID(r.View, binding.ID), ID: binding.ID, TargetSlot: binding.Diversion.OtherSlot, IsResent: true}
	_, err := protocol.Bind(ctx, r.Router, r.Transport, request)
	return err
}

// hasRowsOrResponse is true for a batch without rows too, unless another entry holds its response.
func hasRowsOrResponse(batch *protocol.LostBatch) bool {
	if batch.Source != protocol.FromSegment {
		return !batch.HasOnlyDrops
	}
	return len(batch.Rows) > 0 || batch.Record != nil && batch.Record.Offset == batch.Offset && batch.Record.Partition == batch.Partition
}

// routeID returns the partition of id. A map with a partition routes every slot.
func routeID(view cluster.View, id protocol.Digest) cluster.PartitionID {
	partition, _ := view.Map().RouteSlot(idempotency.GetSlot(id))
	return partition
}

func (r Resender) sendRequest(ctx context.Context, request *protocol.ResendRequest) error {
	_, err := r.callLeader(ctx, request)
	return err
}

// callLeader returns the response to request once its links are settled.
func (r Resender) callLeader(ctx context.Context, request *protocol.ResendRequest) (*protocol.AppendResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request.Batch.Partition = routeID(r.View, request.Batch.ID)
	response, err := protocol.Resend(ctx, r.Router, r.Transport, request)
	if err == nil && response.Binding != nil {
		diverted := *request
		diverted.Batch.FollowBinding(response.Binding)
		return r.callLeader(ctx, &diverted)
	}
	if err == nil && response.Replayed {
		err = r.checkReplayedBatch(restoreStoredOffset(response))
	}
	if err == nil && response.PendingMarkers != "" {
		err = r.CommitLinkTombstones(ctx, response.Partition, response.PendingMarkers)
	}
	if err != nil || response.ErasedLinks == "" {
		return response, err
	}
	return response, r.ReportErasedLinks(ctx, response.ErasedLinks)
}

// checkReplayedBatch fails if the leader has replayed the response of a batch that the local map declares lost. The holder would delete its last copy.
func (r Resender) checkReplayedBatch(response *protocol.AppendResponse) error {
	if origin := r.View.Map().FindPartition(response.Partition); origin != nil && containsOffset(origin.LostBatches, response.Offset) {
		return status.Errorf(status.Unavailable, "the cluster map of the leader precedes the loss of the batch at %d:%d", response.Partition, response.Offset)
	}
	return nil
}

// deriveResentID returns an ID that each holder of batch computes alike.
func deriveResentID(batch *protocol.LostBatch) protocol.Digest {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d:%d %d", batch.Partition, batch.Offset, batch.TermNumber))
	return protocol.Digest(sum[:])
}

func newResendRequest(batch *protocol.LostBatch) *protocol.ResendRequest {
	resend := &protocol.ResendRequest{Record: batch.Record, IsOverwritten: batch.Source == protocol.FromOverwrittenEntry}
	request := &resend.Batch
	if request.Signal, request.ID = record.Traces, deriveResentID(batch); batch.Record != nil {
		// A diverted batch goes through its owner again, whose recovery may have lost the binding too.
		request.ID, request.PayloadDigest = batch.Record.GetOriginalID(), batch.Record.PayloadDigest
	}
	var rows []record.Row
	var links batches.LinkRowMerger
	for _, row := range batch.Rows {
		if row.Signal == record.Links {
			links.AddRow(row)
		} else {
			rows, request.Signal = append(rows, row), row.Signal
		}
	}
	request.RecordCount, request.Body, resend.DroppedLinks = uint32(len(rows)), otlp.AppendRequest(nil, request.Signal, rows), links.EncodeRows()
	return resend
}

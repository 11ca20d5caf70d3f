package partition

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// Resender sends the batches of a lost history as their clients would retry them, so the leader filters them again (I2).
type Resender struct {
	View      cluster.View
	Router    *routing.Router
	Transport *transport.Transport
	// SettlePendingMarkers returns nil once no read can return a record that AppendResponse.PendingMarkers links (I14).
	SettlePendingMarkers func(ctx context.Context, id cluster.PartitionID, markers string) error
	// ReportErasedLinks gives AppendResponse.ErasedLinks to the ledger.
	ReportErasedLinks func(ctx context.Context, links string) error
}

func (h *Host) getResender() Resender {
	return Resender{View: h.View, Router: h.Router, Transport: h.Transport, SettlePendingMarkers: h.SettlePendingMarkers, ReportErasedLinks: h.ReportErasedLinks}
}

// ResendBatch stores the acknowledged batch once, however many of its holders resend it. It keeps its first answer.
func (r Resender) ResendBatch(ctx context.Context, batch *partitionrpc.DivergedBatch) error {
	// A batch without rows still has its answer, unless another entry holds it.
	if outcome := batch.Outcome; len(batch.Rows) == 0 && !batch.IsFromLog && (outcome == nil || outcome.Offset != batch.Offset || outcome.Partition != batch.Partition) {
		return nil
	}
	request := newResentRequest(batch)
	if batch.Outcome != nil {
		withAnswer := *request
		withAnswer.resentOutcome = idempotency.AppendRecord(nil, batch.Outcome)
		if err := r.sendRequest(ctx, &withAnswer); !status.Is(err, status.Conflict) {
			return err
		}
		// Another batch has taken the ID since.
		request.ID = deriveResentID(batch)
	}
	return r.sendRequest(ctx, request)
}

func (r Resender) sendRequest(ctx context.Context, request *AppendRequest) error {
	ctx, cancel := context.WithTimeout(ctx, resendTimeout)
	defer cancel()
	request.Partition, _ = r.View.Map().RouteSlot(idempotency.GetSlot(request.ID)) // A map with a partition routes every slot.
	response, err := Append(ctx, r.Router, r.Transport, request)
	if err == nil && response.PendingMarkers != "" {
		err = r.SettlePendingMarkers(ctx, response.Partition, response.PendingMarkers)
	}
	if err != nil || response.ErasedLinks == "" {
		return err
	}
	return r.ReportErasedLinks(ctx, response.ErasedLinks)
}

// resendDrops counts drops, those of the entry of batch, once. They have an ID of their own,
// because a retry or the resend of a segment may store the rows first.
func (r Resender) resendDrops(ctx context.Context, batch *partitionrpc.DivergedBatch, drops []dropCount) error {
	if len(drops) == 0 {
		return nil
	}
	return r.sendRequest(ctx, &AppendRequest{Signal: record.Traces, ID: deriveIDInSlot(deriveResentID(batch), "drops"), resentDrops: appendDrops(nil, drops)})
}

// deriveResentID returns an ID that each holder of batch computes alike.
func deriveResentID(batch *partitionrpc.DivergedBatch) Digest {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d:%d %d", batch.Partition, batch.Offset, batch.TermNumber))
	return Digest(sum[:])
}

func (r *AppendRequest) isResent() bool { return len(r.resentDrops) > 0 }

func newResentRequest(batch *partitionrpc.DivergedBatch) *AppendRequest {
	request := &AppendRequest{Signal: record.Traces, ID: deriveResentID(batch), resentDrops: appendDrops(nil, nil)}
	if batch.Outcome != nil {
		request.ID, request.PayloadDigest = batch.Outcome.ID, batch.Outcome.PayloadDigest
	}
	var rows []record.Row
	var links linkRowMerger
	for _, row := range batch.Rows {
		if row.Signal == record.Links {
			links.addRow(row)
		} else {
			rows, request.Signal = append(rows, row), row.Signal
		}
	}
	request.RecordCount, request.Body, request.resentLinks = uint32(len(rows)), otlp.AppendRequest(nil, request.Signal, rows), links.encodeRows()
	return request
}

// linkRowMerger collects the dropped link rows of an entry, which has one for each trace.
type linkRowMerger struct {
	rows         []record.Row
	indexByTrace map[[16]byte]int
}

func (m *linkRowMerger) addRow(row record.Row) {
	index, isKnown := m.indexByTrace[row.TraceID]
	if !isKnown {
		if m.indexByTrace == nil {
			m.indexByTrace = map[[16]byte]int{}
		}
		row.Owners = slices.Clone(row.Owners)
		m.indexByTrace[row.TraceID], m.rows = len(m.rows), append(m.rows, row)
		return
	}
	for _, owner := range row.Owners {
		m.rows[index].Owners = link.AddOwner(m.rows[index].Owners, owner)
	}
}

// encodeRows returns entry.droppedLinks.
func (m *linkRowMerger) encodeRows() []byte {
	if len(m.rows) == 0 {
		return nil
	}
	return record.AppendBatch(nil, m.rows)
}

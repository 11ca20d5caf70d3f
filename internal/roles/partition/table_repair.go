package partition

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/keystore"
)

// The delay between two attempts to refill a table doubles within these bounds.
const (
	minRefillRetryDelay = 100 * time.Millisecond
	maxRefillRetryDelay = 3 * time.Second
)

var (
	errTableIncomplete = status.Errorf(status.Unavailable, "the idempotency records of the log replica are being repaired")
	errTableLost       = errors.New("no log replica holds the idempotency records")
)

// repairRequest asks a log replica that has applied AppliedOffset for a part of its table.
type repairRequest struct {
	tableRequest
	AppliedOffset uint64 `json:"applied_offset"`
	// PrecedesReset is set if the caller deletes its own table after a complete answer.
	PrecedesReset bool `json:"precedes_reset"`
}

var repairMethod = transport.NewStreamMethod[repairRequest]("partition.repair_table")

type tableConsumer = func([]idempotency.LoggedRecord, []idempotency.Drop) error

// isTableCompleteLocked reports whether the table and the memory of r together hold every
// applied record. If not, r votes but answers no batch (I1). The caller holds r.mutex.
func (r *replica) isTableCompleteLocked() bool { return r.copiedThrough >= r.releasedThrough }

// Database returns the database of the idempotency tables.
func (h *Host) Database() *keystore.Database { return h.database }

// VerifyOtherCopies returns nil if other nodes can supply every table of Database.
// The caller must then reset it.
func (h *Host) VerifyOtherCopies(ctx context.Context) (err error) {
	h.isResetting.Store(true)
	defer func() { h.isResetting.Store(err == nil) }()
	for _, r := range h.replicas.List() {
		r.mutex.Lock()
		through := r.checkpoint.TableOffset // The log holds the later records.
		r.mutex.Unlock()
		if through == 0 {
			continue
		}
		if err := r.readPeerTables(ctx, 0, through, true, func([]idempotency.LoggedRecord, []idempotency.Drop) error { return nil }); err != nil {
			return fmt.Errorf("read the idempotency records of partition %d: %w", r.partition, err)
		}
	}
	return nil
}

func (h *Host) handleRepair(_ context.Context, _ cluster.NodeID, request *repairRequest, destination io.Writer) error {
	r, err := h.findReplica(request.Partition)
	if err != nil {
		return err
	}
	switch through, err := r.writeTable(); {
	case errors.Is(err, errTableIncomplete):
		return status.Errorf(status.Gone, "%v", err)
	case err != nil:
		return err
	case through < request.AppliedOffset:
		return status.Errorf(status.Unavailable, "partition %d is applied through offset %d, expected %d", r.partition, through, request.AppliedOffset)
	}
	err = r.table.Send(destination, request.Selection)
	// Two damaged nodes must not rely on each other.
	if request.PrecedesReset && h.isResetting.Load() {
		return status.Errorf(status.Gone, "the database of node %s may be reset too", h.View.LocalID())
	}
	return err
}

// readPeerTables passes the records in (after, through] and the drop totals that changed
// after after to consume. Where the table of one peer is damaged, another continues.
// The error wraps errTableLost if every other active replica has lost its table.
func (r *replica) readPeerTables(ctx context.Context, after, through uint64, precedesReset bool, consume tableConsumer) error {
	records := idempotency.Selection{After: after, Through: through, Slots: &cluster.SlotRange{Last: math.MaxUint16}}
	dropTotals := idempotency.Selection{After: after, Through: after}
	for _, selection := range []idempotency.Selection{records, dropTotals} {
		request := repairRequest{tableRequest: tableRequest{Partition: r.partition, Selection: selection}, AppliedOffset: through, PrecedesReset: precedesReset}
		for {
			start := request.Selection.After
			err := r.readFromAnyPeer(ctx, &request, consume)
			if err == nil {
				break
			}
			if request.Selection.After == start {
				return err
			}
		}
	}
	return nil
}

// readFromAnyPeer asks each peer at most once, and advances request past each partial answer.
func (r *replica) readFromAnyPeer(ctx context.Context, request *repairRequest, consume tableConsumer) error {
	var errs []error
	lostError := errTableLost
	for _, peer := range r.getPlacement().Log {
		if peer.State != cluster.ReplicaActive || peer.Epoch == r.epoch {
			continue
		}
		reached := request.Selection.After
		stream, err := repairMethod.Open(transport.WithFailover(ctx), r.host.Transport, transport.To(peer.Node), request)
		if err == nil {
			err = idempotency.ReadStream(stream, func(records []idempotency.LoggedRecord, totals []idempotency.Drop) error {
				err := consume(records, totals)
				if err == nil && len(records) > 0 {
					reached = r.getCompleteOffset(&records[len(records)-1])
				}
				return err
			})
			_ = stream.Close() // Closing only releases the stream.
		}
		if err == nil {
			return nil
		}
		if errs = append(errs, err); !status.Is(err, status.Gone) {
			request.Selection.After, lostError = reached, nil
		}
	}
	return errors.Join(append(errs, lostError)...)
}

// getCompleteOffset returns the offset through which a stream that ends with last is
// complete. The entry of an imported record can hold further ones.
func (r *replica) getCompleteOffset(last *idempotency.LoggedRecord) uint64 {
	if last.Partition == r.partition && last.Offset == last.LogOffset {
		return last.LogOffset
	}
	return last.LogOffset - 1
}

// refillTable copies from the other replicas what the table has lost, if anything.
func (r *replica) refillTable() {
	backoff := platform.Backoff{Min: minRefillRetryDelay, Max: maxRefillRetryDelay}
	for wasIncomplete := false; ; wasIncomplete = true {
		r.mutex.Lock()
		isComplete, after, through := r.isTableCompleteLocked(), r.copiedThrough, r.state.Offset
		r.mutex.Unlock()
		if isComplete {
			if wasIncomplete {
				r.logger.Info("the idempotency table is repaired")
				r.host.ReportSoon()
			}
			return
		}
		if !wasIncomplete {
			r.logger.Error("the idempotency table has lost records, which are copied from other replicas", "after_offset", after)
		}
		err := r.readPeerTables(r.ctx, after, through, false, r.table.Merge)
		if err == nil {
			err = r.raiseCopiedThrough(through)
		}
		if err == nil {
			continue
		}
		delay := backoff.Next()
		if errors.Is(err, errTableLost) && r.failIfStored(errTableLost) || platform.Sleep(r.ctx, delay) != nil {
			return
		}
		if delay == maxRefillRetryDelay {
			r.logger.Warn("the idempotency table cannot be repaired yet", "error", err)
		}
	}
}

// failIfStored ends the replica with failure, which permits a recovery of the
// partition without its log, unless that log holds a record that storage lacks.
func (r *replica) failIfStored(failure error) bool {
	raftStatus := r.group.Status()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if raftStatus.Applied < raftStatus.LastIndex || r.getLastBatchOffset() > r.state.Durable {
		return false
	}
	r.logger.Error("the log replica cannot continue: recover the partition", "error", failure)
	r.failure = failure
	r.endLeadership()
	return true
}

package raftlog

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// The delay between two attempts to refill a table doubles within these bounds.
const (
	minRefillRetryDelay = 100 * time.Millisecond
	maxRefillRetryDelay = 3 * time.Second
)

var errTableLost = errors.New("no log replica holds the idempotency records")

// repairRequest asks a log replica that has applied AppliedOffset for a part of its table.
type repairRequest struct {
	TableRequest
	AppliedOffset logpos.Offset `json:"applied_offset"`
	// PrecedesReset is set if the caller deletes its own table after a complete response.
	PrecedesReset bool `json:"precedes_reset"`
}

var repairMethod = transport.NewStreamMethod[repairRequest]("partition.repair_table")

type tableConsumer = func([]idempotency.LoggedRecord, []idempotency.Drop) error

// VerifyOtherCopies returns nil if other nodes can supply the records that the log no longer has.
func (t *Table) VerifyOtherCopies(ctx context.Context) error {
	t.log.Mutex.Lock()
	through := t.log.Checkpoint.TableOffset
	t.log.Mutex.Unlock()
	if through == 0 {
		return nil
	}
	return t.readPeerTables(ctx, 0, through, true, func([]idempotency.LoggedRecord, []idempotency.Drop) error { return nil })
}

func (t *Table) sendForRepair(request *repairRequest, destination io.Writer) error {
	switch through, err := t.Write(); {
	case errors.Is(err, ErrTableIncomplete):
		return status.Errorf(status.Gone, "%v", err)
	case err != nil:
		return err
	case through < request.AppliedOffset:
		return status.Errorf(status.Unavailable, "partition %d is applied through offset %d, expected %d", t.log.Partition, through, request.AppliedOffset)
	}
	err := t.Stored.Send(destination, request.Selection)
	// Two damaged nodes must not rely on each other.
	if request.PrecedesReset && t.log.IsResetting.Load() {
		return status.Errorf(status.Gone, "the database of node %s may be reset too", t.log.View.LocalID())
	}
	return err
}

// readPeerTables passes the records in (after, through] and the drop totals that changed
// after after to consume. Where the table of one peer is damaged, another continues.
// The error wraps errTableLost if every other active replica has lost its table.
func (t *Table) readPeerTables(ctx context.Context, after, through logpos.Offset, precedesReset bool, consume tableConsumer) error {
	records := idempotency.Selection{After: after, Through: through, Slots: &cluster.SlotRange{Last: math.MaxUint16}}
	dropTotals := idempotency.Selection{After: after, Through: after}
	for _, selection := range []idempotency.Selection{records, dropTotals} {
		request := repairRequest{TableRequest: TableRequest{Partition: t.log.Partition, Selection: selection}, AppliedOffset: through, PrecedesReset: precedesReset}
		for {
			start := request.Selection.After
			err := t.readFromAnyPeer(ctx, &request, consume)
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

// readFromAnyPeer asks each peer at most once, and advances request past each partial response.
func (t *Table) readFromAnyPeer(ctx context.Context, request *repairRequest, consume tableConsumer) error {
	var errs []error
	lostError := errTableLost
	for _, peer := range t.log.GetPlacement().Log {
		if peer.State != cluster.ReplicaActive || peer.Epoch == t.log.Epoch {
			continue
		}
		reached := request.Selection.After
		stream, err := repairMethod.Open(transport.WithFailover(ctx), t.log.Transport, transport.To(peer.Node), request)
		if err == nil {
			err = idempotency.ReadStream(stream, func(records []idempotency.LoggedRecord, totals []idempotency.Drop) error {
				err := consume(records, totals)
				if err == nil && len(records) > 0 {
					reached = t.getCompleteOffset(&records[len(records)-1])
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
func (t *Table) getCompleteOffset(last *idempotency.LoggedRecord) logpos.Offset {
	if last.Partition == t.log.Partition && last.Offset == last.LogOffset {
		return last.LogOffset
	}
	return last.LogOffset - 1
}

// Refill copies from the other replicas what the table has lost, if anything. While none
// has it, it calls tryToFail, which reports whether it has ended the replica.
func (t *Table) Refill(tryToFail func(error) bool) {
	backoff := platform.Backoff{Min: minRefillRetryDelay, Max: maxRefillRetryDelay}
	for wasIncomplete := false; ; wasIncomplete = true {
		t.log.Mutex.Lock()
		isComplete, after, through := t.log.Unwritten.IsTableComplete(), t.log.Unwritten.CopiedThrough, t.log.State.Offset
		t.log.Mutex.Unlock()
		if isComplete {
			if wasIncomplete {
				t.log.Logger.Info("the idempotency table is repaired")
				t.log.ReportSoon()
			}
			return
		}
		if !wasIncomplete {
			t.log.Logger.Error("the idempotency table has lost records, which are copied from other replicas", "after_offset", after)
		}
		err := t.readPeerTables(t.log.Context, after, through, false, t.Stored.Merge)
		if err == nil {
			err = t.raiseCopiedThrough(through)
		}
		if err == nil {
			continue
		}
		delay := backoff.Next()
		if errors.Is(err, errTableLost) && tryToFail(errTableLost) || platform.Sleep(t.log.Context, delay) != nil {
			return
		}
		if delay == maxRefillRetryDelay {
			t.log.Logger.Warn("the idempotency table cannot be repaired yet", "error", err)
		}
	}
}

package recovery

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// OmissionGate covers idempotency.Record.HasOmissions.
var OmissionGate = version.NewGate("the omissions of a retry", 3)

// ComputeMaxLinkedAge returns the time after its arrival for which no link row or later link tombstone of a record expires.
func ComputeMaxLinkedAge(horizon time.Duration) time.Duration {
	// The oldest link row of a record precedes it by one horizon.
	return min(-catalog.ComputeLinkExpiry(horizon, horizon), horizon)
}

// LostArrival is the first arrival of a batch that a recovery has declared lost as a whole.
type LostArrival struct {
	// mayHaveOwners is set if a round may have stored the rows, so that an erasure needed no link tombstone to remove them.
	mayHaveOwners bool
	// mayLackLinkRows and mayLackTombstones are set if those of its traces are old enough to have expired.
	mayLackLinkRows, mayLackTombstones bool
	// hasOmissions is set if the batch was itself such a retry. Its record has neither the first arrival nor the kind of the earlier loss.
	hasOmissions bool
}

// NewLostArrival describes the batch of first, for which MayBeLost is true, at the uptime now.
func NewLostArrival(clusterMap *cluster.Map, first *idempotency.Record, now time.Duration) LostArrival {
	committed, arrival := clusterMap.GetSettings(), time.Duration(first.ArrivalSeconds)*time.Second
	horizon, hadShorterHorizon := committed.GetLinkHorizon(), committed.HorizonRaise.Follows(arrival)
	origin := clusterMap.FindPartition(first.Partition)
	return LostArrival{
		// The loss of every row shard starts at the offset 0. Other lost offsets are above the frontier.
		mayHaveOwners:   origin != nil && slices.ContainsFunc(origin.LostBatches, func(lost cluster.OffsetRange) bool { return lost.After == 0 && lost.Contains(first.Offset) }),
		mayLackLinkRows: hadShorterHorizon || now-arrival >= ComputeMaxLinkedAge(horizon),
		// The tombstone of a drop can be older than the batch.
		mayLackTombstones: hadShorterHorizon || first.ErasedCount > 0 || now-arrival >= horizon,
		hasOmissions:      first.HasOmissions,
	}
}

// MayBeErased reports whether an erasure may have removed or dropped the lost copy of row, which view passes, as a linked record.
func (a LostArrival) MayBeErased(view *tombstone.View, row *record.Row) (bool, error) {
	switch {
	case !row.CanLink():
		return false, nil
	case a.hasOmissions, a.mayLackTombstones && view.ExpiredLinkSequence() > 0, a.mayHaveOwners && a.mayLackLinkRows && view.CountAfter(0) > 0:
		return view.MayBeLinked(row)
	case a.mayHaveOwners:
		return view.MayHaveRemoved(row)
	}
	return view.MayHaveRemovedWithoutOwners(row)
}

// omitErasedByOwner returns rows, a copy from log of a batch that a round may have stored, without those that an erasure may have
// removed there by their owner. No link tombstone expires before log has applied it.
func omitErasedByOwner(log *raftlog.Log, rows []record.Row, arrivalSeconds uint64) (_ []record.Row, err error) {
	arrival := NewLostArrival(log.View.Map(), &idempotency.Record{ArrivalSeconds: arrivalSeconds}, time.Duration(log.GetArrivalSeconds())*time.Second)
	arrival.mayHaveOwners, arrival.mayLackTombstones = true, false
	view := log.Tombstones.View()
	// A log entry has no Subjects, without which the record of another person counts as linked.
	batch := record.Batch{Rows: slices.Clone(rows)}
	view.Matcher().FillSubjects(&batch)
	rows = slices.DeleteFunc(batch.Rows, func(row record.Row) bool {
		mayBeErased, lookupError := arrival.MayBeErased(view, &row)
		err = cmp.Or(err, lookupError)
		return mayBeErased
	})
	return rows, err
}

// resendCopy is Resend for batch, a copy in log from arrivalSeconds. Its response counts the records that it omits as erased.
func (r Resender) resendCopy(ctx context.Context, log *raftlog.Log, batch *protocol.LostBatch, arrivalSeconds uint64) error {
	partition := log.GetPlacement()
	// The loss of every row shard starts at the offset 0, as does that of storage before the first round.
	if !slices.ContainsFunc(partition.LostBatches, func(lost cluster.OffsetRange) bool {
		return lost.After == 0 && lost.Through != partition.LostThrough && lost.Contains(batch.Offset)
	}) {
		response, err := r.resendBatch(ctx, batch)
		if err != nil {
			return err
		}
		return r.returnReplayedRows(ctx, log, batch, restoreStoredOffset(response), arrivalSeconds)
	}
	rows, err := omitErasedByOwner(log, batch.Rows, arrivalSeconds)
	if err != nil {
		return err
	}
	filtered := *batch
	if filtered.Rows = rows; batch.Record != nil {
		filtered.Record = new(*batch.Record)
		filtered.Record.ErasedCount += uint32(len(batch.Rows) - len(rows))
	}
	return r.Resend(ctx, &filtered)
}

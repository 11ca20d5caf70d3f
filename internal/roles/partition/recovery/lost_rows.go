package recovery

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// lostRows is what a retry may store beside partCount parts of its batch.
type lostRows struct {
	rows      []record.Row
	partCount int
	// hasOmissions is set if rows lacks a missing row because an erasure may have removed it.
	hasOmissions bool
}

// findLostRows returns the rows of request that none of parts has, and that neither an erasure nor the retention can have removed.
func (r *Restorer) findLostRows(ctx context.Context, request *protocol.AppendRequest, parts []*protocol.AppendResponse) (lost lostRows, _ error) {
	lost.partCount = len(parts)
	decoded := &batches.Decoded{IsDuplicate: true, Linked: batches.Linked{ProbeLimit: batches.UnlimitedProbes}}
	if err := loadReceived(decoded, request); err != nil {
		return lost, err
	}
	storedCounts, err := r.countStoredRows(ctx, decoded.Batch.Rows, parts)
	if err != nil {
		return lost, err
	}
	missing, hasOtherRows := storedCounts.subtractFrom(decoded.Batch.Rows)
	// A batch that a diverged replica has resent keeps a position that is another's.
	if len(missing) == 0 || hasOtherRows && !hasConflictAt(r.View.Map(), parts[0]) {
		return lost, nil
	}
	// Only dropped and erased rows are missing.
	if first := parts[0]; first.DroppedCount > 0 && len(parts) == 1 && len(missing) == int(first.DroppedCount+first.ErasedCount) {
		return lost, nil
	}
	isDropped := findDroppedServices(decoded.Batch.Rows, missing, int(parts[0].DroppedCount), int(parts[0].ErasedCount))
	// This follows the scan, so it covers each erasure that has removed one of missing.
	view, err := r.ReadTombstones(ctx, slices.ContainsFunc(missing, func(row record.Row) bool { return row.CanLink() }) && r.hasUnexpiredLinks(parts[0]))
	if err == nil {
		err = decoded.Filter(view, 0)
	}
	if err != nil {
		return lost, err
	}
	missing, _ = storedCounts.subtractFrom(decoded.Batch.Rows)
	for _, row := range missing {
		if mayBeErased, err := r.mayBeErasedByLink(view, &row, parts[0]); err != nil {
			return lost, err
		} else if mayBeErased {
			lost.hasOmissions = true
		} else if !isDropped[string(record.ServiceName(row.Resource))] && !r.mayHaveExpired(parts[0]) {
			lost.rows = append(lost.rows, row)
		}
	}
	return lost, nil
}

// loadReceived is decoded.Load on the receiving node, where request may have only its Gzip.
func loadReceived(decoded *batches.Decoded, request *protocol.AppendRequest) error {
	if request.Body == nil && request.Gzip != nil {
		return logentry.DecodePayload(&decoded.Batch, logentry.AppendGzipPayload(nil, request.Signal, request.Gzip))
	}
	return decoded.Load(request, nil)
}

// flushThrough returns a readable offset of the partition of part that covers its rows.
func (r *Restorer) flushThrough(ctx context.Context, part *protocol.AppendResponse) (offset logpos.Offset, err error) {
	if offset = r.Layouts.Layout().GetFrontier(part.Partition); offset >= part.Offset {
		return offset, nil
	}
	return partitionrpc.Flush(ctx, r.Router, r.Transport, &partitionrpc.FlushRequest{Partition: part.Partition})
}

// hasUnexpiredLinks is false if first has drops, because a link tombstone from before the batch may have expired since.
func (r *Restorer) hasUnexpiredLinks(first *protocol.AppendResponse) bool {
	hadShorterHorizon := r.View.Map().GetSettings().HorizonRaise.Follows(time.Duration(first.ArrivalSeconds) * time.Second)
	return first.ErasedCount == 0 && !hadShorterHorizon && r.getAge(first) < r.MaxLinkedAge.Get()
}

// mayBeErasedByLink reports whether an erasure may have removed row, which view passes, as a linked record.
// If a link row has expired or is lost, the erasure removes row by its owner, and leaves no link tombstone.
func (r *Restorer) mayBeErasedByLink(view *tombstone.View, row *record.Row, first *protocol.AppendResponse) (bool, error) {
	if !row.CanLink() {
		return false, nil
	}
	if !r.hasUnexpiredLinks(first) || !isTotalLoss(r.View.Map().FindPartition(first.Partition), first.Offset) && r.hasLostLinks(view, row) {
		return view.MayBeLinked(row)
	}
	return view.MayHaveRemoved(row)
}

// hasLostLinks reports whether a recovery has given up a link shard, or a part of one, that can have had the trace of row.
func (r *Restorer) hasLostLinks(view *tombstone.View, row *record.Row) bool {
	trace, current := view.Digester().DigestTrace(&row.TraceID), r.Layouts.Layout()
	return slices.ContainsFunc(current.Windows, func(window *layout.Window) bool {
		return !window.HasExpiredLinks && current.HasLostLinks(window) &&
			(slices.Contains(current.DamagedLinkWindows, window.ID) || window.Shards[layout.LinkShard][window.RouteKey(layout.LinkShard, trace.Hash())].IsLost)
	})
}

// countStoredRows reads the rows of parts in the periods of rows.
func (r *Restorer) countStoredRows(ctx context.Context, rows []record.Row, parts []*protocol.AppendResponse) (rowCounts, error) {
	view, err := r.ReadTombstones(ctx, false)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	counts := rowCounts{}
	addRows := func(stored []record.Row) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, row := range stored {
			counts[digestRow(row)]++
		}
		return nil
	}
	selections := selectPeriods(rows)
	for _, part := range parts {
		isUnsettled := hasConflictAt(r.View.Map(), part) && part.Offset > r.Layouts.Layout().GetFrontier(part.Partition)
		previousCount := len(counts)
		flushedOffset, err := r.flushThrough(ctx, part)
		// Only an entry without rows can lie above the flushed offset.
		for index := 0; err == nil && index < len(selections) && part.Offset <= flushedOffset; index++ {
			selections[index].Partition, selections[index].After, selections[index].Offset = part.Partition, part.Offset-1, part.Offset
			err = r.ScanRows(ctx, view, selections[index], addRows)
		}
		if err != nil {
			return nil, err
		}
		// The next round may take the rows of the other history from the other storage replica.
		if isUnsettled && len(counts) > previousCount {
			return nil, status.Errorf(status.Unavailable, "no round has taken offset %d of partition %d, at which two histories conflict", part.Offset, part.Partition)
		}
	}
	return counts, nil
}

// selectPeriods covers the times of rows with a few periods, so that an outlier does not cause a scan of the whole store.
func selectPeriods(rows []record.Row) (selections []BatchSelection) {
	const maxPeriodCount = 16
	times := make([]uint64, len(rows))
	for index := range rows {
		times[index] = rows[index].Time
	}
	slices.Sort(times)
	for index, rowTime := range times {
		if index == 0 || rowTime-times[index-1] > max(uint64(time.Hour), (times[len(times)-1]-times[0])/maxPeriodCount) {
			selections = append(selections, BatchSelection{Signal: rows[0].Signal, FirstTime: rowTime})
		}
		selections[len(selections)-1].LastTime = rowTime
	}
	return selections
}

// rowCounts is a multiset of rows. Ordinals cannot identify them, because they skip the records that were dropped on arrival.
type rowCounts map[[sha256.Size]byte]int

// digestRow ignores the exemplars of row, which an erasure can remove, and whether its trace ID is resolved yet.
func digestRow(row record.Row) [sha256.Size]byte {
	row.TraceID = otlp.ResolveTraceID(&row)
	row.RemoveExemplars(func(*record.Row) bool { return true })
	return sha256.Sum256(otlp.AppendRequest(nil, row.Signal, []record.Row{row}))
}

// subtractFrom returns rows without those of c, and whether c has any that rows lacks.
func (c rowCounts) subtractFrom(rows []record.Row) (missing []record.Row, hasOtherRows bool) {
	matched := rowCounts{}
	for _, row := range rows {
		digest := digestRow(row)
		if matched[digest]++; matched[digest] > c[digest] {
			missing = append(missing, row)
		}
	}
	for digest, count := range c {
		hasOtherRows = hasOtherRows || matched[digest] < count
	}
	return missing, hasOtherRows
}

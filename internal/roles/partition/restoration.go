package partition

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	restorationTimeout = time.Minute
	repairCheckTimeout = 5 * time.Second
)

// Restorer stores those records of a retry that a recovery has given up, if others of its batch may survive. They
// become a batch of their own, a restoration, whose ID follows from the first position and the number of the loss.
type Restorer struct {
	View      cluster.View
	Layouts   layout.View
	Router    *routing.Router
	Transport *transport.Transport
	Clock     *clusterclock.Clock
	Retention settings.Duration
	// MaxLinkedAge is the time after its arrival for which no link row or later link tombstone of a record expires.
	MaxLinkedAge settings.Duration
	// ReadTombstones returns a view with every erasure that was filed before the call, and with needsLinks their link tombstones too.
	ReadTombstones func(ctx context.Context, needsLinks bool) (*tombstone.View, error)
	// CheckShardsIntact fails unless every holder of a row shard confirms that it has no corrupt segment.
	CheckShardsIntact func(ctx context.Context) error
	// ScanRows visits each stored row of selection once, or fails. It calls visit concurrently.
	ScanRows func(ctx context.Context, view *tombstone.View, selection BatchSelection, visit func([]record.Row) error) error
}

// BatchSelection is the rows of one log entry with a time from FirstTime through LastTime.
type BatchSelection struct {
	Signal              record.Signal
	Partition           cluster.PartitionID
	Offset              uint64
	FirstTime, LastTime uint64
}

// describePartialLosses sets the fields of response, the replay of first, that RestoreBatch needs.
func (r *replica) describePartialLosses(ctx context.Context, first *idempotency.Record, response *AppendResponse) error {
	if origin := r.host.View.Map().FindPartition(first.Partition); origin != nil {
		response.PartialLossCount = origin.CountPartialLosses(first.Offset)
	}
	if response.PartialLossCount == 0 {
		return nil
	}
	// Reading memory first misses nothing that moves to the table meanwhile.
	r.mutex.Lock()
	unwritten, isTableComplete := r.unwrittenRecords, r.isTableCompleteLocked()
	r.mutex.Unlock()
	if !isTableComplete {
		return errTableIncomplete
	}
	logged, _, err := r.table.FindLogged(ctx, first.ID)
	for _, newer := range unwritten {
		if newer.ID == first.ID {
			logged = newer
		}
	}
	response.ArrivalSeconds, response.LogPartition, response.LogOffset = first.ArrivalSeconds, r.partition, logged.LogOffset
	return err
}

// RestoreBatch restores the batch of request, whose answer is the replay first, after each of its partial losses.
// It calls reserveMemory before it decodes request.
func (r *Restorer) RestoreBatch(ctx context.Context, request *AppendRequest, first *AppendResponse, reserveMemory func() error) error {
	ctx, cancel := context.WithTimeout(ctx, restorationTimeout)
	defer cancel()
	parts, err := r.listPositions(ctx, request, first)
	if err != nil {
		return err
	}
	var unusedIDs []Digest
	for number, lossCount := uint32(1), first.PartialLossCount; number <= lossCount; number++ {
		id := deriveIDInSlot(request.ID, "restoration %d of %d:%d", number, first.Partition, first.Offset)
		switch part, err := r.sendRequest(ctx, &AppendRequest{Signal: request.Signal, ID: id, IsLookup: true}); {
		case status.Is(err, status.NotFound):
			unusedIDs = append(unusedIDs, id)
		case err != nil:
			return err
		default:
			parts, lossCount = append(parts, part), lossCount+part.PartialLossCount
		}
	}
	if len(unusedIDs) == 0 || r.mayHaveExpired(first) {
		return nil
	}
	if err := reserveMemory(); err != nil {
		return err
	}
	// Concurrent retries take the IDs in the same order, so each reads what the winner has stored.
	for _, id := range unusedIDs {
		rows, err := r.findLostRows(ctx, request, parts)
		if err == nil && len(rows) > 0 {
			err = r.checkCopiesRepaired(ctx, parts)
		}
		if err != nil {
			return err
		}
		restoration := &AppendRequest{Signal: request.Signal, ID: id, CallerHash: request.CallerHash, RecordCount: uint32(len(rows))}
		if len(rows) > 0 {
			restoration.forwarded = &forwardedBatch{bodyBytes: request.getBodyBytes(), payload: record.AppendBatch(nil, rows)}
		}
		part, err := r.sendRequest(ctx, restoration)
		if err != nil && len(rows) == 0 {
			return nil // The entry would only have spared the next retry its scan.
		} else if err != nil {
			return err
		}
		if parts = append(parts, part); part.PendingMarkers != "" {
			return status.Errorf(status.Unavailable, "an erasure has overtaken the records") // The next retry settles its markers (I14).
		}
	}
	return nil
}

func (r *Restorer) sendRequest(ctx context.Context, request *AppendRequest) (*AppendResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, resendTimeout)
	defer cancel()
	request.Partition, _ = r.View.Map().RouteSlot(idempotency.GetSlot(request.ID)) // A map with a partition routes every slot.
	return Append(ctx, r.Router, r.Transport, request)
}

// checkCopiesRepaired fails while a copy of parts may still have the damaged pages that a recovery has declared
// lost. A count reads their indexes without an error, so it would include a restored row twice.
func (r *Restorer) checkCopiesRepaired(ctx context.Context, parts []*AppendResponse) error {
	ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), repairCheckTimeout)
	defer cancel()
	for _, part := range parts {
		placement := r.View.Map().FindPartition(part.Partition)
		if placement == nil || len(placement.AcceptedDamage) == 0 || part.Offset <= r.Layouts.Layout().GetFrontier(part.Partition) {
			continue
		}
		if err := errors.Join(r.checkReplicasIntact(ctx, transfer.Storage, placement.Storage, part), r.checkReplicasIntact(ctx, transfer.Spill, placement.Log, part)); err != nil {
			return err
		}
	}
	if len(r.Layouts.Layout().AcceptedDamage) == 0 {
		return nil
	}
	return r.CheckShardsIntact(ctx)
}

func (r *Restorer) checkReplicasIntact(ctx context.Context, kind transfer.Kind, replicas []cluster.Replica, part *AppendResponse) error {
	for _, member := range replicas {
		if member.State != cluster.ReplicaActive {
			continue
		}
		description, err := transfer.Donor{Transport: r.Transport, Kind: kind, Node: member.Node, Partition: part.Partition}.Describe(ctx)
		if err != nil {
			return err
		}
		if _, isCorrupt := description.FindCorrupt(part.Offset); isCorrupt {
			return status.Errorf(status.Unavailable, "node %s has not repaired offset %d of partition %d yet", member.Node, part.Offset, part.Partition)
		}
	}
	return nil
}

func (r *Restorer) getAge(first *AppendResponse) time.Duration {
	return r.Clock.Now().Sub(time.Unix(int64(first.ArrivalSeconds), 0))
}

// mayHaveExpired allows for the clocks of the nodes that apply the retention.
func (r *Restorer) mayHaveExpired(first *AppendResponse) bool {
	return r.getAge(first) >= r.Retention.Get()-min(r.Retention.Get()/10, time.Minute)
}

// findLostRows returns the rows of request that none of parts has, and that neither an erasure nor the retention can have removed.
func (r *Restorer) findLostRows(ctx context.Context, request *AppendRequest, parts []*AppendResponse) ([]record.Row, error) {
	inspected := &inspection{isDuplicate: true, linkedBatch: linkedBatch{probeLimit: unlimitedProbes}}
	if err := inspected.loadReceived(request); err != nil {
		return nil, err
	}
	storedCounts, err := r.countStoredRows(ctx, inspected.batch.Rows, parts)
	if err != nil {
		return nil, err
	}
	missing, hasOtherRows := storedCounts.subtractFrom(inspected.batch.Rows)
	// A batch that a diverged replica has resent keeps a position that is another's.
	if len(missing) == 0 || hasOtherRows {
		return nil, nil
	}
	// This follows the scan, so it covers each erasure that has removed one of missing.
	view, err := r.ReadTombstones(ctx, slices.ContainsFunc(missing, func(row record.Row) bool { return row.CanLink() }) && r.hasUnexpiredLinks(parts[0]))
	if err == nil {
		err = inspected.filter(view, 0)
	}
	if err != nil {
		return nil, err
	}
	missing, _ = storedCounts.subtractFrom(inspected.batch.Rows)
	var lost []record.Row
	for _, row := range missing {
		if mayBeErased, err := r.mayBeErasedByLink(view, &row, parts[0]); err != nil {
			return nil, err
		} else if !mayBeErased && !r.mayHaveExpired(parts[0]) {
			lost = append(lost, row)
		}
	}
	return lost, nil
}

// hasUnexpiredLinks is false if first has drops, because a link tombstone from before the batch may have expired since.
func (r *Restorer) hasUnexpiredLinks(first *AppendResponse) bool {
	return first.ErasedCount == 0 && r.getAge(first) < r.MaxLinkedAge.Get()
}

// mayBeErasedByLink reports whether an erasure may have removed row, which view passes, as a linked record.
// If a link row has expired or is lost, the erasure removes row by its owner, and leaves no link tombstone.
func (r *Restorer) mayBeErasedByLink(view *tombstone.View, row *record.Row, first *AppendResponse) (bool, error) {
	if !row.CanLink() {
		return false, nil
	}
	trace, current := view.Digester().DigestTrace(&row.TraceID), r.Layouts.Layout()
	mayBeRemoved, err := view.MayHaveRemoved(row)
	return mayBeRemoved || !r.hasUnexpiredLinks(first) || slices.ContainsFunc(current.Windows, func(window *layout.Window) bool {
		return !window.HasExpiredLinks && current.HasLostLinks(window) &&
			(slices.Contains(current.DamagedLinkWindows, window.ID) || window.Shards[layout.LinkShard][window.RouteKey(layout.LinkShard, trace.Hash())].IsLost)
	}), err
}

// countStoredRows reads the rows of parts in the periods of rows.
func (r *Restorer) countStoredRows(ctx context.Context, rows []record.Row, parts []*AppendResponse) (rowCounts, error) {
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
		flushedOffset, err := r.flushThrough(ctx, part)
		// Only an entry without rows can lie above the flushed offset.
		for index := 0; err == nil && index < len(selections) && part.Offset <= flushedOffset; index++ {
			selections[index].Partition, selections[index].Offset = part.Partition, part.Offset
			err = r.ScanRows(ctx, view, selections[index], addRows)
		}
		if err != nil {
			return nil, err
		}
	}
	return counts, nil
}

// flushThrough returns a readable offset of the partition of part that covers its rows.
func (r *Restorer) flushThrough(ctx context.Context, part *AppendResponse) (offset uint64, err error) {
	if offset = r.Layouts.Layout().GetFrontier(part.Partition); offset >= part.Offset {
		return offset, nil
	}
	err = r.Router.CallLeader(ctx, part.Partition, func(ctx context.Context, leader cluster.NodeID) error {
		flushed, err := partitionrpc.FlushMethod.Call(ctx, r.Transport, transport.To(leader), &partitionrpc.FlushRequest{Partition: part.Partition})
		if err == nil {
			offset = flushed.Offset
		}
		return err
	})
	return offset, err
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

// digestRow ignores the exemplars of row, which an erasure can remove.
func digestRow(row record.Row) [sha256.Size]byte {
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

// loadReceived is load on the receiving node, where request may have only its Gzip.
func (i *inspection) loadReceived(request *AppendRequest) error {
	if request.Body == nil && request.Gzip != nil {
		return decodePayload(&i.batch, encodeGzipEntry(nil, request))
	}
	return i.load(request)
}

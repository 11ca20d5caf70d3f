package recovery

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// The run of a failed round can be the last copy of rows of a lost shard. Its holder knows their positions, but not
// their ingest IDs. It stores the missing rows of each batch as a returned part, whose ID follows from the position and
// the lowest unused number. A restoration ends that sequence with an empty batch of another payload, and reads the parts before it.
// A retry that omits rows stores a returned part instead, because a holder may still have them.
// A returned part or a restoration can be partly lost itself, and then has returned parts of its own.

// endPayloadDigest is that of the batch that ends the returned parts. Those have the zero value.
var endPayloadDigest = protocol.Digest{1}

const maxConcurrentReturnCount = 16

// batchPosition is the log entry of a batch.
type batchPosition struct {
	partition cluster.PartitionID
	offset    logpos.Offset
}

func (p batchPosition) derivePartID(number int) protocol.Digest {
	sum := sha256.Sum256(fmt.Appendf(nil, "returned part %d of %d:%d", number, p.partition, p.offset))
	return protocol.Digest(sum[:])
}

// endReturnedParts returns the returned parts of the batch with the position of stored, and prevents further ones.
func (r *Restorer) endReturnedParts(ctx context.Context, stored *protocol.AppendResponse) (parts []*protocol.AppendResponse, err error) {
	for number := 1; cluster.ReturnedRowsGate.IsOpen(r.View.Map().ClusterVersion); number++ {
		id := batchPosition{stored.Partition, stored.Offset}.derivePartID(number)
		if _, err := r.sendRequest(ctx, &protocol.AppendRequest{Signal: record.Traces, ID: id, PayloadDigest: endPayloadDigest, IsRestoration: true}); !status.Is(err, status.Conflict) {
			return parts, err
		}
		part, err := r.lookUpID(ctx, id)
		if err == nil {
			parts, err = r.appendPart(ctx, parts, part)
		}
		if err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// appendPart appends part to parts. If that may be partly lost, it also ends and appends the returned parts of part.
func (r *Restorer) appendPart(ctx context.Context, parts []*protocol.AppendResponse, part *protocol.AppendResponse) ([]*protocol.AppendResponse, error) {
	if parts = append(parts, part); part.PartialLossCount == 0 {
		return parts, nil
	}
	returned, err := r.endReturnedParts(ctx, part)
	return append(parts, returned...), err
}

// restoreAsReturnedPart returns the lost rows of request, the batch at stored, or the zero value if its returned parts have
// ended. If the result has omissions, it has stored its rows as the next returned part.
func (r *Restorer) restoreAsReturnedPart(ctx context.Context, request *protocol.AppendRequest, stored *protocol.AppendResponse) (lost lostRows, _ error) {
	parts := []*protocol.AppendResponse{stored}
	for number := 1; cluster.ReturnedRowsGate.IsOpen(r.View.Map().ClusterVersion); number++ {
		id := batchPosition{stored.Partition, stored.Offset}.derivePartID(number)
		part, err := r.lookUpID(ctx, id)
		if status.Is(err, status.NotFound) {
			if lost, err = r.findLostRows(ctx, request, parts); err != nil || !lost.hasOmissions || len(lost.rows) == 0 {
				return lost, err
			}
			if part, err = r.storeLostRows(ctx, request, id, lost.rows, parts); err == nil && !part.Replayed {
				return lost, nil
			}
		}
		if status.Is(err, status.Conflict) {
			break
		} else if err != nil {
			return lost, err
		}
		if parts, err = r.appendPart(ctx, parts, part); err != nil {
			return lost, err
		}
	}
	return lostRows{}, nil
}

// ReturnRows implements shard.ReturnRowsFunc.
func (r *Restorer) ReturnRows(ctx context.Context, forEachRow func(visit func(*record.Row) error) error, loss layout.RunLoss) error {
	clusterMap := r.View.Map()
	if !cluster.ReturnedRowsGate.IsOpen(clusterMap.ClusterVersion) {
		return nil
	}
	if !slices.ContainsFunc(clusterMap.Partitions, func(partition cluster.Partition) bool {
		return len(partition.LostBatches)+len(partition.PartlyLostBatches) > 0
	}) {
		return errors.New("the cluster map precedes the loss of the shard")
	}
	isMissing, err := r.findMissingPositions(ctx, clusterMap, forEachRow)
	if err != nil || len(isMissing) == 0 {
		return err
	}
	missing := map[batchPosition][]record.Row{}
	if err := forEachRow(func(row *record.Row) error {
		if !isMissing[row.Position] {
			return nil
		}
		var cloned record.Batch
		if err := record.DecodeBatch(&cloned, record.AppendBatch(nil, []record.Row{*row})); err != nil {
			return err
		}
		cloned.Rows[0].Owners = slices.Clone(row.Owners)
		position := batchPosition{cluster.PartitionID(row.Position.Partition), row.Position.Offset}
		missing[position] = append(missing[position], cloned.Rows[0])
		return nil
	}); err != nil {
		return err
	}
	returns, ctx := errgroup.WithContext(ctx)
	returns.SetLimit(maxConcurrentReturnCount)
	for position, rows := range missing {
		// A window that has opened since a total loss can count among those of loss.IsTotal.
		batchLoss := loss
		batchLoss.IsTotal = loss.IsTotal || isTotalLoss(clusterMap.FindPartition(position.partition), position.offset)
		returns.Go(func() error { return r.returnBatch(ctx, position, rows, batchLoss) })
	}
	return returns.Wait()
}

// ReturnLoggedRows stores those of rows, the records of the log entry at offset of partition, that a partial loss has taken.
func (r *Restorer) ReturnLoggedRows(ctx context.Context, partition *cluster.Partition, offset logpos.Offset, rows []record.Row) error {
	if !cluster.ReturnedRowsGate.IsOpen(r.View.Map().ClusterVersion) {
		return nil
	}
	stored := []*protocol.AppendResponse{{Partition: partition.ID, Offset: offset}}
	storedCounts, err := r.countStoredRows(ctx, rows, stored)
	if err != nil {
		return err
	}
	missing, _ := storedCounts.subtractFrom(rows)
	if len(missing) == 0 {
		return nil
	}
	if err := r.checkCopiesRepaired(ctx, stored); err != nil {
		return err
	}
	return r.returnBatch(ctx, batchPosition{partition.ID, offset}, missing, layout.RunLoss{IsTotal: isTotalLoss(partition, offset)})
}

// isTotalLoss reports whether the only partial loss of the batch at offset has left no row shard. No erasure can then have
// removed one of its rows between the loss of a link shard and that of the row.
func isTotalLoss(partition *cluster.Partition, offset logpos.Offset) bool {
	return partition != nil && offset <= partition.TotalLossThrough && partition.CountPartialLosses(offset) == 1
}

// findMissingPositions returns the positions of the rows of forEachRow that no read returns. It omits
// the batches whose retries are stored whole, since nothing would tell those of the returned rows.
func (r *Restorer) findMissingPositions(ctx context.Context, clusterMap *cluster.Map, forEachRow func(visit func(*record.Row) error) error) (map[record.Position]bool, error) {
	type scanKey struct {
		partition uint32
		signal    record.Signal
	}
	isMissing, selections := map[record.Position]bool{}, map[scanKey]*BatchSelection{}
	if err := forEachRow(func(row *record.Row) error {
		partition, offset := clusterMap.FindPartition(cluster.PartitionID(row.Position.Partition)), row.Position.Offset
		if partition == nil || partition.CountPartialLosses(offset) == 0 || containsOffset(partition.LostBatches, offset) {
			return nil
		}
		key := scanKey{row.Position.Partition, row.Signal}
		if selections[key] == nil {
			selections[key] = &BatchSelection{Signal: row.Signal, Partition: partition.ID, After: math.MaxUint64, FirstTime: math.MaxUint64}
		}
		s := selections[key]
		s.After, s.Offset, s.FirstTime, s.LastTime = min(s.After, offset-1), max(s.Offset, offset), min(s.FirstTime, row.Time), max(s.LastTime, row.Time)
		isMissing[row.Position] = true
		return nil
	}); err != nil {
		return nil, err
	}
	view, err := r.ReadTombstones(ctx, false)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	for _, selection := range selections {
		if err := r.ScanRows(ctx, view, *selection, func(stored []record.Row) error {
			mutex.Lock()
			defer mutex.Unlock()
			for index := range stored {
				delete(isMissing, stored[index].Position)
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return isMissing, nil
}

// returnBatch stores rows, which are missing at position, unless an earlier part has them or a retry has restored the batch.
func (r *Restorer) returnBatch(ctx context.Context, position batchPosition, rows []record.Row, loss layout.RunLoss) error {
	for number := 1; len(rows) > 0; number++ {
		id := position.derivePartID(number)
		part, err := r.lookUpID(ctx, id)
		if status.Is(err, status.NotFound) {
			if rows, err = r.removeErasedRows(ctx, rows, loss); err != nil || len(rows) == 0 {
				return err
			}
			// The leader derives the owners again.
			body := otlp.AppendRequest(nil, rows[0].Signal, rows)
			part, err = r.sendRequest(ctx, &protocol.AppendRequest{Signal: rows[0].Signal, ID: id, IsRestoration: true, RecordCount: uint32(len(rows)), Body: body})
			if err == nil && !part.Replayed {
				return nil
			}
		}
		if status.Is(err, status.Conflict) {
			return nil
		} else if err != nil {
			return err
		}
		parts, err := r.appendPart(ctx, nil, part)
		if err != nil {
			return err
		}
		storedCounts, err := r.countStoredRows(ctx, rows, parts)
		if err != nil {
			return err
		}
		rows, _ = storedCounts.subtractFrom(rows)
	}
	return nil
}

// removeErasedRows returns rows without those that an erasure has removed from a surviving shard, or is about to remove.
func (r *Restorer) removeErasedRows(ctx context.Context, rows []record.Row, loss layout.RunLoss) ([]record.Row, error) {
	// This follows the scan, so it covers each erasure that has hidden one of rows.
	view, err := r.ReadTombstones(ctx, slices.ContainsFunc(rows, func(row record.Row) bool { return row.CanLink() }))
	if err != nil {
		return nil, err
	}
	decoded := &batches.Decoded{IsDuplicate: true, Linked: batches.Linked{ProbeLimit: batches.UnlimitedProbes, Batch: record.Batch{Rows: rows}}}
	if err := decoded.Filter(view, 0); err != nil {
		return nil, err
	}
	hasLaterErasure := view.CountAfter(loss.LinkedThrough) > 0
	return slices.DeleteFunc(decoded.Batch.Rows, func(row record.Row) bool {
		mayLackLink := len(row.Owners) == 0 && hasLaterErasure && row.CanLink() && (loss.HasExpiredLinks || !loss.IsTotal && r.hasLostLinks(view, &row))
		if !row.CanLink() || loss.IsTotal && !mayLackLink {
			return false
		}
		// The later round may have found an owner that this copy lacks, by which an erasure has removed the row without a link tombstone.
		checkRow := view.MayHaveRemoved
		if mayLackLink {
			checkRow = view.MayBeLinked
		}
		mayBeRemoved, lookupError := checkRow(&row)
		err = errors.Join(err, lookupError)
		return mayBeRemoved
	}), err
}

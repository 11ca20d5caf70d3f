package regroup

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/store"
)

// maxLookupDigestCount bounds a historyRequest at 256 KiB, and its duration at some milliseconds.
const maxLookupDigestCount = 1 << 14

// historyRequest asks for the newest link row of each of the sorted digests.
type historyRequest struct {
	shard     layout.ShardID
	committed layout.Round
	stamp     watermark.Stamp
	digests   []record.TraceDigest
}

func (r *historyRequest) AppendBinary(dst []byte) ([]byte, error) {
	for _, number := range [...]uint64{uint64(r.shard.Window), uint64(r.shard.Index), uint64(r.committed), uint64(r.stamp.Sequence), uint64(r.stamp.Rules)} {
		dst = binary.AppendUvarint(dst, number)
	}
	for index := range r.digests {
		dst = append(dst, r.digests[index][:]...)
	}
	return dst, nil
}

func (r *historyRequest) UnmarshalBinary(data []byte) error {
	d := codec.Decoder{Data: data}
	r.shard = layout.ShardID{Window: layout.WindowID(d.ReadUvarint()), Kind: layout.LinkShard, Index: uint32(d.ReadUvarint())}
	r.committed, r.stamp = layout.Round(d.ReadUvarint()), watermark.Stamp{Sequence: logpos.Sequence(d.ReadUvarint()), Rules: logpos.Sequence(d.ReadUvarint())}
	if d.Failed || len(d.Data)%digestBytes != 0 {
		return errInvalidMessage
	}
	r.digests = make([]record.TraceDigest, len(d.Data)/digestBytes)
	for index := range r.digests {
		r.digests[index] = record.TraceDigest(d.Data[index*digestBytes:])
	}
	return nil
}

// historyRow is a link row of a link shard.
type historyRow struct {
	// digestIndex indexes historyRequest.digests.
	digestIndex, arrivalSeconds uint32
	round, firstRound           layout.Round
	owners                      []record.Owner
}

// historyResponse is sorted by digestIndex.
type historyResponse struct{ rows []historyRow }

func (r *historyResponse) AppendBinary(dst []byte) ([]byte, error) {
	var encoder record.OwnerCodec
	for _, row := range r.rows {
		for _, number := range [...]uint64{uint64(row.digestIndex), uint64(row.arrivalSeconds), uint64(row.firstRound)} {
			dst = binary.AppendUvarint(dst, number)
		}
		dst = encoder.AppendOwners(dst, row.owners)
	}
	return dst, nil
}

func (r *historyResponse) UnmarshalBinary(data []byte) error {
	var decoder record.OwnerCodec
	var owners []record.Owner
	d := codec.Decoder{Data: data}
	for len(d.Data) > 0 {
		row, start := historyRow{digestIndex: uint32(d.ReadUvarint()), arrivalSeconds: uint32(d.ReadUvarint()), firstRound: layout.Round(d.ReadUvarint())}, len(owners)
		owners = decoder.ReadOwners(owners, &d)
		row.owners = owners[start:]
		r.rows = append(r.rows, row)
	}
	if d.Failed {
		return errInvalidMessage
	}
	return nil
}

// addHistory gives each trace of the sorted digests its newest earlier link row.
func (t *task) addHistory(table *traceTable, digests []record.TraceDigest, request *joinRequest) error {
	current := t.host.Layouts.Layout()
	if current.Committed < t.After {
		messages, err := t.fetchLinkRows(t.After, request.LinkShard, request.Previous)
		if err == nil {
			err = t.addUncommittedHistory(table, messages)
		} else {
			current, err = t.waitForPreviousCommit()
		}
		if err != nil {
			return err
		}
	}
	return t.addCommittedHistory(table, digests, current)
}

// waitForPreviousCommit returns a layout that has round After. Its nodes drop their link rows at that commit.
func (t *task) waitForPreviousCommit() (current *layout.Layout, err error) {
	ctx, cancel := context.WithTimeout(t.ctx, prepareTimeout)
	defer cancel()
	for current = t.host.Layouts.Layout(); current.Committed < t.After; {
		if current, err = t.host.Layouts.WaitForLayout(ctx, current.Version+1); err != nil {
			return nil, &failure{Message: fmt.Sprintf("round %d has not committed, and no node supplies its link rows", t.After)}
		}
	}
	return current, nil
}

// addUncommittedHistory adds the link rows of round After, which messages holds.
func (t *task) addUncommittedHistory(table *traceTable, messages [][]byte) error {
	pacer := t.startPacer()
	defer pacer.stop()
	var decoder linkRowDecoder
	for _, message := range messages {
		rows, err := decoder.decodeRows(message, t.After)
		if err != nil {
			return err
		}
		for index := range rows {
			row := &rows[index]
			trace := table.findTrace((*record.TraceDigest)(&row.TraceID))
			if trace == nil || row.Position.Partition != 0 {
				continue
			}
			if _, err := t.view.CheckRow(row); err != nil {
				return err
			}
			table.addHistory(trace, new(parseLinkRow(row, 0, row.Owners)), t.Round)
		}
		pacer.yieldIfDue()
	}
	return nil
}

// addCommittedHistory searches the link shards of current. Link rows are cumulative,
// so the search for a trace ends at the first window that has it.
func (t *task) addCommittedHistory(table *traceTable, digests []record.TraceDigest, current *layout.Layout) error {
	// byShard holds the digests that are not found yet, for each link shard of the last window.
	var byShard [][]record.TraceDigest
	for _, window := range slices.Backward(current.Windows) {
		if window.IsEmpty() || window.HasExpiredLinks || window.NewestArrival < t.MinLinkArrival {
			continue
		}
		if len(byShard) != len(window.Shards[layout.LinkShard]) {
			byShard = routeDigests(window, digests, table)
		}
		for index, remaining := range byShard {
			id := layout.ShardID{Window: window.ID, Kind: layout.LinkShard, Index: uint32(index)}
			if window.Shards[layout.LinkShard][index].IsLost {
				continue
			}
			byShard[index] = remaining[:0]
			for batch := range slices.Chunk(remaining, maxLookupDigestCount) {
				response, err := t.fetchHistory(&historyRequest{shard: id, committed: current.Committed, stamp: t.stamp, digests: batch})
				if err != nil {
					return err
				}
				var next uint32
				for position := range response.rows {
					row := &response.rows[position]
					table.addHistory(table.findTrace(&batch[row.digestIndex]), row, t.Round)
					byShard[index], next = append(byShard[index], batch[next:row.digestIndex]...), row.digestIndex+1
				}
				byShard[index] = append(byShard[index], batch[next:]...)
			}
		}
	}
	return nil
}

// routeDigests divides among the link shards of window those of digests that have no history in table.
func routeDigests(window *layout.Window, digests []record.TraceDigest, table *traceTable) [][]record.TraceDigest {
	byShard := make([][]record.TraceDigest, len(window.Shards[layout.LinkShard]))
	counts := make([]int, len(byShard))
	for index := range digests {
		counts[window.RouteKey(layout.LinkShard, digests[index].Hash())]++
	}
	for index, count := range counts {
		byShard[index] = make([]record.TraceDigest, 0, count)
	}
	for index := range digests {
		if digest := &digests[index]; !table.hasHistory || table.findTrace(digest).roundSpan == 0 {
			routed := &byShard[window.RouteKey(layout.LinkShard, digest.Hash())]
			*routed = append(*routed, *digest)
		}
	}
	return byShard
}

// fetchHistory asks one holder of the shard after another, this node first.
func (t *task) fetchHistory(request *historyRequest) (response *historyResponse, err error) {
	var holders []cluster.NodeID
	if placement := t.host.Layouts.Layout().FindShard(request.shard); placement != nil {
		holders = slices.Clone(placement.Holders)
	}
	getRank := func(node cluster.NodeID) int {
		return int(codec.EncodeBool(node != t.host.localID) + codec.EncodeBool(t.host.IsDown(node) || t.isAvoided(node)))
	}
	slices.SortStableFunc(holders, func(first, second cluster.NodeID) int { return getRank(first) - getRank(second) })
	err = &failure{Message: fmt.Sprintf("shard %v has no holder", request.shard)}
	for index := 0; err != nil && index < len(holders); index++ {
		ctx, timeout := transport.WithFailover(t.ctx), stallTimeout/2
		if index == len(holders)-1 {
			// This timeout names the holder, so it precedes that of the pacer.
			ctx, timeout = t.ctx, stallTimeout-time.Second
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		pacer := t.startPacer()
		response, err = callNode(ctx, t.host.Transport, holders[index], historyMethod, request)
		pacer.yieldIfDue()
		pacer.stop()
		cancel()
	}
	return response, err
}

func (h *Host) readHistory(ctx context.Context, _ cluster.NodeID, request *historyRequest) (*historyResponse, error) {
	view, err := h.waitForStamp(ctx, request.stamp)
	if err != nil {
		return nil, err
	}
	snapshot, err := h.Shards.OpenShard(ctx, request.shard, request.committed)
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	var found []historyRow
	var owners []record.Owner
	err = snapshot.ScanLinks(ctx, store.LinkSelection{Traces: request.digests}, new(store.PageBuffer), func(rows []record.Row, _ store.Range) error {
		for index := range rows {
			row := &rows[index]
			if row.Position.Partition != 0 {
				continue // It is one of traceTable.appendDisplacedRows.
			}
			if _, err := view.CheckRow(row); err != nil {
				return err
			}
			digestIndex, _ := slices.BinarySearchFunc(request.digests, &row.TraceID, func(listed record.TraceDigest, digest *[16]byte) int { return bytes.Compare(listed[:], digest[:]) })
			owners = append(owners, row.Owners...)
			found = append(found, parseLinkRow(row, uint32(digestIndex), owners[len(owners)-len(row.Owners):]))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(found, func(first, second historyRow) int {
		if first.digestIndex != second.digestIndex {
			return int(first.digestIndex) - int(second.digestIndex)
		}
		return int(second.round) - int(first.round)
	})
	return &historyResponse{slices.CompactFunc(found, func(first, second historyRow) bool { return first.digestIndex == second.digestIndex })}, nil
}

// parseLinkRow reverses traceTable.fillLinkRow. owners is a copy of row.Owners.
func parseLinkRow(row *record.Row, digestIndex uint32, owners []record.Owner) historyRow {
	parsed := historyRow{digestIndex: digestIndex, arrivalSeconds: uint32(row.Time / uint64(time.Second)), round: layout.Round(row.Position.Offset), firstRound: 1, owners: owners}
	if row.Position.Ordinal < math.MaxUint32 {
		parsed.firstRound = parsed.round - layout.Round(row.Position.Ordinal)
	}
	return parsed
}

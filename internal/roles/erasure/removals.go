package erasure

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Before the leader proposes a completion, it asks each node which rows those erasures have
// removed, and counts the distinct ones. journal/removal-count.md has the alternatives.

const (
	removalCountPrefix = "e/n/"
	// removalTimeout bounds the delay of a completion. Every node has just acknowledged it.
	removalTimeout = 3 * time.Second
	// maxCollectedIDCount bounds the row IDs of all nodes at 64 MiB, and maxNodeIDCount those of one response.
	maxCollectedIDCount       = 8 << 20
	maxNodeIDCount            = 1 << 20
	maxConcurrentRemovalCalls = 64
	// maxCountedIDCount bounds removalCounter.counted at 32 MiB.
	maxCountedIDCount   = 4 << 20
	minReleasedRowCount = 16 << 10
	rowIDBytes          = 8
)

// listRemovalsMethod is served by every node from tombstone.Removals.
var listRemovalsMethod = transport.NewMethod[removalsRequest, removalsResponse]("erasure.list_removals")

// removalsRequest holds the arguments of tombstone.Removals.Collect.
type removalsRequest struct {
	After      uint64 `json:"after"`
	Through    uint64 `json:"through"`
	MaxIDCount int    `json:"max_id_count"`
}

type removalsResponse struct {
	Erasures          []encodedRemovals `json:"erasures"`
	IncompleteThrough uint64            `json:"incomplete_through"`
}

type encodedRemovals struct {
	Sequence       uint64 `json:"sequence"`
	IDs            []byte `json:"ids"`
	UnconfirmedIDs []byte `json:"unconfirmed_ids,omitempty"`
	IsTruncated    bool   `json:"is_truncated,omitempty"`
}

func appendRowIDs(ids []uint64, encoded []byte) []uint64 {
	for ; len(encoded) >= rowIDBytes; encoded = encoded[rowIDBytes:] {
		ids = append(ids, binary.BigEndian.Uint64(encoded))
	}
	return ids
}

// removalSummary is the part of a completion that leads to the counts of its erasures.
type removalSummary struct {
	// ID is random and part of the keys of the counts, so no restore can add one to another completion.
	ID uint64 `json:"id"`
	// The counts of the tombstones through IncompleteThrough are lower bounds.
	IncompleteThrough uint64 `json:"incomplete_through,omitempty"`
}

// removalCount is the value of a key with removalCountPrefix. An erasure that covers no stored row has none.
// IsTruncated marks a lower bound.
type removalCount struct {
	Sequence    uint64 `json:"sequence"`
	Count       uint64 `json:"count"`
	IsTruncated bool   `json:"is_truncated,omitempty"`
}

// countedRemovals holds the counts of the erasures that Stamp completes.
type countedRemovals struct {
	removalSummary
	Stamp  watermark.Stamp `json:"stamp"`
	Counts []removalCount  `json:"counts,omitempty"`
	// OverlapsThrough, unless 0, is the last erasure to which another copy may credit a row of Counts.
	OverlapsThrough uint64 `json:"overlaps_through,omitempty"`
}

func (c *Client) handleListRemovals(_ context.Context, _ cluster.NodeID, request *removalsRequest) (*removalsResponse, error) {
	collected, incompleteThrough := c.tombstones.Removals().Collect(request.After, request.Through, request.MaxIDCount)
	response := &removalsResponse{IncompleteThrough: incompleteThrough}
	for sequence, rows := range collected {
		response.Erasures = append(response.Erasures, encodedRemovals{
			Sequence: sequence, IDs: makeKey("", rows.IDs...), UnconfirmedIDs: makeKey("", rows.UnconfirmedIDs...), IsTruncated: rows.IsTruncated,
		})
	}
	return response, nil
}

// removalCounter belongs to the completion loop of one term.
type removalCounter struct {
	*Service
	// A node that leaves takes its removals along, so they may be missing for the erasures
	// through incompleteThrough, which were open when departedCount last changed.
	incompleteThrough uint64
	departedCount     int
	// counted lists the rows of recent completions, oldest first. Copies of one row can
	// credit different erasures, if those were open together.
	counted []countedRows
	// The erasures through uncomparedThrough may share rows with a completion that counted lacks. They get no count.
	uncomparedThrough uint64
}

// countedRows holds the sorted IDs that were counted for the erasures through a sequence, when the ledger ended at head.
type countedRows struct {
	ids           []uint64
	through, head uint64
}

// countDistinctRows gives each row of removed to the earliest erasure that has it. sequences
// ascends, and the erasures through after are completed.
func (c *removalCounter) countDistinctRows(removed map[uint64]*tombstone.RemovedRows, sequences []uint64, after uint64) (counts []removalCount) {
	// A completion that was not committed is counted again.
	c.counted = slices.DeleteFunc(c.counted, func(earlier countedRows) bool { return earlier.head <= after || earlier.through >= sequences[0] })
	current := countedRows{through: sequences[len(sequences)-1], head: c.Head()}
	for _, sequence := range sequences {
		if rows := removed[sequence]; rows != nil {
			rows.Compact()
			current.ids = append(current.ids, rows.IDs...)
		}
	}
	slices.Sort(current.ids)
	current.ids = slices.Compact(current.ids)
	isCredited := make([]bool, len(current.ids))
	wasCounted := func(id uint64) bool {
		return slices.ContainsFunc(c.counted, func(earlier countedRows) bool {
			_, isFound := slices.BinarySearch(earlier.ids, id)
			return isFound
		})
	}
	isUnknown := func(id uint64) bool {
		_, isFound := slices.BinarySearch(current.ids, id)
		return !isFound && !wasCounted(id)
	}
	for _, sequence := range sequences {
		rows := removed[sequence]
		if rows == nil {
			continue
		}
		count := removalCount{Sequence: sequence}
		for _, id := range rows.IDs {
			if index, _ := slices.BinarySearch(current.ids, id); !isCredited[index] && !wasCounted(id) {
				isCredited[index] = true
				count.Count++
			}
		}
		if sequence <= c.uncomparedThrough {
			count.Count = 0
		}
		// An exact 0 would state that nothing was stored.
		count.IsTruncated = count.Count == 0 || rows.IsTruncated || slices.ContainsFunc(rows.UnconfirmedIDs, isUnknown)
		counts = append(counts, count)
	}
	c.counted = append(c.counted, current)
	for index, idCount := len(c.counted)-1, 0; index >= 0; index-- {
		if idCount += len(c.counted[index].ids); idCount > maxCountedIDCount {
			c.uncomparedThrough = max(c.uncomparedThrough, c.counted[index].head)
			c.counted = slices.Delete(c.counted, 0, index+1)
			break
		}
	}
	return counts
}

// listNodes returns the nodes that can remove rows, and the number of those that have left.
func listNodes(clusterMap *cluster.Map) (nodes []cluster.NodeID, departedCount int) {
	for _, node := range clusterMap.Nodes {
		switch {
		case !node.HasRole(cluster.RoleCollector) && !node.HasRole(cluster.RoleStorage):
		case node.Decommissioned:
			departedCount++
		default:
			nodes = append(nodes, node.ID)
		}
	}
	return nodes, departedCount
}

// acceptDepartures must be called only before a node can have applied an erasure above c.incompleteThrough.
func (c *removalCounter) acceptDepartures() { _, c.departedCount = listNodes(c.controller.Map()) }

// countRemovals returns the counts of the erasures that completed covers and before.Completed does not.
// A node that does not answer makes them lower bounds.
func (c *removalCounter) countRemovals(ctx context.Context, before ledgerState, completed watermark.Stamp) (*countedRemovals, error) {
	nodes, departedCount := listNodes(c.controller.Map())
	if departedCount != c.departedCount {
		c.incompleteThrough, c.departedCount = c.Head(), departedCount
	}
	result := &countedRemovals{Stamp: completed}
	// A resend drops acknowledged records without a removal. Its hold precedes the acknowledgements, but may follow before.
	result.ID, result.IncompleteThrough = platform.RandomUint64(), max(c.incompleteThrough, before.RestoredSequence, c.state.Load().Links.HeldThrough)
	if completed == before.Completed {
		return result, nil
	}
	after, err := findOpenStart(c.group, before)
	if err != nil {
		return nil, err
	}
	// The erasures of a fork have other sequences than their tombstones, and get no count.
	var sequences []uint64
	if err := scanOpenErasures(c.group, before, func(erasure erasureRecord) bool {
		if erasure.relocation.getShift() == 0 && completed.Covers(erasure.getRequiredStamp()) {
			sequences = append(sequences, erasure.sequence)
		}
		return erasure.sequence < completed.Sequence
	}); err != nil || len(sequences) == 0 {
		return result, err
	}
	removed, incompleteThrough := c.collectRemovals(ctx, nodes, &removalsRequest{
		After: after, Through: completed.Sequence, MaxIDCount: min(maxCollectedIDCount/max(len(nodes), 1), maxNodeIDCount),
	})
	result.IncompleteThrough = max(result.IncompleteThrough, incompleteThrough)
	result.Counts = c.countDistinctRows(removed, sequences, after)
	if slices.ContainsFunc(result.Counts, func(count removalCount) bool { return count.Count > 0 }) {
		result.OverlapsThrough = c.Head()
	}
	return result, nil
}

// releaseRemovals frees the memory that the nodes hold for counted, whose completion was
// proposed. For a few rows it leaves that to the next countRemovals.
func (c *removalCounter) releaseRemovals(ctx context.Context, counted *countedRemovals) error {
	var rowCount uint64
	for _, count := range counted.Counts {
		rowCount += count.Count
	}
	if rowCount < minReleasedRowCount {
		return nil
	}
	after, err := findOpenStart(c.group, *c.state.Load())
	if err == nil {
		nodes, _ := listNodes(c.controller.Map())
		c.collectRemovals(ctx, nodes, &removalsRequest{After: after, Through: after})
	}
	return err
}

func (c *removalCounter) collectRemovals(ctx context.Context, nodes []cluster.NodeID, request *removalsRequest) (removed map[uint64]*tombstone.RemovedRows, incompleteThrough uint64) {
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	removed = map[uint64]*tombstone.RemovedRows{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxConcurrentRemovalCalls)
	for _, node := range nodes {
		group.Go(func() error {
			response, err := listRemovalsMethod.Call(ctx, c.transport, transport.To(node), request)
			if err != nil {
				response = &removalsResponse{IncompleteThrough: request.Through}
			}
			mutex.Lock()
			defer mutex.Unlock()
			incompleteThrough = max(incompleteThrough, response.IncompleteThrough)
			for _, encoded := range response.Erasures {
				rows := cmp.Or(removed[encoded.Sequence], new(tombstone.RemovedRows))
				removed[encoded.Sequence], rows.IsTruncated = rows, rows.IsTruncated || encoded.IsTruncated
				rows.IDs, rows.UnconfirmedIDs = appendRowIDs(rows.IDs, encoded.IDs), appendRowIDs(rows.UnconfirmedIDs, encoded.UnconfirmedIDs)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		c.env.Logger.Warn("a node did not list its removed rows", "after", request.After, "through", request.Through, "error", err)
	}
	return removed, incompleteThrough
}

// limitCompletion returns the stamp to complete, given that allowed may be: no erasure completes without its count.
func (r *countedRemovals) limitCompletion(state ledgerState, allowed watermark.Stamp) watermark.Stamp {
	if allowed.Covers(r.Stamp) && r.Stamp.Covers(state.Completed) && r.Stamp.Sequence >= state.RestoredSequence {
		return r.Stamp
	}
	return state.Completed
}

func (r *countedRemovals) writeCounts(tx *control.Tx) error {
	for _, count := range r.Counts {
		if err := writeValue(tx, makeKey(removalCountPrefix, r.ID, count.Sequence), count); err != nil {
			return err
		}
	}
	return nil
}

// readRemovedRecords returns the count of erasure, whose completion is first.
func readRemovedRecords(reader control.Reader, erasure erasureRecord, first completion) (client.RemovedRecords, error) {
	if first.Removals == nil {
		return client.RemovedRecords{}, nil
	}
	var stored removalCount
	_, err := readValue(reader, makeKey(removalCountPrefix, first.Removals.ID, erasure.sequence), &stored)
	// A completion of this ledger, unlike one of the fork, is at or above the moved tombstones.
	tombstoneSequence := erasure.getRequiredStamp().Sequence
	isMoved := tombstoneSequence != erasure.sequence && first.Stamp.Sequence >= tombstoneSequence
	isLowerBound := stored.IsTruncated || isMoved || erasure.sequence <= first.Removals.IncompleteThrough
	if isLowerBound && stored.Count == 0 {
		return client.RemovedRecords{}, err
	}
	return client.RemovedRecords{RemovedRecordCount: &stored.Count, RemovedRecordCountIsLowerBound: isLowerBound}, err
}

package erasure

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Before the leader proposes a completion, it asks each node which rows those erasures have
// removed, and counts the distinct ones. journal/removal-count.md has the alternatives.

const (
	removalCountPrefix = "e/n/"
	// removalTimeout bounds the delay of a completion by a node that is up and does not answer.
	removalTimeout = 30 * time.Second
	releaseTimeout = 3 * time.Second
	// downCheckInterval is how often the calls to nodes that are down are cancelled.
	downCheckInterval = 500 * time.Millisecond
	// maxCollectedIDCount bounds the row IDs of all nodes at 64 MiB, and maxNodeIDCount those of one response.
	maxCollectedIDCount       = 8 << 20
	maxNodeIDCount            = 1 << 20
	maxConcurrentRemovalCalls = 64
	minReleasedRowCount       = 16 << 10
	rowIDBytes                = 8
)

var errMalformedRemovals = errors.New("a list of removed rows is truncated or malformed")

// listRemovalsMethod is served by every node from tombstone.Removals.
var listRemovalsMethod = transport.NewMethod[removalsRequest, removalsResponse]("erasure.list_removals")

// removalsRequest holds the arguments of tombstone.Removals.Collect.
type removalsRequest struct {
	After      uint64 `json:"after"`
	Through    uint64 `json:"through"`
	MaxIDCount int    `json:"max_id_count"`
}

// removalsResponse holds the results of tombstone.Removals.Collect.
type removalsResponse struct {
	incompleteThrough uint64
	omittedCount      int
	// erasures has, for each one, its sequence, a truncation flag, the number of its IDs and those.
	// A burst has one for each erasure and node, so they stay encoded until they are merged.
	erasures []byte
}

// AppendBinary implements encoding.BinaryAppender.
func (r *removalsResponse) AppendBinary(dst []byte) ([]byte, error) {
	return append(binary.AppendUvarint(binary.AppendUvarint(dst, r.incompleteThrough), uint64(r.omittedCount)), r.erasures...), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. r aliases data.
func (r *removalsResponse) UnmarshalBinary(data []byte) error {
	input := codec.Decoder{Data: data}
	r.incompleteThrough, r.omittedCount = input.ReadUvarint(), input.ReadCount(math.MaxInt32)
	if r.erasures = input.Data; input.Failed {
		return errMalformedRemovals
	}
	return nil
}

// mergeInto adds the rows of r to removed.
func (r *removalsResponse) mergeInto(removed map[uint64]*tombstone.RemovedRows) error {
	for input := (codec.Decoder{Data: r.erasures}); len(input.Data) > 0; {
		sequence, isTruncated := input.ReadUvarint(), input.ReadUint8() != 0
		ids := input.ReadBytes(uint64(input.ReadCount(math.MaxInt32)) * rowIDBytes)
		if input.Failed {
			return errMalformedRemovals
		}
		rows := removed[sequence]
		if rows == nil {
			rows = new(tombstone.RemovedRows)
			removed[sequence] = rows
		}
		rows.IsTruncated = rows.IsTruncated || isTruncated
		for id := range slices.Chunk(ids, rowIDBytes) {
			rows.IDs = append(rows.IDs, binary.LittleEndian.Uint64(id))
		}
	}
	return nil
}

// removalSummary is the part of a completion that leads to the counts of its erasures.
type removalSummary struct {
	// ID is random and part of the keys of the counts, so no restore can add one to another completion.
	ID uint64 `json:"id"`
	// The counts of the tombstones through IncompleteThrough are lower bounds.
	IncompleteThrough uint64 `json:"incomplete_through,omitempty"`
}

// removalCount is the value of a key with removalCountPrefix. An erasure that has removed nothing has none.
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
}

func (c *Client) handleListRemovals(_ context.Context, _ cluster.NodeID, request *removalsRequest) (*removalsResponse, error) {
	collected, incompleteThrough, omittedCount := c.tombstones.Removals().Collect(request.After, request.Through, request.MaxIDCount)
	response := &removalsResponse{incompleteThrough: incompleteThrough, omittedCount: omittedCount}
	for sequence, rows := range collected {
		encoded := append(binary.AppendUvarint(response.erasures, sequence), codec.EncodeBool(rows.IsTruncated))
		encoded = binary.AppendUvarint(encoded, uint64(len(rows.IDs)))
		for _, id := range rows.IDs {
			encoded = binary.LittleEndian.AppendUint64(encoded, id)
		}
		response.erasures = encoded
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
	result.ID, result.IncompleteThrough = platform.RandomUint64(), max(c.incompleteThrough, before.RestoredSequence)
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
	removed, responses := map[uint64]*tombstone.RemovedRows{}, c.collectRemovals(ctx, nodes, after, completed.Sequence)
	for index, response := range responses {
		if response == nil || response.mergeInto(removed) != nil {
			response = &removalsResponse{incompleteThrough: completed.Sequence}
		}
		result.IncompleteThrough, responses[index] = max(result.IncompleteThrough, response.incompleteThrough), nil
	}
	for _, sequence := range sequences {
		if rows := removed[sequence]; rows != nil {
			rows.Compact()
			result.Counts = append(result.Counts, removalCount{Sequence: sequence, Count: uint64(len(rows.IDs)), IsTruncated: rows.IsTruncated})
		}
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
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentRemovalCalls)
	nodes, _ := listNodes(c.controller.Map())
	for _, node := range nodes {
		group.Go(func() error {
			_, _ = listRemovalsMethod.Call(ctx, c.transport, transport.To(node), &removalsRequest{After: after, Through: after}) // The next count releases them too.
			return nil
		})
	}
	return group.Wait()
}

// collectRemovals returns the response of each of nodes, or nil if it gave none. Each may send an equal share of
// maxCollectedIDCount. The rows of a subject are on few nodes, so those that have more then divide the remainder.
func (c *removalCounter) collectRemovals(ctx context.Context, nodes []cluster.NodeID, after, through uint64) []*removalsResponse {
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	request := removalsRequest{After: after, Through: through, MaxIDCount: min(maxCollectedIDCount/max(len(nodes), 1), maxNodeIDCount)}
	responses := c.callNodes(ctx, nodes, request)
	var truncatedNodes []cluster.NodeID
	remainingCount := maxCollectedIDCount
	for index, response := range responses {
		if response != nil && response.omittedCount > 0 {
			truncatedNodes = append(truncatedNodes, nodes[index])
		} else if response != nil {
			remainingCount -= len(response.erasures) / rowIDBytes
		}
	}
	if shareCount := min(remainingCount/max(len(truncatedNodes), 1), maxNodeIDCount); shareCount > request.MaxIDCount {
		request.MaxIDCount = shareCount
		for truncatedIndex, response := range c.callNodes(ctx, truncatedNodes, request) {
			index := slices.Index(nodes, truncatedNodes[truncatedIndex])
			responses[index] = cmp.Or(response, responses[index])
		}
	}
	return responses
}

// callNodes asks each of nodes until it answers, is down or ctx ends. Its element of the result is nil unless it answered.
func (c *removalCounter) callNodes(ctx context.Context, nodes []cluster.NodeID, request removalsRequest) []*removalsResponse {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	contexts, cancels := make([]context.Context, len(nodes)), make([]context.CancelFunc, len(nodes))
	for index := range nodes {
		contexts[index], cancels[index] = context.WithCancel(ctx)
	}
	watcher.Go(func() {
		for platform.Sleep(ctx, downCheckInterval) == nil {
			statuses := c.controller.ListNodeStatuses()
			for index, node := range nodes {
				// A node without a report has restarted or left, and lost its rows.
				if statuses[node].State == controller.StateDown || statuses[node].Report == nil {
					cancels[index]()
				}
			}
		}
	})
	responses := make([]*removalsResponse, len(nodes))
	var group errgroup.Group
	group.SetLimit(maxConcurrentRemovalCalls)
	for index, node := range nodes {
		group.Go(func() error {
			for backoff := (platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}); ; {
				response, err := listRemovalsMethod.Call(contexts[index], c.transport, transport.To(node), &request)
				if err == nil {
					responses[index] = response
				}
				if err == nil || backoff.Wait(contexts[index]) != nil {
					return err
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		c.env.Logger.Warn("a node did not list its removed rows", "after", request.After, "through", request.Through, "error", err)
	}
	return responses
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

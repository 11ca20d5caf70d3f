package completion

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Before the leader proposes a completion, it asks each node which rows those erasures have
// removed, and counts the distinct ones. journal/decisions/removal-count.md has the alternatives.

const (
	// removalTimeout bounds the delay of a completion. Every node has just acknowledged it.
	removalTimeout = 3 * time.Second
	// A delegate waits delegateTimeout for its group. The leader then calls the nodes that have not responded.
	delegateTimeout = 1500 * time.Millisecond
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
	After      logpos.Sequence `json:"after"`
	Through    logpos.Sequence `json:"through"`
	MaxIDCount int             `json:"max_id_count"`
	// Nodes, unless empty, makes the callee a delegate, which returns the distinct rows of those nodes.
	Nodes []cluster.NodeID `json:"nodes,omitempty"`
}

type removalsResponse struct {
	Erasures          []encodedRemovals `json:"erasures"`
	IncompleteThrough logpos.Sequence   `json:"incomplete_through"`
	// ListedNodes has those of removalsRequest.Nodes that have responded.
	ListedNodes []cluster.NodeID `json:"listed_nodes,omitempty"`
}

type encodedRemovals struct {
	Sequence       logpos.Sequence `json:"sequence"`
	IDs            []byte          `json:"ids"`
	UnconfirmedIDs []byte          `json:"unconfirmed_ids,omitempty"`
	IsTruncated    bool            `json:"is_truncated,omitempty"`
}

func appendRowIDs(ids []uint64, encoded []byte) []uint64 {
	for ; len(encoded) >= rowIDBytes; encoded = encoded[rowIDBytes:] {
		ids = append(ids, binary.BigEndian.Uint64(encoded))
	}
	return ids
}

// ServeRemovals lets the controller leader list the rows that this node has removed.
func ServeRemovals(t *transport.Transport, tombstones *tombstone.Set) {
	listRemovalsMethod.Handle(t, func(ctx context.Context, _ cluster.NodeID, request *removalsRequest) (*removalsResponse, error) {
		if len(request.Nodes) == 0 {
			return listRemovals(tombstones, request), nil
		}
		ctx, cancel := context.WithTimeout(ctx, delegateTimeout)
		defer cancel()
		merged := newRemovalUnion()
		_ = merged.addNodes(ctx, t, request.Nodes, *request) // The caller sees which nodes are missing.
		response := &removalsResponse{IncompleteThrough: merged.incompleteThrough, ListedNodes: slices.Collect(maps.Keys(merged.isListed))}
		for sequence, rows := range merged.rowsBySequence {
			rows.Compact()
			response.addErasure(sequence, rows)
		}
		return response, nil
	})
}

func listRemovals(tombstones *tombstone.Set, request *removalsRequest) *removalsResponse {
	collected, incompleteThrough := tombstones.Removals().Collect(request.After, request.Through, request.MaxIDCount)
	response := &removalsResponse{IncompleteThrough: incompleteThrough}
	for sequence, rows := range collected {
		response.addErasure(sequence, &rows)
	}
	return response
}

func (r *removalsResponse) addErasure(sequence logpos.Sequence, rows *tombstone.RemovedRows) {
	r.Erasures = append(r.Erasures, encodedRemovals{
		Sequence: sequence, IDs: ledger.MakeKey("", rows.IDs...), UnconfirmedIDs: ledger.MakeKey("", rows.UnconfirmedIDs...), IsTruncated: rows.IsTruncated,
	})
}

// removalUnion merges the responses of several nodes.
type removalUnion struct {
	mutex             sync.Mutex
	rowsBySequence    map[logpos.Sequence]*tombstone.RemovedRows
	incompleteThrough logpos.Sequence
	isListed          map[cluster.NodeID]bool
}

func newRemovalUnion() *removalUnion {
	return &removalUnion{rowsBySequence: map[logpos.Sequence]*tombstone.RemovedRows{}, isListed: map[cluster.NodeID]bool{}}
}

// addResponse adds response, which covers nodes.
func (u *removalUnion) addResponse(response *removalsResponse, nodes ...cluster.NodeID) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.incompleteThrough = max(u.incompleteThrough, response.IncompleteThrough)
	for _, node := range nodes {
		u.isListed[node] = true
	}
	for _, encoded := range response.Erasures {
		rows := cmp.Or(u.rowsBySequence[encoded.Sequence], new(tombstone.RemovedRows))
		u.rowsBySequence[encoded.Sequence], rows.IsTruncated = rows, rows.IsTruncated || encoded.IsTruncated
		rows.IDs, rows.UnconfirmedIDs = appendRowIDs(rows.IDs, encoded.IDs), appendRowIDs(rows.UnconfirmedIDs, encoded.UnconfirmedIDs)
	}
}

// addNodes calls each of nodes directly, and returns the first error.
func (u *removalUnion) addNodes(ctx context.Context, t *transport.Transport, nodes []cluster.NodeID, request removalsRequest) error {
	request.Nodes = nil
	var group errgroup.Group
	group.SetLimit(maxConcurrentRemovalCalls)
	for _, node := range nodes {
		group.Go(func() error {
			response, err := listRemovalsMethod.Call(ctx, t, transport.To(node), &request)
			if err == nil {
				u.addResponse(response, node)
			}
			return err
		})
	}
	return group.Wait()
}

// removalCounter belongs to the completion loop of one term.
type removalCounter struct {
	*Monitor
	// A node that leaves takes its removals along, so they may be missing for the erasures that were open when departures last changed.
	departures ledger.Departures
	// counted lists the rows of recent completions, oldest first. Copies of one row can
	// credit different erasures, if those were open together.
	counted []countedRows
	// The erasures through uncomparedThrough may share rows with a completion that counted lacks. They get no count.
	uncomparedThrough logpos.Sequence
	// inheritedCopyID, unless 0, names the counted rows of the previous leader, which are not loaded yet.
	inheritedCopyID uint64
}

// newRemovalCounter continues from the departures that earlier leaders have committed.
func (m *Monitor) newRemovalCounter() *removalCounter {
	state := *m.Ledger.State()
	c := &removalCounter{Monitor: m, departures: state.Departures, uncomparedThrough: state.CountsOverlapThrough, inheritedCopyID: state.CountedCopyID}
	// Recovered controllers may not know every node that has left.
	if isRecovered, err := checkControllersRecovered(m.Group, state); isRecovered || err != nil || !c.commitsDepartures() {
		c.departures.IncompleteThrough = m.Ledger.Head()
		c.acceptDepartures()
	}
	return c
}

func (c *removalCounter) commitsDepartures() bool {
	return ledger.DeparturesGate.IsOpen(c.Controller.Map().ClusterVersion)
}

// countedRows holds the sorted IDs that were counted for the erasures through a sequence, when the ledger ended at head.
type countedRows struct {
	ids           []uint64
	through, head logpos.Sequence
	// copyID is 0 unless copyCounted has sent ids.
	copyID uint64
}

// countDistinctRows gives each row of removed to the earliest erasure that has it. sequences
// ascends, and the erasures through after are completed.
func (c *removalCounter) countDistinctRows(removed map[logpos.Sequence]*tombstone.RemovedRows, sequences []logpos.Sequence, after logpos.Sequence) (counts []ledger.RemovalCount) {
	// A completion that was not committed is counted again.
	c.counted = slices.DeleteFunc(c.counted, func(earlier countedRows) bool { return earlier.head <= after || earlier.through >= sequences[0] })
	current := countedRows{through: sequences[len(sequences)-1], head: c.Ledger.Head()}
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
		count := ledger.RemovalCount{Sequence: sequence}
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

// acceptDepartures must be called only before a node can have applied an erasure above c.departures.IncompleteThrough.
func (c *removalCounter) acceptDepartures() {
	_, c.departures.NodeCount = listNodes(c.Controller.Map())
}

// countRemovals returns the counts of the erasures that completed covers and before.Completed does not.
// A node that does not answer makes them lower bounds.
func (c *removalCounter) countRemovals(ctx context.Context, before ledger.State, completed watermark.Stamp) (*ledger.CountedRemovals, error) {
	nodes, departedCount := listNodes(c.Controller.Map())
	if departedCount != c.departures.NodeCount {
		c.departures = ledger.Departures{NodeCount: departedCount, IncompleteThrough: c.Ledger.Head()}
	}
	result := &ledger.CountedRemovals{Stamp: completed}
	if c.commitsDepartures() {
		result.Departures = c.departures
	}
	// A resend drops acknowledged records without a removal. Its hold precedes the acknowledgements, but may follow before.
	result.ID, result.IncompleteThrough = platform.RandomUint64(), max(c.departures.IncompleteThrough, before.RestoredSequence, c.Ledger.State().Links.HeldThrough)
	if completed == before.Completed {
		return result, nil
	}
	after, err := ledger.FindOpenStart(c.Group, before)
	if err != nil {
		return nil, err
	}
	// The erasures of a fork have other sequences than their tombstones, and get no count.
	var sequences []logpos.Sequence
	leavesOpen := false
	if err := ledger.ScanOpenErasures(c.Group, before, func(erasure ledger.Erasure) bool {
		if erasure.Relocation.GetShift() == 0 && completed.Covers(erasure.GetRequiredStamp()) {
			sequences = append(sequences, erasure.Sequence)
		} else {
			leavesOpen = true
		}
		return erasure.Sequence < completed.Sequence
	}); err != nil || len(sequences) == 0 {
		return result, err
	}
	removed, incompleteThrough := c.collectRemovals(ctx, nodes, &removalsRequest{
		After: after, Through: completed.Sequence, MaxIDCount: min(maxCollectedIDCount/max(len(nodes), 1), maxNodeIDCount),
	})
	result.IncompleteThrough = max(result.IncompleteThrough, incompleteThrough)
	if c.inheritedCopyID != 0 && c.uncomparedThrough >= sequences[0] {
		c.loadCounted(ctx, c.inheritedCopyID)
	}
	c.inheritedCopyID = 0
	result.Counts = c.countDistinctRows(removed, sequences, after)
	if slices.ContainsFunc(result.Counts, func(count ledger.RemovalCount) bool { return count.Count > 0 }) {
		result.OverlapsThrough = c.Ledger.Head()
		if (leavesOpen || result.OverlapsThrough > completed.Sequence) && len(c.counted) > 0 && ledger.CountedCopyGate.IsOpen(c.Controller.Map().ClusterVersion) {
			result.CopyID = result.ID
			c.copyCounted(ctx, result.ID)
		}
	}
	return result, nil
}

// releaseRemovals frees the memory that the nodes hold for counted, whose completion was
// proposed. For a few rows it leaves that to the next countRemovals.
func (c *removalCounter) releaseRemovals(ctx context.Context, counted *ledger.CountedRemovals) error {
	var rowCount uint64
	for _, count := range counted.Counts {
		rowCount += count.Count
	}
	if rowCount < minReleasedRowCount {
		return nil
	}
	after, err := ledger.FindOpenStart(c.Group, *c.Ledger.State())
	if err == nil {
		nodes, _ := listNodes(c.Controller.Map())
		c.collectRemovals(ctx, nodes, &removalsRequest{After: after, Through: after})
	}
	return err
}

func (c *removalCounter) collectRemovals(ctx context.Context, nodes []cluster.NodeID, request *removalsRequest) (removed map[logpos.Sequence]*tombstone.RemovedRows, incompleteThrough logpos.Sequence) {
	merged := newRemovalUnion()
	cluster.CallDelegates(c.view, nodes, c.maxDirectCallCount, func(delegate cluster.NodeID, members []cluster.NodeID) {
		ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), removalTimeout)
		defer cancel()
		delegated := *request
		delegated.Nodes = members
		if response, err := listRemovalsMethod.Call(ctx, c.transport, transport.To(delegate), &delegated); err == nil {
			merged.addResponse(response, response.ListedNodes...)
		}
	})
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	remaining := slices.DeleteFunc(slices.Clone(nodes), func(node cluster.NodeID) bool { return merged.isListed[node] })
	if err := merged.addNodes(ctx, c.transport, remaining, *request); err != nil {
		c.Env.Logger.Warn("a node did not list its removed rows", "after", request.After, "through", request.Through, "error", err)
		merged.incompleteThrough = max(merged.incompleteThrough, request.Through)
	}
	return merged.rowsBySequence, merged.incompleteThrough
}

package execute

import (
	"cmp"
	"context"
	"sync"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/query/plan"
)

// confirmedRows describes the rows that this node had before a read of the ledger head whose tombstones
// and provisional entries it has. A scan of other rows needs another read: a record that was sent after
// the query had read the head can belong to a trace whose late link was committed in between (I9).
type confirmedRows struct {
	mutex   sync.Mutex
	offsets map[partitionCopy]confirmedOffset
	round   uint64
}

// partitionCopy is the spill or the storage replica of a partition on this node.
type partitionCopy struct {
	partition cluster.PartitionID
	isSpill   bool
}

// confirmedOffset holds only in the history with historyID, because a rollback uses offsets again for other rows.
type confirmedOffset struct {
	historyID uint64
	through   logpos.Offset
}

func (s *source) getCopy() partitionCopy { return partitionCopy{s.partition, s.isSpill} }

// getThroughLocked returns the last confirmed offset of opened, or its last confirmed round.
func (c *confirmedRows) getThroughLocked(opened *source) logpos.Offset {
	if !opened.isPartition() {
		return logpos.Offset(c.round)
	}
	if confirmed := c.offsets[opened.getCopy()]; confirmed.historyID == opened.snapshot.GetHistoryID() {
		return confirmed.through
	}
	return 0
}

func (c *confirmedRows) coversSources(sources []source) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, opened := range sources {
		if opened.offsets.Through > max(c.getThroughLocked(&opened), opened.offsets.After) {
			return false
		}
	}
	return true
}

func (c *confirmedRows) addSources(sources []source) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.offsets == nil {
		c.offsets = map[partitionCopy]confirmedOffset{}
	}
	for _, opened := range sources {
		if opened.isPartition() {
			c.offsets[opened.getCopy()] = confirmedOffset{opened.snapshot.GetHistoryID(), max(c.getThroughLocked(&opened), opened.offsets.Through)}
		} else {
			c.round = max(c.round, uint64(opened.offsets.Through))
		}
	}
}

// runMasked is run under every tombstone and provisional entry that the task and the sources need.
//
// Those only remove rows. So a lookup runs first under the tombstones that the node has, and needs no
// others if it finds nothing, as on most nodes. It then neither waits for the ledger nor has its head read.
func (s *scan) runMasked(ctx context.Context) error {
	task := s.program.Task
	if len(s.sources) == 0 {
		return s.run(ctx)
	}
	// A mask changes the exemplars of a metric point, which a filter can test. A stream sends its rows at once.
	if task.Links != nil && s.program.IsLookup() && (task.Operation == plan.OperationSearch || task.Operation == plan.OperationCount) {
		if err := s.runOnce(ctx); ctx.Err() != nil || err == nil && s.result.isEmpty(task) {
			return cmp.Or(err, ctx.Err())
		}
	}
	entries, err := s.confirmSources(ctx)
	if err != nil {
		return err
	}
	return s.runWithoutProvisionalRows(ctx, entries)
}

// confirmSources returns provisional entries, and makes s mask with tombstones. Together they cover every late link that precedes
// the query or a row of its sources. s.caller reads the head, so a node that is cut off from the controllers can still respond.
func (s *scan) confirmSources(ctx context.Context) (_ *provisional.View, err error) {
	server, policy := s.server, s.program.Task.Links
	defer server.phases.Record(phasetrace.Span{Kind: "scan", Name: "ledger", Peer: uint64(s.caller), StartedAt: server.phases.StartSpan()})
	needsHead, head := policy != nil && !server.confirmed.coversSources(s.sources), logpos.Sequence(0)
	if needsHead {
		if head, err = server.replicas.ReadHeadOnNode(ctx, s.caller); err != nil {
			return nil, err
		}
	}
	if _, err := server.waitForView(ctx, max(head, s.program.Task.Sequence)); err != nil {
		return nil, err
	}
	if needsHead {
		server.confirmed.addSources(s.sources)
	} else if policy != nil {
		catchUpContext, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		if err := server.provisional.CatchUp(catchUpContext, s.caller, policy.Required); err != nil {
			return nil, err
		}
	}
	entries := server.provisional.View()
	return entries, s.updateView()
}

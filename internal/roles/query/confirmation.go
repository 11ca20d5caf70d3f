package query

import (
	"context"
	"sync"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/record"
)

// confirmedRows describes the rows that this node had before a read of the ledger head whose
// tombstones it has. A scan of other rows needs another read: a record that was sent after the
// query had read the head can belong to a trace whose link tombstone was committed in between (I9).
type confirmedRows struct {
	mutex   sync.Mutex
	offsets map[cluster.PartitionID]uint64
	round   uint64
}

func (c *confirmedRows) coversSources(sources []source) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, opened := range sources {
		through := c.round
		if opened.isPartition() {
			through = c.offsets[opened.partition]
		}
		if opened.offsets.Through > max(through, opened.offsets.After) {
			return false
		}
	}
	return true
}

func (c *confirmedRows) addSources(sources []source) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.offsets == nil {
		c.offsets = map[cluster.PartitionID]uint64{}
	}
	for _, opened := range sources {
		if opened.isPartition() {
			c.offsets[opened.partition] = max(c.offsets[opened.partition], opened.offsets.Through)
		} else {
			c.round = max(c.round, opened.offsets.Through)
		}
	}
}

// confirmSources makes s mask with every ledger entry that precedes a span or log record of its sources.
// caller reads the head, so a node that is cut off from the controllers can still answer.
func (s *scan) confirmSources(ctx context.Context, caller cluster.NodeID) (err error) {
	server := s.server
	if s.program.task.Signal != record.Metrics && !server.confirmed.coversSources(s.sources) {
		head, err := server.replicas.ReadHeadOnNode(ctx, caller)
		if err != nil {
			return err
		}
		if _, err := server.waitForView(ctx, head); err != nil {
			return err
		}
		server.confirmed.addSources(s.sources)
	}
	if view := server.tombstones.View(); view != s.program.view {
		s.program, err = compileTask(s.program.task, view)
	}
	return err
}

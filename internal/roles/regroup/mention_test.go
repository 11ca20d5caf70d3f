package regroup

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// logMentions logs one segment of partition id, whose link rows mention riders in trace.
func (c *testCluster) logMentions(id cluster.PartitionID, trace int, riders ...int) (mentions []record.Owner) {
	records := make([]modelRecord, len(riders))
	for index, rider := range riders {
		records[index] = modelRecord{trace: trace, rider: rider}
	}
	c.appendBatch(id, c.clock.Now(), records, nil)
	for _, row := range c.partitions[id].rows {
		if row.Signal == record.Links {
			row.Owners[0].Key = subject.ComputeKeyID("user.id\x00probable")
			mentions = append(mentions, row.Owners[0])
		}
	}
	_, err := c.cutPartition(c.t.Context(), id, 0)
	require.NoError(c.t, err)
	return mentions
}

// runRoundBeforeLaterBatches runs a round whose flush precedes the batches of logLater.
func (c *testCluster) runRoundBeforeLaterBatches(logLater func()) {
	c.advanceTime(5 * time.Minute)
	var flushed [partitionCount]logpos.Offset
	for id := range flushed {
		flushed[id] = c.partitions[id].offsets.Through
	}
	logLater()
	c.term.FlushPartition = func(_ context.Context, id cluster.PartitionID, _ time.Duration) (logpos.Offset, error) {
		return flushed[id], nil
	}
	if _, err := c.term.runStep(c.t.Context()); err != nil || !slices.Equal(c.Layout().Frontier, flushed[:]) {
		c.t.Fatalf("runStep() = %v with the frontier %v, expected %v", err, c.Layout().Frontier, flushed)
	}
	c.term.flushers.Wait()
	c.term.FlushPartition = c.cutPartition
}

func TestMentionInALookaheadIsNoOwner(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.logSegment(0, c.clock.GetUptime(), modelRecord{trace: 1}, modelRecord{trace: 2}, modelRecord{trace: 3})
		var mentions []record.Owner
		c.runRoundBeforeLaterBatches(func() {
			// The identity of trace 1 precedes its mention, in a partition that has not cut it.
			c.appendBatch(0, c.clock.Now(), []modelRecord{{trace: 1, rider: 1}}, nil)
			c.logMentions(1, 1, 2)
			mentions = c.logMentions(1, 2, 2)
			c.logMentions(1, 3, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		})
		for _, row := range c.readShards(0, record.Traces, record.Logs) {
			if len(row.Owners) > 0 {
				t.Errorf("a row of trace %d has the owners %v, expected none", row.TraceID[0], row.Owners)
			}
		}
		requireLinkRow := func(trace int, owners ...record.Owner) {
			t.Helper()
			digest := c.tombstones.View().Digester().DigestTrace(new(getTraceID(trace)))
			if !slices.ContainsFunc(c.readShards(0, record.Links), func(row record.Row) bool { return row.TraceID == digest && slices.Equal(row.Owners, owners) }) {
				t.Errorf("trace %d has no link row with the owners %v", trace, owners)
			}
		}
		requireLinkRow(3, link.NewSharedMarker(mentions[0].Key))
		firstRound := c.Layout().Committed
		c.compact()
		requireLinkRow(2, mentions[0], link.NewLateMarker(mentions[0].Key, uint64(firstRound)))
	})
}

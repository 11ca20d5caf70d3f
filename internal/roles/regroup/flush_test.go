package regroup

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// delayFlushesOfPartition makes partition slowID cut and respond delay after each call.
func (c *testCluster) delayFlushesOfPartition(slowID cluster.PartitionID, delay time.Duration) {
	c.term.FlushPartition = func(ctx context.Context, id cluster.PartitionID, _ time.Duration) (logpos.Offset, error) {
		if id == slowID {
			if err := platform.Sleep(ctx, delay); err != nil {
				return 0, err
			}
		}
		return c.cutPartition(ctx, id, 0)
	}
}

// runTimedStep runs one step, which must succeed, and returns its virtual duration.
func (c *testCluster) runTimedStep() time.Duration {
	c.t.Helper()
	startedAt := time.Now()
	_, err := c.term.runStep(c.t.Context())
	require.NoError(c.t, err)
	return time.Since(startedAt)
}

func TestRoundsDoNotWaitForASlowPartition(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.delayFlushesOfPartition(0, 25*time.Second)
		for step := range 5 {
			for index := range 2 * partitionCount {
				c.logSegment(cluster.PartitionID(index%partitionCount), c.clock.GetUptime(), modelRecord{trace: 100*step + index + 1, rider: 1})
			}
			previous := c.Layout().Committed
			if duration := c.runTimedStep(); duration > time.Second || step > 0 && c.Layout().Committed == previous {
				t.Fatalf("step %d took %v and left round %d committed, expected a commit within 1s", step, duration, previous)
			}
			// This segment is due in the next round, and reaches storage only after the flush has started.
			c.logSegment(1, c.clock.GetUptime(), modelRecord{trace: 100*step + 99, rider: 2})
			c.advanceTime(32 * time.Second)
		}
		c.term.FlushPartition = c.cutPartition
		c.compact()
		if ownerCount, lateCount := c.requireSafeOwners(); ownerCount != len(c.records) || lateCount > 0 {
			t.Errorf("the rows have %d owners and lack %d, expected %d and 0", ownerCount, lateCount, len(c.records))
		}
	})
}

func TestRoundLeavesTheRowsThatNoFlushFollows(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		for index := range 8 {
			c.logSegment(1, c.clock.GetUptime(), modelRecord{trace: index + 10, rider: 1})
		}
		c.runTimedStep()
		c.term.flushers.Wait()
		flushedAt, flushedOffset := c.clock.GetUptime(), c.partitions[1].offsets.Through
		c.delayFlushesOfPartition(0, time.Minute)
		// The slow partition has not cut the 9 values of trace 1, nor the identity of trace 2.
		records := []modelRecord{{trace: 2, rider: 1}}
		for index := range link.MaxValueCount + 1 {
			records = append(records, modelRecord{trace: 1, rider: index + 2})
		}
		c.appendBatch(0, c.clock.Now(), records, nil)
		c.logSegment(1, flushedAt, modelRecord{trace: 1, rider: 1}, modelRecord{trace: 2})
		mentions := c.logMentions(1, 2, 2)
		c.advanceTime(time.Minute)
		if c.runTimedStep(); c.Layout().GetFrontier(1) != flushedOffset {
			t.Fatalf("the frontier is %v, expected the offset %d in partition 1", c.Layout().Frontier, flushedOffset)
		}
		c.advanceTime(2 * time.Minute)
		if c.runTimedStep(); c.Layout().GetFrontier(1) != c.partitions[1].offsets.Through {
			t.Fatalf("the frontier is %v, expected the offset %d in partition 1", c.Layout().Frontier, c.partitions[1].offsets.Through)
		}
		for _, row := range c.readShards(0, record.Traces, record.Logs) {
			if row.TraceID == getTraceID(1) && len(row.Owners) > 0 || slices.Contains(row.Owners, mentions[0]) {
				t.Errorf("a row of trace %d has the owners %v, although the trace is shared or vetoes them", row.TraceID[0], row.Owners)
			}
		}
	})
}

func TestPeriodicFlushesLetRoundsFollowEachOther(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.delayFlushesOfPartition(0, 15*time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		c.term = c.term.startTerm(ctx)
		c.term.flushers.Go(c.term.runPeriodicFlushes)
		defer c.term.flushers.Wait()
		defer cancel()
		c.logSegments(1)
		c.runTimedStep()
		c.logSegments(45)
		// No step has started a flush that follows the rows of these rounds.
		for range 3 {
			previous := c.Layout().Committed
			if duration := c.runTimedStep(); duration > time.Second || c.Layout().Committed == previous || c.Layout().GetFrontier(1) < 15 {
				t.Fatalf("a step took %v and left the frontier %v, expected a commit of all due rows within 1s", duration, c.Layout().Frontier)
			}
			c.logSegments(3)
		}
	})
}

package regroup

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

// logSegments logs count segments of 40 rows in each partition, a second apart.
func (c *testCluster) logSegments(count int) {
	for range count {
		for id := range cluster.PartitionID(partitionCount) {
			c.logSegment(id, c.clock.GetUptime(), slices.Repeat([]modelRecord{{trace: len(c.records)}}, 40)...)
		}
		c.advanceTime(time.Second)
	}
}

func TestNewLeaderKeepsTheSizeOfRounds(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		for _, n := range c.nodes {
			n.host.maxWeight = 256 << 10
		}
		c.logSegments(16)
		c.compact()
		previousRound, previousCount := c.Layout().Committed, len(c.records)
		c.logSegments(32)
		c.advanceTime(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var driver sync.WaitGroup
		driver.Go(func() { c.term.Run(ctx) })
		driver.Wait()
		firstRows := slices.DeleteFunc(slices.Clone(c.records), func(r modelRecord) bool { return r.round != previousRound+1 })
		if len(firstRows) < previousCount*3/4 || len(firstRows) > previousCount*3/2 {
			t.Errorf("the first round of the leader has %d rows, expected about the %d of the previous one", len(firstRows), previousCount)
		}
	})
}

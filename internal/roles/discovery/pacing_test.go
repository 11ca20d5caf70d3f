package discovery

import (
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/record"
)

func TestPassPacesTheTracesThatItSends(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const traceCount, tracesPerSecond = 200, 10
		rows, traces := make([]record.Row, traceCount), make([]int, traceCount)
		for trace := range traceCount {
			rows[trace], traces[trace] = makeLinkRow(trace, makeRider(1)), trace
		}
		// Each node is the only holder of some shards, so both get every trace.
		window := c.commitWindow(rows)
		for index := range testShardCount {
			shard := &window.Shards[layout.LinkShard][index]
			shard.Holders = shard.Holders[index%2:][:1]
		}
		c.finder.bandwidth = rate.NewLimiter(rate.Limit(tracesPerSecond*traceBytes), traceCount*traceBytes)
		start := time.Now()
		c.expectTraces(c.eraseRider(1), traces...)
		// The burst covers the first node. The wait for the second exceeds frameTimeout, and must not count toward it.
		if elapsed, expected := time.Since(start).Round(time.Second), traceCount/tracesPerSecond*time.Second; elapsed != expected {
			t.Errorf("a pass over %d traces took %v, expected %v", traceCount, elapsed, expected)
		}
	})
}

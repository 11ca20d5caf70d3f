package erasure_test

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
)

func TestLinksBeforeAnInvalidationExpireOnACriticalDisk(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		node.addAlias(t)
		c.finder.addLinks(2, 0, 10)
		node.waitForCompletion(node.erase("user.id", "r-1"))
		c.waitUntilLedgerIsCompleted()
		invalidationSequence := node.tombstones.View().Stamp().Sequence + 1
		node.holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: invalidationSequence, Rules: 1})
		node.isDiskCritical.Store(true)
		c.finder.setOwnerSearch(fakeOwnerSearch{links: makeInvalidation()})
		filed := node.erase("user.id", "r-2")
		if time.Sleep(5 * time.Second); logpos.Sequence(filed.Sequence) != invalidationSequence+1 || node.countLinks() != 11 {
			t.Fatalf("erasure %d follows %d link tombstones, expected erasure %d and 11", filed.Sequence, node.countLinks(), invalidationSequence+1)
		}
		if time.Sleep(2 * linkHorizon); node.countLinks() != 1 {
			t.Fatalf("the node has %d link tombstones, expected only the invalidation", node.countLinks())
		}
		node.setAdjustment(nil)
		waitUntil(t, "the invalidation expires", func() bool { return node.countLinks() == 0 })
	})
}

package execute

import (
	"math"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
)

func TestSalvagedRowsAboveTheFrontierAreReadOnce(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addWindows(1, 4)
		c.dropRegroupedRows()
		frontier := c.layout.Frontier
		c.layout.Salvages = []layout.Salvage{{Lost: map[cluster.PartitionID]layout.LostOffsets{0: {GapThrough: frontier[0], TailAfter: math.MaxUint64}}}}
		for _, offset := range []logpos.Offset{0, frontier[0]} {
			c.layout.Frontier = append([]logpos.Offset{offset}, frontier[1:]...)
			c.publishLayout()
			c.checkAllSpans()
		}
	})
}

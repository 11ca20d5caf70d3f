package execute

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// Without the erasures, the count indexes answer this count.
func TestCountDuringABurstOfErasuresReadsFewPages(t *testing.T) {
	var violation error
	runWithUnsweptBurst(t, func(c *testCluster, requireCount func() error) {
		require.NoError(c.t, requireCount())
		pageCount := 0
		for _, n := range c.nodes {
			pageCount += int(readCounter(c.t, n.server.pageCount))
		}
		if pageCount >= minMaskPassPageCount {
			violation = fmt.Errorf("the count has read %d pages, expected fewer than %d", pageCount, minMaskPassPageCount)
		}
	})
	require.ExpectFailure(t, "a count decodes every page with an erased row until its sweep", violation)
}

package discovery

import (
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestOwnersAreNotResolvedForARowThatHasExpired(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		for range 2 {
			c.cutSegment(0, []record.Row{makeLinkRow(1, makeRider(1))}, 2, 3)
		}
		resolver := c.finder.NewOwnerResolver(c.offsets[:])
		for _, opened := range c.copies {
			require.NoError(t, opened.DropThrough(1))
		}
		for offset, expected := range map[logpos.Offset]error{1: ErrLinksLost, 2: nil} {
			chunks := []Chunk{{Rows: []record.Row{{Signal: record.Logs, TraceID: [16]byte{1}, Position: record.Position{Offset: offset}}}}}
			if err := resolver.ResolveOwners(t.Context(), c.tombstones.View(), chunks); !errors.Is(err, expected) {
				t.Errorf("ResolveOwners of offset %d = %v, expected %v", offset, err, expected)
			}
		}
	})
}

package discovery

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestOwnersAreNotResolvedUnderAStaleLayout(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		chunks := []Chunk{{Rows: []record.Row{{Signal: record.Logs, TraceID: [16]byte{1}, Position: record.Position{Offset: 1}}}}}
		rows := []record.Row{makeLinkRow(1, makeRider(1))}
		rows[0].TraceID = c.tombstones.View().Digester().DigestTrace(&chunks[0].Rows[0].TraceID)
		c.cutSegment(0, rows, 2, 3)
		known := c.layouts.Layout()
		c.finder.GetLayout = func() *layout.Layout { return known }
		resolver := c.finder.NewOwnerResolver(c.offsets[:])
		c.commitWindow(rows)
		for id, opened := range c.copies {
			if id.shard.Window == 0 {
				require.NoError(t, opened.DropThrough(1))
			}
		}
		if err := resolver.ResolveOwners(t.Context(), c.tombstones.View(), chunks); !status.Is(err, status.StaleLayout) {
			t.Fatalf("ResolveOwners = %v with the owners %v, expected %s", err, chunks[0].Rows[0].Owners, status.StaleLayout)
		}
		known = c.layouts.Layout()
		require.NoError(t, resolver.ResolveOwners(t.Context(), c.tombstones.View(), chunks))
		if expected := []record.Owner{makeRider(1)}; !slices.Equal(chunks[0].Rows[0].Owners, expected) {
			t.Fatalf("the owners are %v, expected %v", chunks[0].Rows[0].Owners, expected)
		}
	})
}

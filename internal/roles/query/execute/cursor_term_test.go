package execute

import (
	"math"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (c *testCluster) setHistory(through logpos.Offset, terms ...partitionrpc.Term) {
	for _, node := range c.nodes {
		node.history.Store(&partitionrpc.History{Terms: terms, Through: through})
	}
}

func TestCursorIsRefusedOnlyInAnotherHistory(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.addSegments(2, 2)
		c.setHistory(math.MaxUint32, partitionrpc.Term{Number: 7, Start: 1})
		request := query.SearchRequest{Query: query.Query{Signal: record.Traces}, Limit: 5}
		first, err := c.engine.Search(c.t.Context(), c.getView(), request)
		require.NoError(c.t, err)
		request.From, err = query.ParseCursor(first.Next.String())
		require.NoError(c.t, err)
		offset := request.From.Position.Offset
		for name, test := range map[string]struct {
			through   logpos.Offset
			terms     partitionrpc.Terms
			isRefused bool
		}{
			"a later election":  {math.MaxUint32, partitionrpc.Terms{{Number: 7, Start: 1}, {Number: 9, Start: offset + 1}}, false},
			"a forgotten term":  {math.MaxUint32, partitionrpc.Terms{{Number: 9, Start: offset + 1}}, false},
			"an unknown term":   {offset - 1, partitionrpc.Terms{{Number: 5}}, false},
			"a recovered log":   {partitionrpc.ComputeOffset(1, 1), partitionrpc.Terms{{Number: 5}, {Number: 6, Start: offset}}, false},
			"a lower new term":  {math.MaxUint32, partitionrpc.Terms{{Number: 5, Start: offset}}, true},
			"a higher new term": {math.MaxUint32, partitionrpc.Terms{{Number: 7}, {Number: 9, Start: offset}}, true},
		} {
			c.setHistory(test.through, test.terms...)
			if _, err := c.engine.Search(c.t.Context(), c.getView(), request); (err != nil) != test.isRefused || err != nil && !status.Is(err, status.Conflict) {
				c.t.Errorf("Search() after %s = %v, expected a conflict: %t", name, err, test.isRefused)
			}
		}
	})
}

func TestCursorBeyondACopyWaitsOnlyForAnotherTerm(t *testing.T) {
	from := &query.Cursor{Position: record.Position{Offset: 20}, Term: 7}
	for lastTerm, expected := range map[uint64]status.Code{5: status.Unavailable, 7: "", 9: status.Conflict} {
		err := checkCursorTerm([]fanout.TargetResult{{Through: 10, Terms: partitionrpc.Terms{{Number: lastTerm, Start: 1}}}}, from)
		if (err == nil) != (expected == "") || err != nil && !status.Is(err, expected) {
			t.Errorf("checkCursorTerm() for a copy that ends in term %d = %v, expected the code %q", lastTerm, err, expected)
		}
	}
}

package discovery

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestPassLeavesOnlyQueuedMarkersOfOtherErasuresToTheirSearch(t *testing.T) {
	for _, hasNewErasure := range []bool{false, true} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			earlier, random := c.eraseRider(1), rand.New(rand.NewPCG(1, 1))
			c.expectTraces(earlier)
			through, erasedOwners := earlier, []record.Owner{link.NewPendingMarker(userKey, earlier), link.NewPendingMarker(userKey+1, earlier)}
			if hasNewErasure {
				through = c.eraseRider(2)
				erasedOwners = append(erasedOwners, link.NewPendingMarker(userKey+2, through), makeRider(2))
			}
			var rows []record.Row
			var queue []link.Marker
			var expected, deferred []int
			for trace := range 300 {
				owners, isNeeded := []record.Owner{makeRider(3)}, false
				for index, owner := range erasedOwners {
					// The queue also has markers that the row lacks.
					isInRow, isQueued := random.IntN(3) == 0, random.IntN(4) > 0 && link.GetKind(owner) == link.Pending
					if isQueued {
						queue = append(queue, link.Marker{Trace: makeDigest(trace), Owner: owner})
					}
					if isInRow {
						owners, isNeeded = append(owners, owner), isNeeded || !isQueued || index >= 2
					}
				}
				if rows = append(rows, makeLinkRow(trace, owners...)); isNeeded {
					expected = append(expected, trace)
				} else if len(owners) > 1 {
					deferred = append(deferred, trace)
				}
			}
			c.commitWindow(rows[:150])
			c.cutSegment(0, rows[150:], 2, 3)
			requireTraces := func(queue []link.Marker, expected []int) {
				t.Helper()
				var actual []int
				cursor, err := c.finder.FindLinks(t.Context(), Request{
					Map: c.Map(), After: c.discovered, Through: through, Head: c.getHead(), Cursor: c.cursor,
					ScanQueuedMarkers: func(visit func([]link.Marker)) error {
						visit(queue)
						return nil
					},
					Commit: func(_ context.Context, found Findings) (logpos.Sequence, error) {
						for _, committed := range found.Links {
							actual = append(actual, getTraceNumber(committed.Trace))
						}
						return c.getHead(), nil
					},
				})
				require.NoError(t, err)
				if c.cursor, c.discovered, actual = cursor, through, slices.Compact(slices.Sorted(slices.Values(actual))); !slices.Equal(actual, expected) {
					t.Fatalf("the pass with %d queued markers finds the traces %v, expected %v", len(queue), actual, expected)
				}
			}
			if requireTraces(queue, expected); len(deferred) < 20 {
				t.Fatalf("%d traces are left to the queue, expected at least 20", len(deferred))
			}
			// Once the queue has resolved its markers, a pass reads none of these rows again.
			unskipped := c.cursor
			c.cursor = c.cursor.SkipQueuedMarkers()
			requireTraces(nil, nil)
			c.cursor = unskipped
			// The cursor has not passed the markers, so a pass without an erasure finds them if the queue loses them.
			var withMarker []int
			for trace, current := range rows {
				if slices.ContainsFunc(current.Owners, func(owner record.Owner) bool { return link.GetKind(owner) == link.Pending }) {
					withMarker = append(withMarker, trace)
				}
			}
			requireTraces(nil, withMarker)
		})
	}
}

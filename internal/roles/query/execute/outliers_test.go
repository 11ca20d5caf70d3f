package execute

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// addEditedSegment is addSegment for partition 0, after edit has changed each row.
func (c *testCluster) addEditedSegment(batchCount int, edit func(index int, row *record.Row)) {
	rows := c.generateRows(0, batchCount)
	for index := range rows {
		edit(index, &rows[index])
		c.getView().Matcher().SetSubjects(&rows[index])
		c.rows = append(c.rows, storedRow{Row: rows[index]})
	}
	c.storeRows(0, rows, 2)
}

// checkFirstRows compares the response to request with the model, and returns the number of pages read.
func (c *testCluster) checkFirstRows(request query.SearchRequest, keep func(*storedRow) bool) int {
	countPages := func() (count int) {
		for _, n := range c.nodes {
			count += int(readCounter(c.t.(*testing.T), n.server.pageCount))
		}
		return count
	}
	expected, previousCount := c.selectRows(request.Signal, keep), countPages()
	if request.OldestFirst {
		slices.Reverse(expected)
	}
	result, err := c.engine.Search(context.Background(), c.getView(), request)
	require.NoError(c.t, err)
	c.requireLines("Search", formatRows(result.Rows), formatModel(expected[:min(request.Limit, len(expected))]))
	return countPages() - previousCount
}

func TestSearchOfABlockReadsEachPageOnceAndStopsEarly(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addEditedSegment(1200, func(index int, row *record.Row) {
			row.Time = uint64(testEpoch.Add(time.Duration(index) * 50 * time.Millisecond).UnixNano())
			if index%5000 == 0 {
				row.Time += uint64(time.Duration(index-30_000) * 20 * time.Minute)
			}
		})
		endTime, spans := uint64(testEpoch.Add(30*time.Minute).UnixNano()), query.Query{Signal: record.Traces}
		rare := query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("span_id", expression.Regex, "^00")}}
		snapshot := c.nodes[firstStorageID].storage[0].Snapshot()
		defer snapshot.Release()
		plan, err := snapshot.Plan(store.Selection{Signal: record.Traces}, c.getView())
		require.NoError(c.t, err)
		for _, oldestFirst := range []bool{false, true} {
			c.checkFirstRows(query.SearchRequest{Query: spans, Limit: 30, OldestFirst: oldestFirst}, nil)
			pageCount := c.checkFirstRows(query.SearchRequest{Query: rare, Limit: 500, OldestFirst: oldestFirst}, func(row *storedRow) bool { return row.SpanID[0] == 0 })
			if pageCount > len(plan.Pages)+500 {
				c.t.Fatalf("a search read %d pages, expected each of %d once and one for each row", pageCount, len(plan.Pages))
			}
		}
		spans.EndTime = endTime
		if pageCount := c.checkFirstRows(query.SearchRequest{Query: spans, Limit: 5}, func(row *storedRow) bool { return row.Time < endTime }); pageCount > len(plan.Pages)/20 {
			c.t.Fatalf("a search for 5 rows read %d pages, expected a twentieth of %d", pageCount, len(plan.Pages))
		}
	})
}

func TestFutureRowsOfASubjectAreFound(t *testing.T) {
	const token, tripID = "6f1c2a9e-41d7-4b58-9c03-7e5d8a1b2f64", "trip-17"
	runCluster(t, 1, func(c *testCluster) {
		c.addSegment(0, 10)
		riderID := c.findRiderID()
		edits := []func(*record.Row){
			func(row *record.Row) { row.Attributes = encodeAttribute(workload.RiderKey, riderID) },
			func(row *record.Row) { row.Resource = wire.AppendBytes(nil, 1, encodeAttribute("installation", token)) },
			func(row *record.Row) { row.Attributes = encodeAttribute("trip.id", tripID) },
		}
		c.addEditedSegment(20, func(_ int, row *record.Row) {
			if len(edits) > 0 && row.Signal == record.Traces {
				edits[0](row)
				row.Time, edits = row.Time+uint64(len(edits))*uint64(1000*time.Hour), edits[1:]
			}
		})
		checkSubject := func(key, value string) {
			selected := query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter(key, expression.Equal, value)}}
			c.checkFirstRows(query.SearchRequest{Query: selected, Limit: 3}, func(row *storedRow) bool {
				return bytes.Contains(slices.Concat(row.Resource, row.Attributes, row.Rest), []byte(value))
			})
		}
		checkSubject(workload.RiderKey, riderID)
		checkSubject(workload.RiderKey, token)
		rules, _, err := c.getView().Matcher().Rules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "trip.id"}}})
		require.NoError(c.t, err)
		for _, n := range c.nodes {
			require.NoError(c.t, n.tombstones.Apply(tombstone.Delta{Through: 1, RuleChanges: []tombstone.RuleChange{{Sequence: 1, Rules: rules}}}))
		}
		checkSubject("trip.id", tripID)
		time.Sleep(time.Minute)
		checkSubject("trip.id", tripID)
	})
}

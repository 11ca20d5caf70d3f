package execute

import (
	"bytes"
	"context"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestUnsentLargePageLeavesMemoryForOtherQueries(t *testing.T) {
	// The value is the number of rows of 1 MB that the other queries return.
	for isEncodedByRow, otherLimit := range map[bool]int{true: 30, false: 8} {
		runCluster(t, 1, func(c *testCluster) {
			rows := c.generateRows(0, 100)[:30]
			for index := range rows {
				rows[index].Signal, rows[index].Name = record.Traces, bytes.Repeat([]byte("x"), 1_000_000)
			}
			c.storeRows(0, rows, 2)
			search := func(ctx context.Context, selected query.Query, limit int) {
				if result, err := c.engine.Search(WithMemoryOwner(ctx), c.getView(), query.SearchRequest{Query: selected, Limit: limit}); err != nil || len(result.Rows) != limit {
					t.Fatalf("a search for %d rows returned the error %v, or fewer rows", limit, err)
				}
			}
			slowClient, disconnect := context.WithCancel(context.Background())
			defer disconnect()
			search(slowClient, query.Query{Signal: record.Traces, IsEncodedByRow: isEncodedByRow}, len(rows))
			search(context.Background(), query.Query{Signal: record.Traces}, otherLimit)
		})
	}
}

func TestUnsentPagesThatFitTheBudgetLeaveMemoryForOtherQueries(t *testing.T) {
	const otherQueryBytes = 12 << 20
	for name, test := range map[string]struct{ rowCount, rowBytes, readerCount, minAcceptedCount int }{
		"page truncated at MaxResultBytes": {5, 8_300_000, 1, 1},
		"three readers":                    {28, 1_000_000, 3, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, func(c *testCluster) {
				rows := c.generateRows(0, 100)[:test.rowCount]
				for index := range rows {
					rows[index].Signal, rows[index].Name = record.Traces, bytes.Repeat([]byte("x"), test.rowBytes)
				}
				c.storeRows(0, rows, 2)
				request := query.SearchRequest{Query: query.Query{Signal: record.Traces, IsEncodedByRow: true}, Limit: query.MaxLimit}
				for index := range test.readerCount {
					slowClient, disconnect := context.WithCancel(context.Background())
					defer disconnect()
					if _, err := c.engine.Search(WithMemoryOwner(slowClient), c.getView(), request); err != nil && index < test.minAcceptedCount {
						t.Errorf("the search of reader %d failed: %v", index, err)
					}
				}
				memory := c.engine.NewResponseMemory(context.Background())
				defer memory.Release()
				if err := memory.Charge(otherQueryBytes); err != nil {
					t.Errorf("a charge of %d bytes failed: %v", otherQueryBytes, err)
				}
			})
		})
	}
}

func TestUnsentPageReturnsThePeakChargeOfItsMerge(t *testing.T) {
	const peakBytes, pageBytes = 60 << 20, 10 << 20
	memory := &reservation{budget: &memoryBudget{availableBytes: responseBudgetBytes}}
	require.NoError(t, memory.add(peakBytes))
	require.NoError(t, memory.add(pageBytes-peakBytes))
	require.NoError(t, memory.chargeRowByRow(&partialResult{top: topRows{sizeBytes: pageBytes}}))
	if budget, expected := memory.budget, responseBudgetBytes-pageBytes+unchargedBytes; budget.availableBytes != expected || budget.exceededBy != nil {
		t.Fatalf("availableBytes = %d and exceededBy = %v, expected %d and nil", budget.availableBytes, budget.exceededBy, expected)
	}
}

func TestOnlyTheNewestSlowResponsesAreResetForMemory(t *testing.T) {
	const pageBytes = 1 << 20
	budget := &memoryBudget{availableBytes: responseBudgetBytes, exceededBy: new(reservation)}
	isSlow := false
	budget.resetIfSlow = func(context.Context) bool { return isSlow }
	var pages []*reservation
	for range responseBudgetBytes / pageBytes {
		page := &reservation{budget: budget, done: t.Context().Done()}
		require.NoError(t, page.add(unchargedBytes+pageBytes))
		page.releaseAfter(t.Context())
		pages = append(pages, page)
	}
	addPage := func() error { return (&reservation{budget: budget}).add(unchargedBytes + pageBytes) }
	if addPage() == nil {
		t.Fatal("a page was admitted to a full budget without a slow response")
	}
	admittedCount := 0
	for isSlow = true; addPage() == nil; {
		admittedCount++
	}
	if admittedCount != maxHeadroomBytes/pageBytes {
		t.Errorf("%d pages were admitted, expected %d", admittedCount, maxHeadroomBytes/pageBytes)
	}
	for index, page := range pages {
		if expected := index >= len(pages)-admittedCount; page.isReleased != expected {
			t.Errorf("isReleased of page %d = %t, expected %t", index, page.isReleased, expected)
		}
	}
}

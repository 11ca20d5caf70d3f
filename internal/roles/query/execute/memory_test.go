package execute

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestConcurrentGroupedCountsOfLaggingStorageAllFinish(t *testing.T) {
	runCluster(t, 8, func(c *testCluster) {
		rows := c.generateRows(0, 40)
		for index := range rows {
			rows[index].Signal, rows[index].Resource = record.Traces, wire.AppendBytes(nil, 1, encodeAttribute(expression.ServiceNameKey, fmt.Sprint("service-", index)))
		}
		for id := range cluster.PartitionID(len(c.offsets)) {
			c.offsets[id] = c.offsets[0]
			c.storeRows(id, rows, 0)
		}
		c.setLagging(true)
		// This is a node with one CPU, with a quarter of the memory for a quarter of 32 partitions.
		c.engine.scanSlots, c.engine.memory.availableBytes = platform.NewSemaphore(4), responseBudgetBytes/4
		var group errgroup.Group
		for range 20 {
			group.Go(func() error {
				result, err := c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}, GroupBy: []expression.Key{{Name: expression.ServiceNameKey}}})
				if err == nil && len(result.Groups) != len(rows) {
					err = fmt.Errorf("group count = %d, expected %d", len(result.Groups), len(rows))
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
	})
}

func TestOneRequestMayExceedTheMemoryBudget(t *testing.T) {
	const budgetBytes = 1 << 20
	budget, done := &memoryBudget{availableBytes: budgetBytes}, make(chan struct{})
	within, exceeding := &reservation{budget: budget}, &reservation{budget: budget, done: done}
	sameRequest, refused := &reservation{budget: budget, done: done}, &reservation{budget: budget}
	require.NoError(t, within.add(unchargedBytes+budgetBytes))
	require.NoError(t, exceeding.add(100*budgetBytes))
	require.NoError(t, sameRequest.add(100*budgetBytes))
	require.NoError(t, refused.add(unchargedBytes))
	if err := refused.add(1); !errors.Is(err, errMemoryExhausted) {
		t.Fatalf("error = %v, expected %v", err, errMemoryExhausted)
	}
	for _, held := range []*reservation{within, exceeding, sameRequest, refused} {
		held.release()
	}
	if budget.availableBytes != budgetBytes || budget.exceededBy != nil {
		t.Fatalf("%d bytes are available and exceededBy = %v, expected an unused budget", budget.availableBytes, budget.exceededBy)
	}
}

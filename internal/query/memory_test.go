package query

import (
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/require"
)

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

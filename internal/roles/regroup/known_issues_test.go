package regroup

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// deposedRegistry ends the term of its driver instead of committing a round.
type deposedRegistry struct {
	*testCluster
	endTerm context.CancelFunc
}

func (r deposedRegistry) CommitRound(context.Context, *catalog.Commit) (*layout.Layout, error) {
	r.endTerm()
	return nil, context.Canceled
}

// Storage without idle time never makes up for the repeated work.
func TestNewLeaderCommitsTheFinishedRoundOfItsPredecessor(t *testing.T) {
	var violation error
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.prepareRound()
		previousRound := c.Layout().Committed
		ctx, endTerm := context.WithCancel(t.Context())
		defer endTerm()
		c.term.Registry = deposedRegistry{c, endTerm}
		if _, err := c.term.startTerm(ctx).runStep(ctx); err == nil || ctx.Err() == nil {
			t.Fatalf("runStep() = %v, expected the end of the term at its commit", err)
		}
		var buildCount atomic.Int64
		for _, n := range c.nodes {
			n.interceptTasks(func(name string, _ *task, _ bool) error {
				if name == "build" {
					buildCount.Add(1)
				}
				return nil
			})
		}
		c.term.Registry = c
		c.term = c.term.startTerm(t.Context())
		if _, err := c.term.runStep(t.Context()); err != nil || c.Layout().Committed == previousRound {
			t.Fatalf("runStep() = %v after round %d, expected a commit", err, previousRound)
		}
		if c.checkAgainstModel(); buildCount.Load() > 0 {
			violation = fmt.Errorf("the new leader has started builds for rows whose runs were finished: %d events, expected 0", buildCount.Load())
		}
	})
	require.ExpectFailure(t, "a change of the controller leader discards the open rounds", violation)
}

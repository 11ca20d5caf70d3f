package query

import (
	"context"

	"github.com/torvik/tombline/internal/base/status"
)

type barrierKey struct{}

// WithOpenBarrier returns a context under which no search or count reads a row, because its view may lack link
// tombstones (I14). Every partition and shard is missing with cause.
func WithOpenBarrier(ctx context.Context, cause error) context.Context {
	return context.WithValue(ctx, barrierKey{}, status.FromError(cause))
}

// listBarrierOutcomes returns a failure for each of targets if ctx is a result of WithOpenBarrier, else nil.
func listBarrierOutcomes(ctx context.Context, targets []target) (outcomes []outcome) {
	cause, isOpen := ctx.Value(barrierKey{}).(*status.Error)
	for index := 0; isOpen && index < len(targets); index++ {
		outcomes = append(outcomes, outcome{Partition: targets[index].Partition, Shards: targets[index].Shards, Error: cause})
	}
	return outcomes
}

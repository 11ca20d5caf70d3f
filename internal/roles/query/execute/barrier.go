package execute

import (
	"context"
)

type barrierKey struct{}

// WithOpenBarrier returns a context under which no search or count reads a row, because its view may lack link
// tombstones (I14). Every partition and shard is missing with cause.
func WithOpenBarrier(ctx context.Context, cause error) context.Context {
	return context.WithValue(ctx, barrierKey{}, cause)
}

// findOpenBarrier returns the cause of WithOpenBarrier, or nil.
func findOpenBarrier(ctx context.Context) error {
	cause, _ := ctx.Value(barrierKey{}).(error)
	return cause
}

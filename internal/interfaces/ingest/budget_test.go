package ingest

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestBudgetShrinksWhileTheHeapIsNearItsLimit(t *testing.T) {
	const limitBytes = 32 << 20
	shared := &budget{limitBytes: 1000}
	small, large := &reservation{budget: shared}, &reservation{budget: shared}
	ballast := make([]byte, limitBytes)
	runtime.GC()
	previousLimit := debug.SetMemoryLimit(limitBytes)
	smallError, largeError := small.grow(100), large.grow(500)
	debug.SetMemoryLimit(previousLimit)
	runtime.KeepAlive(ballast)
	if smallError != nil || !status.Is(largeError, status.Unavailable) {
		t.Fatalf("grow() = %v and %v, expected nil for 100 bytes and Unavailable for 500", smallError, largeError)
	}
	require.NoError(t, large.grow(500))
}

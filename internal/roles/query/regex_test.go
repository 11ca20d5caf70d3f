package query

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestInterruptedMatchFailsItsScan(t *testing.T) {
	regex, err := compileRegex(strings.Repeat("[a-z]{1000}", 5) + "==")
	require.NoError(t, err)
	// The text is one large record, or a page of small ones.
	for _, textBytes := range []int{16 << 20, 1500} {
		server, text := &Server{workers: newWorkerPool(1)}, bytes.Repeat([]byte("x"), textBytes)
		ctx, cancel := context.WithCancel(t.Context())
		monitor := &regexMonitor{ctx: ctx, workers: server.workers, writer: new(frameWriter)}
		slow := &scan{server: server, program: &program{task: &task{}, monitor: monitor}, writer: monitor.writer}
		started, result := make(chan struct{}), make(chan error)
		go func() {
			result <- slow.runWorkers(ctx, 1, func() worker {
				return worker{process: func(int, *store.PageBuffer) error {
					close(started)
					for ctx.Err() == nil || !monitor.isInterrupted.Load() {
						monitor.matchText(regex, text)
					}
					return nil
				}}
			})
		}()
		<-started
		for _, other := range []*task{{TraceIDs: [][16]byte{{1}}}, {}} {
			s := &scan{server: server, program: &program{task: other}, writer: new(frameWriter)}
			require.NoError(t, s.runWorkers(t.Context(), 1, func() worker { return worker{process: func(int, *store.PageBuffer) error { return nil }} }))
		}
		if cancel(); !errors.Is(<-result, context.Canceled) {
			t.Errorf("the scan of %d bytes did not return context.Canceled", textBytes)
		}
		if pool := server.workers; len(pool.buffers) != 1 || len(pool.scanTurns) != 1 || len(pool.yieldSlots) != cap(pool.yieldSlots) {
			t.Errorf("the pool has %d buffers, %d turns and %d yield slots, expected all of them", len(pool.buffers), len(pool.scanTurns), len(pool.yieldSlots))
		}
	}
}

func TestMonitoredMatchEqualsPlainMatch(t *testing.T) {
	monitor := &regexMonitor{ctx: t.Context(), workers: newWorkerPool(1), writer: new(frameWriter)}
	rapid.Check(t, func(t *rapid.T) {
		drawText := func(name string, parts ...string) string {
			return strings.Join(rapid.SliceOfN(rapid.SampledFrom(parts), 0, 6).Draw(t, name), "")
		}
		regex, err := compileRegex(drawText("pattern", "a", "é", ".", ".*", "^", "$", `\b`, "|", "(?m)", "(?i)", `\x{fffd}`, "[^a]"))
		if err != nil {
			t.Fatal(err)
		}
		text := []byte(drawText("text", "a", "A", "é", " ", "\n", "\xff", "\xc3"))
		regex.instructionCount = maxUninterruptedWork
		if actual, expected := monitor.matchText(regex, text), regex.Match(text); actual != expected {
			t.Fatalf("matchText(%s, %q) = %t, expected %t", regex, text, actual, expected)
		}
	})
}

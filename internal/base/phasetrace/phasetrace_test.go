package phasetrace

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/status"
)

func TestInactiveRecorderAllocatesNothing(t *testing.T) {
	for _, recorder := range []*Recorder{nil, {}} {
		allocationCount := testing.AllocsPerRun(10, func() {
			recorder.Record(Span{Kind: "batch", Name: "call", StartedAt: time.Now()})
		})
		if allocationCount != 0 || !recorder.StartSpan().IsZero() {
			t.Errorf("an inactive recorder made %v allocations and started a span at %v", allocationCount, recorder.StartSpan())
		}
	}
}

// streamWhile returns the lines that recorder streams during run.
func streamWhile(t *testing.T, recorder *Recorder, run func()) []string {
	var output strings.Builder
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- recorder.Stream(ctx, 7, &output) }()
	synctest.Wait()
	run()
	cancel()
	if err := <-result; err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSuffix(output.String(), "\n"), "\n")
}

func TestStreamHasTheSpansThatStartedDuringIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := new(Recorder)
		earlierStart := recorder.StartSpan()
		lines := streamWhile(t, recorder, func() {
			startedAt := recorder.StartSpan()
			time.Sleep(1500 * time.Millisecond)
			recorder.Record(Span{Kind: "batch", Name: "call", StartedAt: earlierStart})
			recorder.Record(Span{Kind: "batch", Name: "call", Peer: 3, Key: MakePositionKey(uint32(1), uint64(5)), Value: -2, StartedAt: startedAt})
			if err := recorder.Stream(t.Context(), 7, io.Discard); !status.Is(err, status.Conflict) || !recorder.IsActive() {
				t.Errorf("a second stream returned %v, expected a conflict that leaves the first active", err)
			}
		})
		const expected = "trace.start 7 0 0 946684800000000 0\nbatch.call 3 1099511627781 -2 946684800000000 1500000"
		if actual := strings.Join(lines, "\n"); actual != expected || recorder.IsActive() {
			t.Errorf("the stream is\n%s\nexpected\n%s\nand an inactive recorder", actual, expected)
		}
	})
}

func TestFullBufferCountsDroppedSpans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := new(Recorder)
		lines := streamWhile(t, recorder, func() {
			span := Span{Name: strings.Repeat("x", maxBufferedBytes/4), StartedAt: time.Now()}
			for range 6 {
				recorder.Record(span)
			}
		})
		if len(lines) != 6 || !strings.HasPrefix(lines[5], "trace.dropped 0 0 2 ") {
			t.Errorf("the stream has %d lines and ends with %.40q, expected 6 and 2 dropped spans", len(lines), lines[len(lines)-1])
		}
	})
}

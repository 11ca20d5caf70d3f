package store

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestOnlyFreshSegmentsArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount = 40
		s := openStore(t, vfs.NewMem(), newLedger(t), Config{IsPaced: true}, Options{Spill: true})
		rows := newSource(t, workload.Config{Seed: 1})
		expectPacing := func(name string, isExpected bool, operation func()) {
			start := time.Now()
			operation()
			if delay := time.Since(start); (delay > 0) != isExpected || delay > maxPacedTime {
				t.Errorf("%s waited for %v; pacing is expected: %v", name, delay, isExpected)
			}
		}
		build := func() { appendSegments(t, s, rows, 1, batchCount) }
		newSend := func(after logpos.Offset) func() {
			return func() {
				require.NoError(t, s.Send(t.Context(), io.Discard, Range{After: after, Through: after + batchCount}, watermark.Stamp{}))
			}
		}
		time.Sleep(backlogInterval)
		expectPacing("the first build", true, build)
		expectPacing("a build that follows at once", false, build)
		expectPacing("the transfer of the older segment", false, newSend(0))
		expectPacing("the transfer of the newest segment", true, newSend(batchCount))
		s.SkipPacingThrough(2*batchCount + 1)
		expectPacing("a build that readers wait for", false, build)
		time.Sleep(backlogInterval)
		expectPacing("the build after it", true, build)
	})
}

func TestPacingEndsAtItsTimeLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, start := new(pacer), time.Now()
		for range 1000 {
			p.waitForTurn(256 << 10)
		}
		if delay := time.Since(start); delay > maxPacedTime || delay < maxPacedTime/2 {
			t.Errorf("250 MiB waited for %v, expected nearly %v", delay, maxPacedTime)
		}
	})
}

func TestBackgroundWorkYieldsOnlyAfterASlowCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager := openStore(t, vfs.NewMem(), newLedger(t), Config{}, Options{}).manager
		// All cores compute for 10 ms.
		expectDelay := func(name string, isExpected bool) {
			start := time.Now()
			platform.RunConcurrently(platform.GetCoreCount(), platform.GetCoreCount(), func(int) { manager.YieldToCommits(10 * time.Millisecond) })
			if delay := time.Since(start); (delay > 0) != isExpected || delay > backgroundCoreDivisor*10*time.Millisecond {
				t.Errorf("work %s waited for %v; a delay is expected: %v", name, delay, isExpected)
			}
		}
		expectDelay("without a slow commit", false)
		manager.RecordSlowCommit()
		expectDelay("after a slow commit", true)
		time.Sleep(slowCommitHoldTime)
		expectDelay("after slowCommitHoldTime", false)
	})
}

package store

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/derivedlink"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// ReplicateDerivedLinks commits batch at once.
func (l *recordingLinkLedger) ReplicateDerivedLinks(ctx context.Context, batch *derivedlink.ReplicatedBatch) error {
	if _, err := l.WaitForDiscovery(ctx, 0); err != nil {
		return err
	}
	if batch.IsLost {
		l.lossCount.Add(1)
	}
	traces, err := batch.ListTraces()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, trace := range traces {
		l.traces = append(l.traces, trace)
	}
	return err
}

func TestDamageToTheOnlyCopyOfDerivedLinksIsReported(t *testing.T) {
	runWithStore(t, Config{Links: &recordingLinkLedger{isUnavailable: true}}, Options{Spill: true}, func(t *testing.T, f *fixture) {
		spans, _ := f.ledger.listTraceRows(1)
		require.NoError(t, buildRows(f.Store, spans, 1, watermark.Stamp{}))
		f.ledger.erase(f.ledger.digestSubject("user.id", "rider-3"))
		waitForBackgroundWork()
		committed, disk := new(recordingLinkLedger), f.fs.CrashClone(vfs.CrashCloneCfg{})
		flipBit(t, disk, f.directory.JoinPath("derived-links-1"), 10)
		restarted := openStore(t, disk, f.ledger, Config{Links: committed}, Options{Spill: true})
		waitForBackgroundWork()
		isAcknowledged := restarted.Acknowledge(watermark.Unbounded).Covers(f.ledger.set.View().Stamp())
		if committed.lossCount.Load() != 1 || !isAcknowledged {
			t.Errorf("the ledger has %d losses and the erasure is acknowledged: %t, expected 1 and true", committed.lossCount.Load(), isAcknowledged)
		}
	})
}

// throttledLinkLedger takes as many deposits as remainingCount allows.
type throttledLinkLedger struct {
	recordingLinkLedger
	remainingCount atomic.Int64
}

func (l *throttledLinkLedger) ReplicateDerivedLinks(ctx context.Context, batch *derivedlink.ReplicatedBatch) error {
	if l.remainingCount.Load() == 0 {
		time.Sleep(time.Millisecond) // The queue closes no group meanwhile, so the rest of a build is one.
		return errors.New("the backlog is full")
	}
	l.remainingCount.Add(-1)
	return l.recordingLinkLedger.ReplicateDerivedLinks(ctx, batch)
}

func TestRefusedDepositsContinueWhereTheyStopped(t *testing.T) {
	const traceCount = 3 * derivedlink.MaxBatchLinkCount
	links := new(throttledLinkLedger)
	runWithStore(t, Config{Links: links}, Options{Spill: true}, func(t *testing.T, f *fixture) {
		spans := make([]record.Row, traceCount)
		for index := range spans {
			spans[index] = record.Row{
				Signal: record.Traces, TraceID: [16]byte{byte(index), byte(index >> 8), 1}, Time: 1,
				Position: record.Position{Offset: 1, Ordinal: uint32(index)}, Attributes: encodeAttributes("user.id", "rider-1"),
			}
			f.ledger.set.View().Matcher().SetSubjects(&spans[index])
		}
		f.ledger.erase(f.ledger.digestSubject("user.id", "rider-1"))
		require.NoError(t, buildRows(f.Store, spans, 1, watermark.Stamp{}))
		isAcknowledged := func() bool { return f.Acknowledge(watermark.Unbounded).Covers(f.ledger.set.View().Stamp()) }
		if time.Sleep(time.Second); isAcknowledged() {
			t.Fatal("the erasure is acknowledged without a deposit")
		}
		for attempt := 0; attempt < 50 && !isAcknowledged(); attempt++ {
			links.remainingCount.Store(1)
			time.Sleep(time.Second)
		}
		if depositedCount := len(links.listTraces()); depositedCount != traceCount || !isAcknowledged() {
			t.Errorf("%d links are deposited and the erasure is acknowledged: %t, expected %d and true", depositedCount, isAcknowledged(), traceCount)
		}
	})
}

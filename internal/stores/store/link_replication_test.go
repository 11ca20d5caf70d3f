package store

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/watermark"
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

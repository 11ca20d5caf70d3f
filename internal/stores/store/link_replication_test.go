package store

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/derivedlink"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// DepositDerivedLinks commits batch at once.
func (l *recordingLinkLedger) DepositDerivedLinks(ctx context.Context, batch *derivedlink.ReplicatedBatch) error {
	if _, err := l.WaitForDiscovery(ctx, 0); err != nil {
		return err
	}
	traces, err := batch.ListTraces()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, trace := range traces {
		l.traces = append(l.traces, trace)
	}
	return err
}

func TestDerivedLinksSurviveDamageWithoutControllers(t *testing.T) {
	var violation error
	runWithStore(t, Config{Links: &recordingLinkLedger{isUnavailable: true}}, Options{Spill: true}, func(t *testing.T, f *fixture) {
		spans, _ := f.ledger.listTraceRows(1)
		require.NoError(t, buildRows(f.Store, spans, 1, watermark.Stamp{}))
		f.ledger.erase(f.ledger.digestSubject("user.id", "rider-3"))
		waitForBackgroundWork()
		committed, disk := new(recordingLinkLedger), f.fs.CrashClone(vfs.CrashCloneCfg{})
		flipBit(t, disk, f.directory.JoinPath("derived-links-1"), 10)
		restarted := openStore(t, disk, f.ledger, Config{Links: committed}, Options{Spill: true})
		waitForBackgroundWork()
		if len(committed.listTraces()) == 0 && restarted.Acknowledge(watermark.Unbounded).Covers(f.ledger.set.View().Stamp()) {
			violation = errors.New("the store acknowledges the erasure, and the ledger has none of its 2 traces")
		}
	})
	require.ExpectFailure(t, "a derived link has one copy while its node reaches no controller", violation)
}

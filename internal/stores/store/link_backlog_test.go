package store

import (
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSweepWaitsForAFullBacklogOfDerivedLinks(t *testing.T) {
	config := Config{Links: &recordingLinkLedger{isUnavailable: true}, GetLinkBacklogLimit: func() int64 { return 100 }}
	runWithStore(t, config, Options{Spill: true}, func(t *testing.T, f *fixture) {
		spans, _ := f.ledger.listTraceRows(1)
		require.NoError(t, buildRows(f.Store, spans, 1, watermark.Stamp{}))
		// The two links of rider-1 fill the backlog.
		for _, rider := range []string{"rider-1", "absent", "rider-2"} {
			f.ledger.erase(f.ledger.digestSubject("user.id", rider))
			time.Sleep(time.Minute)
		}
		requireDeferred := func(s *Store) {
			t.Helper()
			if current := s.Status(); current.Scrubbed.Sequence > 2 || !errors.Is(current.Err, ErrLinkBacklogFull) {
				t.Fatalf("the store is scrubbed to %v with the error %v, expected at most sequence 2 and ErrLinkBacklogFull", current.Scrubbed, current.Err)
			}
		}
		if requireDeferred(f.Store); f.Status().Scrubbed.Sequence != 2 {
			t.Errorf("Scrubbed = %v, expected the erasure that needs no link", f.Status().Scrubbed)
		}
		restarted := openStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger, Config{Links: config.Links, GetLinkBacklogLimit: func() int64 { return 50 }}, Options{Spill: true})
		waitForBackgroundWork()
		requireDeferred(restarted)

		committed, head := new(recordingLinkLedger), f.ledger.set.View().Stamp()
		connected := openStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger, Config{Links: committed, GetLinkBacklogLimit: config.GetLinkBacklogLimit}, Options{Spill: true})
		time.Sleep(time.Minute)
		if acknowledged := connected.Acknowledge(watermark.Unbounded); !acknowledged.Covers(head) || len(committed.listTraces()) != 4 {
			t.Errorf("the store acknowledges %v with %d links, expected %v and 4", acknowledged, len(committed.listTraces()), head)
		}

		snapshot := f.Snapshot()
		defer snapshot.Release()
		require.NoError(t, f.sendEntry(t.Context(), io.Discard, snapshot.entries[0], snapshot.entries[0].offsets, head))
	})
}

func TestBackfillWaitsForSpace(t *testing.T) {
	for _, expectedError := range []error{syscall.ENOSPC, ErrLinkBacklogFull} {
		var hasSpace atomic.Bool
		config := Config{PageBytes: 2048, CanBackfill: func(int64) bool { return hasSpace.Load() || !errors.Is(expectedError, syscall.ENOSPC) }}
		config.GetLinkBacklogLimit = func() int64 {
			if hasSpace.Load() || !errors.Is(expectedError, ErrLinkBacklogFull) {
				return 0
			}
			return -1
		}
		runWithStore(t, config, Options{IsDiskLow: func() bool { return true }}, func(t *testing.T, f *fixture) {
			f.appendRareAlias("r-1")
			f.ledger.extendRules(rareAlias)
			waitForBackgroundWork()
			if written := readCounter(t, f.Store, "written_bytes_total", operationBackfill); written > 0 || !errors.Is(f.Status().Err, expectedError) {
				t.Fatalf("the backfill has written %.0f bytes with the error %v, expected none and %v", written, f.Status().Err, expectedError)
			}
			hasSpace.Store(true)
			f.ledger.erase(f.ledger.digestSubject("user.id", "r-1"))
			waitForBackgroundWork()
			f.requireScrubbed()
		})
	}
}

func TestBuildLeavesRemovalsToTheSweepWhileDerivedLinksAreLimited(t *testing.T) {
	var limitBytes atomic.Int64
	limitBytes.Store(-1)
	committed := new(recordingLinkLedger)
	runWithStore(t, Config{Links: committed, GetLinkBacklogLimit: limitBytes.Load}, Options{Spill: true}, func(t *testing.T, f *fixture) {
		spans, _ := f.ledger.listTraceRows(1)
		f.ledger.erase(f.ledger.digestSubject("user.id", "rider-1"))
		requireState := func(sequence logpos.Sequence, spanCount, linkCount int) {
			t.Helper()
			time.Sleep(time.Minute)
			storedCount, _ := f.countStoredRows(f.set.directory.Path)
			if acknowledged := f.Acknowledge(watermark.Unbounded); acknowledged.Sequence != sequence || storedCount != spanCount || len(committed.listTraces()) != linkCount {
				t.Fatalf("the store acknowledges %v with %d spans and %d links, expected sequence %d, %d and %d", acknowledged, storedCount, len(committed.listTraces()), sequence, spanCount, linkCount)
			}
		}
		require.NoError(t, buildRows(f.Store, spans, 1, watermark.Stamp{}))
		requireState(0, len(spans), 0)
		limitBytes.Store(1 << 20)
		requireState(1, len(spans)-2, 2)

		// The store has acknowledged the erasure, so its rows must not reach the disk (I7).
		limitBytes.Store(-1)
		spans, _ = f.ledger.listTraceRows(2)
		require.NoError(t, buildRows(f.Store, spans, 2, watermark.Stamp{}))
		if storedCount, _ := f.countStoredRows(f.set.directory.Path); storedCount != 2*(len(spans)-2) {
			t.Errorf("the store has %d spans, expected %d", storedCount, 2*(len(spans)-2))
		}
	})
}

func TestTransferKeepsTheLimitOfDerivedLinks(t *testing.T) {
	var violation error
	var limitBytes atomic.Int64
	limitBytes.Store(-1)
	config := Config{Links: &recordingLinkLedger{isUnavailable: true}, GetLinkBacklogLimit: limitBytes.Load}
	runWithStore(t, config, Options{Spill: true}, func(t *testing.T, f *fixture) {
		spans, _ := f.ledger.listTraceRows(1)
		require.NoError(t, buildRows(f.Store, spans, 1, watermark.Stamp{}))
		f.ledger.erase(f.ledger.digestSubject("user.id", "rider-1"))
		time.Sleep(time.Minute)
		snapshot := f.Snapshot()
		defer snapshot.Release()
		require.NoError(t, f.sendEntry(t.Context(), io.Discard, snapshot.entries[0], snapshot.entries[0].offsets, f.ledger.set.View().Stamp()))
		limitBytes.Store(0)
		violation = f.set.manager.linkBacklog.CheckSpace()
	})
	require.ExpectFailure(t, "a transfer to a storage node that has restarted derives links beyond the limit", violation)
}

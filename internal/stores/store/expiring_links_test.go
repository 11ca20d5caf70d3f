package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// countingExpiryLedger is a derivedlink.Ledger and an ExpiryLookup for which about one trace in 256 is stored.
type countingExpiryLedger struct {
	recordingLinkLedger
	// lookupDelay is the duration of SelectStoredTraces, which fails while isLookupDown is set. So does MayExpireOutdatedRecords with isHistoryDown.
	lookupDelay                                  time.Duration
	isLookupDown, isHistoryDown, isBeyondHorizon atomic.Bool
	// storedCount is the number of stored traces that runAfterAliasedExpiry has created.
	storedCount                                   int64
	lookedUpCount, retainedCount, replicatedCount atomic.Int64
}

var errLookupDown = errors.New("a partition has no leader")

func isStoredTrace(trace record.TraceDigest) bool { return trace[15] == 0 }

func (l *countingExpiryLedger) MayExpireOutdatedRecords(context.Context) (bool, error) {
	if l.isHistoryDown.Load() {
		return false, errLookupDown
	}
	return true, nil
}

func (l *countingExpiryLedger) MayLinkStoredRecords(time.Duration) bool {
	return !l.isBeyondHorizon.Load()
}

func (l *countingExpiryLedger) SelectStoredTraces(ctx context.Context, traces []record.TraceDigest, _ record.Position) ([]record.TraceDigest, error) {
	if l.isLookupDown.Load() || platform.Sleep(ctx, l.lookupDelay) != nil {
		return nil, errLookupDown
	}
	l.lookedUpCount.Add(int64(len(traces)))
	return slices.DeleteFunc(slices.Clone(traces), func(trace record.TraceDigest) bool { return !isStoredTrace(trace) }), nil
}

func (l *countingExpiryLedger) ReplicateDerivedLinks(ctx context.Context, batch *ReplicatedLinkBatch) error {
	if !batch.IsLost {
		l.replicatedCount.Add(1)
	}
	return l.recordingLinkLedger.ReplicateDerivedLinks(ctx, batch)
}

// requireAllLinks fails unless the records of f have expired, and l has exactly the links of the stored traces.
func (l *countingExpiryLedger) requireAllLinks(t *testing.T, f *fixture) {
	t.Helper()
	spanCount, _ := f.countStoredRows(storeDirectory)
	if spanCount != 0 || l.storedCount == 0 || l.retainedCount.Load() != l.storedCount || l.lossCount.Load()+l.replicatedCount.Load() != 0 {
		t.Errorf("%d spans are stored, %d traces retained, %d losses reported and %d batches replicated, expected 0, %d, 0 and 0",
			spanCount, l.retainedCount.Load(), l.lossCount.Load(), l.replicatedCount.Load(), l.storedCount)
	}
}

func (l *countingExpiryLedger) RetainLinks(_ context.Context, rows []record.Row, _ logpos.Sequence) error {
	l.retainedCount.Add(int64(len(rows)))
	return nil
}

const (
	testExpiryDelay = 5 * time.Minute
	// smallTraceCount traces include a stored one.
	smallTraceCount = 2000
)

// runAfterAliasedExpiry calls check a minute after the retention of traceCount traces that precede their alias, and of others with link rows.
func runAfterAliasedExpiry(t *testing.T, counter *countingExpiryLedger, traceCount int, check func(*testing.T, *fixture)) {
	config := Config{Links: counter, ExpiryLookup: counter, MaxExpiryDelay: settings.Fixed(testExpiryDelay), LinkHorizon: settings.Fixed(time.Hour)}
	runWithStore(t, config, Options{Retention: settings.Fixed(time.Hour), GetExpiryTime: time.Now}, func(t *testing.T, f *fixture) {
		rows, linkRows := f.ledger.listTraceRows(1)
		rows = slices.DeleteFunc(rows, func(row record.Row) bool { return len(row.Resource) > 0 }) // Their subject has no link row.
		for number := range traceCount {
			span := record.Row{
				Signal: record.Traces, TraceID: [16]byte{0xff, 0xff}, Time: 1, Position: record.Position{Offset: 1},
				Attributes: encodeAttributes("holder", fmt.Sprint("aliased-", number)),
			}
			binary.BigEndian.PutUint32(span.TraceID[2:], uint32(number))
			if rows = append(rows, span); isStoredTrace(f.ledger.set.View().Digester().DigestTrace(&span.TraceID)) {
				counter.storedCount++
			}
		}
		require.NoError(t, buildRows(f.Store, append(rows, linkRows...), 1, watermark.Stamp{}))
		f.ledger.extendRules(subject.KeyRule{Key: "user.id", Aliases: []string{"holder"}})
		time.Sleep(time.Hour + time.Minute)
		check(t, f)
	})
}

func newLedgerInOutage() *countingExpiryLedger {
	counter := new(countingExpiryLedger)
	counter.isLookupDown.Store(true)
	return counter
}

func TestExpiryRetainsOnlyMissingLinksOfStoredTraces(t *testing.T) {
	const traceCount = maxExpiringTraceCount + 10
	counter := &countingExpiryLedger{}
	runAfterAliasedExpiry(t, counter, traceCount, func(t *testing.T, f *fixture) {
		if counter.requireAllLinks(t, f); counter.lookedUpCount.Load() != traceCount+counter.storedCount {
			t.Errorf("%d traces are looked up, expected %d, and the %d stored ones again", counter.lookedUpCount.Load(), traceCount, counter.storedCount)
		}
	})
}

func TestFailedLookupDelaysExpiryByAtMostMaxExpiryDelay(t *testing.T) {
	runAfterAliasedExpiry(t, newLedgerInOutage(), 1, func(t *testing.T, f *fixture) {
		earlierCount, _ := f.countStoredRows(storeDirectory)
		time.Sleep(testExpiryDelay - time.Minute)
		if spanCount, _ := f.countStoredRows(storeDirectory); earlierCount == 0 || spanCount != 0 {
			t.Errorf("%d spans are stored during MaxExpiryDelay and %d after it, expected some and 0", earlierCount, spanCount)
		}
	})
}

func TestExpirySkipsRecordsWhoseLinkedRecordsHaveExpired(t *testing.T) {
	counter := &countingExpiryLedger{}
	counter.isBeyondHorizon.Store(true)
	runAfterAliasedExpiry(t, counter, 1, func(t *testing.T, f *fixture) {
		if spanCount, _ := f.countStoredRows(storeDirectory); spanCount != 0 || counter.lookedUpCount.Load() != 0 {
			t.Errorf("%d spans are stored and %d traces looked up, expected 0 and 0", spanCount, counter.lookedUpCount.Load())
		}
	})
}

func TestExpiryKeepsLinksDuringALongOutage(t *testing.T) {
	for _, isHistoryDown := range []bool{false, true} {
		counter := newLedgerInOutage()
		counter.isHistoryDown.Store(isHistoryDown)
		runAfterAliasedExpiry(t, counter, smallTraceCount, func(t *testing.T, f *fixture) {
			time.Sleep(2 * testExpiryDelay)
			counter.isLookupDown.Store(false)
			time.Sleep(time.Minute)
			counter.requireAllLinks(t, f)
		})
	}
}

// The lookups take three times MaxExpiryDelay.
func TestExpiryKeepsLinksAboveTheBudget(t *testing.T) {
	counter := &countingExpiryLedger{lookupDelay: testExpiryDelay}
	runAfterAliasedExpiry(t, counter, 2*maxExpiringTraceCount+10, func(t *testing.T, f *fixture) {
		time.Sleep(testExpiryDelay - time.Minute)
		if spanCount, _ := f.countStoredRows(storeDirectory); spanCount != 0 {
			t.Errorf("%d spans are stored after MaxExpiryDelay, expected 0", spanCount)
		}
		time.Sleep(3 * testExpiryDelay)
		counter.requireAllLinks(t, f)
	})
}

func TestBacklogOfExpiredLinksEndsWithTheirLinkedRecords(t *testing.T) {
	counter := newLedgerInOutage()
	runAfterAliasedExpiry(t, counter, smallTraceCount, func(t *testing.T, f *fixture) {
		time.Sleep(testExpiryDelay)
		f.ledger.erase(f.ledger.digestSubject("user.id", "absent"))
		counter.isBeyondHorizon.Store(true)
		time.Sleep(time.Minute)
		if isAcknowledged := f.Acknowledge(watermark.Unbounded).Covers(f.ledger.set.View().Stamp()); !isAcknowledged || counter.retainedCount.Load() != 0 {
			t.Errorf("the erasure is acknowledged: %t, and %d traces are retained, expected true and 0", isAcknowledged, counter.retainedCount.Load())
		}
	})
}

func TestExpiredLinksLimitTheWatermarkAndSurviveAPowerLoss(t *testing.T) {
	counter := newLedgerInOutage()
	runAfterAliasedExpiry(t, counter, smallTraceCount, func(t *testing.T, f *fixture) {
		time.Sleep(testExpiryDelay)
		available := &countingExpiryLedger{storedCount: counter.storedCount}
		f.requireAcknowledgementAfterRestart(Config{Links: available, ExpiryLookup: available})
		available.requireAllLinks(t, f)
	})
}

// requireAcknowledgementAfterRestart fails unless only a copy of the store, which runs with config after a power loss, acknowledges a new erasure.
func (f *fixture) requireAcknowledgementAfterRestart(config Config) {
	f.ledger.erase(f.ledger.digestSubject("user.id", "absent"))
	waitForBackgroundWork()
	erased := f.ledger.set.View().Stamp()
	if f.Acknowledge(watermark.Unbounded).Covers(erased) {
		f.t.Error("the store acknowledges an erasure before the ledger has its queue")
	}
	restarted := openStore(f.t, f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger, config, Options{})
	if waitForBackgroundWork(); !restarted.Acknowledge(watermark.Unbounded).Covers(erased) {
		f.t.Error("the restarted store does not acknowledge the erasure")
	}
}

func TestExpiryWithoutSpaceForItsLinksReportsALinkLoss(t *testing.T) {
	counter := newLedgerInOutage()
	runAfterAliasedExpiry(t, counter, maxExpiringTraceCount+10, func(t *testing.T, f *fixture) {
		var hasFailed atomic.Bool
		f.interceptWrites(func(operation errorfs.Op) error {
			if strings.Contains(operation.Path, "derived-links") && !hasFailed.Swap(true) {
				return syscall.ENOSPC
			}
			return nil
		})
		time.Sleep(testExpiryDelay)
		if spanCount, _ := f.countStoredRows(storeDirectory); spanCount != 0 || counter.lossCount.Load() == 0 {
			t.Errorf("%d spans are stored and %d losses reported, expected no span and a loss", spanCount, counter.lossCount.Load())
		}
	})
}

func TestUnreportedLinkLossLimitsTheWatermarkAndSurvivesAPowerLoss(t *testing.T) {
	counter := new(countingExpiryLedger)
	counter.isUnavailable = true
	runAfterAliasedExpiry(t, counter, 0, func(t *testing.T, f *fixture) {
		f.derivedLinks.AddLoss()
		require.NoError(t, f.StoreDerivedLinks())
		available := new(recordingLinkLedger)
		if f.requireAcknowledgementAfterRestart(Config{Links: available}); available.lossCount.Load() != 1 {
			t.Errorf("the ledger has %d losses, expected 1", available.lossCount.Load())
		}
	})
}

package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// countingExpiryLedger is a derivedlink.Ledger and an ExpiryLookup for which only the first trace of each call is stored.
type countingExpiryLedger struct {
	recordingLinkLedger
	lookupError     error
	isBeyondHorizon bool
	// hasNoBudget fails ReserveTraces, and historyError MayExpireOutdatedRecords.
	hasNoBudget                  bool
	historyError                 error
	lookedUpCount, retainedCount atomic.Int64
}

func (l *countingExpiryLedger) MayExpireOutdatedRecords(context.Context) (bool, error) {
	return l.historyError == nil, l.historyError
}

func (l *countingExpiryLedger) ReserveTraces(int) bool { return !l.hasNoBudget }

func (l *countingExpiryLedger) MayLinkStoredRecords(time.Duration) bool { return !l.isBeyondHorizon }

func (l *countingExpiryLedger) SelectStoredTraces(_ context.Context, traces []record.TraceDigest, _ record.Position) ([]record.TraceDigest, error) {
	l.lookedUpCount.Add(int64(len(traces)))
	return traces[:1], l.lookupError
}

func (l *countingExpiryLedger) RetainLinks(_ context.Context, rows []record.Row, _ logpos.Sequence) error {
	l.retainedCount.Add(int64(len(rows)))
	return nil
}

const testExpiryDelay = 5 * time.Minute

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
			rows = append(rows, span)
		}
		require.NoError(t, buildRows(f.Store, append(rows, linkRows...), 1, watermark.Stamp{}))
		f.ledger.extendRules(subject.KeyRule{Key: "user.id", Aliases: []string{"holder"}})
		time.Sleep(time.Hour + time.Minute)
		check(t, f)
	})
}

func TestExpiryRetainsOnlyMissingLinksOfStoredTraces(t *testing.T) {
	const traceCount = maxExpiringTraceCount + 10
	counter := &countingExpiryLedger{}
	runAfterAliasedExpiry(t, counter, traceCount, func(t *testing.T, f *fixture) {
		if spanCount, _ := f.countStoredRows(storeDirectory); spanCount != 0 || counter.lookedUpCount.Load() != traceCount || counter.retainedCount.Load() != 2 {
			t.Errorf("%d spans are stored, %d traces looked up and %d retained, expected 0, %d and 2",
				spanCount, counter.lookedUpCount.Load(), counter.retainedCount.Load(), traceCount)
		}
	})
}

func TestFailedLookupDelaysExpiryByAtMostMaxExpiryDelay(t *testing.T) {
	runAfterAliasedExpiry(t, &countingExpiryLedger{lookupError: errors.New("a partition has no leader")}, 1, func(t *testing.T, f *fixture) {
		earlierCount, _ := f.countStoredRows(storeDirectory)
		time.Sleep(testExpiryDelay)
		if spanCount, _ := f.countStoredRows(storeDirectory); earlierCount == 0 || spanCount != 0 {
			t.Errorf("%d spans are stored during MaxExpiryDelay and %d after it, expected some and 0", earlierCount, spanCount)
		}
	})
}

func TestExpirySkipsRecordsWhoseLinkedRecordsHaveExpired(t *testing.T) {
	counter := &countingExpiryLedger{isBeyondHorizon: true}
	runAfterAliasedExpiry(t, counter, 1, func(t *testing.T, f *fixture) {
		if spanCount, _ := f.countStoredRows(storeDirectory); spanCount != 0 || counter.lookedUpCount.Load() != 0 {
			t.Errorf("%d spans are stored and %d traces looked up, expected 0 and 0", spanCount, counter.lookedUpCount.Load())
		}
	})
}

func TestExceededBudgetDoesNotDelayExpiry(t *testing.T) {
	runAfterAliasedExpiry(t, &countingExpiryLedger{lookupError: ErrExpiryBudgetExceeded}, 1, func(t *testing.T, f *fixture) {
		if spanCount, _ := f.countStoredRows(storeDirectory); spanCount != 0 {
			t.Errorf("%d spans are stored, expected 0", spanCount)
		}
	})
}

func TestExpiryKeepsLinksDuringALongOutage(t *testing.T) {
	const traceCount = 3
	outage := errors.New("the controllers have no quorum")
	for _, counter := range []*countingExpiryLedger{{lookupError: outage}, {lookupError: outage, historyError: outage}} {
		runAfterAliasedExpiry(t, counter, traceCount, func(t *testing.T, f *fixture) {
			time.Sleep(testExpiryDelay)
			if spanCount, _ := f.countStoredRows(storeDirectory); spanCount != 0 || counter.retainedCount.Load() != traceCount || counter.lossCount.Load() != 0 {
				t.Errorf("%d spans are stored, %d traces retained and %d losses reported, expected 0, %d and 0", spanCount, counter.retainedCount.Load(), counter.lossCount.Load(), traceCount)
			}
		})
	}
}

func TestExpiryKeepsLinksAboveTheBudget(t *testing.T) {
	counter := &countingExpiryLedger{lookupError: ErrExpiryBudgetExceeded, hasNoBudget: true}
	runAfterAliasedExpiry(t, counter, 1, func(*testing.T, *fixture) { time.Sleep(testExpiryDelay) })
	var violation error
	if counter.retainedCount.Load() == 0 {
		violation = errors.New("0 traces are retained, expected 1")
	}
	require.ExpectFailure(t, "links from before an alias are lost if they expire above the lookup budget", violation)
}

func TestExpiryWithoutALookupReportsALinkLoss(t *testing.T) {
	for _, lookupError := range []error{nil, errors.New("a partition has no leader"), ErrExpiryBudgetExceeded} {
		counter := &countingExpiryLedger{lookupError: lookupError, hasNoBudget: true}
		runAfterAliasedExpiry(t, counter, 1, func(t *testing.T, f *fixture) {
			time.Sleep(testExpiryDelay)
			if spanCount, _ := f.countStoredRows(storeDirectory); spanCount != 0 || (counter.lossCount.Load() > 0) != (lookupError != nil) {
				t.Errorf("%d spans are stored and %d losses reported after the lookup error %v, expected no span and a loss only after an error",
					spanCount, counter.lossCount.Load(), lookupError)
			}
		})
	}
}

func TestUnreportedLinkLossLimitsTheWatermarkAndSurvivesAPowerLoss(t *testing.T) {
	counter := &countingExpiryLedger{lookupError: ErrExpiryBudgetExceeded}
	counter.isUnavailable = true
	runAfterAliasedExpiry(t, counter, 1, func(t *testing.T, f *fixture) {
		f.ledger.erase(f.ledger.digestSubject("user.id", "aliased-0"))
		waitForBackgroundWork()
		erased := f.ledger.set.View().Stamp()
		if f.Acknowledge(watermark.Unbounded).Covers(erased) {
			t.Error("the store acknowledges an erasure before the ledger has the loss")
		}
		available := new(recordingLinkLedger)
		restarted := openStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger, Config{Links: available}, Options{})
		waitForBackgroundWork()
		if isAcknowledged := restarted.Acknowledge(watermark.Unbounded).Covers(erased); available.lossCount.Load() != 1 || !isAcknowledged {
			t.Errorf("the ledger has %d losses and the erasure is acknowledged: %t, expected 1 and true", available.lossCount.Load(), isAcknowledged)
		}
	})
}

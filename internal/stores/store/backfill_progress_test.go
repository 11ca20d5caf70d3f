package store

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/subject"
)

func TestMeasureBackfillCountsScannedAndRemainingBytes(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		requireProgress := func(expected cluster.BackfillProgress) {
			t.Helper()
			if actual := f.manager.MeasureBackfill(); actual != expected {
				t.Fatalf("MeasureBackfill() = %+v, expected %+v", actual, expected)
			}
		}
		f.appendModelSegments(1, 500)
		requireProgress(cluster.BackfillProgress{})
		firstBytes, resume := f.Status().StoredBytes, f.pauseBackfill()
		f.ledger.extendRules(rareAlias)
		requireProgress(cluster.BackfillProgress{RemainingBytes: firstBytes})
		time.Sleep(time.Second)
		requireProgress(cluster.BackfillProgress{RemainingBytes: firstBytes, Duration: time.Second})

		// The first segment has the oldest rules, so it is a batch of its own.
		f.appendModelSegments(1, 500)
		secondBytes := f.Status().StoredBytes - firstBytes
		f.ledger.extendRules(subject.KeyRule{Key: "trip.id"})
		requireProgress(cluster.BackfillProgress{RemainingBytes: firstBytes + secondBytes, Duration: time.Second})
		if err := f.backfiller.backfillBatch(t.Context()); err != nil {
			t.Fatal(err)
		}
		if actual := f.manager.MeasureBackfill(); actual.ScannedBytes != firstBytes || actual.RemainingBytes != secondBytes {
			t.Fatalf("MeasureBackfill() = %+v, expected %d scanned and %d remaining bytes", actual, firstBytes, secondBytes)
		}
		resume()
		waitForBackgroundWork()
		requireProgress(cluster.BackfillProgress{})

		// The next backfill counts from 0.
		defer f.pauseBackfill()()
		f.ledger.extendRules(subject.KeyRule{Key: "order.id"})
		if actual := f.manager.MeasureBackfill(); actual.ScannedBytes != 0 || actual.RemainingBytes == 0 || actual.Duration != 0 {
			t.Fatalf("MeasureBackfill() = %+v, expected only remaining bytes", actual)
		}
	})
}

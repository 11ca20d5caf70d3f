package workload

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/records/record"
)

func TestErasedSendersNameTheRequestedFractionOfRecords(t *testing.T) {
	const fraction = 0.01
	for name, config := range map[string]Config{
		"root only":  {Seed: 1, Traits: RealisticTraits},
		"most spans": {Seed: 2},
		"phones":     {Seed: 3, Phones: true, BatchSize: 10},
		"few riders": {Seed: 4, RiderCount: 1000, Traits: RealisticTraits},
	} {
		w := New(config)
		senders, err := w.SelectErasedSenders(fraction)
		if err != nil {
			t.Fatal(err)
		}
		var batch Batch
		var recordCount, namedCount float64
		for generator := w.NewGenerator(0); recordCount < 500_000; {
			if generator.Next(&batch, time.Unix(1_800_000_000, 0)); batch.Signal == record.Metrics {
				continue
			}
			for _, rider := range batch.Riders {
				recordCount++
				if _, isErased := slices.BinarySearch(senders, rider); isErased {
					namedCount++
				}
			}
		}
		if actual := namedCount / recordCount; math.Abs(actual/fraction-1) > 0.2 {
			t.Errorf("%s: %d erased senders are named by %.4f of the records, expected about %v", name, len(senders), actual, fraction)
		}
	}
}

func TestErasedFractionOutsideTheWorkloadIsRefused(t *testing.T) {
	w := New(Config{Traits: RealisticTraits})
	for _, fraction := range []float64{-0.1, 0.5, math.NaN()} {
		if _, err := w.SelectErasedSenders(fraction); err == nil {
			t.Errorf("fraction %v was accepted, expected an error", fraction)
		}
	}
	if senders, err := w.SelectErasedSenders(0); len(senders) != 0 || err != nil {
		t.Errorf("fraction 0 selected %d riders (%v), expected none", len(senders), err)
	}
}

package projection

import (
	"math"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance*expected {
		t.Errorf("%s is %.4g, expected %.4g", name, actual, expected)
	}
}

func TestFitRecoversCosts(t *testing.T) {
	expected := Costs{PerErasure: 0.02, PerFile: 0.003, PerRow: 1e-6, PerRoot: 1e-4, PerTrace: 5e-5}
	var samples []Sample
	for _, work := range []Work{{}, {2, 200, 20, 0}, {2, 80_000, 400, 0}, {4, 800, 40, 20}, {4, 20_000, 200, 2500}, {2, 5000, 100, 0}} {
		samples = append(samples, Sample{work, expected.Evaluate(work)})
	}
	actual := FitCosts(samples)
	for _, work := range []Work{{}, {FileCount: 1e3}, {RowCount: 1e6}, {RootSum: 1e4}, {TraceCount: 1e4}} {
		requireNear(t, "the cost", actual.Evaluate(work), expected.Evaluate(work), 0.001)
	}
}

// The rows and the windows of each rider are counted in generated batches.
func TestWorkMatchesGeneratedRiders(t *testing.T) {
	const riderCount, hourCount, hourBatchCount, batchSize = 216, 8, 1500, 200
	for _, model := range []workload.RiderModel{workload.Scattered, workload.Rides} {
		w := workload.New(workload.Config{
			Seed: 1, RiderModel: model, RiderCount: riderCount, SampleFactor: workload.DefaultRiderCount / riderCount, BatchSize: batchSize,
			Traits: workload.Traits{NamesRootOnly: true},
		})
		generator, tally := w.NewGenerator(0), workload.NewTally(func(workload.Rider) bool { return true })
		isPresent := map[[2]int]bool{}
		var batch workload.Batch
		for index := range hourCount * hourBatchCount {
			generator.Next(&batch, time.Unix(1_800_000_000, 0).Add(time.Duration(index)*time.Hour/hourBatchCount))
			tally.AddBatch(&batch)
			for _, rider := range batch.Riders {
				isPresent[[2]int{index / hourBatchCount, int(rider)}] = true
			}
		}
		store := Store{Workload: w, RecordCount: hourBatchCount * batchSize / RowsPerRecord, WindowCount: hourCount, RowShardCount: 1, LinkShardCount: 1}
		mean, isErased := store.CountMeanWork(), func(workload.Rider) bool { return true }
		rowCount := tally.CountErased(record.Traces, isErased) + tally.CountErased(record.Logs, isErased)
		requireNear(t, string(model)+": the row count", mean.RowCount*riderCount/CopyCount, float64(rowCount), 0.03)
		// Each hour also has workload.NoRider.
		requireNear(t, string(model)+": the file count", mean.FileCount*riderCount/CopyCount, float64(len(isPresent)-hourCount), 0.25)
	}
}

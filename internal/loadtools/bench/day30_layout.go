package bench

import (
	"context"
	"fmt"

	"github.com/torvik/tombline/internal/loadtools/projection"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

// compareLayout prints the cost of the load, of erasing a stratified sample of the riders, and the model's counts.
func (s *storeRun) compareLayout(ctx context.Context) error {
	loaded, err := s.readUsage()
	if err != nil {
		return err
	}
	if err := s.eraseRiders(ctx, s.pickAbsentRider()); err != nil {
		return err
	}
	const absentCount, riderCount = 4, 20
	var batches [][]workload.Rider
	for index := range absentCount {
		batches = append(batches, []workload.Rider{s.pickAbsentRider() + workload.Rider(index)})
	}
	for index := range riderCount {
		batches = append(batches, []workload.Rider{workload.Rider((2*index + 1) * s.history.workload.Config().RiderCount / (2 * riderCount))})
	}
	results, err := s.measureErasures(ctx, batches...)
	if err != nil {
		return err
	}
	getMean := func(getValue func(erasureResult) float64) float64 {
		return computeMean(results[absentCount:], getValue) - computeMean(results[:absentCount], getValue)
	}
	fmt.Printf("%s: load %.2f µs a row; erasure %.0f ms, %.0f rows, %.1f files (model %.1f), %.1f MB; full store %.0f files\n", s.column.variant,
		1e6*loaded.cpuSeconds/float64(s.history.rowCount), 1e3*getMean(getStorageCPUSeconds),
		getMean(func(e erasureResult) float64 { return e.measured.RowCount }), getMean(func(e erasureResult) float64 { return e.measured.FileCount }),
		getMean(func(e erasureResult) float64 { return e.predicted.FileCount }), getMean(func(e erasureResult) float64 { return e.writtenBytes })/1e6,
		projection.NewFullStore(s.column.newWorkloadConfig(), true).CountMeanWork().FileCount)
	return nil
}

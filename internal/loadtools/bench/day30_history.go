package bench

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"time"

	"github.com/torvik/tombline/internal/loadtools/projection"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	historyBatchSize = 200
	// A root span is late by up to maxLateRootDelay, so lateWindowFraction of those miss the round of their trace.
	maxLateRootDelay   = 3 * time.Hour
	lateWindowFraction = 5.0 / 6
)

// history is hours of the traffic of a sample of the riders, each at its full rate. It can be generated again.
type history struct {
	workload  *workload.Workload
	start     time.Time
	hourCount int
	// rowCount is the mean number of records and points of an hour.
	rowCount int
}

func newHistory(config workload.Config, riderCount, hourCount int) *history {
	config.RiderCount, config.SampleFactor, config.BatchSize = riderCount, workload.DefaultRiderCount/riderCount, historyBatchSize
	config.MaxLateRootDelay = min(maxLateRootDelay, time.Duration(hourCount)*time.Hour/4)
	rowCount := int(projection.RecordsPerSecond*3600*projection.RowsPerRecord) / config.SampleFactor
	// Each hour takes at least two steps of the generator.
	for 2*config.CountSimulatedRecords() > rowCount {
		config.BatchSize /= 2
	}
	// The event times have no gaps, as at the full rate.
	config.TimeSpread = time.Hour / time.Duration(rowCount) * time.Duration(config.CountSimulatedRecords())
	return &history{workload.New(config), time.Now().Truncate(time.Hour).Add(-time.Duration(hourCount) * time.Hour), hourCount, rowCount}
}

func (h *history) getSampleFactor() float64 { return float64(h.workload.Config().SampleFactor) }

func (h *history) getHourStart(hour int) time.Time {
	return h.start.Add(time.Duration(hour) * time.Hour)
}

// generate calls visit with each batch, which it reuses, and finishHour after each hour. No trace spans two hours.
func (h *history) generate(ctx context.Context, visit func(hour int, batch *workload.Batch) error, finishHour func(hour int) error) (err error) {
	generator, generatedCount := h.workload.NewGenerator(0), 0
	var batch workload.Batch
	for hour := 0; hour < h.hourCount && err == nil; hour++ {
		for end := (hour + 1) * h.rowCount; err == nil; generatedCount += len(batch.Riders) {
			if generatedCount < end {
				generator.Next(&batch, h.start.Add(time.Duration(float64(generatedCount)/float64(h.rowCount)*float64(time.Hour))))
			} else if !generator.NextPending(&batch) {
				break
			}
			err = cmp.Or(visit(hour, &batch), ctx.Err())
		}
		if err == nil {
			err = finishHour(hour)
		}
	}
	return err
}

// The names of the time ranges of the searches.
const (
	lastHour     = "last hour"
	olderHour    = "older hour"
	olderQuarter = "older 15 minutes"
	// emptyQuarter precedes the history. Only wrong clocks put it within the times of a file.
	emptyQuarter = "empty 15 minutes"
)

// rangeOracle holds the spans of one time range by service.
type rangeOracle struct {
	start, end               time.Time
	services, failedServices matchTable
}

// historyOracle holds the expected answers, computed from the generated batches alone.
type historyOracle struct {
	// traces has a sample of the traces. Both tables hold spans.
	traces, riders matchTable
	ranges         map[string]*rangeOracle
	counts         map[record.Signal]int64
	tally          *workload.Tally
}

// computeOracle returns the oracle of a store that retains the hours from firstHour on.
func (h *history) computeOracle(ctx context.Context, firstHour int) (*historyOracle, error) {
	newRange := func(start time.Time, length time.Duration) *rangeOracle {
		return &rangeOracle{start, start.Add(length), matchTable{}, matchTable{}}
	}
	const quarter = 15 * time.Minute
	older := h.getHourStart((firstHour + h.hourCount - 1) / 2)
	o := &historyOracle{
		traces: matchTable{}, riders: matchTable{}, counts: map[record.Signal]int64{}, tally: workload.NewTally(func(workload.Rider) bool { return true }),
		ranges: map[string]*rangeOracle{
			lastHour: newRange(h.getHourStart(h.hourCount-1), time.Hour), olderHour: newRange(older, time.Hour),
			olderQuarter: newRange(older.Add(quarter), quarter), emptyQuarter: newRange(h.start.Add(-24*time.Hour), quarter),
		},
	}
	// There is a trace for every ten records.
	traceStride := uint32(max((h.hourCount-firstHour)*h.rowCount/10/sampleSize, 1))
	var parsed record.Batch
	return o, h.generate(ctx, func(hour int, batch *workload.Batch) error {
		if hour < firstHour {
			// An expired span still links the retained records of its trace. The points are not checked.
			batch.Signal = record.Metrics
		}
		o.tally.AddBatch(batch)
		if o.counts[batch.Signal] += int64(len(batch.Riders)); batch.Signal != record.Traces {
			return nil
		}
		parsed.Reset()
		_, err := otlp.Parse(&parsed, batch.Signal, batch.Body)
		for index := range parsed.Rows {
			o.addSpan(&parsed.Rows[index], traceStride)
		}
		return err
	}, func(int) error { return nil })
}

func (o *historyOracle) addSpan(row *record.Row, traceStride uint32) {
	if value, isNamed := record.FindAttribute(row.Attributes, workload.RiderKey); isNamed {
		o.riders.add(value.Bytes(), row.Time, true)
	}
	if binary.BigEndian.Uint32(row.TraceID[:])%traceStride == 0 {
		o.traces.add(hex.AppendEncode(nil, row.TraceID[:]), row.Time, true)
	}
	for _, expected := range o.ranges {
		if eventTime := int64(row.Time); eventTime >= expected.start.UnixNano() && eventTime < expected.end.UnixNano() {
			service := record.ServiceName(row.Resource)
			if expected.services.add(service, row.Time, true); row.Status == statusCodeError {
				expected.failedServices.add(service, row.Time, true)
			}
		}
	}
}

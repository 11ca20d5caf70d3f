package workload

const (
	// MeanTraceSpanCount is the mean number of spans that simulateTrace appends.
	MeanTraceSpanCount = 7.77
	// riderTraceFraction of the traces that are not shared belong to a rider.
	riderTraceFraction  = 0.75
	meanBurstTraceCount = 1 + (maxBurstTraceCount-1)/4.0
	meanSharedSpanCount = minSharedSpanCount + (minSharedSpanCount-1)/2.0
	// untracedLogFraction of the log records have no trace ID.
	untracedLogFraction = 0.1
)

// Activity is what the generators send of one rider in an hour, on average.
type Activity struct {
	// TraceCount counts the traces whose root span names the rider, and SharedTraceCount the shared ones that do.
	TraceCount, SharedTraceCount float64
	// RecordCount counts the records that name the rider or are linked to it, and NamedRecordCount the former.
	RecordCount, NamedRecordCount float64
	// The traces fall into SessionCount bursts or rides, each of SessionHours.
	SessionCount, SessionHours float64
}

// DescribeActivity returns the activity of rider among recordCount spans and log records an hour.
// It requires Traits.NamesRootOnly.
func (w *Workload) DescribeActivity(rider Rider, recordCount float64) Activity {
	config, share := &w.config, w.riderZipf.getShare(int(rider))
	logsPerSpan := config.Mix.Logs / config.Mix.Spans
	traceCount := share * recordCount / (1 + logsPerSpan) / MeanTraceSpanCount
	a := Activity{TraceCount: traceCount * riderTraceFraction, SharedTraceCount: traceCount * config.SharedFraction * meanSharedSpanCount}
	a.NamedRecordCount = (a.TraceCount + a.SharedTraceCount) * (1 + logsPerSpan)
	a.RecordCount = a.NamedRecordCount + a.TraceCount*(MeanTraceSpanCount-1)*(1+logsPerSpan*(1-untracedLogFraction))
	a.SessionCount = (a.TraceCount + a.SharedTraceCount) / meanBurstTraceCount
	if config.RiderModel == Rides {
		a.SessionCount, a.SessionHours = share*float64(config.countRideSlots())/rideDuration.Hours(), rideDuration.Hours()
	}
	return a
}

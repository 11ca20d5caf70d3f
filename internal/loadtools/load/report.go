package load

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

// The keys of ServicesReport.Latencies.
const (
	LatencyAck       = "ack"
	LatencyQueryable = "queryable"
	LatencyErasure   = "erasure_completed"

	LatencyTraceLookup   = "trace_lookup"
	LatencyRiderLookup   = "rider_lookup"
	LatencyServiceSearch = "service_search"
	LatencyTextSearch    = "text_search"
	LatencyGroupedCount  = "grouped_count"
)

// Counters are the totals of a run or of one second of it.
type Counters struct {
	// RecordCount is the spans and log records that were acknowledged and stored.
	// Retries and records that were dropped as erased do not count.
	RecordCount int64 `json:"record_count"`
	// PointCount is the same for metric points.
	PointCount   int64 `json:"point_count"`
	DroppedCount int64 `json:"dropped_record_count"`
	// RequestCount is the acknowledged batches, RetryCount of which were deliberate retries.
	RequestCount int64 `json:"request_count"`
	RetryCount   int64 `json:"retry_count"`
	// FailedAttemptCount is the attempts that timed out or had a transient error.
	FailedAttemptCount int64 `json:"failed_attempt_count"`
	// ReadAttemptCount is the attempts of lookups and searches, FailedReadCount of which timed out or had an error.
	ReadAttemptCount int64 `json:"read_attempt_count"`
	FailedReadCount  int64 `json:"failed_read_count"`
	// BodyBytes is the size of the acknowledged batches before compression.
	BodyBytes int64 `json:"body_bytes"`
}

func (c *Counters) add(other Counters) {
	c.RecordCount += other.RecordCount
	c.PointCount += other.PointCount
	c.DroppedCount += other.DroppedCount
	c.RequestCount += other.RequestCount
	c.RetryCount += other.RetryCount
	c.FailedAttemptCount += other.FailedAttemptCount
	c.ReadAttemptCount += other.ReadAttemptCount
	c.FailedReadCount += other.FailedReadCount
	c.BodyBytes += other.BodyBytes
}

// Second holds the batches that were acknowledged, and the reads that began, in one second of the wall clock.
type Second struct {
	UnixTime int64 `json:"unix_time"`
	Counters
	Ack Histogram `json:"ack"`
}

// ServicesReport is the result of RunServices.
type ServicesReport struct {
	RunIDs []string `json:"run_ids"`
	// Start and End enclose the first request and the last acknowledgement.
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	Counters
	RecordsPerSecond float64 `json:"records_per_second"`
	// ServerCPUSeconds is used from Start until the servers have settled; 0 if unknown.
	ServerCPUSeconds     float64 `json:"server_cpu_seconds"`
	RecordsPerCPUSecond  float64 `json:"records_per_cpu_second"`
	RequestsPerCPUSecond float64 `json:"requests_per_cpu_second"`
	SettleSeconds        float64 `json:"settle_seconds"`
	// StoredBytes is the growth of all storage replicas together.
	StoredBytes         int64                 `json:"stored_bytes"`
	GeneratorCPUSeconds float64               `json:"generator_cpu_seconds"`
	ErasureCount        int64                 `json:"erasure_count"`
	Latencies           map[string]*Histogram `json:"latencies"`
	// HandshakeCount is the TLS handshakes of a ConnectionMode that opens a connection for each request.
	HandshakeCount        int64 `json:"handshake_count,omitempty"`
	ResumedHandshakeCount int64 `json:"resumed_handshake_count,omitempty"`
	// ExpectedCounts is the number of records that the cluster must hold, by signal.
	ExpectedCounts map[string]int64 `json:"expected_counts"`
	// Periods maps the start of a period, in Unix seconds, to its records. It needs ServicesConfig.Retention.
	Periods map[int64]*Period `json:"periods,omitempty"`
	// ComparedCount is the records of the periods whose stored counts had to be exact.
	ComparedCount int64 `json:"compared_record_count,omitempty"`
	// Verified reports that the stored counts were checked and no promise was broken.
	Verified bool `json:"verified"`
	Violations
	// Warnings name the figures that are missing or not trustworthy.
	Warnings []string `json:"warnings,omitempty"`
	// Series is sorted by time. A second without an acknowledgement has zero counters.
	Series []*Second `json:"series"`
}

func newServicesReport() *ServicesReport {
	return &ServicesReport{Latencies: map[string]*Histogram{}, ExpectedCounts: map[string]int64{}, Periods: map[int64]*Period{}}
}

func (r *ServicesReport) getLatency(name string) *Histogram {
	if r.Latencies[name] == nil {
		r.Latencies[name] = &Histogram{}
	}
	return r.Latencies[name]
}

// getSecond extends Series in either direction until it holds unixTime.
func (r *ServicesReport) getSecond(unixTime int64) *Second {
	if len(r.Series) == 0 {
		r.Series = []*Second{{UnixTime: unixTime}}
	}
	for r.Series[0].UnixTime > unixTime {
		r.Series = slices.Insert(r.Series, 0, &Second{UnixTime: r.Series[0].UnixTime - 1})
	}
	for r.Series[len(r.Series)-1].UnixTime < unixTime {
		r.Series = append(r.Series, &Second{UnixTime: r.Series[len(r.Series)-1].UnixTime + 1})
	}
	return r.Series[unixTime-r.Series[0].UnixTime]
}

// SummarizeAcks returns the acknowledgement latencies of the seconds that include selects.
func (r *ServicesReport) SummarizeAcks(include func(unixTime int64) bool) *Histogram {
	histogram := &Histogram{}
	for _, second := range r.Series {
		if include(second.UnixTime) {
			histogram.merge(&second.Ack)
		}
	}
	histogram.computePercentiles()
	return histogram
}

// computeTotals derives the totals and rates from Series.
func (r *ServicesReport) computeTotals() {
	r.Counters, r.Latencies[LatencyAck] = Counters{}, &Histogram{}
	for _, second := range r.Series {
		r.add(second.Counters)
		r.Latencies[LatencyAck].merge(&second.Ack)
		second.Ack.computePercentiles()
	}
	for _, histogram := range r.Latencies {
		histogram.computePercentiles()
	}
	// Points count only in a run that has nothing else.
	recordCount := float64(r.RecordCount)
	if recordCount == 0 {
		recordCount = float64(r.PointCount)
	}
	if r.End.After(r.Start) {
		r.RecordsPerSecond = recordCount / r.End.Sub(r.Start).Seconds()
	}
	if r.ServerCPUSeconds > 0 {
		r.RecordsPerCPUSecond, r.RequestsPerCPUSecond = recordCount/r.ServerCPUSeconds, float64(r.RequestCount)/r.ServerCPUSeconds
	}
}

// MergeReports combines the reports of generators that loaded one cluster at the
// same time. Each measured the same servers, so the largest server figures are kept.
func MergeReports(reports []*ServicesReport) *ServicesReport {
	merged := newServicesReport()
	merged.Verified = len(reports) > 0
	for _, report := range reports {
		merged.RunIDs = append(merged.RunIDs, report.RunIDs...)
		if merged.Start.IsZero() || report.Start.Before(merged.Start) {
			merged.Start = report.Start
		}
		if report.End.After(merged.End) {
			merged.End = report.End
		}
		merged.ServerCPUSeconds = max(merged.ServerCPUSeconds, report.ServerCPUSeconds)
		merged.SettleSeconds = max(merged.SettleSeconds, report.SettleSeconds)
		merged.StoredBytes = max(merged.StoredBytes, report.StoredBytes)
		merged.GeneratorCPUSeconds += report.GeneratorCPUSeconds
		merged.ErasureCount += report.ErasureCount
		merged.HandshakeCount += report.HandshakeCount
		merged.ResumedHandshakeCount += report.ResumedHandshakeCount
		merged.Verified = merged.Verified && report.Verified
		merged.ViolationCount += report.ViolationCount
		merged.Descriptions = append(merged.Descriptions, report.Descriptions...)
		merged.Warnings = append(merged.Warnings, report.Warnings...)
		for name, histogram := range report.Latencies {
			merged.getLatency(name).merge(histogram)
		}
		for signal, count := range report.ExpectedCounts {
			merged.ExpectedCounts[signal] += count
		}
		for start, period := range report.Periods {
			for index, count := range period.ExpectedCounts {
				merged.getPeriod(start, period.FirstSentAt).ExpectedCounts[index] += count
			}
		}
		for _, second := range report.Series {
			mergedSecond := merged.getSecond(second.UnixTime)
			mergedSecond.add(second.Counters)
			mergedSecond.Ack.merge(&second.Ack)
		}
	}
	merged.computeTotals()
	return merged
}

// WriteText prints r without its Series.
func (r *ServicesReport) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "stored\t%d records and %d points in %.1f s; %d dropped as erased\n", r.RecordCount, r.PointCount, r.End.Sub(r.Start).Seconds(), r.DroppedCount)
	fmt.Fprintf(table, "requests\t%d, of which %d retries; %d failed attempts; %.1f MB\n", r.RequestCount, r.RetryCount, r.FailedAttemptCount, float64(r.BodyBytes)/1e6)
	fmt.Fprintf(table, "throughput\t%.0f records/s; generator used %.1f CPU-s\n", r.RecordsPerSecond, r.GeneratorCPUSeconds)
	if r.ReadAttemptCount > 0 {
		fmt.Fprintf(table, "reads\t%d attempts, of which %d failed\n", r.ReadAttemptCount, r.FailedReadCount)
	}
	if r.ComparedCount > 0 {
		fmt.Fprintf(table, "counts\t%d records and points compared, in the periods that cannot have expired\n", r.ComparedCount)
	}
	if r.HandshakeCount > 0 {
		fmt.Fprintf(table, "handshakes\t%d, of which %d resumed\n", r.HandshakeCount, r.ResumedHandshakeCount)
	}
	if r.ServerCPUSeconds > 0 {
		fmt.Fprintf(table, "efficiency\t%.0f records/CPU-s, %.0f requests/CPU-s (%.1f server CPU-s, read after %.1f s of settling)\n", r.RecordsPerCPUSecond, r.RequestsPerCPUSecond, r.ServerCPUSeconds, r.SettleSeconds)
	}
	if r.StoredBytes > 0 {
		fmt.Fprintf(table, "disk\t%.1f bytes for each record or point, all copies together\n", float64(r.StoredBytes)/float64(r.RecordCount+r.PointCount))
	}
	for _, name := range slices.Sorted(maps.Keys(r.Latencies)) {
		fmt.Fprintf(table, "%s\t%v\n", name, r.Latencies[name])
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(table, "warning\t%s\n", warning)
	}
	r.writeResult(table, r.Verified)
	return table.Flush()
}

func (v *Violations) writeResult(table io.Writer, isVerified bool) {
	for _, description := range v.Descriptions {
		fmt.Fprintf(table, "violation\t%s\n", description)
	}
	switch {
	case v.ViolationCount > 0:
		fmt.Fprintf(table, "result\tFAILED with %d violations\n", v.ViolationCount)
	case isVerified:
		fmt.Fprintln(table, "result\tverified")
	default:
		fmt.Fprintln(table, "result\tnot verified")
	}
}

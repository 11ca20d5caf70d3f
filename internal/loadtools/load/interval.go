package load

import (
	"fmt"
	"io"
)

// Interval holds the figures of the seconds from From until To, which is exclusive.
type Interval struct {
	Name string `json:"name"`
	From int64  `json:"from"`
	To   int64  `json:"to"`
	Counters
	RecordsPerSecond      float64   `json:"records_per_second"`
	FailedAttemptFraction float64   `json:"failed_attempt_fraction"`
	FailedReadFraction    float64   `json:"failed_read_fraction"`
	Latencies             Latencies `json:"latencies"`
}

// AddInterval appends to Intervals the Unix seconds [from, to) of Series. It requires from < to.
func (r *ServicesReport) AddInterval(name string, from, to int64) {
	interval := &Interval{Name: name, From: from, To: to}
	for _, second := range r.Series {
		if second.UnixTime >= from && second.UnixTime < to {
			interval.add(second.Counters)
			interval.Latencies.getHistogram(LatencyAck).merge(&second.Ack)
			interval.Latencies.merge(second.Latencies)
		}
	}
	interval.Latencies.computePercentiles()
	interval.RecordsPerSecond = float64(interval.RecordCount) / float64(to-from)
	interval.FailedAttemptFraction = float64(interval.FailedAttemptCount) / float64(max(interval.RequestCount+interval.FailedAttemptCount, 1))
	interval.FailedReadFraction = float64(interval.FailedReadCount) / float64(max(interval.ReadAttemptCount, 1))
	r.Intervals = append(r.Intervals, interval)
}

func (i *Interval) writeRows(table io.Writer) {
	fmt.Fprintf(table, "\nperiod\t%s: %d s from Unix time %d\n", i.Name, i.To-i.From, i.From)
	fmt.Fprintf(table, "throughput\t%.0f records/s\n", i.RecordsPerSecond)
	fmt.Fprintf(table, "failed attempts\t%.4f%% (%d of %d)\n", 100*i.FailedAttemptFraction, i.FailedAttemptCount, i.RequestCount+i.FailedAttemptCount)
	fmt.Fprintf(table, "failed reads\t%.2f%% (%d of %d attempts)\n", 100*i.FailedReadFraction, i.FailedReadCount, i.ReadAttemptCount)
	i.Latencies.writeRows(table)
}

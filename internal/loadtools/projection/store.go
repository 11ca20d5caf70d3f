// Package projection is the counting model of the day-30 benchmark: how many files, rows and
// traces an erasure changes in a store of any size, and what measured unit costs make of them.
// journal/measurements/day-30-benchmark.md derives the formulas.
package projection

import (
	"math"

	"github.com/torvik/tombline/internal/loadtools/workload"
)

// The cluster of docs/sizing.md.
const (
	RecordsPerSecond = 3.1e6
	// RowsPerRecord counts the metric points beside each span or log record.
	RowsPerRecord     = 1.1
	ErasuresPerDay    = 20_000
	StorageNodeCount  = 28
	StorageCoreCount  = 8
	StorageNodeBytes  = 25e12
	PartitionCount    = 72
	CopyCount         = 2
	fullWindowCount   = 720
	fullRowShardCount = 196
	// A round takes the rows of 30 s.
	fullRoundCount = 120
	// maxSegmentRowCount is the mean size of a full segment of a partition.
	maxSegmentRowCount = 7.68e6
	// recentHours of rows are in cut segments, each of cutHours of a partition.
	recentHours, cutHours = 45.0 / 3600, 2.0 / 3600
	// LinkHorizonWindowCount windows have all their link rows.
	LinkHorizonWindowCount = 12
)

// Store describes stored data. Each window holds one hour.
type Store struct {
	Workload *workload.Workload
	// RecordCount counts the spans and log records of an hour.
	RecordCount float64
	// LiveWindowCount of the windows have all their link rows.
	WindowCount, LiveWindowCount  float64
	RowShardCount, LinkShardCount float64
	// OpenRunCount is the number of runs in each shard of the open window. If it is not 0, ingest is running.
	OpenRunCount float64
	// LateFraction of the riders' traces are regrouped before their root span arrives.
	LateFraction float64
	// SegmentCount, unless 0, replaces the shards: rows stay in that many segments of their
	// partitions, and an erasure removes only those that name the rider.
	SegmentCount, PartitionCount float64
}

// NewFullStore returns 30 days of the workload of config, with or without regrouping.
func NewFullStore(config workload.Config, isRegrouped bool) *Store {
	s := &Store{Workload: workload.New(config), RecordCount: RecordsPerSecond * 3600, WindowCount: fullWindowCount}
	if isRegrouped {
		s.LiveWindowCount, s.LateFraction, s.OpenRunCount = LinkHorizonWindowCount, config.LateRootFraction, fullRoundCount/2
		s.RowShardCount, s.LinkShardCount = fullRowShardCount, StorageNodeCount
	} else {
		s.SegmentCount, s.PartitionCount = s.WindowCount*s.RecordCount*RowsPerRecord/maxSegmentRowCount, PartitionCount
	}
	return s
}

// CountFiles returns the number of stored segments, all copies together.
func (s *Store) CountFiles() float64 {
	return CopyCount * (s.SegmentCount + s.WindowCount*(s.RowShardCount+s.LinkShardCount) + s.OpenRunCount*s.RowShardCount)
}

// Work is what erasures change, all copies together.
type Work struct {
	// FileCount counts a file once for each erasure that changes it. Link rows are edited, so RowCount lacks them.
	FileCount, RowCount float64
	// RootSum is the sum, over the files, of the square root of their removed rows. The
	// index blocks that a scrub changes grow about like that, because rows share them.
	RootSum float64
	// TraceCount is the number of link tombstones.
	TraceCount float64
}

// Add adds other, times factor.
func (w *Work) Add(other Work, factor float64) {
	w.FileCount += factor * other.FileCount
	w.RowCount += factor * other.RowCount
	w.RootSum += factor * other.RootSum
	w.TraceCount += factor * other.TraceCount
}

// countOccupied returns the expected number of binCount bins that get one of a Poisson number of items with the mean itemCount.
func countOccupied(itemCount, binCount float64) float64 {
	return binCount * -math.Expm1(-itemCount/binCount)
}

// countHitFiles returns the expected number of the fileCount files of a period of hours that get an item of a rider,
// who has itemCount an hour. The items come in the sessions of activity, and each goes to a random file.
func countHitFiles(activity workload.Activity, hours, itemCount, fileCount float64) float64 {
	sessionCount := activity.SessionCount * (hours + activity.SessionHours)
	return countOccupied(sessionCount*countOccupied(itemCount*hours/sessionCount, fileCount), fileCount)
}

// addFiles adds the copies of fileCount files, which together lose rowCount rows.
func (w *Work) addFiles(fileCount, rowCount float64) {
	w.Add(Work{FileCount: fileCount, RowCount: rowCount, RootSum: math.Sqrt(fileCount * rowCount)}, CopyCount)
}

// CountWork returns the expected work of erasing rider.
func (s *Store) CountWork(rider workload.Rider) (work Work) {
	a := s.Workload.DescribeActivity(rider, s.RecordCount)
	if s.SegmentCount > 0 {
		periodCount := s.SegmentCount / s.PartitionCount
		work.addFiles(periodCount*countHitFiles(a, s.WindowCount/periodCount, a.NamedRecordCount, s.PartitionCount), s.WindowCount*a.NamedRecordCount)
		return work
	}
	// A trace of two riders lies with one of them, and a late one in the shard of its trace ID.
	strayFraction := (s.Workload.Config().TwoRiderFraction + s.LateFraction) * (1 - 1/s.RowShardCount)
	addRowFiles := func(periodCount, hours float64) {
		rowCount := periodCount * hours * a.RecordCount
		work.addFiles(periodCount*countOccupied(a.SessionCount*(hours+a.SessionHours), 1), rowCount*(1-strayFraction))
		work.addFiles(periodCount*countHitFiles(a, hours, a.TraceCount*strayFraction, s.RowShardCount), rowCount*strayFraction)
	}
	addLinkFiles := func(periodCount, hours, traceCount float64) {
		work.addFiles(periodCount*countHitFiles(a, hours, traceCount, s.LinkShardCount), 0)
		work.TraceCount += periodCount * hours * traceCount
	}
	addRowFiles(s.WindowCount, 1)
	addLinkFiles(s.LiveWindowCount, 1, a.TraceCount+a.SharedTraceCount)
	// Once its window has left the horizon, a link shard keeps only the rows of late links.
	addLinkFiles(s.WindowCount-s.LiveWindowCount, 1, a.TraceCount*s.LateFraction)
	if s.OpenRunCount > 0 {
		addRowFiles(s.OpenRunCount, 1.0/fullRoundCount)
		addLinkFiles(s.OpenRunCount, 1.0/fullRoundCount, a.TraceCount+a.SharedTraceCount)
		work.addFiles(recentHours/cutHours*countHitFiles(a, cutHours, a.RecordCount, PartitionCount), recentHours*a.RecordCount)
	}
	return work
}

// CountMeanWork returns the mean of CountWork over all riders.
func (s *Store) CountMeanWork() (mean Work) {
	riderCount := s.Workload.Config().RiderCount
	for first := 0; first < riderCount; {
		count := min(1+first/100, riderCount-first)
		mean.Add(s.CountWork(workload.Rider(first+count/2)), float64(count)/float64(riderCount))
		first += count
	}
	return mean
}

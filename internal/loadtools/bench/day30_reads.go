package bench

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

// readResult describes a series of queries. All but maxSeconds are medians.
type readResult struct {
	seconds, maxSeconds, cpuSeconds, readCount float64
}

// The keys of storeResults.reads. Those of the searches are followed by the name of a time range.
const (
	presentTrace, absentTrace = "a trace", "an absent trace"
	presentRider, absentRider = "a rider's newest 100", "an absent rider"
	// emptyQuery reads no file.
	emptyQuery                              = "no file"
	spanSearch, errorSearch, countByService = "spans of a service, ", "errors of a service, ", "count by service, "
)

// measureReads runs a series of each of kinds, and checks the answers.
func (s *storeRun) measureReads(ctx context.Context, count int, isCold bool, kinds ...queryKind) error {
	for _, kind := range kinds {
		if len(kind.operands) == 0 {
			return fmt.Errorf("%s: the history has no operand", kind.name)
		}
		query := kind.newTomblineQuery(s.cluster)
		var times, cpuTimes, readCounts []float64
		for index := range count {
			if isCold {
				if err := s.evictStoredFiles(); err != nil {
					return err
				}
			}
			used, err := s.measureUsage(func() error {
				duration, err := query(ctx, kind.operands[index%len(kind.operands)])
				times = append(times, duration.Seconds())
				return err
			})
			if err != nil {
				return fmt.Errorf("%s: %w", kind.name, err)
			}
			cpuTimes, readCounts = append(cpuTimes, used.cpuSeconds), append(readCounts, used.readCount)
		}
		result := readResult{computeMedian(times), slices.Max(times), computeMedian(cpuTimes), computeMedian(readCounts)}
		s.printProgress("%s: %.1f ms, at most %.1f, %.1f ms of CPU, %.0f reads", kind.name, result.seconds*1e3, result.maxSeconds*1e3, result.cpuSeconds*1e3, result.readCount)
		s.results.reads[kind.name] = result
	}
	return nil
}

// listSearches returns the searches and the count of the time range rangeName, for busy and rare services.
func (s *storeRun) listSearches(rangeName string) []queryKind {
	var services []string
	for rank := 0; rank < workload.ServiceCount; rank += 1 + rank/3 {
		services = append(services, s.history.workload.ServiceName(rank))
	}
	// Any prefix of the series has both.
	slices.Sort(services)
	expected := s.oracle.ranges[rangeName]
	spans := queryKind{name: spanSearch + rangeName, signal: record.Traces, start: expected.start, end: expected.end, expected: expected.services, operands: services, key: serviceKey}
	failed, count := spans, spans
	failed.name, failed.expected, failed.isErrorSearch = errorSearch+rangeName, expected.failedServices, true
	count.name, count.key = countByService+rangeName, ""
	return []queryKind{spans, failed, count}
}

// measureLastHour runs before the idle cluster merges its newest files.
func (s *storeRun) measureLastHour(ctx context.Context) error {
	if err := waitUntilIdle(ctx, s.listPIDs()); err != nil {
		return err
	}
	return s.measureReads(ctx, 3*s.column.config.SampleCount, false, s.listSearches(lastHour)...)
}

func (s *storeRun) measureOlderSearches(ctx context.Context) error {
	return s.measureReads(ctx, 3*s.column.config.SampleCount, false, slices.Concat(s.listSearches(olderHour), s.listSearches(olderQuarter), s.listSearches(emptyQuarter))...)
}

func (s *storeRun) measureLookups(ctx context.Context) error {
	var absentTraces, riders, absentRiders []string
	riderCount, count := s.history.workload.Config().RiderCount, 3*s.column.config.SampleCount
	for index := range count {
		absentTraces = append(absentTraces, hex.EncodeToString([]byte(rand.Text()[:16])))
		// The first has over 100 spans in an hour.
		riders = append(riders, s.history.workload.RiderID(workload.Rider((2*index+1)*riderCount/(2*count))))
		absentRiders = append(absentRiders, s.history.workload.RiderID(workload.Rider(riderCount+index)))
	}
	newLookup := func(name, key string, expected matchTable, operands []string) queryKind {
		return queryKind{name: name, signal: record.Traces, key: key, expected: expected, operands: operands}
	}
	// No metric point has a wrong clock.
	empty := s.listSearches(emptyQuarter)[0]
	empty.name, empty.signal, empty.expected = emptyQuery, record.Metrics, matchTable{}
	if err := s.measureReads(ctx, count, true, empty,
		newLookup(absentTrace, "trace_id", matchTable{}, absentTraces), newLookup(absentRider, workload.RiderKey, matchTable{}, absentRiders)); err != nil {
		return err
	}
	if s.history.hourCount == 1 {
		// A second lookup in the one block would find its dictionaries in memory.
		count = 1
	}
	return s.measureReads(ctx, count, true,
		newLookup(presentTrace, "trace_id", s.oracle.traces, slices.Sorted(maps.Keys(s.oracle.traces))), newLookup(presentRider, workload.RiderKey, s.oracle.riders, riders))
}

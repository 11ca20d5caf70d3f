package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/projection"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

// erasureResult is one measured request for erasures, on a cold store. Its usage is what exceeds that of the idle cluster.
type erasureResult struct {
	usage
	measured, predicted projection.Work
	// sweepSeconds is the mean time for which a storage node was sweeping.
	discoverySeconds, sweepSeconds float64
}

// pickAbsentRider returns somebody without records who is not erased yet.
func (s *storeRun) pickAbsentRider() workload.Rider {
	return workload.Rider(s.history.workload.Config().RiderCount + len(s.erased))
}

// eraseRiders files one batch of erasures and waits for their completion.
func (s *storeRun) eraseRiders(ctx context.Context, riders ...workload.Rider) error {
	var requests []client.ErasureRequest
	for _, rider := range riders {
		s.erased[rider] = true
		requests = append(requests, client.ErasureRequest{Subjects: []client.Subject{{Key: workload.RiderKey, Value: s.history.workload.RiderID(rider)}}})
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	results, err := s.client.FileErasures(ctx, requests)
	if err != nil {
		return err
	}
	last := results[len(results)-1]
	if last.Error != nil {
		return fmt.Errorf("file an erasure: %s", last.Error.Message)
	}
	// Polls cost CPU time, so they become rarer.
	for start, erasure := time.Now(), last.Erasure; erasure.State != client.ErasureCompleted; {
		if err = platform.Sleep(ctx, pollInterval/2+time.Since(start)/20); err == nil {
			erasure, err = s.client.GetErasure(ctx, erasure.ID)
		}
		if err != nil {
			return fmt.Errorf("wait for erasure %s: %w", last.ID, err)
		}
	}
	return nil
}

// addCounters adds the work of all erasures since the start of the nodes, times factor, to result.
func (s *storeRun) addCounters(ctx context.Context, result *erasureResult, factor float64) error {
	for index, node := range s.nodes {
		var work projection.Work
		var discoverySeconds, sweepSeconds float64
		var errs [3]error
		if index >= collectorCount {
			work.FileCount, errs[0] = sumMetric(ctx, node.HTTPURL, "tombline_store_scrubbed_segments_total")
			work.RowCount, errs[1] = sumMetric(ctx, node.HTTPURL, "tombline_store_scrubbed_rows_total")
			sweepSeconds, errs[2] = sumMetric(ctx, node.HTTPURL, `tombline_store_busy_seconds_total{operation="scrub"}`)
		} else if !s.column.isBaseline {
			work.TraceCount, errs[0] = sumMetric(ctx, node.HTTPURL, "tombline_erasure_link_tombstones_total")
			discoverySeconds, errs[1] = sumMetric(ctx, node.HTTPURL, "tombline_erasure_discovery_seconds_sum")
		}
		if err := errors.Join(errs[:]...); err != nil {
			return err
		}
		result.measured.Add(work, factor)
		result.discoverySeconds += factor * discoverySeconds
		result.sweepSeconds += factor * sweepSeconds / day30StorageNodeCount
	}
	return nil
}

// measureErasures measures each element of batches by itself.
func (s *storeRun) measureErasures(ctx context.Context, batches ...[]workload.Rider) (results []erasureResult, _ error) {
	for _, riders := range batches {
		var result erasureResult
		for _, rider := range riders {
			if int(rider) < s.history.workload.Config().RiderCount {
				result.predicted.Add(s.model.CountWork(rider), 1)
			}
		}
		if err := errors.Join(s.addCounters(ctx, &result, -1), s.evictStoredFiles()); err != nil {
			return nil, err
		}
		idle, err := s.measureUsage(func() error { return platform.Sleep(ctx, idleSampleTime) })
		if err != nil {
			return nil, err
		}
		used, err := s.measureUsage(func() error { return s.eraseRiders(ctx, riders...) })
		if err != nil {
			return nil, err
		}
		result.usage = used.subtract(idle, used.seconds/idle.seconds)
		result.seconds = used.seconds
		if err := s.addCounters(ctx, &result, 1); err != nil {
			return nil, err
		}
		if result.predicted.RowCount > 0 {
			result.measured.RootSum = result.predicted.RootSum * math.Sqrt(result.measured.RowCount/result.predicted.RowCount)
		}
		s.printProgress("%d erasures from rider %d: %.2f s, %.2f of discovery, %.2f of sweeps, %.0f ms of CPU, %.0f on storage, %.0f reads, %.1f MB from disk, %.1f MB written, work %.0f, predicted %.0f", len(riders), riders[0],
			result.seconds, result.discoverySeconds, result.sweepSeconds, result.cpuSeconds*1e3, result.storageCPUSeconds*1e3, result.readCount, result.diskReadBytes/1e6, result.writtenBytes/1e6, result.measured, result.predicted)
		results = append(results, result)
	}
	return results, nil
}

// idleSampleTime before each erasure gives the usage of the idle cluster.
const idleSampleTime = 250 * time.Millisecond

// pickRiders returns count batches of one remaining rider, whose ranks grow geometrically. The busiest riders would take too long.
func (s *storeRun) pickRiders(count int) (batches [][]workload.Rider) {
	lastRank, rider := float64(s.history.workload.Config().RiderCount-1), workload.Rider(0)
	firstRank := max(lastRank/1000, 1)
	for index := range count {
		for rider = max(rider+1, workload.Rider(firstRank*math.Pow(lastRank/firstRank, (float64(index)+0.5)/float64(count)))); s.erased[rider]; {
			rider++
		}
		batches = append(batches, []workload.Rider{rider})
	}
	return batches
}

// countSingleErasures returns the length of a series. An erasure in one block takes little time, and varies more.
func (s *storeRun) countSingleErasures() int {
	if s.history.hourCount == 1 {
		return 2 * s.column.config.SampleCount
	}
	return s.column.config.SampleCount
}

// measureSingleErasures erases people without records, and then riders from the busiest to the least active.
func (s *storeRun) measureSingleErasures(ctx context.Context) (err error) {
	// The first erasure waits for the locator to drop the files that were merged or have expired.
	if err := s.eraseRiders(ctx, s.pickAbsentRider()); err != nil {
		return err
	}
	count := s.countSingleErasures()
	var batches [][]workload.Rider
	for index := range count / 2 {
		batches = append(batches, []workload.Rider{s.pickAbsentRider() + workload.Rider(index)})
	}
	results, err := s.measureErasures(ctx, append(batches, s.pickRiders(count)...)...)
	if err == nil {
		s.results.absentErasures, s.results.erasures = append(s.results.absentErasures, results[:count/2]...), append(s.results.erasures, results[count/2:]...)
	}
	return err
}

// measureDiscovery erases the second most active rider, whose traces give the rate of a discovery.
func (s *storeRun) measureDiscovery(ctx context.Context) error {
	results, err := s.measureErasures(ctx, []workload.Rider{1})
	if err == nil {
		s.results.discovery = results[0]
	}
	return err
}

// measureBursts erases, burstCount times, as large a share of the riders at once as a day's erasures are of all
// riders. Their ranks are evenly spaced.
func (s *storeRun) measureBursts(ctx context.Context) (err error) {
	const burstCount = 3
	riderCount := s.history.workload.Config().RiderCount
	stride := min(workload.DefaultRiderCount/projection.ErasuresPerDay, riderCount/2)
	bursts := make([][]workload.Rider, burstCount)
	for index := range bursts {
		for rank := stride * (index + 1) / (burstCount + 1); rank < riderCount; rank += stride {
			rider := workload.Rider(rank)
			for s.erased[rider] {
				rider++
			}
			bursts[index] = append(bursts[index], rider)
		}
	}
	s.results.bursts, err = s.measureErasures(ctx, bursts...)
	return err
}

// measureHottestRider erases the most active rider.
func (s *storeRun) measureHottestRider(ctx context.Context) error {
	results, err := s.measureErasures(ctx, []workload.Rider{0})
	if err != nil {
		return err
	}
	s.results.hottest = results[0]
	return s.recordPeakMemory()
}

// recordPeakMemory precedes a restart, which resets the peak.
func (s *storeRun) recordPeakMemory() error {
	peak, err := readPeakResidentBytes(s.listPIDs()[collectorCount:])
	s.results.peakResidentBytes = max(s.results.peakResidentBytes, peak)
	return err
}

// measureErasuresWithoutLinks repeats the single erasures after all links have expired, which separates the cost of a trace from that of its rows.
func (s *storeRun) measureErasuresWithoutLinks(ctx context.Context) error {
	if s.column.isBaseline {
		return nil
	}
	if err := s.recordPeakMemory(); err != nil {
		return err
	}
	if err := s.changeSettings(ctx, client.SettingsRequest{LinkHorizon: "1s"}); err != nil {
		return err
	}
	if err := s.restart(ctx, "regroup_interval: 1s", "link_horizon: 1s"); err != nil {
		return err
	}
	if _, err := s.waitForStatus(ctx, "the links have expired", func(status *client.Cluster) bool { return status.Layout.Windows[0].LinksExpired }); err != nil {
		return err
	}
	if err := s.waitUntilCompacted(ctx); err != nil {
		return err
	}
	s.model.LiveWindowCount = 0
	return s.measureSingleErasures(ctx)
}

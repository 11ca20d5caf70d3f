package client

import (
	"crypto/rand"
	"sync"
	"time"
)

// journal/measurements/scaling.md has the measurements behind these constants.
const (
	// A partition is skipped if its latency is latencyTolerance times that of another.
	latencyTolerance = 1.3
	// sampleWeight is the weight of the newest batch in a latency estimate.
	sampleWeight = 0.25
	// A sample counts as at most maxSampleRatio times the estimate, so one outlier is soon forgotten.
	maxSampleRatio = 4
	// skipDecay lowers the estimate of a skipped partition, so that it is tried again.
	skipDecay = 0.97
)

// NewIngestID returns a random ID for a batch that is about to be sent. With
// DirectRouting it draws two, and takes the second if the partition of the first
// has lately been much slower. A slow or failed leader thus gets few new batches.
func (s *Sender) NewIngestID() string {
	firstID := rand.Text()
	first := s.router.findPartition(firstID)
	if first == nil {
		return firstID
	}
	secondID := rand.Text()
	second := s.router.findPartition(secondID)
	if second == nil || !first.latency.skipIfSlower(second.latency.getEstimate()) {
		return firstID
	}
	return secondID
}

// latencyEstimator follows the time that one partition takes to answer a batch.
type latencyEstimator struct {
	mutex sync.Mutex
	// average is 0 before the first answer.
	average       time.Duration
	inFlightCount int
	// unresponsiveSince is the later of the last answer and the time at which inFlightCount left 0.
	unresponsiveSince time.Time
}

// beginBatch counts a batch as in flight until end is called.
func (e *latencyEstimator) beginBatch() (end func()) {
	start := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.inFlightCount++; e.inFlightCount == 1 {
		e.unresponsiveSince = start
	}
	return func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.inFlightCount--
		e.unresponsiveSince = time.Now()
		if sample := e.unresponsiveSince.Sub(start); e.average == 0 {
			e.average = sample
		} else {
			e.average += time.Duration(sampleWeight * float64(min(sample, maxSampleRatio*e.average)-e.average))
		}
	}
}

// getEstimate returns the expected latency, or 0 if it is unknown. It rises while
// the partition does not answer.
func (e *latencyEstimator) getEstimate() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.inFlightCount > 0 {
		return max(e.average, time.Since(e.unresponsiveSince))
	}
	return e.average
}

// skipIfSlower reports whether a partition with the latency alternative should take the next batch instead.
func (e *latencyEstimator) skipIfSlower(alternative time.Duration) bool {
	if alternative == 0 || float64(e.getEstimate()) <= latencyTolerance*float64(alternative) {
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.average = time.Duration(skipDecay * float64(e.average))
	return true
}

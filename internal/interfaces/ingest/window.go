package ingest

import "time"

const (
	// A request is slow if it stays in the window for latencyAllowance, plus one second
	// for each slowBytesPerSecond, longer than the fastest of the last baselineInterval.
	latencyAllowance   = 75 * time.Millisecond
	slowBytesPerSecond = 10 << 20
	baselineInterval   = 10 * time.Second
	// adjustmentInterval spaces the changes of the window.
	adjustmentInterval = 100 * time.Millisecond
	// A mean latency above externalLatency in the smallest window is not caused by the
	// requests, but by a disk or the network. It is tolerated for at most toleranceTime.
	externalLatency = 2 * latencyAllowance
	toleranceTime   = time.Minute
)

// window bounds the cost of the requests in progress. It shrinks only while most of
// them are slow, so that one stalled partition does not hold back the others.
type window struct {
	minBytes, maxBytes, limitBytes int64

	// ended describes the requests that have ended since adjustedAt.
	ended      latencyCounts
	adjustedAt time.Time
	// minLatencies holds the least latency of a commit since baselineStart, and that
	// of the interval before. 0 means none.
	baselineStart time.Time
	minLatencies  [2]time.Duration
	// smallestSince is when limitBytes last exceeded minBytes.
	smallestSince time.Time
	// Until toleratedUntil, a request within toleratedLatency does not shrink the window.
	toleratedLatency time.Duration
	toleratedUntil   time.Time
}

type latencyCounts struct {
	// excessiveCount of the slow requests were not tolerated.
	requestCount, slowCount, excessiveCount int
	totalLatency                            time.Duration
}

// getLimits returns the size of the window, and the further bytes for the callers below their share.
func (w *window) getLimits() (limitBytes, reserveBytes int64) {
	return w.limitBytes, min(2*w.minBytes, w.maxBytes/4)
}

// recordLatency counts a request that has ended, and reports whether adjustLimit is due.
func (w *window) recordLatency(latency time.Duration, bodyBytes int, isStored bool) (isDue bool) {
	now := time.Now()
	if isStored {
		if now.Sub(w.baselineStart) > baselineInterval {
			w.baselineStart, w.minLatencies = now, [2]time.Duration{latency, w.minLatencies[0]}
		}
		w.minLatencies[0] = min(w.minLatencies[0], latency)
	}
	baseline := w.minLatencies[0]
	if w.minLatencies[1] > 0 {
		baseline = min(baseline, w.minLatencies[1])
	}
	w.ended.requestCount++
	w.ended.totalLatency += latency
	if latency > baseline+latencyAllowance+time.Duration(bodyBytes)*time.Second/slowBytesPerSecond {
		if w.ended.slowCount++; latency > w.toleratedLatency || now.After(w.toleratedUntil) {
			w.ended.excessiveCount++
		}
	}
	return now.Sub(w.adjustedAt) >= adjustmentInterval
}

func (w *window) adjustLimit(usedBytes int64) {
	now := time.Now()
	defer func() { w.adjustedAt, w.ended = now, latencyCounts{} }()
	if w.limitBytes > w.minBytes {
		w.smallestSince = now
	}
	switch meanLatency := w.ended.totalLatency / time.Duration(w.ended.requestCount); {
	case 2*w.ended.excessiveCount <= w.ended.requestCount:
		if w.limitBytes = min(w.limitBytes*9/8, w.maxBytes); w.ended.slowCount == 0 {
			w.toleratedUntil = now
		}
	// After twice their latency, the requests have met only others of the smallest window.
	case meanLatency > externalLatency && now.Sub(w.smallestSince) >= 2*meanLatency:
		if now.After(w.toleratedUntil) {
			w.limitBytes = w.maxBytes
		}
		w.toleratedLatency, w.toleratedUntil = meanLatency*3/2+latencyAllowance, now.Add(toleranceTime)
	default:
		w.limitBytes = max(min(w.limitBytes, usedBytes)*3/4, w.minBytes)
	}
}

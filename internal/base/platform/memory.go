package platform

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// maxLiveHeapAge is how long a live heap near the limit counts without a new measurement.
const maxLiveHeapAge = time.Second

// isCollecting is set during a collection that IsMemoryLow has started.
var isCollecting atomic.Bool

// IsMemoryLow reports whether the live heap at the last collection exceeded four
// fifths of the memory limit of the Go runtime. The separate memory budgets of a
// node add up to more than that, so they shrink while it is true.
func IsMemoryLow() bool {
	samples := [...]metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples[:])
	if samples[0].Value.Uint64() <= samples[1].Value.Uint64()/5*4 {
		return false
	}
	// A node that refuses work allocates too little to start the next collection.
	var statistics debug.GCStats
	if debug.ReadGCStats(&statistics); time.Since(statistics.LastGC) > maxLiveHeapAge && isCollecting.CompareAndSwap(false, true) {
		go func() {
			defer isCollecting.Store(false)
			runtime.GC()
		}()
	}
	return true
}

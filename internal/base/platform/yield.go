package platform

import (
	"runtime"
	"runtime/metrics"
)

// YieldIfContended is runtime.Gosched if another goroutine waits for a core. Otherwise that would
// only wake an idle thread, which may then take the caller to a core with cold caches.
func YieldIfContended() {
	samples := [...]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	if metrics.Read(samples[:]); samples[0].Value.Uint64() > 0 {
		runtime.Gosched()
	}
}

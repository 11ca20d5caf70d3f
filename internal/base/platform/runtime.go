package platform

import (
	"runtime"
	"sync/atomic"
)

// isSingleCore is set once TuneRuntime has raised GOMAXPROCS from 1.
var isSingleCore atomic.Bool

// TuneRuntime adjusts the Go runtime to a process that makes many short blocking
// system calls. journal/measurements/scaling.md has the measurements.
func TuneRuntime() {
	raiseTimerSlack()
	// With the slack, a blocked system call keeps its P for up to two milliseconds.
	if runtime.GOMAXPROCS(0) == 1 {
		isSingleCore.Store(true)
		runtime.GOMAXPROCS(2)
	}
}

// GetCoreCount returns the number of cores that the process may use.
func GetCoreCount() int {
	if isSingleCore.Load() {
		return 1
	}
	return runtime.GOMAXPROCS(0)
}

package platform

import (
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
)

// isSingleCore is set once TuneRuntime has raised GOMAXPROCS from 1.
var isSingleCore atomic.Bool

// TuneRuntime adjusts the Go runtime to a process that makes many short blocking
// system calls. journal/scaling.md has the measurements.
func TuneRuntime() {
	raiseTimerSlack()
	// With the slack, a blocked system call keeps its P for up to two milliseconds.
	if runtime.GOMAXPROCS(0) == 1 {
		isSingleCore.Store(true)
		runtime.GOMAXPROCS(2)
	}
	if X("NICE") > 0 {
		enableBackgroundThreads()
	}
	extraP = X("P")
	if extraP > 0 {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + extraP)
	}
}

// GetCoreCount returns the number of cores that the process may use.
func GetCoreCount() int {
	if isSingleCore.Load() {
		return 1
	}
	return runtime.GOMAXPROCS(0) - extraP
}

var extraP int

func X(n string) int { v, _ := strconv.Atoi(os.Getenv("X_" + n)); return v }

var NoPace = X("NOPACE") > 0

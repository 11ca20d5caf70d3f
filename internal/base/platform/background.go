package platform

import (
	"runtime"
	"sync/atomic"
)

// backgroundWorkers is nil unless TuneRuntime has enabled background threads.
var backgroundWorkers atomic.Pointer[WorkerPool]

// enableBackgroundThreads makes RunInBackground use threads of their own. An unprivileged
// process cannot raise a priority again, so each stays locked and ends with its goroutine.
func enableBackgroundThreads() {
	backgroundWorkers.Store(&WorkerPool{prepareWorker: func() {
		runtime.LockOSThread()
		lowerThreadPriority()
	}})
}

// RunInBackground returns the result of task, which it runs on a thread that the kernel preempts for
// requests. Goroutines that task starts have the normal priority. journal/ack-tail.md has the measurements.
func RunInBackground(task func() error) error {
	workers := backgroundWorkers.Load()
	if workers == nil {
		return task()
	}
	result := make(chan error, 1)
	workers.Start(func() { result <- task() })
	return <-result
}

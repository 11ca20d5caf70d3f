package platform

import (
	"sync"
	"sync/atomic"
)

// RunConcurrently calls run for each index below count, from at most concurrency goroutines,
// and returns when all calls have. The caller is one of them, so a count of 1 starts none.
func RunConcurrently(count, concurrency int, run func(index int)) {
	var workers sync.WaitGroup
	var next atomic.Int64
	work := func() {
		for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
			run(index)
		}
	}
	for range min(count, concurrency) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
}

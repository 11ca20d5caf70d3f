package platform

import "sync"

// maxIdleWorkerCount bounds the goroutines that a WorkerPool keeps.
const maxIdleWorkerCount = 128

// WorkerPool runs each task on a goroutine of its own. It reuses the goroutine that finished
// last, whose stack has grown and is in the CPU cache. The zero value is ready for use.
type WorkerPool struct {
	mutex    sync.Mutex
	idle     []chan func()
	isClosed bool
	workers  sync.WaitGroup
}

// Start runs task without blocking. It must not be called after Close.
func (p *WorkerPool) Start(task func()) {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		p.workers.Go(func() { p.runWorker(task) })
		return
	}
	tasks := p.idle[last]
	p.idle = p.idle[:last]
	p.mutex.Unlock()
	tasks <- task
}

func (p *WorkerPool) runWorker(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		task()
		p.mutex.Lock()
		if p.isClosed || len(p.idle) == maxIdleWorkerCount {
			close(tasks)
		} else {
			p.idle = append(p.idle, tasks)
		}
		p.mutex.Unlock()
	}
}

// Close waits for the running tasks.
func (p *WorkerPool) Close() {
	p.mutex.Lock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
	p.mutex.Unlock()
	p.workers.Wait()
}

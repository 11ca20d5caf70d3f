package replicaset

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
)

const (
	minRemovalRetryDelay = 50 * time.Millisecond
	maxRemovalRetryDelay = time.Second
)

// RemovalTasks runs, for Config.PrepareRemoval, the work that must succeed before a stopped replica is deleted.
type RemovalTasks struct {
	// Finished is for Config.RemovalPrepared.
	Finished chan struct{}
	ctx      context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	mutex   sync.Mutex
	byEpoch map[cluster.Epoch]*removalTask
}

type removalTask struct {
	through    logpos.Offset
	cancel     context.CancelFunc
	stopped    chan struct{}
	isFinished bool
}

// NewRemovalTasks returns a RemovalTasks without tasks.
func NewRemovalTasks() *RemovalTasks {
	t := &RemovalTasks{Finished: make(chan struct{}, 1), byEpoch: map[cluster.Epoch]*removalTask{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// GetState returns the state of the task of the replica with epoch.
func (t *RemovalTasks) GetState(epoch cluster.Epoch) (isStarted, isFinished bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	task := t.byEpoch[epoch]
	return task != nil, task != nil && task.isFinished
}

// StartTask repeats run until it succeeds. Meanwhile the replica with epoch reports the offset through.
func (t *RemovalTasks) StartTask(logger *slog.Logger, epoch cluster.Epoch, through logpos.Offset, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(t.ctx)
	task := &removalTask{through: through, cancel: cancel, stopped: make(chan struct{})}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byEpoch[epoch] = task
	t.workers.Go(func() {
		defer close(task.stopped)
		defer cancel()
		for backoff := (platform.Backoff{Min: minRemovalRetryDelay, Max: maxRemovalRetryDelay}); ; {
			err := run(ctx)
			if err == nil {
				break
			}
			if backoff.IsLastBelowMax() && ctx.Err() == nil {
				logger.Warn("the released replica cannot compare itself with the leader", "error", err)
			}
			if platform.Sleep(ctx, backoff.Next()) != nil {
				return
			}
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		task.isFinished = true
		select {
		case t.Finished <- struct{}{}:
		default:
		}
	})
}

// AbortTask returns once no task uses the directory of the replica with epoch.
func (t *RemovalTasks) AbortTask(epoch cluster.Epoch) {
	t.mutex.Lock()
	task := t.byEpoch[epoch]
	delete(t.byEpoch, epoch)
	t.mutex.Unlock()
	if task != nil {
		task.cancel()
		<-task.stopped
	}
}

// HasPendingTask reports whether a task has not succeeded yet.
func (t *RemovalTasks) HasPendingTask() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, task := range t.byEpoch {
		if !task.isFinished {
			return true
		}
	}
	return false
}

// AddToReport sets the offset of each replica with a pending task, by which the controller can reinstate it.
func (t *RemovalTasks) AddToReport(report *cluster.Report) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, replica := range report.Replicas {
		if task := t.byEpoch[replica.Epoch]; task != nil && !task.isFinished {
			report.Replicas[index].Through = task.through
		}
	}
}

// Close ends every task. The Set must be closed first.
func (t *RemovalTasks) Close() {
	t.cancel()
	t.workers.Wait()
}

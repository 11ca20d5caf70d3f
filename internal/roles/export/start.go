package export

import (
	"context"
	"errors"
	"runtime/debug"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

// A large export allocates most of its buffers and filters at its start, and frees none before its end.
// So few start at once, and only while the heap, with what the earlier ones have taken, has room.
const (
	// A node has one start slot for each startSlotBytes of its Go memory limit.
	startSlotBytes = 256 << 20
	// An export holds its slot for at most startDuration, so a slow one blocks no other.
	startDuration = time.Minute
	// memoryTimeout is how long an export with a slot waits for memory.
	memoryTimeout = 10 * time.Minute
	// An export within both of these needs no slot.
	maxSmallRowCount, maxSmallBucketCount = 250_000, 8
)

var errNoMemory = errors.New("the holder has too little free memory for another export: delete other exports, or split the time range")

func countStartSlots() int {
	return int(min(max(debug.SetMemoryLimit(-1)/startSlotBytes, 1), MaxRunningCount))
}

// waitForStart returns when the node has memory for e. The caller calls release when e is written.
func (e *localExport) waitForStart(ctx context.Context) (release func(), err error) {
	const source = "its rows"
	m := e.manager
	defer e.recordOutage(source, nil)
	if !m.startSlots.TryAcquire() {
		e.recordOutage(source, errors.New("the holder starts other exports first"))
		if err := m.startSlots.Acquire(ctx); err != nil {
			return nil, err
		}
	}
	for startedAt := time.Now(); err == nil && m.isMemoryLow(); {
		if e.recordOutage(source, errNoMemory); time.Since(startedAt) > memoryTimeout {
			err = errNoMemory
		} else {
			err = platform.Sleep(ctx, retryDelay)
		}
	}
	if err != nil {
		m.startSlots.Release()
		return nil, err
	}
	releaseSlot := sync.OnceFunc(m.startSlots.Release)
	timer := time.AfterFunc(startDuration, releaseSlot)
	return func() {
		timer.Stop()
		releaseSlot()
	}, nil
}

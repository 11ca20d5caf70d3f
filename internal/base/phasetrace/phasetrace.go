// Package phasetrace records when each phase of a request, a search, a round or an erasure starts and ends on one node.
// docs/internals/phase-traces.md lists the spans.
//
// Invariants:
//   - Without a call of Stream, a span costs one atomic load for each call, and no allocation.
//   - Record never waits for the reader. It drops the spans that exceed maxBufferedBytes.
//   - A span has only constant names, node IDs, log positions, counts and times (I10).
package phasetrace

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/status"
)

const (
	maxBufferedBytes = 16 << 20
	writeInterval    = time.Second
)

// Span is one phase. Its name is Kind and Name, joined by a dot.
type Span struct {
	Kind, Name string
	// Peer is the ID of the other node, or 0. Key joins the spans of one operation.
	Peer, Key uint64
	Value     int64
	// A zero EndedAt is the time of the call of Record.
	StartedAt, EndedAt time.Time
}

// MakePositionKey returns the Span.Key of the entry at offset in the log of a partition or a Raft group.
func MakePositionKey[Log ~uint32 | ~uint64, Offset ~uint64](log Log, offset Offset) uint64 {
	return uint64(log)<<40 | uint64(offset)&(1<<40-1)
}

// EncodeFailure returns the Span.Value of a phase that has ended with err.
func EncodeFailure(err error) int64 {
	if err != nil {
		return 1
	}
	return 0
}

// Recorder buffers spans while Stream runs. It is safe for concurrent use, and nil records nothing.
type Recorder struct {
	isActive atomic.Bool

	mutex        sync.Mutex
	buffer       []byte
	droppedCount int64
}

// IsActive reports whether Record keeps spans.
func (r *Recorder) IsActive() bool { return r != nil && r.isActive.Load() }

// StartSpan returns the current time, or the zero time unless r is active.
func (r *Recorder) StartSpan() time.Time {
	if !r.IsActive() {
		return time.Time{}
	}
	return time.Now()
}

// Record adds span, unless r is inactive or span.StartedAt is zero.
func (r *Recorder) Record(span Span) {
	if !r.IsActive() || span.StartedAt.IsZero() {
		return
	}
	if span.EndedAt.IsZero() {
		span.EndedAt = time.Now()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.buffer) >= maxBufferedBytes {
		r.droppedCount++
		return
	}
	r.buffer = appendLine(r.buffer, &span)
}

func appendLine(line []byte, span *Span) []byte {
	line = append(append(append(line, span.Kind...), '.'), span.Name...)
	line = strconv.AppendUint(append(line, ' '), span.Peer, 10)
	line = strconv.AppendUint(append(line, ' '), span.Key, 10)
	for _, number := range [...]int64{span.Value, span.StartedAt.UnixMicro(), span.EndedAt.Sub(span.StartedAt).Microseconds()} {
		line = strconv.AppendInt(append(line, ' '), number, 10)
	}
	return append(line, '\n')
}

// Stream writes a line for each span to output until ctx ends or a write fails. The first is trace.start, with
// localID as its peer. The error is status.Conflict, and nothing is written, if another call is in progress.
func (r *Recorder) Stream(ctx context.Context, localID uint64, output io.Writer) error {
	if r.isActive.Swap(true) {
		return status.Errorf(status.Conflict, "another client is reading the phase trace of this node")
	}
	defer func() {
		r.isActive.Store(false)
		r.takeLines()
	}()
	lines := appendLine(nil, &Span{Kind: "trace", Name: "start", Peer: localID, StartedAt: time.Now(), EndedAt: time.Now()})
	for isLast := false; ; lines = r.takeLines() {
		if _, err := output.Write(lines); err != nil {
			return fmt.Errorf("write the phase trace: %w", err)
		} else if isLast {
			return nil
		}
		select {
		case <-time.After(writeInterval):
		case <-ctx.Done():
			isLast = true
		}
	}
}

func (r *Recorder) takeLines() (lines []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if lines = r.buffer; r.droppedCount > 0 {
		lines = appendLine(lines, &Span{Kind: "trace", Name: "dropped", Value: r.droppedCount, StartedAt: time.Now(), EndedAt: time.Now()})
	}
	r.buffer, r.droppedCount = nil, 0
	return lines
}

package store

import (
	"io"
	"time"
)

const (
	// pacedBytesPerSecond is above the rate of segments that one core can ingest.
	pacedBytesPerSecond = 6 << 20
	// maxPacedTime after its first write, an operation continues at full speed.
	maxPacedTime = 700 * time.Millisecond
	// A build that starts within backlogInterval of the last append is behind, and is not paced.
	backlogInterval = 100 * time.Millisecond
)

// pacer spreads the build or the transfer of a fresh segment over time. On one core,
// either would otherwise delay every request of those 100 to 300 ms (journal/scaling.md).
// A nil pacer never waits.
type pacer struct {
	start     time.Time
	byteCount int64
}

// waitForTurn returns when the next byteCount bytes are due.
func (p *pacer) waitForTurn(byteCount int) {
	if p == nil {
		return
	}
	if p.start.IsZero() {
		p.start = time.Now()
	}
	if due := time.Duration(p.byteCount) * time.Second / pacedBytesPerSecond; due < maxPacedTime {
		time.Sleep(due - time.Since(p.start))
		p.byteCount += int64(byteCount)
	}
}

// newBuildPacer returns the pacer of a build that starts now.
func (s *Store) newBuildPacer() *pacer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.manager.config.IsPaced || time.Since(s.lastAppendTime) < backlogInterval {
		return nil
	}
	return new(pacer)
}

// paceStream returns stream, paced if offsets are the newest of a spill. A receiver
// that asks for older ones is catching up.
func (s *Store) paceStream(stream io.Writer, offsets Range) io.Writer {
	if !s.manager.config.IsPaced || !s.options.Spill || offsets.Through < s.Status().Through {
		return stream
	}
	return &pacedWriter{stream: stream}
}

type pacedWriter struct {
	pacer
	stream io.Writer
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	w.waitForTurn(len(data))
	return w.stream.Write(data)
}

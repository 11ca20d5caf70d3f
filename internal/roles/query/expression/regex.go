package expression

import (
	"context"
	"io"
	"sync/atomic"
	"unicode/utf8"
)

// The work of a match is at most the bytes of its text times the instructions of its
// expression. One unit takes up to about 20 ns.
const (
	// checkpointWork is the work between two checkpoints.
	checkpointWork = 1 << 19
	// minCountedWork keeps the workers from sharing a counter for short matches. A page bounds their sum.
	minCountedWork = 1 << 13
	// maxUninterruptedWork is the most work of a match without a checkpoint. Only such
	// a match can use the faster algorithms of package regexp.
	maxUninterruptedWork = 1 << 23
)

// RegexMonitor bounds the work that the regular expressions of one scan do without
// a checkpoint. It is safe for concurrent use.
type RegexMonitor struct {
	ctx   context.Context
	yield func()

	work atomic.Int64
	// isInterrupted is set once ctx has ended a match, whose result is then arbitrary.
	isInterrupted atomic.Bool
}

// NewRegexMonitor returns a monitor that calls yield at each checkpoint until ctx ends.
func NewRegexMonitor(ctx context.Context, yield func()) *RegexMonitor {
	return &RegexMonitor{ctx: ctx, yield: yield}
}

// MonitorRegexes makes each regular expression of conditions report to monitor.
func MonitorRegexes(conditions []*Condition, monitor *RegexMonitor) {
	for _, c := range conditions {
		c.monitor = monitor
		c.SetMonitor(monitor)
		for _, alternative := range c.alternatives {
			MonitorRegexes(alternative, monitor)
		}
	}
}

// CheckResults returns an error if a match was interrupted. m may be nil.
func (m *RegexMonitor) CheckResults() error {
	if m == nil || !m.isInterrupted.Load() {
		return nil
	}
	return m.ctx.Err()
}

// addWork reports false if the match must end.
func (m *RegexMonitor) addWork(work int) bool {
	if m.work.Add(int64(work)) >= checkpointWork {
		m.work.Store(0)
		m.runCheckpoint()
	}
	return !m.isInterrupted.Load()
}

func (m *RegexMonitor) runCheckpoint() {
	if m.ctx.Err() != nil {
		m.isInterrupted.Store(true)
		return
	}
	m.yield()
}

// matchText reports whether regex matches text. m may be nil.
func (m *RegexMonitor) matchText(regex *compiledRegex, text []byte) bool {
	if work := len(text) * len(regex.prefilter); work > 0 && work <= maxUninterruptedWork {
		canMatch := (m == nil || work < minCountedWork || m.addWork(work)) && regex.prefilter.canMatch(text)
		if !canMatch || regex.isLiteral {
			return canMatch
		}
	}
	switch work := len(text) * regex.instructionCount; {
	case m == nil || work < minCountedWork:
		return regex.getProgram().Match(text)
	case work <= maxUninterruptedWork:
		return m.addWork(work) && regex.getProgram().Match(text)
	}
	return regex.getProgram().MatchReader(&monitoredReader{monitor: m, text: text, workPerByte: regex.instructionCount})
}

// findSubmatches is matchText with the result of regexp.Regexp.FindSubmatchIndex.
func (m *RegexMonitor) findSubmatches(regex *compiledRegex, text []byte) []int {
	// Each thread of a match copies the bounds of all groups.
	workPerByte := regex.instructionCount * (1 + len(regex.captureNames)/8)
	if work := len(text) * workPerByte; m != nil && work > maxUninterruptedWork {
		return regex.getProgram().FindReaderSubmatchIndex(&monitoredReader{monitor: m, text: text, workPerByte: workPerByte})
	} else if m != nil && work >= minCountedWork && !m.addWork(work) {
		return nil
	}
	return regex.getProgram().FindSubmatchIndex(text)
}

// monitoredReader is an io.RuneReader of text that ends early if monitor interrupts it.
type monitoredReader struct {
	monitor           *RegexMonitor
	text              []byte
	workPerByte, work int
}

func (r *monitoredReader) ReadRune() (rune, int, error) {
	if r.work >= checkpointWork {
		if !r.monitor.addWork(r.work) {
			r.text = nil
		}
		r.work = 0
	}
	if len(r.text) == 0 {
		return 0, 0, io.EOF
	}
	character, size := utf8.DecodeRune(r.text)
	r.text, r.work = r.text[size:], r.work+size*r.workPerByte
	return character, size, nil
}

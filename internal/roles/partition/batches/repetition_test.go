package batches

import (
	"testing"

	"github.com/torvik/tombline/internal/records/record"
)

func TestMayBeEmittedTwice(t *testing.T) {
	const millisecond, start = 1_000_000, 1_700_000_000_000_000_000
	newLog := func(eventTime, observedTime uint64) record.Row {
		return record.Row{Signal: record.Logs, Time: eventTime, Duration: observedTime - eventTime}
	}
	line, spanID := newLog(start, start), [8]byte{1}
	for name, testCase := range map[string]struct {
		rows     []record.Row
		expected bool
	}{
		"no rows":                       {nil, false},
		"one millisecond":               {[]record.Row{line, line}, true},
		"line within a span":            {[]record.Row{{Signal: record.Logs, Time: start, SpanID: spanID}}, true},
		"line in a span without a time": {[]record.Row{{Signal: record.Logs, SpanID: spanID}}, true},
		"later observed millisecond":    {[]record.Row{newLog(start, start+millisecond)}, true},
		"earlier observed millisecond":  {[]record.Row{newLog(start, start-millisecond)}, true},
		"finer observed time":           {[]record.Row{line, newLog(start, start+1000)}, false},
		"two milliseconds":              {[]record.Row{line, newLog(start+millisecond, start+millisecond)}, false},
		"microseconds":                  {[]record.Row{newLog(start+1000, start+1000)}, false},
		"last row without a time":       {[]record.Row{newLog(start+1, start+1), newLog(0, 0)}, true},
		"span of one millisecond":       {[]record.Row{{Signal: record.Traces, Time: start, SpanID: spanID}}, false},
		"span without a time":           {[]record.Row{{Signal: record.Traces, SpanID: spanID}}, false},
		"data point of one millisecond": {[]record.Row{{Signal: record.Metrics, Time: start}}, false},
		"data point without a time":     {[]record.Row{{Signal: record.Metrics}}, true},
	} {
		if actual := mayBeEmittedTwice(testCase.rows); actual != testCase.expected {
			t.Errorf("%s: mayBeEmittedTwice() = %t, expected %t", name, actual, testCase.expected)
		}
	}
}

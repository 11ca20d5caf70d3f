package expression

import (
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
)

func FuzzCompileFilter(f *testing.F) {
	f.Add(uint8(0), "status", "eq", "error")
	f.Add(uint8(0), "trace_id", "ne", "4BF92F3577B34DA6A3CE929D0E0E4736")
	f.Add(uint8(0), "events.time", "lt", "2027-01-07T10:00:00Z")
	f.Add(uint8(1), "severity", "ge", "WARN")
	f.Add(uint8(1), "body", "regex", "a+")
	f.Add(uint8(2), ".type", "eq", "gauge")
	f.Fuzz(func(t *testing.T, signalIndex uint8, key, operator, value string) {
		signal := record.Signals[int(signalIndex)%len(record.Signals)]
		compiled, err := CompileFilter(signal, Filter{Key: Key{Name: key}, Operator: Operator(operator), Value: value})
		if err == nil {
			if compiled.testText([]byte(value)); compiled.field != nil {
				compiled.testField(&record.Row{Signal: signal, Name: []byte(value)}, new([]byte))
			}
		} else if len(value) > 40 && !strings.Contains(value, " ") && strings.Contains(err.Error(), value) {
			t.Fatalf("the error %q repeats the value (I10)", err)
		}
	})
}

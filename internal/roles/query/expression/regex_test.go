package expression

import (
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestMonitoredMatchEqualsPlainMatch(t *testing.T) {
	monitor := NewRegexMonitor(t.Context(), func() {})
	rapid.Check(t, func(t *rapid.T) {
		drawText := func(name string, parts ...string) string {
			return strings.Join(rapid.SliceOfN(rapid.SampledFrom(parts), 0, 6).Draw(t, name), "")
		}
		regex, err := newCompiledRegex(drawText("pattern", "a", "é", ".", ".*", "^", "$", `\b`, "|", "(?m)", "(?i)", `\x{fffd}`, "[^a]"))
		if err != nil {
			t.Fatal(err)
		}
		text := []byte(drawText("text", "a", "A", "é", " ", "\n", "\xff", "\xc3"))
		regex.instructionCount = maxUninterruptedWork
		if actual, expected := monitor.matchText(regex, text), regex.getProgram().Match(text); actual != expected {
			t.Fatalf("matchText(%s, %q) = %t, expected %t", regex.getProgram(), text, actual, expected)
		}
	})
}

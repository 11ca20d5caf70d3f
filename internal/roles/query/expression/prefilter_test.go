package expression

import (
	"regexp"
	"strings"
	"testing"
)

func FuzzPrefilterKeepsTheResultOfARegex(f *testing.F) {
	for _, pattern := range []string{"(?i)timeout", "(?i)kelvins", `retry \d of`, "(ab)+|cd|(?i:EF)", `\x{FFFD}x`, "a|", "(?i)straße", "(?i)`@", strings.Repeat("ab", 40)} {
		for _, text := range []string{"", "TimeOut", "a long line with a TIMEOUT", "\u212Aelvin\u017F", "retry 4 of 5", "xxxxxxxxxxxeF", "\xffx", "STRA\u1E9EE", "@`", strings.Repeat("ab", 39)} {
			f.Add(pattern, text)
		}
	}
	f.Fuzz(func(t *testing.T, pattern, text string) {
		regex, err := compileRegex(pattern)
		if err != nil {
			return
		}
		if actual, expected := (*RegexMonitor)(nil).matchText(regex, []byte(text)), regexp.MustCompile(pattern).MatchString(text); actual != expected {
			t.Errorf("%q on %q gives %v, expected %v", pattern, text, actual, expected)
		}
	})
}

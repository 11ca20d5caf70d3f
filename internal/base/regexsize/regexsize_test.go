package regexsize

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func getLiveHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestSizeBoundsTheMemoryOfAnExpression(t *testing.T) {
	for _, expression := range []string{
		`^\pL{900}$`, `^[\pL\pN]{1,255}$`, `^(?:(\pL)\pN){200}$`, strings.Repeat(`\pL\PL`, 128), `^(?:a|b\pL|c\pN){90}$`,
		"(?:" + strings.Repeat("ab", 50) + "){1000}", "(?i)" + strings.Repeat(`[B-\x{1e900}]`, 20), strings.Repeat("()", 300) + "(?:.?){1000}x",
	} {
		_, size, err := Parse(expression)
		require.NoError(t, err)
		for expectedBytes, compile := range map[int]func() (*regexp.Regexp, error){
			size.GetCompiledBytes():                                 func() (*regexp.Regexp, error) { return Compile(expression, size) },
			size.ClassBytes + size.ProgramBytes + size.OnePassBytes: func() (*regexp.Regexp, error) { return regexp.Compile(expression) },
		} {
			runtime.GC() // A pool keeps the state of a match for two collections.
			startBytes := getLiveHeapBytes()
			compiled, err := compile()
			require.NoError(t, err)
			compiled.MatchReader(strings.NewReader("aaaa"))
			if actualBytes := getLiveHeapBytes() - startBytes; actualBytes > expectedBytes+64<<10 {
				t.Errorf("%.30s takes %d bytes, expected at most %d", expression, actualBytes, expectedBytes)
			}
			runtime.KeepAlive(compiled)
		}
	}
}

func TestParseRefusesManyUnicodeClasses(t *testing.T) {
	for _, class := range []string{`\pL`, `\P{Greek}`, `(?i)[B-\x{1e900}]`, `(?si:[B-𞤀])`} {
		if _, _, err := Parse(strings.Repeat(class, MaxUnicodeClassCount+1)); !errors.Is(err, ErrTooManyClasses) {
			t.Errorf("%s: error %v, expected %v", class, err, ErrTooManyClasses)
		}
	}
}

func TestHyphensBeforeAnyClassAreNoRanges(t *testing.T) {
	for _, suffix := range []string{"", "[0-9]+"} {
		_, _, err := Parse("(?i)(?:" + strings.Repeat("店舗-東京|", MaxUnicodeClassCount+1) + "svc-กรุง)" + suffix)
		require.NoError(t, err)
	}
}

func FuzzCompileEqualsRegexp(f *testing.F) {
	for _, expression := range []string{`^a|^b`, `^(a)(?P<b>b*)$`, `(?i)^k{2,5}`, `^\Qa(`, `(?:a*)*x{0}`, `^(?:a|){3,}`, `{2}`, ``} {
		f.Add(expression, "abKk{2}")
	}
	f.Fuzz(func(t *testing.T, expression, text string) {
		parsed, size, err := Parse(expression)
		if err != nil || size.InstructionCount > 10_000 {
			return
		}
		program, err := syntax.Compile(parsed.Simplify())
		require.NoError(t, err)
		if len(program.Inst) > size.InstructionCount {
			t.Errorf("the program has %d instructions, expected at most %d", len(program.Inst), size.InstructionCount)
		}
		compiled, err := Compile(expression, Size{OnePassBytes: maxOnePassBytes + 1})
		require.NoError(t, err)
		if actual, expected := compiled.FindStringSubmatchIndex(text), regexp.MustCompile(expression).FindStringSubmatchIndex(text); !slices.Equal(actual, expected) {
			t.Errorf("the match is %v, expected %v", actual, expected)
		}
	})
}

package expression

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
)

func FuzzMatchedTextsAreThoseOfTheRegex(f *testing.F) {
	for _, expression := range []string{"^(?s:ab|ac|)$", "^a[b-d]?(e|f)$", "^(?i:ab)$", "^a|ab$", "ab", "^ab*$", "^a.$", "(?m)^ab$", `^a\x{FFFD}$`, "^$", `^a\bb$`} {
		for _, text := range []string{"", "ab", "Ab", "abe", "cab", "a\xff", "ab\nc"} {
			f.Add(expression, text)
		}
	}
	f.Fuzz(func(t *testing.T, expression, text string) {
		compiled, err := CompileFilter(record.Logs, Filter{Key: Key{Name: "service_name", IsLabel: true, Scope: ScopeResource}, Operator: Regex, Value: expression})
		if err != nil {
			return
		}
		if texts := compiled.listMatchedTexts(); texts != nil && slices.Contains(texts, text) != compiled.regex.getProgram().MatchString(text) {
			t.Fatalf("the texts of %q are %q, which is wrong for %q", expression, texts, text)
		}
	})
}

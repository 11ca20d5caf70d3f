package subject_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"strconv"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// Each line of pickles.jsonl is an output of CPython with the user ID Value and the unrelated number 77120034.
func TestPickles(t *testing.T) {
	lines, err := os.ReadFile("testdata/pickles.jsonl")
	require.NoError(t, err)
	matcher := newMatcher(t)
	for line := range bytes.Lines(lines) {
		var sample struct{ Value, Hex, Repr string }
		require.NoError(t, json.Unmarshal(line, &sample))
		raw, err := hex.DecodeString(sample.Hex)
		require.NoError(t, err)
		for _, text := range []string{string(raw), "cache set " + sample.Repr + " ok", `{"message":` + strconv.Quote(sample.Repr) + "}"} {
			for value, expected := range map[string]bool{sample.Value: true, "77120034": false} {
				if isErasedFromText(t, matcher, "user.id", value, text) != expected {
					t.Errorf("match of %s = %t, expected %t in %q", value, !expected, expected, text)
				}
			}
		}
	}
}

func FuzzPickle(f *testing.F) {
	f.Add([]byte("}\x94("), []byte("J\x0f\xac\xdf\x02h\x01]\x94(h\x02K\x01eu."))
	matcher := newMatcher(f)
	f.Fuzz(func(_ *testing.T, before, after []byte) {
		const header = "\x80\x04\x95\x00\x00\x00\x00\x00\x00\x00\x00"
		for key, start := range map[string]string{"\x8c\x07user_id\x94": header, "\x8c\x04User\x94": header, "U\x07user_id": "}q\x00", "ca\nUser\n": "(dp0\n"} {
			text := start + string(before) + key + string(after)
			findTextSubjects(matcher, text)
			findTextSubjects(matcher, strconv.QuoteToASCII(text))
		}
	})
}

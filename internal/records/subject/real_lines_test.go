package subject_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// Each text of the file is the output of the library or server in its source, run with that user ID.
func TestOutputOfRealSoftware(t *testing.T) {
	// Most texts also have unrelatedNumber, as a fare or as the ID of a trip.
	const unrelatedNumber = "77120034"
	file, err := os.Open("testdata/real_lines.jsonl")
	require.NoError(t, err)
	defer file.Close()
	matcher := newMatcher(t)
	for decoder := json.NewDecoder(file); decoder.More(); {
		var line struct{ Source, Value, Text string }
		require.NoError(t, decoder.Decode(&line))
		if !isErasedFromText(t, matcher, "user.id", line.Value, line.Text) {
			t.Errorf("%s: %s does not match in %q", line.Source, line.Value, line.Text)
		}
		if isErasedFromText(t, matcher, "user.id", unrelatedNumber, line.Text) {
			t.Errorf("%s: %s matches in %q", line.Source, unrelatedNumber, line.Text)
		}
	}
}

func TestNumberBesideAWrappedKeyOrATypeTagStays(t *testing.T) {
	matcher := newMatcher(t)
	for _, text := range []string{
		`count(user_id) = 48213007`, `len(user_id): 48213007`, `user_id.length=48213007`, `user_id[gt]=48213007`, `user_id_in_cache=48213007`, `SET a = 48213007 = user_id`,
		`{"type":"user","id":48213007}`, `{"role":"User","id":48213007}`, `{"type":"users"},{"id":48213007}`, `issue #22: user #2248213007`, `[User] 48213007 rows`,
		`Users(48213007)`, `{"columns":["fare","user_id"],"values":[[48213007,7]]}`, `no user_id. 48213007 rows`, "1) \"a\"\n2) \"user_id\"\n3) \"48213007\"",
	} {
		if isErasedFromText(t, matcher, "user.id", "48213007", text) {
			t.Errorf("48213007 matches in %q", text)
		}
	}
}

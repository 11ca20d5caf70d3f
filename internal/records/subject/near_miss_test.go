package subject_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"html"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/subject"
)

// sampleIDs has one value that needs its key, then distinctive ones.
var sampleIDs = []string{"48213007", "r-1000050", "usr_9f3a71c2", "7c9e6679-7425-40de-944b-e07fc1f90ae7"}

func isErasedFromText(t testingT, matcher *subject.Matcher, key, value, text string) bool {
	t.Helper()
	digest, err := matcher.DigestLookup(key, value)
	if err != nil {
		t.Fatalf("DigestLookup(%q, %q): %v", key, value, err)
	}
	return slices.Contains(findTextSubjects(matcher, text), digest)
}

func TestEachFormat(t *testing.T) {
	matcher := newMatcher(t)
	check := func(formats, values []string, expected bool) {
		for _, format := range formats {
			for _, value := range values {
				if text := strings.ReplaceAll(format, "$V", value); isErasedFromText(t, matcher, "user.id", value, text) != expected {
					t.Errorf("match of %q = %t, expected %t", text, !expected, expected)
				}
			}
		}
	}
	check(keyedFormats, sampleIDs, true)
	check(keylessFormats, slices.Concat(sampleIDs[1:], []string{"Ada+1@example.com", "åsa@example.no"}), true)
	check(slices.Concat(keylessFormats, unrelatedFormats), sampleIDs[:1], false)
}

func TestTokenBoundaries(t *testing.T) {
	matcher := newMatcher(t)
	for _, test := range []struct {
		value           string
		matches, misses []string
	}{
		{"r-1000050", []string{"/a/$V.png", "rider.$V.trips", "to+$V+now", "--$V", "r-\x1b[1;36m1000050\x1b[0m", "r%2D1000050", "@$V"}, []string{"$V.2", "$V@a", "a-$V", "$V%30", "R-1000050", "é$V"}},
		{"ada@example.com", []string{"mailto:$V?a", "ADA@EXAMPLE.COM", "ada%40example.com", "...$V"}, []string{"b.$V", "b+$V", "o'$V", "å$V", "$V.au", "$V-a.b"}},
		{
			"ada@example.com", []string{"?body=sent+to+ada%40example.com", "b'$V,bo@example.org'", `b'$V\r\n'`, "/a/$V.json", "$V.csv.gz", "entry '$V-NO'", "$V_1.png", "LIKE'$V'", "$V.parquet", "$V.1.log", "?q=receipt+for+$V"},
			[]string{"?to=b+$V", "?to=b%2Bada%40example.com", "'o'$V'", "VALUES ('o''$V')", "$V.json.no", "$V.xn--p1ai"},
		},
		{"o'brien@example.com", []string{"to <$V>", "'$V'", "VALUES ('o''brien@example.com')"}, nil},
		{"48213007", []string{`{"userId":{"low":$V,"high":0}}`, "userId: Long { high: 0, low: $V, unsigned: false }", "user_id=$V下单"}, []string{"user_id=$V·2", "user_id=$Vé"}},
		{"8589934591", []string{`{"userId":{"low":-1,"high":1}}`}, nil},
		{"7c9e6679-7425-40de-944b-e07fc1f90ae7", []string{"{7C9E6679-7425-40DE-944B-E07FC1F90AE7}", "topic user-$V-events"}, []string{"$V0", "0$V"}},
		{"00000000-0000-4000-8000-000001000370", []string{"for $V"}, nil},
		{"auth0|5f7c8ec7c33c", []string{"sub $V", "lock:$V:1"}, []string{"google|5f7c8ec7c33c"}},
		{"urn:rider:482130", []string{"for $V."}, []string{"urn:driver:482130"}},
		{"ada.l1815", []string{"for $V."}, []string{"b.$V"}},
		{"r-10005", []string{"user_id=$V"}, []string{"for $V"}},
		{"rider-abc-123", []string{"user_id=$V"}, []string{"for $V"}},
		{"48213007", []string{"user_id=$VL", "user_id: $Vn", "user_id=$V.0", "user_id:4.8213007e+07", "UserID:0x2dfac0f", "/users/$V.json", "paid by user $V.", "user_id=$Vi", "users.$V.events", "App.Models.User.$V"}, []string{"user_id=$Vms", "user_id=-$V", "user_id=0$V"}},
	} {
		for index, format := range slices.Concat(test.matches, test.misses) {
			if text, expected := strings.ReplaceAll(format, "$V", test.value), index < len(test.matches); isErasedFromText(t, matcher, "user.id", test.value, text) != expected {
				t.Errorf("match of %q in %q = %t, expected %t", test.value, text, !expected, expected)
			}
		}
	}
}

// In each text $V is a user ID and $N is an unrelated number.
func TestValueBelongsToItsOwnEntry(t *testing.T) {
	const userID, unrelatedNumber = "48213007", "77120034"
	matcher, replacer := newMatcher(t), strings.NewReplacer("$V", userID, "$N", unrelatedNumber)
	for name, entries := range map[string][]string{
		"table with an index":      {"INFO\n   fare   user_id\n0     3   $V", "user_id=7 $N"},
		"table without an index":   {"INFO\nuser_id   fare\n$V  3", "$N user_id=7"},
		"row without padding":      {"INFO\nuser_id  name city\n$V Åsas $N"},
		"unclosed HTML table":      {"<tr><th>user_id</th></tr></thead>\n<tbody>\n  <tr><td>$V</td></tr>", "<tr><td>$N</td></tr>"},
		"truncated parameters":     {"where user_id=?", "where\n  fare=?\n  and a=?\nbinding parameter (1:BIGINT) <- [$N]", "user_id=$V"},
		"unindented condition":     {"where user_id=?\nand fare=?\nbinding parameter (1:BIGINT) <- [$V]"},
		"label after an escape":    {"WHERE a = $1 AND user_id = $2\nparameters: $1 = '7', $2 = '$V'", "WHERE a = ? AND b = ?]\n[parameters: (7, $N)]"},
		"label before an escape":   {`{"sql":"where user_id = $2 and a = $1","bindings":[7,"$V"]}`, "WHERE a = $1 AND b = $2]\n[parameters: (7, $N)]"},
		"literal #22 in SQL":       {"WHERE user_id = ? AND note = '#22' AND b = ?]\n[parameters: ($V, $N)]"},
		"truncated JSON":           {`{"user":{"id":$V}`, `{"id":$N}`},
		"key that starts a string": {`"user":map[string]interface {}{"id":$V}`, `{"user":"ada","id":$N}`},
		"pair between two lists":   {"[7]", `{<<"user_id">>,<<"$V">>}`, `{"columns":["fare"],"values":[[$N]]}`},

		"statement without parameters": {"select 1 where a = $1 and user_id = $2\nselect 1 where user_id = $1 and b = $2\nparameters: $1 = '$V', $2 = '$N'"},
		"statements with a log prefix": {"LOG: insert into t (a, user_id) values ($1, $2)", "LOG: update t set user_id = $1 where b = $2 [$V, $N]"},
		"statements in JSON":           {`{"sql":"select 1 where a = $1 and user_id = $2"}`, `{"sql":"select 1 where user_id = $1 and b = $2","bindings":[$V,$N]}`},
		"interleaved statements":       {"select 1 where user_id = $1\nselect 1 where a = $1\nparams: [$V]\nparams: [7]"},
		"nested log entries":           {"select 1 where user_id = $1\nselect 1 where a = $1\nparams: [7]\nparams: [$V]"},
		"batch with shared parameters": {"delete from a where user_id = $1;\ndelete from b where c = $1\nparams: [$V]"},
		"statement quoted in an error": {"select 1 where a = $1 and user_id = $2\nLINE 1: select 1 where a = $1 an...\nparams: [$N, $V]"},
		"union":                        {"select 1 where user_id = $1\nunion all\nselect 1 where a = $1\nparams: [$V]"},
		"common table expression":      {"with a as (select 1 where user_id = $1)\nselect 1 where b = $1\nparams: [$V]"},
		"subquery":                     {"select 1 where user_id = $1 and a in (\nselect 1 where b = $1)\nparams: [$V]"},
		"upsert":                       {"insert into t (a, user_id) values ($2, $1) on conflict (a) do\nupdate set b = $1\nparams: [$V, $N]"},
		"verb in a comment":            {"select 1 where user_id = $1\n-- next: select more\nor a = $1\nparams: [$V]"},
		"verb in a literal":            {"select 1 where user_id = $1 and a = '\nselect one' or b = $1\nparams: [$V]"},

		"adjacent CSV tables":            {"user_id,fare\n$V,3\ntrip_id,fare\n$N,3"},
		"adjacent Markdown tables":       {"| a | user_id |\n|---|---|\n| 3 | $V |\n| b | trip_id |\n|---|---|\n| 3 | $N |"},
		"adjacent aligned tables":        {"INFO\n   fare   user_id\n0     3  $V\n   fare     bytes\n0     3  $N"},
		"adjacent HTML tables":           {"<tr><th>a</th><th>user_id</th></tr><tr><td>3</td><td>$V</td></tr><tr><th>a</th><th>trip_id</th></tr><tr><td>3</td><td>$N</td></tr>"},
		"HTML row of th elements":        {"<tr><th>user_id</th></tr><tr><th>ada</th></tr><tr><td>$V</td></tr>"},
		"rows of words":                  {"user_id,fare\n7,3\nada,free\n7,3\nno_id,NULL\n$V,$N"},
		"key in the last column":         {"INFO\nfare,user_id\n$N,$V"},
		"key in the last aligned column": {"INFO\nfare      user_id\n$N  $V"},
		"value on the next line":         {"INFO\nretrying, user_id\n$V"},
		"repeated header":                {"user_id,fare\n7,3\nuser_id,fare\n$V,$N"},
		"header of two rows":             {"user_id,fare\nid,fare\n$V,$N"},

		"key before an unindented where":     {"update t set user_id=?\nwhere fare=?\nbinding parameter (1:BIGINT) <- [$V]"},
		"key in an unindented where":         {"update t set fare=?\nwhere user_id=?\nbinding parameter (1:BIGINT) <- [$N]", "user_id=$V"},
		"unindented assignments":             {"update t set\nuser_id=?,\nfare=?\nfrom b\nwhere\nc=?\nbinding parameter (1:BIGINT) <- [$V]"},
		"keyword in a log prefix":            {"Order service: select 1 where fare=?\nOrder service: select 1 where user_id=?\nbinding parameter (1:BIGINT) <- [$V]"},
		"key before an unindented set":       {"update t join u on u.user_id=?\nset fare=? where a=?\nbinding parameter (1:BIGINT) <- [$V]"},
		"key in an unindented set":           {"update t join u on u.fare=?\nset user_id=?\nbinding parameter (1:BIGINT) <- [$N]", "user_id=$V"},
		"key after an unindented expression": {"select case when fare=?\n+ 1 > a\nthen 1 end from t where user_id=?\nbinding parameter (1:BIGINT) <- [$N]", "user_id=$V"},
		"key in an upsert":                   {"insert into t values (?) on conflict do\nupdate set user_id=?\nbinding parameter (1:BIGINT) <- [$N]", "user_id=$V"},
		"key after a table expression":       {"with a as (select 1 where fare=?)\nselect 1 where user_id=?\nbinding parameter (1:BIGINT) <- [$N]", "user_id=$V"},
		"statement after prose":              {"update t set user_id=?\nretrying\n  update t set fare=?\nbinding parameter (1:BIGINT) <- [$N]", "user_id=$V"},
		"nested Perl objects":                {"bless( {\n 'a' => bless( { 'id' => $N }, 'Trip' ),\n 'id' => $V,\n 'z' => bless( { 'id' => $N }, 'Trip' )\n }, 'My::User' );"},
		"Perl object in another":             {"bless({'id' => $N, 'a' => bless({'id' => $V}, 'User')}, 'Trip')"},
		"truncated statement":                {"update t set fare=?,\nselect 1 where user_id=?\nbinding parameter (1:BIGINT) <- [$V]"},
		"unindented subquery":                {"where user_id=? and a in (select b from c\nwhere d=?)\nbinding parameter (1:BIGINT) <- [$V]"},
	} {
		texts := []string{replacer.Replace(strings.Join(entries, entrySeparator))}
		for _, encode := range encoders {
			texts = append(texts, encode(texts[0]))
		}
		for _, text := range texts {
			for value, expected := range map[string]bool{userID: true, unrelatedNumber: false} {
				if isErasedFromText(t, matcher, "user.id", value, text) != expected {
					t.Errorf("%s: match of %s = %t, expected %t in %q", name, value, !expected, expected, text)
				}
			}
		}
	}
}

// encoders are what pipelines do to a log line.
var encoders = []func(string) string{
	func(text string) string {
		encoded, _ := json.Marshal(map[string]string{"log": text})
		return string(encoded)
	},
	strconv.Quote, url.PathEscape, html.EscapeString,
	strings.NewReplacer(`\`, `\x5C`, `"`, `\x22`, "\n", `\x0A`, "\x1b", `\x1B`).Replace,
}

func generateID(random *rand.Rand, kind int) string {
	switch kind {
	case 0:
		return strconv.Itoa(1e7 + random.IntN(9e7))
	case 1:
		return fmt.Sprint("r-", 1e6+random.IntN(9e6))
	case 2:
		return fmt.Sprintf("usr_%04x%04d", random.IntN(1<<16), random.IntN(1e4))
	}
	return fmt.Sprintf("%08x-7425-40de-944b-%012x", random.Uint32(), random.Uint64()>>16)
}

const entrySeparator = "\nINFO next entry\n"

var (
	anyFormats = slices.Concat(keyedFormats, keylessFormats)
	seedCount  = flag.Uint64("nearmiss.seeds", 10_000, "number of seeds of TestErasureRemovesOnlyItsSubject")
)

// generateNearMissText joins lines about other people, near misses and, for a number, lines with
// that number under other keys. Half of the texts also get one line of value, and are expected to match.
func generateNearMissText(seed uint64) (text, value string, expected bool) {
	random := rand.New(rand.NewPCG(seed, 0))
	choose := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	kind := random.IntN(6) % 4 * random.IntN(2)
	value = generateID(random, kind)
	var lines []string
	for range 1 + random.IntN(3) {
		other := choose(generateID(random, kind), value+"0", "1"+value, "x"+value, value+"x", value+"-2", value+"_2", value+".2", value[1:], value[:len(value)-1])
		if kind == 0 && random.IntN(2) == 0 {
			lines = append(lines, strings.ReplaceAll(choose(unrelatedFormats...), "$V", value))
		} else {
			lines = append(lines, strings.ReplaceAll(choose(anyFormats...), "$V", other))
		}
	}
	expected = random.IntN(2) == 0
	if expected {
		lines = slices.Insert(lines, random.IntN(len(lines)+1), strings.ReplaceAll(choose(keyedFormats...), "$V", value))
	}
	text = strings.Join(lines, entrySeparator)
	for range random.IntN(4) {
		text = encoders[random.IntN(len(encoders))](text)
	}
	return text, value, expected
}

func TestErasureRemovesOnlyItsSubject(t *testing.T) {
	matcher := newMatcher(t)
	for seed := range *seedCount {
		if text, value, expected := generateNearMissText(seed); isErasedFromText(t, matcher, "user.id", value, text) != expected {
			t.Errorf("seed %d: match of %s = %t, expected %t in %q", seed, value, !expected, expected, text)
		}
	}
}

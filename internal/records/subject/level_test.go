package subject_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// matchLevel is what a record says about one value, as in docs/reference/matching.md.
type matchLevel string

const (
	noMatch matchLevel = "no match"
	// recordOnly is also the level of a comparison, whose owner has another digest.
	recordOnly        matchLevel = "record only"
	uncountedMention  matchLevel = "uncounted mention"
	mention           matchLevel = "mention"
	uncountedIdentity matchLevel = "uncounted identity"
	identity          matchLevel = "identity"
)

func listBodyOwners(matcher *subject.Matcher, body any) []record.Owner {
	return matcher.AppendNamedSubjects(nil, &record.Row{Signal: record.Logs, Body: encodeValue(body)})
}

func findLevel(t *testing.T, matcher *subject.Matcher, key, value string, row *record.Row) matchLevel {
	t.Helper()
	for _, owner := range matcher.AppendNamedSubjects(nil, row) {
		if owner.Digest != digestSubject(t, matcher, key, value) {
			continue
		}
		group := matcher.KeyGroups().GetGroup(owner.Key)
		level := map[link.Level]matchLevel{link.Identity: identity, link.Mention: mention}[group.Level]
		if group.IsUncounted {
			return "uncounted " + level
		}
		return level
	}
	digest, err := matcher.DigestLookup(key, value)
	require.NoError(t, err)
	if slices.Contains(matcher.AppendSubjects(nil, row), digest) {
		return recordOnly
	}
	return noMatch
}

// expectLevels checks the level of value in each body. In a text, $V stands for value.
func expectLevels(t *testing.T, matcher *subject.Matcher, key, value string, bodiesByLevel map[matchLevel][]any) {
	t.Helper()
	for expected, bodies := range bodiesByLevel {
		for _, body := range bodies {
			forms := []any{body}
			if text, isText := body.(string); isText {
				text = strings.ReplaceAll(text, "$V", value)
				forms = []any{text, formatJSON([]entry{{"log", text}})}
			}
			for _, form := range forms {
				if actual := findLevel(t, matcher, key, value, &record.Row{Signal: record.Logs, Body: encodeValue(form)}); actual != expected {
					t.Errorf("%s=%s in %q: %s, expected %s", key, value, form, actual, expected)
				}
			}
		}
	}
}

func TestIDThatIsJoinedToAWord(t *testing.T) {
	matcher := newMatcher(t)
	for _, value := range sampleIDs {
		expectLevels(t, matcher, "user.id", value, map[matchLevel][]any{
			identity: {"GET user:$V", "user:$V:profile"},
			mention: {
				"joined channel user_$V", "private-user-$V.", "user_$V_profile", "/avatars/User_$V.png", "user_id_$V", []entry{{"channel", "user_" + value}},
				"GET user:$V_profile", "cache:user:$V-recent-trips", "user:$V.json", "user:$V_cart:7", "user=$V", "User($V)", `{"user":"$V"}`, []entry{{"user", value}},
			},
			noMatch: {"superuser_$V", "trip_$V", "user_table_$V", "user:$V-2", "user_id=$V_profile", "user_id=$V-b", "/users/$V-b"},
		})
	}
	const prefixed = "user_48213007"
	expectLevels(t, matcher, "user.id", "48213007", map[matchLevel][]any{noMatch: {
		"user_$V-2", "user_$V0", "user_$V@example.com", "user_$V%40example.com", "user_id=user_$V", `{"userId":"user_$V"}`, "username=user_$V", "/users/user_$V", "user_ids=[user_7, user_$V]",
		[]entry{{"enduser.id", prefixed}}, []entry{{"user", []entry{{"id", prefixed}}}}, []entry{{"key", "user.id"}, {"value", prefixed}}, []any{"user_id", prefixed},
	}})
	expectLevels(t, matcher, "user.id", "2027", map[matchLevel][]any{noMatch: {"user_$V", "user:$V_profile"}})
	expectLevels(t, matcher, "user.id", prefixed, map[matchLevel][]any{identity: {"user_id=$V"}, recordOnly: {"joined channel $V"}})
	expectLevels(t, matcher, "user.id", "48213007_profile", map[matchLevel][]any{uncountedIdentity: {"user_id:$V"}, uncountedMention: {"user:$V"}})
}

func TestListWithoutBrackets(t *testing.T) {
	matcher := newMatcher(t)
	expectLevels(t, matcher, "user.id", "48213007", map[matchLevel][]any{
		mention: {
			"user_id=59990020,$V,59990021", "user_id=$V,59990021", "user_id=59990020, $V done", "?user_id=59990020%2C$V&a=1", "user_id=731,$V.", "user_id=59990020;$V", "user_id=59990020|$V",
			"user_id=" + strings.Repeat("59990020,", 300) + "$V", `{"userId":"59990020,$V"}`, "user_id='59990020', '$V'", "user_ids: 59990020, $V", "user_ids=59990020 $V",
			`{"userIds":"59990020,$V"}`, "/users/59990020,$V/trips", []entry{{"x-user-id", "59990020, 48213007"}},
		},
		identity: {"user_id=$V,200,512", "user_ids=7,$V", "user_id=$V, trip=77120034", "user_id=$V, 77120034 bytes"},
		noMatch:  {"user_id=7, $V", "user_id=59990020,Bergen,$V", "user_id=59990020, $V bytes", "GET,user_id=731,$V", `{"user_id":59990020,"$V":1}`, "user_id=59990020,$V-2"},
	})
	expectLevels(t, matcher, "user.id", "731", map[matchLevel][]any{
		mention:    {"user_id=$V,732,733", "user_id=729,730,$V", "user_id=48213007,$V,48213008", []entry{{"user.id", "730,731,732"}}},
		recordOnly: {"user=730,$V,732"},
		noMatch:    {"user_id=48,213,$V", "user_id=$V,213,007", "user_id=48213007,$V"},
	})
	expectLevels(t, matcher, "user.id", "731732733", map[matchLevel][]any{mention: {"user_id=731,732,733"}})
	expectLevels(t, matcher, "user.id", "r-12", map[matchLevel][]any{mention: {"user_id=r-7,$V"}, noMatch: {"user_id=u-7,$V"}})
}

func TestObjectThatMayBeTheUser(t *testing.T) {
	expectLevels(t, newMatcher(t), "user.id", "48213007", map[matchLevel][]any{
		mention: {
			"Created patron for user: Patron(id=$V)", "Loaded patron for user: Patron(id=$V)", "Created beacon for user: Beacon(id=$V)", "User{Model:{ID:$V}}",
			"Sent mail for user: {id=$V, note=thanks, userId=8}", "Sent mail for user: {ID:$V Note:5 stars UserID:8}", "Sent mail for user: {ID:$V Link:/?userId=8}", `Loaded trip for user: {"id":$V}`,
			"Found trips for user: [{'id': $V}, {'id': 7}]", "Result for user: [ {id: $V}, {count: 1} ]", "Result for user: [{id=$V}... (truncated)", "Sending receipts for users: [{'id': $V}]",
			`Trip loaded for user: {"id":$V}`, "Payment failed for user: PaymentIntent(id=$V)", "Sent mail for user: {id=$V, bio=2nd... userId=8}",
			`WHERE "promotion_users"."id" = $V`, "UPDATE wallet_users SET a = 5 WHERE id = $V", "refreshed torvik/user:$V",
		},
		noMatch: {"Trip(id=$V)", "Booked ride for user: Trip(id=$V)", `Created trip for user: {"id":$V,"note":"thanks","userId":8}`},
	})
}

func TestComparisonCountsButLinksNothing(t *testing.T) {
	matcher := newMatcher(t)
	comparisons := []any{
		"user_id > $V", "user_id>$V", `"t"."user_id">=$V`, "user_id <= $V", "user_id != $V", "user_id <> '$V'", "user_id NOT IN ($V)", "user_id BETWEEN $V AND 7", "?user_id=gt.$V", "?user_id=not.eq.$V",
		"FROM users WHERE id > $V", "user_id > ? [parameters: ($V,)]",
	}
	expectLevels(t, matcher, "user.id", "48213007", map[matchLevel][]any{
		recordOnly: comparisons, identity: {"<userId>$V</userId>", `<entry key="user_id">$V`, "user_id => $V", "user_id <=> $V", "user_id IN ($V)", "?user_id=eq.$V"},
	})
	for _, format := range comparisons {
		first, second := listBodyOwners(matcher, strings.ReplaceAll(format.(string), "$V", "48213007")), listBodyOwners(matcher, strings.ReplaceAll(format.(string), "$V", "48213008"))
		if len(first) != 1 || first[0].Key != listBodyOwners(matcher, "user_48213007")[0].Key || slices.Equal(first, second) {
			t.Errorf("%q has the owners %v and %v for two values, expected a counted mention for each", format, first, second)
		}
	}
}

func TestWordUnderAKey(t *testing.T) {
	expectLevels(t, newMatcher(t), "user.id", "ada", map[matchLevel][]any{identity: {`user_id="ada"`}, mention: {"user_id=ada"}, uncountedMention: {"user_id: ada", "t.user_id = ada"}})
	expectLevels(t, newMatcher(t), "user.id", "admin", map[matchLevel][]any{uncountedMention: {"user_id=admin", `user_id="admin"`}, recordOnly: {"user_id != 'admin'"}})
}

func TestMentionInAResourceDoesNotCount(t *testing.T) {
	row := &record.Row{Signal: record.Logs, Resource: encodeResource(encodeAttribute("container.image.name", encodeString("torvik/user:1048213")))}
	if actual := findLevel(t, newMatcher(t), "user.id", "1048213", row); actual != uncountedMention {
		t.Errorf("the tag of an image in a resource: %s, expected %s", actual, uncountedMention)
	}
}

func TestLongerKeysCountSeparately(t *testing.T) {
	matcher := newMatcher(t, subject.Rules{OtherPartyKeys: []string{"courier_user_id"}})
	getKeyID := func(key string) record.KeyID { return listBodyOwners(matcher, key+"=48213007")[0].Key }
	for _, test := range []struct {
		first, second string
		expected      bool
	}{
		{"user.id", "app.user.id", true}, {"user.id", "x-user-id", true}, {"user.id", "HTTP_X_USER_ID", true}, {"driver_user_id", "trip.driverUserId", true},
		{"user.id", "driver_user_id", false}, {"referrer_user_id", "driver_user_id", false},
	} {
		if actual := getKeyID(test.first) == getKeyID(test.second); actual != test.expected {
			t.Errorf("%s and %s count together: %t, expected %t", test.first, test.second, actual, test.expected)
		}
	}
	expectLevels(t, matcher, "user.id", "48213007", map[matchLevel][]any{
		identity: {"driver_user_id=$V"}, uncountedIdentity: {"courier_user_id=$V", "courierUserId=$V", []entry{{"courier.user.id", "48213007"}}},
	})
}

func TestDistinctiveValueAfterAnOperator(t *testing.T) {
	expectLevels(t, newMatcher(t), "user.email", "ada@example.com", map[matchLevel][]any{
		identity:   {"?email=eq.$V"},
		mention:    {"?select=id&email=ilike.ada%40example.com 200", "?email=like.$V"},
		recordOnly: {"?email=neq.$V", "?email=not.ilike.$V", "?email=gt.$V", "?contact=eq.$V", "?or=(phone.is.null,contact.ilike.$V)", "?email=ilike.*$V*", []entry{{"filter", "ilike.ada@example.com"}}},
		noMatch:    {"?email=anna.$V", "sent to gt.$V", "email=gt.$V", "sent to a.eq.$V"},
	})
	expectLevels(t, newMatcher(t), "user.email", "like.ada@example.com", map[matchLevel][]any{identity: {[]entry{{"email", "like.ada@example.com"}}}, recordOnly: {"email=$V"}})
}

func TestValueAsBytesOrUTF16(t *testing.T) {
	matcher := newMatcher(t)
	for _, value := range append([]string{"ada1@example.com", "4821300"}, sampleIDs...) {
		line := "INFO user_id=" + value
		littleEndian := strings.Join(strings.Split(line, ""), "\x00") + "\x00"
		expectLevels(t, matcher, "user.id", value, map[matchLevel][]any{
			identity: {littleEndian, "\ufffd\ufffd" + littleEndian, "\x00" + littleEndian[:len(littleEndian)-1], []byte("\xff\xfe" + littleEndian)},
			mention:  {fmt.Sprintf("user_id:%d", []byte(value)), "RecordHeader(key = user_id, value = " + strings.ReplaceAll(fmt.Sprintf("%d", []byte(value)), " ", ", ") + ")"},
			noMatch:  {littleEndian + "0\x00"},
		})
	}
	expectLevels(t, matcher, "user.id", "r-1000050", map[matchLevel][]any{recordOnly: {strings.Join(strings.Split("charged r-1000050", ""), "\x00")}})
}

func TestFallbackForAKeyWithoutAReadableValue(t *testing.T) {
	const parameters = `"ExpressionAttributeValues": {":rider": {"N": "$V"}, ":since": {"N": "77120034"}}`
	texts := []any{
		`{"KeyConditionExpression": "user_id = :rider", ` + parameters + `}`, `{` + parameters + `, "KeyConditionExpression": "user_id = :rider"}`,
		`{"ExpressionAttributeNames": {"#u": "user_id"}, "ExpressionAttributeValues": {":u1": {"N": "$V"}}, "Limit": 77120034}`,
		"--b\r\nContent-Disposition: form-data; name=\"user_id\"\r\nContent-Length: 8\r\n\r\n$V\r\n--b\r\nContent-Disposition: form-data; name=\"trip\"\r\n\r\n77120034\r\n--b--",
		`<Attribute Name="user_id" Format="basic"/><AttributeValue>$V</AttributeValue>`, "77120034 user_id was changed to $V, trip=77120034", "user_id\x12\x08$V",
		"WHERE user_id = :rider\nbound :rider => $V", `{"sentry.user":"id:$V"}`, `["sentry:user","id:$V"]`, "Unknown user: id=$V", []entry{{"sentry.user", "id:48213007"}},
	}
	matcher := newMatcher(t)
	expectLevels(t, matcher, "user.id", "48213007", map[matchLevel][]any{recordOnly: texts, noMatch: {
		"user_id = ? -- $V", "user_id = $1 -- $V", "user_id=null $V", "user_id is null: $V", "user_id=7, the user_id: (unset) $V", "SELECT user_id FROM trips WHERE id = $V",
		"missing user_id, trip_id=$V", "missing user_id in trip id $V", "missing user_id for Trip(id=$V)", `{"error":"no user_id","trips":[7, $V]}`, `{"error":"no user_id","fare":{"N":"$V"}}`,
		"no user_id after: 10.0.0.1:$V", "missing user_id for $V rows", "sent the email to $V", "GET /users/{userId} $V", []entry{{"sentry.user", "trip:48213007"}},
		"missing user_id." + strings.Repeat(" ", 600) + "$V",
	}})
	for _, text := range texts {
		if text, isText := text.(string); isText {
			expectLevels(t, matcher, "user.id", "77120034", map[matchLevel][]any{noMatch: {strings.ReplaceAll(text, "$V", "48213007")}})
			expectLevels(t, matcher, "user.id", "4821", map[matchLevel][]any{noMatch: {text}})
		}
	}
}

func TestSeriesOfValues(t *testing.T) {
	matcher := newMatcher(t)
	for _, value := range []string{"48213007", "r-12"} {
		other := map[string]string{"48213007": "59990020", "r-12": "r-7"}[value]
		for _, format := range []string{
			"user_ids=%s and %s", "user_ids=%s,\n%s", "user_ids=%s,,%s", "user_ids=%s\n%s", "user_ids=%s,null,%s", "user_id=%s | %s", "user_id=%s , %s", "user_id: %s -> %s", "user_id:%s->%s success",
			"user_id: %s => %s", "userId: '%s' → '%s'", "user_id=%s or %s.", "user_id changed from %s to %s", "merged user_id %s into %s", "user_id=%s (was %s)", "user_id=%s og %s", "user_id=%s и %s",
			"?user_ids=%s+%s", "user_id%%3D%s%%20and%%20%s", `{"userIds":"%s & %s"}`, "notified users %s, %s", "user %s was merged with %s", "user_ids=[%s] -> [%s]",
		} {
			for _, text := range []string{fmt.Sprintf(format, value, other), fmt.Sprintf(format, other, value)} {
				for _, form := range []string{text, formatJSON([]entry{{"log", text}})} {
					if !isErasedFromText(t, matcher, "user.id", value, form) {
						t.Errorf("%s does not match in %q", value, form)
					}
				}
			}
		}
	}
	expectLevels(t, matcher, "user.id", "48213007", map[matchLevel][]any{
		identity: {"user_id=$V and 59990020"},
		recordOnly: {
			"user_ids=59990020, 59990021 and $V", "user_ids=731, $V", "user_ids=$V", "user_id=59990020 $V", "user_id=59990020 ,$V", "user_id=5999002 -> $V",
			[]entry{{"user.id", "59990020 -> 48213007"}}, []entry{{"user_ids", "59990020 and 48213007"}}, []entry{{"user_ids", "48213007"}}, []entry{{"user_ids", int64(48213007)}},
		},
		noMatch: {
			"user_id=59990020 booked trip $V", "user_id=59990020, request $V", "user_id=59990020 trips 77120034 and $V", "user_id=59990020 and id $V", "user_id=59990020 pid=$V", "user_id=59990020 pid: $V",
			"user_id=59990020 and $V bytes", "user_id=59990020 200 $V", "user_id=59990 to $V", "user_id=59990020\n$V", "user_id=59990020. $V", "[user_id=59990020] $V", "/users/59990020/$V", "user:59990020:$V",
			"user_id = 59990020 AND fare > $V", "user_id = 59990020 AND trip_id IN ($V)", "user_id = ? AND a IN (77120034, $V)", "findByUserId(59990020, $V)", "no user_ids for job $V", "users: $V",
			"user_ids=7\n$V INFO", "user_id=59990020 to $V@example.com",
		},
	})
	expectLevels(t, matcher, "user.id", "200", map[matchLevel][]any{noMatch: {"user_ids=$V", "user_id=731 got $V"}})
}

// A scanner remembers the attribute keys that hold no subject. In the first row of each pair, only another attribute prevents the match.
func TestEarlierRowDoesNotHideAMatchInAKey(t *testing.T) {
	for _, test := range []struct{ otherKey, otherValue, key, value string }{
		{"user.id", "user_48213007", "user_48213007", "48213007"},
		{"http.route", "/users/ada", "/users/ada", "ada"},
	} {
		matcher, attribute := newMatcher(t), encodeAttribute(test.key, encodeString("on"))
		batch := record.Batch{Rows: []record.Row{
			{Signal: record.Logs, Attributes: slices.Concat(encodeAttribute(test.otherKey, encodeString(test.otherValue)), attribute)},
			{Signal: record.Logs, Attributes: attribute},
		}}
		matcher.FillSubjects(&batch)
		for index, row := range batch.Rows {
			if actual, expected := slices.Contains(row.Subjects, digestSubject(t, matcher, "user.id", test.value)), index == 1; actual != expected {
				t.Errorf("match of %s in row %d with the key %s = %t, expected %t", test.value, index, test.key, actual, expected)
			}
		}
	}
}

// The vector prefilter reports a candidate wherever it would have to read into the next memory page.
func TestMatchOfAnAttributeDoesNotDependOnItsAddress(t *testing.T) {
	upgraded, err := subject.NewMatcher([32]byte{}, subject.DefaultRules().ApplyUpgrade(subject.Upgrade{Version: 1, ErasedKeys: []string{"device.id"}}))
	require.NoError(t, err)
	deviceDigest := digestSubject(t, upgraded, "device.id", "d-1000050")
	upgraded = upgraded.WithHistory(subject.History{HasTombstone: func(digest record.SubjectDigest, _ logpos.Sequence) bool { return digest == deviceDigest }})
	const pageBytes = 4096
	buffer := make([]byte, 2*pageBytes)
	for _, test := range []struct {
		key, value string
		digest     record.SubjectDigest
		expected   bool
	}{
		// An erasure of the first release has a tombstone only under its own key.
		{"enduser.id", "d-1000050", deviceDigest, true},
		{"user.email", "ion@example.com.md", digestSubject(t, upgraded, "user.id", "ion@example.com"), false},
	} {
		attribute := encodeAttribute(test.key, encodeString(test.value))
		for offset := range pageBytes {
			row := record.Row{Signal: record.Logs, Attributes: append(buffer[:offset], attribute...)[offset:]}
			if actual := slices.Contains(upgraded.WithoutCaches().AppendSubjects(nil, &row), test.digest); actual != test.expected {
				t.Errorf("match in %s=%s at offset %d = %t, expected %t", test.key, test.value, offset, actual, test.expected)
				break
			}
		}
	}
}

// The link rows of 0.2.0 and 0.3.0 have this owner. With another one, a rider would count twice in a trace that spans the upgrade.
func TestIdentityWithASuffixHasOneOwnerUnderItsKey(t *testing.T) {
	matcher := newMatcher(t)
	for _, value := range []string{"48213007-no", "48213007_x", "rider-ab12-123-x"} {
		expected := []record.Owner{{Key: link.PersonKey, Digest: digestSubject(t, matcher, "user.id", value)}}
		if actual := listBodyOwners(matcher, []entry{{"user.id", value}}); !slices.Equal(actual, expected) {
			t.Errorf("%s has the owners %v, expected %v", value, actual, expected)
		}
	}
}

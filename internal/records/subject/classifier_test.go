package subject_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// classifyBody returns the best class of the subjects that a log record with body names.
func classifyBody(matcher *subject.Matcher, body any) (class subject.ValueClass) {
	for _, owner := range matcher.AppendNamedSubjects(nil, &record.Row{Signal: record.Logs, Body: encodeValue(body)}) {
		if class = max(class, subject.ClassUncertain); matcher.KeyGroups().GetGroup(owner.Key).Level == link.Identity {
			class = subject.ClassCertain
		}
	}
	return class
}

func matchesBody(t *testing.T, matcher *subject.Matcher, key, value string, body any) bool {
	t.Helper()
	return slices.Contains(matcher.AppendSubjects(nil, &record.Row{Signal: record.Logs, Body: encodeValue(body)}), digestSubject(t, matcher, key, value))
}

func TestPlaceholderMatchesButNamesNobody(t *testing.T) {
	matcher := newMatcher(t)
	for _, value := range []string{
		"-", "anonymous", "anonymousUser", "null", "<nil>", "undefined", "0", "-1", "true", "[REDACTED]", "N/A", "not logged in", "system", "***", "r-10***50",
		"00000000-0000-0000-0000-000000000000", "xxxx", "${userId}", "%s", "Optional.empty",
	} {
		for _, body := range []any{[]entry{{"user.id", value}}, []entry{{"user", []entry{{"id", []any{value}}}}}, `{"user_id": "` + value + `"}`, []any{"user_id", value}} {
			if class := classifyBody(matcher, body); class != subject.ClassNone || !matchesBody(t, matcher, "user.id", value, body) {
				t.Errorf("%q names a value of class %d or lacks the match of %q, expected only the match", body, class, value)
			}
		}
	}
}

func TestClassOfANamedValue(t *testing.T) {
	expectClasses(t, newMatcher(t), map[subject.ValueClass][]any{
		subject.ClassNone: {
			[]entry{{"user.id", int64(0)}}, []entry{{"has_user_id", true}}, []any{"user_id", "trip_id"},
			"ON trips.user_id = users.id", "ON t.user_id = t0.user_id", "ON t1_0.user_id=u1_0.id", "query Trips($userId: ID!) { trips(userId: $userId) }",
			"load(user_id=user_id)", "userId = req.params.userId", `user_id = row["user_id"]`, "UserId={UserId}", "?user_id=REDACTED", "user_id: bigint", "user_id=<redacted>",
			"/users/:userId/2fa", "/users/{userId:int}/trips", "/users/{userId:length(8)}", "{user_id:[0-9]+}", "^users/(?P<user_id>[0-9]{8})/$", "/<int:user_id>/48213007", "FindByUserId(Int64 userId)",
		},
		subject.ClassUncertain: {
			[]entry{{"user.id", "nobody"}}, "user_id=ada", "ON t.user_id = t0.owner", "user_id: must not be empty", `{"user_id": ["must have at least 8 characters"]}`, `{"orderBy":{"userId":"asc"}}`,
			`{"sort":{"user_id":1}}`, "user_id = int(sys.argv[2])", `user_id = claims["sub"]`, "user_id: VARCHAR(36)", "user_id: int64", "userId=arg0", "WHERE user_id > 5000",
			"user_id BETWEEN 1000 AND 2000", []any{"user_id", "fare"}, []any{"user_id", "address_line1"}, `{"loc":["user_id"],"msg":"a","input":"abc"}`,
			"HSET trip:5 user_id [1 other arguments]", "FindByUserID(0xc000123456, {0x1, 0x2})", "{UserID:0xc000123456}", "userId=com.torvik.Id@1b6d3586", "find_by_user_id/1",
			"user_id=index-4f3a.js", "user_id: 30s", `ON "t0"."user_id" = "u1"."id"`, "ON `t`.`user_id` = `riders`.`id`", "ON [t].[UserId] = [u0].[Id]", `"user_id" = "owner"`,
			"user_id=4821...", `{"user_id":"int64"}`, []entry{{"user.id", "guest-4821"}}, []entry{{"user.id", "48xxxx07"}}, []entry{{"user.id", int64(-2)}}, []entry{{"user.id", "Optional[null]"}},
		},
		subject.ClassCertain: {
			[]entry{{"user.id", "ada"}}, []entry{{"user.id", int64(1)}}, []entry{{"user.name", "ada lovelace"}}, []any{"user_id", "r-2"}, []any{"user_id", int64(7)},
			"/*user_id='r-2'*/", "/*user_id:48213007*/", "Handler/[userId=7]", "/{user_id:7}", "/{user_id:r-2}", "user_id=r-2", "user_id=u2", "user_id=7", "user_id=x7Gh2kId", "user_id=ada.l1815", `user_id="ada"`, `user.name="Ada Lovelace"`, "email=ada@example.com", "userId=Optional[7]",
			"userId=Optional.of(48213007)", "<userId>7</userId>", `{"loc":["user_id"],"msg":"a","input":"r-2"}`, "WHERE user_id = ? [parameters: ('ada',)]",
		},
	})
}

func expectClasses(t *testing.T, matcher *subject.Matcher, bodiesByClass map[subject.ValueClass][]any) {
	t.Helper()
	for expected, bodies := range bodiesByClass {
		for _, body := range bodies {
			if actual := classifyBody(matcher, body); actual != expected {
				t.Errorf("%q names a value of class %d, expected %d", body, actual, expected)
			}
		}
	}
}

func TestAttributeMatchesLikeItsText(t *testing.T) {
	const value, header = "48213007", "http.request.header.x-user-id"
	matcher := newMatcher(t)
	for expected, bodies := range map[bool][][]entry{
		true: {
			{{"user", `{"id":48213007,"home":"Storgata 1, Os`}}, {{"user_ids", "[48213007, 7100, 71"}}, {{"user_ids", "7100, 48213007"}}, {{"user.id", []any{"Optional[48213007]"}}},
			{{"user", []entry{{"id", "Optional[48213007]"}}}}, {{header, []any{"Some(48213007)"}}}, {{header, []any{`"48213007"`}}}, {{"users", []any{"User(id=48213007)"}}},
			{{"userId", []entry{{"low", int64(48213007)}, {"high", 0.0}}}},
		},
		false: {{{"user_ids", "count=" + value}}, {{"user", `{"trip":{"id":48213007,"a`}}, {{"user", []entry{{"trip", "Optional[48213007]"}}}}, {{"trip.id", []any{"Some(48213007)"}}}},
	} {
		for _, body := range bodies {
			if actual := matchesBody(t, matcher, "user.id", value, body); actual != expected {
				t.Errorf("match of %s in %q = %t, expected %t", value, body, actual, expected)
			}
		}
	}
	for _, text := range []string{"1234567890123456768", "1234567890123456800"} {
		if !matchesBody(t, matcher, "user.id", text, []entry{{"user.id", 1234567890123456789.0}}) {
			t.Errorf("%s does not match the double that is exactly it or is displayed as it", text)
		}
	}
}

func TestCertainValuePreventsLinks(t *testing.T) {
	matcher := newMatcher(t, subject.Rules{OtherPartyKeys: []string{"driver.id"}})
	findOwners := func(text string) []record.Owner {
		return matcher.AppendNamedSubjects(nil, &record.Row{Signal: record.Logs, Body: encodeValue(text)})
	}
	for _, test := range []struct {
		text, erasedText string
		expected         bool
	}{
		{"user_id=r-2", "user_id=r-1", true}, {"user_id=r-2", "email=ada@example.com", true}, {"user_id=r-2", "user_id=ada", true}, {"user_id=r-2", "driver.id=7", true},
		{"session.id=s-2", "session.id=ada", true}, {"driver.id=7", "user_id=r-1", true},
		{"user_id=bo", "user_id=r-1", false}, {"user_id=bo", "user_id=ada", false}, {"session.id=s-2", "user_id=r-1", false}, {"driver.id=d.owner", "user_id=r-1", false},
	} {
		if actual := matcher.PreventsLink(findOwners(test.text), findOwners(test.erasedText)[0].Key); actual != test.expected {
			t.Errorf("PreventsLink(%q, the key of %q) = %t, expected %t", test.text, test.erasedText, actual, test.expected)
		}
	}
}

func TestSystemAccountIsNoUser(t *testing.T) {
	matcher := newMatcher(t)
	for expected, bodies := range map[bool][]any{
		false: {
			[]entry{{"process.user.id", int64(1000)}}, []entry{{"process.real_user.id", "1000"}}, []entry{{"process.saved_user.id", "1000"}}, []entry{{"process_user_id", "1000"}},
			[]entry{{"resource.process.parent.user.id", "1000"}}, []entry{{"process", []entry{{"user", []entry{{"id", "1000"}}}}}}, []entry{{"process", []entry{{"user.id", "1000"}}}},
			"started with process.user.id=1000", `{"key":"process.user.id","value":1000}`, `{"process":{"pid":7,"thread":{"id":1},"user":{"id":1000}}}`, "dial /run/user/1000/bus",
			[]entry{{"PROCESS_USER_ID", "1000"}}, `{"process":{"user.id":1000}}`, "{'process': {'user': {'id': 1000}}}", "process:\n  pid: 7\n  user:\n    id: 1000",
			`{"msg":"resource:\nprocess.user.id=1000"}`, "unix:///var/run/user/1000/bus",
		},
		true: {
			[]entry{{"log.user_id", "1000"}}, []entry{{"rpc.request.user.id", "1000"}}, []entry{{"process.user_id", "1000"}}, []entry{{"payment.process.user.id", "1000"}},
			[]entry{{"process", []entry{{"user_id", "1000"}}}}, "process_user(id=1000)", "cannot process user id 1000", "/process/user/1000", "processUserId=1000", "GET /v1/jobs/run/user/1000", "process_user_ids=[1000]",
			"process:\n  pid: 7\nuser:\n  id: 1000", "process:\n  pid: 7\ntrip:\n  user:\n    id: 1000", `{"subprocess":{"user":{"id":1000}}}`, `{"process":{"user":"1000"}}`, `app.user": {"id": 1000}`,
			`{"process":{"pid":7},"user":{"id":1000}}`, `{"process":{"trip":{"user":{"id":1000}}}}`, `{"process":"a","user":{"id":1000}}`,
		},
	} {
		for _, body := range bodies {
			if actual := matchesBody(t, matcher, "user.id", "1000", body); actual != expected {
				t.Errorf("match of user.id=1000 in %q = %t, expected %t", body, actual, expected)
			}
		}
	}
}

func TestRouteElementIsNoUser(t *testing.T) {
	matcher := newMatcher(t)
	for _, test := range []struct {
		value, name, route string
		expected           bool
	}{
		{"me", "GET /v1/users/me", "", false}, {"search", "GET /users/search?q=1", "", false}, {"trips", "GET /users/trips/7", "/users/trips/{id}", false},
		{"me", "user.name=me", "", true}, {"ada", "GET /users/ada", "", true}, {"trips", "GET /users/trips/trips", "/users/{name}/trips", true},
		{"ada", "GET /users/ada", "/users/adam", true}, {"ada7", "GET /users/ada7", "/users/ada7", true},
	} {
		row := record.Row{Signal: record.Traces, Name: []byte(test.name), Attributes: encodeAttribute("http.route", encodeString(test.route))}
		if actual := slices.Contains(matcher.AppendSubjects(nil, &row), digestSubject(t, matcher, "user.name", test.value)); actual != test.expected {
			t.Errorf("match of user.name=%s in %q with route %q = %t, expected %t", test.value, test.name, test.route, actual, test.expected)
		}
	}
}

// The readers of each text look far ahead at each occurrence of "user".
func TestAddedKeysTakeNoLookaheadFromOthers(t *testing.T) {
	var additions []subject.Rules
	for _, word := range strings.Fields("phone full_name address birthday nickname card passport") {
		additions = append(additions, newKeyAddition("user."+word))
	}
	older, newer := newMatcher(t), newMatcher(t, additions...)
	for _, texts := range [][2]string{
		{"UPDATE users SET home = 'Storgata 1, Oslo', updated_at = '2027-01-08 10:00:00' WHERE id = 7100;\n", "UPDATE users SET a = 1 WHERE id = 48213007;"},
		{"user(a=1, ", "user_id = ? [parameters: (48213007,)]"},
	} {
		for count := range 100 {
			text := strings.Repeat(texts[0], count) + texts[1]
			if isErasedFromText(t, older, "user.id", "48213007", text) && !isErasedFromText(t, newer, "user.id", "48213007", text) {
				t.Fatalf("the added keys take the match after %d times %q", count, texts[0])
			}
		}
	}
}

func TestStatusOrFlagNamesNoOtherRider(t *testing.T) {
	matcher := newMatcher(t)
	expectClasses(t, matcher, map[subject.ValueClass][]any{
		subject.ClassNone: {
			"distinct_user_id=12", "max_user_id=48213007", []entry{{"batch.count_user_id", int64(12)}},
			"has_user_id=1", `{"ctx":{"hasUserId":1.0}}`, `x-has-user-id: "yes"`, "REQUEST_HAS_VALID_USER_ID=1", "has_user_email=1", "fare,has_user_id\n3,1", "isUserId=1",
			[]entry{{"auth.has_user_id", int64(1)}}, []entry{{"hasUserId", "Y"}}, []any{"has_user_id", int64(1)}, []entry{{"key", "has_user_id"}, {"value", "1"}},
		},
		subject.ClassUncertain: {
			"user_id: 404 Not Found", "GET user_id: 503 SERVICE_UNAVAILABLE", "user_id=404 (NotFound)", "user_id: 401 - unauthorized.", "user_id: 404: Not Found", "userId: 200 OK",
			"user_id: 404 Client Error: Not Found for url", "user_id: 14 UNAVAILABLE: no connection", `{"user_id":"404 Not Found"}`, []entry{{"user.id", "404 Not Found"}},
			"missing_user_id=1", "?include_user_id=1",
		},
		subject.ClassCertain: {
			"user_id: 404 logged in", "user_id: 405 Not Found", "user_id=404", "user_id=200 ok=true", "user_id=200 okay", "user_id=201 created_at=7", "user_id=201 created a trip", "user_id=5 not found",
			"user_id=404\nNot Found", "current_user_id=1", "hash_user_id=1", "this_user_id=1", "trip has user_id=1", "has_user_id=48213007", "is_owned_by_user_id=1", "max_user_id=r-2",
			"has_user_id=1 user_id=1", []entry{{"has_user_id", int64(1)}, {"app.user.id", int64(1)}}, []entry{{"count.request.user.id", int64(12)}},
		},
	})
	for body, value := range map[string]string{"user_id: 404 Not Found": "404", "has_user_id=1": "1", "max_user_id=48213007": "48213007"} {
		if !matchesBody(t, matcher, "user.id", value, body) {
			t.Errorf("%q does not match user.id=%s", body, value)
		}
	}
}

// The first release accepted these keys, and had no links.
func TestRefusedKeyMatchesButLinksNothing(t *testing.T) {
	matcher := newMatcher(t, newKeyAddition("service.name"), newKeyAddition("host.name"), newKeyAddition("user.id", "log.user"), newMarkerAddition("host.name", subject.MarkerAfter, "/hosts/"))
	expectClasses(t, matcher, map[subject.ValueClass][]any{
		subject.ClassNone:    {[]entry{{"service.name", "payments"}}, `service.name="payments"`, "host.name=web-12", "/hosts/web-12"},
		subject.ClassCertain: {"log.user=r-2"},
	})
	if !matchesBody(t, matcher, "host.name", "adas-iphone", []entry{{"host.name", "adas-iphone"}, {"user.id", "r-1"}}) {
		t.Error("host.name=adas-iphone does not match its tombstone")
	}
}

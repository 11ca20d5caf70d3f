package subject_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

func expectMatches(t *testing.T, value string, bodiesByMatch map[bool][]any) {
	t.Helper()
	matcher := newMatcher(t)
	for expected, bodies := range bodiesByMatch {
		for _, body := range bodies {
			if actual := matchesBody(t, matcher, "user.id", value, body); actual != expected {
				t.Errorf("match of user.id=%s in %q = %t, expected %t", value, body, actual, expected)
			}
		}
	}
}

func TestResultOfALookupIsNoUser(t *testing.T) {
	trips := []any{[]entry{{"id", int64(4821300)}, {"pickup", "Storgata 1"}}}
	results := []any{
		`{"data":{"tripsByUserId":[{"id":4821300,"pickup":"Storgata 1"}]}}`, `{\"tripsByUserId\":[{\"id\":\"4821300\"}]}`, `{ cards_for_user_id: [ { number: 4821300 } ] }`,
		"findByUserId: Trip(id=4821300)", "findByUserId -> Optional[Trip(id=4821300)]", "find_by_user_id => [#<Trip id: 4821300>]", "findByUser: [Trip{id=4821300}]",
		`{"tripsByUser":[{"id":4821300}]}`, `{"tripsForUser":[{"id":4821300}]}`,
		[]entry{{"tripsByUserId", trips}}, []entry{{"data", []entry{{"trips_of_user", trips}}}}, []entry{{"tripsByUserId", `[{"id":4821300}]`}},
	}
	objects := []any{`{"tripByUserId":{"id":4821300}}`, "getTripsByUser: {id: 4821300}", []entry{{"tripByUserId", trips[0]}}}
	lists := []any{`tripIdsByUserId: [4821300, 4821301]`, []entry{{"tripIdsByUserId", []any{"4821300"}}}}
	users := []any{
		"findByUserId: 4821300", "findByUserId(4821300)", "findByUserId(id=4821300)", "findByUserId: UserId(id=4821300)", "findByUserId: [4821300]", "findByUserId: Optional[User(id=4821300)]",
		"bookingForUser=Rider(id=4821300, name=Ada)", "receipt_for_user=<Rider id=4821300>", "findByUser: [CustomerDto(id=4821300)]", `{"boughtByUser":[{"id":4821300}]}`,
		"tripsByUserId=4821300", "created_by_user_id=4821300", `{"createdByUser":{"id":4821300}}`, `{"likedByUsers":[{"id":4821300}]}`, `{"usersByUserId":[{"id":4821300}]}`,
		`{"tripsByUserId":[{"id":7,"userId":4821300}]}`, []entry{{"sent_by_user", trips[0]}}, []entry{{"userByUserId", trips[0]}},
	}
	expectMatches(t, "4821300", map[bool][]any{false: results, true: slices.Concat(objects, lists, users)})
	expectClasses(t, newMatcher(t), map[subject.ValueClass][]any{subject.ClassNone: slices.Concat(results[:len(results)-1], lists), subject.ClassUncertain: objects, subject.ClassCertain: users})
}

func TestLineNumberOrDurationOfAFunctionIsNoUser(t *testing.T) {
	expectMatches(t, "87", map[bool][]any{
		false: {"INFO     | app.auth:get_user_id:87 - resolved", "INFO c.t.TripService.findByUserId:87 - loaded", "[Trips.findByUserId:87] loaded", "findByUserId: 87 ms"},
		true:  {"findByUserId:87", "findByUserId: 87 - loaded", "app.user_id:87 - loaded", "user_id: 87 ms=3", "findByUserId: 87 msg=a"},
	})
}

func TestDescriptionOrServiceNamesNoOtherRider(t *testing.T) {
	expectClasses(t, newMatcher(t), map[subject.ValueClass][]any{
		subject.ClassNone: {"akka://torvik/user/trip-7c9e6679-7425-40de-944b-e07fc1f90ae7", "from pekko.tcp://app@10.0.0.1:2552/user/worker-48213"},
		subject.ClassUncertain: {
			[]entry{{"sort", []entry{{"userId", int64(1)}}}}, []entry{{"sort.userId", int64(1)}}, []entry{{"orderBy", []entry{{"userId", "asc"}}}},
			[]entry{{"errors", []entry{{"user_id", []any{"This field is required."}}}}}, []entry{{"user_id", "is required"}},
			"findByUserId: 12.345ms", "user_id: 1234ms", "countByUserId: 12", "select t1_0.user_id c0, t1_0.fare c1", `["x-user-id","x-b3-traceid"]`, "Index(['user_id', 'h3_cell'])", []any{"user_id", "sha256_hash"},
			[]entry{{"enduser.id", "service-account-trips"}}, []entry{{"enduser.id", "system:serviceaccount:prod:trips"}}, []entry{{"enduser.id", "spiffe://cluster.local/ns/prod/sa/trips"}},
			[]entry{{"enduser.id", "svc_pricing"}}, []entry{{"enduser.id", "trips-service"}}, []entry{{"enduser.id", "Xk29fA71@clients"}},
			"sender_email=noreply@torvik.example", []entry{{"team.email", "trips@torvik.example"}}, `spring.datasource.username="trips_rw"`,
		},
		subject.ClassCertain: {
			[]entry{{"request", []entry{{"userId", int64(2)}}}}, []entry{{"user.name", "Ludwig van Beethoven"}}, "user_id r-2", `["x-user-id","r-1000050"]`, "user_id=x7_Gh2",
			[]entry{{"user.email", "arn.berg@example.com"}}, []entry{{"user.email", "svc.kumar@example.com"}}, []entry{{"user.name", "Jan van der berg"}}, []entry{{"user.name", "night_worker"}},
			[]entry{{"user.id", "arne-4821"}}, []entry{{"user.id", "talbot"}}, "to_email=ada@example.com", []entry{{"db.user_id", "r-2"}},
		},
	})
}

func TestAccountOfAServiceInAResourceIsUncertain(t *testing.T) {
	matcher := newMatcher(t)
	for _, test := range []struct {
		key, value  string
		isUncertain bool
	}{
		{"contact.email", "trips@torvik.example", true}, {"process.command_line", `java -Dkafka.username="trips_rw" -jar app.jar`, true},
		{"user.email", "ada@example.com", false}, {"app.user.email", "ada@example.com", false}, {"rider.email", "ada@example.com", false}, {"mobile.user.id", "r-2", false},
	} {
		resource := encodeResource(encodeAttribute(test.key, encodeString(test.value)))
		named := matcher.AppendNamedSubjects(nil, &record.Row{Signal: record.Logs, Resource: resource})
		if len(named) != 1 || (matcher.KeyGroups().GetGroup(named[0].Key).Level == link.Mention) != test.isUncertain {
			t.Errorf("%s=%s names %v, expected one subject with IsUncertain %t", test.key, test.value, named, test.isUncertain)
		}
	}
}

func TestReformattedIDMatches(t *testing.T) {
	const uuid, digits = "7c9e6679-7425-40de-944b-e07fc1f90ae7", "7c9e6679742540de944be07fc1f90ae7"
	expectMatches(t, uuid, map[bool][]any{
		true:  {`INSERT INTO t ("user_id") VALUES ('` + digits + `')`, "charged " + digits, "id=0x7C9E6679742540DE944BE07FC1F90AE7", []entry{{"user.id", digits}}, []entry{{"owner", digits}}},
		false: {"charged " + digits + "0", "charged " + digits[:31] + "8"},
	})
	expectMatches(t, digits, map[bool][]any{true: {"user_id=" + digits}})
	grouped := []any{"userId=731,213,007 pickup=a", "userId=731.213.007.", "userId: 731\u00a0213\u00a0007", "userId=731\u202f213\u202f007, a", `"userId":"731,213,007"`, []entry{{"user.id", "731’213’007"}}}
	expectClasses(t, newMatcher(t), map[subject.ValueClass][]any{subject.ClassCertain: grouped})
	grouped = append(grouped, "user=731,213,007", "charged user 731,213,007")
	expectMatches(t, "731213007", map[bool][]any{true: grouped, false: {"user_ids=731,213,007", "userId=731,213,0071", "userId=731,213.007", "userId=731,213,007,5"}})
	expectMatches(t, "731213", map[bool][]any{true: {"userId=731,213"}, false: append(grouped, "userId=731,213,5")})
	expectMatches(t, "731", map[bool][]any{
		false: append(grouped, "userId=731,013"),
		true:  {"GET,/trips,user_id=731,200,512", "userId=731,213", "?user_id=731,213,507", "user_ids=731,213,507", "user_id IN (731,213,507)", "userId=731,21,507", "userId=731, 213", "userId=731 213 507"},
	})
}

// encodeResource returns the Resource of a row with attributes, an encoded KeyValueList.
func encodeResource(attributes []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), attributes)
}

package subject_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// expectMatchesWithClasses checks that each of bodiesByClass matches 4821300 and has its class, and that none of unmatched matches.
func expectMatchesWithClasses(t *testing.T, bodiesByClass map[subject.ValueClass][]any, unmatched ...any) {
	t.Helper()
	expectClasses(t, newMatcher(t), bodiesByClass)
	expectMatches(t, "4821300", map[bool][]any{
		true:  slices.Concat(bodiesByClass[subject.ClassCertain], bodiesByClass[subject.ClassUncertain], bodiesByClass[subject.ClassNone]),
		false: unmatched,
	})
}

func TestObjectAfterASentenceMatchesUnlessItIsAnotherEntity(t *testing.T) {
	entities := []any{"Order created for user: Order(id=4821300)", "Loaded for user: TripDto(id=4821300)"}
	for _, object := range []string{
		"Trip { id: 4821300 }", "#<Trip id: 4821300>", "Optional[Trip(id=4821300)]", "%Trip{id: 4821300}", "com.torvik.user.Trip@1a2b[id=4821300]", "[ Trip(POOLED, id=4821300) ]",
	} {
		entities = append(entities, "Found trip for user: "+object)
	}
	expectClasses(t, newMatcher(t), map[subject.ValueClass][]any{subject.ClassNone: entities})
	expectMatchesWithClasses(t, map[subject.ValueClass][]any{
		subject.ClassCertain: {
			"Found trip for user: Optional[User(id=4821300)]", "Created trip for User { id: 4821300 }", "Created trip for user (id=4821300)",
			"Created trip for user=Employee(id=4821300)", "Session started for user: SessionData(id=4821300)",
		},
		subject.ClassUncertain: {
			"Loaded subscriber for user: Subscriber(id=4821300)", "Found applicant for user: #<Applicant id: 4821300>", "Issued token for user: TokenPayload(id=4821300)",
			"Loaded wallet for user: WalletPrincipal(id=4821300)", "Created order for user: CustomerOrder(id=4821300)", `Failed login for user: {"id":4821300,"userId":null}`,
			"Opened claim for user: InsuranceClaim(id=4821300)", "Created auth for user: PaymentAuth(id=4821300)", "Created a new widget for user: WidgetDto(id=4821300)",
			"Loaded patron for user: Patron(id=4821300)", "Created subscriber for user: Subscriber(id=4821300)", "Loaded friends for user: [Friend(id=4821300)]",
			"Uploaded document for user: Document(id=4821300)", `Login succeeded for user: {"id":4821300}`,
		},
	}, entities...)
}

func TestParametersAfterASemicolonNeedNotBeJSON(t *testing.T) {
	const one, two = "SELECT * FROM t WHERE user_id = $1; ", "SELECT * FROM t WHERE d = $1 AND user_id = $2; "
	literals := []any{
		"INSERT INTO `Trips` (`id`,`userId`,`pickup`) VALUES (DEFAULT,?,?); 4821300, \"Storgata 1\"", two + `"a", 4821300 Elapsed time: 3ms`,
		`{"msg":"` + two + `None, \"4821300\"\n","level":1}`, two + "WITH a AS (SELECT 1) SELECT b, c FROM a WHERE d = $3\nparams: [7, 4821300, 8]",
	}
	for _, first := range []string{"2027-01-09", "2027-01-09 12:00:00", "NULL", "True", "01234", "'a, b'", `{"a":1}`} {
		literals = append(literals, two+first+", 4821300")
	}
	expectMatchesWithClasses(t, map[subject.ValueClass][]any{
		subject.ClassCertain:   literals,
		subject.ClassUncertain: {one + "4821300\nparams: {}", one + "'4821300' (3 ms)", two + "Storgata 1, 4821300", two + "datetime.date(2027, 1, 9), 4821300"},
	}, two+"4821300, NULL", two+"NULL, 4821300, 7", one+"4821300 rows", one+"took 4821300", two+"SELECT 1, 4821300",
		two+"None, 7\nSELECT * FROM t WHERE d = $1 AND fare = $2; 1, 4821300")
	expectClasses(t, newMatcher(t), map[subject.ValueClass][]any{subject.ClassUncertain: {two + "failed, 1062 Duplicate entry"}})
	expectMatches(t, "4821300", map[bool][]any{true: {strings.Repeat(two+"NULL, 7\n", 5000) + two + "NULL, 4821300"}})
}

func TestBuildNumberOrDatabaseLoginIsNoOtherRider(t *testing.T) {
	expectClasses(t, newMatcher(t), map[subject.ValueClass][]any{
		subject.ClassUncertain: {
			"pulled torvik/user:1048213", "torvik/user:3f9a71c2b4d6", "deployed apps/user:build-1048213", "docker-pullable://ghcr.io/torvik/user:1048213",
			"Database=trips;UserId=trips01", "server=db;userid=trips01;pwd=a", "jdbc:sqlserver://db;databaseName=trips;User ID=trips01",
		},
		subject.ClassCertain: {
			"DEL torvik/user:48213001", "cache_key=torvik/user:48213001", "torvik/sessions/user:48213001", "op=charge;userId=r-1000050;database=trips", "host=web1;userId=ada15",
		},
	})
}

func TestIDOfATableThatMayJoinUsersKeepsNoRecord(t *testing.T) {
	expectMatchesWithClasses(t, map[subject.ValueClass][]any{
		subject.ClassCertain: {
			"blocked_users: [{id: 4821300}]", "blocked_users.id=4821300", "INSERT INTO team_users (id, team_id, user_id) VALUES (1, 2, 4821300)",
		},
		subject.ClassUncertain: {
			"SELECT * FROM acme_users WHERE id = 4821300", "INSERT INTO acme_users (id, user_id) VALUES (4821300, NULL)",
			"SELECT m.acme_id, m.user_id FROM m JOIN acme_users ON acme_users.id = 4821300",
			"FROM app_users WHERE app_users.id = 4821300", `SELECT * FROM "group_users" WHERE "group_users"."id" = 4821300`, "UPDATE group_users SET a = 1 WHERE id = 4821300",
		},
	}, `SELECT "team_users"."team_id", "team_users"."user_id" FROM "team_users" WHERE "team_users"."id" = 4821300`, "INSERT INTO teams_users (id, team_id, user_id) VALUES (4821300, 1, 2)")
}

func TestNineMentionsKeepTheirRecordsAndShareNoTrace(t *testing.T) {
	matcher := newMatcher(t)
	for format, expected := range map[string]bool{
		"Sending receipt for user: {'id': %d}": true, "UPDATE torvik_users SET a = 5 WHERE id = %d": true, "limit of api/user:%d": true, "User{Model:{ID:%d}}": true,
		"UPDATE wallet_users SET a = 5 WHERE id = %d": true, "Query result for user: [ { id: %d, age: 7 } ]": true, "Sent receipt for user: {id: %d, name: 'Ada'}": true,
		"Sending receipt for user: {id: %d, age: 7}": true, `Sent receipt for user: {"id":%d,"locale":"en"}`: true,
		"Sending receipts for users: [{'id': %d}]": true, "Renewed subscription for user: Subscriber(id=%d, plan=pro)": true,
		"Found trips for user: [{'id': %d}, {'id': 7}]": true, "Result for user: [ { id: %d }, false ]": true, "Booked ride for user: Trip(id=%d)": false, "WHERE user_id > %d": true,
		"Result for user: [ { id: %d }, [] ]": true, "Result for user: [{id=%d}... (truncated)": true, "Result for user: [{id: %d}, 'ok (cached)']": true,
	} {
		var owners []record.Owner
		for index := range link.MaxValueCount + 1 {
			if matcher.KeyGroups().FindProtection(owners, link.PersonKey) != 0 {
				t.Errorf("%d values in %q keep their records", index, format)
			}
			owners = link.MergeOwners(owners, matcher.AppendNamedSubjects(nil, &record.Row{Signal: record.Logs, Body: encodeValue(fmt.Sprintf(format, 4821300+index))}))
		}
		if actual := matcher.KeyGroups().FindProtection(owners, link.PersonKey) == link.ProtectsPersonMentions; actual != expected || matcher.KeyGroups().IsShared(owners, link.PersonKey) {
			t.Errorf("nine values in %q keep their records = %t, expected %t and no shared trace", format, actual, expected)
		}
	}
}

func TestObjectWithItsOwnUserIDIsNoUser(t *testing.T) {
	rows := []any{
		"Created trip for user: &{Model:{ID:4821300 CreatedAt:2027-01-09 12:00:00 +0000 UTC} UserID:77 Fare:12}", "Created trip for user: {ID:4821300 Note: UserID:77}",
		"TeamUser(super=BaseEntity(id=4821300), teamId=3, userId=77)", "TripUser {\n  dataValues: { id: 4821300, userId: 77 },\n  isNewRecord: false\n}",
	}
	rows = append(rows, "Loaded trip for user: <Record id=4821300 user_id=77>", "Loaded trip for user: {id=4821300; userId=77}")
	expectMatches(t, "77", map[bool][]any{true: rows})
	expectMatches(t, "4821300", map[bool][]any{false: rows, true: {
		"User{Model:{ID:4821300} Trips:[{Model:{ID:7} UserID:77}]}", "User{Model:{ID:4821300} UserID:ada}", "User(super=Base(id=4821300)) userId=77", "Sent mail for user: {ID:4821300 UserID:0}",
		"Loaded subscriber for user: <Subscriber user_id='ada' id=4821300>", "Sent mail for user: <Record user_id=None id=4821300>", "Sent mail for user: {userId=ada; id=4821300}",
		"Sent mail for user: { id: 4821300n, userId: null }", "Sent mail for user: {id=Some(4821300), userId=None}", "Sent mail for user: {id=4821300.0, userId=ada}",
		"Sent mail for user: {ID:4821300 Link:/join?userId=77}", "Sent mail for user: {id=4821300, note=invited by userId=77}", "Sent mail for user: {id=4821300, bio=hi... userId: 77",
		"Sent mail for user: #<Employee id: 4821300> userId=77", `Sent mail for user: {"id":4821300,"note":"invited by userId=77"}`, "Sent mail for user: {ID:4821300 ReferrerUserID:77}",
	}})
}

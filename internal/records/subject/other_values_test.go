package subject_test

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestNextColumnIsNoOtherRider(t *testing.T) {
	expectClasses(t, newMatcher(t), map[subject.ValueClass][]any{
		subject.ClassUncertain: {
			`SELECT "id", "userId", "line1", "createdAt" FROM "Addresses"`, `returning "user_id", "phone_e164"`, "select `user_id`, `geohash6` from `trips`",
			"{ address { userId addressLine1 } }", "{\n  user {\n    id\n    addressLine1\n  }\n}", `{"fields":["userId","addressLine1"]}`, "hmget key userId addressLine1", []any{"user_id", "line2"},
		},
		subject.ClassCertain: {"user_id=ada15", `{"userId":"line1"}`, `('user_id', 'user123')`, `('user_id', 'u2')`, "userId ada1815", `["userId","xKqWmT7"]`, []any{"user_id", "rider7"}},
	})
}

func TestInfrastructureIsNoOtherRider(t *testing.T) {
	expectClasses(t, newMatcher(t), map[subject.ValueClass][]any{
		subject.ClassUncertain: {
			"ghcr.io/torvik/user:sha-3f9a71c", "torvik/user:20270109", "s3://uploads/users/2027/01/09/passport.jpg", "/users/1024x1024/ada.png",
			"Server=db;Database=trips;User ID=trips01", "User Id=app2;Password=a;Data Source=db", `Initial Catalog=trips; Username="trips_rw"`,
		},
		subject.ClassCertain: {
			"get user:48213007", "cache/user:48213007:profile", "/users/2027", "/users/2027/trips", "/users/48213007/01/09",
			"action=login;User ID=48213007;server=a", "database=trips user_id=48213007", "user_id=48213007; cannot reach the database",
		},
	})
}

func TestRiderThatResemblesInfrastructureIsCertain(t *testing.T) {
	expectClasses(t, newMatcher(t), map[subject.ValueClass][]any{
		subject.ClassCertain: {
			"POST https://rest.ably.io/channels/user:48213001", "publish /topic/user:20270109", "http://broker:8080/topic/user:20270109", "Cache read: views/user:48213001",
			"views/user:20279901", "views/user:r-1000050", "views/user:7c9e6679-7425-40de-944b-e07fc1f90aeb", "views/user:507f1f77bcf86cd799439011",
			"op=charge;user_id=48213001;database=trips", "op=charge; userId=ada15; data_source=gps", "Database=trips;User ID=48213001",
			"('user_id', 'bob42')", "charged user_id emp123", []any{"user_id", "bob42"},
		},
		subject.ClassUncertain: {"pulled registry:5000/torvik/user:main-3f9a71c", "image=torvik/user:20270109", "pulled torvik/user:3f9a71c2", `SELECT "userId", "sha256" FROM files`},
	})
}

func TestRepresentationOfAUserMatchesAfterASentence(t *testing.T) {
	users := []any{
		`Fetched row for user: Row(id=4821300, name="Ada")`, "Resolved identity for user: OidcIdentity(id=4821300)", "Failed login for user: LoginDto(id=4821300)",
		"Decoded claims for user: Claims{id=4821300}", "Created JWT for user: JwtPayload(id=4821300)", "Got response for user: Response(id=4821300)",
		"Got response for user: ApiResponse(id=4821300)", "Fetched row for user: [Row(id=4821300)]", "Fetched rows for user: [Row(id=7), Row(id=4821300)]",
	}
	expectMatches(t, "4821300", map[bool][]any{true: users, false: {
		"Fetched row for user: Row(id=4821300, user_id=7)", "Got response for user: TripResponse(id=4821300)",
		"Found trip for user: [Trip(id=4821300)]",
	}})
	expectClasses(t, newMatcher(t), map[subject.ValueClass][]any{subject.ClassUncertain: users})
}

func TestLabeledParametersMatchAfterTextBehindASemicolon(t *testing.T) {
	var bodies []any
	for _, suffix := range []string{"12ms\n", "--\n", "12\n", "12ms\nwith "} {
		bodies = append(bodies, "SELECT * FROM t WHERE user_id = $1; "+suffix+"params: [4821300]")
	}
	expectMatches(t, "4821300", map[bool][]any{true: bodies})
}

func TestGeneratedIDIsNoServiceAccount(t *testing.T) {
	bodiesByClass := map[subject.ValueClass][]any{}
	for class, values := range map[subject.ValueClass][]string{
		subject.ClassCertain:   {"svc-Xk29", "svc-Xk29fLq0aB7TzR4mN", "SVC_h7Tq-2LmZ9pR4", "V1StGXR8_Z5jdHi6B-svc", "q7Lm2Xk9Svc"},
		subject.ClassUncertain: {"svc", "svc-trips01", "svc-Trips01", "svc_PricingApi2", "SVC_SQL01", "svc-pricing-7d9f8b6c5", "PricingSvc", "Xk29fA71@clients"},
	} {
		for _, value := range values {
			bodiesByClass[class] = append(bodiesByClass[class], []entry{{"user.id", value}})
		}
	}
	expectClasses(t, newMatcher(t), bodiesByClass)
}

func TestObjectOfASentenceOrASubqueryIsNoUser(t *testing.T) {
	possibleUsers := []any{`Created trip for user: {"id":4821300,"name":"Ada"}`, "Sent mail for user: Employee(id=4821300)"}
	users := []any{
		"Created trip for user: User(id=4821300, userId=ada)", "Created trip for user: TripUser(id=4821300)",
		"Loaded details for user: UserDetailsImpl(id=4821300)", `Updated by user: {"id":4821300,"userId":"ada"}`, "Created trip for user: Trip(id=7, userId=4821300)", `Created trip for user: {"id":4821300,"trip":{"userId":7}}`,
		"FROM users WHERE id = (SELECT user_id FROM trips WHERE user_id = 4821300)",
	}
	expectMatches(t, "4821300", map[bool][]any{true: append(slices.Concat(users, possibleUsers), "user_id = (SELECT id FROM riders WHERE id = 4821300)"), false: {
		"Loaded payment method for user: PaymentMethod(id=4821300)", `Created trip for user: {"id":4821300,"userId":7}`, "Found trips for user: [Trip(id=7), Trip(id=4821300)]",
		"Saved card of user: PaymentMethod(id=4821300, user_id=7)", "SELECT * FROM users WHERE id = (SELECT user_id FROM trips WHERE id = 4821300)",
	}})
	expectClasses(t, newMatcher(t), map[subject.ValueClass][]any{subject.ClassCertain: users, subject.ClassUncertain: possibleUsers})
}

func TestParametersOfAnORMMatch(t *testing.T) {
	const statement = `Executing (default): INSERT INTO "Trips" ("id","fare","userId","pickup") VALUES (DEFAULT,$1,$2,$3) RETURNING "id";`
	expectMatches(t, "48213007", map[bool][]any{
		true: {
			statement + ` 7, 48213007, "Storgata 1, Oslo"`, statement + ` null, "48213007", {"a":1}`, []entry{{"graphql.variables.where.userId.equals", "48213007"}},
			[]entry{{"where.user_id._eq", int64(48213007)}}, []entry{{"request.user_id.value", "48213007"}}, []entry{{"where.userId.in.1", "48213007"}},
		},
		false: {
			statement + ` 48213007, 7, "Storgata 1"`, statement + " 7, 48213007", statement + " 7, 48213007, 3 rows",
			[]entry{{"where.userId.gt", "48213007"}}, []entry{{"user_id.value.length", "48213007"}}, []entry{{"fareByUserId.value", "48213007"}},
		},
	})
}

func TestUnquotedValueWithManyColonsMatches(t *testing.T) {
	const address, arn = "3c:22:fb:41:9a:07", "arn:aws:iot:eu-north-1:123:thing/phone"
	matcher := newMatcher(t)
	for _, value := range []string{address, arn} {
		for suffix, expected := range map[string]bool{"": true, " joined": true, ".": true, ",a=b": true, ":08": false, "-2": false, "%30": false, "@a": false} {
			if actual := matchesBody(t, matcher, "device.id", value, "device_id="+value+suffix); actual != expected {
				t.Errorf("match of device.id=%s before %q = %t, expected %t", value, suffix, actual, expected)
			}
		}
	}
}

func TestWholeAddressHoldsNoOtherAddress(t *testing.T) {
	matcher := newMatcher(t)
	digest, err := matcher.DigestLookup("user.email", "diaye@example.com")
	require.NoError(t, err)
	for stored, expected := range map[string]bool{
		"n'diaye@example.com": false, "n’diaye@example.com": false, "diaye@example.com.md": false,
		"b'diaye@example.com'": true, "diaye@example.com.deleted": true, "n'dour@example.com, diaye@example.com": true,
	} {
		body := []entry{{"user.email", stored}}
		if actual := slices.Contains(matcher.AppendSubjects(nil, &record.Row{Signal: record.Logs, Body: encodeValue(body)}), digest); actual != expected || !matchesBody(t, matcher, "user.email", stored, body) {
			t.Errorf("match of diaye@example.com in %q = %t, expected %t and a match of the whole value", stored, actual, expected)
		}
	}
}

func TestVariantOfTheErasedIDKeepsNoRecordOfItsTrace(t *testing.T) {
	const uuid = "7c9e6679-7425-40de-944b-e07fc1f90aeb"
	matcher, isErased := newMatcher(t), map[record.SubjectDigest]bool{}
	for _, value := range []string{"48213007", "731", "r-1", "r-1000050", uuid} {
		isErased[digestSubject(t, matcher, "user.id", value)] = true
	}
	for expected, bodies := range map[bool][]any{
		false: {
			"GET /users/48213007-ada-lovelace/addresses", "s3://lake/user_id=48213007.parquet", "user_id=" + uuid + "-trips", "user_id=r-1000050_cart",
			"user_id=user_48213007", []entry{{"user_id", "48213007.0"}},
		},
		true: {"user_id=48213008_profile", "user_id=48213007-2", "user_id=r-1-x", "user_id=731,213,007", "user_id=driver_48213007", "user:48213007_profile user_id=r-2"},
	} {
		for _, body := range bodies {
			row := &record.Row{Signal: record.Logs, Body: encodeValue(body)}
			named := matcher.AppendNamedSubjectsInTrace(nil, row, func(digest record.SubjectDigest) bool { return isErased[digest] })
			if actual := matcher.PreventsLink(named, link.PersonKey); actual != expected || !matcher.PreventsLink(matcher.AppendNamedSubjects(nil, row), link.PersonKey) {
				t.Errorf("PreventsLink(%q) = %t in the trace of the erased ID, expected %t, and true in other traces", body, actual, expected)
			}
		}
	}
}

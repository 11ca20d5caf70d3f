package subject_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// journal/id-joined-to-its-owner.md shows why no default can match this.
func TestNumberThatAnUnderscoreJoinsToItsOwner(t *testing.T) {
	if !isErasedFromText(t, newMatcher(t, newMarkerAddition("user.id", subject.MarkerAfter, "user_")), "user.id", "48213007", "joined channel user_48213007") {
		t.Fatal("the marker user_ does not match")
	}
	if !isErasedFromText(t, newMatcher(t), "user.id", "user_48213007", "joined channel user_48213007") {
		t.Fatal("the record does not match user.id=user_48213007, which is another rider")
	}
	var violation error
	if !isErasedFromText(t, newMatcher(t), "user.id", "48213007", "joined channel user_48213007") {
		violation = errors.New("erasing user.id=48213007 keeps a record with user_48213007")
	}
	require.ExpectFailure(t, "A numeric ID in user_48213007 matches only with a marker", violation)
}

// journal/text-that-only-its-meaning-assigns.md shows why the name of a table does not decide this.
func TestRowOfAJoinTableIsNoUser(t *testing.T) {
	if !isErasedFromText(t, newMatcher(t), "user.id", "48213007", `WHERE "app_users"."id" = 48213007`) {
		t.Fatal("the table app_users does not match")
	}
	var violation error
	if isErasedFromText(t, newMatcher(t), "user.id", "48213007", `WHERE "promotion_users"."id" = 48213007`) {
		violation = errors.New("erasing user.id=48213007 removes a statement about row 48213007 of promotion_users")
	}
	require.ExpectFailure(t, "the id of a join table that ends in _users counts as a user.id", violation)
}

// journal/reformatted-ids-survive.md shows why the other reading wins.
func TestShortIDBeforeGroupsOfThreeDigits(t *testing.T) {
	const text = "notify user_id=731,732,733"
	if !isErasedFromText(t, newMatcher(t), "user.id", "731732733", text) {
		t.Fatal("the record does not match user.id=731732733, which is another rider")
	}
	var violation error
	if !isErasedFromText(t, newMatcher(t), "user.id", "731", text) {
		violation = errors.New("erasing user.id=731 keeps " + text)
	}
	require.ExpectFailure(t, "user_id=731,732,733 is one number, not a list", violation)
}

// journal/text-that-only-its-meaning-assigns.md shows that the texts of each pair differ only in the meaning of a word.
func TestObjectWithAnUnlistedNoun(t *testing.T) {
	matcher := newMatcher(t)
	for _, verb := range []string{"Loaded", "Created"} {
		t.Run(verb, func(t *testing.T) {
			personMatches := isErasedFromText(t, matcher, "user.id", "48213007", verb+" patron for user: Patron(id=48213007)")
			entityMatches := isErasedFromText(t, matcher, "user.id", "48213007", verb+" beacon for user: Beacon(id=48213007)")
			var violation error
			if !personMatches || entityMatches {
				violation = fmt.Errorf("after %q, the match of the patron is %t and that of the beacon %t, expected true and false", verb, personMatches, entityMatches)
			}
			require.ExpectFailure(t, "an unlisted noun does not tell whose object follows a sentence", violation)
		})
	}
}

func TestRiderInAKeyWithTheFormOfAnImageIsCertain(t *testing.T) {
	var violation error
	if class := classifyBody(newMatcher(t), "refreshed torvik/user:48213007"); class != subject.ClassCertain {
		violation = fmt.Errorf("the cache key torvik/user:48213007 names a value of class %d, expected %d", class, subject.ClassCertain)
	}
	require.ExpectFailure(t, "a rider in a key with the form of an image does not keep a linked record", violation)
}

func TestUnquotedValueWithTheFormOfAFieldHidesNoRider(t *testing.T) {
	var violation error
	if !isErasedFromText(t, newMatcher(t), "user.id", "48213007", "Sent mail for user: {id=48213007, note=thanks, userId=8}") {
		violation = errors.New("the rider whose note is \"thanks, userId=8\" stays")
	}
	require.ExpectFailure(t, "text in an unquoted value counts as a field of its object", violation)
}

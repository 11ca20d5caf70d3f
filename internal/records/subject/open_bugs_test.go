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

// journal/object-after-the-word-user.md shows why the name of a table does not decide this.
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

func TestObjectsAndParametersThatOnlyTheirMeaningAssigns(t *testing.T) {
	for text, expected := range map[string]bool{
		"Loaded subscriber for user: Subscriber(id=48213007)":                 true,
		"Opened claim for user: InsuranceClaim(id=48213007)":                  false,
		"SELECT * FROM t WHERE d = $1 AND user_id = $2; 2027-01-09, 48213007": true,
		"SELECT * FROM t WHERE user_id = $1; 48213007\nparams: {}":            true,
	} {
		var violation error
		if actual := isErasedFromText(t, newMatcher(t), "user.id", "48213007", text); actual != expected {
			violation = fmt.Errorf("match of user.id=48213007 in %q = %t, expected %t", text, actual, expected)
		}
		require.ExpectFailure(t, "word lists decide whose object follows a sentence, and unlabeled parameters must be JSON", violation)
	}
}

func TestBuildNumberOrDatabaseLoginIsNoOtherRider(t *testing.T) {
	for _, text := range []string{"pulled torvik/user:1048213", "Database=trips;UserId=trips01"} {
		var violation error
		if classifyBody(newMatcher(t), text) == subject.ClassCertain {
			violation = fmt.Errorf("%q names a rider", text)
		}
		require.ExpectFailure(t, "a build number or a database login with the form of an ID keeps a linked record", violation)
	}
}

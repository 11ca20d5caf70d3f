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
	var violation error
	if !isErasedFromText(t, newMatcher(t), "user.id", "48213007", "joined channel user_48213007") {
		violation = errors.New("erasing user.id=48213007 keeps a record with user_48213007")
	}
	require.ExpectFailure(t, "A numeric ID in user_48213007 matches only with a marker", violation)
}

// journal/status-or-flag-names-a-rider.md has the cause.
func TestStatusOrFlagNamesNoOtherRider(t *testing.T) {
	matcher := newMatcher(t)
	for name, body := range map[string]string{"status": "user_id: 404 Not Found", "flag": "has_user_id=1"} {
		t.Run(name, func(t *testing.T) {
			var violation error
			if classifyBody(matcher, body) == subject.ClassCertain {
				violation = fmt.Errorf("%q names a certain user.id, which keeps its record in an erased trace", body)
			}
			require.ExpectFailure(t, "a status or a flag after user_id counts as another rider", violation)
		})
	}
}

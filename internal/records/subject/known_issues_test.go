package subject_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSubjectInBase64Matches(t *testing.T) {
	matcher := newMatcher(t, subject.Rules{})
	var violation error
	if text := "payload " + base64.StdEncoding.EncodeToString([]byte(`{"user_id":48213007}`)); !slices.Contains(findTextSubjects(matcher, text), digestSubject(t, matcher, "user.id", "48213007")) {
		violation = errors.New("the record does not match")
	}
	require.ExpectFailure(t, "an ID in base64, compressed or binary content is not erased", violation)
}

func TestSubjectBeyondTheLimitsOfTheMatcherMatches(t *testing.T) {
	matcher := newMatcher(t, subject.Rules{})
	isFound := func(valueBytes int) bool {
		value := strings.Repeat("7", valueBytes)
		return slices.Contains(findTextSubjects(matcher, "login user_id="+value), digestSubject(t, matcher, "user.id", value))
	}
	if !isFound(subject.MaxTextValueBytes) {
		t.Errorf("a value of %d bytes does not match", subject.MaxTextValueBytes)
	}
	var violation error
	if !isFound(subject.MaxTextValueBytes + 1) {
		violation = errors.New("the record does not match")
	}
	require.ExpectFailure(t, "an ID in text beyond the limits of the matcher is not erased", violation)
}

func TestNoTwoLongerKeysShareACount(t *testing.T) {
	matcher, keysByID := newMatcher(t, subject.Rules{}), map[record.KeyID]string{}
	var violation error
	for index := range 100 {
		key := fmt.Sprintf("role%d_user_id", index)
		row := makeAttributeRow(key, "48213007")
		id := matcher.AppendNamedSubjects(nil, &row)[0].Key
		if other, isUsed := keysByID[id]; isUsed {
			violation = fmt.Errorf("%s and %s share a count", key, other)
		}
		keysByID[id] = key
	}
	require.ExpectFailure(t, "two longer keys can share one count of values", violation)
}

// No later rule can therefore tell from a link row which of the two keys a removed record has had.
func TestOwnerOfALongerKeyDoesNotDetermineThatKey(t *testing.T) {
	matcher := newMatcher(t, subject.Rules{})
	driver := makeAttributeRow("driver_user_id", "48213007")
	for index := range 1000 {
		if other := makeAttributeRow(fmt.Sprintf("role%d_user_id", index), "48213007"); slices.Equal(matcher.AppendNamedSubjects(nil, &other), matcher.AppendNamedSubjects(nil, &driver)) {
			return
		}
	}
	t.Error("no other key has the owners of driver_user_id, expected one among 1,000")
}

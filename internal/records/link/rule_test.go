package link_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func newMatcher(t *testing.T) *subject.Matcher {
	rules, _, err := subject.DefaultRules().Extend(subject.Rules{OtherPartyKeys: []string{"courier_user_id", "driver.id"}})
	require.NoError(t, err)
	matcher, err := subject.NewMatcher([32]byte{1}, rules)
	require.NoError(t, err)
	return matcher
}

func findNamed(matcher *subject.Matcher, body string) []record.Owner {
	return matcher.AppendNamedSubjects(nil, &record.Row{Signal: record.Logs, Body: wire.AppendBytes(nil, int(record.StringValue), body)})
}

func formatBodies(format string, count int) (bodies []string) {
	for index := range count {
		bodies = append(bodies, fmt.Sprintf(format, 7100001+index))
	}
	return bodies
}

func TestRuleDecidesByLevelAndCount(t *testing.T) {
	const identity, mention, mentionFormat = "user_id=48213007", `trip for user: {"id":48213007}`, `trip for user: {"id":%d}`
	const email = "user.email=ada@example.com"
	matcher := newMatcher(t)
	for _, test := range []struct {
		erased string
		// isKept is expected for the first of others.
		others  []string
		verdict link.Verdict
		isKept  bool
	}{
		{identity, formatBodies("user_id=%d", 7), link.Linked, true},
		{identity, formatBodies("x-user-id=%d", 8), link.SharedTrace, true},
		{identity, formatBodies("driver_user_id=%d", 8), link.Linked, true},
		{identity, formatBodies("driver_user_id=%d", 9), link.SharedTrace, true},
		{identity, formatBodies("courier_user_id=%d", 50), link.Linked, true},
		{identity, formatBodies("driver.id=%d", 50), link.Linked, true},
		{identity, formatBodies(mentionFormat, 8), link.Linked, false},
		{identity, formatBodies(mentionFormat, 9), link.Linked, true},
		{identity, []string{strings.Join(formatBodies(mentionFormat, 20), "; ")}, link.Linked, false},
		{identity, formatBodies("user_id=guest-%d", 20), link.Linked, false},
		{identity, formatBodies("session.id=%d", 20), link.Linked, false},
		{identity, formatBodies("user.email=r%d@example.com", 9), link.Linked, true},
		{identity, formatBodies("user.email=r%d@example.com sender_email=bo@example.com", 9), link.Linked, false},
		{mention, formatBodies("user_id=%d", 1), link.Vetoed, true},
		{mention, formatBodies("driver_user_id=%d", 1), link.Vetoed, true},
		{mention, formatBodies("courier_user_id=%d", 20), link.Linked, true},
		{mention, formatBodies("user_id=guest-%d", 20), link.Linked, false},
		{mention, formatBodies("session.id=%d", 1), link.Linked, false},
		{mention, formatBodies(mentionFormat, 7), link.Linked, false},
		{mention, formatBodies(mentionFormat, 8), link.SharedTrace, true},
		{email, formatBodies("user_id=%d", 1), link.Linked, true},
		{email, formatBodies("user_id=%d", 9), link.SharedTrace, true},
		{email, formatBodies(mentionFormat, 9), link.Linked, true},
		{"driver.id=48213007", formatBodies("driver.id=%d", 8), link.SharedTrace, true},
	} {
		groups, erased := matcher.KeyGroups(), findNamed(matcher, test.erased)[0]
		owners := []record.Owner{erased}
		for _, body := range test.others {
			owners = link.MergeOwners(owners, findNamed(matcher, body))
		}
		verdict, isKept := groups.DecideLink(owners, erased.Key), groups.KeepsRecord(findNamed(matcher, test.others[0]), erased.Key, groups.FindProtection(owners, erased.Key))
		if verdict != test.verdict || isKept != test.isKept {
			t.Errorf("%q beside %d of %q has the verdict %d and keeps those = %t, expected %d and %t", test.erased, len(test.others), test.others[0], verdict, isKept, test.verdict, test.isKept)
		}
	}
}

// A marker has replaced the values, so no later matcher can count them again.
func TestStoredSharedMarkerKeepsItsLevel(t *testing.T) {
	matcher := newMatcher(t)
	for storedName, expected := range map[string]link.Verdict{"user.id": link.SharedTrace, "user.id\x00probable": link.Linked, "user.id\x00uncertain": link.Linked} {
		owners := link.AddOwner(findNamed(matcher, "user_id=48213007"), link.NewSharedMarker(subject.ComputeKeyID(storedName)))
		if verdict := matcher.KeyGroups().DecideLink(owners, link.PersonKey); verdict != expected {
			t.Errorf("DecideLink = %d with the shared marker of %q, expected %d", verdict, storedName, expected)
		}
	}
}

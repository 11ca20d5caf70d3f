package subject

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

func TestLegacyReaderWithdrawsTheIdentitiesOfEarlierReleases(t *testing.T) {
	matcher, err := NewMatcher([32]byte{1}, DefaultRules())
	if err != nil || link.UnusedKey != ComputeKeyID("\x00variant") {
		t.Fatalf("NewMatcher() = %v with the unused key ID %d, expected nil and %d", err, link.UnusedKey, ComputeKeyID("\x00variant"))
	}
	// value is the identity that release 0.3.0 finds in text.
	for _, test := range []struct {
		text, value           string
		isCertain, isPresumed bool
	}{
		{"set user:48213007_profile a", "48213007_profile", true, false},
		{"user_id=48213007_profile", "48213007_profile", true, false},
		{"notify user_id=59990020,48213007,59990021", "59990020", true, false},
		{"/users/59990020,48213007/trips", "59990020", true, false},
		{`{"user_id":"59990020,48213007"}`, "59990020,48213007", true, false},
		{"driver_user_id=59990020", "59990020", true, false},
		{`Login succeeded for user: {"id":48213007}`, "48213007", false, true},
		{"user_id=59990020 invited user_48213007", "59990020", false, false},
	} {
		row := &record.Row{Signal: record.Logs, Name: []byte(test.text)}
		markers := NewLegacyReader(matcher).AddWithdrawnMarkers(nil, row, matcher.AppendNamedSubjects(nil, row))
		stored := record.Owner{Digest: matcher.spellings["user.id"].digesters[0].digestValue([]byte(test.value))}
		isCertain, isPresumed := slices.Contains(markers, link.NewWithdrawnMarker(stored, false)), slices.Contains(markers, link.NewWithdrawnMarker(stored, true))
		if isCertain != test.isCertain || isPresumed != test.isPresumed {
			t.Errorf("%q withdraws %s for certain: %t, presumably: %t, expected %t and %t", test.text, test.value, isCertain, isPresumed, test.isCertain, test.isPresumed)
		}
	}
}

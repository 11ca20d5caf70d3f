package tombstone

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// eraseRiders returns a view in which each of riders has an erasure of its own, and their owners.
func eraseRiders(t *testing.T, riders ...string) (_ *View, owners []record.Owner) {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	set, err := Open(env, "/tombstones", [32]byte{1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, set.Close()) })
	var delta Delta
	for _, rider := range riders {
		digest, err := set.View().Matcher().DigestSubject("user.id", rider)
		require.NoError(t, err)
		delta.Through++
		delta.Tombstones, owners = append(delta.Tombstones, Tombstone{Sequence: delta.Through, Digest: digest}), append(owners, record.Owner{Digest: digest})
	}
	require.NoError(t, set.Apply(delta))
	return set.View(), owners
}

func makeMatchedLog(view *View, body string, owners ...record.Owner) *record.Row {
	row := &record.Row{Signal: record.Logs, TraceID: [16]byte{1}, Owners: owners, Body: wire.AppendBytes(nil, int(record.StringValue), body)}
	view.Matcher().SetSubjects(row)
	return row
}

func TestAffixedIDKeepsNoRecordInTheTraceOfItsStem(t *testing.T) {
	view, riders := eraseRiders(t, "48213007", "77700001")
	for body, expected := range map[string]logpos.Sequence{
		"user.id=77700001_profile": 2, "user.id=user_77700001_profile": 2, "user.id=77700001-b": 2, "user.id=48213007-a user.id=77700001-b": 2,
		"user.id=77700001-2": 0, "user.id=48213007-b": 0, "user.id=55500001-a user.id=77700001-b": 0, "user.id=trip_77700001": 0,
	} {
		if actual, err := view.CheckRow(makeMatchedLog(view, body, riders[1])); actual != expected || err != nil {
			t.Errorf("CheckRow(%q) = %d, %v, expected %d", body, actual, err, expected)
		}
	}
}

// The elements differ in form, so the matcher reads each value as one identity, and not as a list of mentions.
func TestCommaSeparatedValueWithTheErasedIDKeepsNoRecordOfItsTrace(t *testing.T) {
	view, riders := eraseRiders(t, "48213007", "731")
	for _, test := range []struct {
		value      string
		riderIndex int
		expected   logpos.Sequence
	}{
		{"48213007,gold", 0, 1}, {"gold,48213007", 0, 1}, {strings.Repeat("gold,", 200) + "48213007", 0, 1},
		{"gold,48213008", 0, 0}, {"gold,731", 0, 0}, {"gold,731", 1, 2}, {"731,000", 1, 0},
	} {
		body := `{"user.id":"` + test.value + `"}`
		if actual, err := view.CheckRow(makeMatchedLog(view, body)); actual != 0 || err != nil {
			t.Errorf("CheckRow(%q) = %d, %v without an owner, expected 0", body, actual, err)
		}
		if actual, err := view.CheckRow(makeMatchedLog(view, body, riders[test.riderIndex])); actual != test.expected || err != nil {
			t.Errorf("CheckRow(%q) = %d, %v in the trace of rider %d, expected %d", body, actual, err, test.riderIndex, test.expected)
		}
	}
}

func TestPendingMarkersLinkOnlyTheAffixedIDsOfTheirErasures(t *testing.T) {
	view, _ := eraseRiders(t, "48213007", "77700001", "55500001")
	markers := link.AddOwner([]record.Owner{link.NewPendingMarker(link.PersonKey, 1)}, link.NewPendingMarker(link.PersonKey, 2))
	for body, expected := range map[string]logpos.Sequence{"user.id=48213007-b": 1, "user.id=77700001-b": 2, "user.id=55500001-b": 0} {
		if actual := view.FindLinkedErasure(makeMatchedLog(view, body), markers); actual != expected {
			t.Errorf("FindLinkedErasure(%q) = %d, expected %d", body, actual, expected)
		}
	}
}

func TestLinkTombstoneLeavesThePendingMarkerOfAnotherErasure(t *testing.T) {
	const releasedFlag = 1 << 63 // Release 0.3.0 set it in a marker that had replaced another.
	settling := Link{Erasure: 1, Owner: link.NewPendingMarker(link.PersonKey, 1)}
	for number, expected := range map[logpos.Sequence]bool{1: true, 2: false, 1 | releasedFlag: true} {
		if isSettled := settling.settles(link.NewPendingMarker(link.PersonKey, number), 0); isSettled != expected {
			t.Errorf("settles(marker %#x) = %t, expected %t", number, isSettled, expected)
		}
	}
}

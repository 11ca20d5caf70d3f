package tombstone

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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

func TestVariantOfAnEarlierErasureKeepsNoRecordWithAVariantOfALaterOne(t *testing.T) {
	view, riders := eraseRiders(t, "48213007", "77700001")
	for body, expected := range map[string]uint64{
		"MGET user:48213007_profile user:77700001_profile": 2, "MGET user:55500001_profile user:77700001_profile": 0, "GET user:48213007_profile": 0,
	} {
		if actual, err := view.CheckRow(makeMatchedLog(view, body, riders[1])); actual != expected || err != nil {
			t.Errorf("CheckRow(%q) = %d, %v, expected %d", body, actual, err, expected)
		}
	}
}

func TestPlannedErasureLinksItsVariants(t *testing.T) {
	erased, riders := eraseRiders(t, "48213007")
	view := erased.Truncate(0).PlanErasure(func(digest record.SubjectDigest) bool { return digest == riders[0].Digest })
	for body, expected := range map[string]uint64{"GET user:48213007_profile": 1, "GET user:55500001_profile": 0} {
		if actual := view.FindLinkedErasure(makeMatchedLog(view, body), []record.Owner{link.NewPendingMarker(link.PersonKey, 1)}); actual != expected {
			t.Errorf("FindLinkedErasure(%q) = %d, expected %d", body, actual, expected)
		}
	}
}

func TestPendingMarkerKeepsTheVariantOfARiderOutsideItsTrace(t *testing.T) {
	view, _ := eraseRiders(t, "48213007", "55500001")
	if view.FindLinkedErasure(makeMatchedLog(view, "user.id=55500001-b"), []record.Owner{link.NewPendingMarker(link.PersonKey, 1)}) != 0 {
		t.Error("the record of 55500001-b is linked to 48213007")
	}
}

func TestLinkTombstoneLeavesThePendingMarkerOfAnotherErasure(t *testing.T) {
	first, second := link.NewPendingMarker(link.PersonKey, 1), link.NewPendingMarker(link.PersonKey, 2)
	for marker, expected := range map[record.Owner]bool{first: true, second: false, link.AddOwner([]record.Owner{first}, second)[0]: false} {
		if isSettled := (&Link{Erasure: 1, Owner: first}).settles(marker, 0); isSettled != expected {
			t.Errorf("settles(%v) = %t, expected %t", marker, isSettled, expected)
		}
		if own := (&Link{Erasure: link.GetMarkerNumber(marker), Owner: marker}); !own.settles(marker, 0) {
			t.Errorf("the tombstone of %v does not settle it", marker)
		}
	}
}

func TestMergedPendingMarkersKeepTheVariantOfAThirdRider(t *testing.T) {
	view, _ := eraseRiders(t, "48213007", "77700001", "55500001")
	markers := link.AddOwner([]record.Owner{link.NewPendingMarker(link.PersonKey, 1)}, link.NewPendingMarker(link.PersonKey, 2))
	var violation error
	if view.FindLinkedErasure(makeMatchedLog(view, "user.id=55500001-b"), markers) != 0 {
		violation = errors.New("the record of 55500001-b is linked to two other riders")
	}
	require.ExpectFailure(t, "a merged pending marker stands for every later erasure", violation)
}

package tombstone

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRowOfASharedTraceMeetsOnlyTheTombstonesThatItNeeds(t *testing.T) {
	const entryCount, entryLinkCount = 40, 100
	set, random, trace := openTestSet(t, newTestEnv(vfs.NewMem())), rand.New(rand.NewPCG(1, 1)), makeTrace(1)
	defer set.Close()
	makeOwner := func() record.Owner {
		number := random.Uint64N(entryCount * entryLinkCount)
		return record.Owner{Key: record.KeyID(number % 2), Digest: makeDigest(number)}
	}
	var ledger []Link
	for sequence := logpos.Sequence(1); sequence <= entryCount; sequence++ {
		delta := Delta{After: sequence - 1, Through: sequence, LinksExpiredThrough: sequence / 4}
		for range entryLinkCount {
			delta.Links = append(delta.Links, Link{
				Sequence: sequence, Erasure: 1, Owner: makeOwner(), SettledThrough: time.Duration(sequence) * time.Minute, Trace: trace, IsShared: random.IntN(1000) > 0,
			})
		}
		ledger = append(ledger, delta.Links...)
		require.NoError(t, set.Apply(delta))
		for range 50 {
			view := set.View().Truncate(logpos.Sequence(1 + random.Uint64N(uint64(sequence))))
			visible := slices.DeleteFunc(slices.Clone(ledger), func(l Link) bool {
				return l.Sequence > view.Stamp().Sequence || l.Sequence <= view.ExpiredLinkSequence()
			})
			owners := link.MergeOwners(nil, []record.Owner{makeOwner(), makeOwner(), link.NewPendingMarker(0, 1)})
			actual := record.Row{Signal: record.Links, TraceID: trace, Time: uint64(time.Duration(random.IntN(entryCount)) * time.Minute), Owners: owners}
			expected := actual
			applyTraceLinks(&expected, visible)
			selected, err := view.FindOwnerLinks(trace, owners)
			require.NoError(t, err)
			if _, err := view.CheckRow(&actual); err != nil || !slices.Equal(actual.Owners, expected.Owners) {
				t.Fatalf("at sequence %d the row has the owners %v and the error %v, expected %v", view.Stamp().Sequence, actual.Owners, err, expected.Owners)
			}
			isShared := func(l Link) bool { return l.IsShared }
			if len(selected) > maxUnindexedLinkCount || !slices.Equal(slices.DeleteFunc(slices.Clone(selected), isShared), slices.DeleteFunc(visible, isShared)) {
				t.Fatalf("the row meets %d tombstones, expected at most %d with all that are not shared", len(selected), maxUnindexedLinkCount)
			}
		}
	}
}

func TestLookupDecodesOnlyTheTombstonesOfItsTrace(t *testing.T) {
	set, ledger := openTestSet(t, newTestEnv(vfs.NewMem())), makeLinkDelta(0, 1, MaxEntryLinkCount)
	defer set.Close()
	require.NoError(t, set.Apply(ledger))
	expected := ledger.Links[700:701]
	if actual, err := set.links.entryIndexes.appendTraceLinks(nil, &set.links.state.Load().entries[0], expected[0].Trace); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("appendTraceLinks() returns %d tombstones, expected %+v", len(actual), expected)
	}
}

func TestLaterReleasesDoNotHideTheFirstOne(t *testing.T) {
	set, delta := openTestSet(t, newTestEnv(vfs.NewMem())), Delta{Through: 2 * maxUnindexedLinkCount}
	defer set.Close()
	for sequence := logpos.Sequence(1); sequence <= delta.Through; sequence++ {
		release := Link{Sequence: sequence, Erasure: 1, Trace: makeTrace(1), Protection: 1}
		release.ConvertToRelease()
		delta.Links = append(delta.Links, release)
	}
	require.NoError(t, set.Apply(delta))
	links, err := set.View().FindLinks(makeTrace(1))
	if keys := findReleasedProtection(links, 2); keys != 1 || err != nil {
		t.Errorf("findReleasedProtection before sequence 2 = %b with the error %v, expected 1", keys, err)
	}
}

package leader

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func openEmptySpill(t *testing.T) *store.Store {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	tombstones, err := tombstone.Open(env, "/tombstones", [32]byte{})
	require.NoError(t, err)
	stores := store.NewManager(env, tombstones, store.Config{})
	t.Cleanup(func() {
		stores.Close()
		tombstones.Close()
	})
	opened, err := stores.Open("/spill", store.Options{Spill: true})
	require.NoError(t, err)
	return opened
}

func TestSearchNeedsASegmentOnlyIfAnAppliedBatchStaysUnlisted(t *testing.T) {
	const offset = 7
	for listingDelay, expected := range map[time.Duration]logpos.Offset{0: 0, listingTimeout / 2: 0, 2 * listingTimeout: offset} {
		synctest.Test(t, func(t *testing.T) {
			l, applied := startLeader(t, nil, state.Machine{}), new(state.Range)
			l.spill.Store = openEmptySpill(t)
			proposed := &proposal{done: make(chan struct{}), rows: new(batches.ProposedRows)}
			proposed.HasUnlistedTraces.Store(true)
			l.proposals = append(l.proposals, proposed)
			l.completeProposal(offset, applied)
			defer time.AfterFunc(listingDelay, func() { proposed.HasUnlistedTraces.Store(false) }).Stop()
			if actual := l.waitForListing(t.Context(), applied.Unlisted); actual != expected {
				t.Errorf("waitForListing() = %d for a batch that is listed after %s, expected %d", actual, listingDelay, expected)
			}
		})
	}
}

func TestReadersWaitForLateBuildsOnlyForALimitedTime(t *testing.T) {
	for _, test := range []struct {
		termAge, unbuiltAge time.Duration
		expected            status.Code
	}{
		{time.Second, time.Hour, status.Overloaded},
		{time.Hour, maxUnbuiltAge, status.Overloaded},
		{time.Hour, maxUnbuiltAge + maxBuildDelay, status.Unavailable},
		{time.Hour, 0, status.Unavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := startLeader(t, nil, state.Machine{Unbuilt: []*state.Range{{StartedAt: time.Now().Add(-test.unbuiltAge)}}})
			if l.startedAt = time.Now().Add(-test.termAge); !status.Is(l.newSpillLagError(), test.expected) {
				t.Errorf("the error for %+v has the code %s", test, status.FromError(l.newSpillLagError()).Code)
			}
		})
	}
}

func TestHandoverWaitsForInheritedBuildsOnlyForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inherited, own := &state.Range{Offsets: store.Range{Through: 5}}, &state.Range{Offsets: store.Range{After: 5, Through: 9}}
		l := startLeader(t, nil, state.Machine{State: state.State{CutOffset: 5}})
		expectWait := func(expected bool, unbuilt ...*state.Range) {
			if l.log.Unbuilt = unbuilt; l.isBuildingInheritedRanges() != expected {
				t.Errorf("isBuildingInheritedRanges() = %t for %d ranges after %s", !expected, len(unbuilt), time.Since(l.startedAt))
			}
		}
		expectWait(true, inherited, own)
		expectWait(false, own)
		time.Sleep(maxBuildDelay)
		expectWait(false, inherited, own)
	})
}

package discovery

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (c *testCluster) digestRider(value string) record.SubjectDigest {
	digest, err := c.tombstones.View().Matcher().DigestSubject("user.id", value)
	require.NoError(c.t, err)
	return digest
}

// storeTraceBeforeUpgrade regroups a record for each of texts with storedOwners, and a link row with linkOwners.
// It then upgrades a legacy matcher, and returns the request of a search.
func (c *testCluster) storeTraceBeforeUpgrade(texts []string, storedOwners, linkOwners []record.Owner) Request {
	var rows []record.Row
	for _, text := range texts {
		rows = append(rows, record.Row{Signal: record.Logs, Time: 1, TraceID: [16]byte{1}, Name: []byte(text), Owners: storedOwners})
	}
	window := c.commitWindow([]record.Row{c.makeTraceLinkRow(1, linkOwners...)})
	window.OldestArrival, window.NewestArrival, window.Shards[layout.RowShard] = time.Hour, time.Hour, []layout.Shard{{Holders: []cluster.NodeID{2}}}
	c.appendSegment(copyID{node: 2, shard: layout.ShardID{Window: window.ID, Kind: layout.RowShard}}, logpos.Offset(window.Through), rows)
	rules := subject.DefaultRules().ApplyUpgrade(subject.Upgrade{Version: 1, MatcherVersion: subject.MatcherVersion})
	require.NoError(c.t, c.tombstones.Apply(tombstone.Delta{Through: 1, RuleChanges: []tombstone.RuleChange{{Sequence: 1, Rules: rules}}}))
	c.clusterMap.ClusterVersion = version.Supported.Max
	return Request{Map: c.Map(), Through: 1, Head: 1, KeyGroups: rules.ComputeKeyGroups(), History: History{OutdatedThrough: 2 * time.Hour, Rules: 1}}
}

func TestFilingReleasesTheOwnersThatAnEarlierReleaseStoredWrongly(t *testing.T) {
	const mention = `Login succeeded for user: {"id":48213007}`
	for name, test := range map[string]struct {
		texts                  []string
		isStoredAsMention      bool
		hasRider, isOwnerWrong bool
	}{
		"a mention of a lookahead":                 {[]string{"route", "user_id=59990020", mention}, true, true, true},
		"a mention whose veto is only a link row":  {[]string{"route", mention}, true, true, true},
		"the only mention":                         {[]string{"route", mention}, true, false, false},
		"a legacy identity beside a rider":         {[]string{"route", "user_id=59990020", mention}, false, true, true},
		"the only legacy identity":                 {[]string{"route", mention}, false, false, false},
		"a second rider":                           {[]string{"user_id=48213007", "user_id=59990020", mention}, false, true, false},
		"a second rider whose record has gone too": {[]string{"route", "user_id=59990020"}, false, true, false},
	} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			filed := record.Owner{Digest: c.digestRider("48213007")}
			if test.isStoredAsMention {
				filed.Key = makeMention(0).Key
			}
			linkOwners := []record.Owner{filed}
			if test.hasRider {
				linkOwners = append(linkOwners, record.Owner{Digest: c.digestRider("59990020")})
			}
			request, isReleased := c.storeTraceBeforeUpgrade(test.texts, []record.Owner{filed}, linkOwners), false
			request.Commit = func(_ context.Context, found Findings) (logpos.Sequence, error) {
				isReleased = isReleased || slices.ContainsFunc(found.Links, func(released tombstone.Link) bool { return released.InvalidatesOwner && released.Owner == filed })
				return 0, nil
			}
			if require.NoError(t, c.finder.InvalidateOwners(t.Context(), request, filed.Digest[:])); isReleased != test.isOwnerWrong {
				t.Errorf("%s is released: %t, expected %t", name, isReleased, test.isOwnerWrong)
			}
		})
	}
}

func TestLegacyIdentityVetoesAMentionUnlessItsRecordContradictsIt(t *testing.T) {
	for text, isVetoed := range map[string]bool{"notify user_id=59990020,59990021": false, "charged user_59990020": true, "route": true} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			stored := []record.Owner{{Digest: c.digestRider("59990020")}}
			request := c.storeTraceBeforeUpgrade([]string{text}, stored, append(stored, link.NewLateMarker(link.PersonKey, 1)))
			var links []tombstone.Link
			require.NoError(t, c.finder.ResolveMarkers(t.Context(), MarkerRequest{
				KeyGroups: request.KeyGroups, History: request.History,
				Markers: link.ListMarkers([]record.Row{c.makeTraceLinkRow(1, link.NewPendingMarker(makeMention(0).Key, 2))}),
				Commit:  func(_ context.Context, found Findings) (logpos.Sequence, error) { links = found.Links; return 0, nil },
			}))
			if len(links) != 1 || links[0].IsVetoed != isVetoed || !links[0].MayMatchRounds(0, 1) {
				t.Errorf("tombstones = %+v for %q, expected one for round 1 with IsVetoed %t", links, text, isVetoed)
			}
		})
	}
}

func TestFilingReleasesAVetoedMentionBeforeTheUpgradeIsFinalized(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		// The identity of trace 1 is regrouped, and that of trace 2 not cut. Trace 3 has none, and trace 4 is the rider's own.
		c.commitWindow([]record.Row{makeLinkRow(1, makeMention(1), makeIdentity(2)), makeLinkRow(2, makeMention(1)), makeLinkRow(3, makeMention(1)), makeLinkRow(4, makeIdentity(1))})
		c.unbuiltRows[0], c.clusterMap.ClusterVersion = []record.Row{makeLinkRow(2, makeIdentity(2))}, version.Baseline+1
		var released []int
		request := Request{Map: c.Map(), KeyGroups: c.tombstones.View().Matcher().KeyGroups(), Commit: func(_ context.Context, found Findings) (logpos.Sequence, error) {
			for _, current := range found.Links {
				if released = append(released, getTraceNumber(current.Trace)); !current.InvalidatesOwner || current.Owner != makeMention(1) {
					t.Errorf("tombstone = %+v, expected the release of the mention", current)
				}
			}
			return 0, nil
		}}
		require.NoError(t, c.finder.InvalidateOwners(t.Context(), request, new(makeDigest(1))[:]))
		if slices.Sort(released); !slices.Equal(released, []int{1, 2}) {
			t.Errorf("the owners of the traces %v are released, expected 1 and 2", released)
		}
	})
}

func TestOutdatedIdentityVetoesNothingBeforeTheUpgradeIsFinalized(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		stored := []record.Owner{{Digest: c.digestRider("59990020")}}
		request := c.storeTraceBeforeUpgrade([]string{"notify user_id=59990020,59990021"}, stored, stored)
		c.clusterMap.ClusterVersion = version.Baseline + 1
		var links []tombstone.Link
		require.NoError(t, c.finder.ResolveMarkers(t.Context(), MarkerRequest{
			KeyGroups: request.KeyGroups, History: request.History,
			Markers: link.ListMarkers([]record.Row{c.makeTraceLinkRow(1, link.NewPendingMarker(makeMention(0).Key, 2))}),
			Commit:  func(_ context.Context, found Findings) (logpos.Sequence, error) { links = found.Links; return 0, nil },
		}))
		if len(links) != 1 || links[0].IsVetoed {
			t.Errorf("tombstones = %+v, expected one without IsVetoed", links)
		}
	})
}

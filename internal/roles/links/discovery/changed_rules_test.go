package discovery

import (
	"context"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// storeAliasedIdentity stores a record of trace 1 without a link row, and returns the rule change after which it has an identity.
func (c *testCluster) storeAliasedIdentity() (tombstone.Delta, History) {
	c.cutSegment(1, []record.Row{{Signal: record.Logs, Time: 1, TraceID: [16]byte{1}, Name: []byte("customer=59990020")}}, 2, 3)
	rules, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"customer"}}}})
	require.NoError(c.t, err)
	sequence := c.getHead() + 1
	history := History{OutdatedThrough: AnyArrival, Rules: sequence, ListDigests: func(logpos.Sequence) ([]record.SubjectDigest, error) { return nil, nil }}
	return tombstone.Delta{After: sequence - 1, Through: sequence, RuleChanges: []tombstone.RuleChange{{Sequence: sequence, Rules: rules}}}, history
}

func TestPassReadsTheVetoOfAnAliasThatFollowsItsStart(t *testing.T) {
	for name, isDropped := range map[string]bool{"stored mention": false, "dropped mention": true} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			sequence, mention := c.eraseRider(1), makeMention(1)
			if isDropped {
				mention = link.NewPendingMarker(mention.Key, sequence)
			}
			request := Request{Map: c.Map(), Through: sequence, Head: sequence, KeyGroups: c.tombstones.View().Matcher().KeyGroups()}
			change, history := c.storeAliasedIdentity()
			require.NoError(t, c.tombstones.Apply(change))
			c.cutSegment(0, []record.Row{c.makeTraceLinkRow(1, mention)}, 2, 3)
			var links []tombstone.Link
			request.ReadRules = func() (link.KeyGroups, History, error) {
				return c.tombstones.View().Matcher().KeyGroups(), history, nil
			}
			request.Commit = func(_ context.Context, found Findings) (logpos.Sequence, error) {
				links = append(links, found.Links...)
				return sequence, nil
			}
			_, err := c.finder.FindLinks(t.Context(), request)
			if require.NoError(t, err); len(links) != 1 || !links[0].IsVetoed {
				t.Errorf("tombstones = %+v for a %s, expected one with IsVetoed", links, name)
			}
		})
	}
}

func TestSearchForAMarkerWaitsUntilTheNodesHaveItsRules(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		marker := link.NewPendingMarker(makeMention(1).Key, c.eraseRider(1))
		change, history := c.storeAliasedIdentity()
		time.AfterFunc(100*time.Millisecond, func() { require.NoError(t, c.tombstones.Apply(change)) })
		var links []tombstone.Link
		require.NoError(t, c.finder.ResolveMarkers(t.Context(), MarkerRequest{
			Markers: link.ListMarkers([]record.Row{c.makeTraceLinkRow(1, marker)}), KeyGroups: change.RuleChanges[0].Rules.ComputeKeyGroups(), History: history,
			Commit: func(_ context.Context, found Findings) (logpos.Sequence, error) { links = found.Links; return 0, nil },
		}))
		if time.Sleep(time.Second); len(links) != 1 || !links[0].IsVetoed {
			t.Errorf("tombstones = %+v, expected one with IsVetoed", links)
		}
	})
}

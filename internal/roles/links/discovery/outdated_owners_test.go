package discovery

import (
	"context"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/tombstonetest"
)

// The legacy matcher has read the identity 59990020 in withdrawingText, and the current one does not.
const withdrawingText = "notify user_id=59990020,59990021"

// resolveOutdatedOwners returns a record of the trace of storeTraceBeforeUpgrade with the
// owners that an export gives it. duringLookup runs at the last read of that lookup.
func (c *testCluster) resolveOutdatedOwners(history History, duringLookup func()) *record.Row {
	c.clusterMap.Nodes = []cluster.Node{{ID: 2, Roles: []cluster.Role{cluster.RoleStorage}}}
	c.finder.ReadHead = func(context.Context) (*tombstone.View, error) { return c.tombstones.View(), nil }
	c.finder.ReadHistory = func(_ context.Context, traces []byte) (*HistoryExcerpt, error) {
		if traces != nil {
			duringLookup()
		}
		return &HistoryExcerpt{OutdatedThrough: history.OutdatedThrough, Rows: record.AppendBatch(nil, nil)}, nil
	}
	resolver, rows := c.finder.NewOwnerResolver(c.offsets[:]), []record.Row{{Signal: record.Logs, TraceID: [16]byte{1}}}
	_, err := resolver.LoadHistory(c.t.Context())
	require.NoError(c.t, err)
	require.NoError(c.t, resolver.ResolveOwners(c.t.Context(), c.tombstones.View(), []Chunk{{Rows: rows}}))
	return &rows[0]
}

func TestLinkTombstoneDuringALookupOverrulesAnOutdatedVeto(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		// The link tombstone has removed the record that withdraws the identity, before the lookup has read it.
		identity, mention := record.Owner{Digest: c.digestRider("59990020")}, makeMention(1)
		request := c.storeTraceBeforeUpgrade([]string{"route"}, nil, []record.Owner{identity, mention})
		erasure := tombstonetest.ApplyErasure(t, c.tombstones, mention.Digest)
		exported := c.resolveOutdatedOwners(request.History, func() {
			found := tombstone.Link{Sequence: erasure + 1, Erasure: erasure, Owner: mention, Trace: c.makeTraceLinkRow(1).TraceID}
			require.NoError(t, c.tombstones.Apply(tombstone.Delta{After: erasure, Through: found.Sequence, Links: []tombstone.Link{found}}))
		})
		if actual, err := c.tombstones.View().TrustResolvedOwners(request.History.Rules).CheckRow(exported); actual != erasure || err != nil {
			t.Errorf("CheckRow() = %d, %v with the owners %v, expected erasure %d", actual, err, exported.Owners, erasure)
		}
	})
}

func TestExportConfirmsTheMentionOfADerivedLink(t *testing.T) {
	mention, identity := makeMention(1), makeIdentity(2)
	for name, test := range map[string]struct {
		hasWithdrawnIdentity bool
		uncut, expected      []record.Owner
	}{
		"a later veto":                              {false, []record.Owner{identity}, []record.Owner{identity}},
		"no veto":                                   {false, nil, []record.Owner{mention}},
		"a later veto and a withdrawn identity":     {true, []record.Owner{identity}, []record.Owner{identity}},
		"only a withdrawn identity":                 {true, nil, []record.Owner{mention}},
		"a withdrawn identity and an uncut mention": {true, []record.Owner{makeMention(3)}, []record.Owner{mention}},
	} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			texts, linkOwners := []string{"route"}, []record.Owner{{Key: subject.ComputeKeyID("session.id"), Digest: makeDigest(9)}}
			if test.hasWithdrawnIdentity {
				texts, linkOwners = append(texts, withdrawingText), append(linkOwners, record.Owner{Digest: c.digestRider("59990020")})
			}
			request := c.storeTraceBeforeUpgrade(texts, nil, linkOwners)
			// Both are from after the offsets of the export.
			c.unbuiltRows[0] = []record.Row{c.makeTraceLinkRow(1, test.uncut...)}
			c.listDerivedLinks = func(cluster.NodeID) ([]record.Row, error) { return []record.Row{c.makeTraceLinkRow(1, mention)}, nil }
			// The session and the mentions of withdrawingText are omitted.
			actual := slices.DeleteFunc(c.resolveOutdatedOwners(request.History, func() {}).Owners, func(owner record.Owner) bool {
				return owner.Key != link.PersonKey && owner != mention && owner != makeMention(3)
			})
			if !slices.Equal(actual, test.expected) {
				t.Errorf("the owners are %v with %s, expected %v", actual, name, test.expected)
			}
		})
	}
}

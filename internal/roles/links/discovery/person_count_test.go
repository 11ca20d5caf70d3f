package discovery

import (
	"context"
	"math"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestTraceOfTheFirstReleaseIsSharedOnlyWithASecondPerson(t *testing.T) {
	for secondBody, expected := range map[string]bool{
		"set user:48213001_profile": false, "GET /users/48213001-ada-lovelace/trips": false, "user_id=ada1815": false,
		"user_id=48213002-bo": true, "user_id=48213002": true, "user:48213001_profile user:48213002": true,
	} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			rules := subject.DefaultRules().ApplyUpgrade(subject.Upgrade{Version: 1, MatcherVersion: subject.MatcherVersion, ErasedKeys: []string{"user.id"}})
			require.NoError(t, c.tombstones.Apply(tombstone.Delta{Through: 1, RuleChanges: []tombstone.RuleChange{{Sequence: 1, Rules: rules}}}))
			view, traceID := c.tombstones.View(), [16]byte{1}
			var rows []record.Row
			for _, body := range []string{"user_id=48213001", secondBody} {
				encoded := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), body)
				rows = append(rows, record.Row{Signal: record.Logs, Time: 1, TraceID: traceID, Body: encoded})
			}
			var erasedDigests []record.SubjectDigest
			for _, value := range []string{"48213001", "ada1815"} {
				digest, err := view.Matcher().DigestLookup("user.id", value)
				require.NoError(t, err)
				erasedDigests = append(erasedDigests, digest)
			}
			require.NoError(t, c.tombstones.Apply(tombstone.Delta{After: 1, Through: 2, Tombstones: []tombstone.Tombstone{{Sequence: 2, Digest: erasedDigests[0]}}}))
			window := c.commitWindow([]record.Row{makeLinkRow(2, makeRider(2))})
			window.Shards[layout.RowShard] = []layout.Shard{{Holders: []cluster.NodeID{2}}}
			c.appendSegment(copyID{node: 2, shard: layout.ShardID{Window: window.ID, Kind: layout.RowShard}}, logpos.Offset(window.Through), rows)
			marker := makeLinkRow(1, link.NewPendingMarker(link.PersonKey, 2))
			marker.TraceID = view.Digester().DigestTrace(&traceID)
			var links []tombstone.Link
			require.NoError(t, c.finder.ResolveMarkers(t.Context(), MarkerRequest{
				Markers: link.ListMarkers([]record.Row{marker}), IsDerived: true,
				History: History{
					OutdatedThrough: AnyArrival, UnlinkedBefore: math.MaxInt64,
					CountUnlinkedErasures: func() (int, error) { return link.MaxValueCount, nil },
					ListDigests:           func(logpos.Sequence) ([]record.SubjectDigest, error) { return erasedDigests, nil },
				},
				Commit: func(_ context.Context, found Findings) (logpos.Sequence, error) { links = found.Links; return 0, nil },
			}))
			if len(links) != 1 || links[0].IsShared != expected {
				t.Errorf("tombstones = %+v with %q, expected one with IsShared %t", links, secondBody, expected)
			}
		})
	}
}

package discovery

import (
	"context"
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRecordsReplaceLostLinkRows(t *testing.T) {
	for name, loseLinks := range map[string]func(*layout.Layout, *layout.Window){
		"page": func(next *layout.Layout, window *layout.Window) {
			next.DamagedLinkWindows = []layout.WindowID{window.ID}
		},
		"shard": func(_ *layout.Layout, window *layout.Window) { window.Shards[layout.LinkShard][0].IsLost = true },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				// Trace 1 has named 8 riders, and trace 2 nobody.
				records := []record.Row{{Signal: record.Traces, Time: 1, TraceID: [16]byte{2}}}
				for rider := range link.MaxValueCount {
					body := wire.AppendBytes(nil, int(record.StringValue), fmt.Sprint("user.id=r-", rider))
					records = append(records, record.Row{Signal: record.Logs, Time: 1, TraceID: [16]byte{1}, Body: body})
				}
				window := c.commitWindow(nil)
				window.Shards[layout.RowShard] = []layout.Shard{{Holders: []cluster.NodeID{2}}}
				c.appendSegment(copyID{node: 2, shard: layout.ShardID{Window: window.ID, Kind: layout.RowShard}}, logpos.Offset(window.Through), records)
				next := *c.layouts.Layout()
				loseLinks(&next, window)
				next.Version++
				c.layouts.Publish(&next)

				// A retry names the ninth rider of trace 1, whose record is erased.
				marker := makeLinkRow(0, link.NewPendingMarker(link.PersonKey, 1))
				marker.TraceID = c.tombstones.View().Digester().DigestTrace(&[16]byte{1})
				var settled []tombstone.Link
				require.NoError(t, c.finder.ResolveMarkers(t.Context(), MarkerRequest{
					Markers: link.ListMarkers([]record.Row{marker}),
					History: History{ListDigests: func(logpos.Sequence) ([]record.SubjectDigest, error) {
						return []record.SubjectDigest{makeRider(2).Digest}, nil
					}},
					Commit: func(_ context.Context, found Findings) (logpos.Sequence, error) { settled = found.Links; return 0, nil },
				}))
				if len(settled) != 1 || !settled[0].IsShared {
					t.Errorf("the marker gets the tombstones %+v, expected one that is shared", settled)
				}

				digester, later := c.tombstones.View().Digester(), []record.Row{makeLinkRow(0), makeLinkRow(0)}
				for index := range later {
					later[index].TraceID, later[index].Owners = digester.DigestTrace(&[16]byte{byte(index + 1)}), []record.Owner{{Digest: makeRider(1).Digest}}
				}
				c.cutSegment(0, later, 2, 3)
				links, err := c.runPass(c.eraseRider(1))
				if err != nil || len(links) != 2 {
					t.Fatalf("the pass returns %+v and %v, expected 2 tombstones", links, err)
				}
				for _, found := range links {
					if isShared := found.Trace == later[0].TraceID; found.IsShared != isShared || !found.MayMatchRounds(0, 1) {
						t.Errorf("tombstone = %+v, expected IsShared %t and that it covers round 1", found, isShared)
					}
				}
			})
		})
	}
}

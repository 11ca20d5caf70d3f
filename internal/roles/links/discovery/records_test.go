package discovery

import (
	"context"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestTombstoneCoversTheOwnedRoundsBeforeARuleChange(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		// An earlier matcher has kept the record, and removed the owner that its link row still has.
		stripped, linkRow := record.Row{Signal: record.Traces, Time: 1, TraceID: [16]byte{1}}, makeLinkRow(0, makeRider(1))
		linkRow.TraceID = c.tombstones.View().Digester().DigestTrace(&stripped.TraceID)
		window := c.commitWindow([]record.Row{linkRow})
		window.OldestArrival, window.NewestArrival, window.Shards[layout.RowShard] = time.Hour, time.Hour, []layout.Shard{{Holders: []cluster.NodeID{2}}}
		c.appendSegment(copyID{node: 2, shard: layout.ShardID{Window: window.ID, Kind: layout.RowShard}}, logpos.Offset(window.Through), []record.Row{stripped})
		erasure := c.eraseRider(1)
		for outdatedThrough, isCovered := range map[time.Duration]bool{0: false, time.Minute: false, 2 * time.Hour: true, AnyArrival: true} {
			var links []tombstone.Link
			_, err := c.finder.FindLinks(t.Context(), Request{
				Map: c.Map(), Through: erasure, Head: erasure, History: History{OutdatedThrough: outdatedThrough},
				Commit: func(_ context.Context, found Findings) (logpos.Sequence, error) {
					links = found.Links
					return erasure, nil
				},
			})
			if require.NoError(t, err); len(links) != 1 || links[0].MayMatchRounds(0, 1) != isCovered {
				t.Errorf("tombstones = %+v with OutdatedThrough %v, expected one whose cover of round 1 is %t", links, outdatedThrough, isCovered)
			}
		}
	})
}

// The link rows and the naming records of the trace have expired, and only its rider under an alias has a retained link.
func TestStoredOwnersCountTowardsASharedTrace(t *testing.T) {
	for ownerCount, expected := range map[int]bool{link.MaxValueCount - 1: false, link.MaxValueCount: true} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			summary := record.Row{Signal: record.Logs, Time: 1, TraceID: [16]byte{1}}
			for number := range ownerCount {
				summary.Owners = append(summary.Owners, makeRider(10+number))
			}
			window := c.commitWindow([]record.Row{makeLinkRow(2, makeRider(2))})
			window.Shards[layout.RowShard] = []layout.Shard{{Holders: []cluster.NodeID{2}}}
			c.appendSegment(copyID{node: 2, shard: layout.ShardID{Window: window.ID, Kind: layout.RowShard}}, logpos.Offset(window.Through), []record.Row{summary})
			retained := makeLinkRow(1, makeRider(1), link.NewPendingMarker(userKey, 1))
			retained.TraceID = c.tombstones.View().Digester().DigestTrace(&summary.TraceID)
			var links []tombstone.Link
			require.NoError(t, c.finder.ResolveMarkers(t.Context(), MarkerRequest{
				Markers: link.ListMarkers([]record.Row{retained}), IsDerived: true,
				History: History{ListDigests: func(logpos.Sequence) ([]record.SubjectDigest, error) {
					return []record.SubjectDigest{makeRider(1).Digest}, nil
				}},
				Commit: func(_ context.Context, found Findings) (logpos.Sequence, error) { links = found.Links; return 0, nil },
			}))
			if len(links) != 1 || links[0].IsShared != expected {
				t.Errorf("tombstones = %+v with %d owners, expected one with IsShared %t", links, ownerCount, expected)
			}
		})
	}
}

func TestSearchReadsPartitionRecordsUntilARoundHasPassedARuleChange(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		marker := link.NewPendingMarker(userKey, c.eraseRider(1))
		// addSharedTrace stores a record whose owners no link row has, and returns a marker of its trace.
		addSharedTrace := func(number byte) record.Row {
			stored := record.Row{Signal: record.Logs, Time: 1, TraceID: [16]byte{number}}
			for index := range link.MaxValueCount {
				stored.Owners = append(stored.Owners, makeRider(10+index))
			}
			c.cutSegment(0, []record.Row{stored}, 2, 3)
			written := makeLinkRow(0, marker)
			written.TraceID = c.tombstones.View().Digester().DigestTrace(&stored.TraceID)
			return written
		}
		checkIsRead := func(isExpected bool, written record.Row, outdatedThrough time.Duration) {
			t.Helper()
			var links []tombstone.Link
			require.NoError(t, c.finder.ResolveMarkers(t.Context(), MarkerRequest{
				Markers: link.ListMarkers([]record.Row{written}),
				History: History{OutdatedThrough: outdatedThrough, ListDigests: func(logpos.Sequence) ([]record.SubjectDigest, error) { return nil, nil }},
				Commit:  func(_ context.Context, found Findings) (logpos.Sequence, error) { links = found.Links; return 0, nil },
			}))
			if len(links) != 1 || links[0].IsShared != isExpected {
				t.Errorf("tombstones = %+v with OutdatedThrough %v, expected one with IsShared %t", links, outdatedThrough, isExpected)
			}
		}
		checkIsRead(true, addSharedTrace(1), c.finder.Clock.GetUptime())
		c.commitWindow([]record.Row{makeLinkRow(2, makeRider(2))})
		outdated := addSharedTrace(2)
		checkIsRead(true, outdated, c.finder.Clock.GetUptime())
		outdatedThrough := c.finder.Clock.GetUptime() - time.Minute
		checkIsRead(true, outdated, outdatedThrough)
		checkIsRead(true, outdated, outdatedThrough)
		c.commitWindow([]record.Row{makeLinkRow(2, makeRider(2))})
		current := addSharedTrace(3)
		checkIsRead(false, current, outdatedThrough)
		checkIsRead(true, current, AnyArrival)
		checkIsRead(true, current, outdatedThrough+time.Second)
	})
}

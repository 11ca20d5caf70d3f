package discovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var errInjected = errors.New("injected read error")

func injectErrorIf(condition bool) error {
	if condition {
		return errInjected
	}
	return nil
}

// runWithCluster runs test with direct calls, and with a delegate for each read.
func runWithCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	for name, maxDirectNodeCount := range map[string]int{"direct": cluster.DefaultMaxDirectCallCount, "delegated": 0} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				c.finder.coordinator.MaxDirectNodeCount = maxDirectNodeCount
				test(t, c)
			})
		})
	}
}

func TestPassMatchesModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) { compareWithModel(t, c, rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func compareWithModel(t *testing.T, c *testCluster, random *rand.Rand) {
	const traceCount, riderCount, erasedCount, windowCount = 200, 30, 4, 3
	// rowsByRound[0] holds the rows that are not regrouped.
	var rowsByRound [windowCount + 1][]record.Row
	generateRows := func(round int) (rows []record.Row) {
		for _, trace := range random.Perm(traceCount)[:traceCount/2] {
			var owners []record.Owner
			for range random.IntN(2 + trace%6) {
				owners = append(owners, makeRider(random.IntN(riderCount)))
			}
			rows = append(rows, makeLinkRow(trace, owners...))
		}
		rowsByRound[round] = append(rowsByRound[round], rows...)
		return rows
	}
	for round := 1; round <= windowCount; round++ {
		c.commitWindow(generateRows(round))
	}
	c.cutSegment(0, generateRows(0), 2, 3)
	// Only storage has the first segment of partition 1, and only the spill the second.
	c.cutSegment(1, generateRows(0), 2, 3)
	c.cutSegment(1, generateRows(0))
	require.NoError(t, c.copies[copyID{node: leaderID, partition: 1}].DropThrough(1))
	for rider := range erasedCount {
		c.eraseRider(rider)
	}
	// The first pass fails after some of its commits, and the second reads the copies of node 3.
	var openCount atomic.Int64
	c.finder.bufferedTraceCount = 1 + random.IntN(40)
	c.onOpen = func(copyID) error { return injectErrorIf(openCount.Add(1) > 40) }
	links, err := c.runPass(erasedCount)
	if err == nil || len(links) == 0 {
		t.Fatalf("the first pass commits %d tombstones and returns %v, expected some and an error", len(links), err)
	}
	synctest.Wait()
	c.onOpen = func(id copyID) error { return injectErrorIf(id.node == 2) }
	remainder, err := c.runPass(erasedCount)
	require.NoError(t, err)

	type naming struct {
		trace record.TraceDigest
		owner record.Owner
	}
	isNamed, valueCounts := map[naming]bool{}, map[record.TraceDigest]int{}
	for _, row := range slices.Concat(rowsByRound[:]...) {
		for _, named := range row.Owners {
			if !isNamed[naming{row.TraceID, named}] {
				isNamed[naming{row.TraceID, named}] = true
				valueCounts[row.TraceID]++
			}
		}
	}
	for _, found := range append(links, remainder...) {
		key := naming{found.Trace, found.Owner}
		if !isNamed[key] || found.Owner != makeRider(int(found.Erasure)-1) || found.IsShared != (valueCounts[found.Trace] > link.MaxValueCount) {
			t.Fatalf("tombstone %+v is repeated or wrong for a trace with %d values", found, valueCounts[found.Trace])
		}
		delete(isNamed, key)
		for round := layout.Round(1); round <= windowCount; round++ {
			lacksOwner := func(row record.Row) bool {
				return row.TraceID == found.Trace && !slices.Contains(row.Owners, found.Owner)
			}
			isNeeded := slices.ContainsFunc(rowsByRound[round], lacksOwner)
			if isNeeded && !found.MayMatchRounds(round-1, round) || !isNeeded && (round == found.FirstRound || round == found.LastRound) {
				t.Fatalf("tombstone %+v is wrong for round %d, whose rows lack the owner: %t", found, round, isNeeded)
			}
		}
	}
	for remaining := range isNamed {
		if rider := getTraceNumber(record.TraceDigest(remaining.owner.Digest)); rider < erasedCount {
			t.Fatalf("trace %d of rider %d has no tombstone", getTraceNumber(remaining.trace), rider)
		}
	}
}

// regroupBeforeEachRead cuts a segment of partition 0 for each of rows. Node 2 then fails the
// reads of that partition, and a round takes the oldest segment before each read on node 3.
func (c *testCluster) regroupBeforeEachRead(rows ...record.Row) {
	for _, row := range rows {
		c.cutSegment(0, []record.Row{row}, 2, 3)
	}
	var frontier logpos.Offset
	c.onOpen = func(id copyID) error {
		if id != (copyID{node: 3}) {
			return injectErrorIf(id == copyID{node: 2})
		}
		c.commitWindowThrough([]logpos.Offset{frontier + 1, 0}, rows[frontier:frontier+1])
		frontier++
		return c.copies[id].DropThrough(frontier)
	}
}

func TestPassFollowsRoundsThatOvertakeEveryRead(t *testing.T) {
	for _, traces := range [][]int{{0}, {0, 1}, {0, 1, 2, 3}} {
		runWithCluster(t, func(_ *testing.T, c *testCluster) {
			var rows []record.Row
			for _, trace := range traces {
				rows = append(rows, makeLinkRow(trace, makeRider(1)))
			}
			c.regroupBeforeEachRead(rows...)
			c.expectTraces(c.eraseRider(1), traces...)
		})
	}
}

func TestTombstoneCoversTheRoundThatOvertookItsRead(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.regroupBeforeEachRead(makeLinkRow(2), makeLinkRow(1), makeLinkRow(1, makeRider(1)))
		if found := c.expectTraces(c.eraseRider(1), 1)[0]; found.CommittedRound < 2 || !found.MayMatchRounds(1, 2) {
			t.Errorf("tombstone = %+v, expected a CommittedRound of at least 2 and that it covers round 2", found)
		}
	})
}

func TestOwnersAreNotResolvedIfTheFrontierPassesARead(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.regroupBeforeEachRead(makeLinkRow(1, makeRider(1)))
		chunks := []Chunk{{Rows: []record.Row{{Signal: record.Logs, TraceID: [16]byte{1}, Position: record.Position{Offset: 1}}}}}
		if err := c.finder.NewOwnerResolver(c.offsets[:]).ResolveOwners(t.Context(), c.tombstones.View(), chunks); !status.Is(err, status.StaleLayout) {
			t.Errorf("ResolveOwners() = %v, expected %v", err, status.StaleLayout)
		}
	})
}

func TestPassReadsWhatRetentionHasLeftInAnyCopy(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		for trace := range 3 {
			c.cutSegment(0, []record.Row{makeLinkRow(trace, makeRider(1))}, 2, 3)
		}
		require.NoError(t, errors.Join(c.copies[copyID{node: 2}].DropThrough(2), c.copies[copyID{node: 3}].DropThrough(1), c.copies[copyID{node: leaderID}].DropThrough(3)))
		c.expectTraces(c.eraseRider(1), 1, 2)
	})
}

func TestPassFailsWhileTheLongerCopyIsUnreadable(t *testing.T) {
	for shortened, unreadable := range map[cluster.NodeID]cluster.NodeID{2: 3, 3: 2} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			for trace := range 2 {
				c.cutSegment(0, []record.Row{makeLinkRow(trace, makeRider(1))}, 2, 3)
			}
			require.NoError(t, errors.Join(c.copies[copyID{node: shortened}].DropThrough(1), c.copies[copyID{node: leaderID}].DropThrough(2)))
			c.onOpen = func(id copyID) error { return injectErrorIf(id.node == unreadable) }
			sequence := c.eraseRider(1)
			links, err := c.runPass(sequence)
			if err == nil {
				t.Fatalf("the pass succeeds with %d tombstones while node %d fails, expected an error", len(links), unreadable)
			}
			synctest.Wait()
			c.onOpen = nil
			c.expectTraces(sequence, 0, 1)
		})
	}
}

func TestRetentionLeavesUnreadRowsWithoutAnyWindow(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		// The uptime is one hour.
		for retention, expected := range map[time.Duration]time.Duration{2 * time.Hour: 0, 20 * time.Minute: 40 * time.Minute} {
			c.finder.Retention = settings.Fixed(retention)
			if arrival, mayHaveUnreadRows := c.finder.GetUnreadThrough(); arrival != expected || mayHaveUnreadRows != (expected > 0) {
				t.Errorf("GetUnreadThrough() = %v, %t with retention %v, expected %v, %t", arrival, mayHaveUnreadRows, retention, expected, expected > 0)
			}
		}
	})
}

func TestSpillDoesNotReplaceStorageBeforeALogRecovery(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		// Storage has a segment that the recovered log lacks, and has not copied the first one of that log.
		c.cutSegment(0, nil, 2, 3)
		c.appendSegment(copyID{node: 2}, 2, []record.Row{makeLinkRow(1, makeRider(1))})
		c.offsets[0] = partitionrpc.ComputeOffset(1, 0)
		c.cutSegment(0, []record.Row{makeLinkRow(2, makeRider(1))})
		sequence := c.eraseRider(1)
		if links, err := c.runPass(sequence); err == nil {
			t.Fatalf("the pass succeeds with %d tombstones, expected an error until storage has crossed the recovery", len(links))
		}
		c.appendSegment(copyID{node: 2}, c.offsets[0], []record.Row{makeLinkRow(2, makeRider(1))})
		c.cutSegment(0, []record.Row{makeLinkRow(3, makeRider(1))})
		c.expectTraces(sequence, 1, 2, 3)
	})
}

func TestUnreadRowLosesItsSubjectAndKeepsItsLink(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		if _, mayHaveUnreadRows := c.finder.GetUnreadThrough(); mayHaveUnreadRows {
			t.Fatal("a new cluster may have unread rows, expected none")
		}
		c.clusterMap.Partitions[0].LogRecoveryCount = 1
		arrival, mayHaveUnreadRows := c.finder.GetUnreadThrough()
		if !mayHaveUnreadRows {
			t.Fatal("a cluster with a recovered log has no unread rows, expected that it may")
		}
		sequence := c.eraseRider(1)
		subjectLink := tombstone.NewSubjectLink(tombstone.Tombstone{Sequence: sequence, Digest: makeRider(1).Digest}, arrival)
		subjectLink.Sequence = sequence + 1
		require.NoError(t, c.tombstones.Apply(tombstone.Delta{After: sequence, Through: sequence + 1, Links: []tombstone.Link{subjectLink}}))
		expectOwners := func(expected ...record.Owner) {
			row := makeLinkRow(1, makeRider(1), makeRider(2))
			if _, err := c.tombstones.View().CheckRow(&row); err != nil || !slices.Equal(row.Owners, expected) {
				t.Fatalf("CheckRow() = %v and leaves %v, expected %v", err, row.Owners, expected)
			}
		}
		expectOwners(makeRider(2), link.NewPendingMarker(userKey, sequence))
		c.cutSegment(0, []record.Row{makeLinkRow(1, makeRider(1), makeRider(2))}, 2, 3)
		c.expectTraces(sequence, 1)
		expectOwners(makeRider(2))
	})
}

func TestFailureNamesTheNodeAndPartition(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.cutSegment(1, []record.Row{makeLinkRow(1, makeRider(1))}, 2, 3)
		require.NoError(t, c.copies[copyID{node: leaderID, partition: 1}].DropThrough(1))
		c.onOpen = func(id copyID) error { return injectErrorIf(id.node != leaderID) }
		_, err := c.runPass(c.eraseRider(1))
		if failure, _ := errors.AsType[*SourceError](err); failure == nil || failure.Consumer.Node != 2 || *failure.Consumer.Partition != 1 {
			t.Fatalf("the pass returns %v, expected a failure of partition 1 on node 2", err)
		}
	})
}

func TestPendingMarkerWaitsForThePassOfItsErasure(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		first := c.eraseRider(1)
		c.commitWindow([]record.Row{makeLinkRow(1), makeLinkRow(2)})
		c.expectTraces(first)
		second := c.eraseRider(2)
		c.cutSegment(0, []record.Row{makeLinkRow(1, link.NewPendingMarker(userKey, first)), makeLinkRow(2, link.NewPendingMarker(userKey, second))}, 2, 3)
		if found := c.expectTraces(first, 1)[0]; found.Erasure != first || !found.MayMatchRounds(0, 1) {
			t.Fatalf("tombstone = %+v, expected erasure %d and round 1", found, first)
		}
		// A pass without new erasures starts at the cursor.
		c.discovered = second
		c.expectTraces(second, 2)
		c.onOpen = func(copyID) error { return errInjected }
		c.expectTraces(second)

		c.onOpen = nil
		regrouped := []record.Row{makeLinkRow(3, link.NewPendingMarker(userKey, first))}
		c.cutSegment(1, regrouped, 2, 3)
		c.commitWindow(regrouped)
		c.expectTraces(second, 3)
	})
}

func TestRoundsCoverRecordsWhoseLinkRowsAreGone(t *testing.T) {
	expire := func(window *layout.Window) { window.HasExpiredLinks, window.NewestArrival = true, time.Minute }
	for name, test := range map[string]struct {
		editFirst func(*layout.Window)
		owners    []record.Owner
	}{
		"late marker":    {expire, []record.Owner{makeRider(1), link.NewLateMarker(userKey, 1)}},
		"pending marker": {expire, []record.Owner{link.NewPendingMarker(userKey, 1)}},
		"lost shard": {func(window *layout.Window) {
			window.Shards[layout.LinkShard] = slices.Repeat([]layout.Shard{{IsLost: true}}, testShardCount)
		}, []record.Owner{makeRider(1)}},
	} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			test.editFirst(c.commitWindow([]record.Row{makeLinkRow(2)}))
			c.commitWindow([]record.Row{makeLinkRow(1, test.owners...)})
			if found := c.expectTraces(c.eraseRider(1), 1)[0]; !found.MayMatchRounds(0, 1) {
				t.Errorf("%s: tombstone = %+v, expected it to cover round 1", name, found)
			}
		})
	}
}

func TestOwnersAreNotResolvedAcrossALossOfLinks(t *testing.T) {
	for name, loseLinks := range map[string]func(*testCluster){
		"storage": func(c *testCluster) {
			c.clusterMap.Partitions = slices.Clone(c.clusterMap.Partitions)
			c.clusterMap.Partitions[0].LostThrough = 1
		},
		"link shard": func(c *testCluster) { c.commitWindow(nil).Shards[layout.LinkShard][0].IsLost = true },
	} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			c.cutSegment(0, []record.Row{makeLinkRow(1, makeRider(1))}, 2, 3)
			chunks := []Chunk{{Rows: []record.Row{{Signal: record.Logs, TraceID: [16]byte{1}, Position: record.Position{Offset: 1}}}}}
			resolve := c.finder.NewOwnerResolver(c.offsets[:]).ResolveOwners
			require.NoError(t, resolve(t.Context(), c.tombstones.View(), chunks))
			loseLinks(c)
			if err := resolve(t.Context(), c.tombstones.View(), chunks); !errors.Is(err, ErrLinksLost) {
				t.Errorf("%s: resolve() = %v, expected %v", name, err, ErrLinksLost)
			}
			require.NoError(t, c.finder.NewOwnerResolver(c.offsets[:]).ResolveOwners(t.Context(), c.tombstones.View(), chunks))
		})
	}
}

func TestSubjectsAreFoundByTraceHash(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.commitWindow([]record.Row{makeLinkRow(1, makeRider(1)), makeLinkRow(4, makeRider(4)), makeLinkRow(5, makeRider(5))}).NewestArrival = time.Hour
		c.commitWindow([]record.Row{makeLinkRow(2, makeRider(2))}).NewestArrival = 2 * time.Hour
		c.cutSegment(0, []record.Row{makeLinkRow(3, makeRider(3)), makeLinkRow(4, link.NewSharedMarker(makeRider(4).Key))}, 2, 3)
		request := SubjectRequest{Map: c.finder.View.Map()}
		for trace := 1; trace <= 4; trace++ {
			request.TraceHashes = append(request.TraceHashes, record.TraceDigest(makeDigest(trace)).Hash())
		}
		slices.Sort(request.TraceHashes)
		for maxArrival, expected := range map[time.Duration]map[int][]record.Owner{
			0:         {1: {makeRider(1)}, 2: {makeRider(2)}, 3: {makeRider(3)}},
			time.Hour: {1: {makeRider(1)}, 3: {makeRider(3)}},
		} {
			request.MaxArrival = maxArrival
			actual, err := c.finder.FindSubjects(t.Context(), request)
			require.NoError(t, err)
			expectedByHash := map[uint64][]record.Owner{}
			for trace, riders := range expected {
				expectedByHash[record.TraceDigest(makeDigest(trace)).Hash()] = riders
			}
			maps.DeleteFunc(actual, func(_ uint64, subjects []record.Owner) bool { return len(subjects) == 0 })
			if !maps.EqualFunc(actual, expectedByHash, slices.Equal) {
				t.Errorf("FindSubjects with MaxArrival %v = %v, expected %v", maxArrival, actual, expectedByHash)
			}
		}
	})
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(appendResult(appendRow(nil, &row{rounds: roundRange{1, 2}, owners: []owner{{makeRider(1), 3}}}), &nodeResult{Node: 1}))
	f.Fuzz(func(t *testing.T, records []byte) {
		_, _ = decodeFrame(append(newFrame(), records...), func(decoded *row) error {
			encoded := appendRow(newFrame(), decoded)
			_, err := decodeFrame(encoded, func(repeated *row) error {
				if !slices.Equal(appendRow(newFrame(), repeated), encoded) {
					t.Errorf("row %+v decodes as %+v", decoded, repeated)
				}
				return nil
			})
			require.NoError(t, err)
			return nil
		})
	})
}

// BenchmarkHotRider measures a pass for a rider who owns every tenth of 2 million traces.
func BenchmarkHotRider(b *testing.B) {
	const windowCount, windowTraceCount, riderCount = 4, 500_000, 10
	c := startCluster(b)
	for window := range windowCount {
		rows := make([]record.Row, windowTraceCount)
		for index := range rows {
			rows[index] = makeLinkRow(window*windowTraceCount+index, makeRider(index%riderCount))
		}
		c.commitWindow(rows)
	}
	linkCount := 0
	request := Request{Map: c.Map(), Through: c.eraseRider(1), Head: 1, Commit: func(_ context.Context, found Findings) (logpos.Sequence, error) {
		linkCount += len(found.Links)
		return 1, nil
	}}
	for b.Loop() {
		_, err := c.finder.FindLinks(b.Context(), request)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(linkCount)/b.Elapsed().Seconds(), "links/s")
}

func TestPassCoversSpillsThatOutliveRetention(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		for trace := range 3 {
			c.cutSegment(0, []record.Row{makeLinkRow(trace, makeRider(1))}, 2, 3)
		}
		require.NoError(t, errors.Join(c.copies[copyID{node: 2}].DropThrough(2), c.copies[copyID{node: 3}].DropThrough(2), c.copies[copyID{node: leaderID}].DropThrough(1)))
		var followerStart logpos.Offset
		c.finder.FindSpillBelow = func(offsets map[cluster.PartitionID]logpos.Offset) (cluster.NodeID, cluster.PartitionID) {
			if followerStart < offsets[0] {
				return 2, 0
			}
			return 0, 0
		}
		if _, err := c.runPass(c.eraseRider(2)); err == nil {
			t.Error("the pass succeeds while a follower has offset 1, expected an error")
		}
		followerStart = 1
		c.expectTraces(c.eraseRider(1), 1, 2)
	})
}

func TestPassWaitsForALaggingPartition(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		var callCounts [testPartitionCount]atomic.Int64
		partitionrpc.WaitForErasureMethod.Handle(c.finder.Transport, func(_ context.Context, _ cluster.NodeID, request *partitionrpc.WaitForErasureRequest) (*partitionrpc.WaitForErasureResponse, error) {
			if callCount := callCounts[request.Partition].Add(1); request.Partition == 1 && callCount == 1 {
				return nil, status.Errorf(status.Unavailable, "overloaded")
			}
			time.Sleep(time.Duration(request.Partition) * 12 * time.Second)
			return &partitionrpc.WaitForErasureResponse{}, nil
		})
		var delayed *SourceError
		_, err := c.finder.FindLinks(t.Context(), Request{Map: c.Map(), Through: c.eraseRider(1), ReportDelay: func(err error) { errors.As(err, &delayed) }})
		if err != nil || callCounts[0].Load() != 1 || delayed == nil || *delayed.Consumer.Partition != 1 {
			t.Errorf("FindLinks() = %v after %d calls of partition 0, and reports %v; expected success, 1 call and partition 1", err, callCounts[0].Load(), delayed)
		}
	})
}

func TestPassWaitsForAFailingNodeOnce(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.cutSegment(0, []record.Row{makeLinkRow(1, makeRider(1))}, 2, 3)
		var failureCount atomic.Int64
		c.onOpen = func(id copyID) error { return injectErrorIf(id.node == 2 && failureCount.Add(1) > 0) }
		if c.expectTraces(c.eraseRider(1), 1); failureCount.Load() != 1 {
			t.Errorf("the pass read node 2 %d times, expected once", failureCount.Load())
		}
	})
}

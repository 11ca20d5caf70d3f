package fanout

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestEachRowIsReadOnceUnderEveryFaultOfOneNode(t *testing.T) {
	for name, policy := range map[string]Policy{
		"default": {}, "hedged": {IsHedged: true, RetryTimeout: SourceTimeout}, "delegated": {IsHedged: true, UsesDelegates: true},
		"spill first": {PrefersSpill: true, SpillNodes: slices.Repeat([]cluster.NodeID{leaderID}, 5), MaxCallCount: 2},
	} {
		for injected := range faultCount {
			t.Run(fmt.Sprint(name, " with fault ", injected), func(t *testing.T) {
				for node := leaderID; node < firstStorageID+5; node++ {
					runCluster(t, 5, func(t *testing.T, c *modelCluster) {
						c.coordinator.MaxDirectNodeCount, c.spillStart = 2, lastOffset-2
						c.commitRound(3, 7)
						c.commitRound(6, 4)
						c.setFault(injected, node)
						c.requireCompleteRead(policy)
						if isDelegated := c.countCalls(func(call Call) bool { return call.IsDelegated }) > 0; isDelegated != policy.UsesDelegates {
							t.Errorf("the use of delegates is %t, expected %t", isDelegated, policy.UsesDelegates)
						}
						if policy.MaxCallCount > 0 && c.maxRunningCallCount > policy.MaxCallCount {
							t.Errorf("%d calls ran at once, expected at most %d", c.maxRunningCallCount, policy.MaxCallCount)
						}
					})
				}
			})
		}
	}
}

func TestHedgeReplacesAPausedNodeWhichIsThenAskedLast(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *modelCluster) {
		c.commitRound(6, 3)
		c.setFault(isPaused, firstStorageID)
		startedAt := time.Now()
		c.requireCompleteRead(Policy{IsHedged: true})
		c.requireCompleteRead(Policy{IsHedged: true})
		if callCount := c.countCalls(func(call Call) bool { return call.Node == firstStorageID }); callCount != 1 || time.Since(startedAt) >= 2*HedgeDelay {
			t.Errorf("two reads call the paused node %d times in %s of virtual time, expected once within %s", callCount, time.Since(startedAt), 2*HedgeDelay)
		}
	})
}

func TestSpillCompletesLaggingStorage(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *modelCluster) {
		c.commitRound(3, 3)
		c.storedThrough = 8
		for _, c.spillStart = range []logpos.Offset{1, 3, 5, 8} {
			c.requireCompleteRead(Policy{})
		}
	})
}

func TestSearchForALeaderEndsAlthoughFollowersRespond(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *modelCluster) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*SourceTimeout)
		defer cancel()
		result, err := NewRead(c.coordinator, Policy{}, Pin{}, CallFunc(func(ctx context.Context, call *Call) (Report, error) {
			return NewFailedReport(call.Targets, status.Errorf(status.NotLeader, "the log has no quorum")), call.HandleFrame(true, ctx.Err)
		})).ReadAll(ctx, []Target{{}})
		if err != nil || result.FindFailure() == nil {
			t.Errorf("ReadAll() = %+v, %v, expected a failed partition before the context ends", result, err)
		}
	})
}

func TestRetryOutlastsAShortOutageOfAllCopies(t *testing.T) {
	for injected, outage := range map[fault]time.Duration{refusesCalls: SourceTimeout / 2, isPaused: MaxSilenceWait - time.Second} {
		runCluster(t, 3, func(_ *testing.T, c *modelCluster) {
			c.commitRound(6, 3)
			c.setFault(injected, c.listHolders(0)...)
			time.AfterFunc(outage, func() { c.setFault(noFault, firstStorageID) })
			c.requireCompleteRead(Policy{IsHedged: true, RetryTimeout: SourceTimeout, WaitsForSilentNodes: true})
		})
	}
}

func TestUnreadableTargetsFailTheReadOrAreListed(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *modelCluster) {
		c.spillStart = lastOffset - 2
		c.setFault(isPaused, c.listHolders(1)...)
		if _, _, err := c.readAll(Policy{}); !status.Is(err, status.Unavailable) || !strings.Contains(err.Error(), "partition 1 ") {
			t.Errorf("the read fails with %v, expected partition 1 to be unavailable", err)
		}
		positions, coverage, err := c.readAll(Policy{IsHedged: true, Deadline: time.Now().Add(time.Second)})
		require.NoError(t, err)
		if !slices.Equal(coverage.MissingPartitions, []cluster.PartitionID{1}) || len(positions) != 2*lastOffset+2 {
			t.Errorf("the partial read has %d rows and %+v, expected all but the stored rows of partition 1", len(positions), coverage)
		}
		c.commitRound(6, 3)
		_, coverage, err = c.readAll(Policy{IsHedged: true, Deadline: time.Now().Add(time.Second)})
		if require.NoError(t, err); len(coverage.MissingPartitions) != 3 || len(coverage.MissingShards) != 1 || coverage.MissingShards[0].Index != 1 {
			t.Errorf("the coverage is %+v, expected shard 1 and every partition", coverage)
		}
	})
}

func TestReadStartsAgainAfterARoundHasTakenItsRows(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *modelCluster) {
		c.setFault(isPaused, firstStorageID)
		time.AfterFunc(HedgeDelay/2, func() { c.commitRound(6, 3) })
		c.requireCompleteRead(Policy{IsHedged: true})
	})
}

func TestReadsDoNotGoBackWithinOneHistory(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *modelCluster) {
		c.requireCompleteRead(Policy{})
		c.clusterMap.Partitions[1].LogRecoveryCount++
		if targets := c.coordinator.readOffsets.listTargets(c.Map()); targets[0].MinThrough != lastOffset || targets[1].MinThrough != 0 {
			t.Errorf("the next targets are %+v, expected a MinThrough of %d except for the recovered partition", targets, lastOffset)
		}
	})
}

func TestBothTiersAskEachNodeOnceForAnEvenShare(t *testing.T) {
	c := newModelCluster(t, 4)
	// Two nodes are now first for two partitions each.
	slices.Reverse(c.clusterMap.Partitions[3].Storage)
	slices.Reverse(c.clusterMap.Partitions[1].Storage)
	var targets []Target
	for id := range cluster.PartitionID(4) {
		targets = append(targets, slices.Repeat([]Target{{Partition: id}}, 5)...)
	}
	s := &selector{Coordinator: c.coordinator}
	for node, share := range s.groupByNode(targets, nil) {
		if regrouped := s.groupByNode(share, nil); len(share) > 7 || len(regrouped[node]) != len(share) {
			t.Fatalf("node %d has %d of 20 targets, and %d of them in the second tier", node, len(share), len(regrouped[node]))
		}
	}
}

// BenchmarkCoordinateMonth times what a coordinator does for the 1.4 million row shards of 1,000 nodes.
func BenchmarkCoordinateMonth(b *testing.B) {
	c := newModelCluster(b, 398)
	for range 720 {
		c.commitRound(0, 1990)
	}
	pinned := c.layouts.Layout()
	b.Run("assign the first layout", func(b *testing.B) {
		for b.Loop() {
			NewCoordinator(Config{}).ListRowShards(pinned)
		}
	})
	b.Run("assign after a round", func(b *testing.B) {
		c.coordinator.ListRowShards(pinned)
		for b.Loop() {
			next := *pinned
			next.Windows = append(slices.Clone(next.Windows[:719]), new(*next.Windows[719]))
			c.coordinator.ListRowShards(&next)
		}
	})
	encodeRequests := func(b *testing.B) {
		b.ReportAllocs()
		s, maxBytes := &selector{Coordinator: c.coordinator}, 0
		for b.Loop() {
			for _, targets := range s.groupByNode(s.ListRowShards(pinned), nil) {
				encoded, err := json.Marshal(Request{Targets: targets}.Abbreviate())
				require.NoError(b, err)
				maxBytes = max(maxBytes, len(encoded))
			}
		}
		b.ReportMetric(float64(maxBytes), "B/request")
	}
	b.Run("query", encodeRequests)
	c.coordinator.SuspectNode(firstStorageID)
	b.Run("query with a failed node", encodeRequests)
}

func TestCompleteReadOutlastsLateBuildsButNotStuckOnes(t *testing.T) {
	const buildDuration = 5 * SourceTimeout
	for code, waitsByPolicy := range map[status.Code][2]bool{status.Overloaded: {false, true}, status.Unavailable: {false, false}} {
		for index, expectsSuccess := range waitsByPolicy {
			runCluster(t, 1, func(t *testing.T, c *modelCluster) {
				startedAt, policy := time.Now(), Policy{RetryTimeout: SourceTimeout, WaitsForSilentNodes: index == 1}
				result, err := NewRead(c.coordinator, policy, Pin{}, CallFunc(func(_ context.Context, call *Call) (Report, error) {
					if !call.FromSpill {
						return NewFailedReport(call.Targets, status.Errorf(status.Unavailable, "the replica lags")), nil
					} else if time.Since(startedAt) < buildDuration {
						return NewFailedReport(call.Targets, status.Errorf(code, "the spill is behind its log")), nil
					}
					return Report{Targets: []TargetResult{{Through: lastOffset}}}, nil
				})).ReadAll(t.Context(), []Target{{}})
				if require.NoError(t, err); (result.FindFailure() == nil) != expectsSuccess {
					t.Errorf("the read with %+v after the code %s fails with %v, expected success: %t", policy, code, result.FindFailure(), expectsSuccess)
				}
			})
		}
	}
}

func TestCompleteReadOutlastsAStarvedLeader(t *testing.T) {
	for _, injected := range []fault{isPaused, sendsOnlyHeartbeats} {
		runCluster(t, 1, func(t *testing.T, c *modelCluster) {
			respondsAt := time.Now().Add(2 * SourceTimeout)
			result, err := NewRead(c.coordinator, Policy{RetryTimeout: SourceTimeout, WaitsForSilentNodes: true}, Pin{}, CallFunc(func(ctx context.Context, call *Call) (_ Report, err error) {
				if !call.FromSpill {
					return NewFailedReport(call.Targets, status.Errorf(status.Unavailable, "the replica lags")), nil
				}
				for err == nil && time.Now().Before(respondsAt) {
					if err = platform.Sleep(ctx, HedgeDelay); err == nil && injected == sendsOnlyHeartbeats {
						err = call.HandleFrame(false, ctx.Err)
					}
				}
				return Report{Targets: []TargetResult{{Through: lastOffset}}}, err
			})).ReadAll(t.Context(), []Target{{}})
			require.NoError(t, cmp.Or(err, result.FindFailure()))
		})
	}
}

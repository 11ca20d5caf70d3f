package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/roles/placement"
)

// delayModel has six collectors on one host, which each send 20 appends a second to each leader.
type delayModel struct {
	current                        *state
	liveness                       *liveness
	monitors                       [7]routing.LatencyMonitor
	leaderCounts                   [7]int
	probeDelays                    [7]time.Duration
	utilization, recentUtilization float32
	// Node 1 has a standing queue unless cpuRatio, its CPU time over that of the others, is 0.
	cpuRatio float64
}

func newDelayModel(t *testing.T) *delayModel {
	m := &delayModel{leaderCounts: [7]int{0, 1, 1, 1, 1, 1, 1}}
	m.current, m.liveness = newPlacedState(t, 6)
	return m
}

// runFor returns the time until node 1 is delayed or overloaded, or -1. It fails t if another node is.
// getLatency returns the latency of an append that starts at an elapsed time.
func (m *delayModel) runFor(t *testing.T, duration time.Duration, getLatency func(leader cluster.NodeID, elapsed time.Duration) time.Duration) time.Duration {
	const step = 50 * time.Millisecond
	detectedAfter := time.Duration(-1)
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		for id := range m.current.nodes {
			for leader := range m.current.nodes {
				if latency := getLatency(leader, elapsed); m.leaderCounts[leader] > 0 {
					time.AfterFunc(latency, func() { m.monitors[id].RecordCall(leader, latency, 0) })
				}
			}
			if (elapsed+time.Duration(id)*3*step)%time.Second == 0 {
				load := cluster.Load{ProbeDelay: time.Millisecond + m.probeDelays[id], Utilization: m.utilization, RecentUtilization: m.recentUtilization, Appends: m.monitors[id].BuildReport()}
				report := &cluster.Report{Serving: true, Load: load, Leaders: make([]cluster.LeaderReport, m.leaderCounts[id])}
				if report.CPUSeconds = elapsed.Seconds(); id == 1 && m.cpuRatio > 0 {
					report.CPUSeconds, report.Leaders[0].HasStandingQueue = m.cpuRatio*elapsed.Seconds(), elapsed > 3*time.Second
				}
				m.liveness.recordHeartbeat(m.current.clusterMap, id, &HeartbeatRequest{Boot: 1, Report: report})
			}
		}
		if time.Sleep(step); elapsed%planInterval == 0 {
			m.liveness.detectFailures(m.current)
			for id := range m.current.nodes {
				if condition := m.getCondition(id); id != 1 && (condition.Delayed || condition.Overloaded) {
					t.Fatalf("after %v node %d has %+v", elapsed, id, condition)
				} else if detectedAfter < 0 && (condition.Delayed || condition.Overloaded) {
					detectedAfter = elapsed
				}
			}
		}
	}
	return detectedAfter
}

func (m *delayModel) getCondition(id cluster.NodeID) placement.NodeCondition {
	return m.liveness.buildInput(m.current, time.Minute).Nodes[id]
}

const usualLatency = 5 * time.Millisecond

func getUsualLatency(cluster.NodeID, time.Duration) time.Duration { return usualLatency }

// newStutter returns the latencies while node 1 is paused at the start of each period.
func newStutter(pause, period time.Duration) func(cluster.NodeID, time.Duration) time.Duration {
	return func(leader cluster.NodeID, elapsed time.Duration) time.Duration {
		if leader != 1 {
			return usualLatency
		}
		return usualLatency + max(pause-elapsed%period, 0)
	}
}

func TestStutterOfAnyPeriodDelaysOnlyItsCollector(t *testing.T) {
	const millisecond = time.Millisecond
	for _, stutter := range []struct{ pause, period, expectedWithin time.Duration }{
		{700 * millisecond, time.Second, 4 * time.Second}, {250 * millisecond, 300 * millisecond, 4 * time.Second},
		{400 * millisecond, 500 * millisecond, 4 * time.Second}, {900 * millisecond, 2 * time.Second, 5 * time.Second},
		{900 * millisecond, 10 * time.Second, 13 * time.Second}, {500 * millisecond, 40 * time.Second, 43 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := newDelayModel(t)
			m.runFor(t, 5*time.Second, getUsualLatency)
			if actual := m.runFor(t, stutter.expectedWithin, newStutter(stutter.pause, stutter.period)); actual < 0 {
				t.Errorf("a pause of %v in each %v is not detected within %v", stutter.pause, stutter.period, stutter.expectedWithin)
			}
		})
	}
}

func TestCommonLatencyAndSinglePausesDelayNoCollector(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, getLatency := range map[string]func(cluster.NodeID, time.Duration) time.Duration{
		"one pause": newStutter(900*time.Millisecond, time.Hour),
		"all slow":  func(cluster.NodeID, time.Duration) time.Duration { return 600 * time.Millisecond },
		"all stutter": func(_ cluster.NodeID, elapsed time.Duration) time.Duration {
			return newStutter(700*time.Millisecond, time.Second)(1, elapsed)
		},
		"long tails": func(cluster.NodeID, time.Duration) time.Duration {
			return time.Duration(random.ExpFloat64() * float64(60*time.Millisecond))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := newDelayModel(t)
			m.runFor(t, 5*time.Second, getUsualLatency)
			if actual := m.runFor(t, time.Minute, getLatency); actual >= 0 {
				t.Errorf("%s: node 1 is delayed after %v", name, actual)
			}
		})
	}
}

func TestBacklogOnASaturatedHostDelaysNoCollector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newDelayModel(t)
		m.utilization = 0.99
		if actual := m.runFor(t, 20*time.Second, newStutter(900*time.Millisecond, time.Second)); actual >= 0 {
			t.Errorf("node 1 is delayed after %v", actual)
		}
	})
}

func TestCollectorWithSurplusLeadershipsIsNotDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newDelayModel(t)
		m.leaderCounts[1], m.leaderCounts[2] = 2, 0
		m.runFor(t, 5*time.Second, getUsualLatency)
		m.probeDelays[1] = time.Second
		actual := m.runFor(t, 20*time.Second, newStutter(900*time.Millisecond, time.Second))
		if condition := m.getCondition(1); actual < 6*time.Second || condition.Delayed || !condition.Overloaded {
			t.Errorf("node 1 has %+v after %v, expected only Overloaded after about 8 s", condition, actual)
		}
	})
}

func TestHoldTimeLastsWhileProbesAreLateAndDoublesWithEachRelapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newDelayModel(t)
		m.runFor(t, 5*time.Second, getUsualLatency)
		for _, holdTime := range []time.Duration{time.Minute, 2 * time.Minute} {
			m.leaderCounts[1] = 1
			m.runFor(t, 5*time.Second, newStutter(700*time.Millisecond, time.Second))
			m.leaderCounts[1], m.probeDelays[1] = 0, time.Second
			if m.runFor(t, 70*time.Second, getUsualLatency); !m.getCondition(1).Stalled {
				t.Fatal("a node without leaderships whose probes are late is not stalled")
			}
			m.probeDelays[1] = 0
			m.runFor(t, holdTime-5*time.Second, getUsualLatency)
			wasDelayed := m.getCondition(1).Delayed
			if m.runFor(t, 10*time.Second, getUsualLatency); !wasDelayed || m.getCondition(1).Delayed {
				t.Fatalf("the hold time is not %v", holdTime)
			}
		}
	})
}

func TestOnlyARepeatedOutageDelaysItsCollector(t *testing.T) {
	var state delayState
	var condition placement.NodeCondition
	now := time.Now()
	for _, expected := range []bool{false, true} {
		for range 6 {
			now = now.Add(delayBucketDuration)
			state.addLateBucket(now, now, false)
		}
		state.observeOutage()
		now = now.Add(30 * time.Second)
		if state.addToCondition(now, &condition); condition.Delayed != expected {
			t.Errorf("Delayed = %t, expected %t", condition.Delayed, expected)
		}
	}
}

func TestStandingQueueDelaysOnlyACollectorWithUnusualCPUTime(t *testing.T) {
	for cpuRatio, expected := range map[float64]bool{0.4: true, 0.9: false, 1.15: false, 1.8: true} {
		synctest.Test(t, func(t *testing.T) {
			m := newDelayModel(t)
			m.cpuRatio = cpuRatio
			detectedAfter := m.runFor(t, 30*time.Second, func(leader cluster.NodeID, elapsed time.Duration) time.Duration {
				if leader == 1 && elapsed > 3*time.Second {
					return time.Second
				}
				return usualLatency
			})
			if (detectedAfter >= 0) != expected {
				t.Errorf("with a CPU ratio of %v the delay is detected after %v, expected a detection: %t", cpuRatio, detectedAfter, expected)
			}
		})
	}
}

func TestBacklogThatMovesAmongLeadersDelaysNoCollector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newDelayModel(t)
		if actual := m.runFor(t, time.Minute, func(leader cluster.NodeID, elapsed time.Duration) time.Duration {
			if elapsed > 5*time.Second && leader == cluster.NodeID(elapsed/time.Second%6+1) {
				return 400 * time.Millisecond
			}
			return usualLatency
		}); actual >= 0 {
			t.Errorf("node 1 is delayed after %v", actual)
		}
	})
}

// reportTakeover lets node 1 report that it has been elected in place of the leader of a partition, and returns that node.
func (m *delayModel) reportTakeover(t *testing.T) (replaced cluster.NodeID) {
	partitions := m.current.clusterMap.Partitions
	partition := partitions[slices.IndexFunc(partitions, func(partition cluster.Partition) bool {
		return partition.ID != 0 && hasLogReplica(&partition, 1) && partition.GetPreferredNode() != 1
	})]
	for term, id := range []cluster.NodeID{partition.GetPreferredNode(), 1} {
		report := &cluster.Report{Serving: true, Leaders: []cluster.LeaderReport{{Partition: partition.ID, Term: uint64(time.Now().Unix()) + uint64(term), HasReplacedLeader: id == 1}}}
		if hasElection := m.liveness.recordHeartbeat(m.current.clusterMap, id, &HeartbeatRequest{Boot: 1, Report: report}); hasElection != (id == 1) {
			t.Fatalf("the heartbeat of node %d shows an election: %t", id, hasElection)
		}
		time.Sleep(time.Millisecond)
	}
	return partition.GetPreferredNode()
}

func TestReplacedLeaderGetsNoLeadershipUntilItsNextHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newDelayModel(t)
		m.runFor(t, 10*time.Second, getUsualLatency)
		replaced := m.reportTakeover(t)
		if condition := m.getCondition(replaced); !condition.Slow || condition.Down {
			t.Errorf("the replaced leader has %+v, expected it slow and not down", condition)
		}
		if m.runFor(t, time.Second, getUsualLatency); m.getCondition(replaced).Slow {
			t.Error("the replaced leader is still slow after its heartbeat")
		}
	})
}

func TestBacklogOfATakeoverDelaysNoCollector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newDelayModel(t)
		m.runFor(t, 5*time.Second, getUsualLatency)
		m.reportTakeover(t)
		getLatency := newStutter(time.Second, time.Second)
		if m.runFor(t, 4*time.Second, getLatency) >= 0 || m.runFor(t, 10*time.Second, getUsualLatency) >= 0 {
			t.Fatal("a backlog of 4 s has delayed the new leader")
		}
		if m.reportTakeover(t); m.runFor(t, takeoverDuration+5*time.Second, getLatency) < 0 {
			t.Error("a new leader that stays late is not delayed")
		}
	})
}

func TestStandingQueueDelaysACollectorWhileMostMachinesHaveIdleTime(t *testing.T) {
	for utilization, isExpected := range map[float32]bool{0.55: true, 0.85: false} {
		synctest.Test(t, func(t *testing.T) {
			m := newDelayModel(t)
			for index := range m.current.clusterMap.Nodes {
				m.current.clusterMap.Nodes[index].PeerAddress = fmt.Sprintf("host-%d:4319", index)
			}
			m.utilization, m.cpuRatio = utilization, 1
			detectedAfter := m.runFor(t, 20*time.Second, func(leader cluster.NodeID, elapsed time.Duration) time.Duration {
				if leader == 1 && elapsed > 6*time.Second {
					return time.Second
				}
				return usualLatency
			})
			if detectedAfter >= 0 != isExpected {
				t.Errorf("at a utilization of %.2f the delay is detected after %v, expected a detection: %t", utilization, detectedAfter, isExpected)
			}
		})
	}
}

func TestOnlyACollectorThatIsWorseThanTheOthersShedsConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newDelayModel(t)
		for index := range m.current.clusterMap.Nodes {
			m.current.clusterMap.Nodes[index].PeerAddress = fmt.Sprintf("host-%d:4319", index)
		}
		m.utilization = 0.99
		for _, probeDelay := range []time.Duration{0, time.Second, 0} {
			m.probeDelays[1] = probeDelay
			m.runFor(t, 3*time.Second, getUsualLatency)
			for id := range m.current.nodes {
				if actual, expected := m.liveness.mustShedConnections(id), id == 1 && probeDelay > 0; actual != expected {
					t.Errorf("with a probe delay of %v at node 1, mustShedConnections(%d) = %t", probeDelay, id, actual)
				}
			}
		}
	})
}

func TestBusyMachineIsDelayedOnlyByLastingLatenessOrLongPauses(t *testing.T) {
	for probeDelay, expected := range map[time.Duration][2]time.Duration{0: {maxBurstDuration, maxBurstDuration + 5*time.Second}, 250 * time.Millisecond: {0, 2 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			m := newDelayModel(t)
			for index := range m.current.clusterMap.Nodes {
				m.current.clusterMap.Nodes[index].PeerAddress = fmt.Sprintf("host-%d:4319", index)
			}
			m.utilization, m.recentUtilization = 0.6, 1
			m.runFor(t, 5*time.Second, getUsualLatency)
			m.probeDelays[1] = probeDelay
			if actual := m.runFor(t, 25*time.Second, newStutter(700*time.Millisecond, time.Second)); actual < expected[0] || actual > expected[1] {
				t.Errorf("with a probe delay of %v node 1 is delayed after %v, expected %v to %v", probeDelay, actual, expected[0], expected[1])
			}
		})
	}
}

package protocol

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/replication/routing"
)

// spreadView has four partitions. Partition N has the slots whose first two bits are N, and node N + 1 leads it.
type spreadView struct {
	leaderView
	clusterVersion version.Version
}

func (spreadView) GuessLeader(partition cluster.PartitionID) cluster.NodeID {
	return cluster.NodeID(partition + 1)
}

func (v spreadView) Map() *cluster.Map {
	clusterMap := &cluster.Map{Partitions: make([]cluster.Partition, 4)}
	clusterMap.ClusterVersion = v.clusterVersion
	for index := range clusterMap.Partitions {
		slots := cluster.SlotRange{First: cluster.Slot(index << 14), Last: cluster.Slot((index+1)<<14 - 1)}
		clusterMap.Slots = append(clusterMap.Slots, cluster.SlotAssignment{SlotRange: slots, Partition: cluster.PartitionID(index)})
	}
	return clusterMap
}

func TestTargetHasSpareCapacity(t *testing.T) {
	const low, high, failed, unknown, none = time.Millisecond, time.Second, -1, -2, -1
	for name, testCase := range map[string]struct {
		// delays is by partition. Partition 0 is local.
		delays         [4]time.Duration
		owner          cluster.PartitionID
		age            time.Duration
		clusterVersion version.Version
		// expected is the set of the partitions that are selected.
		expected map[int]bool
	}{
		"local":          {[4]time.Duration{low, high, low, low}, 1, 0, 3, map[int]bool{0: true}},
		"remote":         {[4]time.Duration{high, high, high, low}, 1, 0, 3, map[int]bool{3: true, none: true}},
		"all congested":  {[4]time.Duration{high, high, high, high}, 1, 0, 3, map[int]bool{none: true}},
		"failed":         {[4]time.Duration{high, high, failed, failed}, 1, 0, 3, map[int]bool{none: true}},
		"outdated":       {[4]time.Duration{high, high, low, low}, 1, maxTargetAge, 3, map[int]bool{none: true}},
		"routing sender": {[4]time.Duration{high, unknown, failed, high}, 0, 0, 3, map[int]bool{1: true, none: true}},
		"closed gate":    {[4]time.Duration{low, high, low, low}, 1, 0, 2, map[int]bool{none: true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			view := spreadView{clusterVersion: testCase.clusterVersion}
			f := &Forwarder{view: view, router: routing.NewRouter(view), routes: map[cluster.PartitionID]*partitionRoute{}}
			f.FindLocalTarget = func() *Target { return &Target{QueueDelay: testCase.delays[0]} }
			for index, delay := range testCase.delays {
				route, _ := f.findRoute(cluster.PartitionID(index))
				if id := (Digest{byte(index << 6)}); delay == failed {
					f.recordLoad(route, cluster.NodeID(index+1), id, nil, status.Errorf(status.Unavailable, "the disk is full"))
				} else if delay != unknown && (testCase.owner != 0 || index == 0) {
					f.recordLoad(route, cluster.NodeID(index+1), id, &AppendResponse{QueueDelay: delay}, nil)
				} else if delay == high {
					route.load = routeLoad{Target: Target{QueueDelay: delay}, updatedAt: time.Now()}
				}
			}
			time.Sleep(testCase.age)
			actual := map[int]bool{}
			for range 1000 {
				if target := f.selectTarget(view.GuessLeader(testCase.owner)); target != nil {
					actual[int(target.Slot>>14)] = true
				} else {
					actual[none] = true
				}
			}
			if !maps.Equal(actual, testCase.expected) {
				t.Errorf("%s: the targets are in the partitions %v, expected %v", name, actual, testCase.expected)
			}
		})
	}
}

func TestOnlyAnOwnerWithAHigherDelayDiverts(t *testing.T) {
	for _, delay := range []time.Duration{0, 10 * time.Millisecond, time.Second} {
		if share := (&Target{QueueDelay: delay}).ComputeDivertedShare(delay); share != 0 {
			t.Errorf("an owner and a target with a delay of %s divert a share of %g, expected 0", delay, share)
		}
	}
	if share := new(Target).ComputeDivertedShare(BackloggedQueueDelay); share != 1 {
		t.Errorf("a backlogged owner diverts a share of %g to an idle target, expected 1", share)
	}
}

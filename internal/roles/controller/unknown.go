package controller

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/placement"
)

// observation is the input of the status and the metrics. It counts a node that this leadership
// has not heard from as working, so it shows only known faults. Nothing may be planned from it.
type observation struct {
	placement.Input
	shards    catalog.Input
	statuses  map[cluster.NodeID]NodeStatus
	leaderIDs map[cluster.PartitionID]cluster.NodeID
	// hasUnknownHolder is set if a storage node has StateUnknown.
	hasUnknownHolder bool
}

func (l *leadership) observeCluster(current *state) *observation {
	o := &observation{statuses: l.liveness.listStatuses(current), Input: l.buildInput(current)}
	o.shards, o.leaderIDs = l.buildLayoutInput(current, o.Input), l.liveness.listRecentLeaders(current)
	for id, leader := range o.Leaders {
		o.leaderIDs[id] = leader.Node
	}
	for id, condition := range o.Nodes {
		if o.statuses[id].State != StateUnknown {
			continue
		}
		condition.Up = true
		o.Nodes[id] = condition
		if holder := o.shards.Nodes[id]; holder != nil {
			holder.Up, holder.Report, o.hasUnknownHolder = true, &catalog.NodeReport{}, true
		}
	}
	return o
}

func (o *observation) hasUnknownReplica(replicas []cluster.Replica) bool {
	return slices.ContainsFunc(replicas, func(replica cluster.Replica) bool { return o.statuses[replica.Node].State == StateUnknown })
}

// listRecentLeaders returns the running nodes that led a partition so recently that the heartbeat of a successor
// may not be due yet: one interval until the handover, one until that heartbeat, and a margin for its delay.
func (l *liveness) listRecentLeaders(current *state) map[cluster.PartitionID]cluster.NodeID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, interval := GetHeartbeatTiming(len(current.nodes))
	leaders := make(map[cluster.PartitionID]cluster.NodeID, len(l.leaders))
	for id, hint := range l.leaders {
		if c := l.getContactLocked(hint.node); c.isUp() && !c.upSince.After(hint.reportedAt) && time.Since(hint.reportedAt) < interval*5/2 {
			leaders[id] = hint.node
		}
	}
	return leaders
}

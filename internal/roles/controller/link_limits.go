package controller

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
)

// linkLimitHeartbeatCount intervals end a report that is not repeated, so a node that is down stops no ingest.
const linkLimitHeartbeatCount = 10

// linkLimits holds the nodes that report cluster.Report.IsAtLinkLimit, IsDiskCritical and IsLinkBacklogFull. The zero value is ready for use.
type linkLimits struct{ atLimit, withCriticalDisk, withFullBacklog reportingNodes }

func (l *linkLimits) recordReport(id cluster.NodeID, report *cluster.Report, nodeCount int) {
	l.atLimit.recordCondition(id, report != nil && report.IsAtLinkLimit, nodeCount)
	l.withCriticalDisk.recordCondition(id, report != nil && report.IsDiskCritical, nodeCount)
	l.withFullBacklog.recordCondition(id, report != nil && report.IsLinkBacklogFull, nodeCount)
}

// FindNodeWithCriticalDisk returns a running node with one of roles that reports cluster.Report.IsDiskCritical to this leader, or 0.
func (s *Service) FindNodeWithCriticalDisk(roles ...cluster.Role) cluster.NodeID {
	if l := s.leadership.Load(); l != nil {
		return l.linkLimits.withCriticalDisk.findMatchingNode(func(id cluster.NodeID) bool {
			node := s.Map().FindNode(id)
			return node != nil && slices.ContainsFunc(roles, node.HasRole)
		})
	}
	return 0
}

// reportingNodes holds the nodes that have recently reported one condition.
type reportingNodes struct {
	mutex       sync.Mutex
	expiryTimes map[cluster.NodeID]time.Time
}

func (l *reportingNodes) recordCondition(id cluster.NodeID, isReported bool, nodeCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !isReported {
		delete(l.expiryTimes, id)
		return
	}
	if l.expiryTimes == nil {
		l.expiryTimes = map[cluster.NodeID]time.Time{}
	}
	_, interval := GetHeartbeatTiming(nodeCount)
	l.expiryTimes[id] = time.Now().Add(linkLimitHeartbeatCount * interval)
}

// findNode returns one of the nodes, or 0.
func (l *reportingNodes) findNode() cluster.NodeID {
	return l.findMatchingNode(func(cluster.NodeID) bool { return true })
}

func (l *reportingNodes) findMatchingNode(isMatch func(cluster.NodeID) bool) cluster.NodeID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id, expiresAt := range l.expiryTimes {
		if !time.Now().Before(expiresAt) {
			delete(l.expiryTimes, id)
		} else if isMatch(id) {
			return id
		}
	}
	return 0
}

// addToCondition makes writes, the result of assessWrites, state the refusal of late links.
func (l *linkLimits) addToCondition(writes *client.Condition, clusterMap *cluster.Map) {
	id := l.atLimit.findNode()
	if id == 0 {
		return
	}
	if writes.State == client.WritesAccepted {
		writes.State = client.WritesPartlyRefused
	}
	writes.Description += fmt.Sprintf(" Batches that name an erased subject in a new trace get 503, because link tombstones have used their share of the disk reserve of %s.", clusterMap.GetNodeName(id))
}

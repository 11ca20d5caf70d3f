package controller

import (
	"fmt"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
)

// linkLimitHeartbeatCount intervals end a report that is not repeated, so a node that is down stops no ingest.
const linkLimitHeartbeatCount = 10

// linkLimits holds the nodes that report cluster.Report.IsAtLinkLimit. The zero value is ready for use.
type linkLimits struct {
	mutex       sync.Mutex
	expiryTimes map[cluster.NodeID]time.Time
}

func (l *linkLimits) recordReport(id cluster.NodeID, report *cluster.Report, nodeCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if report == nil || !report.IsAtLinkLimit {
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
func (l *linkLimits) findNode() cluster.NodeID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id, expiresAt := range l.expiryTimes {
		if time.Now().Before(expiresAt) {
			return id
		}
		delete(l.expiryTimes, id)
	}
	return 0
}

// addToCondition makes writes, the result of assessWrites, state the refusal of late links.
func (l *linkLimits) addToCondition(writes *client.Condition, clusterMap *cluster.Map) {
	id := l.findNode()
	if id == 0 {
		return
	}
	if writes.State == client.WritesAccepted {
		writes.State = client.WritesPartlyRefused
	}
	writes.Description += fmt.Sprintf(" Batches that name an erased subject in a new trace get 503, because link tombstones have used their share of the disk reserve of %s.", clusterMap.GetNodeName(id))
}

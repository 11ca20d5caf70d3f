package regroup

import (
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

// releaseTimeout ends a request that the placement has not repeated.
const releaseTimeout = 15 * time.Second

// releases tracks the storage replicas that the placement is about to destroy.
type releases struct {
	mutex    sync.Mutex
	requests map[cluster.PartitionID]releaseRequest
	// Plans are numbered from 1. Those through finishedCount have ended.
	planCount, finishedCount int
}

type releaseRequest struct {
	node cluster.NodeID
	// The plans through planCount may read the replica.
	planCount  int
	repeatedAt time.Time
}

func (r releaseRequest) names(node cluster.NodeID) bool {
	return r.node == node && time.Since(r.repeatedAt) < releaseTimeout
}

// RequestRelease keeps further rounds from reading the storage replica of partition on node, and reports whether the
// earlier ones have ended. Destroying a source fails its round, and a large cluster moves many replicas during each.
func (d *Driver) RequestRelease(partition cluster.PartitionID, node cluster.NodeID) bool {
	r := &d.releases
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request := r.requests[partition]
	if !request.names(node) {
		request = releaseRequest{node: node, planCount: r.planCount}
	}
	if request.repeatedAt = time.Now(); r.requests == nil {
		r.requests = map[cluster.PartitionID]releaseRequest{}
	}
	r.requests[partition] = request
	return r.finishedCount >= request.planCount
}

func (r *releases) isRequested(partition cluster.PartitionID, node cluster.NodeID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.requests[partition].names(node)
}

func (r *releases) startPlan() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.planCount++
}

// finishPlans notes that all plans have ended, except the last if isLastRunning.
func (r *releases) finishPlans(isLastRunning bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.finishedCount = r.planCount; isLastRunning {
		r.finishedCount--
	}
}

package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// fullSpillTimeout ends a report that is not repeated, so a follower that is down stops no ingest. Followers report each second.
const fullSpillTimeout = 5 * time.Second

// fullSpillReport is the last protocol.FullSpillRequest of a follower.
type fullSpillReport struct {
	protocol.FullSpillRequest
	node      cluster.NodeID
	expiresAt time.Time
}

func (l *Leader) handleFullSpill(follower cluster.NodeID, request *protocol.FullSpillRequest) (*protocol.FullSpillResponse, error) {
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	if l.hasEnded {
		return nil, l.log.NewNotLeaderError()
	}
	l.fullSpills[request.Epoch] = fullSpillReport{FullSpillRequest: *request, node: follower, expiresAt: time.Now().Add(fullSpillTimeout)}
	return &protocol.FullSpillResponse{Durable: l.log.State.Durable, RecoveryCount: l.log.State.RecoveryCount}, nil
}

// describeFullFollowerLocked returns why a follower makes the leader refuse batches, or "". A follower whose
// disk is full of other files does so only if the quorum needs it.
func (l *Leader) describeFullFollowerLocked() string {
	if len(l.fullSpills) == 0 {
		return ""
	}
	raftStatus := l.log.Group.Status()
	var blocking *fullSpillReport
	for epoch, report := range l.fullSpills {
		if report.Through <= l.durable || time.Now().After(report.expiresAt) {
			delete(l.fullSpills, epoch)
		} else if slices.Contains(raftStatus.Voters, uint64(epoch)) && (blocking == nil || report.IsAtLimit) {
			blocking = &report
		}
	}
	voterWithSpaceCount := 0
	for _, voter := range raftStatus.Voters {
		if _, isFull := l.fullSpills[cluster.Epoch(voter)]; !isFull && slices.Contains(raftStatus.CaughtUp, voter) {
			voterWithSpaceCount++
		}
	}
	if blocking == nil || !blocking.IsAtLimit && voterWithSpaceCount > len(raftStatus.Voters)/2 {
		return ""
	}
	name := blocking.node.String()
	if node := l.log.View.Map().FindNode(blocking.node); node != nil {
		name = node.Name
	}
	return fmt.Sprintf("the follower %s has reached its spill quota or disk reserve, because storage lags", name)
}

package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// findConflictingLogs returns those of survivors that have committed other entries than the longest one, after commonOffset.
// Only an undetected rollback causes that. They refuse each other's votes, so without a leader they form no quorum.
func (p *planner) findConflictingLogs(partition *cluster.Partition, survivors []cluster.Replica) (conflicting []cluster.Replica, commonOffset logpos.Offset) {
	commonOffset = math.MaxUint64
	survivors = filter(survivors, func(replica cluster.Replica) bool {
		report := p.Replicas[replica.Epoch]
		return isMember(replica) && len(report.Terms) > 0 && report.RecoveryCount == partition.LogRecoveryCount
	})
	if _, hasLeader := p.Leaders[partition.ID]; hasLeader || len(survivors) == 0 {
		return nil, commonOffset
	}
	longest := p.Replicas[slices.MaxFunc(survivors, func(first, second cluster.Replica) int {
		return cmp.Compare(p.Replicas[first.Epoch].Through, p.Replicas[second.Epoch].Through)
	}).Epoch]
	for _, replica := range survivors {
		report := p.Replicas[replica.Epoch]
		// The last term of a log may lack its tag, and so seem to differ, but its number does not.
		offset, isKnown := partitionrpc.Terms(report.Terms).FindCommonOffset(longest.Terms)
		if term := partitionrpc.Terms(longest.Terms).FindTerm(report.Through); isKnown && term.Number != 0 && term.Number != report.Terms[len(report.Terms)-1].Number {
			conflicting, commonOffset = append(conflicting, replica), min(commonOffset, offset)
		}
	}
	if len(survivors)-len(conflicting) > LogReplicaCount/2 {
		return nil, math.MaxUint64
	}
	return conflicting, commonOffset
}

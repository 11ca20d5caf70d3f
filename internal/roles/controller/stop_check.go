package controller

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/placement"
)

func (l *leadership) checkStop(ctx context.Context, _ cluster.NodeID, request *client.StopRequest) (*client.StopCheck, error) {
	selected, err := selectNodes(l.state.Load().clusterMap, request)
	if err != nil {
		return nil, err
	}
	remaining, err := l.waitForServingNodes(ctx, selected)
	if err != nil {
		return nil, err
	}
	if err := l.group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	current := l.state.Load()
	input := l.buildInput(current)
	for id, condition := range input.Nodes {
		condition.Up = condition.Up && remaining[id]
		input.Nodes[id] = condition
	}
	check := &client.StopCheck{NodeCount: len(selected), Reasons: []string{}}
	addReason := func(count int, format string) {
		if count > 0 {
			check.Reasons = append(check.Reasons, fmt.Sprintf(format, count))
		}
	}
	voters := l.group.Raft().Status().Voters
	remainingVoters := slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool { return !remaining[cluster.NodeID(voter)] })
	addReason(len(voters)/2+1-len(remainingVoters), "The quorum of the controllers would lack %d, so reads and erasures would fail.")
	var quorumlessCount, unreadablePartitionCount, unreadableShardCount int
	for index := range input.Map.Partitions {
		if !placement.HasLogQuorum(input, &input.Map.Partitions[index]) {
			quorumlessCount++
		}
		if !placement.HasIntactStorage(input, &input.Map.Partitions[index]) {
			unreadablePartitionCount++
		}
	}
	for _, counts := range catalog.CheckHealth(l.buildLayoutInput(current, input)) {
		unreadableShardCount += counts.UnreadableCount
	}
	addReason(quorumlessCount, "Partitions without a quorum of log replicas, which would refuse batches: %d.")
	addReason(unreadablePartitionCount, "Partitions without an intact storage replica, which would fail queries: %d.")
	addReason(unreadableShardCount, "Shards without an intact copy, which would fail queries: %d.")
	check.IsSafe = len(check.Reasons) == 0
	return check, nil
}

// selectNodes fails for a name or zone without a node, because the absence of no node is always safe.
func selectNodes(clusterMap *cluster.Map, request *client.StopRequest) (map[cluster.NodeID]bool, error) {
	selected := map[cluster.NodeID]bool{}
	addNodes := func(matches func(node *cluster.Node) bool) (found bool) {
		for index := range clusterMap.Nodes {
			if node := &clusterMap.Nodes[index]; !node.Decommissioned && matches(node) {
				selected[node.ID], found = true, true
			}
		}
		return found
	}
	for _, name := range request.Nodes {
		if !addNodes(func(node *cluster.Node) bool { return node.Name == name || node.ID.String() == name }) {
			return nil, status.Errorf(status.NotFound, "no node has the ID or name %q", name)
		}
	}
	for _, zone := range request.Zones {
		if !addNodes(func(node *cluster.Node) bool { return node.Zone == zone }) {
			return nil, status.Errorf(status.NotFound, "no node is in the zone %q", zone)
		}
	}
	if len(selected) == 0 {
		return nil, status.Errorf(status.InvalidArgument, "nodes and zones are empty, expected at least one")
	}
	return selected, nil
}

// waitForServingNodes returns the nodes outside excluded that serve and send a heartbeat after this call has begun.
// A node that has just stopped counts as up for some seconds, in which a script would stop the next one.
func (l *leadership) waitForServingNodes(ctx context.Context, excluded map[cluster.NodeID]bool) (map[cluster.NodeID]bool, error) {
	start := time.Now()
	_, interval := GetHeartbeatTiming(len(l.state.Load().nodes))
	for {
		serving, isAnyAwaited := map[cluster.NodeID]bool{}, false
		for id, node := range l.liveness.listStatuses(l.state.Load()) {
			switch {
			case excluded[id] || node.State == StateDown || node.State == StateDecommissioned:
			case !node.LastHeard.After(start):
				isAnyAwaited = true
			case node.State != StateRecovering:
				serving[id] = true
			}
		}
		if !isAnyAwaited || time.Since(start) > 2*interval {
			return serving, nil
		}
		if err := platform.Sleep(ctx, verdictPollInterval); err != nil {
			return nil, err
		}
	}
}

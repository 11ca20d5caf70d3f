package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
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
	input, statuses := l.buildInput(current), l.liveness.listStatuses(current)
	unconnected := removeUnconnectedNodes(remaining, statuses)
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
	raftStatus := l.group.Raft().Status()
	voters := raftStatus.Voters
	remainingVoters := slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool {
		return !remaining[cluster.NodeID(voter)] || !slices.Contains(raftStatus.CaughtUp, voter) || hasNodeWriteError(statuses[cluster.NodeID(voter)].Report)
	})
	takesBatches := func(node cluster.NodeID) bool {
		report := statuses[node].Report
		return report != nil && !report.IsDiskLow && report.IngestRefusal == "" && !hasNodeWriteError(report)
	}
	addReason(len(voters)/2+1-len(remainingVoters), "The quorum of the controllers would lack %d, so reads and erasures would fail.")
	var quorumlessCount, unreadablePartitionCount, unreadableShardCount int
	for index := range input.Map.Partitions {
		if !placement.HasLogQuorum(input, &input.Map.Partitions[index], takesBatches) {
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
	if check.IsSafe = len(check.Reasons) == 0; !check.IsSafe {
		addNodeReason(check, current.clusterMap, "Running nodes that count as absent, because a connection between them fails", unconnected)
		full := slices.DeleteFunc(slices.Collect(maps.Keys(remaining)), func(node cluster.NodeID) bool {
			return !current.nodes[node].HasRole(cluster.RoleCollector) || takesBatches(node)
		})
		addNodeReason(check, current.clusterMap, "Collectors that count as absent, because they lack space or cannot write", full)
	}
	return check, nil
}

// addNodeReason adds a reason with description and the first names of nodes, unless there are none.
func addNodeReason(check *client.StopCheck, clusterMap *cluster.Map, description string, nodes []cluster.NodeID) {
	const maxNameCount = 8
	var names []string
	for _, node := range nodes {
		names = append(names, clusterMap.GetNodeName(node))
	}
	if slices.Sort(names); len(names) > maxNameCount {
		names = append(names[:maxNameCount], fmt.Sprintf("and %d more", len(names)-maxNameCount))
	}
	if len(names) > 0 {
		check.Reasons = append(check.Reasons, description+": "+strings.Join(names, ", ")+".")
	}
}

// hasNodeWriteError reports whether report has a write error for files that belong to no replica.
func hasNodeWriteError(report *cluster.Report) bool {
	return report != nil && slices.ContainsFunc(report.WriteErrors, func(writeError cluster.WriteError) bool { return writeError.Epoch == 0 })
}

// removeUnconnectedNodes removes from nodes both ends of each stalled link among them, and returns those. It does not wait
// until a link counts as broken: the link to a node that has restarted is stalled until a connection to it has succeeded.
func removeUnconnectedNodes(nodes map[cluster.NodeID]bool, statuses map[cluster.NodeID]NodeStatus) (removed []cluster.NodeID) {
	for id := range nodes {
		if report := statuses[id].Report; report != nil {
			for _, link := range report.StalledLinks {
				if nodes[link.Peer] {
					removed = append(removed, id, link.Peer)
				}
			}
		}
	}
	removed = slices.Compact(slices.Sorted(slices.Values(removed)))
	for _, id := range removed {
		delete(nodes, id)
	}
	return removed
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

package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/torvik/tombline/client"
)

// assessHealth derives from the other members of description whether the data is safe and writes are accepted.
// brokenLinks is the result of describeBrokenLinks.
func assessHealth(description *client.Cluster, brokenLinks string) client.Health {
	nodes := make(map[string]*client.Node, len(description.Nodes))
	refusalsByName := map[string]string{}
	for index := range description.Nodes {
		node := &description.Nodes[index]
		if nodes[node.ID] = node; node.IngestRefusal != "" {
			refusalsByName[node.Name] = node.IngestRefusal
		}
	}
	isRunning := func(replica client.Replica) bool {
		return nodes[replica.NodeID] != nil && nodes[replica.NodeID].State != client.NodeDown && replica.Failure == ""
	}
	isIntact := func(replica client.Replica) bool { return isRunning(replica) && !replica.Corrupt }
	var (
		unavailableCount, degradedCount int
		// refusals has the cause for each partition that refuses batches.
		refusals []string
	)
	for _, partition := range description.Partitions {
		// A leader that has lost its followers is reported until its next heartbeat.
		hasQuorum := partition.Leader != "" && len(slices.DeleteFunc(slices.Clone(partition.Log), isRunning)) < len(partition.Log)-1
		if !hasQuorum {
			refusals = append(refusals, "no leader with a quorum of log replicas")
		} else if refusal := cmp.Or(refusalsByName[partition.Leader], partition.IngestRefusal); refusal != "" {
			refusals = append(refusals, refusal)
		}
		if !hasQuorum || partition.Unreadable || !slices.ContainsFunc(partition.Storage, isIntact) {
			unavailableCount++
		} else if partition.UnderReplicated {
			degradedCount++
		}
	}
	return client.Health{Data: assessData(description, unavailableCount, degradedCount, brokenLinks), Writes: assessWrites(description, refusals)}
}

func assessData(description *client.Cluster, unavailableCount, degradedCount int, brokenLinks string) client.Condition {
	shards, loss := description.Layout.ShardCounts, ""
	formatShare := func(partitionCount, shardCount int) string {
		share := fmt.Sprintf("%d of %d partitions", partitionCount, len(description.Partitions))
		if shardCount > 0 {
			share += fmt.Sprintf(" and %d of %d shards", shardCount, shards.ShardCount)
		}
		return share
	}
	if shards.LostCount > 0 {
		loss = fmt.Sprintf(" A recovery has declared %d of %d shards lost.", shards.LostCount, shards.ShardCount)
	}
	faults := describeWriteErrors(description.Nodes) + brokenLinks
	switch {
	case description.LedgerMissing:
		return client.Condition{State: client.DataUnavailable, Description: "The cluster was formed again on empty directories, so its earlier records cannot be read. Check that the volumes are mounted."}
	case unavailableCount+shards.UnreadableCount > 0:
		return client.Condition{State: client.DataUnavailable, Description: "Records of " + formatShare(unavailableCount, shards.UnreadableCount) +
			" cannot be read. Queries fail or are partial until a copy returns. Keep the disks of the nodes that are down." + faults + loss}
	case degradedCount+shards.UnderReplicatedCount > 0:
		return client.Condition{State: client.DataDegraded, Description: "The records are readable, but " + formatShare(degradedCount, shards.UnderReplicatedCount) +
			" lack a copy, or one in another zone. Do not stop another node until they have it again." + faults + loss}
	case lacksSpareVoter(description.Nodes):
		return client.Condition{State: client.DataDegraded, Description: "The records are readable, but the loss of one more controller would stop reads and erasures. " +
			"Do not stop another node until those that are down are back or replaced." + faults + loss}
	case faults != "":
		return client.Condition{State: client.DataDegraded, Description: "The records are readable, but erasures may be blocked." + faults + loss}
	case loss != "":
		return client.Condition{State: client.DataLost, Description: "The remaining records have all of their copies." + loss}
	}
	return client.Condition{State: client.DataSafe, Description: "Every stored record has all of its copies on running nodes."}
}

// describeWriteErrors returns a sentence about the nodes that cannot write, after a space, or "".
func describeWriteErrors(nodes []client.Node) string {
	switch failing := slices.DeleteFunc(slices.Clone(nodes), func(node client.Node) bool { return node.WriteError == "" }); len(failing) {
	case 0:
		return ""
	case 1:
		return fmt.Sprintf(" Node %s cannot write: %s.", failing[0].Name, failing[0].WriteError)
	default:
		return fmt.Sprintf(" %d nodes cannot write, such as %s: %s.", len(failing), failing[0].Name, failing[0].WriteError)
	}
}

// lacksSpareVoter reports whether voters of the control group are down, and all the others are needed for its quorum.
func lacksSpareVoter(nodes []client.Node) bool {
	var voterCount, downCount int
	for _, node := range nodes {
		if node.ControlVoter {
			voterCount++
			if node.State == client.NodeDown || node.State == client.NodeDecommissioned || node.Quarantined {
				downCount++
			}
		}
	}
	return downCount > 0 && voterCount-downCount <= voterCount/2+1
}

func assessWrites(description *client.Cluster, refusals []string) client.Condition {
	refusedCount, partitionCount := len(refusals), len(description.Partitions)
	switch {
	case description.LedgerMissing:
		return client.Condition{State: client.WritesRefused, Description: "The cluster was formed again without its erasure ledger. Restore it, or declare a fresh start."}
	case partitionCount == 0:
		return client.Condition{State: client.WritesRefused, Description: "The cluster has no partitions yet."}
	case refusedCount == 0:
		return client.Condition{State: client.WritesAccepted, Description: "Every partition has a leader, a quorum and space for new records."}
	}
	slices.Sort(refusals)
	condition := client.Condition{State: client.WritesPartlyRefused, Description: fmt.Sprintf("%d of %d partitions answer 503, and senders retry: %s.",
		refusedCount, partitionCount, strings.Join(slices.Compact(refusals), "; "))}
	if refusedCount == partitionCount {
		condition.State = client.WritesRefused
	}
	return condition
}

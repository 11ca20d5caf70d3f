package controller

import (
	"fmt"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
)

func TestAssessHealth(t *testing.T) {
	for _, test := range []struct {
		name     string
		change   func(*client.Cluster)
		expected string
		// expectedText is part of a description.
		expectedText string
	}{
		{"healthy", func(*client.Cluster) {}, "safe accepted", "all of its copies"},
		{"one node down", func(c *client.Cluster) { c.Nodes[2].State, c.Partitions[0].UnderReplicated = client.NodeDown, true }, "degraded accepted", "1 of 2 partitions lack"},
		{"no quorum", func(c *client.Cluster) { c.Nodes[1].State, c.Nodes[2].State = client.NodeDown, client.NodeDown }, "unavailable refused", "quorum"},
		{"no leader", func(c *client.Cluster) { c.Partitions[1].Leader = "" }, "unavailable partly_refused", "1 of 2 partitions answer 503"},
		{"full follower", func(c *client.Cluster) { c.Nodes[2].IngestRefusal = "the disk is full" }, "safe accepted", "space"},
		{"full leader", func(c *client.Cluster) { c.Nodes[0].IngestRefusal = "the disk is full" }, "safe partly_refused", "the disk is full"},
		{"every copy corrupt", func(c *client.Cluster) { c.Partitions[0].Storage = []client.Replica{{NodeID: "n0", Corrupt: true}} }, "unavailable accepted", "1 of 2"},
		{"shard lacks a copy", func(c *client.Cluster) { c.Layout.UnderReplicatedCount = 2 }, "degraded accepted", "2 of 8 shards"},
		{"shard unreadable", func(c *client.Cluster) { c.Layout.UnderReplicatedCount, c.Layout.UnreadableCount = 2, 1 }, "unavailable accepted", "1 of 8 shards cannot"},
		{"shard lost", func(c *client.Cluster) { c.Layout.LostCount = 1 }, "lost accepted", "1 of 8 shards lost"},
		{"ledger missing", func(c *client.Cluster) { c.LedgerMissing = true }, "unavailable refused", "ledger"},
		{"controller down", func(c *client.Cluster) {
			c.Nodes[0].ControlVoter, c.Nodes[1].ControlVoter = true, true
			c.Nodes = append(c.Nodes, client.Node{ID: "n3", State: client.NodeDown, ControlVoter: true})
		}, "degraded accepted", "one more controller"},
		{"not formed", func(c *client.Cluster) { c.Partitions = nil }, "safe refused", "no partitions"},
	} {
		description := &client.Cluster{Layout: client.Layout{ShardCounts: client.ShardCounts{ShardCount: 8}}}
		var replicas []client.Replica
		for _, name := range []string{"n0", "n1", "n2"} {
			description.Nodes = append(description.Nodes, client.Node{ID: name, Name: name, State: client.NodeUp})
			replicas = append(replicas, client.Replica{NodeID: name})
		}
		description.Partitions = []client.Partition{{Leader: "n0", Log: replicas, Storage: replicas[:2]}, {Leader: "n1", Log: replicas, Storage: replicas[:2]}}
		test.change(description)
		if health := assessHealth(description, ""); health.Data.State+" "+health.Writes.State != test.expected || !strings.Contains(fmt.Sprint(health), test.expectedText) {
			t.Errorf("%s: assessHealth() = %+v, expected %q with %q", test.name, health, test.expected, test.expectedText)
		}
	}
}

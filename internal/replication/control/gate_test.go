package control

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var testGate = version.NewGate("test.suffix", version.Baseline+1)

// newerAddRequest is the addRequest of a release with testGate.
type newerAddRequest struct {
	Key, DeletedKey string
	IsRefused       bool
	Suffix          string `json:",omitzero" gate:"test.suffix"`
}

// upgradeNode restarts the node id with a release whose command "add" has a new field, and which has a new command.
func (c *testCluster) upgradeNode(id uint64) (extended, added Command[newerAddRequest, uint64]) {
	group := c.openNode(id, c.crashNode(id))
	node := c.nodes[id]
	apply := func(tx *Tx, request *newerAddRequest) (*uint64, error) {
		return node.applyAdd(tx, &addRequest{Key: request.Key + request.Suffix})
	}
	delete(group.commands, "add")
	extended, added = RegisterCommand(group, "add", apply), RegisterCommand(group, "add_again", apply).WithGate(testGate)
	require.NoError(c.t, group.Start(nil))
	return extended, added
}

func (c *testCluster) transferLeadership(id uint64) {
	waitUntil(c.t, "the upgraded node leads", func() bool {
		if leaderID := c.waitForLeader(); leaderID != id {
			c.nodes[leaderID].group.Raft().TransferLeadership(id)
		}
		time.Sleep(5 * time.Second)
		return c.nodes[id].leaderTaskCount.Load() == 1
	})
}

// Env.Fail panics, so the test fails if a replica meets what it does not know.
func TestGateKeepsANewCommandAndFieldFromOlderReplicas(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addKeys("k/", 1)
		extended, added := c.upgradeNode(1)
		c.nodes[1].transport.RaiseClusterVersion(version.Baseline)
		propose := func(isOpen bool) {
			c.transferLeadership(1)
			_, fieldError := extended.Propose(c.t.Context(), &newerAddRequest{Key: "field", Suffix: "/new"})
			_, commandError := added.Propose(c.t.Context(), &newerAddRequest{Key: "command"})
			for _, err := range []error{fieldError, commandError} {
				if isOpen && err != nil || !isOpen && !status.Is(err, status.Conflict) {
					c.t.Fatalf("Propose() = %v, expected success: %t", err, isOpen)
				}
			}
			_, err := extended.Propose(c.t.Context(), &newerAddRequest{Key: "ungated"})
			require.NoError(c.t, err)
		}
		propose(false)
		c.expectCount(2)
		c.upgradeNode(2)
		c.expectCount(2)
		c.upgradeNode(3)
		c.expectCount(2)
		c.nodes[1].transport.RaiseClusterVersion(version.Baseline + 1)
		propose(true)
		c.expectCount(4)
	})
}

func TestOnlyAnUngatedEntryMayHaveAnUnknownField(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		var failureCount atomic.Int32
		for id := range uint64(3) {
			group := c.openNode(id+1, c.crashNode(id+1))
			group.env.Fail = func(error) { failureCount.Add(1) }
			require.NoError(c.t, group.Start(nil))
		}
		leader := c.nodes[c.waitForLeader()].group.Raft()
		for key, version := range []byte{ungatedEntryVersion, entryVersion} {
			header := commandEntry{version: version, name: "add"}.appendHeader(nil)
			require.NoError(c.t, leader.Propose(leader.Status().Term, fmt.Appendf(header, `{"Key":"k/%d","Unknown":1}`, key)))
		}
		waitUntil(c.t, "every replica halts", func() bool { return failureCount.Load() == 3 })
		c.expectCount(1)
	})
}

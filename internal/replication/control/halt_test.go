package control

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestReplicaHaltsOnAnErrorThatIsNoRejection(t *testing.T) {
	localError := errors.New("value has an unknown version")
	registerFailure := func(err error) func(*Group) {
		return func(g *Group) {
			RegisterCommand(g, "add", func(*Tx, *addRequest) (*uint64, error) { return nil, err })
		}
	}
	for name, register := range map[string]func(*Group){
		"unreadable value":           registerFailure(localError),
		"joined with a rejection":    registerFailure(errors.Join(status.Errorf(status.Conflict, "refused"), localError)),
		"wrapped beside a rejection": registerFailure(fmt.Errorf("%w: %w", status.Errorf(status.Conflict, "refused"), localError)),
		"request of another encoding": func(g *Group) {
			RegisterCommand(g, "add", func(*Tx, *[]int) (*uint64, error) { return new(uint64), nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, func(c *testCluster) {
				followerID := c.waitForLeader()%3 + 1
				follower := c.openNode(followerID, c.crashNode(followerID))
				var failureCount atomic.Int32
				follower.env.Fail = func(error) { failureCount.Add(1) }
				delete(follower.commands, "add")
				register(follower)
				require.NoError(c.t, follower.Start(nil))
				c.addKeys("k/", 2)
				waitUntil(c.t, "the follower halts", func() bool { return failureCount.Load() == 1 })

				require.NoError(c.t, follower.syncDatabase())
				require.NoError(c.t, c.openNode(followerID, c.crashNode(followerID)).Start(nil))
				c.expectCount(2)
			})
		})
	}
}

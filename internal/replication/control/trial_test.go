package control

import (
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestCommandThatFailsItsTrialIsNotLogged(t *testing.T) {
	for name, fail := range map[string]func() error{
		"error": func() error { return errors.New("the value_pattern is too long") },
		"panic": func() error { panic("index out of range") },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, func(c *testCluster) {
				leader := c.nodes[c.waitForLeader()].group
				merge := RegisterCommand(leader, "merge", func(tx *Tx, _ *struct{}) (*struct{}, error) {
					tx.Set([]byte("merged"), nil)
					return nil, fail()
				}).WithTrial()
				lastIndex := leader.Raft().Status().LastIndex
				if _, err := merge.Propose(c.t.Context(), &struct{}{}); !status.Is(err, status.InvalidArgument) {
					c.t.Fatalf("Propose() = %v, expected InvalidArgument", err)
				}
				_, isStored, err := leader.Get([]byte("merged"))
				if require.NoError(c.t, err); isStored || leader.Raft().Status().LastIndex != lastIndex {
					c.t.Error("the command has changed the state or the log")
				}
				c.addKeys("k/", 2)
				c.expectCount(2)
			})
		})
	}
}

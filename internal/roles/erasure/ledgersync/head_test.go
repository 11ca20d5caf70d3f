package ledgersync

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/testsupport/controltest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

func TestReadHeadWaitsForTheLayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, versions := simnet.New(1), make(chan layout.Version, 1)
		controllers := controltest.Start(t, network, func(group *control.Group) {
			control.HandleOnLeader(group, readHeadMethod, func(context.Context, cluster.NodeID, *headRequest) (*Head, error) {
				return &Head{LayoutVersion: <-versions}, nil
			})
		})
		env := network.AddHost("reader").NewEnv(vfs.NewMem())
		identity, err := membership.OpenIdentity(env, "/data")
		require.NoError(t, err)
		defer identity.Close()
		agent, err := membership.NewAgent(env, identity, membership.Config{
			Node: cluster.Node{ID: identity.ID(), Name: "reader", Roles: cluster.AllRoles[1:], PeerAddress: "reader:1"}, Join: []string{"controller:1"}, Secret: security.GenerateSecret(),
		})
		require.NoError(t, err)
		reader := &HeadReader{control: controllers, agent: agent, syncer: &Syncer{}, entries: provisional.NewSet(nil, nil)}
		versions <- 0
		_, err = reader.fetchHead(t.Context(), true)
		require.NoError(t, err)
		versions <- 1
		if _, err := reader.fetchHead(t.Context(), true); !status.Is(err, status.Unavailable) {
			t.Fatalf("fetchHead() = %v on a node that lacks the layout, expected %s", err, status.Unavailable)
		}
	})
}

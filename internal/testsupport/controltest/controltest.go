// Package controltest runs a control group of one voter on a simulated network,
// for the tests of packages that keep their state in it.
package controltest

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// ControllerHost is the name of the host that runs the group.
const ControllerHost = "controller"

// Start calls each register function, starts the group, and returns a client on
// another host of network. Everything stops when t ends.
func Start(t *testing.T, network *simnet.Network, register ...func(*control.Group)) *control.Client {
	t.Helper()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	secret := security.GenerateSecret()
	env := network.AddHost(ControllerHost).NewEnv(vfs.NewMem())
	server, err := transport.New(env, transport.Config{LocalID: 1, ListenAddress: ControllerHost + ":1", Secret: secret})
	requireNoError(err)
	caller, err := transport.New(network.AddHost("caller").NewEnv(nil), transport.Config{LocalID: 2, ListenAddress: "caller:1", Secret: secret})
	requireNoError(err)
	host := multiraft.NewHost(env, server, multiraft.Config{})
	group, err := control.Open(env, host, server, "/control")
	requireNoError(err)
	t.Cleanup(func() {
		err := group.Close()
		host.Close()
		requireNoError(errors.Join(err, server.Close(), caller.Close()))
	})
	for _, registerService := range register {
		registerService(group)
	}
	requireNoError(group.Start([]cluster.NodeID{1}))
	return control.NewClient(caller, func() []transport.Target { return []transport.Target{{ID: 1, Address: server.Address()}} }, func() int { return 1 })
}

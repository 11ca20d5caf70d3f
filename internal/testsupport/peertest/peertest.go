// Package peertest connects the nodes of a package's test cluster over a simulated network.
package peertest

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// Secret is the cluster secret of every result of MakeConfig.
var Secret = security.GenerateSecret()

// GetHostName returns the name of the simulated host of node id.
func GetHostName[ID ~uint64](id ID) string { return fmt.Sprint("n", uint64(id)) }

func resolveAddress(id cluster.NodeID) (string, bool) { return GetHostName(id) + ":1", true }

// MakeConfig returns the configuration of the transport of node id, which reaches every other node by its ID.
func MakeConfig[ID ~uint64](id ID) transport.Config {
	address, _ := resolveAddress(cluster.NodeID(id))
	return transport.Config{LocalID: cluster.NodeID(id), ListenAddress: address, Secret: Secret, ResolveAddress: resolveAddress}
}

// OpenTransport returns the transport of MakeConfig(id).
// env must be of the host GetHostName(id). The caller closes the transport.
func OpenTransport[ID ~uint64](t testing.TB, env platform.Env, id ID) *transport.Transport {
	t.Helper()
	endpoint, err := transport.New(env, MakeConfig(id))
	require.NoError(t, err)
	return endpoint
}

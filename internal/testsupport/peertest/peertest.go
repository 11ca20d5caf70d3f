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

// Secret is the cluster secret of every transport of OpenTransport.
var Secret = security.GenerateSecret()

// GetHostName returns the name of the simulated host of node id.
func GetHostName[ID ~uint64](id ID) string { return fmt.Sprint("n", uint64(id)) }

func resolveAddress(id cluster.NodeID) (string, bool) { return GetHostName(id) + ":1", true }

// OpenTransport returns the transport of node id, which reaches every other node by its ID.
// env must be of the host GetHostName(id). The caller closes the transport.
func OpenTransport[ID ~uint64](t testing.TB, env platform.Env, id ID) *transport.Transport {
	t.Helper()
	address, _ := resolveAddress(cluster.NodeID(id))
	endpoint, err := transport.New(env, transport.Config{LocalID: cluster.NodeID(id), ListenAddress: address, Secret: Secret, ResolveAddress: resolveAddress})
	require.NoError(t, err)
	return endpoint
}

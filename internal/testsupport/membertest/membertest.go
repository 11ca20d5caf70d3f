// Package membertest has what the test clusters with real controllers and agents share.
package membertest

import (
	"net/http"
	"net/http/httptest"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/testsupport/peertest"
)

const peerPort = ":7000"

// OpenAgent returns the agent and the transport of the node on the host name, which joins
// the controllers n1 to n3 with peertest.Secret. The caller closes the transport.
func OpenAgent(env platform.Env, identity *membership.Identity, name string, roles []cluster.Role, file settings.Values) (*membership.Agent, *transport.Transport, error) {
	node := cluster.Node{ID: identity.ID(), Name: name, Roles: roles, PeerAddress: name + peerPort}
	agent, err := membership.NewAgent(env, identity, membership.Config{
		Node: node, Join: []string{"n1" + peerPort, "n2" + peerPort, "n3" + peerPort}, Secret: peertest.Secret, Settings: file,
	})
	if err != nil {
		return nil, nil, err
	}
	peers, err := transport.New(env, transport.Config{
		LocalID: node.ID, ListenAddress: node.PeerAddress, AdvertiseAddress: node.PeerAddress, Secret: peertest.Secret, ResolveAddress: agent.ResolveAddress,
	})
	return agent, peers, err
}

// NewClient returns a client whose requests handler serves without a socket.
func NewClient(handler http.Handler) (*client.Client, error) {
	return client.New(client.Config{HTTPClient: &http.Client{Transport: handlerTransport{handler}}})
}

type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

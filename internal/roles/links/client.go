package links

import (
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledgersync"
)

// Client reports the links that one node finds to the controller leader. It is safe for concurrent use.
type Client struct {
	control *control.Client
	syncer  *ledgersync.Syncer
	heads   *ledgersync.HeadReader
	markers *markerForwarder
}

// NewClient returns the client of the node to which syncer and heads belong, and lets that node serve as a delegate.
// maxDirectCallCount is that of cluster.CallDelegates.
func NewClient(env platform.Env, controlClient *control.Client, t *transport.Transport, view cluster.View, syncer *ledgersync.Syncer, heads *ledgersync.HeadReader, maxDirectCallCount int) *Client {
	return &Client{control: controlClient, syncer: syncer, heads: heads, markers: startMarkerForwarder(env.Metrics, controlClient, t, view, maxDirectCallCount)}
}

// Close stops the goroutines of c.
func (c *Client) Close() { c.markers.close() }

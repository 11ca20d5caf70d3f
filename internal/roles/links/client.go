package links

import (
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledgersync"
)

// Client reports the links that one node finds to the controller leader. It is safe for concurrent use.
type Client struct {
	control *control.Client
	syncer  *ledgersync.Syncer
	heads   *ledgersync.HeadReader
}

// NewClient returns the client of the node to which syncer and heads belong.
func NewClient(controlClient *control.Client, syncer *ledgersync.Syncer, heads *ledgersync.HeadReader) *Client {
	return &Client{control: controlClient, syncer: syncer, heads: heads}
}

package query

import "github.com/torvik/tombline/internal/base/layout"

// Topology is what a read of the ledger head brings up to date, apart from the tombstones (I11).
type Topology struct {
	layoutVersion  layout.Version
	partitionCount int
}

// GetTopology returns the Topology that a query would start with now.
func (e *Engine) GetTopology() Topology {
	return Topology{e.layouts.Layout().Version, len(e.cluster.Map().Partitions)}
}

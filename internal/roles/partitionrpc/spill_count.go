package partitionrpc

import (
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/replication/transport"
)

// CountSpillMethod returns the number of records in the selected segments. Only the leader serves it.
var CountSpillMethod = transport.NewMethod[CountSpillRequest, int64]("partition.count_spill").WithGate(version.NewGate("the count of a spill", 3))

// CountSpillRequest selects the segments of a spill that end after the offset
// Frontier, and may have a record that arrived at or before the uptime Arrival.
type CountSpillRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Frontier  logpos.Offset       `json:"frontier"`
	Arrival   time.Duration       `json:"arrival"`
}

package cluster

import (
	"math"

	"github.com/torvik/tombline/internal/base/logpos"
)

// UnknownRowCount is the Damage.LostRowCount of a segment whose header no copy has.
const UnknownRowCount = math.MaxInt64

// Damage is a corrupt range of offsets, (After, Through], that a replica has failed to repair.
type Damage struct {
	// ID is random. An operator accepts the loss by it, so that consent never covers later damage.
	ID      uint64        `json:"id"`
	After   logpos.Offset `json:"after"`
	Through logpos.Offset `json:"through"`
	// LostRowCount is an upper bound of the rows that neither the replica nor Consulted can read.
	LostRowCount int64 `json:"lost_row_count"`
	// Consulted lists the other replicas that have supplied what they hold of the range.
	Consulted []Epoch `json:"consulted"`
	// Unspilled lists the other log replicas that have a part of the range only in their Raft log.
	// They can supply it once they have built its segment.
	Unspilled []Epoch `json:"unspilled,omitempty"`
}

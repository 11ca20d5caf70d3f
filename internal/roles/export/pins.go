package export

import (
	"encoding/json"
	"math"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/replication/control"
)

// ReadOldestRound returns the lowest round that was the last committed one at the creation of an
// export which still has files. That export needs the links of all later rounds.
func ReadOldestRound(reader control.Reader, clusterMap *cluster.Map) (layout.Round, error) {
	oldest := layout.Round(math.MaxUint64)
	err := control.ScanPrefix(reader, catalogPrefix, func(pair control.Pair) error {
		var stored entry
		err := json.Unmarshal(pair.Value, &stored)
		// Only the polling of its holder is certain to expire an entry.
		if holder := clusterMap.FindNode(stored.Holder); stored.hasFiles() && (holder == nil || !holder.Decommissioned) {
			oldest = min(oldest, stored.CommittedRound)
		}
		return err
	})
	return oldest, err
}

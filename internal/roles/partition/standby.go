package partition

import (
	"time"

	"github.com/torvik/tombline/internal/replication/multiraft"
)

// standbyDelayMargin is the time that building a segment and copying it to storage may take without pacing.
const standbyDelayMargin = 2 * time.Second

func (r *replica) getStandbyConfig() multiraft.StandbyConfig {
	maxDelay := r.host.CutInterval*5/4 + r.host.Stores.GetMaxPacingDelay() + standbyDelayMargin
	return multiraft.StandbyConfig{MaxDelay: maxDelay, ReduceEntry: r.reduceEntry}
}

// reduceEntry holds a batch back until every storage replica has its rows, and then leaves them out (I4).
func (r *replica) reduceEntry(index uint64, data []byte) []byte {
	decoded, err := decodeEntry(data)
	switch {
	case err != nil || !decoded.hasContent():
		return data
	case r.getOffset(index) > r.appliedDurable.Load():
		return nil
	}
	return encodeStoredBatch(&decoded)
}

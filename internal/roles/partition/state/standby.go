package state

import (
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
)

// ReduceEntry returns what a standby gets of the entry at offset, or nil to hold it back. It holds a batch
// back until every storage replica has its rows, as the offset durable shows, and then leaves them out (I4).
func ReduceEntry(offset, durable logpos.Offset, data []byte) []byte {
	decoded, err := logentry.Decode(data)
	switch {
	case err != nil || !decoded.HasContent():
		return data
	case offset > durable:
		return nil
	}
	return logentry.EncodeStoredBatch(&decoded)
}

package batches

import (
	"bytes"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// maxBatchServiceCount bounds the services of the drops of one batch. Further ones count as unnamed.
const maxBatchServiceCount = 256

// serviceFinder finds the services of the dropped rows of one batch, once for each run of a resource.
type serviceFinder struct {
	resource []byte
	current  tombstone.ServiceID
	seen     []tombstone.ServiceID
}

func (f *serviceFinder) findService(view *tombstone.View, resource []byte) tombstone.ServiceID {
	if bytes.Equal(resource, f.resource) {
		return f.current
	}
	name := record.ServiceName(resource)
	f.resource, f.current = resource, view.DigestService(name)
	switch {
	case slices.Contains(f.seen, f.current):
	case len(f.seen) < maxBatchServiceCount:
		f.seen = append(f.seen, view.RegisterService(name))
	default:
		f.current = 0
	}
	return f.current
}

package batches

import (
	"bytes"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/traffic"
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

// droppedSequence marks a row of a dropped service or of a rejected record in Decoded.sequences. Like an erased row, it leaves its link row (I13).
const droppedSequence = math.MaxUint64

// listServices sets d.Services, and reports whether d.Rules drops one. The rows of a resource share its bytes, so it compares only addresses.
func (d *Decoded) listServices(view *tombstone.View) (hasDroppedService bool) {
	d.Services = d.Services[:0]
	for rows := d.Batch.Rows; len(rows) > 0; {
		resource, rowCount := rows[0].Resource, 1
		for rowCount < len(rows) && len(rows[rowCount].Resource) == len(resource) && (len(resource) == 0 || &rows[rowCount].Resource[0] == &resource[0]) {
			rowCount++
		}
		name := record.ServiceName(resource)
		sample := traffic.ServiceSample{Digest: settings.NameDigest(view.DigestService(name)), Name: name, RecordCount: uint32(rowCount)}
		d.Services, rows = append(d.Services, sample), rows[rowCount:]
		hasDroppedService = hasDroppedService || d.isDropped(sample.Digest)
	}
	return hasDroppedService
}

func (d *Decoded) isDropped(service settings.NameDigest) bool {
	return d.Rules != nil && d.Rules.FindServiceDrop(service) >= 0
}

// markDroppedRows gives droppedSequence to the rows of dropped services that no erasure removes, and counts both kinds in d.Services.
func (d *Decoded) markDroppedRows() {
	sequences := d.sequences
	for index := range d.Services {
		sample := &d.Services[index]
		isDropped := d.isDropped(sample.Digest)
		for rowIndex, sequence := range sequences[:sample.RecordCount] {
			if sequence != 0 {
				sample.ErasedCount++
			} else if isDropped {
				sequences[rowIndex] = droppedSequence
				sample.DroppedCount++
			}
		}
		sequences, d.DroppedCount = sequences[sample.RecordCount:], d.DroppedCount+int(sample.DroppedCount)
	}
	d.IsModified = d.IsModified || d.DroppedCount > 0
}

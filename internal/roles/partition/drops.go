package partition

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// maxBatchServiceCount bounds the services of the drops of one batch. Further ones count as unnamed.
const maxBatchServiceCount = 256

// dropCount is the number of records of one service in a batch that one erasure dropped at the Unix time seconds.
type dropCount struct {
	sequence, count uint64
	service         tombstone.ServiceID
	seconds         uint64
}

func newDropCount(drop idempotency.Drop) dropCount {
	return dropCount{sequence: drop.Sequence, count: drop.Count, service: tombstone.ServiceID(drop.Service), seconds: drop.Seconds}
}

func appendDrops(dst []byte, drops []dropCount) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(drops)))
	for _, drop := range drops {
		for _, number := range [...]uint64{drop.sequence, drop.count, uint64(drop.service), drop.seconds} {
			dst = binary.AppendUvarint(dst, number)
		}
	}
	return dst
}

// readDrops reads the drops of an entry with version.
func readDrops(d *codec.Decoder, version byte) (drops []dropCount) {
	for remaining := d.ReadUvarint(); remaining > 0 && !d.Failed; remaining-- {
		drop := dropCount{sequence: d.ReadUvarint(), count: d.ReadUvarint()}
		if version > 1 {
			drop.service, drop.seconds = tombstone.ServiceID(d.ReadUvarint()), d.ReadUvarint()
		}
		drops = append(drops, drop)
	}
	return drops
}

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

// combineDrops returns one dropCount for each sequence and service of drops, reusing its memory.
func combineDrops(drops []dropCount) []dropCount {
	if len(drops) == 0 {
		return drops
	}
	compare := func(a, b dropCount) int {
		return cmp.Or(cmp.Compare(a.sequence, b.sequence), cmp.Compare(a.service, b.service))
	}
	slices.SortFunc(drops, compare)
	combined := drops[:1]
	for _, drop := range drops[1:] {
		if last := &combined[len(combined)-1]; compare(*last, drop) == 0 {
			last.count += drop.count
		} else {
			combined = append(combined, drop)
		}
	}
	return combined
}

// applyDrops counts the drops of the entry at r.state.Offset, for their erasures and for partitionrpc.AllErasures.
func (r *replica) applyDrops(drops []dropCount) {
	if len(drops) == 0 {
		return
	}
	if r.lastDropOffsets == nil {
		r.lastDropOffsets = map[uint64]uint64{}
	}
	totals := slices.Clone(drops)
	for index := range totals {
		r.lastDropOffsets[totals[index].sequence] = r.state.Offset
		totals[index].sequence = partitionrpc.AllErasures
	}
	r.state.TableOffset = r.state.Offset
	for _, drop := range slices.Concat(drops, combineDrops(totals)) {
		r.unwrittenDrops = append(r.unwrittenDrops, idempotency.Drop{
			Sequence: drop.sequence, Service: uint64(drop.service), LogOffset: r.state.Offset, Count: drop.count, Seconds: drop.seconds,
		})
	}
}

// readDropTotals returns the arriving records of each service that the erasure with sequence has dropped.
func (r *replica) readDropTotals(sequence uint64) ([]idempotency.Drop, error) {
	// Reading memory first misses nothing that moves to the table meanwhile.
	var increments []idempotency.Drop
	r.mutex.Lock()
	if !r.isTableCompleteLocked() {
		r.mutex.Unlock()
		return nil, errTableIncomplete
	}
	for _, drop := range r.unwrittenDrops {
		if drop.Sequence == sequence {
			increments = append(increments, drop)
		}
	}
	r.mutex.Unlock()
	totals, err := r.table.ReadDropTotals(sequence)
	for _, increment := range increments {
		totals[increment.Service] = totals[increment.Service].Add(increment)
	}
	return slices.Collect(maps.Values(totals)), err
}

func (r *replica) handleDropCount(ctx context.Context, request *partitionrpc.DropCountRequest) (*partitionrpc.DropCountResponse, error) {
	if _, err := r.confirmLeadership(ctx, 0); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	err := r.checkTailsImportedLocked()
	r.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	view, err := r.host.Tombstones.WaitFor(ctx, request.Head)
	if err != nil {
		return nil, err
	}
	totals, err := r.readDropTotals(request.Sequence)
	response := &partitionrpc.DropCountResponse{}
	for _, total := range totals {
		id := tombstone.ServiceID(total.Service)
		response.Services = append(response.Services, partitionrpc.ServiceDrops{ID: id, Name: view.FindServiceName(id), Count: total.Count, LastSeconds: total.Seconds})
	}
	return response, err
}

package link

import (
	"math/bits"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/records/record"
)

// Deriver groups the namings of a batch by trace. The zero value is ready for use.
type Deriver struct {
	digester Digester
	traces   []namedTrace
	// slots is a hash table with linear probing. A slot is 0, or an index of traces plus 1.
	slots []uint32
	// nextNamings chains the namings of each trace. 0 ends a chain.
	nextNamings []uint32
	owners      []record.Owner
}

type namedTrace struct {
	id                      [16]byte
	firstNaming, lastNaming uint32
	ownerStart, ownerEnd    uint32
}

// Group replaces the content of d with the owner list of each trace of namings, which refer to rows.
func (d *Deriver) Group(digester Digester, rows []record.Row, namings []record.Naming) {
	slotCount := 2 << bits.Len(uint(min(len(rows), len(namings))))
	d.digester, d.traces, d.slots = digester, d.traces[:0], slices.Grow(d.slots[:0], slotCount)[:slotCount]
	d.nextNamings = slices.Grow(d.nextNamings[:0], len(namings))[:len(namings)]
	clear(d.slots)
	clear(d.nextNamings)
	var trace *namedTrace
	for index := range uint32(len(namings)) {
		if traceID := &rows[namings[index].RowIndex].TraceID; trace == nil || trace.id != *traceID {
			slot := d.findSlot(traceID)
			if *slot == 0 {
				d.traces = append(d.traces, namedTrace{id: *traceID, firstNaming: index, lastNaming: index})
				*slot, trace = uint32(len(d.traces)), &d.traces[len(d.traces)-1]
				continue
			}
			trace = &d.traces[*slot-1]
		}
		d.nextNamings[trace.lastNaming], trace.lastNaming = index, index
	}
	d.mergeOwners(namings)
}

func (d *Deriver) mergeOwners(namings []record.Naming) {
	// With this capacity, AddOwner works within d.owners.
	d.owners = slices.Grow(d.owners[:0], len(namings))
	for traceIndex := range d.traces {
		trace, start := &d.traces[traceIndex], len(d.owners)
		owners := append(d.owners[start:], namings[trace.firstNaming].Owner)
		for index := d.nextNamings[trace.firstNaming]; index != 0; index = d.nextNamings[index] {
			if added := &namings[index].Owner; *added != owners[0] {
				owners = AddOwner(owners, *added)
			}
		}
		d.owners = d.owners[:start+len(owners)]
		trace.ownerStart, trace.ownerEnd = uint32(start), uint32(len(d.owners))
	}
}

func (d *Deriver) findSlot(traceID *[16]byte) *uint32 {
	for index := d.digester.HashTrace(traceID); ; index++ {
		if slot := &d.slots[index&uint64(len(d.slots)-1)]; *slot == 0 || d.traces[*slot-1].id == *traceID {
			return slot
		}
	}
}

func (d *Deriver) getOwners(trace *namedTrace) []record.Owner {
	return d.owners[trace.ownerStart:trace.ownerEnd:trace.ownerEnd]
}

// FindOwners returns the owner list of traceID, or nil. It is valid until the next Group.
func (d *Deriver) FindOwners(traceID *[16]byte) []record.Owner {
	if slot := *d.findSlot(traceID); slot != 0 {
		return d.getOwners(&d.traces[slot-1])
	}
	return nil
}

// AppendRows appends a link row without a position for each trace. Its Owners are valid until the next Group.
func (d *Deriver) AppendRows(dst []record.Row, arrival time.Duration) []record.Row {
	start := len(dst)
	dst = append(dst, make([]record.Row, len(d.traces))...)
	for index := range d.traces {
		trace, row := &d.traces[index], &dst[start+index]
		row.Signal, row.Time, row.TraceID, row.Owners = record.Links, uint64(arrival), d.digester.DigestTrace(&trace.id), d.getOwners(trace)
	}
	return dst
}

package page

import (
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

const partitionSlotCount = 1 << 11

// partitionEncoder numbers the partitions of the rows of one page.
type partitionEncoder struct {
	// values lists the partitions of the page, and bases what is subtracted from the offsets of each.
	values, bases []uint64
	// slots holds the index in values of the last partition with the same low bits, or that of an earlier page.
	slots [partitionSlotCount]uint16
}

// appendPositions appends the position column. The base of a partition makes its first offset
// equal to that of the row before. Partitions advance at about the same rate, so the
// differences within a trace are then small, whatever partitions its rows come from.
func (e *Encoder) appendPositions(dst []byte) []byte {
	t, partitions, offsets, ordinals := &e.partitions, e.getValues(valuePartition), e.getValues(valueOffset), e.getValues(valueOrdinal)
	if _, highest := encoding.FindBounds(partitions); highest == 0 {
		return e.appendByRun(e.appendByRun(dst, offsets), ordinals)
	}
	t.values, t.bases = t.values[:0], t.bases[:0]
	var previous uint64
	for index, partition := range partitions {
		slot := &t.slots[partition%partitionSlotCount]
		if int(*slot) >= len(t.values) || t.values[*slot] != partition {
			*slot, t.values, t.bases = uint16(len(t.values)), append(t.values, partition), append(t.bases, offsets[index]-previous)
		}
		previous = offsets[index] - t.bases[*slot]
		partitions[index], offsets[index] = uint64(*slot), previous+offsetBias
	}
	dst = encoding.AppendCount(e.appendByRun(e.appendByRun(dst, offsets), ordinals), len(t.values))
	return encoding.AppendIntegers(encoding.AppendIntegers(encoding.AppendIntegers(dst, t.values), t.bases), partitions)
}

// offsetBias keeps an offset that is below its base positive.
const offsetBias = 1 << 34

func (p *Page) decodePositions(d *codec.Decoder) {
	rows := p.Rows
	for index, value := range p.readByRun(d) {
		rows[index].Offset = logpos.Offset(value)
	}
	for index, value := range p.readByRun(d) {
		rows[index].Ordinal, rows[index].Partition = uint32(value), 0
	}
	for index, slot := range p.readPartitionSlots(d) {
		if !p.setPartition(&rows[index], slot) {
			d.Fail()
			return
		}
	}
}

// readPartitionSlots returns the argument of setPartition for each row, or nil if the page stores no partitions.
func (p *Page) readPartitionSlots(d *codec.Decoder) []uint64 {
	if len(d.Data) == 0 {
		return nil
	}
	p.heads = encoding.ReadIntegers(d, p.heads, d.ReadCount(len(p.Rows)))
	p.deltas = encoding.ReadIntegers(d, p.deltas, len(p.heads))
	return p.ReadByRow(d)
}

func (p *Page) setPartition(r *Row, slot uint64) (isValid bool) {
	if slot >= uint64(len(p.heads)) {
		return false
	}
	r.Partition = uint32(p.heads[slot])
	r.Offset += logpos.Offset(p.deltas[slot] - offsetBias)
	return true
}

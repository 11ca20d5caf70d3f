package segment

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	// linkColumns are the columns of a page of link rows. Its other columns have no bytes.
	linkColumns = ColumnTraceID | columnTime | columnPosition | ColumnOwners
	// The first 4 bytes of the sorted digests are delta-coded, and digestSuffixBytes remain.
	digestSuffixBytes = 12
)

// addLink appends a row to a page of link rows.
func (e *pageEncoder) addLink(link *linkValues, owners []record.Owner) {
	e.owners.counts = append(e.owners.counts, uint64(len(owners)))
	e.owners.values = appendOwners(e.owners.values, owners)
	e.traceIDs = littleEndian.AppendUint64(littleEndian.AppendUint64(e.traceIDs, link.traceID[0]), link.traceID[1])
	index, values := uint(e.rowCount)%maxPageRowCount, &e.values
	values[valueTime][index], values[valueOffset][index] = link.time, link.offset
	values[valueOrdinal][index], values[valuePartition][index] = uint64(link.ordinal), uint64(link.partition)
	e.rowCount++
}

func (e *pageEncoder) appendLinkColumn(dst []byte, column int) []byte {
	switch column {
	case storedTime:
		return appendIntegers(binary.AppendUvarint(dst, divideByUnit(e.getValues(valueTime))), e.getValues(valueTime))
	case storedPosition:
		return appendIntegers(appendIntegers(appendIntegers(dst, e.getValues(valueOffset)), e.getValues(valueOrdinal)), e.getValues(valuePartition))
	case storedOwners:
		return appendIntegers(e.owners.appendValues(dst), e.owners.counts)
	case storedTraceID:
		previous := binary.BigEndian.Uint32(e.traceIDs)
		dst, e.deltas = binary.AppendUvarint(dst, uint64(previous)), resize(e.deltas, e.getRowCount())
		for index := range e.deltas {
			digest := (*[16]byte)(e.traceIDs[16*index:])
			prefix := binary.BigEndian.Uint32(digest[:])
			dst = littleEndian.AppendUint64(littleEndian.AppendUint32(dst, littleEndian.Uint32(digest[4:])), littleEndian.Uint64(digest[8:]))
			e.deltas[index], previous = uint64(prefix-previous), prefix
		}
		return appendIntegers(dst, e.deltas)
	}
	return dst
}

// clearContent decodes the columns that a page of link rows lacks.
func (p *page) clearContent() {
	clear(p.rows)
	for index := range p.rows {
		p.rows[index].symbols = [symbolColumnCount]uint32{inlineSymbol, inlineSymbol, inlineSymbol}
	}
	for column := range p.inlineSymbols {
		p.inlineSymbols[column].spans = append(p.inlineSymbols[column].spans[:0], span{})
	}
	p.subjects, p.attributes, p.decoded = p.subjects[:0], p.attributes[:0], everyColumn&^linkColumns
}

func (p *page) decodeLinkColumn(d *codec.Decoder, column int) {
	rows := p.rows
	switch column {
	case storedTime:
		unit := d.ReadUvarint()
		for index, value := range p.readByRow(d) {
			rows[index].time = value * unit
		}
	case storedPosition:
		p.heads, p.deltas = readIntegers(d, p.heads, len(rows)), readIntegers(d, p.deltas, len(rows))
		for index, partition := range p.readByRow(d) {
			rows[index].offset, rows[index].ordinal, rows[index].partition = p.heads[index], uint32(p.deltas[index]), uint32(partition)
		}
	case storedOwners:
		isValid, end := p.decodeOwnerValues(d), uint64(0)
		for index, count := range p.readByRow(d) {
			rows[index].owners = span{uint32(end), uint32(end + count)}
			end += min(count, maxPageOwnerCount)
			isValid = isValid && count < maxPageOwnerCount
		}
		if p.storedOwnerCount = len(p.owners); !isValid || end != uint64(len(p.owners)) {
			d.Fail()
		}
	case storedTraceID:
		prefix, suffixes := uint32(d.ReadUvarint()), d.ReadBytes(uint64(len(rows)*digestSuffixBytes))
		if d.Failed {
			return
		}
		for index, delta := range p.readByRow(d) {
			suffix := (*[digestSuffixBytes]byte)(suffixes[index*digestSuffixBytes:])
			prefix += uint32(delta)
			rows[index].traceID[0], rows[index].traceID[1] = uint64(bits.ReverseBytes32(prefix))|uint64(littleEndian.Uint32(suffix[:]))<<32, littleEndian.Uint64(suffix[4:])
		}
	}
}

// retainListedLinks returns those of selected whose digest is in the sorted digests. See Selection.TraceDigests.
func (p *page) retainListedLinks(selected []uint16, digests []record.TraceDigest) []uint16 {
	search := func(rowIndex uint16) (int, bool) {
		var digest [16]byte
		storeTraceID(&digest, p.rows[rowIndex].traceID)
		return slices.BinarySearchFunc(digests, digest, func(listed record.TraceDigest, digest [16]byte) int { return bytes.Compare(listed[:8], digest[:8]) })
	}
	// The rows of a page are sorted too.
	start, _ := search(selected[0])
	digests, retained := digests[start:], selected[:0]
	for len(selected) > 0 && len(digests) > 0 {
		stored, listed := p.rows[selected[0]].traceID, splitTraceID((*[16]byte)(&digests[0]))
		if listed[1] == 0 {
			stored[1] = 0
		}
		order := compareDigests(stored, listed)
		if order > 0 {
			digests = digests[1:]
			continue
		}
		if order == 0 {
			retained = append(retained, selected[0])
		}
		selected = selected[1:]
	}
	return retained
}

package page

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

const (
	// linkColumns are the columns of a page of link rows. Its other columns have no bytes.
	linkColumns = ColumnTraceID | ColumnTime | ColumnPosition | ColumnOwners
	// The first 4 bytes of the sorted digests are delta-coded, and digestSuffixBytes remain.
	digestSuffixBytes = 12
)

// AddLink appends a row to a page of link rows.
func (e *Encoder) AddLink(link *LinkValues, owners []record.Owner) {
	e.Owners.counts = append(e.Owners.counts, uint64(len(owners)))
	e.Owners.Values = AppendOwners(e.Owners.Values, owners)
	e.TraceIDs = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(e.TraceIDs, link.TraceID[0]), link.TraceID[1])
	index, values := uint(e.RowCount)%MaxRowCount, &e.Values
	values[ValueTime][index], values[valueOffset][index] = link.Time, uint64(link.Offset)
	values[valueOrdinal][index], values[valuePartition][index] = uint64(link.Ordinal), uint64(link.Partition)
	e.RowCount++
}

func (e *Encoder) appendLinkColumn(dst []byte, column int) []byte {
	switch column {
	case storedTime:
		return encoding.AppendIntegers(binary.AppendUvarint(dst, encoding.DivideByUnit(e.getValues(ValueTime))), e.getValues(ValueTime))
	case storedPosition:
		return encoding.AppendIntegers(encoding.AppendIntegers(encoding.AppendIntegers(dst, e.getValues(valueOffset)), e.getValues(valueOrdinal)), e.getValues(valuePartition))
	case storedOwners:
		return encoding.AppendIntegers(e.Owners.appendValues(dst), e.Owners.counts)
	case storedTraceID:
		previous := binary.BigEndian.Uint32(e.TraceIDs)
		dst, e.deltas = binary.AppendUvarint(dst, uint64(previous)), encoding.Resize(e.deltas, e.GetRowCount())
		for index := range e.deltas {
			digest := (*[16]byte)(e.TraceIDs[16*index:])
			prefix := binary.BigEndian.Uint32(digest[:])
			dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(dst, binary.LittleEndian.Uint32(digest[4:])), binary.LittleEndian.Uint64(digest[8:]))
			e.deltas[index], previous = uint64(prefix-previous), prefix
		}
		return encoding.AppendIntegers(dst, e.deltas)
	}
	return dst
}

// clearContent decodes the columns that a page of link rows lacks.
func (p *Page) clearContent() {
	clear(p.Rows)
	for index := range p.Rows {
		p.Rows[index].Symbols = [SymbolColumnCount]uint32{InlineSymbol, InlineSymbol, InlineSymbol}
	}
	for column := range p.InlineSymbols {
		p.InlineSymbols[column].Spans = append(p.InlineSymbols[column].Spans[:0], encoding.Span{})
	}
	p.Subjects, p.Attributes, p.Decoded = p.Subjects[:0], p.Attributes[:0], EveryColumn&^linkColumns
}

func (p *Page) decodeLinkColumn(d *codec.Decoder, column int) {
	rows := p.Rows
	switch column {
	case storedTime:
		unit := d.ReadUvarint()
		for index, value := range p.ReadByRow(d) {
			rows[index].Time = value * unit
		}
	case storedPosition:
		p.heads, p.deltas = encoding.ReadIntegers(d, p.heads, len(rows)), encoding.ReadIntegers(d, p.deltas, len(rows))
		for index, partition := range p.ReadByRow(d) {
			rows[index].Offset, rows[index].Ordinal, rows[index].Partition = logpos.Offset(p.heads[index]), uint32(p.deltas[index]), uint32(partition)
		}
	case storedOwners:
		isValid, end := p.decodeOwnerValues(d), uint64(0)
		for index, count := range p.ReadByRow(d) {
			rows[index].Owners = encoding.Span{Start: uint32(end), End: uint32(end + count)}
			end += min(count, maxPageOwnerCount)
			isValid = isValid && count < maxPageOwnerCount
		}
		if p.StoredOwnerCount = len(p.Owners); !isValid || end != uint64(len(p.Owners)) {
			d.Fail()
		}
	case storedTraceID:
		prefix, suffixes := uint32(d.ReadUvarint()), d.ReadBytes(uint64(len(rows)*digestSuffixBytes))
		if d.Failed {
			return
		}
		for index, delta := range p.ReadByRow(d) {
			suffix := (*[digestSuffixBytes]byte)(suffixes[index*digestSuffixBytes:])
			prefix += uint32(delta)
			rows[index].TraceID[0], rows[index].TraceID[1] = uint64(bits.ReverseBytes32(prefix))|uint64(binary.LittleEndian.Uint32(suffix[:]))<<32, binary.LittleEndian.Uint64(suffix[4:])
		}
	}
}

// RetainListedLinks returns those of selected whose digest is in the sorted digests. See Selection.TraceDigests.
func (p *Page) RetainListedLinks(selected []uint16, digests []record.TraceDigest) []uint16 {
	search := func(rowIndex uint16) (int, bool) {
		var digest [16]byte
		StoreTraceID(&digest, p.Rows[rowIndex].TraceID)
		return slices.BinarySearchFunc(digests, digest, func(listed record.TraceDigest, digest [16]byte) int { return bytes.Compare(listed[:8], digest[:8]) })
	}
	// The rows of a page are sorted too.
	start, _ := search(selected[0])
	digests, retained := digests[start:], selected[:0]
	for len(selected) > 0 && len(digests) > 0 {
		stored, listed := p.Rows[selected[0]].TraceID, SplitTraceID((*[16]byte)(&digests[0]))
		if listed[1] == 0 {
			stored[1] = 0
		}
		order := CompareDigests(stored, listed)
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

// GetDigestHash is record.TraceDigest.Hash.
func GetDigestHash(digest [2]uint64) uint64 { return bits.ReverseBytes64(digest[0]) }

// CompareDigests orders trace digests by their bytes.
func CompareDigests(first, second [2]uint64) int {
	if first[0] != second[0] {
		return cmp.Compare(GetDigestHash(first), GetDigestHash(second))
	}
	return cmp.Compare(bits.ReverseBytes64(first[1]), bits.ReverseBytes64(second[1]))
}

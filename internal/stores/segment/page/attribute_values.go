package page

import (
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

// AttributeValues is the attribute column as it is stored, so that a scan can evaluate each distinct value once.
type AttributeValues struct {
	// Values holds the distinct elements as spans of Page.Text. The first is empty. An element is one
	// field of a KeyValueList, except for the last possible one of a row.
	Values []encoding.Span
	// Indexes has the index in Values of each element of each row.
	Indexes []uint64
	// ends has for each row the end of its elements in Indexes.
	ends []uint64
	// sums has the total weight of the elements before each of Indexes, and of all.
	sums []uint64
	// references is the stored form of Indexes.
	references            []byte
	hasValues, hasIndexes bool
}

// GetRowIndexes returns the part of a.Indexes that belongs to row.
func (a *AttributeValues) GetRowIndexes(row uint16) []uint64 {
	s := getAccumulatedSpan(a.ends, int(row))
	return a.Indexes[s.Start:s.End]
}

// SumWeights prepares GetRowWeight and GetRowIndexes, after DecodeAttributeValues. weights has an element for each
// of p.Stored.Values. One pass over all rows has no branch, while a loop for each row ends unpredictably.
func (p *Page) SumWeights(weights []uint64) error {
	a, d := &p.Stored, codec.Decoder{Data: p.Stored.references}
	a.sums = encoding.Resize(a.sums, int(a.ends[len(a.ends)-1])+1)
	a.sums[0] = 0
	if a.hasIndexes {
		sumIndexes(a.sums[1:], a.Indexes, weights)
		return nil
	}
	a.Indexes = encoding.ReadIntegers(&d, a.Indexes, len(a.sums)-1)
	if d.Failed || !resolveAndSum(a.sums[1:], a.Indexes, weights) {
		d.Fail()
	}
	a.hasIndexes = !d.Failed
	return checkAttributeColumn(&d)
}

func sumIndexes(sums, indexes, weights []uint64) {
	var total uint64
	for position, index := range indexes[:len(sums)] {
		total += weights[index]
		sums[position] = total
	}
}

// resolveAndSum turns references into indexes, and is sumIndexes for those. It reports whether they are valid.
//
//go:noinline
func resolveAndSum(sums, references, weights []uint64) bool {
	var total, newCount uint64
	references = references[:len(sums)]
	for position := range sums {
		index := encoding.ResolveReference(references[position], &newCount)
		if index >= uint64(len(weights)) {
			return false
		}
		total += weights[index]
		references[position], sums[position] = index, total
	}
	return true
}

// GetRowWeight returns the sum of the weights of the elements of row.
func (a *AttributeValues) GetRowWeight(row uint16) uint64 {
	s := getAccumulatedSpan(a.ends, int(row))
	return a.sums[s.End] - a.sums[s.Start]
}

// DecodeAttributeValues sets p.Stored.Values. The detail frame must be loaded.
func (p *Page) DecodeAttributeValues() error {
	a, d := &p.Stored, codec.Decoder{Data: p.Columns[storedAttributes]}
	if a.hasValues {
		return nil
	}
	a.ends = encoding.ReadIntegers(&d, a.ends, len(p.Rows))
	list := encoding.StringList{Text: p.Text, Spans: append(a.Values[:0], encoding.Span{})}
	p.Codec.ReadStrings(&d, &list, int(accumulateValues(&d, a.ends, MaxAttributeCount)))
	p.Text, a.Values, a.references, a.hasValues = list.Text, list.Spans, d.Data, !d.Failed
	return checkAttributeColumn(&d)
}

// DecodeAttributeIndexes sets p.Stored.Indexes, after DecodeAttributeValues, as SumWeights does.
func (p *Page) DecodeAttributeIndexes() error {
	d := codec.Decoder{Data: p.Stored.references}
	p.Stored.decodeIndexes(&d)
	return checkAttributeColumn(&d)
}

func checkAttributeColumn(d *codec.Decoder) error {
	if d.Failed {
		return frame.NewCorruptionError("invalid page column %d", storedAttributes)
	}
	return nil
}

func (a *AttributeValues) decodeIndexes(d *codec.Decoder) {
	if a.hasIndexes {
		return
	}
	a.Indexes = encoding.ReadIntegers(d, a.Indexes, int(a.ends[len(a.ends)-1]))
	indexes := a.Indexes
	var newCount, maxIndex uint64
	for position, reference := range indexes {
		index := encoding.ResolveReference(reference, &newCount)
		indexes[position], maxIndex = index, max(maxIndex, index)
	}
	if maxIndex >= uint64(len(a.Values)) {
		d.Fail()
	}
	a.hasIndexes = !d.Failed
}

// assignAttributes is decodeSparseAttributes after DecodeAttributeValues. A nil selected stands for all rows.
func (p *Page) assignAttributes(d *codec.Decoder, selected []uint16) {
	a := &p.Stored
	d.Data = a.references
	if a.decodeIndexes(d); d.Failed {
		return
	}
	assign := func(row uint16) {
		start := len(p.Attributes)
		for _, index := range a.GetRowIndexes(row) {
			p.Attributes = append(p.Attributes, a.Values[index])
		}
		p.Rows[row].Attributes = encoding.Span{Start: uint32(start), End: uint32(len(p.Attributes))}
	}
	p.Attributes = p.Attributes[:0]
	for _, row := range selected {
		assign(row)
	}
	for row := 0; selected == nil && row < len(p.Rows); row++ {
		assign(uint16(row))
	}
	p.checkAttributeBytes(d)
}

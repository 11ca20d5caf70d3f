package scan

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// maxSearchedBodyBytes bounds the time for which Selection.FindInBodies holds the read lock.
const maxSearchedBodyBytes = 1 << 20

// AttributeHint lets a scan omit the rows for which Match accepts no attribute of the record or its resource.
type AttributeHint struct {
	// Match runs once for each distinct attribute of a page, from any goroutine, under the read lock.
	Match func(key, anyValue []byte) bool
	// ReadsKey, unless nil, accepts every key that Match does.
	ReadsKey func(key []byte) bool
	// Keys, unless nil, has every key that Match accepts.
	Keys []string
	// Value, unless nil, is a text that each attribute which can make a row pass has, at some depth, as a string, as bytes in base64 or as an integer in decimal.
	Value []byte
	// IsNested restricts the hint to the rows without one of Selection.NestedKeys in their scope, body or rest.
	IsNested bool
	// TraceID, unless nil, is a trace whose rows pass without the attribute. It is not zero.
	TraceID *[16]byte
}

// forEachKeyValue visits the attributes of a KeyValueList until visit returns false, and reports whether it never did.
func forEachKeyValue(list []byte, visit func(field, key, anyValue []byte) bool) bool {
	for len(list) > 0 {
		tag, _, payload, size := wire.ReadField(list)
		if size == 0 {
			break
		}
		if key, anyValue := record.SplitKeyValue(payload); tag.Number() == 1 && !visit(list[:size], key, anyValue) {
			return false
		}
		list = list[size:]
	}
	return true
}

func (h *AttributeHint) matchList(list []byte) bool {
	return !forEachKeyValue(list, func(_, key, anyValue []byte) bool { return !h.Match(key, anyValue) })
}

// attributeFilter is an AttributeHint on one file.
type attributeFilter struct {
	*AttributeHint
	keys     page.KeySet
	resource symbolFilter
}

func newAttributeFilters(hints []AttributeHint) []attributeFilter {
	filters := make([]attributeFilter, len(hints))
	for index := range hints {
		filter, hint := &filters[index], &hints[index]
		filter.AttributeHint, filter.keys, filter.resource.column = hint, page.NewKeySet(hint.Keys...), page.SymbolResource
		filter.resource.match = func(resource []byte) bool { return hint.matchList(record.ResourceAttributes(resource)) }
	}
	return filters
}

// retainByHint returns those of selected that filter accepts. It requires the read lock.
func (s *Scan) retainByHint(buffer *PageBuffer, filter *attributeFilter, selected []uint16) ([]uint16, error) {
	var inTrace []uint16
	if p := &buffer.Page; filter.TraceID != nil {
		if err := s.file.DecodeRows(p, page.ColumnTraceID, selected); err != nil {
			return nil, err
		}
		traceID := page.SplitTraceID(filter.TraceID)
		for _, row := range selected {
			if p.Rows[row].TraceID == traceID {
				inTrace = append(inTrace, row)
			}
		}
	}
	selected, err := s.retainByAttribute(buffer, filter, selected)
	if err != nil || len(inTrace) == 0 {
		return selected, err
	}
	selected = append(selected, inTrace...)
	slices.Sort(selected)
	return slices.Compact(selected), nil
}

// retainByAttribute is retainByHint without AttributeHint.TraceID.
func (s *Scan) retainByAttribute(buffer *PageBuffer, filter *attributeFilter, selected []uint16) ([]uint16, error) {
	p, hasMatch := &buffer.Page, false
	if filter.Keys == nil || p.Entry.CanHaveAttribute(filter.keys) {
		if err := s.file.DecodeAttributeValues(p); err != nil {
			return nil, err
		}
		buffer.valueResults = encoding.Resize(buffer.valueResults, len(p.Stored.Values))
		keys := keyTestCache{text: p.Text, readsKey: filter.ReadsKey}
		for index, value := range p.Stored.Values {
			if buffer.valueResults[index] = 0; keys.canRead(value) && filter.matchList(p.GetText(value)) {
				buffer.valueResults[index], hasMatch = 1, true
			}
		}
	}
	if !hasMatch {
		return s.retainBySymbol(p, &filter.resource, selected)
	}
	var err error
	if buffer.fallbackRows, err = s.retainBySymbol(p, &filter.resource, append(buffer.fallbackRows[:0], selected...)); err != nil {
		return nil, err
	}
	if err := p.SumWeights(buffer.valueResults); err != nil {
		return nil, err
	}
	retained, byResource := selected[:0], buffer.fallbackRows
	for _, row := range selected {
		if len(byResource) > 0 && byResource[0] == row {
			retained, byResource = append(retained, row), byResource[1:]
		} else if p.Stored.GetRowWeight(row) != 0 {
			retained = append(retained, row)
		}
	}
	return retained, nil
}

// retainByBody returns those of selected whose decoded body, which is in the text of the page from textStart
// on, is no string or has a position that find reports. One search of a page is far cheaper than one for each row.
func retainByBody(buffer *PageBuffer, find func(text []byte, visit func(position int)), textStart int, selected []uint16) []uint16 {
	p := &buffer.Page
	if len(p.Text)-textStart > maxSearchedBodyBytes {
		return selected
	}
	buffer.valueResults = encoding.Resize(buffer.valueResults, len(p.Text)/64+1)
	positions := buffer.valueResults
	clear(positions)
	find(p.Text[textStart:], func(position int) { positions[(textStart+position)/64] |= 1 << ((textStart + position) % 64) })
	retained := selected[:0]
	for _, row := range selected {
		body := p.Rows[row].Body
		if body.Length() == 0 || p.Text[body.Start] != page.StringValueTag || hasBitIn(positions, body) {
			retained = append(retained, row)
		}
	}
	return retained
}

func hasBitIn(words []uint64, bits encoding.Span) bool {
	found := words[bits.Start/64] >> (bits.Start % 64) << (bits.Start % 64)
	var earlier uint64
	for index := bits.Start/64 + 1; index <= bits.End/64; index++ {
		earlier, found = earlier|found, words[index]
	}
	return earlier|found&(1<<(bits.End%64)-1) != 0
}

package batches

import (
	"slices"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// LinkRowMerger collects the dropped link rows of an entry, which has one for each trace.
type LinkRowMerger struct {
	rows         []record.Row
	indexByTrace map[[16]byte]int
}

// AddRow adds the owners of row to those of its trace.
func (m *LinkRowMerger) AddRow(row record.Row) {
	index, isKnown := m.indexByTrace[row.TraceID]
	if !isKnown {
		if m.indexByTrace == nil {
			m.indexByTrace = map[[16]byte]int{}
		}
		row.Owners = slices.Clone(row.Owners)
		m.indexByTrace[row.TraceID], m.rows = len(m.rows), append(m.rows, row)
		return
	}
	for _, owner := range row.Owners {
		m.rows[index].Owners = link.AddOwner(m.rows[index].Owners, owner)
	}
}

// EncodeRows returns logentry.Entry.DroppedLinks.
func (m *LinkRowMerger) EncodeRows() []byte {
	if len(m.rows) == 0 {
		return nil
	}
	return record.AppendBatch(nil, m.rows)
}

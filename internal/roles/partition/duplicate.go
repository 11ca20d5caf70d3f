package partition

import (
	"slices"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
)

// filterInParts is filter for a duplicate, which is answered whatever the rules have become since its
// first arrival. It divides the rows until each part is within the limit, and sets only the drops and their links.
func (i *inspection) filterInParts(filter func(*inspection) error) error {
	rows := i.batch.Rows
	var links linkRowMerger
	for _, half := range [...][]record.Row{rows[:len(rows)/2], rows[len(rows)/2:]} {
		part := &inspection{linkedBatch: linkedBatch{batch: record.Batch{Rows: slices.Clone(half)}}, isResent: i.isResent}
		if len(half) == 1 {
			part.probeLimit = unlimitedProbes
		}
		err := filter(part)
		if status.Is(err, status.TooLarge) {
			err = part.filterInParts(filter)
		}
		var decoded record.Batch
		if err == nil && len(part.droppedLinks) > 0 {
			err = record.DecodeBatch(&decoded, part.droppedLinks)
		}
		if err != nil {
			return err
		}
		i.drops, i.erasedCount = append(i.drops, part.drops...), i.erasedCount+part.erasedCount
		i.erasedLinks = append(i.erasedLinks, part.erasedLinks...)
		for _, row := range decoded.Rows {
			links.addRow(row)
		}
	}
	i.drops, i.droppedLinks = combineDrops(i.drops), links.encodeRows()
	return nil
}

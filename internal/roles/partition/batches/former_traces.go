package batches

import (
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// formerTrace is the TraceID that the row with rowIndex had in its request, and under which an earlier matcher linked it.
type formerTrace struct {
	rowIndex int
	traceID  [16]byte
}

// resolveTraceIDs gives each row its otlp.ResolveTraceID. In an upgraded cluster it adds to d.formerTraces.
func (d *Decoded) resolveTraceIDs(view *tombstone.View) {
	for index := 0; index < len(d.Batch.Rows) && view.Matcher().GetTraceUpgradeVersion() > 0; index++ {
		if row := &d.Batch.Rows[index]; otlp.HasTraceIDInHex(row) {
			d.formerTraces = append(d.formerTraces, formerTrace{index, row.TraceID})
		}
	}
	d.hasResolvedTraces = otlp.ResolveTraceIDs(d.Batch.Rows) || d.hasResolvedTraces
}

// checkFormerTraces sets d.sequences for the rows that a link tombstone of their former trace erases.
func (d *Decoded) checkFormerTraces() (err error) {
	for _, former := range d.formerTraces {
		if d.sequences[former.rowIndex] != 0 {
			continue
		}
		row := d.Batch.Rows[former.rowIndex]
		row.TraceID = former.traceID
		if d.sequences[former.rowIndex], err = d.View.CheckRow(&row); err != nil {
			return err
		}
		d.IsModified = d.IsModified || d.sequences[former.rowIndex] != 0
	}
	return nil
}

package store

import (
	"math"
	"time"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// firstDerivedOrdinal follows the ordinals of the link rows that a segment gets from the log.
const firstDerivedOrdinal = 2

// newLinkVisitor returns a function that passes to visit a link row, with the time arrival, for each row that names a
// subject. A salvage may have lost the original, without which an erasure misses the linked records (I13).
// An erased row gets none: its discovery may have ended, and then nothing would remove the digest of its subject.
func newLinkVisitor(view *tombstone.View, arrival time.Duration, visit func(*record.Row) error) func(*record.Row) error {
	var batch record.Batch
	var namings []record.Naming
	var deriver link.Deriver
	var linkRows []record.Row
	return func(row *record.Row) error {
		if row.Signal == record.Links {
			return nil
		}
		batch.Reset()
		batch.Rows = append(batch.Rows, *row)
		batch.Rows[0].Subjects = nil
		if err := view.Matcher().FillNamings(&batch, &namings, math.MaxInt); err != nil || len(namings) == 0 {
			return err
		}
		if sequence, err := view.CheckRow(&batch.Rows[0]); sequence != 0 || err != nil {
			return err
		}
		deriver.Group(view.Digester(), batch.Rows, namings)
		linkRows = deriver.AppendRows(linkRows[:0], arrival)
		linkRows[0].Position = record.Position{Offset: row.Position.Offset, Ordinal: firstDerivedOrdinal + row.Position.Ordinal}
		return visit(&linkRows[0])
	}
}

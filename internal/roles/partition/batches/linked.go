package batches

import (
	"math"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment/build"
)

const (
	// A batch with more subject occurrences than minUsualProbeCount, plus one for each
	// bodyBytesPerProbe, takes more memory than its size accounts for. It is treated as a large one.
	minUsualProbeCount = 16 << 10
	bodyBytesPerProbe  = 8
	// UnlimitedProbes is the Linked.ProbeLimit of a batch that is stored already.
	UnlimitedProbes = math.MaxInt
)

// GetUsualProbeLimit returns the subject occurrences that the memory of a body of bodyBytes accounts for.
func GetUsualProbeLimit(bodyBytes int) int {
	return min(minUsualProbeCount+bodyBytes/bodyBytesPerProbe, subject.MaxProbeCount)
}

// Linked is the rows of one entry, with the buffers that their link rows need.
type Linked struct {
	Batch   record.Batch
	namings []record.Naming
	// ProbeLimit, unless 0, replaces the default limit on the subject occurrences of batch.
	ProbeLimit int
	// TokenCount is the number of inherited tokens, counted once for each row.
	TokenCount int
	deriver    link.Deriver
	// linkRows aliases deriver and logged.
	linkRows []record.Row
	logged   record.Batch
}

// deriveLinkRows returns the link rows of namings, in the memory of b.linkRows.
func (b *Linked) deriveLinkRows(digester link.Digester, namings []record.Naming, arrival time.Duration) []record.Row {
	b.deriver.Group(digester, b.Batch.Rows, namings)
	b.linkRows = b.deriver.AppendRows(b.linkRows[:0], arrival)
	return b.linkRows
}

// FillLinkRows sets b.linkRows to those of b.namings and those that the entry holds in droppedLinks.
func (b *Linked) FillLinkRows(digester link.Digester, arrivalSeconds uint64, droppedLinks []byte) error {
	b.deriveLinkRows(digester, b.namings, time.Duration(arrivalSeconds)*time.Second)
	if len(droppedLinks) == 0 {
		return nil
	}
	err := record.DecodeBatch(&b.logged, droppedLinks)
	// A trace can have a link row of each origin, and the ordinal tells them apart.
	for _, row := range b.logged.Rows {
		row.Position.Ordinal = 1
		b.linkRows = append(b.linkRows, row)
	}
	return err
}

// GetLinkRows returns the result of FillLinkRows, which aliases b.
func (b *Linked) GetLinkRows() []record.Row { return b.linkRows }

// AddToBuilder adds the rows and the link rows of b as those of the entry at offset.
func (b *Linked) AddToBuilder(builder *build.Builder, offset logpos.Offset) {
	for ordinal := range b.Batch.Rows {
		b.Batch.Rows[ordinal].Position = record.Position{Offset: offset, Ordinal: uint32(ordinal)}
	}
	for index := range b.linkRows {
		b.linkRows[index].Position.Offset = offset
	}
	builder.Add(b.Batch.Rows)
	builder.Add(b.linkRows)
}

package partition

import (
	"math"
	"time"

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
	unlimitedProbes    = math.MaxInt
)

func getUsualProbeLimit(bodyBytes int) int {
	return min(minUsualProbeCount+bodyBytes/bodyBytesPerProbe, subject.MaxProbeCount)
}

// linkedBatch is the rows of one entry, with the buffers that their link rows need.
type linkedBatch struct {
	batch   record.Batch
	namings []record.Naming
	// probeLimit, unless 0, replaces the default limit on the subject occurrences of batch.
	probeLimit int
	// tokenCount is the number of inherited tokens, counted once for each row.
	tokenCount int
	deriver    link.Deriver
	// linkRows aliases deriver and logged.
	linkRows []record.Row
	logged   record.Batch
}

// deriveLinkRows returns the link rows of namings, in the memory of b.linkRows.
func (b *linkedBatch) deriveLinkRows(digester link.Digester, namings []record.Naming, arrival time.Duration) []record.Row {
	b.deriver.Group(digester, b.batch.Rows, namings)
	b.linkRows = b.deriver.AppendRows(b.linkRows[:0], arrival)
	return b.linkRows
}

// fillLinkRows sets b.linkRows to those of b.namings and those that the entry holds in droppedLinks.
func (b *linkedBatch) fillLinkRows(digester link.Digester, arrivalSeconds uint64, droppedLinks []byte) error {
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

// addToBuilder adds the rows and the link rows of b as those of the entry at offset.
func (b *linkedBatch) addToBuilder(builder *build.Builder, offset uint64) {
	for ordinal := range b.batch.Rows {
		b.batch.Rows[ordinal].Position = record.Position{Offset: offset, Ordinal: uint32(ordinal)}
	}
	for index := range b.linkRows {
		b.linkRows[index].Position.Offset = offset
	}
	builder.Add(b.batch.Rows)
	builder.Add(b.linkRows)
}

package partition

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

const (
	// An exporter waits about a second or more before a retry, and arrivals are kept in whole seconds.
	maxRepetitionSeconds = 1
	// maxLiveRecordAge covers the delay and the clock error of a sender without a buffer.
	maxLiveRecordAge = time.Minute
)

// isRepeatedEmission reports whether rows, which arrived at arrivedAt without an ingest ID, are
// other records than those of first, although the payload is the same. A logger with a clock of
// milliseconds emits equal lines, and sends them sooner than any exporter would retry.
func (r *replica) isRepeatedEmission(rows []record.Row, first *idempotency.Record, arrivedAt time.Time) bool {
	arrivalSeconds := r.host.Clock.Now().Add(-time.Since(arrivedAt)).Unix()
	if len(rows) == 0 || arrivalSeconds > int64(first.ArrivalSeconds)+maxRepetitionSeconds {
		return false
	}
	const resolution = uint64(time.Millisecond)
	eventTime := rows[0].Time
	return eventTime%resolution == 0 && r.host.env.Now().Sub(time.Unix(0, int64(eventTime))).Abs() <= maxLiveRecordAge &&
		!slices.ContainsFunc(rows, func(row record.Row) bool {
			return row.Signal != record.Logs || row.Time != eventTime || int64(row.Duration)%int64(resolution) != 0
		})
}

// filterInParts is filter for a duplicate, which is answered whatever the rules have become since its
// first arrival. It divides the rows until each part is within the limit, and sets only the drops and their links.
func (i *inspection) filterInParts(filter func(*inspection) error) error {
	rows := i.batch.Rows
	var links []record.Row
	indexByTrace := map[[16]byte]int{}
	for _, half := range [...][]record.Row{rows[:len(rows)/2], rows[len(rows)/2:]} {
		part := &inspection{linkedBatch: linkedBatch{batch: record.Batch{Rows: slices.Clone(half)}}}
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
		// An entry has one dropped link row for each trace.
		for _, row := range decoded.Rows {
			index, isKnown := indexByTrace[row.TraceID]
			if !isKnown {
				row.Owners = slices.Clone(row.Owners)
				indexByTrace[row.TraceID], links = len(links), append(links, row)
				continue
			}
			for _, owner := range row.Owners {
				links[index].Owners = link.AddOwner(links[index].Owners, owner)
			}
		}
	}
	if i.drops = combineDrops(i.drops); len(links) > 0 {
		i.droppedLinks = record.AppendBatch(nil, links)
	}
	return nil
}

package batches

import (
	"time"

	"github.com/torvik/tombline/internal/records/record"
)

// mayBeEmittedTwice reports whether a sender can produce the request with rows a second time, so that an equal payload
// need not be a retry. That holds if a row has neither a time nor a span ID, or if all rows are log records of one
// whole millisecond without a finer observed time. Without an ingest ID, such a request is stored at every arrival.
func mayBeEmittedTwice(rows []record.Row) bool {
	const resolution = uint64(time.Millisecond)
	isOneMillisecond := len(rows) > 0 && rows[0].Signal == record.Logs && rows[0].Time%resolution == 0
	for index := range rows {
		row := &rows[index]
		if row.Time == 0 && row.SpanID == [8]byte{} {
			return true
		}
		isOneMillisecond = isOneMillisecond && row.Time == rows[0].Time && (row.Time+row.Duration)%resolution == 0
	}
	return isOneMillisecond
}

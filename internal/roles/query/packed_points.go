package query

import (
	"errors"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
)

// A packed row has fanout.RepeatablePosition. For each of its points, Rest holds the zigzag
// difference from the previous time, or from 0, and the sized Rest.

var errMalformedPoints = errors.New("malformed data points in a query response")

// AppendPackedPoint appends a point to the Rest of a packed row.
func AppendPackedPoint(packed []byte, time, previousTime uint64, rest []byte) []byte {
	return codec.AppendSized(codec.AppendZigzag(packed, time-previousTime), rest)
}

// ForEachPoint sets the Time and the Rest of row, a result of a ScanRequest, to those of each of its points, and calls visit.
func ForEachPoint(row *record.Row, visit func() error) error {
	if row.Position != fanout.RepeatablePosition {
		return visit()
	}
	row.Time = 0
	for d := (codec.Decoder{Data: row.Rest}); len(d.Data) > 0; {
		row.Time += d.ReadZigzag()
		if row.Rest = d.ReadSized(); d.Failed {
			return errMalformedPoints
		}
		if err := visit(); err != nil {
			return err
		}
	}
	return nil
}

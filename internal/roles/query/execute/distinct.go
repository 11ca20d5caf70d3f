package execute

import (
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
)

// maxRowSetSize bounds a rowSet to about 8 MB. A full set lets duplicates pass.
const maxRowSetSize = 200_000

// rowSet holds the hashes of rows for ScanRequest.Distinct. It is safe for concurrent use.
type rowSet struct {
	mutex  sync.Mutex
	hashes map[xxh3.Uint128]struct{}
}

// retainNew removes from rows those that s holds, and adds the others to s.
func (s *rowSet) retainNew(rows []record.Row, columns segment.Columns) []record.Row {
	if columns == 0 {
		columns = segment.AllColumns
	}
	var key []byte
	appendColumn := func(column segment.Columns, value []byte) {
		if columns&column != 0 {
			key = append(binary.AppendUvarint(key, uint64(len(value))), value...)
		}
	}
	hashes := make([]xxh3.Uint128, len(rows))
	for index := range rows {
		row := &rows[index]
		if key = key[:0]; columns&segment.ColumnKind != 0 {
			key = binary.AppendVarint(key, int64(row.Kind))
		}
		appendColumn(segment.ColumnResource, row.Resource)
		appendColumn(segment.ColumnScope, row.Scope)
		appendColumn(segment.ColumnName, row.Name)
		appendColumn(segment.ColumnAttributes, row.Attributes)
		if columns&segment.ColumnRest != 0 && row.Signal == record.Metrics {
			key = appendPointLayout(key, row)
		}
		hashes[index] = xxh3.Hash128(key)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hashes == nil {
		s.hashes = map[xxh3.Uint128]struct{}{}
	}
	retained := rows[:0]
	for index, hash := range hashes {
		if _, isKnown := s.hashes[hash]; isKnown {
			continue
		}
		if retained = append(retained, rows[index]); len(s.hashes) < maxRowSetSize {
			s.hashes[hash] = struct{}{}
		}
	}
	return retained
}

// appendPointLayout appends what decides which series the data point row has.
func appendPointLayout(key []byte, row *record.Row) []byte {
	const histogramSum, histogramBounds, summaryQuantiles, quantileRank = 5, 7, 6, 1
	if row.Kind != record.MetricHistogram && row.Kind != record.MetricSummary {
		return key
	}
	for field := range wire.Fields(row.Rest) {
		switch number := field.Tag.Number(); {
		case row.Kind == record.MetricHistogram && number == histogramSum:
			key = append(key, histogramSum)
		case row.Kind == record.MetricHistogram && number == histogramBounds:
			key = append(append(key, histogramBounds), field.Payload...)
		case row.Kind == record.MetricSummary && number == summaryQuantiles:
			rank, _ := wire.FindField(field.Payload, quantileRank)
			key = binary.LittleEndian.AppendUint64(key, rank.Scalar)
		}
	}
	return key
}

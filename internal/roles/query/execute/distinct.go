package execute

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/segment"
	segmentscan "github.com/torvik/tombline/internal/stores/segment/scan"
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
			key = plan.AppendPointLayout(key, row.Kind, row.Rest)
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

// streamDistinct first reads the pages that had every class of their segment in an earlier
// scan. Only where those no longer do, it reads the other pages, until it has every class.
func (s *scan) streamDistinct(ctx context.Context) error {
	parts, err := s.splitSources()
	if err != nil {
		return err
	}
	s.seenClasses = new(segmentscan.ClassSet)
	defer func() { s.readsOnlyCover = false }()
	for _, s.readsOnlyCover = range [...]bool{true, false} {
		var incomplete []sourcePart
		unread := parts
		if err := s.readBatches(ctx, parts, maxPartsPerPlan, func(ctx context.Context, plans []plannedPart) error {
			err := s.stream(ctx, plans)
			for index, part := range plans {
				if !part.plan.HasEveryClass() {
					incomplete = append(incomplete, unread[index])
				}
			}
			unread = unread[len(plans):]
			return err
		}); err != nil {
			return err
		}
		parts = incomplete
	}
	return nil
}

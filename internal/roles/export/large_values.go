package export

import (
	"bytes"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

const (
	// The rows of a block share each resource and scope above largeValueBytes.
	largeValueBytes = record.LargeValueBytes
	// A block with such values ends at largeBlockRowCount rows, and at most at maxLargeBlockBytes of those values.
	largeBlockRowCount = 4096
	maxLargeBlockBytes = 6 << 20
	// maxInheritedBytes bounds the resources and scopes of the rows that are matched or rendered
	// at once, counted for each row, because each gets a copy of their subjects or details.
	maxInheritedBytes = 4 << 20
)

func hasLargeValue(row *record.Row) bool {
	return max(len(row.Resource), len(row.Scope)) > largeValueBytes
}

// largeValueTable holds the distinct large resources and scopes of one block. The zero value is empty.
type largeValueTable struct {
	valuesByHash map[uint64][]byte
	sizeBytes    int
}

// intern returns the table's copy of value.
func (t *largeValueTable) intern(value []byte) []byte {
	hash := xxh3.Hash(value)
	if stored := t.valuesByHash[hash]; bytes.Equal(stored, value) {
		return stored
	}
	if t.valuesByHash == nil {
		t.valuesByHash = map[uint64][]byte{}
	}
	value = slices.Clone(value)
	t.valuesByHash[hash] = value
	t.sizeBytes += len(value)
	return value
}

// appendCopy appends a copy of row to batch, without Subjects and with its large values in t.
func (t *largeValueTable) appendCopy(batch *record.Batch, row record.Row) {
	var resource, scope []byte
	if len(row.Resource) > largeValueBytes {
		resource, row.Resource = t.intern(row.Resource), nil
	}
	if len(row.Scope) > largeValueBytes {
		scope, row.Scope = t.intern(row.Scope), nil
	}
	row.Subjects = nil
	batch.AppendCopy(&row)
	copied := &batch.Rows[len(batch.Rows)-1]
	if resource != nil {
		copied.Resource = resource
	}
	if scope != nil {
		copied.Scope = scope
	}
}

// splitByInheritedBytes yields rows in chunks of about maxInheritedBytes. With sharesResources,
// a resource counts only where it differs from that of the previous row of the chunk.
func splitByInheritedBytes(rows []record.Row, sharesResources bool) iter.Seq[[]record.Row] {
	return func(yield func([]record.Row) bool) {
		for start, end := 0, 0; start < len(rows); start = end {
			for sizeBytes := 0; end < len(rows) && sizeBytes < maxInheritedBytes; end++ {
				sizeBytes += len(rows[end].Scope)
				if !sharesResources || end > start && !record.EqualBytes(rows[end].Resource, rows[end-1].Resource) {
					sizeBytes += len(rows[end].Resource)
				}
			}
			if !yield(rows[start:end]) {
				return
			}
		}
	}
}

// matchInChunks calls visit with consecutive chunks of the rows of batch. Their Subjects are valid during the call.
func matchInChunks(matcher *subject.Matcher, batch *record.Batch, visit func([]record.Row) error) error {
	for rows := range splitByInheritedBytes(batch.Rows, false) {
		chunk := record.Batch{Rows: rows, Digests: batch.Digests}
		matcher.FillSubjects(&chunk)
		batch.Digests = chunk.Digests
		if err := visit(rows); err != nil {
			return err
		}
	}
	return nil
}

package execute

import (
	"container/heap"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/roles/query/plan"
)

// partialResult holds the rows and groups of a task over some targets.
type partialResult struct {
	top    topRows
	count  uint64
	groups expression.GroupCounts
}

func newPartialResult(task *plan.Task) *partialResult {
	result := &partialResult{top: topRows{limit: task.Search.Limit, oldestFirst: task.Search.OldestFirst, slowestFirst: task.Search.SlowestFirst}}
	if task.Search.SharesResources {
		result.top.resources = sharedResources{}
	}
	return result
}

// isEmpty reports whether no row has affected r, which is a result of task.
func (r *partialResult) isEmpty(task *plan.Task) bool {
	hasOwnBound := r.top.next != nil && (task.Search.Until == nil || *r.top.next != *task.Search.Until)
	return r.count == 0 && len(r.groups.Counters) == 0 && len(r.top.entries) == 0 && !hasOwnBound
}

// merge adds other, which shares no row with r.
func (r *partialResult) merge(other *partialResult) error {
	r.count += other.count
	if other.top.next != nil {
		r.top.exclude(*other.top.next)
	}
	for _, entry := range other.top.entries {
		r.top.add(entry)
	}
	return r.groups.Merge(&other.groups)
}

// rowOverheadBytes approximates the size of a Row without its slices' content.
const rowOverheadBytes = 64

// measureRow approximates the memory of a copy of row, in bytes.
func measureRow(row *record.Row) int {
	return rowOverheadBytes + len(row.Resource) + len(row.Scope) + len(row.Name) + len(row.Attributes) + len(row.Body) + len(row.Rest)
}

type topEntry struct {
	key query.Cursor
	// row is nil while only the key is known.
	row *record.Row
	// page holds the row, on the node that scans it.
	page page
	// resource, unless nil, holds row.Resource.
	resource *sharedResource
}

// topRows keeps the first limit entries in result order, within MaxResultBytes.
// It holds every added entry that precedes next, and no other.
type topRows struct {
	limit                     int
	oldestFirst, slowestFirst bool
	// entries is a heap whose root is the last entry in result order.
	entries   []topEntry
	sizeBytes int
	// next is the first key that was left out, or nil.
	next *query.Cursor
	// resources, unless nil, holds the large resources of entries. Each counts once in sizeBytes.
	resources sharedResources
}

// sharesResourceOf reports whether add makes its own copy of row, with a shared resource.
func (t *topRows) sharesResourceOf(row *record.Row) bool {
	return t.resources != nil && len(row.Resource) > record.LargeValueBytes
}

func (t *topRows) getKey(row *record.Row) query.Cursor {
	key := query.GetSortKey(row)
	if t.slowestFirst {
		key.Duration = row.SpanDuration()
	}
	return key
}

func (t *topRows) precedes(first, second query.Cursor) bool {
	if t.oldestFirst {
		return first.IsLess(second)
	}
	return second.IsLess(first)
}

func (t *topRows) accepts(key query.Cursor) bool { return t.next == nil || t.precedes(key, *t.next) }

func (t *topRows) add(entry topEntry) {
	if !t.accepts(entry.key) {
		return
	}
	if entry.row != nil && t.sharesResourceOf(entry.row) {
		resource, addedBytes := t.resources.acquire(entry.row.Resource)
		row := *entry.row
		row.Resource = nil
		t.sizeBytes += measureRow(&row) + addedBytes
		entry.row, entry.resource = new(row.Clone()), resource
		entry.row.Resource = resource.content
	} else if entry.row != nil {
		t.sizeBytes += measureRow(entry.row)
	}
	t.entries = append(t.entries, entry)
	heap.Fix(t, len(t.entries)-1)
	for len(t.entries) > t.limit || (t.sizeBytes > expression.MaxResultBytes && len(t.entries) > 1) {
		t.exclude(t.entries[0].key)
	}
}

// exclude leaves out key and every key after it.
func (t *topRows) exclude(key query.Cursor) {
	if !t.accepts(key) {
		return
	}
	t.next = &key
	for len(t.entries) > 0 && !t.precedes(t.entries[0].key, key) {
		heap.Pop(t)
	}
}

// takeRows empties t and returns its rows in result order.
func (t *topRows) takeRows() []record.Row {
	rows := make([]record.Row, len(t.entries))
	for index := range slices.Backward(rows) {
		rows[index] = *t.entries[0].row
		heap.Pop(t)
	}
	return rows
}

func (t *topRows) Len() int           { return len(t.entries) }
func (t *topRows) Less(i, j int) bool { return t.precedes(t.entries[j].key, t.entries[i].key) }
func (t *topRows) Swap(i, j int)      { t.entries[i], t.entries[j] = t.entries[j], t.entries[i] }
func (t *topRows) Push(entry any)     { t.entries = append(t.entries, entry.(topEntry)) }

// Pop drops the last element of entries. It returns nil, which avoids an allocation.
func (t *topRows) Pop() any {
	last := &t.entries[len(t.entries)-1]
	if last.resource != nil {
		t.sizeBytes -= measureRow(last.row) - len(last.row.Resource) + t.resources.release(last.resource)
	} else if last.row != nil {
		t.sizeBytes -= measureRow(last.row)
	}
	*last = topEntry{}
	t.entries = t.entries[:len(t.entries)-1]
	return nil
}

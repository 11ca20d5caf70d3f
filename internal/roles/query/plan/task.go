// Package plan turns a query into the Task that a coordinator sends, and that into the Program which one node runs. It does no I/O.
package plan

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Operation is what a Task computes.
type Operation string

// The operations.
const (
	OperationSearch Operation = "search"
	OperationCount  Operation = "count"
	OperationKeys   Operation = "keys"
	OperationStream Operation = "stream"
	// OperationWindows returns a group for each window that can hold a match and for each copy of a
	// partition, and reads no page. See encodeWindowKey and encodePartitionKey.
	OperationWindows Operation = "windows"
)

// Task is the part of a request that is the same for every target.
type Task struct {
	Operation Operation `json:"operation"`
	// Sequence is the ledger sequence that the mask must cover, and Rules that of the newest rule change through it.
	Sequence  logpos.Sequence `json:"sequence"`
	Rules     logpos.Sequence `json:"rules,omitempty"`
	Signal    record.Signal   `json:"signal"`
	StartTime uint64          `json:"start_time,omitempty"`
	EndTime   uint64          `json:"end_time,omitempty"`
	// Filters holds the filters that are not in Subjects.
	Filters  []expression.Filter        `json:"filters,omitempty"`
	Subjects []expression.SubjectFilter `json:"subjects,omitempty"`
	// TraceIDs, if not empty, has no duplicates and selects the rows of any of them.
	TraceIDs [][16]byte `json:"trace_ids,omitempty"`

	// Links is nil if the response holds nothing of a span or a log record.
	Links *LinkPolicy `json:"links,omitempty"`

	// Only the options of Operation are set.
	Search SearchOptions       `json:"search,omitzero"`
	Count  expression.Grouping `json:"count,omitzero"`
	Stream StreamOptions       `json:"stream,omitzero"`
}

// SearchOptions belongs to OperationSearch.
type SearchOptions struct {
	Limit        int           `json:"limit,omitempty"`
	OldestFirst  bool          `json:"oldest_first,omitempty"`
	SlowestFirst bool          `json:"slowest_first,omitempty"`
	From         *query.Cursor `json:"from,omitempty"`
	// ListsTerms asks for fanout.TargetResult.Terms, which then also covers From.
	ListsTerms bool `json:"lists_terms,omitempty"`
	// Until, unless nil, is the first key to leave out.
	Until *query.Cursor `json:"until,omitempty"`
	// PartitionCount, unless 0, lets a node return only a little more than the share
	// of Limit that its targets have among that many partitions, or among the shards of a window.
	PartitionCount int `json:"partition_count,omitempty"`
	// OmitsContent is that of a SearchRequest.
	OmitsContent bool `json:"omits_content,omitempty"`
	// SharesResources makes each large resource count once towards MaxResultBytes.
	SharesResources bool `json:"shares_resources,omitempty"`
}

// StreamOptions belongs to OperationStream.
type StreamOptions struct {
	// These are those of a query.ScanRequest.
	Columns       segment.Columns  `json:"columns,omitempty"`
	Distinct      bool             `json:"distinct,omitempty"`
	ReadsOnlyKeys bool             `json:"reads_only_keys,omitempty"`
	Keys          []expression.Key `json:"keys,omitempty"`
	PacksPoints   bool             `json:"packs_points,omitempty"`
	TraceClass    query.TraceClass `json:"trace_class,omitzero"`
	// UnneededOffsets, unless nil, has for each partition the offset through which a copy may have dropped
	// its rows. A copy that has dropped more then fails, as does a shard that has expired or is lost.
	UnneededOffsets []logpos.Offset `json:"unneeded_offsets,omitempty"`
}

// LinkPolicy states what a read does about the rows of provisional traces (I14).
type LinkPolicy struct {
	// Required has the entries that the coordinator knew after its read of the ledger head.
	Required provisional.Delta `json:"required,omitzero"`
	// After Timeout, the scan omits those rows if AllowsOmission is set, and otherwise fails.
	Timeout        time.Duration `json:"timeout"`
	AllowsOmission bool          `json:"allows_omission,omitempty"`
}

// IsLookup reports whether t selects by trace or subject, without compiling it.
func (t *Task) IsLookup() bool {
	return len(t.TraceIDs) > 0 || slices.ContainsFunc(t.Subjects, func(subject expression.SubjectFilter) bool { return !subject.IsNegated }) ||
		slices.ContainsFunc(t.Filters, func(filter expression.Filter) bool {
			return filter.Key == expression.Key{Name: expression.FieldTraceID} && filter.Operator == expression.Equal
		})
}

// MeasureRegexes returns the memory of the regular expressions of a Program of t, or status.InvalidArgument.
func (t *Task) MeasureRegexes() (sizeBytes int, _ error) {
	var regexes expression.RegexSet
	regexes.AddFilters(t.Filters)
	regexes.AddKeys(slices.Concat(t.Count.GroupBy, t.Stream.Keys)...)
	if t.Count.Measure != nil {
		regexes.AddKeys(*t.Count.Measure)
	}
	return regexes.Measure()
}

// Validate returns status.InvalidArgument if q is malformed or exceeds a limit.
func Validate(q query.Query, view *tombstone.View) error {
	_, err := NewTask(OperationCount, view, q)
	return err
}

// NewTask validates query and resolves its subject filters under the rules of view.
func NewTask(operation Operation, view *tombstone.View, selected query.Query) (*Task, error) {
	if !slices.Contains(record.Signals[:], selected.Signal) {
		return nil, status.Errorf(status.InvalidArgument, "signal must be traces, logs or metrics")
	}
	if selected.PartialTimeout < 0 || selected.PartialTimeout > query.MaxPartialTimeout {
		return nil, status.Errorf(status.InvalidArgument, "partial_timeout is %s, expected at most %s", selected.PartialTimeout, query.MaxPartialTimeout)
	}
	task := &Task{Operation: operation, Sequence: view.Stamp().Sequence, Rules: view.Stamp().Rules, Signal: selected.Signal, StartTime: selected.StartTime, EndTime: selected.EndTime}
	var err error
	task.Filters, task.Subjects, err = expression.ResolveFilters(selected.Signal, selected.Filters, view)
	return task, err
}

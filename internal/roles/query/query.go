// Package query plans, scans and merges reads of the stored records. An Engine
// fans a query out to one copy of each partition and of each row shard; a Server
// scans the copies of its node.
//
// Invariants:
//   - Every replica masks its rows with a tombstone view that covers the
//     sequence of the caller's view.
//   - Each record is read exactly once, or its partition or shard is reported as missing.
//     A result has the partitions above the frontier and the shards through the
//     committed round of one layout (I12).
//     A merged result is accepted or discarded whole, never in part.
//   - No error message and no cursor holds a filter value.
package query

import (
	"encoding/base64"
	"encoding/binary"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
)

// The limits on the cost of one query. Exceeding one is status.InvalidArgument
// if the request shows it, and status.LimitExceeded if only the data does.
const (
	// MaxLimit is the largest SearchRequest.Limit.
	MaxLimit = 10_000
	// MaxFilterCount is the largest number of filters, those in Filter.Alternatives included.
	MaxFilterCount = 64
	// MaxValueBytes is the largest size of a filter key or value.
	MaxValueBytes = 4096
	// MaxRegexInstructions is the largest size of a compiled regular expression.
	MaxRegexInstructions = 10_000
	// MaxGroupKeyCount is the largest length of CountRequest.GroupBy.
	MaxGroupKeyCount = 16
	// MaxGroupCount is the largest number of groups, time buckets included, or
	// of distinct keys.
	MaxGroupCount = 100_000
	// MaxResultBytes bounds the rows or group keys of one result. A search
	// that reaches it returns a shorter page.
	MaxResultBytes = 32 << 20
	// MaxTraceCount is the largest number of trace IDs in one call.
	MaxTraceCount = 1000
	// MaxTraceSpanCount is the largest number of spans that GetTraces returns.
	MaxTraceSpanCount = 100_000
)

// Operator is the comparison of a Filter.
type Operator string

// The operators. Each negated operator matches exactly the records that its
// positive form does not match, those without the key included.
const (
	Equal          Operator = "eq"
	NotEqual       Operator = "ne"
	Less           Operator = "lt"
	LessOrEqual    Operator = "le"
	Greater        Operator = "gt"
	GreaterOrEqual Operator = "ge"
	Contains       Operator = "contains"
	NotContains    Operator = "not_contains"
	// Regex is an RE2 expression. It is not anchored.
	Regex     Operator = "regex"
	NotRegex  Operator = "not_regex"
	Exists    Operator = "exists"
	NotExists Operator = "not_exists"
)

// Key names a value of a record: a field, else a record attribute, else a
// resource attribute, else any other value that the record displays. docs/query.md has the order.
type Key struct {
	Name string `json:"name"`
	// IsLabel makes Name match each attribute key whose label form is Name; see
	// record.AppendLabelName. A label is never a subject key.
	IsLabel bool `json:"is_label,omitempty"`
	// AttributesOnly restricts Name to the attributes of the record and its resource, so
	// that it can reach one such as "status". The next three fields extend it again.
	AttributesOnly bool `json:"attributes_only,omitempty"`
	// IncludesNested adds the entries of maps, and the attributes of events, links and the scope.
	IncludesNested bool `json:"includes_nested,omitempty"`
	// IsLogLabel adds the entries of maps, and lets a resource attribute win over a record attribute.
	IsLogLabel bool `json:"is_log_label,omitempty"`
	// FallbackPath, unless empty, is the path in the flat record to read if there is no such attribute.
	FallbackPath string `json:"fallback_path,omitempty"`
	// MatchesAnySource makes a filter pass if any value of the key does, not only that of its first source.
	MatchesAnySource bool `json:"matches_any_source,omitempty"`
	// ResourceOnly skips the fields and the record attributes. Such a key is
	// never a subject key.
	ResourceOnly bool `json:"resource_only,omitempty"`
	// IsDerived makes Name one of the Derived constants.
	IsDerived bool `json:"is_derived,omitempty"`
	// Computation, unless nil, replaces the other fields; see NewComputedKey.
	Computation *Computation `json:"computation,omitempty"`
}

// Filter is one condition on a record.
type Filter struct {
	Key      Key      `json:"key"`
	Operator Operator `json:"operator"`
	// Value is the operand as text: a string, a decimal number, true or false.
	Value string `json:"value,omitempty"`
	// IsNumber is set if Value was given as a number. Equal then also matches a
	// string that spells the same number.
	IsNumber bool `json:"is_number,omitempty"`
	// CompareText selects the semantics of label matchers: the value of the
	// record is converted to text, an absent key is the empty string, and a
	// subject key is an ordinary key.
	CompareText bool `json:"compare_text,omitempty"`
	// Alternatives, unless empty, replaces the other fields. A record must match all
	// filters of one alternative. A subject key in them is an ordinary key.
	Alternatives [][]Filter `json:"alternatives,omitempty"`
}

// Query selects records.
type Query struct {
	Signal record.Signal
	// StartTime is inclusive and EndTime exclusive, in Unix nanoseconds. An
	// EndTime of 0 is unbounded.
	StartTime, EndTime uint64
	// Filters are ANDed.
	Filters []Filter
	// AllowPartial reports unreadable partitions in the result, not as an error.
	// Search and Count then include the rows that the spill has of them.
	AllowPartial bool
	// PartialTimeout is how long Search and Count wait for storage if AllowPartial is set.
	// It is at most MaxPartialTimeout, and 0 means DefaultPartialTimeout.
	PartialTimeout time.Duration
	// IsEncodedByRow states that the caller of Search holds the encoded form of only one row at a time.
	IsEncodedByRow bool `json:"-"`
}

// SearchRequest asks for the first Limit rows of Query, by default the newest.
type SearchRequest struct {
	Query
	// Limit is from 1 to MaxLimit.
	Limit       int
	OldestFirst bool
	// SlowestFirst orders spans by descending duration, and then newest first. It excludes OldestFirst.
	SlowestFirst bool
	// From is the SearchResult.Next of the previous page, or nil. It is inclusive.
	From *Cursor
	// OmitsContent lets the rows lack every field but Signal, Position, Time, Duration and TraceID.
	OmitsContent bool
}

// SearchResult is one page of rows. The caller owns them.
type SearchResult struct {
	Coverage
	Rows []record.Row
	// Next is nil if no row follows.
	Next *Cursor
}

// CountRequest asks for the number of rows of Query.
type CountRequest struct {
	Query
	GroupBy []Key
	// Step, if positive, also groups by time. Buckets start at StepOrigin, in
	// Unix nanoseconds, plus any whole multiple of Step, negative ones included.
	Step       time.Duration
	StepOrigin uint64
	// Measure, unless nil, is the key whose numbers each Group describes.
	Measure *Key
}

// Group is the count of one combination of values and one time bucket.
type Group struct {
	// Values has one element for each key of GroupBy.
	Values []Value
	// Time is the start of the bucket in Unix nanoseconds, at least 0.
	Time  uint64
	Count uint64
	// Statistics is nil if no row has a finite number under CountRequest.Measure.
	Statistics *Statistics
}

// CountResult is the answer to a CountRequest.
type CountResult struct {
	Coverage
	Count uint64
	// Groups is sorted by Time, then by descending Count. It is empty without
	// GroupBy, Step and Measure.
	Groups []Group
}

// KeysResult lists the distinct attribute keys of the matching rows, sorted.
type KeysResult struct {
	Coverage
	RecordKeys   []string
	ResourceKeys []string
}

// Cursor is the sort key of a row. It orders all rows of a cluster totally.
type Cursor struct {
	// Duration is 0 unless the order is SearchRequest.SlowestFirst.
	Duration  uint64 `json:",omitempty"`
	Time      uint64
	Partition cluster.PartitionID
	Position  record.Position
	// Term, unless 0, is the Raft term of Position. It is no part of the key: only SearchResult.Next has it.
	Term uint64 `json:",omitempty"`
}

// A cursor of durationCursorVersion is one of cursorVersion and 8 bytes of Duration. termCursorVersion adds 8 bytes of Term.
const (
	cursorVersion         = 1
	durationCursorVersion = 2
	termCursorVersion     = 3
	cursorBytes           = 1 + 8 + 4 + 8 + 4
)

func getSortKey(row *record.Row) Cursor {
	position := row.Position
	return Cursor{Time: row.Time, Partition: cluster.PartitionID(position.Partition), Position: record.Position{Offset: position.Offset, Ordinal: position.Ordinal}}
}

func (c Cursor) isLess(other Cursor) bool {
	if c.Duration != other.Duration {
		return c.Duration < other.Duration
	}
	if c.Time != other.Time {
		return c.Time < other.Time
	}
	if c.Partition != other.Partition {
		return c.Partition < other.Partition
	}
	return c.Position.Compare(other.Position) < 0
}

// String returns the opaque form of c that the public API uses.
func (c Cursor) String() string {
	data := binary.BigEndian.AppendUint64([]byte{cursorVersion}, c.Time)
	data = binary.BigEndian.AppendUint32(data, uint32(c.Partition))
	data = binary.BigEndian.AppendUint64(data, c.Position.Offset)
	data = binary.BigEndian.AppendUint32(data, c.Position.Ordinal)
	if c.Duration > 0 || c.Term > 0 {
		data[0] = durationCursorVersion
		data = binary.BigEndian.AppendUint64(data, c.Duration)
	}
	if c.Term > 0 {
		data[0] = termCursorVersion
		data = binary.BigEndian.AppendUint64(data, c.Term)
	}
	return base64.RawURLEncoding.EncodeToString(data)
}

// ParseCursor is the inverse of Cursor.String.
func ParseCursor(text string) (*Cursor, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	var duration, term uint64
	if len(data) == cursorBytes+8 && data[0] == durationCursorVersion {
		duration = binary.BigEndian.Uint64(data[cursorBytes:])
	} else if len(data) == cursorBytes+16 && data[0] == termCursorVersion {
		duration, term = binary.BigEndian.Uint64(data[cursorBytes:]), binary.BigEndian.Uint64(data[cursorBytes+8:])
	}
	if err != nil || duration == 0 && term == 0 && (len(data) != cursorBytes || data[0] != cursorVersion) {
		return nil, status.Errorf(status.InvalidArgument, "cursor is not the next_cursor of a query")
	}
	return &Cursor{
		Duration:  duration,
		Term:      term,
		Time:      binary.BigEndian.Uint64(data[1:]),
		Partition: cluster.PartitionID(binary.BigEndian.Uint32(data[9:])),
		Position:  record.Position{Offset: binary.BigEndian.Uint64(data[13:]), Ordinal: binary.BigEndian.Uint32(data[21:])},
	}, nil
}

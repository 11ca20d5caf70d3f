// Package query defines the reads of stored records and their results. Package expression evaluates
// their keys, filters and groups, plan compiles them for a node, and execute runs them.
package query

import (
	"cmp"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/segment"
)

// The limits on the cost of one query. Exceeding one is status.InvalidArgument
// if the request shows it, and status.LimitExceeded if only the data does.
const (
	// MaxLimit is the largest SearchRequest.Limit.
	MaxLimit = 10_000
	// MaxTraceCount is the largest number of trace IDs in one call.
	MaxTraceCount = 1000
	// MaxTraceSpanCount is the largest number of spans that GetTraces returns.
	MaxTraceSpanCount = 100_000
)

const (
	// Timeout is the longest time that one interactive read takes.
	Timeout = 30 * time.Second
	// DefaultPartialTimeout is the default of Query.PartialTimeout.
	DefaultPartialTimeout = 5 * time.Second
	// MaxPartialTimeout leaves the rest of Timeout to the spill.
	MaxPartialTimeout = 25 * time.Second
)

// Coverage states what a result lacks. It is empty unless Query.AllowPartial is set.
type Coverage = fanout.Coverage

// Query selects records.
type Query struct {
	Signal record.Signal
	// StartTime is inclusive and EndTime exclusive, in Unix nanoseconds. An
	// EndTime of 0 is unbounded.
	StartTime, EndTime uint64
	// Filters are ANDed.
	Filters []expression.Filter
	// AllowPartial reports unreadable partitions in the result, not as an error.
	// Search and Count then include the rows that the spill has of them.
	AllowPartial bool
	// PartialTimeout is how long Search and Count wait for storage if AllowPartial is set.
	// It is at most MaxPartialTimeout, and 0 means DefaultPartialTimeout.
	PartialTimeout time.Duration
	// IsEncodedByRow states that the caller of Search holds the encoded form of only one row at a time.
	IsEncodedByRow bool `json:"-"`
}

// GetPartialTimeout returns 0 unless q.AllowPartial is set.
func (q *Query) GetPartialTimeout() time.Duration {
	if !q.AllowPartial {
		return 0
	}
	return cmp.Or(q.PartialTimeout, DefaultPartialTimeout)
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
	GroupBy []expression.Key
	// Step, if positive, also groups by time. Buckets start at StepOrigin, in
	// Unix nanoseconds, plus any whole multiple of Step, negative ones included.
	Step       time.Duration
	StepOrigin uint64
	// Measure, unless nil, is the key whose numbers each Group describes.
	Measure *expression.Key
}

// CountResult is the response to a CountRequest.
type CountResult struct {
	Coverage
	Count uint64
	// Groups is sorted by Time, then by descending Count. It is empty without
	// GroupBy, Step and Measure.
	Groups []expression.Group
}

// KeysResult lists the distinct attribute keys of the matching rows, sorted.
type KeysResult struct {
	Coverage
	RecordKeys   []string
	ResourceKeys []string
}

// ScanRequest asks for all rows of Query, in no particular order.
type ScanRequest struct {
	Query
	// TraceIDs, unless empty, has up to MaxTraceCount distinct IDs, and selects the rows of those traces.
	TraceIDs [][16]byte
	// Columns is the set of fields that the caller reads; 0 means all. Time and
	// Position are always set. Other fields may be set, Attributes only in part.
	Columns segment.Columns
	// Distinct lets the scan omit a row if it delivers another with the same
	// Resource, Scope, Name, Kind, Attributes, bucket bounds and quantiles, as far as Columns has them.
	Distinct bool
	// ReadsOnlyKeys lets Distinct compare only those attributes of the Resource and the record that have one of Keys.
	ReadsOnlyKeys bool
	Keys          []expression.Key
	// PacksPoints lets one row stand for the cumulative data points of a series; see ForEachPoint. After a failover they may
	// be delivered again. Columns has the symbols, Kind, Attributes and Rest, and MaxRowCount counts such a row once.
	PacksPoints bool
	// BorrowsRows makes the rows valid only during their visit, which saves their allocation.
	BorrowsRows bool
	// TraceClass needs ColumnTraceID.
	TraceClass TraceClass
	// MaxRowCount, unless 0, is the number of rows above which the scan fails
	// with status.LimitExceeded.
	MaxRowCount int
}

// TraceClass is one of Count disjoint sets of traces. A Count of 0 selects all traces.
type TraceClass struct{ Index, Count uint64 }

// Contains reports whether c has the trace with id.
func (c TraceClass) Contains(id *[16]byte) bool {
	return c.Count <= 1 || xxh3.Hash(id[:])%c.Count == c.Index
}

// OffsetScanRequest asks for the rows of Query in a fixed range of offsets.
type OffsetScanRequest struct {
	Query
	// Offsets is a result of FlushPartitions. It is inclusive.
	Offsets []logpos.Offset
	// MinRound is a committed round whose rows must be read from the shards, with their Owners.
	MinRound layout.Round
	// ExpiredWindow is a Layout.RowsExpiredThrough. No row of the windows through it is read.
	ExpiredWindow layout.WindowID
	// EarlierSources, unless nil, belongs to an earlier plan of this request. The scan has its rows, or fails with status.Gone.
	EarlierSources *ScanSources
}

// ScanSources states where the rows of an OffsetScanRequest were when it was planned.
type ScanSources struct {
	// Committed and Frontier are those of the layout.
	Committed layout.Round    `json:"committed"`
	Frontier  []logpos.Offset `json:"frontier"`
	// UnneededOffsets has, for each partition, an offset through which it had no match.
	UnneededOffsets []logpos.Offset `json:"unneeded_offsets"`
	// LostShardCounts has the number of lost row shards of each window that could hold a match.
	LostShardCounts map[layout.WindowID]int `json:"lost_shard_counts"`
}

package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"
)

// Filter is one condition of a query, count or export.
type Filter struct {
	// Key is a field, a record attribute or a resource attribute, in that order.
	Key string `json:"key"`
	// Op is eq, ne, lt, le, gt, ge, contains, not_contains, regex, not_regex,
	// exists or not_exists.
	Op string `json:"op"`
	// Value is a string, a number or a Boolean. exists and not_exists take none.
	Value any `json:"value,omitempty"`
}

// Selection states which records a query, count or export reads.
type Selection struct {
	// Signal is traces, logs or metrics.
	Signal string `json:"signal"`
	// Start is inclusive and End exclusive. A zero time is unbounded.
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end,omitzero"`
	// Filters are ANDed.
	Filters []Filter `json:"filters,omitempty"`
}

// The values of QueryRequest.Order.
const (
	OrderNewest = "newest"
	OrderOldest = "oldest"
	// OrderSlowest sorts spans by descending duration.
	OrderSlowest = "slowest"
)

// QueryRequest is the body of POST /api/v1/query.
type QueryRequest struct {
	Selection
	// Limit is the size of a page, at most 10,000. The default is 100.
	Limit int `json:"limit,omitempty"`
	// Cursor is the NextCursor of the previous page.
	Cursor string `json:"cursor,omitempty"`
	// Order is OrderNewest, the default, OrderOldest or OrderSlowest. All pages need the same.
	Order string `json:"order,omitempty"`
	// AllowPartial responds without the records that cannot be read, instead of with 503. It is
	// off because a caller that ignores Partial would take a wrong count for the right one
	// (journal/measurements/incident-queries.md). Set it during an outage, when some records are better than none.
	AllowPartial bool `json:"allow_partial,omitempty"`
	// PartialTimeout is how long AllowPartial waits for storage, up to "25s". The default is "5s".
	PartialTimeout string `json:"partial_timeout,omitempty"`
}

// Coverage tells whether an answer lacks partitions.
type Coverage struct {
	Partial           bool     `json:"partial"`
	MissingPartitions []uint32 `json:"missing_partitions,omitempty"`
	// MissingShards names unreadable shards. Each has records of every partition.
	MissingShards []string `json:"missing_shards,omitempty"`
}

// QueryResponse is one page of records.
type QueryResponse struct {
	// Records holds one flat JSON object for each record.
	Records []json.RawMessage `json:"records"`
	// NextCursor is nil on the last page.
	NextCursor *string `json:"next_cursor"`
	Coverage
}

// CountRequest is the body of POST /api/v1/count. Limit, Cursor and Order are ignored.
type CountRequest struct {
	QueryRequest
	GroupBy []string `json:"group_by,omitempty"`
	// Step is the width of a time bucket, such as "1m".
	Step string `json:"step,omitempty"`
	// Measure is a key, such as duration_ms, whose numbers each group describes in Statistics.
	Measure string `json:"measure,omitempty"`
}

// Statistics describes the numbers under CountRequest.Measure. The percentiles are within 1.6%.
type Statistics struct {
	// Count is the number of records that have a finite number.
	Count uint64  `json:"count"`
	Min   float64 `json:"min"`
	Max   float64 `json:"max"`
	// MinInteger and MaxInteger are the exact bounds if those are integers with a magnitude of at least 2^53, and else 0.
	MinInteger, MaxInteger int64 `json:"-"`
	// Sum is nil if it exceeds the range of a double.
	Sum *float64 `json:"sum"`
	P50 float64  `json:"p50"`
	P90 float64  `json:"p90"`
	P95 float64  `json:"p95"`
	P99 float64  `json:"p99"`
}

// CountGroup is the count of one combination of values and one time bucket.
type CountGroup struct {
	// Keys maps each key of GroupBy to its value, or to nil if the records lack it.
	Keys map[string]any `json:"keys"`
	// Time is the start of the bucket, or nil without Step.
	Time  *time.Time `json:"time"`
	Count uint64     `json:"count"`
	// Statistics is nil unless a record has a number under Measure.
	Statistics *Statistics `json:"statistics,omitempty"`
}

// CountResponse is the answer to a CountRequest.
type CountResponse struct {
	Count uint64 `json:"count"`
	// Groups is sorted by time, then by descending count.
	Groups []CountGroup `json:"groups"`
	Coverage
}

// KeysResponse lists the attribute keys of the matching records, sorted.
type KeysResponse struct {
	AttributeKeys []string `json:"attribute_keys"`
	ResourceKeys  []string `json:"resource_keys"`
	Coverage
}

// ListKeys returns the attribute keys of the matching records. Limit, Cursor and Order are ignored.
func (c *Client) ListKeys(ctx context.Context, request QueryRequest) (*KeysResponse, error) {
	return requestJSON[KeysResponse](ctx, c, http.MethodPost, "/api/v1/keys", request)
}

// Query returns one page of matching records.
func (c *Client) Query(ctx context.Context, request QueryRequest) (*QueryResponse, error) {
	return requestJSON[QueryResponse](ctx, c, http.MethodPost, "/api/v1/query", request)
}

// Count returns the number of matching records.
func (c *Client) Count(ctx context.Context, request CountRequest) (*CountResponse, error) {
	return requestJSON[CountResponse](ctx, c, http.MethodPost, "/api/v1/count", request)
}

// GetTrace returns the spans of the trace with the hexadecimal traceID as OTLP
// JSON. A trace without spans is an *APIError with status 404.
func (c *Client) GetTrace(ctx context.Context, traceID string) (json.RawMessage, error) {
	return c.getTrace(ctx, url.PathEscape(traceID))
}

// GetPartialTrace is GetTrace without the spans that cannot be read. The answer also has the members of Coverage.
func (c *Client) GetPartialTrace(ctx context.Context, traceID string) (json.RawMessage, error) {
	return c.getTrace(ctx, url.PathEscape(traceID)+"?allow_partial=true")
}

func (c *Client) getTrace(ctx context.Context, relativeURL string) (response json.RawMessage, err error) {
	err = c.DoJSON(ctx, http.MethodGet, "/api/v1/traces/"+relativeURL, nil, &response)
	return response, err
}

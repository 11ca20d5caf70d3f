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

// QueryRequest is the body of POST /api/v1/query.
type QueryRequest struct {
	Selection
	// Limit is the size of a page, at most 10,000. The default is 100.
	Limit int `json:"limit,omitempty"`
	// Cursor is the NextCursor of the previous page.
	Cursor string `json:"cursor,omitempty"`
	// AllowPartial answers without the partitions that cannot be read.
	AllowPartial bool `json:"allow_partial,omitempty"`
}

// Coverage tells whether an answer lacks partitions.
type Coverage struct {
	Partial           bool     `json:"partial"`
	MissingPartitions []uint32 `json:"missing_partitions,omitempty"`
	// MissingShards names unreadable shards. Each has records of every partition.
	MissingShards []string `json:"missing_shards,omitempty"`
}

// QueryResponse is one page of records, newest first.
type QueryResponse struct {
	// Records holds one flat JSON object for each record.
	Records []json.RawMessage `json:"records"`
	// NextCursor is nil on the last page.
	NextCursor *string `json:"next_cursor"`
	Coverage
}

// CountRequest is the body of POST /api/v1/count. Limit and Cursor are ignored.
type CountRequest struct {
	QueryRequest
	GroupBy []string `json:"group_by,omitempty"`
	// Step is the width of a time bucket, such as "1m".
	Step string `json:"step,omitempty"`
}

// CountGroup is the count of one combination of values and one time bucket.
type CountGroup struct {
	// Keys maps each key of GroupBy to its value, or to nil if the records lack it.
	Keys map[string]any `json:"keys"`
	// Time is the start of the bucket, or nil without Step.
	Time  *time.Time `json:"time"`
	Count uint64     `json:"count"`
}

// CountResponse is the answer to a CountRequest.
type CountResponse struct {
	Count uint64 `json:"count"`
	// Groups is sorted by time, then by descending count.
	Groups []CountGroup `json:"groups"`
	Coverage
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
	var response json.RawMessage
	err := c.DoJSON(ctx, http.MethodGet, "/api/v1/traces/"+url.PathEscape(traceID), nil, &response)
	return response, err
}

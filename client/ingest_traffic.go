package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

const ingestPath = "/api/v1/ingest"

// RecordRates is records a second, by what became of them.
type RecordRates struct {
	Stored float64 `json:"stored"`
	// Duplicate records are those of retries of stored batches.
	Duplicate float64 `json:"duplicate"`
	Erased    float64 `json:"erased"`
	// Dropped records are those of a ServiceDrop.
	Dropped float64 `json:"dropped"`
	// Malformed records are counted only by token.
	Malformed float64 `json:"malformed"`
}

// RequestRates is requests a second, by their response.
type RequestRates struct {
	Accepted float64 `json:"accepted"`
	// Limited requests got 503 because of a TokenLimit, and Unavailable ones for any other cause.
	Limited     float64 `json:"limited"`
	Unavailable float64 `json:"unavailable"`
	// Invalid requests got 400, 409, 413 or 415.
	Invalid float64 `json:"invalid"`
}

// ServiceTraffic is the records of one service.name.
type ServiceTraffic struct {
	// Digest is the label service_digest of the metrics. It is all zeros for the records without a name.
	Digest string `json:"digest,omitempty"`
	// Name is empty if it is longer than 256 bytes or may hold an erased subject.
	Name             string      `json:"name"`
	RecordsPerSecond RecordRates `json:"records_per_second"`
}

// TokenTraffic is the requests of the tokens with one name.
type TokenTraffic struct {
	// Digest is the label token_digest of the metrics.
	Digest            string       `json:"digest,omitempty"`
	Name              string       `json:"name"`
	RecordsPerSecond  RecordRates  `json:"records_per_second"`
	RequestsPerSecond RequestRates `json:"requests_per_second"`
	// BytesPerSecond is the decompressed size of the accepted requests.
	BytesPerSecond float64 `json:"bytes_per_second"`
}

// IngestTraffic is the ingest of the whole cluster in the last 5 to 10 seconds, the heaviest senders first.
type IngestTraffic struct {
	Services []ServiceTraffic `json:"services"`
	Tokens   []TokenTraffic   `json:"tokens"`
	// OtherServices and OtherTokens are the sums of those that are not listed.
	OtherServices ServiceTraffic `json:"other_services"`
	OtherTokens   TokenTraffic   `json:"other_tokens"`
	// MissingNodeCount nodes are down or have not responded. The rates lack theirs.
	MissingNodeCount int `json:"missing_node_count"`
}

// TokenLimitRequest is the body of POST /api/v1/ingest/token-limits.
type TokenLimitRequest struct {
	Name             string `json:"name"`
	RecordsPerSecond uint64 `json:"records_per_second"`
}

// TokenLimit bounds the records that the whole cluster accepts under the tokens with Name.
type TokenLimit struct {
	Digest           string    `json:"digest"`
	Name             string    `json:"name"`
	RecordsPerSecond uint64    `json:"records_per_second"`
	SetBy            string    `json:"set_by"`
	SetAt            time.Time `json:"set_at"`
}

// ServiceDropRequest is the body of POST /api/v1/ingest/service-drops. It has one of its members.
type ServiceDropRequest struct {
	Name   string `json:"name,omitempty"`
	Digest string `json:"digest,omitempty"`
}

// ServiceDrop makes the cluster drop the arriving records of one service.
type ServiceDrop struct {
	Digest string `json:"digest"`
	// Name is never stored. It is empty if no running node knows it, or if it may hold an erased subject.
	Name  string    `json:"name"`
	SetBy string    `json:"set_by"`
	SetAt time.Time `json:"set_at"`
}

// IngestRules holds all limits and drops, oldest first.
type IngestRules struct {
	TokenLimits  []TokenLimit  `json:"token_limits"`
	ServiceDrops []ServiceDrop `json:"service_drops"`
}

// GetIngestTraffic returns the rates of the limit heaviest services and tokens.
func (c *Client) GetIngestTraffic(ctx context.Context, limit int) (*IngestTraffic, error) {
	return requestJSON[IngestTraffic](ctx, c, http.MethodGet, ingestPath+"/traffic?limit="+strconv.Itoa(limit), nil)
}

// GetIngestRules returns the current limits and drops.
func (c *Client) GetIngestRules(ctx context.Context) (*IngestRules, error) {
	return requestJSON[IngestRules](ctx, c, http.MethodGet, ingestPath+"/rules", nil)
}

// LimitToken sets or replaces the limit of a token name. Like the next three methods, it is idempotent and returns all rules.
func (c *Client) LimitToken(ctx context.Context, request TokenLimitRequest) (*IngestRules, error) {
	return requestJSON[IngestRules](ctx, c, http.MethodPost, ingestPath+"/token-limits", request)
}

// LiftTokenLimit removes the TokenLimit with digest.
func (c *Client) LiftTokenLimit(ctx context.Context, digest string) (*IngestRules, error) {
	return requestJSON[IngestRules](ctx, c, http.MethodDelete, ingestPath+"/token-limits/"+url.PathEscape(digest), nil)
}

// DropService makes the cluster drop the records of a service that arrive from now on. Their senders do not retry them.
func (c *Client) DropService(ctx context.Context, request ServiceDropRequest) (*IngestRules, error) {
	return requestJSON[IngestRules](ctx, c, http.MethodPost, ingestPath+"/service-drops", request)
}

// LiftServiceDrop removes the ServiceDrop with digest.
func (c *Client) LiftServiceDrop(ctx context.Context, digest string) (*IngestRules, error) {
	return requestJSON[IngestRules](ctx, c, http.MethodDelete, ingestPath+"/service-drops/"+url.PathEscape(digest), nil)
}

package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// The formats of an export.
const (
	FormatParquet = "parquet"
	// FormatOTLPJSON is one OTLP JSON request on each line.
	FormatOTLPJSON = "otlp_json"
)

// GetFileSuffix returns the end of the name of a part file in format.
func GetFileSuffix(format string) string {
	if format == FormatOTLPJSON {
		return ".jsonl"
	}
	return ".parquet"
}

// The states of an export. A ready export is running again while the parts of
// a withdrawn revision are replaced.
const (
	ExportRunning = "running"
	ExportReady   = "ready"
	ExportFailed  = "failed"
	ExportExpired = "expired"
)

// ExportRequest is the body of POST /api/v1/exports.
type ExportRequest struct {
	Selection
	// Format defaults to FormatParquet.
	Format string `json:"format,omitempty"`
	// RowsPerSecond limits the rate at which the export is written, unless it is 0.
	RowsPerSecond int `json:"rows_per_second,omitempty"`
	// RowsPerPart is the intended size of a part. The default is 125,000.
	RowsPerPart int `json:"rows_per_part,omitempty"`
}

// Export is the status of an export.
type Export struct {
	ID    string `json:"id"`
	State string `json:"state"`
	// Reason says why the export is failed or expired, or what a running one waits for.
	Reason string `json:"reason,omitempty"`
	Signal string `json:"signal"`
	Format string `json:"format"`
	// Start and End are those of the request.
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end,omitzero"`
	// CreatedBy is the name of the token that created the export.
	CreatedBy string `json:"created_by,omitempty"`
	// IsDeleted is set if a request has expired the export before the end of its lifetime.
	IsDeleted bool `json:"is_deleted,omitempty"`
	// Node is the name of the node that holds the files.
	Node      string    `json:"node"`
	CreatedAt time.Time `json:"created_at"`
	ExpiresAt time.Time `json:"expires_at"`
	// Revision starts at 1. While State is running it is the one being made.
	Revision               int `json:"revision"`
	WithdrawnRevisionCount int `json:"withdrawn_revision_count"`
	// RowCount is the number of rows written so far, of about EstimatedRowCount.
	RowCount          int64 `json:"row_count"`
	EstimatedRowCount int64 `json:"estimated_row_count,omitempty"`
	SizeBytes         int64 `json:"size_bytes"`
	// Parts is empty unless State is ready.
	Parts []ExportPart `json:"parts"`
	// WithdrawnDownloads only grows, and remains after the export has ended.
	WithdrawnDownloads []WithdrawnDownload `json:"withdrawn_downloads,omitempty"`
	// UncheckedDownloads has the other downloaded parts, without WithdrawnAt, once the export has ended.
	// No erasure withdraws them any more, so each may hold a person whose receipt names the export.
	UncheckedDownloads []WithdrawnDownload `json:"unchecked_downloads,omitempty"`
}

// WithdrawnDownload is a part that an erasure withdrew after a download of it had started.
type WithdrawnDownload struct {
	FileName string `json:"file_name"`
	// Callers has the names of the tokens that downloaded the part.
	Callers     []string  `json:"callers"`
	WithdrawnAt time.Time `json:"withdrawn_at,omitzero"`
}

// ExportPart is one file of an export.
type ExportPart struct {
	// URL is a path on any node. Its content never changes.
	URL       string `json:"url"`
	RowCount  int64  `json:"row_count"`
	SizeBytes int64  `json:"size_bytes"`
	SHA256    string `json:"sha256"`
}

// ExportList is one page of exports, newest first and without their parts.
type ExportList struct {
	Exports    []Export `json:"exports"`
	NextCursor *string  `json:"next_cursor"`
}

const exportsPath = "/api/v1/exports"

// CreateExport starts an export of the records that are acknowledged so far.
func (c *Client) CreateExport(ctx context.Context, request ExportRequest) (*Export, error) {
	return requestJSON[Export](ctx, c, http.MethodPost, exportsPath, request)
}

// GetExport returns the status of export id.
func (c *Client) GetExport(ctx context.Context, id string) (*Export, error) {
	return requestJSON[Export](ctx, c, http.MethodGet, exportsPath+"/"+url.PathEscape(id), nil)
}

// DeleteExport destroys export id.
func (c *Client) DeleteExport(ctx context.Context, id string) (*Export, error) {
	return requestJSON[Export](ctx, c, http.MethodDelete, exportsPath+"/"+url.PathEscape(id), nil)
}

// ListExports returns the page that follows cursor, or the first if cursor is empty.
func (c *Client) ListExports(ctx context.Context, cursor string) (*ExportList, error) {
	return requestJSON[ExportList](ctx, c, http.MethodGet, exportsPath+"?cursor="+url.QueryEscape(cursor), nil)
}

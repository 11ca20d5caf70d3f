package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

// SubjectErasures is the result of LookUpSubjects for one subject.
type SubjectErasures struct {
	// IsErased can be set without Erasures, if the ledger was lost and its tombstones were not.
	IsErased bool `json:"is_erased"`
	// Erasures holds the oldest 100, oldest first.
	Erasures []Erasure `json:"erasures"`
}

// LookUpSubjects returns the erasures that cover each of up to 1,000 subjects, in order.
func (c *Client) LookUpSubjects(ctx context.Context, subjects []Subject) ([]SubjectErasures, error) {
	var response struct {
		Results []SubjectErasures `json:"results"`
	}
	if err := c.DoJSON(ctx, http.MethodPost, erasuresPath+"/lookup", map[string]any{"subjects": subjects}, &response); err != nil {
		return nil, err
	}
	if len(response.Results) != len(subjects) {
		return nil, fmt.Errorf("the server returned %d results for %d subjects", len(response.Results), len(subjects))
	}
	return response.Results, nil
}

// ErasureSummary holds the totals of the erasures that an ErasureFilter selects.
type ErasureSummary struct {
	ErasureCount   int `json:"erasure_count"`
	CompletedCount int `json:"completed_count"`
	// WithoutRecordsCount counts the completed erasures that have removed no record.
	WithoutRecordsCount            int    `json:"without_records_count"`
	RemovedRecordCount             uint64 `json:"removed_record_count"`
	RemovedRecordCountIsLowerBound bool   `json:"removed_record_count_is_lower_bound"`
	// These are the times from the request to the completion.
	MedianCompletionSeconds float64 `json:"median_completion_seconds"`
	MaxCompletionSeconds    float64 `json:"max_completion_seconds"`
	// OldestBlockedAt is the request time of the oldest erasure that is not completed.
	OldestBlockedAt time.Time `json:"oldest_blocked_at,omitzero"`
}

// SummarizeErasures returns the totals of filter, whose Cursor and Limit have no effect.
func (c *Client) SummarizeErasures(ctx context.Context, filter ErasureFilter) (*ErasureSummary, error) {
	return requestJSON[ErasureSummary](ctx, c, http.MethodGet, erasuresPath+"/summary?"+filter.encode(), nil)
}

// EndMarkerHeader is set on a download of receipts that ends with an empty line if it is complete.
const EndMarkerHeader = "Tombline-End-Marker"

// DownloadReceipts writes the SignedReceipt of each completed erasure of filter to output, one on each
// line, newest first. Cursor and Limit have no effect. After an error, output is incomplete.
func (c *Client) DownloadReceipts(ctx context.Context, filter ErasureFilter, output io.Writer) error {
	request, err := c.NewRequest(ctx, http.MethodGet, "/api/v1/receipts?end_marker=true&"+filter.encode(), nil)
	if err != nil {
		return err
	}
	response, err := c.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.Header.Get(EndMarkerHeader) == "" {
		_, err = io.Copy(output, response.Body)
		return err
	}
	reader, writer := bufio.NewReader(response.Body), bufio.NewWriter(output)
	for {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("the download of the receipts has no end marker: %w", io.ErrUnexpectedEOF)
		} else if err != nil {
			return err
		} else if len(line) == 1 {
			return writer.Flush()
		}
		if _, err := writer.Write(line); err != nil {
			return err
		}
	}
}

// ErasureDrops counts the records that arrived after an erasure and matched it.
type ErasureDrops struct {
	DroppedRecordCount uint64 `json:"dropped_record_count"`
	// Services divides that count, largest first.
	Services []ServiceDrops `json:"services"`
	// EarlierErasures has the IDs of those that had erased one of its subjects before. They count its drops.
	EarlierErasures []string `json:"earlier_erasures,omitempty"`
}

// ServiceDrops counts the dropped records of one service.
type ServiceDrops struct {
	// ServiceName is empty for the services without a name, or whose name is unknown or may hold an erased subject.
	ServiceName        string    `json:"service_name"`
	DroppedRecordCount uint64    `json:"dropped_record_count"`
	LastDroppedAt      time.Time `json:"last_dropped_at,omitzero"`
}

// GetDrops returns the later arrivals that the erasure with id has dropped, or that all erasures have if id is empty.
func (c *Client) GetDrops(ctx context.Context, id string) (*ErasureDrops, error) {
	path := erasuresPath + "/drops"
	if id != "" {
		path = erasuresPath + "/" + url.PathEscape(id) + "/drops"
	}
	return requestJSON[ErasureDrops](ctx, c, http.MethodGet, path, nil)
}

// GetDroppedRecordCount returns the total of GetDrops.
func (c *Client) GetDroppedRecordCount(ctx context.Context, id string) (uint64, error) {
	drops, err := c.GetDrops(ctx, id)
	if err != nil {
		return 0, err
	}
	return drops.DroppedRecordCount, nil
}

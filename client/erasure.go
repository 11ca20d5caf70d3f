package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/subject"
)

// The states of an erasure. A state never goes back.
const (
	ErasureBlocked   = "blocked"
	ErasureCompleted = "completed"
)

// MaxErasureBatchSize is the most requests that FileErasures accepts.
const MaxErasureBatchSize = 10_000

const (
	erasuresPath        = "/api/v1/erasures"
	rulesPath           = "/api/v1/rules"
	erasurePollInterval = 250 * time.Millisecond
)

// Subject names a person. Key is a subject key or an alias.
type Subject struct {
	Key   string `json:"key"`
	Value string `json:"value"`
}

// ErasureRequest asks for the erasure of every record that names one of Subjects.
type ErasureRequest struct {
	Subjects []Subject `json:"subjects"`
	// Reference is a case number. It is stored permanently, without the values of
	// Subjects, and must not name the person otherwise.
	Reference string `json:"reference,omitempty"`
	// AllowNewKey makes each unknown key a subject key, permanently. It needs the scope admin.
	// It is off because a mistyped key would rescan all stored data and erase nobody
	// (journal/decisions/filing-checks.md). Set it for the first erasure under a real identifier key.
	AllowNewKey bool `json:"allow_new_key,omitempty"`
	// Literal accepts a value that looks like a placeholder, such as "null", or like a list, or that does not fit its value pattern.
	// It is off because such a value usually names everybody or nobody, and a tombstone is
	// permanent (journal/decisions/filing-checks.md). Set it for a real identifier of such a form.
	Literal bool `json:"literal,omitempty"`
	// IdempotencyKey makes a repeated request return the erasure of the first one.
	IdempotencyKey string `json:"idempotency_key,omitempty"`
}

// Erasure is the status of an erasure.
type Erasure struct {
	ID          string     `json:"id"`
	Sequence    uint64     `json:"sequence"`
	Reference   string     `json:"reference"`
	State       string     `json:"state"`
	RequestedAt time.Time  `json:"requested_at"`
	CompletedAt *time.Time `json:"completed_at"`
	RemovedRecords
	// Reason describes the first blocker. It is empty once the erasure is completed.
	Reason        string `json:"reason"`
	NeedsOperator bool   `json:"needs_operator"`
	// Blockers holds the most urgent of the BlockerCount consumers that have not acknowledged.
	Blockers     []Blocker `json:"blockers"`
	BlockerCount int       `json:"blocker_count"`
	// Progress has an entry for each kind of consumer while the erasure is blocked.
	// It is nil in an answer with several statuses.
	Progress map[string]ConsumerProgress `json:"progress,omitempty"`
}

// RemovedRecords counts the stored records, matching and linked, that an erasure had removed at its completion.
type RemovedRecords struct {
	// RemovedRecordCount is nil until the completion, and if the number is unknown. A count of 0 is always exact.
	RemovedRecordCount             *uint64 `json:"removed_record_count,omitempty"`
	RemovedRecordCountIsLowerBound bool    `json:"removed_record_count_is_lower_bound,omitempty"`
	// KeptSharedTraceCount counts the traces that named a subject, and kept records because they name more than 8 people.
	KeptSharedTraceCount uint64 `json:"kept_shared_trace_count,omitempty"`
}

// ConsumerProgress counts the consumers of one kind.
type ConsumerProgress struct {
	AcknowledgedCount int `json:"acknowledged_count"`
	ConsumerCount     int `json:"consumer_count"`
}

// Blocker is a consumer that has not acknowledged an erasure.
type Blocker struct {
	Consumer string `json:"consumer"`
	Node     string `json:"node"`
	NodeID   string `json:"node_id"`
	// Partition is nil for the consumers reader and export.
	Partition *uint32 `json:"partition"`
	Cause     string  `json:"cause"`
	// Since is the time from which the consumer has made no progress.
	Since  time.Time `json:"since"`
	Action string    `json:"action"`
	// Backfill is nil unless the consumer waits for the scan of its node under new matching rules.
	Backfill *BackfillProgress `json:"backfill,omitempty"`
}

// BackfillProgress covers all segments of one node. ScannedBytes starts at 0 when the node restarts.
type BackfillProgress struct {
	ScannedBytes   int64 `json:"scanned_bytes"`
	RemainingBytes int64 `json:"remaining_bytes"`
	// EstimatedRemainingSeconds assumes the mean rate so far. It is 0 before the first progress, and after a minute without any.
	EstimatedRemainingSeconds int64 `json:"estimated_remaining_seconds,omitempty"`
}

// ErasureResult is the answer to one request of a batch: Erasure or Error is set.
type ErasureResult struct {
	*Erasure
	// Replayed is set if an earlier request with the same idempotency key filed the erasure.
	Replayed bool      `json:"replayed,omitempty"`
	Error    *APIError `json:"error,omitempty"`
}

// ErasureFilter selects a page of erasures. Zero fields select everything.
type ErasureFilter struct {
	State string
	// Reference selects the erasures with exactly that one or, if there is none, with it in another letter case.
	Reference string
	// Search selects the references that contain it, whatever the letter case and the punctuation.
	Search string
	// Start is inclusive and End exclusive. They bound the time of the request.
	Start, End time.Time
	Cursor     string
	Limit      int
}

func (f ErasureFilter) encode() string {
	parameters := url.Values{"state": {f.State}, "reference": {f.Reference}, "search": {f.Search}, "cursor": {f.Cursor}}
	if f.Limit != 0 {
		parameters.Set("limit", strconv.Itoa(f.Limit))
	}
	for name, bound := range map[string]time.Time{"start": f.Start, "end": f.End} {
		if !bound.IsZero() {
			parameters.Set(name, bound.UTC().Format(time.RFC3339Nano))
		}
	}
	return parameters.Encode()
}

// ErasurePage is a page of erasures, newest first. NextCursor is nil on the last page.
type ErasurePage struct {
	Erasures   []Erasure `json:"erasures"`
	NextCursor *string   `json:"next_cursor"`
}

// The parts of the matching rules.
type (
	// Rules lists the subject keys with their aliases, and the text markers.
	Rules = subject.Rules
	// KeyRule is a subject key with its aliases.
	KeyRule = subject.KeyRule
	// Marker is a shape in free text that holds a subject's value.
	Marker = subject.Marker
)

// RuleSet is one version of the matching rules.
type RuleSet struct {
	Rules
	// Version is the ledger sequence of the newest rule change, or 0.
	Version uint64 `json:"version"`
	// BackfilledVersion is the newest version that all stored data is scrubbed under.
	BackfilledVersion uint64 `json:"backfilled_version"`
}

// FileErasure files request. No query that starts after it has returned sees a matching record.
func (c *Client) FileErasure(ctx context.Context, request ErasureRequest) (*Erasure, error) {
	return requestJSON[Erasure](ctx, c, http.MethodPost, erasuresPath, request)
}

// FileErasures files up to MaxErasureBatchSize requests and returns one result for each, in order.
func (c *Client) FileErasures(ctx context.Context, requests []ErasureRequest, options ...RequestOption) ([]ErasureResult, error) {
	var response struct {
		Results []ErasureResult `json:"results"`
	}
	if err := c.DoJSON(ctx, http.MethodPost, erasuresPath+"/batch", map[string]any{"requests": requests}, &response, options...); err != nil {
		return nil, err
	}
	if len(response.Results) != len(requests) {
		return nil, fmt.Errorf("the server returned %d results for %d requests", len(response.Results), len(requests))
	}
	return response.Results, nil
}

// GetErasure returns the status of the erasure with id.
func (c *Client) GetErasure(ctx context.Context, id string) (*Erasure, error) {
	return requestJSON[Erasure](ctx, c, http.MethodGet, erasuresPath+"/"+url.PathEscape(id), nil)
}

// WaitForErasure polls until the erasure with id is completed, through transient
// errors. If ctx ends first, it returns the last status, if any, with the error.
func (c *Client) WaitForErasure(ctx context.Context, id string) (*Erasure, error) {
	return c.WatchErasure(ctx, id, func(*Erasure) {})
}

// WatchErasure is WaitForErasure that passes each blocked status to onBlocked.
func (c *Client) WatchErasure(ctx context.Context, id string, onBlocked func(*Erasure)) (*Erasure, error) {
	var last *Erasure
	for {
		erasure, err := c.GetErasure(ctx, id)
		if err == nil {
			if last = erasure; erasure.State == ErasureCompleted {
				return erasure, nil
			}
			onBlocked(erasure)
		} else if !IsTransient(err) {
			return last, err
		}
		if err := platform.Sleep(ctx, erasurePollInterval); err != nil {
			return last, fmt.Errorf("wait for erasure %s: %w", id, err)
		}
	}
}

// ListErasures returns one page. It can be short, or empty, although NextCursor is set.
func (c *Client) ListErasures(ctx context.Context, filter ErasureFilter) (*ErasurePage, error) {
	return requestJSON[ErasurePage](ctx, c, http.MethodGet, erasuresPath+"?"+filter.encode(), nil)
}

// GetRules returns the current matching rules.
func (c *Client) GetRules(ctx context.Context) (*RuleSet, error) {
	return requestJSON[RuleSet](ctx, c, http.MethodGet, rulesPath, nil)
}

// AddRules permanently adds the keys, aliases and markers of addition that are new.
func (c *Client) AddRules(ctx context.Context, addition Rules) (*RuleSet, error) {
	return requestJSON[RuleSet](ctx, c, http.MethodPost, rulesPath, addition)
}

// requestJSON is DoJSON into a new Output.
func requestJSON[Output any](ctx context.Context, c *Client, method, path string, input any) (*Output, error) {
	output := new(Output)
	if err := c.DoJSON(ctx, method, path, input, output); err != nil {
		return nil, err
	}
	return output, nil
}

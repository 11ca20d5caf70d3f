package audit

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
)

const (
	callTimeout = 5 * time.Second
	maxLimit    = 1000
)

// Client reaches the log from any node.
type Client struct {
	control *control.Client
}

// NewClient returns a Client that calls the controllers through client.
func NewClient(client *control.Client) *Client { return &Client{control: client} }

// Record commits event. Call it before the action, and refuse the action if it
// fails. A change of the control leader can record an event twice.
func (c *Client) Record(ctx context.Context, event Event) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := control.Call(ctx, c.control, recordMethod, &event); err != nil {
		return fmt.Errorf("record %s in the audit log: %w", event.Action, err)
	}
	return nil
}

// Register adds GET /api/v1/audit to mux.
func (c *Client) Register(mux *api.Mux) {
	mux.Handle("GET /api/v1/audit", api.ScopeAdmin, c.serveList, "action", "target", "cursor", "limit")
}

func (c *Client) serveList(w http.ResponseWriter, r *http.Request) (err error) {
	query := r.URL.Query()
	request := &listRequest{Before: math.MaxUint64, Action: Action(query.Get("action")), Target: query.Get("target")}
	if text := query.Get("cursor"); text != "" {
		if request.Before, err = strconv.ParseUint(text, 10, 64); err != nil {
			return status.Errorf(status.InvalidArgument, "cursor must be the next_cursor of an earlier answer")
		}
	}
	if request.Limit, err = api.ParseLimit(query, maxLimit); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), callTimeout)
	defer cancel()
	page, err := control.Call(ctx, c.control, listMethod, request)
	if err != nil {
		return err
	}
	var nextCursor *string
	if page.Next != 0 {
		nextCursor = new(strconv.FormatUint(page.Next, 10))
	}
	return api.WriteJSON(w, http.StatusOK, map[string]any{"events": page.Events, "next_cursor": nextCursor})
}

package erasureapi

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// serviceListTimeout bounds the delay of a drop count for the names of its services.
const serviceListTimeout = 2 * time.Second

func parseFilter(r *http.Request) (filter client.ErasureFilter, err error) {
	parameters := r.URL.Query()
	filter = client.ErasureFilter{State: parameters.Get("state"), Reference: parameters.Get("reference"), Search: parameters.Get("search"), Cursor: parameters.Get("cursor")}
	if text := parameters.Get("limit"); text != "" {
		if filter.Limit, err = strconv.Atoi(text); err != nil || filter.Limit < 1 {
			return filter, status.Errorf(status.InvalidArgument, "limit must be a positive integer")
		}
	}
	for name, bound := range map[string]*time.Time{"start": &filter.Start, "end": &filter.End} {
		if text := parameters.Get(name); text != "" {
			if *bound, err = time.Parse(time.RFC3339, text); err != nil {
				return filter, status.Errorf(status.InvalidArgument, "%s must be an RFC 3339 time, such as 2027-01-01T00:00:00Z", name)
			}
		}
	}
	return filter, nil
}

func serveByFilter[Response any](get func(context.Context, client.ErasureFilter) (Response, error)) api.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		filter, err := parseFilter(r)
		if err != nil {
			return err
		}
		response, err := get(r.Context(), filter)
		if err != nil {
			return err
		}
		return api.WriteJSON(w, http.StatusOK, response)
	}
}

// streamReceipts writes one receipt on each line. After the first, an error aborts the connection.
// In HTTP/1.0, which proxies use, only the empty line that end_marker adds tells that from the end.
func (h *handlers) streamReceipts(w http.ResponseWriter, r *http.Request) error {
	filter, err := parseFilter(r)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/jsonl")
	hasEndMarker, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get("end_marker"), "false"))
	if err != nil {
		return status.Errorf(status.InvalidArgument, "end_marker must be true or false")
	} else if hasEndMarker {
		w.Header().Set(client.EndMarkerHeader, "true")
	}
	encoder := json.NewEncoder(w)
	err = h.ledger.ForEachReceipt(r.Context(), filter, func(receipt *client.SignedReceipt) error { return encoder.Encode(receipt) })
	if err == nil && hasEndMarker {
		_, err = w.Write([]byte("\n"))
	}
	return err
}

func (h *handlers) lookUpSubjects(w http.ResponseWriter, r *http.Request) error {
	var body struct {
		Subjects subjectList `json:"subjects"`
	}
	if err := api.DecodeJSON(w, r, maxRequestBytes, &body); err != nil {
		return err
	}
	subjects, err := body.Subjects.convert()
	if err != nil {
		return err
	}
	if err := h.mux.CheckLedger(); err != nil {
		return err
	}
	results, err := h.ledger.LookUpSubjects(r.Context(), subjects)
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, map[string]any{"results": results})
}

// NewServiceLister returns a lister that reads the count indexes through engine.
func NewServiceLister(engine *execute.Engine) erasure.ServiceLister {
	return func(ctx context.Context, view *tombstone.View) (names []string) {
		ctx, cancel := context.WithTimeout(ctx, serviceListTimeout)
		defer cancel()
		for _, signal := range record.Signals {
			request := query.CountRequest{Query: query.Query{Signal: signal, AllowPartial: true}, GroupBy: []expression.Key{{Name: "service.name", Scope: expression.ScopeResource}}}
			// After an error the services stay without a name.
			if result, err := engine.Count(ctx, view, request); err == nil {
				for _, group := range result.Groups {
					names = append(names, group.Values[0].Text)
				}
			}
		}
		return names
	}
}

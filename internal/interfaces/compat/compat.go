// Package compat holds what the Jaeger, Prometheus and Loki APIs share: the
// masked reader of one response, request parameters and label matchers.
//
// Invariants:
//   - A handler reaches records only through its Request, so every answer is
//     registered with the reader consumer and masked by one tombstone view (I9).
//   - Nothing that was read outlives the response.
//   - No error message holds the value of a parameter (I10).
package compat

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/reader"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/erasure/ledgersync"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// maxFormBytes bounds a request body.
	maxFormBytes = 256 << 10
	// ListingWindow is how far a listing without a start time reaches back from the newest record.
	ListingWindow = 24 * time.Hour
)

// Backend is what the compatible APIs read from.
type Backend struct {
	Engine  *execute.Engine
	Readers *reader.Registry
	Now     func() time.Time
	// ReadsOnlyMetrics lets requests ignore read barriers.
	ReadsOnlyMetrics bool
	// ParameterNames lists the parameters of the API. A request with a misspelling of one is refused.
	ParameterNames []string
}

// Request is one request whose response is registered with the reader consumer.
type Request struct {
	HTTP *http.Request
	// Form holds the parameters of the URL and of a form body.
	Form   url.Values
	Engine *execute.Engine
	// View masks everything that the response holds.
	View *tombstone.View
	// Memory holds its charges until the answer is sent.
	Memory *execute.ResponseMemory
	// Now is when the request arrived.
	Now time.Time
}

// Encoder is an answer that is sent in pieces, because its JSON can be much larger than its memory.
type Encoder func(*api.JSONStream)

// AddData adds data, which is an Encoder or a value to encode.
func AddData(s *api.JSONStream, data any) {
	if encode, isEncoder := data.(Encoder); isEncoder {
		encode(s)
	} else {
		s.AddValue(data)
	}
}

// Handler returns an Encoder, or another value to send as JSON.
type Handler = func(context.Context, *Request) (any, error)

// Handle registers handler for pattern with the query scope. formatError returns
// the HTTP status and the JSON value that report an error.
func (b Backend) Handle(mux *api.Mux, pattern string, formatError func(*status.Error) (int, any), handler Handler) {
	writeError := func(w http.ResponseWriter, _ *http.Request, err error) {
		converted := api.ConvertError(err)
		api.SetErrorHeaders(w.Header(), converted.Code)
		httpStatus, body := formatError(converted)
		_ = api.WriteJSON(w, httpStatus, body) // A failed write means that the client is gone.
	}
	mux.HandleWithErrorWriter(pattern, api.ScopeQuery, writeError, func(w http.ResponseWriter, r *http.Request) error {
		if err := api.ParseForm(w, r, maxFormBytes); err != nil {
			return err
		}
		if err := checkSpelling(r.Form, b.ParameterNames); err != nil {
			return err
		}
		if b.ReadsOnlyMetrics {
			r = r.WithContext(ledgersync.WithBarrierWait(r.Context(), new(ledgersync.BarrierWait)))
		}
		response, err := b.Readers.Begin(r)
		if err != nil {
			return err
		}
		// One timeout covers all the engine calls of a request.
		errTimeout := status.Errorf(status.Unavailable, "the request exceeded its timeout of %s: narrow the time range or add filters", query.Timeout)
		ctx, cancel := context.WithTimeoutCause(execute.WithMemoryOwner(r.Context()), query.Timeout, errTimeout)
		defer cancel()
		memory := b.Engine.NewResponseMemory(ctx)
		defer memory.Release()
		body, err := handler(ctx, &Request{HTTP: r, Form: r.Form, Engine: b.Engine, View: response.View(), Memory: memory, Now: b.Now()})
		if err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return err
		}
		return api.WriteJSONStream(w, func(s *api.JSONStream) { AddData(s, body) })
	})
}

// BoundListing gives selection, whose request has no start time, one that is
// ListingWindow before the newest record of its signal that is not in the future.
func (r *Request) BoundListing(ctx context.Context, selection *query.Query) error {
	past := query.Query{Signal: selection.Signal, EndTime: uint64(r.Now.UnixNano())}
	if selection.EndTime != 0 {
		past.EndTime = min(past.EndTime, selection.EndTime)
	}
	result, err := r.Engine.Search(ctx, r.View, query.SearchRequest{Query: past, Limit: 1})
	if err == nil && len(result.Rows) > 0 {
		selection.StartTime = max(result.Rows[0].Time, uint64(ListingWindow)) - uint64(ListingWindow)
	}
	return err
}

// ErrListingTooLarge is the error of a listing above the limits of a count.
var ErrListingTooLarge = status.Errorf(status.LimitExceeded, "the listing has more than %d values or %d bytes: narrow the time range or add a selector",
	expression.MaxGroupCount, expression.MaxResultBytes)

// ListGroups returns the distinct combinations of the values of keys in selection.
func (r *Request) ListGroups(ctx context.Context, selection query.Query, keys ...expression.Key) ([]expression.Group, error) {
	result, err := r.Engine.Count(ctx, r.View, query.CountRequest{Query: selection, GroupBy: keys})
	if status.Is(err, status.LimitExceeded) {
		return nil, ErrListingTooLarge
	} else if err != nil {
		return nil, err
	}
	return result.Groups, nil
}

// FormatValue returns the text that filters see of value.
func FormatValue(value record.Value) string {
	if value.Kind == record.StringValue {
		return string(value.Bytes())
	}
	return string(expression.AppendText(nil, value))
}

// NewSuccess returns the envelope of a successful answer of Prometheus and Loki. data may be an Encoder.
func NewSuccess(data any) Encoder { return NewAnnotatedSuccess(data, nil, nil) }

// NewAnnotatedSuccess is NewSuccess with the annotations of Prometheus.
func NewAnnotatedSuccess(data any, warnings, infos []string) Encoder {
	return func(s *api.JSONStream) {
		s.AddText(`{"status":"success","data":`)
		AddData(s, data)
		if len(warnings) > 0 {
			s.AddText(`,"warnings":`)
			s.AddValue(warnings)
		}
		if len(infos) > 0 {
			s.AddText(`,"infos":`)
			s.AddValue(infos)
		}
		s.AddText("}")
	}
}

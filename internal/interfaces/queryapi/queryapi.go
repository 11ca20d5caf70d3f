// Package queryapi serves /api/v1/query, /api/v1/count, /api/v1/keys and /api/v1/traces/{id}.
// Each answer is registered with the reader consumer and masked by its view.
package queryapi

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/reader"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// MaxRequestBytes bounds a request body that holds a client.Selection.
const MaxRequestBytes = 1 << 20

type handlers struct {
	engine  *execute.Engine
	readers *reader.Registry
}

// Register adds the routes to mux.
func Register(mux *api.Mux, engine *execute.Engine, readers *reader.Registry) {
	h := &handlers{engine: engine, readers: readers}
	mux.Handle("POST /api/v1/query", api.ScopeQuery, h.handleQuery)
	mux.Handle("POST /api/v1/count", api.ScopeQuery, h.handleCount)
	mux.Handle("POST /api/v1/keys", api.ScopeQuery, h.handleKeys)
	mux.Handle("GET /api/v1/traces/{trace_id}", api.ScopeQuery, h.handleTrace, "allow_partial")
}

// ConvertSelection converts a selection that api.DecodeJSON has decoded.
func ConvertSelection(selection client.Selection) (query.Query, error) {
	signal, ok := record.ParseSignal(selection.Signal)
	if !ok {
		return query.Query{}, status.Errorf(status.InvalidArgument, "signal must be traces, logs or metrics")
	}
	converted := query.Query{Signal: signal, StartTime: convertTime(selection.Start)}
	if end := selection.End; !end.IsZero() {
		if end.Before(selection.Start) {
			return query.Query{}, status.Errorf(status.InvalidArgument, "end is before start")
		}
		if converted.EndTime = convertTime(end); converted.EndTime == 0 {
			// No record precedes 1970, and an EndTime of 0 would be unbounded.
			converted.StartTime, converted.EndTime = 1, 1
		}
	}
	for index, filter := range selection.Filters {
		result := expression.Filter{Key: expression.Key{Name: filter.Key}, Operator: expression.Operator(filter.Op)}
		switch value := filter.Value.(type) {
		case string:
			result.Value = value
		case json.Number:
			result.Value, result.IsNumber = value.String(), true
		case bool:
			if result.Operator == expression.Exists && !value {
				result.Operator = expression.NotExists
			} else {
				result.Value = strconv.FormatBool(value)
			}
		default:
			if value != nil || (result.Operator != expression.Exists && result.Operator != expression.NotExists) {
				return query.Query{}, status.Errorf(status.InvalidArgument, "filters[%d]: value must be a string, a number or a Boolean", index)
			}
		}
		converted.Filters = append(converted.Filters, result)
	}
	return converted, nil
}

// convertTime returns instant in Unix nanoseconds, clamped to the range of uint64.
func convertTime(instant time.Time) uint64 {
	seconds := instant.Unix()
	switch {
	case seconds < 0:
		return 0
	case uint64(seconds) >= math.MaxUint64/uint64(time.Second):
		return math.MaxUint64
	}
	return uint64(seconds)*uint64(time.Second) + uint64(instant.Nanosecond())
}

func convertCoverage(coverage query.Coverage) client.Coverage {
	converted := client.Coverage{Partial: len(coverage.MissingPartitions) > 0}
	for _, partition := range coverage.MissingPartitions {
		converted.MissingPartitions = append(converted.MissingPartitions, uint32(partition))
	}
	for _, id := range coverage.MissingShards {
		converted.MissingShards = append(converted.MissingShards, id.String())
	}
	return converted
}

// decodeQuery decodes the body of r into body and converts request, which is body or a part of it.
func decodeQuery(w http.ResponseWriter, r *http.Request, body any, request *client.QueryRequest) (query.Query, error) {
	if err := api.DecodeJSON(w, r, MaxRequestBytes, body); err != nil {
		return query.Query{}, err
	}
	selected, err := ConvertSelection(request.Selection)
	if err != nil {
		return query.Query{}, err
	}
	selected.AllowPartial = request.AllowPartial
	selected.PartialTimeout, err = parseOptionalDuration("partial_timeout", request.PartialTimeout)
	return selected, err
}

// parseOptionalDuration returns 0 if text is empty.
func parseOptionalDuration(parameterName, text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if text != "" && (err != nil || duration <= 0) {
		return 0, status.Errorf(status.InvalidArgument, "%s must be a positive duration such as 10s or 1h", parameterName)
	}
	return duration, nil
}

func (h *handlers) handleQuery(w http.ResponseWriter, r *http.Request) error {
	var body client.QueryRequest
	selected, err := decodeQuery(w, r, &body, &body)
	if err != nil {
		return err
	}
	selected.IsEncodedByRow = true
	request := query.SearchRequest{Query: selected, Limit: cmp.Or(body.Limit, api.DefaultLimit)}
	request.OldestFirst, request.SlowestFirst = body.Order == client.OrderOldest, body.Order == client.OrderSlowest
	if !request.OldestFirst && !request.SlowestFirst && cmp.Or(body.Order, client.OrderNewest) != client.OrderNewest {
		return status.Errorf(status.InvalidArgument, "order must be newest, oldest or slowest")
	}
	if body.Cursor != "" {
		if request.From, err = query.ParseCursor(body.Cursor); err != nil {
			return err
		}
	}
	ctx, view, err := h.beginQuery(r, selected)
	if err != nil {
		return err
	}
	result, err := h.engine.Search(execute.WithMemoryOwner(ctx), view, request)
	if err != nil {
		return err
	}
	trailer := struct {
		NextCursor *string `json:"next_cursor"`
		client.Coverage
	}{Coverage: convertCoverage(result.Coverage)}
	if result.Next != nil {
		trailer.NextCursor = new(result.Next.String())
	}
	encodedTrailer, err := json.Marshal(trailer)
	if err != nil {
		return err
	}
	// The buffer holds one large record at a time.
	memory := h.engine.NewResponseMemory(r.Context())
	defer memory.Release()
	capacities := make([]int, len(result.Rows))
	for index := range result.Rows {
		if capacities[index], err = memory.ChargeJSON(result.Rows[index : index+1]); err != nil {
			return err
		}
	}
	return api.WriteJSONStream(w, func(s *api.JSONStream) {
		s.AddText(`{"records":[`)
		for index := range result.Rows {
			if index > 0 {
				s.AddText(",")
			}
			// The records are already JSON; encoding/json would parse each of them again.
			s.AddEncoded(func(dst []byte) []byte {
				return otlp.AppendFlatJSON(slices.Grow(dst, capacities[index]), &result.Rows[index])
			})
		}
		s.AddText("]," + string(encodedTrailer[1:]))
	})
}

func (h *handlers) handleCount(w http.ResponseWriter, r *http.Request) error {
	var body client.CountRequest
	selected, err := decodeQuery(w, r, &body, &body.QueryRequest)
	if err != nil {
		return err
	}
	request := query.CountRequest{Query: selected}
	for _, key := range body.GroupBy {
		request.GroupBy = append(request.GroupBy, expression.Key{Name: key})
	}
	if request.Step, err = parseOptionalDuration("step", body.Step); err != nil {
		return err
	}
	if body.Measure != "" {
		request.Measure = &expression.Key{Name: body.Measure}
	}
	ctx, view, err := h.beginQuery(r, selected)
	if err != nil {
		return err
	}
	result, err := h.engine.Count(ctx, view, request)
	if err != nil {
		return err
	}
	output, err := encodeCount(result, body.GroupBy, request.Step > 0)
	if err != nil {
		return err
	}
	return api.WriteEncodedJSON(w, http.StatusOK, output)
}

// encodeCount returns a client.CountResponse in JSON. With a map for each group,
// encoding/json would take as long as the count itself.
func encodeCount(result *query.CountResult, keys []string, hasTime bool) ([]byte, error) {
	encodedKeys := make([][]byte, len(keys))
	for index, key := range keys {
		if slices.Index(keys, key) == index {
			encodedKeys[index] = otlp.AppendStringJSON(nil, key)
		}
	}
	output := append(strconv.AppendUint([]byte(`{"count":`), result.Count, 10), `,"groups":[`...)
	for groupIndex, group := range result.Groups {
		if groupIndex > 0 {
			output = append(output, ',')
		}
		output = append(output, `{"keys":{`...)
		for index, value := range group.Values {
			if encodedKeys[index] == nil {
				continue // The key is repeated.
			}
			if index > 0 {
				output = append(output, ',')
			}
			output = append(append(output, encodedKeys[index]...), ':')
			switch value.Type {
			case expression.TypeString:
				output = otlp.AppendStringJSON(output, value.Text)
			case expression.TypeJSON:
				output = append(output, value.Text...)
			default:
				output = append(output, "null"...)
			}
		}
		if output = append(output, `},"time":`...); hasTime {
			output = time.Unix(int64(group.Time/1e9), int64(group.Time%1e9)).UTC().AppendFormat(output, `"`+time.RFC3339Nano+`"`)
		} else {
			output = append(output, "null"...)
		}
		if group.Statistics != nil {
			encoded, err := json.Marshal(convertStatistics(group.Statistics))
			if err != nil {
				return nil, err
			}
			output = append(append(output, `,"statistics":`...), encoded...)
		}
		output = append(strconv.AppendUint(append(output, `,"count":`...), group.Count, 10), '}')
	}
	trailer, err := json.Marshal(convertCoverage(result.Coverage))
	if err != nil {
		return nil, err
	}
	return append(append(output, "],"...), trailer[1:]...), nil
}

func convertStatistics(s *expression.Statistics) client.Statistics {
	converted := client.Statistics{
		Count: s.Count, Min: s.Min, Max: s.Max,
		P50: s.EstimatePercentile(50), P90: s.EstimatePercentile(90), P95: s.EstimatePercentile(95), P99: s.EstimatePercentile(99),
	}
	converted.MinInteger, converted.MaxInteger = s.GetIntegerBounds()
	if !math.IsInf(s.Sum, 0) && !math.IsNaN(s.Sum) {
		converted.Sum = &s.Sum
	}
	return converted
}

func (h *handlers) handleKeys(w http.ResponseWriter, r *http.Request) error {
	var body client.QueryRequest
	selected, err := decodeQuery(w, r, &body, &body)
	if err != nil {
		return err
	}
	ctx, view, err := h.beginQuery(r, selected)
	if err != nil {
		return err
	}
	result, err := h.engine.ListKeys(ctx, view, selected)
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, client.KeysResponse{
		AttributeKeys: append([]string{}, result.RecordKeys...), ResourceKeys: append([]string{}, result.ResourceKeys...), Coverage: convertCoverage(result.Coverage),
	})
}

func (h *handlers) handleTrace(w http.ResponseWriter, r *http.Request) error {
	traceID, ok := expression.ParseTraceID(r.PathValue("trace_id"))
	if !ok {
		return status.Errorf(status.InvalidArgument, "trace_id must be 32 hexadecimal digits")
	}
	allowPartial, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get("allow_partial"), "false"))
	if err != nil {
		return status.Errorf(status.InvalidArgument, "allow_partial must be true or false")
	}
	ctx, view, err := h.beginQuery(r, query.Query{Signal: record.Traces, AllowPartial: allowPartial})
	if err != nil {
		return err
	}
	result, err := h.engine.SearchTraces(ctx, view, [][16]byte{traceID}, allowPartial)
	if err != nil {
		return err
	}
	coverage := convertCoverage(result.Coverage)
	if len(result.Rows) == 0 && !coverage.Partial {
		return status.Errorf(status.NotFound, "no span has this trace ID")
	}
	memory := h.engine.NewResponseMemory(r.Context())
	defer memory.Release()
	capacity, err := memory.ChargeJSON(result.Rows)
	if err != nil {
		return err
	}
	output := otlp.AppendRequestJSON(make([]byte, 0, capacity), record.Traces, result.Rows)
	if len(result.Rows) == 0 {
		output = []byte(`{"resourceSpans":[]}`)
	}
	if allowPartial {
		trailer, err := json.Marshal(coverage)
		if err != nil {
			return err
		}
		output = append(append(output[:len(output)-1], ','), trailer[1:]...)
	}
	return api.WriteEncodedJSON(w, http.StatusOK, output)
}

// Package jaeger serves the HTTP query API of Jaeger under /jaeger, in its
// classic form and as version 3. The invariants of package compat hold.
package jaeger

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/segment"
)

// unnamedService is what Jaeger calls a resource without service.name.
const unnamedService = "OTLPResourceNoServiceName"

type object = map[string]any

// Register adds the routes to mux.
func Register(mux *api.Mux, backend compat.Backend) {
	backend.ParameterNames = []string{
		"service", "operation", "tags", "tag", "start", "end", "minDuration", "maxDuration", "limit", "traceID", "spanKind", "span_kind", "endTs", "lookback",
	}
	handleClassic := func(path string, handler compat.Handler) {
		backend.Handle(mux, "GET /jaeger/api"+path, formatClassicError, func(ctx context.Context, r *compat.Request) (any, error) {
			data, err := handler(ctx, r)
			return compat.Encoder(func(s *api.JSONStream) {
				s.AddText(`{"data":`)
				compat.AddData(s, data)
				s.AddText(`,"errors":null,"limit":0,"offset":0,"total":0}`)
			}), err
		})
	}
	handleClassic("/services", func(ctx context.Context, r *compat.Request) (any, error) { return listServices(ctx, r) })
	handleClassic("/services/{service}/operations", handleOperationNames)
	handleClassic("/operations", func(ctx context.Context, r *compat.Request) (any, error) {
		return listOperations(ctx, r, r.Form.Get("service"), r.Form.Get("spanKind"))
	})
	handleClassic("/traces", func(ctx context.Context, r *compat.Request) (any, error) { return convertTraces(searchClassic(ctx, r)) })
	handleClassic("/traces/{trace_id}", func(ctx context.Context, r *compat.Request) (any, error) { return convertTraces(getTrace(ctx, r)) })
	handleClassic("/dependencies", newGraphHandler().handleDependencies)

	handleV3 := func(path string, handler compat.Handler) {
		backend.Handle(mux, "GET /jaeger/api/v3"+path, formatV3Error, handler)
	}
	handleV3("/services", func(ctx context.Context, r *compat.Request) (any, error) {
		services, err := listServices(ctx, r)
		return object{"services": services}, err
	})
	handleV3("/operations", func(ctx context.Context, r *compat.Request) (any, error) {
		operations, err := listOperations(ctx, r, r.Form.Get("service"), cmp.Or(r.Form.Get("span_kind"), r.Form.Get("spanKind")))
		return object{"operations": operations}, err
	})
	handleV3("/traces", func(ctx context.Context, r *compat.Request) (any, error) {
		traces, err := searchV3(ctx, r)
		return formatV3Traces(r, traces, err)
	})
	handleV3("/traces/{trace_id}", func(ctx context.Context, r *compat.Request) (any, error) {
		traces, err := getTrace(ctx, r)
		return formatV3Traces(r, traces, err)
	})
}

func formatClassicError(err *status.Error) (int, any) {
	httpStatus := err.Code.HTTPStatus()
	return httpStatus, object{"data": nil, "errors": []object{{"code": httpStatus, "msg": err.Message}}}
}

func formatV3Error(err *status.Error) (int, any) {
	httpStatus := err.Code.HTTPStatus()
	return httpStatus, object{"error": object{"httpCode": httpStatus, "message": err.Message}}
}

func formatV3Traces(r *compat.Request, traces [][]record.Row, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	if len(traces) == 0 {
		return nil, status.Errorf(status.NotFound, "No traces found")
	}
	rows := slices.Concat(traces...)
	execute.GroupSharedResources(rows)
	capacity, err := r.Memory.ChargeJSON(rows)
	return compat.Encoder(func(s *api.JSONStream) {
		s.AddText(`{"result":`)
		s.AddEncoded(func(dst []byte) []byte {
			return otlp.AppendRequestJSON(slices.Grow(dst, capacity), record.Traces, rows)
		})
		s.AddText("}")
	}), err
}

func getServiceKey() expression.Key {
	return expression.Key{Name: "service.name", Scope: expression.ScopeResource}
}

func newServiceFilter(service string) expression.Filter {
	if service == unnamedService {
		service = ""
	}
	return expression.Filter{Key: getServiceKey(), Operator: expression.Equal, Value: service, CompareText: true}
}

func getServiceName(resource []byte) string {
	value, _ := record.FindAttribute(record.ResourceAttributes(resource), "service.name")
	return cmp.Or(compat.FormatValue(value), unnamedService)
}

func listServices(ctx context.Context, r *compat.Request) ([]string, error) {
	selection := query.Query{Signal: record.Traces}
	if err := r.BoundListing(ctx, &selection); err != nil {
		return nil, err
	}
	groups, err := r.ListGroups(ctx, selection, getServiceKey())
	services := compat.StringSet{}
	for _, group := range groups {
		services.Add(cmp.Or(group.Values[0].Text, unnamedService))
	}
	return services.ListSorted(), err
}

// operationBytes approximates the memory of an operation in an answer, without its name.
const operationBytes = 128

type operation struct {
	Name     string `json:"name"`
	SpanKind string `json:"spanKind"`
}

// listOperations returns the operations of service, only those of spanKind unless it is empty.
func listOperations(ctx context.Context, r *compat.Request, service, spanKind string) ([]operation, error) {
	if service == "" {
		return nil, status.Errorf(status.InvalidArgument, "the parameter service is required")
	}
	selection := query.Query{Signal: record.Traces, Filters: []expression.Filter{newServiceFilter(service)}}
	if spanKind != "" {
		selection.Filters = append(selection.Filters, expression.Filter{Key: expression.Key{Name: "kind"}, Operator: expression.Equal, Value: spanKind})
	}
	if err := r.BoundListing(ctx, &selection); err != nil {
		return nil, err
	}
	found, sizeBytes := map[operation]bool{}, 0
	request := query.ScanRequest{Query: selection, Columns: segment.ColumnName | segment.ColumnKind, Distinct: true}
	_, err := r.Engine.Scan(ctx, r.View, request, func(rows []record.Row) error {
		for index := range rows {
			if next := (operation{string(rows[index].Name), otlp.KindName(rows[index].Kind)}); !found[next] {
				found[next], sizeBytes = true, sizeBytes+len(next.Name)
			}
		}
		if len(found) > expression.MaxGroupCount || sizeBytes > expression.MaxResultBytes {
			return compat.ErrListingTooLarge
		}
		return nil
	})
	if err == nil {
		err = r.Memory.Charge(sizeBytes + operationBytes*len(found))
	}
	operations := slices.AppendSeq([]operation{}, maps.Keys(found))
	slices.SortFunc(operations, func(first, second operation) int {
		return cmp.Or(cmp.Compare(first.Name, second.Name), cmp.Compare(first.SpanKind, second.SpanKind))
	})
	return operations, err
}

func handleOperationNames(ctx context.Context, r *compat.Request) (any, error) {
	operations, err := listOperations(ctx, r, r.HTTP.PathValue("service"), "")
	names := compat.StringSet{}
	for _, operation := range operations {
		names.Add(operation.Name)
	}
	return names.ListSorted(), err
}

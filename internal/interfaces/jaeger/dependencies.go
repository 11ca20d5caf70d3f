package jaeger

import (
	"cmp"
	"context"
	"slices"
	"time"
	"unique"

	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/stores/segment"
)

// maxDependencySpanCount bounds the spans that the service graph joins in memory, at about 100 bytes each.
const maxDependencySpanCount = 500_000

type dependency struct {
	Parent    string `json:"parent"`
	Child     string `json:"child"`
	CallCount int    `json:"callCount"`
}

// handleDependencies counts the spans whose parent belongs to another service. A Zipkin tracer gives
// the server span of a call the ID of its client span, which is then its parent, and the server span that of the spans below.
func handleDependencies(ctx context.Context, r *compat.Request) (any, error) {
	end, endErr := r.GetTime("endTs", time.Millisecond, r.Now.UnixNano())
	lookback, lookbackErr := r.GetCount("lookback", int(compat.ListingWindow.Milliseconds()), int(compat.MaxDuration.Milliseconds()))
	if err := cmp.Or(endErr, lookbackErr); err != nil {
		return nil, err
	}
	type spanKey struct {
		traceID  [16]byte
		spanID   [8]byte
		isServer bool
	}
	type spanNode struct {
		service  unique.Handle[string]
		parentID [8]byte
	}
	spans := map[spanKey]spanNode{}
	request := query.ScanRequest{
		Query:   query.Query{Signal: record.Traces, StartTime: uint64(max(0, end-int64(lookback)*1e6)), EndTime: uint64(end) + 1},
		Columns: segment.ColumnResource | segment.ColumnKind | segment.ColumnTraceID | segment.ColumnSpanIDs, MaxRowCount: maxDependencySpanCount,
	}
	_, err := r.Engine.Scan(ctx, r.View, request, func(rows []record.Row) error {
		for index := range rows {
			if row := &rows[index]; row.SpanID != [8]byte{} {
				spans[spanKey{row.TraceID, row.SpanID, otlp.KindName(row.Kind) == "server"}] = spanNode{unique.Make(getServiceName(row.Resource)), row.ParentSpanID}
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	callCounts := map[[2]string]int{}
	for key, child := range spans {
		parent, found := spans[spanKey{key.traceID, key.spanID, false}]
		if !found || !key.isServer {
			if parent, found = spans[spanKey{key.traceID, child.parentID, true}]; !found {
				parent, found = spans[spanKey{key.traceID, child.parentID, false}]
			}
		}
		if found && parent.service != child.service {
			callCounts[[2]string{parent.service.Value(), child.service.Value()}]++
		}
	}
	dependencies := make([]dependency, 0, len(callCounts))
	for services, callCount := range callCounts {
		dependencies = append(dependencies, dependency{services[0], services[1], callCount})
	}
	slices.SortFunc(dependencies, func(first, second dependency) int {
		return cmp.Or(cmp.Compare(first.Parent, second.Parent), cmp.Compare(first.Child, second.Child))
	})
	return dependencies, nil
}

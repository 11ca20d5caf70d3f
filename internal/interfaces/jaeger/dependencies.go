package jaeger

import (
	"cmp"
	"context"
	"hash/maphash"
	"runtime/debug"
	"slices"
	"time"
	"unsafe"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/segment"
)

const (
	// The spans of one pass take the heap limit divided by graphHeapDivisor, up to maxPassBytes.
	graphHeapDivisor = 12
	maxPassBytes     = 1 << 30
	// maxPassCount passes take about as long as a request may, because each reads every page.
	maxPassCount = 32
	// spanBucketCount keeps the join of one bucket in the CPU cache.
	spanBucketCount = 4096
	spanKindServer  = 2
)

type dependency struct {
	Parent    string `json:"parent"`
	Child     string `json:"child"`
	CallCount int    `json:"callCount"`
}

// graphHandler serves the service graph, to one request at a time.
type graphHandler struct {
	slot          platform.Semaphore
	passSpanCount int
}

func newGraphHandler() *graphHandler {
	return &graphHandler{platform.NewSemaphore(1), int(min(debug.SetMemoryLimit(-1)/graphHeapDivisor, maxPassBytes)) / int(unsafe.Sizeof(graphSpan{}))}
}

// handleDependencies joins the spans in passes over disjoint classes of traces, as many as their number needs.
func (h *graphHandler) handleDependencies(ctx context.Context, r *compat.Request) (any, error) {
	end, endErr := r.GetTime("endTs", time.Millisecond, r.Now.UnixNano())
	lookback, lookbackErr := r.GetCount("lookback", int(compat.ListingWindow.Milliseconds()), int(compat.MaxDuration.Milliseconds()))
	if err := cmp.Or(endErr, lookbackErr); err != nil {
		return nil, err
	}
	request := query.ScanRequest{
		Query:       query.Query{Signal: record.Traces, StartTime: uint64(max(0, end-int64(lookback)*1e6)), EndTime: uint64(end) + 1},
		Columns:     segment.ColumnResource | segment.ColumnKind | segment.ColumnTraceID | segment.ColumnSpanIDs,
		BorrowsRows: true,
		// The margin is for large traces and new spans.
		MaxRowCount: h.passSpanCount * 3 / 2,
	}
	counted, err := r.Engine.Count(ctx, r.View, query.CountRequest{Query: request.Query})
	if err != nil {
		return nil, err
	}
	if request.TraceClass.Count = counted.Count/uint64(h.passSpanCount) + 1; request.TraceClass.Count > maxPassCount {
		return nil, status.Errorf(status.LimitExceeded, "the time range has %d spans, expected fewer than %d: lower lookback", counted.Count, maxPassCount*h.passSpanCount)
	}
	if err := h.slot.Acquire(ctx); err != nil {
		return nil, err
	}
	defer h.slot.Release()
	graph := &serviceGraph{seed: maphash.MakeSeed(), serviceIDs: map[string]uint32{}, callCounts: map[[2]uint32]int{}}
	for ; request.TraceClass.Index < request.TraceClass.Count; request.TraceClass.Index++ {
		if _, err := r.Engine.Scan(ctx, r.View, request, graph.addSpans); err != nil {
			return nil, err
		}
		if err := graph.joinSpans(ctx); err != nil {
			return nil, err
		}
	}
	return graph.listDependencies(r)
}

type spanKey struct {
	traceID [16]byte
	spanID  [8]byte
}

type graphSpan struct {
	spanKey
	parentID [8]byte
	service  uint32
	isServer bool
}

// serviceGraph counts the spans whose parent belongs to another service.
type serviceGraph struct {
	seed maphash.Seed
	// services has the name of each ID minus 1.
	services     []string
	serviceIDs   map[string]uint32
	serviceBytes int
	// buckets holds the spans of one pass, by trace.
	buckets    [spanBucketCount][]graphSpan
	callCounts map[[2]uint32]int
}

// maxDependencyCount bounds the pairs of services, which take about dependencyBytes each in an answer.
const maxDependencyCount, dependencyBytes = 1_000_000, 48

var errGraphTooLarge = status.Errorf(status.LimitExceeded, "the graph has more than %d services, %d bytes of their names or %d dependencies: lower lookback",
	expression.MaxGroupCount, expression.MaxResultBytes, maxDependencyCount)

func (g *serviceGraph) findServiceID(resource []byte) uint32 {
	if id := g.serviceIDs[string(record.ServiceName(resource))]; id != 0 {
		return id
	}
	name := getServiceName(resource)
	if g.serviceIDs[name] == 0 {
		g.services, g.serviceBytes = append(g.services, name), g.serviceBytes+len(name)
		g.serviceIDs[name] = uint32(len(g.services))
	}
	return g.serviceIDs[name]
}

func (g *serviceGraph) addSpans(rows []record.Row) error {
	for index := range rows {
		if row := &rows[index]; row.SpanID != [8]byte{} {
			bucket := &g.buckets[maphash.Comparable(g.seed, row.TraceID)%spanBucketCount]
			*bucket = append(*bucket, graphSpan{spanKey{row.TraceID, row.SpanID}, row.ParentSpanID, g.findServiceID(row.Resource), row.Kind == spanKindServer})
		}
	}
	if len(g.services) > expression.MaxGroupCount || g.serviceBytes > expression.MaxResultBytes {
		return errGraphTooLarge
	}
	return nil
}

// joinSpans empties g.buckets. A Zipkin tracer gives the server span of a call the ID of its
// client span, which is then its parent, and the server span that of the spans below.
func (g *serviceGraph) joinSpans(ctx context.Context) error {
	// spansByID has the span with an ID that is no server span, and the one that is. A span that was stored twice counts once.
	spansByID := map[spanKey][2]*graphSpan{}
	for bucketIndex, bucket := range g.buckets {
		for index := range bucket {
			span, pair := &bucket[index], spansByID[bucket[index].spanKey]
			if span.isServer {
				pair[1] = span
			} else {
				pair[0] = span
			}
			spansByID[span.spanKey] = pair
		}
		for _, pair := range spansByID {
			for _, child := range pair {
				parent := pair[0]
				if child != nil && (parent == nil || !child.isServer) {
					parents := spansByID[spanKey{child.traceID, child.parentID}]
					parent = cmp.Or(parents[1], parents[0])
				}
				if child != nil && parent != nil && parent.service != child.service {
					g.callCounts[[2]uint32{parent.service, child.service}]++
				}
			}
		}
		clear(spansByID)
		if g.buckets[bucketIndex] = nil; len(g.callCounts) > maxDependencyCount {
			return errGraphTooLarge
		} else if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (g *serviceGraph) listDependencies(r *compat.Request) (compat.Encoder, error) {
	dependencies := make([]dependency, 0, len(g.callCounts))
	for ids, callCount := range g.callCounts {
		dependencies = append(dependencies, dependency{g.services[ids[0]-1], g.services[ids[1]-1], callCount})
	}
	slices.SortFunc(dependencies, func(first, second dependency) int {
		return cmp.Or(cmp.Compare(first.Parent, second.Parent), cmp.Compare(first.Child, second.Child))
	})
	return func(s *api.JSONStream) {
		api.AddJSONArray(s, dependencies, func(d *dependency) { s.AddValue(d) })
	}, r.Memory.Charge(g.serviceBytes + dependencyBytes*len(dependencies))
}

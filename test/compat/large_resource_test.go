package compat

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestJaegerSearchUnderLargeResources(t *testing.T) {
	harness.SkipUnlessSlow(t)
	const podCount, traceCount, spansPerPod, limit = 2, 50, 20, 20
	f := &fixture{cluster: harness.StartCluster(t, harness.Options{PartitionCount: 3}), start: time.Now().Add(-time.Minute)}
	f.url = f.cluster.Nodes[0].HTTPURL
	traces := ptrace.NewTraces()
	for pod := range podCount {
		group := traces.ResourceSpans().AppendEmpty()
		group.Resource().Attributes().PutStr("service.name", "trips")
		group.Resource().Attributes().PutStr("process.command_line", fmt.Sprint(strings.Repeat("/app/netty.jar:", 8000), pod))
		spans := group.ScopeSpans().AppendEmpty().Spans()
		for index := range traceCount * spansPerPod {
			span := spans.AppendEmpty()
			span.SetTraceID(pcommon.TraceID{15: byte(1 + index/spansPerPod)})
			span.SetSpanID(pcommon.SpanID{1, byte(pod), byte(index % spansPerPod)})
			span.SetStartTimestamp(pcommon.NewTimestampFromTime(f.start.Add(time.Duration(index) * time.Millisecond)))
		}
	}
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	f.send(t, client.SignalTraces, body, err)
	var found []any
	harness.WaitUntil(t, "the spans are queryable", func() error {
		if found, _ = selectJSON(t, getBody(t, fmt.Sprint(f.url, "/jaeger/api/traces?service=trips&limit=", limit)), "data").([]any); len(found) != limit {
			return fmt.Errorf("%d traces, expected %d", len(found), limit)
		}
		return nil
	})
	for index, trace := range found {
		spanCounts := map[any]int{}
		for _, processID := range followPath(trace, []any{"spans", "*", "processID"}).([]any) {
			spanCounts[processID]++
		}
		actual := fmt.Sprintf("%v %v", followPath(trace, []any{"traceID"}), spanCounts)
		if expected := fmt.Sprintf("%032x map[p1:%d p2:%[2]d]", traceCount-index, spansPerPod); actual != expected {
			t.Errorf("trace %d has the ID and span counts %s, expected %s", index, actual, expected)
		}
	}
	reply := getBody(t, fmt.Sprint(f.url, "/jaeger/api/v3/traces?query.service_name=trips&query.search_depth=", limit))
	groups := selectJSON(t, reply, "result", "resourceSpans", "*", "scopeSpans", 0, "spans").([]any)
	for _, spans := range groups {
		if count := len(spans.([]any)); count != limit*spansPerPod {
			t.Fatalf("a resource has %d spans, expected %d", count, limit*spansPerPod)
		}
	}
	if len(groups) != podCount {
		t.Errorf("the answer has %d resources, expected %d", len(groups), podCount)
	}
}

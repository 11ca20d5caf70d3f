package otel

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploggrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploghttp"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetricgrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/log"
	"go.opentelemetry.io/otel/metric"
	sdklog "go.opentelemetry.io/otel/sdk/log"
	sdkmetric "go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

type exporters struct {
	traces  sdktrace.SpanExporter
	logs    sdklog.Exporter
	metrics sdkmetric.Exporter
}

func newHTTPExporters(t *testing.T, baseURL string) exporters {
	traces, traceError := otlptracehttp.New(t.Context(), otlptracehttp.WithEndpointURL(baseURL+"/v1/traces"), otlptracehttp.WithCompression(otlptracehttp.GzipCompression))
	logs, logError := otlploghttp.New(t.Context(), otlploghttp.WithEndpointURL(baseURL+"/v1/logs"))
	metrics, metricError := otlpmetrichttp.New(t.Context(), otlpmetrichttp.WithEndpointURL(baseURL+"/v1/metrics"))
	if err := errors.Join(traceError, logError, metricError); err != nil {
		t.Fatal(err)
	}
	return exporters{traces, logs, metrics}
}

func newGRPCExporters(t *testing.T, address string) exporters {
	traces, traceError := otlptracegrpc.New(t.Context(), otlptracegrpc.WithEndpointURL("http://"+address), otlptracegrpc.WithCompressor("gzip"))
	logs, logError := otlploggrpc.New(t.Context(), otlploggrpc.WithEndpointURL("http://"+address))
	metrics, metricError := otlpmetricgrpc.New(t.Context(), otlpmetricgrpc.WithEndpointURL("http://"+address))
	if err := errors.Join(traceError, logError, metricError); err != nil {
		t.Fatal(err)
	}
	return exporters{traces, logs, metrics}
}

func TestSDKDeliversAllSignals(t *testing.T) {
	node := harness.StartCluster(t, harness.Options{}).Nodes[0]
	collectorAddress := startCollector(t, "otlp_grpc", fmt.Sprintf("endpoint: %q, tls: {insecure: true}", node.GRPCAddress))
	for name, exporters := range map[string]exporters{
		"http":      newHTTPExporters(t, node.HTTPURL),
		"grpc":      newGRPCExporters(t, node.GRPCAddress),
		"collector": newHTTPExporters(t, "http://"+collectorAddress),
	} {
		t.Run(name, func(t *testing.T) { testSDKRoundTrip(t, node, "sdk-"+name, exporters) })
	}
}

func testSDKRoundTrip(t *testing.T, node *harness.Node, serviceName string, exporters exporters) {
	serviceResource := resource.NewSchemaless(attribute.String("service.name", serviceName))
	tracerProvider := sdktrace.NewTracerProvider(sdktrace.WithResource(serviceResource), sdktrace.WithBatcher(exporters.traces))
	loggerProvider := sdklog.NewLoggerProvider(sdklog.WithResource(serviceResource), sdklog.WithProcessor(sdklog.NewBatchProcessor(exporters.logs)))
	meterProvider := sdkmetric.NewMeterProvider(sdkmetric.WithResource(serviceResource), sdkmetric.WithReader(sdkmetric.NewPeriodicReader(exporters.metrics, sdkmetric.WithInterval(time.Hour))))
	start := time.Date(2027, 1, 7, 10, 0, 0, 123456789, time.UTC)
	attributes := []attribute.KeyValue{attribute.String("user.id", "r-1"), attribute.Int("seats", 3), attribute.Float64("fare", 12.5), attribute.Bool("shared", true), attribute.StringSlice("zones", []string{"sentrum", "tøyen"})}

	tracer := tracerProvider.Tracer("rides")
	ctx, parent := tracer.Start(t.Context(), "request ride", trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(start), trace.WithAttributes(attributes...))
	_, child := tracer.Start(ctx, "charge card", trace.WithSpanKind(trace.SpanKindClient), trace.WithTimestamp(start.Add(time.Second)))
	child.AddEvent("declined", trace.WithTimestamp(start.Add(time.Second)), trace.WithAttributes(attribute.Int("attempt", 2)))
	child.SetStatus(codes.Error, "card declined")
	child.End(trace.WithTimestamp(start.Add(1250 * time.Millisecond)))
	parent.End(trace.WithTimestamp(start.Add(2 * time.Second)))

	var logRecord log.Record
	logRecord.SetTimestamp(start)
	logRecord.SetSeverity(log.SeverityWarn)
	logRecord.SetBody(attribute.StringValue("no driver nearby"))
	logRecord.AddAttributes(attributes...)
	loggerProvider.Logger("rides").Emit(ctx, logRecord)

	meter := meterProvider.Meter("rides")
	counter, counterError := meter.Int64Counter("rides.requested", metric.WithUnit("{ride}"))
	histogram, histogramError := meter.Float64Histogram("rides.fare", metric.WithExplicitBucketBoundaries(10, 20))
	counter.Add(ctx, 7, metric.WithAttributes(attributes...))
	histogram.Record(ctx, 12.5)
	histogram.Record(ctx, 30)
	if err := errors.Join(counterError, histogramError, tracerProvider.Shutdown(ctx), loggerProvider.Shutdown(ctx), meterProvider.Shutdown(ctx)); err != nil {
		t.Fatal(err)
	}

	expectedAttributes := object{"user.id": "r-1", "seats": 3, "fare": 12.5, "shared": true, "zones": []string{"sentrum", "tøyen"}}
	traceID, parentID := parent.SpanContext().TraceID(), parent.SpanContext().SpanID()
	spans := queryRecords(t, node, client.SignalTraces, serviceName, 2)
	expectMembers(t, spans[0], object{
		"time": start.Add(time.Second), "trace_id": traceID, "span_id": child.SpanContext().SpanID(), "parent_span_id": parentID, "name": "charge card",
		"kind": "client", "status": "error", "status_message": "card declined", "duration_ms": 250, "attributes": object{},
		"events": []object{{"time": start.Add(time.Second), "name": "declined", "attributes": object{"attempt": 2}}},
	})
	expectMembers(t, spans[1], object{
		"time": start, "trace_id": traceID, "span_id": parentID, "parent_span_id": nil, "name": "request ride", "kind": "server", "status": "unset",
		"duration_ms": 2000, "attributes": expectedAttributes, "resource": object{"service.name": serviceName}, "scope": object{"name": "rides"},
	})
	expectMembers(t, queryRecords(t, node, client.SignalLogs, serviceName, 1)[0], object{
		"time": start, "trace_id": traceID, "span_id": parentID, "severity": "WARN", "body": "no driver nearby", "attributes": expectedAttributes,
	})
	points := map[any]object{}
	for _, point := range queryRecords(t, node, client.SignalMetrics, serviceName, 2) {
		points[point["name"]] = point
	}
	expectMembers(t, points["rides.requested"], object{"type": "sum", "unit": "{ride}", "is_monotonic": true, "value": 7, "attributes": expectedAttributes})
	expectMembers(t, points["rides.fare"], object{"type": "histogram", "count": 2, "sum": 42.5, "min": 12.5, "max": 30, "explicit_bounds": []int{10, 20}, "bucket_counts": []int{0, 1, 1}})
}

package otel

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/open-telemetry/opentelemetry-collector-contrib/extension/storage/filestorage"
	"go.opentelemetry.io/collector/component"
	"go.opentelemetry.io/collector/confmap"
	"go.opentelemetry.io/collector/confmap/provider/envprovider"
	"go.opentelemetry.io/collector/confmap/provider/fileprovider"
	"go.opentelemetry.io/collector/confmap/provider/yamlprovider"
	"go.opentelemetry.io/collector/exporter/otlpexporter"
	"go.opentelemetry.io/collector/exporter/otlphttpexporter"
	"go.opentelemetry.io/collector/otelcol"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/receiver/otlpreceiver"
	"go.opentelemetry.io/collector/service/telemetry/otelconftelemetry"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

const collectorConfig = `
receivers:
  otlp: {protocols: {http: {endpoint: "%[1]s"}}}
exporters:
  %[2]s: {%[3]s}
service:
  telemetry: {metrics: {level: none}, logs: {level: error}}
  pipelines:
    traces: {receivers: [otlp], exporters: [%[2]s]}
    logs: {receivers: [otlp], exporters: [%[2]s]}
    metrics: {receivers: [otlp], exporters: [%[2]s]}
`

func createFactories() (otelcol.Factories, error) {
	receivers, receiverError := otelcol.MakeFactoryMap(otlpreceiver.NewFactory())
	exporters, exporterError := otelcol.MakeFactoryMap(otlpexporter.NewFactory(), otlphttpexporter.NewFactory())
	extensions, extensionError := otelcol.MakeFactoryMap(filestorage.NewFactory())
	factories := otelcol.Factories{Receivers: receivers, Exporters: exporters, Extensions: extensions, Telemetry: otelconftelemetry.NewFactory()}
	return factories, errors.Join(receiverError, exporterError, extensionError)
}

var signals = []client.Signal{client.SignalTraces, client.SignalLogs, client.SignalMetrics}

type exporterConfig struct{ exporterName, endpoint, options string }

// listExporterConfigs returns an exporter to node for each protocol, compression and encoding that the Collector offers.
func listExporterConfigs(node *harness.Node) []exporterConfig {
	httpEndpoint, grpcEndpoint := fmt.Sprintf("endpoint: %q, ", node.HTTPURL), fmt.Sprintf("endpoint: %q, tls: {insecure: true}, ", node.GRPCAddress)
	configs := []exporterConfig{{"otlp_http", httpEndpoint, "encoding: json"}, {"otlp_http", httpEndpoint, "encoding: json, compression: zstd"}}
	for _, compression := range []string{"gzip", "none", "zstd", "zlib", "deflate", "lz4", "snappy", "x-snappy-framed"} {
		configs = append(configs, exporterConfig{"otlp_http", httpEndpoint, "compression: " + compression})
	}
	for _, compression := range []string{"gzip", "none", "zstd", "snappy"} {
		configs = append(configs, exporterConfig{"otlp_grpc", grpcEndpoint, "compression: " + compression})
	}
	return configs
}

// startCollector runs a Collector with one exporter and returns the address of its OTLP/HTTP receiver.
func startCollector(t testing.TB, exporterName, exporterOptions string) string {
	t.Helper()
	address := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t, 1))
	runCollector(t, "yaml:"+fmt.Sprintf(collectorConfig, address, exporterName, exporterOptions))
	return address
}

// runCollector runs a Collector with the merged configURIs until stop is called or the test ends.
func runCollector(t testing.TB, configURIs ...string) (stop func()) {
	t.Helper()
	collector, err := otelcol.NewCollector(otelcol.CollectorSettings{
		Factories: createFactories, BuildInfo: component.NewDefaultBuildInfo(), DisableGracefulShutdown: true, SkipSettingGRPCLogger: true,
		ConfigProviderSettings: otelcol.ConfigProviderSettings{ResolverSettings: confmap.ResolverSettings{
			URIs:              configURIs,
			ProviderFactories: []confmap.ProviderFactory{yamlprovider.NewFactory(), fileprovider.NewFactory(), envprovider.NewFactory()},
		}},
	})
	if err != nil {
		t.Fatal(err)
	}
	result := make(chan error, 1)
	go func() { result <- collector.Run(t.Context()) }()
	harness.WaitUntil(t, "the Collector runs", func() error {
		if len(result) > 0 {
			t.Fatalf("the Collector stopped: %v", <-result)
		}
		if state := collector.GetState(); state != otelcol.StateRunning {
			return fmt.Errorf("state is %v", state)
		}
		return nil
	})
	stop = sync.OnceFunc(func() {
		collector.Shutdown()
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return stop
}

// readFixture returns a file of testdata with a service name and a trace ID that are unique to caseIndex.
func readFixture(t *testing.T, name string, caseIndex int) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return []byte(strings.NewReplacer("SERVICE_NAME", getServiceName(caseIndex), "TRACE_ID", getTraceID(caseIndex)).Replace(string(content)))
}

func getServiceName(caseIndex int) string { return fmt.Sprint("collector-", caseIndex) }

func getTraceID(caseIndex int) string {
	return fmt.Sprintf("5b8efff798038103d269b633813fc6%02x", caseIndex)
}

// The requests in testdata use every field and every metric type. NAME.flat.json
// holds the same records as /api/v1/query must return them.
func TestCollectorDeliversEveryField(t *testing.T) {
	node := harness.StartCluster(t, harness.Options{}).Nodes[0]
	testCases := listExporterConfigs(node)
	// Everything is sent first, so that the cases share one wait for visibility.
	for caseIndex, testCase := range testCases {
		collector, err := client.New(client.Config{URL: "http://" + startCollector(t, testCase.exporterName, testCase.endpoint+testCase.options)})
		if err != nil {
			t.Fatal(err)
		}
		for _, signal := range signals {
			request := json.RawMessage(readFixture(t, string(signal)+".json", caseIndex))
			if err := collector.DoJSON(t.Context(), http.MethodPost, "/v1/"+string(signal), request, nil); err != nil {
				t.Fatal(err)
			}
		}
	}
	for caseIndex, testCase := range testCases {
		t.Run(testCase.exporterName+" "+testCase.options, func(t *testing.T) {
			for _, signal := range signals {
				expected := convertJSON[[]object](t, json.RawMessage(readFixture(t, string(signal)+".flat.json", caseIndex)))
				if actual := queryRecords(t, node, signal, getServiceName(caseIndex), len(expected)); !reflect.DeepEqual(actual, expected) {
					t.Errorf("%s =\n%s\nexpected\n%s", signal, convertJSON[json.RawMessage](t, actual), convertJSON[json.RawMessage](t, expected))
				}
			}
			trace := harness.Retry(t, func(ctx context.Context) (json.RawMessage, error) {
				return node.Client.GetTrace(ctx, getTraceID(caseIndex))
			})
			if !bytes.Equal(convertTraceToProtobuf(t, trace), convertTraceToProtobuf(t, readFixture(t, "traces.json", caseIndex))) {
				t.Errorf("the trace differs from testdata/traces.json: %s", trace)
			}
		})
	}
}

func convertTraceToProtobuf(t *testing.T, request []byte) []byte {
	t.Helper()
	traces, err := (&ptrace.JSONUnmarshaler{}).UnmarshalTraces(request)
	if err != nil {
		t.Fatal(err)
	}
	traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans().Sort(func(a, b ptrace.Span) bool { return a.StartTimestamp() < b.StartTimestamp() })
	encoded, err := (&ptrace.ProtoMarshaler{}).MarshalTraces(traces)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

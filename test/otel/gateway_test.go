package otel

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

const (
	gatewayConfigURI    = "file:../../deploy/collector/gateway.yaml"
	gatewayOverridesURI = "yaml:{service: {telemetry: {metrics: {level: none}, logs: {level: fatal}}}, exporters: {otlp_http: {retry_on_failure: {initial_interval: 200ms, max_interval: 200ms}}}}"
)

func reserveQueueSpace(t *testing.T) error {
	if output, err := exec.CommandContext(t.Context(), "../../deploy/collector/reserve-queue-space").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// configureGateway restarts upstream with TLS and tokens. It returns the configuration of
// deploy/collector/gateway.yaml for that node, and the address of its OTLP/HTTP receiver.
func configureGateway(t *testing.T, upstream *harness.Node) (address string, configURIs []string) {
	upstream.Kill()
	url, credentialsDirectory := upstream.StartSecured()
	token, err := client.ReadTokenFile(filepath.Join(credentialsDirectory, "admin.token"))
	if err != nil {
		t.Fatal(err)
	}
	port := harness.ReservePorts(t, 2)
	address = fmt.Sprint("127.0.0.1:", port)
	for name, value := range map[string]string{
		"TOMBLINE_URL": url, "TOMBLINE_TOKEN": token, "TOMBLINE_CA_FILE": filepath.Join(credentialsDirectory, "ca.pem"),
		"GATEWAY_HTTP_ADDRESS": address, "GATEWAY_GRPC_ADDRESS": fmt.Sprint("127.0.0.1:", port+1), "GATEWAY_QUEUE_DIRECTORY": filepath.Join(t.TempDir(), "queue"),
	} {
		t.Setenv(name, value)
	}
	t.Setenv("GATEWAY_START_BYTES", fmt.Sprint(1<<20))
	t.Setenv("GATEWAY_ALLOW_SHARED_VOLUME", "true")
	require.NoError(t, reserveQueueSpace(t))
	return address, []string{gatewayConfigURI, gatewayOverridesURI}
}

// The gateway of deploy/collector queues records while its node is down, restarts,
// and delivers them over TLS with a token, except those of a subject erased meanwhile.
func TestGatewayReplaysItsQueue(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	node, upstream := cluster.Nodes[0], cluster.Nodes[2]
	address, configURIs := configureGateway(t, upstream)
	upstream.Kill()
	stop := runCollector(t, configURIs...)
	gateway, err := client.New(client.Config{URL: "http://" + address})
	if err != nil {
		t.Fatal(err)
	}
	const request = `{"resourceLogs": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "gateway"}}]},
		"scopeLogs": [{"logRecords": [{"timeUnixNano": "1", "body": {"stringValue": "user.id=USER_ID"}}]}]}]}`
	for _, userID := range []string{"erased", "retained"} {
		if err := gateway.DoJSON(t.Context(), http.MethodPost, "/v1/logs", json.RawMessage(strings.Replace(request, "USER_ID", userID, 1)), nil); err != nil {
			t.Fatal(err)
		}
	}
	stop()

	upstream.Start()
	erasure := harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) {
		return node.Client.FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "erased"}}, IdempotencyKey: "gateway"})
	})
	harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) { return node.Client.WaitForErasure(ctx, erasure.ID) })
	runCollector(t, configURIs...)
	harness.WaitUntil(t, "the erased record is dropped", func() error {
		if count, err := node.Client.GetDroppedRecordCount(t.Context(), erasure.ID); count == 0 {
			return errors.Join(err, errors.New("the drop count is 0"))
		}
		return nil
	})
	expectMembers(t, queryRecords(t, node, client.SignalLogs, "gateway", 1)[0], object{"body": "user.id=retained"})
}

// waitForLogCount waits until node has exactly expectedCount logs.
func waitForLogCount(t *testing.T, node *harness.Node, expectedCount int) {
	harness.WaitUntil(t, "the logs are stored", func() error {
		result, err := node.Client.Count(t.Context(), client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs"}}})
		if err == nil && int(result.Count) != expectedCount {
			return fmt.Errorf("the count is %d, expected %d", result.Count, expectedCount)
		}
		return err
	})
}

func postLogs(t *testing.T, address string, recordCount int) {
	logs := plog.NewLogs()
	records := logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords()
	for index := range recordCount {
		records.AppendEmpty().SetTimestamp(pcommon.Timestamp(index + 1))
	}
	body, err := (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	require.NoError(t, err)
	postProtobuf(t, "http://"+address+"/v1/logs", body)
}

func TestGatewaySplitsARequestAboveTheRecordLimit(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	address, configURIs := configureGateway(t, cluster.Nodes[2])
	runCollector(t, configURIs...)
	postLogs(t, address, otlp.MaxRowCount+1)
	waitForLogCount(t, cluster.Nodes[0], otlp.MaxRowCount+1)
}

func TestGatewayKeepsItsQueueWhileItsTokenIsRefused(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	address, configURIs := configureGateway(t, cluster.Nodes[2])
	logPath := filepath.Join(t.TempDir(), "collector.log")
	stop := runCollector(t, append(configURIs, `yaml:{exporters: {otlp_http: {headers: {Authorization: "Bearer invalid"}}}}`,
		fmt.Sprintf("yaml:{service: {telemetry: {logs: {level: info, output_paths: [%q]}}}}", logPath))...)
	postLogs(t, address, 3)
	harness.WaitUntil(t, "the node refuses the token", func() error {
		text, err := os.ReadFile(logPath)
		if !bytes.Contains(text, []byte("the bearer token is malformed")) {
			return errors.Join(err, errors.New("the Collector has not logged it"))
		}
		return nil
	})
	stop()
	require.NoError(t, reserveQueueSpace(t))
	runCollector(t, configURIs...)
	waitForLogCount(t, cluster.Nodes[0], 3)
}

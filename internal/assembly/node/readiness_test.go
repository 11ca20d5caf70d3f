package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// detectionTimeout covers the detection of an isolation, and of its end.
const detectionTimeout = 15 * time.Second

// tcpBalancer opens each new connection to the host in target, and never closes one.
type tcpBalancer struct {
	*http.Transport
	target atomic.Value
}

func (c *testCluster) newBalancer(host string) *tcpBalancer {
	balancer := &tcpBalancer{Transport: c.client.Transport.(*http.Transport).Clone()}
	balancer.target.Store(host)
	balancer.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		socket, err := balancer.dialTarget(ctx, address)
		if err != nil {
			return nil, err
		}
		return tls.Client(socket, balancer.TLSClientConfig), nil
	}
	balancer.TLSClientConfig.InsecureSkipVerify = true // Each certificate names only its node.
	c.t.Cleanup(balancer.CloseIdleConnections)
	return balancer
}

func (b *tcpBalancer) dialTarget(ctx context.Context, address string) (net.Conn, error) {
	return b.DialContext(ctx, "tcp", strings.Replace(address, "balancer", b.target.Load().(string), 1))
}

func (b *tcpBalancer) dialGRPC(t *testing.T) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///balancer:4317", grpc.WithTransportCredentials(credentials.NewTLS(b.TLSClientConfig)), grpc.WithContextDialer(b.dialTarget))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// newHTTPSender returns a function that posts body to path through balancer, and reports a success.
func (c *testCluster) newHTTPSender(balancer *tcpBalancer, path, body string) func() bool {
	return func() bool {
		request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, "https://balancer:4318"+path, strings.NewReader(body))
		require.NoError(c.t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + c.token}, "Content-Type": {"application/json"}}
		response, err := balancer.RoundTrip(request)
		require.NoError(c.t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		return err == nil && response.StatusCode == http.StatusOK
	}
}

func (c *testCluster) exportSpan(connection *grpc.ClientConn, timeout time.Duration, metadataPairs ...string) error {
	request := ptraceotlp.NewExportRequest()
	require.NoError(c.t, request.UnmarshalJSON([]byte(testSpan)))
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(c.t.Context(), append(metadataPairs, "authorization", "Bearer "+c.token)...), timeout)
	defer cancel()
	_, err := ptraceotlp.NewGRPCClient(connection).Export(ctx, request)
	return err
}

func TestClientsOfAnIsolatedNodeReachAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		for _, isolatedHost := range []string{"c", "member"} {
			var balancers []*tcpBalancer
			addBalancer := func() *tcpBalancer {
				balancers = append(balancers, c.newBalancer(isolatedHost))
				return balancers[len(balancers)-1]
			}
			newGRPCSender := func(timeout time.Duration) func() bool {
				connection := addBalancer().dialGRPC(t)
				return func() bool { return c.exportSpan(connection, timeout) == nil }
			}
			senders := map[string]func() bool{
				"OTLP/HTTP": c.newHTTPSender(addBalancer(), "/v1/traces", testSpan), "OTLP/HTTP through net/http": c.newHTTPSender(addBalancer(), "/v1/traces?a", testSpan),
				"count": c.newHTTPSender(addBalancer(), "/api/v1/count", `{"signal": "logs"}`), "Loki": c.newHTTPSender(addBalancer(), "/loki/api/v1/labels", ""),
				"gRPC": newGRPCSender(time.Minute), "gRPC with a short timeout": newGRPCSender(time.Second),
			}
			for name, send := range senders {
				if !send() {
					t.Fatalf("%s fails on the healthy node %s", name, isolatedHost)
				}
			}
			for _, peer := range []string{"a", "b", "c", "member"} {
				if peer != isolatedHost {
					c.network.Partition([]string{isolatedHost}, []string{peer})
				}
			}
			time.Sleep(detectionTimeout)
			c.sendRequest(isolatedHost, http.MethodGet, "/readyz", "", http.StatusServiceUnavailable)
			c.sendRequest("a", http.MethodGet, "/readyz", "", http.StatusOK)
			c.expectGRPCProbes(isolatedHost, healthpb.HealthCheckResponse_NOT_SERVING, codes.Unavailable)
			for _, balancer := range balancers {
				balancer.target.Store("a")
			}
			for name, send := range senders {
				isFirstSuccess := send()
				time.Sleep(100 * time.Millisecond) // After a timeout of the client, GOAWAY takes a round trip.
				if isSecondSuccess := send(); isFirstSuccess || !isSecondSuccess {
					t.Errorf("%s through %s: the attempts succeed with %t and %t, expected only the retry", name, isolatedHost, isFirstSuccess, isSecondSuccess)
				}
			}
			c.network.Heal()
			time.Sleep(detectionTimeout)
			c.sendRequest(isolatedHost, http.MethodGet, "/readyz", "", http.StatusOK)
		}
	})
}

func TestNodeStaysReadyInAnOutageThatAffectsAllNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, secret := simnet.New(1), security.GenerateSecret()
		for _, name := range []string{"a", "b", "c"} {
			startSecuredNode(t, network, name, []cluster.Role{cluster.RoleController}, secret)
		}
		for _, name := range []string{"d", "e", "f"} {
			startSecuredNode(t, network, name, []cluster.Role{cluster.RoleCollector, cluster.RoleStorage}, secret)
		}
		c := &testCluster{t: t, client: newTLSClient(t, network, secret)}
		for _, failedHosts := range [][]string{{"a", "b", "c"}, {"e", "f"}} {
			time.Sleep(20 * time.Second)
			for _, host := range failedHosts {
				network.Isolate(host)
			}
			time.Sleep(2 * detectionTimeout)
			c.sendRequest("d", http.MethodGet, "/readyz", "", http.StatusOK)
			network.Heal()
		}
	})
}

// expectGRPCProbes checks the responses of host to a health check and to the default probe of an AWS load balancer, without a token.
func (c *testCluster) expectGRPCProbes(host string, expectedStatus healthpb.HealthCheckResponse_ServingStatus, expectedCode codes.Code) {
	c.t.Helper()
	connection := c.newBalancer(host).dialGRPC(c.t)
	for _, service := range []string{"", "opentelemetry.proto.collector.trace.v1.TraceService"} {
		if response, err := healthpb.NewHealthClient(connection).Check(c.t.Context(), &healthpb.HealthCheckRequest{Service: service}); response.GetStatus() != expectedStatus {
			c.t.Errorf("the health of %q on %s is %v with error %v, expected %v", service, host, response, err, expectedStatus)
		}
	}
	if _, err := healthpb.NewHealthClient(connection).Check(c.t.Context(), &healthpb.HealthCheckRequest{Service: "other"}); grpcstatus.Code(err) != codes.NotFound {
		c.t.Errorf("the health check of an unknown service returns %v, expected NotFound", err)
	}
	if err := connection.Invoke(c.t.Context(), "/AWS.ALB/healthcheck", &healthpb.HealthCheckRequest{}, &healthpb.HealthCheckResponse{}); grpcstatus.Code(err) != expectedCode {
		c.t.Errorf("an unknown method on %s returns %v, expected %v", host, err, expectedCode)
	}
}

func TestGRPCProbesNeedNoTokenAndExportsNoOtherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.expectGRPCProbes("a", healthpb.HealthCheckResponse_SERVING, codes.Unimplemented)
		_, metrics := c.sendRequest("a", http.MethodGet, "/metrics", "", http.StatusOK)
		for line := range strings.Lines(string(metrics)) {
			if strings.HasPrefix(line, "tombline_auth_refusals_total") && !strings.HasSuffix(line, " 0\n") {
				t.Errorf("the probes count as refused senders: %s", line)
			}
		}
		if err := c.exportSpan(c.newBalancer("a").dialGRPC(t), time.Minute, "x-scope-orgid", "maps"); grpcstatus.Code(err) != codes.InvalidArgument {
			t.Errorf("an export as a tenant returns %v, expected InvalidArgument", err)
		}
		if _, metrics := c.sendRequest("a", http.MethodGet, "/metrics", "", http.StatusOK); !strings.Contains(string(metrics), `tombline_auth_refusals_total{reason="tenant",scope="ingest"} 1`) {
			t.Error("the batch of another tenant is not counted as refused")
		}
	})
}

func TestFailedHandshakesDoNotFloodTheLog(t *testing.T) {
	for request, expectedWarningCount := range map[string]int{"": 0, "GET /readyz HTTP/1.1\r\n\r\n": 1} {
		var output bytes.Buffer
		server := httptest.NewUnstartedServer(nil)
		server.Config = (&node{env: platform.Env{Logger: slog.New(slog.NewTextHandler(&output, nil))}}).newHTTPServer(nil)
		server.StartTLS()
		for range 5 {
			socket, err := net.DialTCP("tcp", nil, server.Listener.Addr().(*net.TCPAddr))
			require.NoError(t, err)
			_, err = io.WriteString(socket, request)
			require.NoError(t, err)
			// The server may have reset the connection.
			_ = socket.CloseWrite()
			_, _ = io.Copy(io.Discard, socket)
			require.NoError(t, socket.Close())
		}
		server.Close()
		if warningCount := strings.Count(output.String(), "level=WARN"); warningCount != expectedWarningCount {
			t.Errorf("%d warnings for the probes %q, expected %d:\n%s", warningCount, request, expectedWarningCount, &output)
		}
	}
}

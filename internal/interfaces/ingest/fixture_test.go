package ingest

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/leanhttp"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/traffic"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

const testToken = "secret-token"

type tokenAuthorizer struct{}

func (tokenAuthorizer) Authorize(token string, scope api.Scope) (string, error) {
	if token != testToken || scope != api.ScopeIngest {
		return "", status.Errorf(status.PermissionDenied, "wrong token")
	}
	return "sender", nil
}

// testView has two partitions, both led by node 1.
type testView struct {
	cluster.View
	clusterMap cluster.Map
}

func (v *testView) Map() *cluster.Map                            { return &v.clusterMap }
func (*testView) GuessLeader(cluster.PartitionID) cluster.NodeID { return 1 }
func (*testView) LocalID() cluster.NodeID                        { return 1 }
func (*testView) IsDown(cluster.NodeID) bool                     { return false }

// fixture is a node with a mock partition leader.
type fixture struct {
	t                    testing.TB
	env                  platform.Env
	secret               security.Secret
	service              *Service
	mux                  *api.Mux
	client               *http.Client
	baseURL, grpcAddress string

	// acceptsGzip is set if the leader needs no decompressed body.
	acceptsGzip bool
	// notLeaderError, unless nil, is the reply to a reservation too.
	notLeaderError atomic.Pointer[status.Error]
	// storedDigest, unless nil, is the payload digest for which a lookup finds a batch.
	storedDigest *protocol.Digest

	mutex sync.Mutex
	// requests holds what the leader received.
	requests []protocol.AppendRequest
	// answer replaces the default answer of the leader, offset 7.
	reply func(context.Context, *protocol.AppendRequest) (*protocol.AppendResponse, error)
}

func startFixture(t testing.TB, env platform.Env, config Config) *fixture {
	f := &fixture{t: t, env: env, mux: api.NewMux(api.Config{Authorizer: tokenAuthorizer{}})}
	f.secret = security.GenerateSecret()
	node, err := transport.New(env, transport.Config{LocalID: 1, ListenAddress: "127.0.0.1:0", Secret: f.secret})
	require.NoError(t, err)
	t.Cleanup(func() { _ = node.Close() })
	protocol.AppendMethod.Handle(node, f.serveAppend)
	protocol.ReserveMethod.Handle(node, func(context.Context, cluster.NodeID, *protocol.ReserveRequest) (*protocol.ReserveResponse, error) {
		if refusal := f.notLeaderError.Load(); refusal != nil {
			return nil, refusal
		}
		return &protocol.ReserveResponse{}, nil
	})
	protocol.LookupMethod.Handle(node, f.serveLookup)

	config.View = &testView{clusterMap: cluster.Map{
		Version:    5,
		Nodes:      []cluster.Node{{ID: 1, HTTPURL: "http://n1:4318", GRPCAddress: "n1:4317"}},
		Partitions: []cluster.Partition{{ID: 0, Log: []cluster.Replica{{Node: 1}}}, {ID: 1, Log: []cluster.Replica{{Node: 1}}}},
		Slots: []cluster.SlotAssignment{
			{SlotRange: cluster.SlotRange{First: 0, Last: 32767}, Partition: 0},
			{SlotRange: cluster.SlotRange{First: 32768, Last: 65535}, Partition: 1},
		},
	}}
	config.Router, config.Transport, config.Meter = routing.NewRouter(config.View), node, traffic.NewMeter(env, config.ClusterKey)
	f.service, err = New(env, config)
	require.NoError(t, err)
	f.service.Register(f.mux)

	listener, server := f.listen(), leanhttp.NewServer(&http.Server{
		Handler: f.mux, ConnState: func(net.Conn, http.ConnState) {}, ErrorLog: log.Default(),
		ReadHeaderTimeout: readTimeout, ReadTimeout: readTimeout, IdleTimeout: time.Minute,
	}, ListHTTPPaths(), 0)
	go func() { _ = server.Serve(listener) }()
	f.baseURL = "http://" + listener.Addr().String()
	f.client = &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return env.Network.Dial(ctx, address) },
	}}
	f.grpcAddress = f.startGRPCServer(nil)
	t.Cleanup(func() {
		f.client.CloseIdleConnections()
		require.NoError(t, server.Close())
	})
	return f
}

func (f *fixture) listen() net.Listener {
	listener, err := f.env.Network.Listen(f.t.Context(), "127.0.0.1:0")
	require.NoError(f.t, err)
	return listener
}

func (f *fixture) startGRPCServer(tlsConfig *tls.Config) (address string) {
	listener, server := f.listen(), f.service.NewGRPCServer(f.mux, tlsConfig)
	go func() { _ = server.Serve(listener) }()
	f.t.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String()
}

// runSimulated also checks that test leaves no memory reserved.
func runSimulated(t *testing.T, config Config, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, simnet.New(1).AddHost("n1").NewEnv(vfs.NewMem()), config)
		test(t, f)
		time.Sleep(time.Second)
		if usedBytes := f.service.budget.usedBytes.Load(); usedBytes != 0 {
			t.Errorf("%d bytes are still reserved, expected 0", usedBytes)
		}
		requireDrained(t, f.service.admission)
	})
}

func (f *fixture) serveAppend(ctx context.Context, _ cluster.NodeID, request *protocol.AppendRequest) (*protocol.AppendResponse, error) {
	f.mutex.Lock()
	reply := f.reply
	_, isBenchmark := f.t.(*testing.B)
	if !isBenchmark {
		received := *request
		received.Body, received.Gzip = bytes.Clone(request.Body), bytes.Clone(request.Gzip)
		f.requests = append(f.requests, received)
	}
	f.mutex.Unlock()
	if request.Gzip != nil && request.Body == nil && !isBenchmark && !f.acceptsGzip {
		return nil, protocol.ErrNeedsBody
	}
	if reply != nil {
		return reply(ctx, request)
	}
	return &protocol.AppendResponse{Partition: request.Partition, Offset: 7}, nil
}

func (f *fixture) serveLookup(_ context.Context, _ cluster.NodeID, request *protocol.LookupRequest) (*protocol.AppendResponse, error) {
	if f.storedDigest == nil || request.PayloadDigest != *f.storedDigest {
		return nil, status.Errorf(status.NotFound, "the ingest ID is unused")
	}
	return &protocol.AppendResponse{Offset: 7, Replayed: true}, nil
}

func (f *fixture) setReply(response *protocol.AppendResponse, err error) {
	if f.notLeaderError.Store(nil); status.Is(err, status.NotLeader) {
		f.notLeaderError.Store(status.FromError(err))
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.reply = func(context.Context, *protocol.AppendRequest) (*protocol.AppendResponse, error) {
		return response, err
	}
}

func (f *fixture) getLastRequest() protocol.AppendRequest {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.requests[len(f.requests)-1]
}

type httpReply struct {
	status int
	header http.Header
	body   []byte
}

// send makes a request with a valid token and the protobuf content type, unless
// headers, pairs of name and value, replace them.
func (f *fixture) send(method, path string, body io.Reader, headers ...string) httpReply {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.baseURL+path, body)
	require.NoError(f.t, err)
	headers = append([]string{"Authorization", "Bearer " + testToken, "Content-Type", protobufContentType}, headers...)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := f.client.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return httpReply{status: response.StatusCode, header: response.Header, body: content}
}

func (f *fixture) requireStatus(expectedStatus int, path string, body []byte, headers ...string) httpReply {
	f.t.Helper()
	reply := f.send(http.MethodPost, path, bytes.NewReader(body), headers...)
	if reply.status != expectedStatus {
		f.t.Fatalf("POST %s with %d bytes and %q = %d %q, expected %d", path, len(body), headers, reply.status, reply.body, expectedStatus)
	}
	return reply
}

func generateBody(signal record.Signal, recordCount int) []byte {
	mix := map[record.Signal]workload.Mix{record.Traces: {Spans: 1}, record.Logs: {Logs: 1}, record.Metrics: {Points: 1}}[signal]
	var batch workload.Batch
	workload.New(workload.Config{Seed: 1, Mix: mix, BatchSize: recordCount, RiderCount: 1000}).NewGenerator(0).Next(&batch, time.Unix(1_800_000_000, 0))
	return batch.Body
}

package erasure_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/interfaces/erasureapi"
	"github.com/torvik/tombline/internal/interfaces/reader"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/roles/links"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/membertest"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

const (
	controllerCount     = 3
	partitionCount      = 2
	maxProvisionalCount = 4096
	// maxDirectCallCount makes the removal counts use delegates, and the pending markers from 5 nodes on.
	maxDirectCallCount = 1
)

// must returns value, and fails the test by a panic if err is set.
func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.WaitUntil(t, 2*time.Minute, 100*time.Millisecond, description, condition)
}

// testNode has the real control plane, ledger and HTTP API. Its consumers are
// simulated: each acknowledges the tombstone set of the node, unless adjust intervenes.
type testNode struct {
	name          string
	env           platform.Env
	host          *simnet.Host
	clock         *clusterclock.Clock
	transport     *transport.Transport
	agent         *membership.Agent
	controlClient *control.Client
	group         *control.Group
	service       *erasure.Service
	tombstones    *tombstone.Set
	ledger        *erasure.Client
	mux           *api.Mux
	api           *client.Client
	closers       []func()

	mutex  sync.Mutex
	adjust func(*cluster.Acknowledgement)

	isDiskCritical atomic.Bool
	backfill       cluster.BackfillProgress
}

type testCluster struct {
	t       testing.TB
	network *simnet.Network
	nodes   []*testNode
	finder  fakeFinder
	// markerCallCount counts the calls with pending markers that the controllers have received.
	markerCallCount atomic.Int64
	// provisionalDelay is the time.Duration that precedes each commit of provisional entries.
	provisionalDelay atomic.Int64
	// controllerRoles, unless nil, replaces cluster.AllRoles.
	controllerRoles []cluster.Role
	// addedRetention applies to the nodes that start later.
	addedRetention time.Duration
	// These are those of links.Config.
	maxDirectCallCount, maxProvisionalCount, coreCount int
	// adjustNode, unless nil, may change env, and returns the roles of the node at index.
	adjustNode func(index int, env *platform.Env) []cluster.Role
}

// runCluster runs test in virtual time. The first controllerCount nodes are the controllers.
func runCluster(t *testing.T, nodeCount int, test func(*testing.T, *testCluster), controllerRoles ...cluster.Role) {
	cryptotest.SetGlobalRandom(t, 1)
	synctest.Test(t, func(t *testing.T) {
		test(t, startCluster(t, nodeCount, func() (vfs.FS, string) { return vfs.NewCrashableMem(), "/data" }, controllerRoles...))
	})
}

func startCluster(t testing.TB, nodeCount int, newDisk func() (vfs.FS, string), controllerRoles ...cluster.Role) *testCluster {
	c := newTestCluster(t, nodeCount)
	c.controllerRoles = controllerRoles
	c.startNodes(newDisk)
	return c
}

func newTestCluster(t testing.TB, nodeCount int) *testCluster {
	return &testCluster{t: t, network: simnet.New(1), nodes: make([]*testNode, nodeCount), maxDirectCallCount: maxDirectCallCount, maxProvisionalCount: maxProvisionalCount}
}

func (c *testCluster) startNodes(newDisk func() (vfs.FS, string)) {
	var starts sync.WaitGroup
	for index := range c.nodes {
		fs, directory := newDisk()
		starts.Go(func() { c.startNode(index, fs, directory) })
	}
	starts.Wait()
	c.t.Cleanup(func() {
		for _, node := range c.nodes {
			node.stop()
		}
	})
	waitUntil(c.t, "the partitions are placed", func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return len(node.agent.Map().Partitions) == 0 })
	})
}

func (c *testCluster) startNode(index int, fs vfs.FS, directory string) *testNode {
	n := &testNode{name: fmt.Sprintf("n%d", index+1)}
	c.nodes[index] = n
	n.host = c.network.AddHost(n.name)
	n.env = n.host.NewEnv(fs)
	n.env.ObserveStep = func(name string, isFinished bool) {
		if name == "erasure.settle_markers" && !isFinished {
			c.markerCallCount.Add(1)
		}
		if name == "erasure.add_provisional" && !isFinished {
			time.Sleep(time.Duration(c.provisionalDelay.Load()))
		}
	}
	identity := must(membership.OpenIdentity(n.env, directory))
	n.clock = identity.Clock()
	roles := cluster.AllRoles
	if index >= controllerCount {
		roles = cluster.AllRoles[1:]
	} else if c.controllerRoles != nil {
		roles = c.controllerRoles
	}
	if c.adjustNode != nil {
		roles = c.adjustNode(index, &n.env)
	}
	file := settings.GetDefaults()
	file.LinkHorizon = linkHorizon
	var err error
	n.agent, n.transport, err = membertest.OpenAgent(n.env, identity, n.name, roles, file)
	must(0, err)
	raft := multiraft.NewHost(n.env, n.transport, multiraft.Config{})
	n.closers = append(n.closers, func() { _ = identity.Close() }, func() { raft.Close() })
	n.controlClient = control.NewClient(n.transport, n.agent.ListControllers, func() int { return len(c.nodes) })

	var startControl func([]cluster.NodeID) error
	if index < controllerCount {
		startControl = func(initialVoters []cluster.NodeID) error {
			n.group = must(control.Open(n.env, raft, n.transport, directory+"/control"))
			n.closers = append(n.closers, func() { _ = n.group.Close() })
			n.service = erasure.NewService(n.env, n.group, n.transport, controller.NewService(n.env, n.group, n.transport, controller.Config{
				PartitionCount: partitionCount, ExpectedNodeCount: len(c.nodes), Secret: peertest.Secret, LedgerHead: func() logpos.Sequence { return n.service.Ledger.Head() },
				Clock: identity.Clock(),
			}), links.Config{View: n.agent, MaxDirectCallCount: c.maxDirectCallCount, MaxProvisionalCount: c.maxProvisionalCount, CoreCount: c.coreCount,
				Finder: &c.finder, Clock: identity.Clock(), Horizon: settings.Fixed(linkHorizon), Retention: settings.Fixed(retention + c.addedRetention)})
			return n.group.Start(initialVoters)
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	must(0, n.agent.Join(ctx, n.transport, n.controlClient, startControl))
	n.tombstones = must(tombstone.Open(n.env, directory+"/tombstones", n.agent.ClusterKey()))
	n.ledger = erasure.NewClient(n.env, n.controlClient, n.agent, n.transport, n.tombstones, routing.NewRouter(n.agent), c.maxDirectCallCount)
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() { _ = n.agent.Run(ctx, n.collectReport) })
	n.closers = append(n.closers, func() { _ = n.tombstones.Close() }, n.ledger.Close, heartbeats.Wait, cancel)

	n.mux = api.NewMux(api.Config{Dev: true})
	erasureapi.Register(n.mux, n.ledger, func(context.Context, *tombstone.View) []string { return nil },
		func(*http.Request) (*reader.Response, error) { return nil, nil })
	n.api = must(membertest.NewClient(n.mux))
	return n
}

func (n *testNode) stop() {
	_ = n.transport.Close()
	for _, closer := range slices.Backward(n.closers) {
		closer()
	}
	n.closers = nil
}

// crashNode cuts the power of a node and returns what its disk then holds.
func (c *testCluster) crashNode(index int) vfs.FS {
	node := c.nodes[index]
	node.host.Crash()
	disk := node.env.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	node.stop()
	return disk
}

func (c *testCluster) findLeaderIndex() (index int) {
	waitUntil(c.t, "a controller leads", func() bool {
		index = slices.IndexFunc(c.nodes[:controllerCount], func(node *testNode) bool { return node.closers != nil && node.group.Raft().Status().IsLeader })
		return index >= 0
	})
	return index
}

func (n *testNode) setAdjustment(adjust func(*cluster.Acknowledgement)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.adjust = adjust
}

// holdBack keeps the consumers of kind on n at limit.
func (n *testNode) holdBack(kind cluster.ConsumerKind, limit watermark.Stamp) {
	n.setAdjustment(func(acknowledgement *cluster.Acknowledgement) {
		if acknowledgement.Kind == kind {
			acknowledgement.Watermark = acknowledgement.Watermark.Min(limit)
		}
	})
}

func (n *testNode) collectReport() cluster.Report {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	report := cluster.Report{Serving: true, Backfill: n.backfill, IsDiskCritical: n.isDiskCritical.Load()}
	for _, consumer := range n.agent.Map().ListConsumers() {
		if consumer.Node == n.agent.LocalID() {
			acknowledgement := cluster.Acknowledgement{Kind: consumer.Kind, Epoch: consumer.Epoch, Watermark: n.tombstones.View().Stamp()}
			if n.adjust != nil {
				n.adjust(&acknowledgement)
			}
			report.Acknowledgements = append(report.Acknowledgements, acknowledgement)
		}
	}
	return report
}

// send makes a request with body as it is. headers alternates names and values.
func (n *testNode) send(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, "http://localhost"+path, strings.NewReader(body))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	recorder := httptest.NewRecorder()
	n.mux.ServeHTTP(recorder, request)
	return recorder
}

func (n *testNode) erase(key, value string) *client.Erasure {
	return must(n.api.FileErasure(context.Background(), makeRequest(key, value)))
}

func (n *testNode) getStatus(erasure *client.Erasure) *client.Erasure {
	return must(n.api.GetErasure(context.Background(), erasure.ID))
}

func (n *testNode) waitForCompletion(erasure *client.Erasure) *client.Erasure {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return must(n.api.WaitForErasure(ctx, erasure.ID))
}

// findTombstone returns the sequence that erased value, once n has the whole ledger.
func (n *testNode) findTombstone(key, value string) logpos.Sequence {
	view := must(n.tombstones.WaitFor(context.Background(), must(n.ledger.ReadHead(context.Background()))))
	sequence, _, err := view.Lookup(must(view.Matcher().DigestSubject(key, value)))
	return must(sequence, err)
}

func (n *testNode) readGauge(name string) float64 {
	for _, family := range must(n.env.Metrics.(*prometheus.Registry).Gather()) {
		if family.GetName() == name {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	panic("no metric " + name)
}

func makeRequest(key, value string) client.ErasureRequest {
	return client.ErasureRequest{Subjects: []client.Subject{{Key: key, Value: value}}}
}

// makeRequests returns one request for each of the riders first to first+count-1.
func makeRequests(first, count int) []client.ErasureRequest {
	requests := make([]client.ErasureRequest, count)
	for index := range requests {
		requests[index] = makeRequest("user.id", fmt.Sprint("r-", first+index))
	}
	return requests
}

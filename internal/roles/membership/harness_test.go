package membership_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/interfaces/clusterapi"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/testsupport/membertest"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

const (
	dataDirectory = "/data"
	// payloadPath stands for the data of a node.
	payloadPath = dataDirectory + "/payload"
	repairDelay = 15 * time.Second
)

var dataRoles = []cluster.Role{cluster.RoleCollector, cluster.RoleStorage, cluster.RoleQuery}

// testCluster runs real agents and controllers. The replicas are simulated: each
// is synced while its node runs.
type testCluster struct {
	t       *testing.T
	network *simnet.Network
	config  controller.Config
	start   time.Time
	nodes   map[string]*testNode
	// running holds the ID of each node that has joined and runs.
	running sync.Map
	// revocationVersion is what the controllers announce.
	revocationVersion atomic.Uint64
}

// testNode is one process, which restarts itself on membership.ErrRestart.
type testNode struct {
	name   string
	roles  []cluster.Role
	fs     *vfs.MemFS
	host   *simnet.Host
	cancel context.CancelFunc
	done   chan struct{}
	err    error

	boot              atomic.Pointer[testBoot] // nil until Join has returned
	controlStartCount atomic.Int32
}

type testBoot struct {
	agent    *membership.Agent
	identity *membership.Identity
	api      *client.Client
	service  *controller.Service
	advance  control.Command[advanceRequest, bool]
}

type advanceRequest struct {
	Stamp           watermark.Stamp
	RegistryVersion uint64
}

// runCluster calls test with n1 to n3 as controllers and further nodes up to nodeCount.
func runCluster(t *testing.T, nodeCount int, test func(*testCluster)) {
	runEmptyCluster(t, func(c *testCluster) {
		c.config.ExpectedNodeCount = nodeCount
		for number := 1; number <= nodeCount; number++ {
			c.startNode(fmt.Sprint("n", number), vfs.NewCrashableMem())
		}
		c.waitUntilHealthy(nodeCount)
		test(c)
	})
}

func runEmptyCluster(t *testing.T, test func(*testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, network: simnet.New(1), start: time.Now(), nodes: map[string]*testNode{}}
		c.config = controller.Config{Settings: settings.GetDefaults(), Secret: peertest.Secret, LedgerHead: func() logpos.Sequence { return 42 }}
		c.config.Settings.RepairDelay, c.config.Settings.RegroupInterval = repairDelay, 0
		c.config.ReadRevocationVersion = func(control.Reader) (uint64, error) { return c.revocationVersion.Load(), nil }
		defer func() {
			for name := range c.nodes {
				c.crashNode(name)
			}
		}()
		test(c)
	})
}

func (c *testCluster) startNode(name string, fs *vfs.MemFS) *testNode {
	ctx, cancel := context.WithCancel(context.Background())
	node := &testNode{name: name, roles: dataRoles, fs: fs, host: c.network.AddHost(name), cancel: cancel, done: make(chan struct{})}
	if slices.Contains([]string{"n1", "n2", "n3"}, name) {
		node.roles = cluster.AllRoles
	}
	c.nodes[name] = node
	go func() {
		defer close(node.done)
		for node.err = membership.ErrRestart; errors.Is(node.err, membership.ErrRestart); {
			node.err = c.runBoot(ctx, node)
		}
	}()
	return node
}

// crashNode cuts the power of a node and returns what its disk holds.
func (c *testCluster) crashNode(name string) *vfs.MemFS {
	node := c.nodes[name]
	delete(c.nodes, name)
	node.host.Crash()
	disk := copyDisk(node.fs)
	node.cancel()
	<-node.done
	return disk
}

func copyDisk(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }

func (c *testCluster) runBoot(ctx context.Context, node *testNode) error {
	env := node.host.NewEnv(node.fs)
	identity, err := membership.OpenIdentity(env, dataDirectory)
	if err != nil {
		return err
	}
	defer identity.Close()
	agent, peers, err := membertest.OpenAgent(env, identity, node.name, node.roles, c.config.Settings)
	if err != nil {
		return err
	}
	defer peers.Close()
	controlClient := control.NewClient(peers, agent.ListControllers, func() int { return 1 })
	boot := &testBoot{agent: agent, identity: identity}

	var startControl func([]cluster.NodeID) error
	if slices.Contains(node.roles, cluster.RoleController) {
		host := multiraft.NewHost(env, peers, multiraft.Config{})
		defer host.Close()
		group, err := control.Open(env, host, peers, dataDirectory+"/control")
		if err != nil {
			return err
		}
		defer group.Close()
		boot.service = controller.NewService(env, group, peers, c.config)
		boot.advance = control.RegisterCommand(group, "advance", func(tx *control.Tx, request *advanceRequest) (*bool, error) {
			isAccepted, err := controller.AdvanceCompleted(tx, boot.service, request.Stamp, request.RegistryVersion)
			return &isAccepted, err
		})
		startControl = func(voters []cluster.NodeID) error {
			node.controlStartCount.Add(1)
			return group.Start(voters)
		}
	}
	if err := agent.Join(ctx, peers, controlClient, startControl); err != nil {
		return err
	}
	mux := api.NewMux(api.Config{Dev: true})
	clusterapi.Register(mux, controlClient)
	if boot.api, err = membertest.NewClient(mux); err != nil {
		return err
	}
	c.running.Store(identity.ID(), true)
	node.boot.Store(boot)
	defer c.running.Delete(identity.ID())
	defer node.boot.Store(nil)
	return agent.Run(ctx, func() cluster.Report { return c.buildReport(agent) })
}

func (c *testCluster) buildReport(agent *membership.Agent) cluster.Report {
	report, clusterMap := cluster.Report{Serving: true}, agent.Map()
	for _, partition := range clusterMap.Partitions {
		leaderReport := cluster.LeaderReport{
			Partition: partition.ID, Term: uint64(time.Since(c.start)), MapVersion: clusterMap.Version, OpenSlots: []cluster.SlotRange{{Last: cluster.SlotCount - 1}},
		}
		var leader cluster.NodeID
		voterCount := 0
		for index, replica := range slices.Concat(partition.Log, partition.Storage) {
			if replica.Node == agent.LocalID() {
				report.Replicas = append(report.Replicas, cluster.ReplicaReport{
					Partition: partition.ID, Epoch: replica.Epoch, Through: 100, LastIndex: 100, CaughtUp: true, Destroyed: replica.State == cluster.ReplicaDestroying,
					IsRedundant: replica.State == cluster.ReplicaLeaving,
				})
			}
			if _, isRunning := c.running.Load(replica.Node); !isRunning || (replica.State != cluster.ReplicaJoining && replica.State != cluster.ReplicaActive) {
				continue
			}
			leaderReport.Synced = append(leaderReport.Synced, replica.Epoch)
			if index < len(partition.Log) && replica.State == cluster.ReplicaActive {
				voterCount++
				if leader == 0 || replica.Epoch == partition.PreferredLeader {
					leader = replica.Node
				}
			}
		}
		if leader == agent.LocalID() && (voterCount >= 2 || partition.LogRecoveryCount > 0) {
			report.Leaders = append(report.Leaders, leaderReport)
		}
	}
	return report
}

func (c *testCluster) getBoot(name string) *testBoot { return c.nodes[name].boot.Load() }

func (c *testCluster) getID(name string) cluster.NodeID { return c.getBoot(name).agent.LocalID() }

// waitUntil polls the cluster description through n1 until condition holds, and returns it.
func (c *testCluster) waitUntil(description string, condition func(*client.Cluster) bool) *client.Cluster {
	c.t.Helper()
	var state *client.Cluster
	var err error
	for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(250 * time.Millisecond) {
		if boot := c.getBoot("n1"); boot != nil {
			if state, err = boot.api.GetCluster(c.t.Context()); err == nil && condition(state) {
				return state
			}
		}
	}
	c.t.Fatalf("timeout waiting until %s; last state %+v, error %v", description, state, err)
	return nil
}

// waitUntilHealthy waits for upCount nodes, 3 control voters and complete partitions.
func (c *testCluster) waitUntilHealthy(upCount int) *client.Cluster {
	c.t.Helper()
	return c.waitUntil("the cluster is healthy", func(state *client.Cluster) bool {
		actualUpCount, voterCount := 0, 0
		for _, node := range state.Nodes {
			if node.State == client.NodeUp {
				actualUpCount++
			}
			if node.ControlVoter {
				voterCount++
			}
		}
		return actualUpCount == upCount && voterCount == 3 && len(state.Partitions) > 0 && !slices.ContainsFunc(state.Partitions, func(partition client.Partition) bool {
			return partition.UnderReplicated || partition.Leader == ""
		})
	})
}

func (c *testCluster) waitUntilState(id cluster.NodeID, expected string) *client.Cluster {
	c.t.Helper()
	return c.waitUntil(fmt.Sprintf("node %s is %s", id, expected), func(state *client.Cluster) bool { return findNode(state, id).State == expected })
}

func (c *testCluster) waitUntilExited(node *testNode) {
	c.t.Helper()
	select {
	case <-node.done:
	case <-time.After(time.Minute):
		c.t.Fatalf("timeout waiting until %s exits", node.name)
	}
}

func findNode(state *client.Cluster, id cluster.NodeID) client.Node {
	for _, node := range state.Nodes {
		if node.ID == id.String() {
			return node
		}
	}
	return client.Node{}
}

// listReplicaStates returns the distinct states of the replicas on the node with id.
func listReplicaStates(state *client.Cluster, id cluster.NodeID) []string {
	var states []string
	for _, partition := range state.Partitions {
		for _, replica := range slices.Concat(partition.Log, partition.Storage) {
			if replica.NodeID == id.String() {
				states = append(states, replica.State)
			}
		}
	}
	slices.Sort(states)
	return slices.Compact(states)
}

func (c *testCluster) findControllerLeader() *testBoot {
	return c.getBoot(c.waitUntil("a controller leads", func(state *client.Cluster) bool { return state.ControllerLeader != "" }).ControllerLeader)
}

func (c *testCluster) decommission(id cluster.NodeID, request client.DecommissionRequest) error {
	_, err := c.getBoot("n1").api.DecommissionNode(c.t.Context(), id.String(), request)
	return err
}

func (c *testCluster) writePayload(name string) {
	require.NoError(c.t, platform.WriteFileAtomically(c.nodes[name].fs, payloadPath, []byte("records")))
}

func hasPayload(fs vfs.FS) bool {
	_, err := fs.Stat(payloadPath)
	return err == nil
}

func requireStatus(t *testing.T, err error, expected int) {
	t.Helper()
	if !client.HasStatus(err, expected) {
		t.Fatalf("error = %v, expected HTTP %d", err, expected)
	}
}

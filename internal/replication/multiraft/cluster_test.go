package multiraft

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"hash/crc64"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

func waitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	require.WaitUntil(t, timeout, 5*time.Millisecond, description, condition)
}

// testCluster is one group on a simulated network. Replica IDs are node IDs.
type testCluster struct {
	hostConfig Config
	t          *testing.T
	random     *rand.Rand
	network    *simnet.Network
	nodes      map[uint64]*testNode

	// reducibleIndex is the last entry that a standby may get.
	reducibleIndex atomic.Uint64
	// bytesPerSecond, unless 0, limits what the dialing side of each connection writes.
	bytesPerSecond atomic.Int64

	// mutex guards the history, against which every replica is checked.
	mutex        sync.Mutex
	hashByIndex  map[logpos.Index]uint64
	leaderByTerm map[uint64]uint64
	// maxApplied is the highest index that any replica has applied.
	maxApplied logpos.Index
}

type testNode struct {
	id        uint64
	memory    *vfs.MemFS
	network   *simnet.Host
	transport *transport.Transport
	host      *Host
	group     *Group
	machine   *testMachine

	syncDelay, prepareDelay atomic.Int64
	isDiskFull              atomic.Bool
}

// runCluster runs test with voters 1 to voterCount.
func runCluster(t *testing.T, seed uint64, voterCount int, test func(*testCluster)) {
	runClusterWithConfig(t, Config{}, seed, voterCount, test)
}

func runClusterWithConfig(t *testing.T, hostConfig Config, seed uint64, voterCount int, test func(*testCluster)) {
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{hostConfig: hostConfig, t: t, random: rand.New(rand.NewPCG(seed, 1)), network: simnet.New(seed), nodes: map[uint64]*testNode{}}
		c.discardHistory()
		defer func() {
			for id := range c.nodes {
				c.crashNode(id)
			}
		}()
		var voters []uint64
		for id := range uint64(voterCount) {
			voters = append(voters, id+1)
		}
		for _, id := range voters {
			require.NoError(t, c.startNode(id, vfs.NewCrashableMem(), GroupConfig{InitialVoters: voters}))
		}
		test(c)
	})
}

func (c *testCluster) discardHistory() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hashByIndex, c.leaderByTerm, c.maxApplied = map[logpos.Index]uint64{}, map[uint64]uint64{}, 0
}

func (c *testCluster) startNode(id uint64, memory *vfs.MemFS, config GroupConfig) error {
	node := &testNode{id: id, memory: memory, network: c.network.AddHost(peertest.GetHostName(id))}
	env := node.network.NewEnv(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Duration(node.syncDelay.Load()))
		} else if operation.Kind == errorfs.OpFileWriteAt && node.isDiskFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	})))
	env.Network = throttledNetwork{env.Network, &c.bytesPerSecond}
	node.syncDelay.Store(int64(500 * time.Microsecond))
	var err error
	node.transport = peertest.OpenTransport(c.t, env, id)
	node.host = NewHost(env, node.transport, c.hostConfig)
	node.machine = &testMachine{cluster: c, node: node, hashByIndex: map[logpos.Index]uint64{}}
	config.GroupID, config.ReplicaID, config.Directory, config.StateMachine = 1, id, "/wal", node.machine
	config.InitialData = make([]byte, 8)
	config.ResolveNode = func(replicaID uint64) (cluster.NodeID, bool) { return cluster.NodeID(replicaID), true }
	config.IsBoundary = func(data []byte) bool { return data[0] == 'B' }
	config.Standby = reduceThrough(&c.reducibleIndex)
	c.nodes[id] = node
	if node.group, err = node.host.StartGroup(config); err != nil {
		c.crashNode(id)
	}
	return err
}

// crashNode cuts the power of a node and returns its disk.
func (c *testCluster) crashNode(id uint64) *vfs.MemFS {
	node := c.nodes[id]
	delete(c.nodes, id)
	node.machine.isCrashed.Store(true)
	node.network.Crash()
	image := node.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: c.random.IntN(3) * 50, RNG: c.random})
	node.host.Close()
	require.NoError(c.t, node.transport.Close())
	return image
}

// findLeader returns the node that leads in the highest term, or nil.
func (c *testCluster) findLeader() (leader *testNode) {
	var highestTerm uint64
	for _, node := range c.nodes {
		if term := node.machine.leaderTerm.Load(); term > highestTerm && !node.machine.isCrashed.Load() {
			leader, highestTerm = node, term
		}
	}
	return leader
}

func (c *testCluster) waitForLeader() *testNode {
	c.t.Helper()
	waitUntil(c.t, 15*time.Second, "a leader is elected", func() bool { return c.findLeader() != nil })
	return c.findLeader()
}

func (c *testCluster) getFollower(leader *testNode) *testNode {
	for id := uint64(1); ; id++ {
		if node := c.nodes[id]; node != nil && node != leader {
			return node
		}
	}
}

func (c *testCluster) getMaxApplied() logpos.Index {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.maxApplied
}

func (c *testCluster) waitForApplied(ids ...uint64) {
	c.t.Helper()
	index := c.getMaxApplied()
	for _, id := range ids {
		waitUntil(c.t, 20*time.Second, fmt.Sprintf("replica %d has applied %d", id, index), func() bool { return c.nodes[id].group.Status().Applied >= index })
	}
}

// reconcile makes members the voters.
func (c *testCluster) reconcile(members ...uint64) {
	c.t.Helper()
	waitUntil(c.t, time.Minute, fmt.Sprintf("the voters are %v", members), func() bool {
		leader := c.waitForLeader()
		current := leader.group.Status()
		leader.group.Reconcile(current.Term, members)
		return fmt.Sprint(current.Voters, current.Learners) == fmt.Sprint(members, []uint64{})
	})
}

// testEntryHeaderBytes hold the kind and the sequence number of an entry. Padding follows.
const testEntryHeaderBytes = 9

// propose proposes an entry with the next sequence number of the node's term.
func (n *testNode) propose(kind byte, size int) (sequence uint64, err error) {
	m := n.machine
	m.mutex.Lock()
	defer m.mutex.Unlock()
	data := binary.LittleEndian.AppendUint64([]byte{kind}, m.proposedSequence+1)
	if err := n.group.Propose(m.leaderTerm.Load(), append(data, make([]byte, size)...)); err != nil {
		return 0, err
	}
	m.proposedSequence++
	return m.proposedSequence, nil
}

// write proposes an entry and waits until the node has applied it.
func (n *testNode) write(timeout time.Duration) error {
	term := n.machine.leaderTerm.Load()
	sequence, err := n.propose('D', 100)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return n.machine.changed.WaitUntil(ctx, func() bool {
		n.machine.mutex.Lock()
		defer n.machine.mutex.Unlock()
		return n.machine.appliedTerm == term && n.machine.appliedSequence >= sequence
	})
}

// compact compacts the log at distance entries before the applied index, if that is possible.
func (n *testNode) compact(distance logpos.Index) error {
	n.machine.mutex.Lock()
	index := n.machine.index - min(distance, n.machine.index)
	hash, ok := n.machine.hashByIndex[index]
	n.machine.mutex.Unlock()
	if !ok {
		return nil
	}
	return n.group.Compact(index, binary.LittleEndian.AppendUint64(nil, hash))
}

// testMachine hashes the log and checks the guarantees of StateMachine.
type testMachine struct {
	cluster    *testCluster
	node       *testNode
	leaderTerm atomic.Uint64
	// isCrashed is set when the node's disk image is taken; what follows never happened.
	isCrashed atomic.Bool
	changed   platform.Notifier

	mutex                             sync.Mutex
	index                             logpos.Index
	hash                              uint64
	preparedIndex                     logpos.Index
	hashByIndex                       map[logpos.Index]uint64
	appliedTerm                       uint64
	appliedSequence, proposedSequence uint64
	restoreCount                      int
}

func (m *testMachine) recordState() {
	m.hashByIndex[m.index] = m.hash
	c := m.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if m.isCrashed.Load() {
		return
	}
	if expected, ok := c.hashByIndex[m.index]; ok && expected != m.hash {
		c.t.Errorf("replica %d has hash %x at index %d, expected %x", m.node.id, m.hash, m.index, expected)
	}
	c.hashByIndex[m.index], c.maxApplied = m.hash, max(c.maxApplied, m.index)
}

func (m *testMachine) Apply(entries []Entry) {
	defer m.changed.Notify()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range entries {
		if entry.Index != m.index+1 {
			m.cluster.t.Errorf("replica %d applied index %d after %d", m.node.id, entry.Index, m.index)
		}
		if entry.Term != m.appliedTerm {
			m.appliedTerm, m.appliedSequence = entry.Term, 0
		}
		if entry.Data != nil {
			sequence := binary.LittleEndian.Uint64(entry.Data[1:])
			if m.appliedSequence != 0 && sequence != m.appliedSequence+1 {
				m.cluster.t.Errorf("proposal %d of term %d follows %d", sequence, entry.Term, m.appliedSequence)
			}
			m.appliedSequence = sequence
		}
		m.index, m.hash = entry.Index, crc64.Update(m.hash+entry.Term, crc64.MakeTable(crc64.ISO), entry.Data[:min(len(entry.Data), testEntryHeaderBytes)])
		if m.cluster.hostConfig.StandbyBytesPerSecond == 0 {
			m.hash += uint64(crc32.ChecksumIEEE(entry.Data))
		}
		m.recordState()
	}
}

func (m *testMachine) Restore(index logpos.Index, data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.index != 0 && m.preparedIndex != index {
		m.cluster.t.Errorf("replica %d restored snapshot %d after preparing %d", m.node.id, index, m.preparedIndex)
	}
	m.index, m.hash, m.appliedTerm = index, binary.LittleEndian.Uint64(data), 0
	m.restoreCount++
	m.recordState()
	return nil
}

func (m *testMachine) PrepareSnapshot(ctx context.Context, _ cluster.NodeID, index logpos.Index, _ []byte) error {
	m.mutex.Lock()
	m.preparedIndex = index
	m.mutex.Unlock()
	return platform.Sleep(ctx, time.Duration(m.node.prepareDelay.Load()))
}

func (m *testMachine) SetLeadership(term uint64, isLeader bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	c := m.cluster
	if !isLeader {
		if previous := m.leaderTerm.Swap(0); previous != term {
			c.t.Errorf("replica %d ended term %d while leading in %d", m.node.id, term, previous)
		}
		return
	}
	m.proposedSequence = 0
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := m.leaderTerm.Swap(term); previous != 0 || m.appliedTerm != term || c.leaderByTerm[term] != 0 {
		c.t.Errorf("replica %d began term %d: previous term %d, applied term %d, other leader %d", m.node.id, term, previous, m.appliedTerm, c.leaderByTerm[term])
	}
	if !m.isCrashed.Load() {
		c.leaderByTerm[term] = m.node.id
	}
}

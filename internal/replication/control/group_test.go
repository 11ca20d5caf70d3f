package control

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

var seedCount = flag.Int("seeds", 4, "number of seeds of TestRandomFaults")

// addRequest adds Key once and counts it.
type addRequest struct {
	Key, DeletedKey string
	IsRefused       bool
}

var (
	addMethod   = transport.NewMethod[addRequest, uint64]("test.add")
	countMethod = transport.NewMethod[struct{}, uint64]("test.count")
)

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.WaitUntil(t, time.Minute, 20*time.Millisecond, description, condition)
}

func readCount(state Reader) (uint64, error) {
	value, found, err := state.Get([]byte("count"))
	if !found {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), nil
}

func listKeys(t testing.TB, state Reader, lower, upper []byte, reverse bool) (keys []string) {
	require.NoError(t, state.Scan(lower, upper, reverse, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	}))
	return keys
}

type testNode struct {
	memory    *vfs.MemFS
	network   *simnet.Host
	transport *transport.Transport
	host      *multiraft.Host
	group     *Group

	failsReads atomic.Bool
	addCommand Command[addRequest, uint64]
	// cachedCount mirrors the stored count through AfterCommit and OnRestore.
	cachedCount, restoreCount, leaderTaskCount atomic.Uint64
}

func (n *testNode) applyAdd(tx *Tx, request *addRequest) (*uint64, error) {
	count, err := readCount(tx)
	if _, found, _ := tx.Get([]byte(request.Key)); found || err != nil {
		return &count, err
	}
	count++
	tx.Set([]byte(request.Key), nil)
	tx.Set([]byte("count"), binary.BigEndian.AppendUint64(nil, count))
	if request.DeletedKey != "" {
		tx.Delete([]byte(request.DeletedKey))
	}
	tx.AfterCommit(func() { n.cachedCount.Add(1) })
	if request.IsRefused {
		return nil, status.Errorf(status.Conflict, "refused")
	}
	return &count, nil
}

type testCluster struct {
	t       *testing.T
	random  *rand.Rand
	network *simnet.Network
	nodes   map[uint64]*testNode
	client  *Client
}

func (c *testCluster) newTransport(env platform.Env, id uint64) *transport.Transport {
	config := peertest.MakeConfig(id)
	config.Release = version.Release{Versions: version.Range{Min: version.Baseline, Max: version.Baseline + 1}}
	created, err := transport.New(env, config)
	require.NoError(c.t, err)
	return created
}

func runCluster(t *testing.T, seed uint64, test func(*testCluster)) {
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 1)), network: simnet.New(seed), nodes: map[uint64]*testNode{}}
		clientTransport := c.newTransport(c.network.AddHost(peertest.GetHostName[uint64](100)).NewEnv(vfs.NewMem()), 100)
		defer clientTransport.Close()
		c.client = NewClient(clientTransport, func() []transport.Target {
			return []transport.Target{transport.To(1), transport.To(2), {Address: "host3:1"}}
		}, func() int { return 1 })
		defer func() {
			for id := range c.nodes {
				c.crashNode(id)
			}
		}()
		for id := range uint64(3) {
			require.NoError(t, c.openNode(id+1, vfs.NewCrashableMem()).Start([]cluster.NodeID{1, 2, 3}))
		}
		test(c)
	})
}

func (c *testCluster) openNode(id uint64, memory *vfs.MemFS) *Group {
	node := &testNode{memory: memory, network: c.network.AddHost(peertest.GetHostName(id))}
	env := node.network.NewEnv(wrapReadErrors(memory, &node.failsReads))
	node.transport = c.newTransport(env, id)
	node.host = multiraft.NewHost(env, node.transport, multiraft.Config{})
	g, err := Open(env, node.host, node.transport, "/control")
	require.NoError(c.t, err)
	node.group, c.nodes[id] = g, node
	g.checkpointBytes = 3 * entryOverheadBytes
	node.addCommand = RegisterCommand(g, "add", node.applyAdd)
	HandleOnLeader(g, addMethod, func(ctx context.Context, _ cluster.NodeID, request *addRequest) (*uint64, error) {
		return node.addCommand.Propose(ctx, request)
	})
	HandleOnLeader(g, countMethod, func(ctx context.Context, _ cluster.NodeID, _ *struct{}) (*uint64, error) {
		if err := g.ReadIndex(ctx); err != nil {
			return nil, err
		}
		return new(node.cachedCount.Load()), nil
	})
	g.OnRestore(func() error {
		count, err := readCount(g)
		node.cachedCount.Store(count)
		node.restoreCount.Add(1)
		return err
	})
	g.RunWhileLeader(func(ctx context.Context) {
		if node.leaderTaskCount.Add(1) != 1 {
			c.t.Error("two leader tasks are running on one node")
		}
		<-ctx.Done()
		time.Sleep(10 * time.Millisecond)
		node.leaderTaskCount.Store(0)
	})
	return g
}

func (c *testCluster) crashNode(id uint64) *vfs.MemFS {
	node := c.nodes[id]
	delete(c.nodes, id)
	node.network.Crash()
	image := node.memory.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(c.t, node.group.Close())
	node.host.Close()
	require.NoError(c.t, node.transport.Close())
	return image
}

func (c *testCluster) add(request addRequest) (*uint64, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	return Call(ctx, c.client, addMethod, &request)
}

func (c *testCluster) addKeys(prefix string, keyCount int) {
	for index := range keyCount {
		_, err := c.add(addRequest{Key: fmt.Sprint(prefix, index)})
		require.NoError(c.t, err)
	}
}

func (c *testCluster) waitForLeader() (leaderID uint64) {
	waitUntil(c.t, "a leader is elected", func() bool {
		for id, node := range c.nodes {
			if node.leaderTaskCount.Load() == 1 {
				leaderID = id
			}
		}
		return leaderID != 0
	})
	return leaderID
}

// expectCount waits until every node has count and the same keys.
func (c *testCluster) expectCount(count uint64) {
	c.t.Helper()
	var expected []string
	for id, node := range c.nodes {
		waitUntil(c.t, fmt.Sprintf("node %d has count %d", id, count), func() bool { return node.cachedCount.Load() == count })
		actual := listKeys(c.t, node.group, nil, nil, false)
		if stored, _ := readCount(node.group); stored != count || expected != nil && !slices.Equal(actual, expected) {
			c.t.Fatalf("node %d has count %d and keys %v, expected %d and %v", id, stored, actual, count, expected)
		}
		expected = actual
	}
}

func (c *testCluster) reconcile(members ...uint64) {
	waitUntil(c.t, fmt.Sprintf("the voters are %v", members), func() bool {
		replica := c.nodes[c.waitForLeader()].group.Raft()
		replica.Reconcile(replica.Status().Term, members)
		return slices.Equal(replica.Status().Voters, members)
	})
}

func TestCommandsAndReads(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addKeys("k/", 3)
		if _, err := c.add(addRequest{Key: "k/refused", IsRefused: true}); !status.Is(err, status.Conflict) {
			c.t.Fatalf("error is %v, expected Conflict", err)
		}
		if _, err := c.add(addRequest{Key: "k/reserved", DeletedKey: appliedKey}); !status.Is(err, status.InvalidArgument) {
			c.t.Fatalf("error is %v, expected InvalidArgument", err)
		}
		c.expectCount(3)
		leaderID := c.waitForLeader()
		follower := c.nodes[leaderID%3+1].group
		if actual := listKeys(c.t, follower, []byte("k/"), PrefixEnd([]byte("k/")), true); !slices.Equal(actual, []string{"k/2", "k/1", "k/0"}) {
			c.t.Fatalf("reverse scan returned %v", actual)
		}
		if err := follower.ReadIndex(c.t.Context()); !status.Is(err, status.NotLeader) || status.FromError(err).Leader != leaderID {
			c.t.Fatalf("error is %v, expected NotLeader with hint %d", err, leaderID)
		}
		c.crashNode(leaderID%3 + 1)
		if _, _, err := follower.Get([]byte("count")); !status.Is(err, status.Unavailable) {
			c.t.Fatalf("error after Close is %v, expected Unavailable", err)
		}
	})
}

func TestClientLeavesPausedLeader(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		for round := range 10 {
			c.addKeys(fmt.Sprint("before", round), 1)
			leader := c.nodes[c.waitForLeader()]
			leader.network.Pause()
			start := time.Now()
			c.addKeys(fmt.Sprint("after", round), 1)
			if elapsed := time.Since(start); elapsed > 4*time.Second {
				c.t.Errorf("the call took %v", elapsed)
			}
			leader.network.Resume()
			time.Sleep(5 * time.Second)
		}
	})
}

func TestClientFindsLeaderOutsideItsList(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		nonMember, err := transport.New(c.network.AddHost("new").NewEnv(vfs.NewMem()), transport.Config{LocalID: 101, ListenAddress: "new:1", Secret: peertest.Secret})
		require.NoError(t, err)
		defer nonMember.Close()
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		for id := range c.nodes {
			client := NewClient(nonMember, func() []transport.Target { return []transport.Target{{Address: peertest.GetHostName(id) + ":1"}} }, func() int { return 1 })
			if !c.nodes[id].group.Raft().Status().IsLeader {
				_, err := Call(ctx, client, countMethod, &struct{}{})
				require.NoError(t, err)
			}
		}
	})
}

func TestCallWithoutQuorumIsUnavailable(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addKeys("k/", 1)
		leaderID := c.waitForLeader()
		c.network.Partition([]string{peertest.GetHostName(leaderID)}, []string{peertest.GetHostName(leaderID%3 + 1)})
		c.crashNode((leaderID+1)%3 + 1)
		ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
		defer cancel()
		if _, err := Call(ctx, c.client, countMethod, &struct{}{}); !status.Is(err, status.Unavailable) {
			c.t.Fatalf("error is %v, expected Unavailable", err)
		}
	})
}

func TestStateTransferReplacesOldState(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addKeys("old/", 2)
		c.expectCount(2)
		laggingID := c.waitForLeader()%3 + 1
		require.NoError(c.t, c.nodes[laggingID].group.syncDatabase())
		image := c.crashNode(laggingID)
		time.Sleep(5 * time.Second)
		_, err := c.add(addRequest{Key: "deleter", DeletedKey: "old/1"})
		require.NoError(c.t, err)
		c.addKeys("new/", 14)
		require.NoError(c.t, c.openNode(laggingID, image).Start(nil))
		require.NoError(c.t, c.openNode(4, vfs.NewCrashableMem()).Start(nil))
		c.reconcile(1, 2, 3, 4)
		c.expectCount(17)
		if count := c.nodes[laggingID].restoreCount.Load(); count != 2 {
			c.t.Fatalf("the state was loaded %d times, expected 2", count)
		}
		for id := range uint64(4) {
			require.NoError(c.t, c.openNode(id+1, c.crashNode(id+1)).Start(nil))
		}
		c.expectCount(17)
	})
}

func TestRecoveryFromLostQuorum(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addKeys("k/", 5)
		c.expectCount(5)
		c.crashNode(2)
		c.crashNode(3)
		require.NoError(c.t, c.openNode(1, c.crashNode(1)).Recover())
		c.addKeys("recovered/", 1)
		for _, id := range []uint64{4, 5} {
			require.NoError(c.t, c.openNode(id, vfs.NewCrashableMem()).Start(nil))
		}
		c.reconcile(1, 4, 5)
		c.expectCount(6)
	})
}

// A crash between the installation of a state and of its snapshot leaves the state ahead of the log.
func TestRecoveryOfStateAheadOfLog(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		leaderID := c.waitForLeader()
		laggingID := leaderID%3 + 1
		image := c.crashNode(laggingID)
		c.addKeys("k/", 20)
		lagging := c.openNode(laggingID, image)
		require.NoError(c.t, lagging.fetchState(c.t.Context(), transport.To(cluster.NodeID(leaderID)), 20))
		c.crashNode(leaderID)
		c.crashNode(laggingID%3 + 1)
		require.NoError(c.t, c.openNode(laggingID, c.crashNode(laggingID)).Recover())
		c.addKeys("recovered/", 1)
		c.expectCount(21)
	})
}

func TestRandomFaults(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) { runCluster(t, seed, runRandomFaults) })
	}
}

// runRandomFaults checks that each key counts once and that no read returns
// less than an earlier answer.
func runRandomFaults(c *testCluster) {
	const clientCount, keyCount = 3, 60
	var clients sync.WaitGroup
	var highestResponse atomic.Uint64
	for clientIndex := range clientCount {
		clients.Go(func() {
			for index := range keyCount {
				count, err := c.add(addRequest{Key: fmt.Sprint(clientIndex, "/", index)})
				if err != nil {
					c.t.Error(err)
					return
				}
				highestResponse.Store(max(highestResponse.Load(), *count))
				time.Sleep(time.Second)
				expected := highestResponse.Load()
				if actual, err := Call(c.t.Context(), c.client, countMethod, &struct{}{}); err != nil || *actual < expected {
					c.t.Errorf("read failed with %v or returned less than %d", err, expected)
				}
			}
		})
	}
	for range 15 {
		ids := slices.Sorted(maps.Keys(c.nodes))
		id, duration := ids[c.random.IntN(len(ids))], time.Duration(c.random.Int64N(int64(8*time.Second)))
		switch c.random.IntN(4) {
		case 0:
			c.network.Isolate(peertest.GetHostName(id))
			time.Sleep(duration * 4)
			c.network.Heal()
		case 1:
			images := map[uint64]*vfs.MemFS{}
			for _, id := range ids {
				c.nodes[id].network.Crash()
			}
			for _, id := range ids {
				images[id] = c.crashNode(id)
			}
			for _, id := range ids {
				require.NoError(c.t, c.openNode(id, images[id]).Start(nil))
			}
		default:
			image := c.crashNode(id)
			time.Sleep(duration)
			require.NoError(c.t, c.openNode(id, image).Start(nil))
		}
		time.Sleep(duration / 2)
	}
	clients.Wait()
	c.expectCount(clientCount * keyCount)
}

func TestChooseCompactionIndex(t *testing.T) {
	var list checkpointList
	for index := range logpos.Index(100) {
		list.addEntry(multiraft.Entry{Index: index + 1}, entryOverheadBytes)
	}
	for minActiveMatch, expected := range map[logpos.Index]logpos.Index{math.MaxUint64: 100 - minCheckpointCount, 90: 90, 0: 100 - maxCheckpointCount} {
		if actual := chooseCompactionIndex(list.indexes, 0, minActiveMatch); actual != expected {
			t.Errorf("index for match %d is %d, expected %d", minActiveMatch, actual, expected)
		}
	}
	if actual := chooseCompactionIndex(list.indexes, 80, 0); actual != 0 {
		t.Errorf("index is %d, although it keeps more than it drops", actual)
	}
}

func TestStateSpansSeveralTables(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		source, target := c.openNode(5, vfs.NewCrashableMem()), c.openNode(6, vfs.NewCrashableMem())
		target.maxTableBytes = 100
		for index := range 100 {
			require.NoError(c.t, errors.Join(source.database.Set(fmt.Appendf(nil, "k/%03d", 2*index), []byte("value"), nil), target.database.Set(fmt.Appendf(nil, "k/%03d", 3*index), nil, nil)))
		}
		require.NoError(c.t, source.commitBatch(source.database.NewBatch(), 50))
		require.NoError(c.t, target.fetchState(c.t.Context(), transport.To(5), 50))
		if actual, expected := listKeys(c.t, c.openNode(6, c.crashNode(6)), nil, nil, false), listKeys(c.t, source, nil, nil, false); !slices.Equal(actual, expected) {
			c.t.Fatalf("keys are %v, expected %v", actual, expected)
		}
	})
}

func FuzzDecodeCommandEntry(f *testing.F) {
	f.Add(append(commandEntry{version: entryVersion, proposalID: 7, time: time.Unix(1, 2), name: "add"}.appendHeader(nil), "{}"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if entry, err := decodeCommandEntry(data); err == nil && !bytes.Equal(append(entry.appendHeader(nil), entry.request...), data) {
			t.Fatalf("entry %v does not encode to its input", entry)
		}
	})
}

func FuzzReadPair(f *testing.F) {
	f.Add([]byte("\x03key\x05value\x01k\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		pairs, totalBytes := &pairReader{source: bufio.NewReaderSize(bytes.NewReader(data), 16)}, 0
		err := pairs.readPair()
		for ; err == nil; err = pairs.readPair() {
			totalBytes += 2 + pairs.key.Len() + pairs.value.Len()
		}
		if totalBytes > len(data) || totalBytes == 0 && len(data) > 0 && errors.Is(err, io.EOF) {
			t.Fatalf("read %d bytes of %d before %v", totalBytes, len(data), err)
		}
	})
}

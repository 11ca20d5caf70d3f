package erasure_test

import (
	"cmp"
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var (
	fleetBatchRate      = flag.Int("fleet-batch-rate", 0, "batches with a late link a second in TestMeasureLateLinksOfFleet, which 0 skips")
	fleetCoreCount      = flag.Int("fleet-cores", 8, "cores of a controller")
	fleetNetworkCores   = flag.Int("fleet-network-cores", 0, "cores of a controller that can process messages, or 0 for all")
	fleetQueryCount     = flag.Int("fleet-query-nodes", 15, "query nodes")
	fleetLeaderStealing = flag.Float64("fleet-controller-stolen", 0, "share of the time in which a controller does not run")
	fleetSeed           = flag.Uint64("fleet-seed", 1, "selects the starved machines")
)

// modelMachine delays each read and write of a socket by the time that its cores need, and while they are stolen.
type modelMachine struct {
	platform.Network
	mutex     sync.Mutex
	random    *rand.Rand
	busyUntil []time.Time
	// stolenShare is 0 until the measurement starts, and so is messageCost.
	stolenShare          float64
	messageCost          time.Duration
	pauseStart, pauseEnd time.Time
}

func (m *modelMachine) chargeMessage() {
	const meanPause = 30 * time.Millisecond
	m.mutex.Lock()
	core := slices.Index(m.busyUntil, slices.MinFunc(m.busyUntil, time.Time.Compare))
	start := slices.MaxFunc([]time.Time{time.Now(), m.busyUntil[core]}, time.Time.Compare)
	for m.stolenShare > 0 && m.pauseEnd.Before(start) {
		m.pauseStart = m.pauseEnd.Add(time.Duration(m.random.ExpFloat64() * float64(meanPause) * (1 - m.stolenShare) / m.stolenShare))
		m.pauseEnd = m.pauseStart.Add(time.Duration(m.random.ExpFloat64() * float64(meanPause)))
	}
	if m.stolenShare > 0 && m.pauseStart.Before(start) {
		start = m.pauseEnd
	}
	end := start.Add(m.messageCost)
	m.busyUntil[core] = end
	m.mutex.Unlock()
	time.Sleep(time.Until(end))
}

func (m *modelMachine) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := m.Network.Dial(ctx, address)
	return modelConnection{connection, m}, err
}

func (m *modelMachine) Listen(ctx context.Context, address string) (net.Listener, error) {
	listener, err := m.Network.Listen(ctx, address)
	return modelListener{listener, m}, err
}

type modelListener struct {
	net.Listener
	machine *modelMachine
}

func (l modelListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return modelConnection{connection, l.machine}, err
}

type modelConnection struct {
	net.Conn
	machine *modelMachine
}

func (c modelConnection) Read(buffer []byte) (int, error) {
	defer c.machine.chargeMessage()
	return c.Conn.Read(buffer)
}

func (c modelConnection) Write(data []byte) (int, error) {
	c.machine.chargeMessage()
	return c.Conn.Write(data)
}

// commitWitnessedTrace is commitTraces for one trace, after a partition leader has reported its witnesses.
func (n *testNode) commitWitnessedTrace(trace int) error {
	rows := []record.Row{{Signal: record.Links, TraceID: makeTrace(trace), Owners: []record.Owner{link.NewPendingMarker(0, 1)}}}
	return n.ledger.Links.CommitLinkTombstones(context.Background(), 0, string(record.AppendBatch(nil, rows)), math.MaxInt64, time.Now())
}

// TestMeasureLateLinksOfFleet prints the wait for provisional entries among 476 nodes, in virtual time. A message costs
// 0.2 ms at each end, a tenth of the one-core machines lose 25 to 70% of their time, and batches arrive in bursts.
func TestMeasureLateLinksOfFleet(t *testing.T) {
	const collectorCount, storageCount, burstInterval, warmUp, duration = 283, 175, 40 * time.Millisecond, 3 * time.Second, 8 * time.Second
	if *fleetBatchRate == 0 {
		t.Skip("needs -fleet-batch-rate")
	}
	synctest.Test(t, func(t *testing.T) {
		firstCollector := controllerCount + *fleetQueryCount
		machines := make([]*modelMachine, firstCollector+collectorCount+storageCount)
		c := newTestCluster(t, len(machines))
		c.maxDirectCallCount, c.maxProvisionalCount, c.coreCount = 0, 0, *fleetCoreCount
		c.adjustNode = func(index int, env *platform.Env) []cluster.Role {
			machines[index] = &modelMachine{Network: env.Network, random: rand.New(rand.NewPCG(*fleetSeed, uint64(index))), busyUntil: make([]time.Time, 1)}
			switch env.Network = machines[index]; {
			case index < controllerCount:
				machines[index].busyUntil = make([]time.Time, cmp.Or(*fleetNetworkCores, *fleetCoreCount))
				return []cluster.Role{cluster.RoleController}
			case index < firstCollector:
				return []cluster.Role{cluster.RoleQuery}
			case index < firstCollector+collectorCount:
				return []cluster.Role{cluster.RoleCollector}
			}
			return []cluster.Role{cluster.RoleStorage}
		}
		c.startNodes(func() (vfs.FS, string) { return vfs.NewMem(), "/data" })
		c.nodes[0].erase("user.id", "r-1")
		require.NoError(t, c.nodes[0].commitTraces(0, 1))
		time.Sleep(9 * time.Second) // The call budget reaches its maximum.
		c.network.SetLatency(700*time.Microsecond, 1700*time.Microsecond)
		c.provisionalDelay.Store(int64(time.Millisecond)) // The fsync.
		random, isStarved := rand.New(rand.NewPCG(*fleetSeed, 1<<32)), make([]bool, len(machines))
		for index, machine := range machines {
			machine.mutex.Lock()
			machine.messageCost, machine.pauseEnd = 200*time.Microsecond, time.Now()
			if isStarved[index] = index%10 == int(*fleetSeed%10); index < controllerCount {
				machine.stolenShare = *fleetLeaderStealing
			} else if isStarved[index] {
				machine.stolenShare = 0.25 + 0.45*random.Float64()
			}
			machine.mutex.Unlock()
		}

		var mutex sync.Mutex
		var allWaits, healthyWaits []time.Duration
		var failureCount atomic.Int64
		var batches sync.WaitGroup
		for elapsed, trace := time.Duration(0), 1; elapsed < warmUp+duration; elapsed += burstInterval {
			if elapsed == warmUp {
				c.markerCallCount.Store(0)
			}
			for range *fleetBatchRate / int(time.Second/burstInterval) {
				index, batchTrace := firstCollector+random.IntN(collectorCount), trace
				delay := time.Duration(random.ExpFloat64()*float64(3*time.Millisecond) + random.ExpFloat64()*float64(3*time.Millisecond))
				trace++
				batches.Go(func() {
					time.Sleep(delay)
					machines[index].chargeMessage() // The response of the partition leader.
					startedAt := time.Now()
					if c.nodes[index].commitWitnessedTrace(batchTrace) != nil {
						failureCount.Add(1)
					}
					mutex.Lock()
					defer mutex.Unlock()
					if elapsed < warmUp {
						return
					}
					if allWaits = append(allWaits, time.Since(startedAt)); !isStarved[index] {
						healthyWaits = append(healthyWaits, time.Since(startedAt))
					}
				})
			}
			time.Sleep(burstInterval)
		}
		batches.Wait()
		slices.Sort(allWaits)
		slices.Sort(healthyWaits)
		getQuantile := func(waits []time.Duration, share float64) float64 {
			return waits[int(share*float64(len(waits)))].Seconds() * 1000
		}
		t.Logf("p50 %.1f ms, p90 %.1f, p99 %.1f; on collectors that are not starved p99 %.1f, p99.9 %.1f; %d failures; %.0f calls of the leader a second",
			getQuantile(allWaits, 0.5), getQuantile(allWaits, 0.9), getQuantile(allWaits, 0.99), getQuantile(healthyWaits, 0.99), getQuantile(healthyWaits, 0.999),
			failureCount.Load(), float64(c.markerCallCount.Load())/duration.Seconds())
	})
}

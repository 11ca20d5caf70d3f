package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/roles/placement"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

const (
	// faultDuration is the virtual time during which clients run and faults are injected.
	faultDuration = 45 * time.Second
	// livenessTimeout bounds each wait for the cluster. It starts anew when the last fault has ended.
	livenessTimeout   = 3 * time.Minute
	requestTimeout    = 20 * time.Second
	maxInjectorCount  = 3
	clientHostName    = "client"
	minNetworkLatency = 100 * time.Microsecond
)

// simulation is the cluster of one seed.
type simulation struct {
	// ctx ends with the simulation, or at its first failure.
	ctx    context.Context
	cancel context.CancelFunc
	t      *testing.T
	seed   uint64
	start  time.Time
	// scenario is the zero value unless it replaces the random faults.
	scenario scenario

	config                            config.Config
	secret                            security.Secret
	maxSyncLatency, maxNetworkLatency time.Duration
	network                           *simnet.Network
	disks                             simdisk.Group
	httpClient                        *http.Client
	// faultSlots has one unit for each transient fault in force.
	faultSlots *semaphore.Weighted
	processes  sync.WaitGroup
	// recoveredAt is when the cluster was last repaired after the loss of two disks
	// together. While it is zero, no recovery may lose a record.
	recoveredAt  time.Time
	rollback     unnoticedRollback
	ledgerLosses []verify.LedgerLoss
	// removedLogStarts has the offset at which each removed log of partition 0 started. Only its
	// later batches can be in the spill without an idempotency record.
	removedLogStarts []uint64
	// join, unless nil, replaces config.Join for the nodes that start.
	join atomic.Pointer[[]string]
	// ledgerReservation, unless nil, matches the only requests that may write to the ledger.
	ledgerReservation atomic.Pointer[regexp.Regexp]
	// flippedPaths has the path of each file with a flipped bit as a key.
	flippedPaths sync.Map
	*auditState
	stepState

	// mutex guards the fields below. No other lock is taken under it.
	mutex    sync.Mutex
	machines []*machine
	// eventLog receives the faults and the diagnostic logs of all nodes.
	eventLog io.Writer
	totals   map[string]int
	// exportFlips lists the bit flips in the source and JSON files of exports, oldest first.
	exportFlips []bitFlip
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)+1))
}

func (s *simulation) newInjector(stream uint64) injector {
	return injector{simulation: s, random: rand.New(rand.NewPCG(s.seed, stream))}
}

func (s *simulation) logf(format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fmt.Fprintf(s.eventLog, "%8.3f %s\n", time.Since(s.start).Seconds(), fmt.Sprintf(format, arguments...))
}

// failf records a violation and ends the simulation. What follows from that end is not recorded.
func (s *simulation) failf(format string, arguments ...any) {
	if s.ctx.Err() != nil {
		return
	}
	s.logf("FAILURE: "+format, arguments...)
	s.t.Errorf("violation: "+format, arguments...)
	s.cancel()
}

func (s *simulation) addToTotal(name string, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.totals[name] += count
}

func (s *simulation) sleep(duration time.Duration) { _ = platform.Sleep(s.ctx, duration) }

// runSeed runs the simulation of seed and returns its counters. It must be called in a synctest bubble.
func runSeed(t *testing.T, seed uint64, fixed scenario, eventLog io.Writer) map[string]int {
	s := &simulation{
		t: t, seed: seed, scenario: fixed, start: time.Now(), secret: security.GenerateSecret(), network: simnet.New(seed),
		auditState: newAuditState(), faultSlots: semaphore.NewWeighted(maxInjectorCount), eventLog: eventLog, totals: map[string]int{},
		stepState: stepState{stepCounts: map[string]int{}},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.httpClient = s.newHTTPClient(clientHostName)

	main := s.newInjector(0)
	main.startCluster()
	s.waitUntilRepaired()
	main.runWorkload()

	s.addToTotal("virtual seconds", int(time.Since(s.start).Seconds()))
	s.cancel()
	s.processes.Wait()
	return s.totals
}

// startCluster draws the configuration and the roles, and starts the nodes.
func (i injector) startCluster() {
	nodeCount, controllerCount := 3+i.random.IntN(5), pick(i.random, 1, 3, 3, 3)
	if i.scenario.run != nil {
		nodeCount, controllerCount = 6, 3
	}
	i.config = config.Default()
	i.config.Partitions, i.config.ExpectedNodes = 1+i.random.IntN(3), nodeCount
	i.config.CutInterval = pick(i.random, 200*time.Millisecond, time.Second, 2*time.Second, 5*time.Second)
	i.config.RepairDelay = pick(i.random, time.Second, 8*time.Second, 5*time.Minute)
	i.config.SpillQuota = pick(i.random, 16<<10, i.config.SpillQuota, i.config.SpillQuota)
	i.config.RebuildRate = pick(i.random, 16<<10, i.config.RebuildRate)
	for index := range controllerCount {
		i.config.Join = append(i.config.Join, getMachineName(index)+peerPort)
	}
	i.maxSyncLatency = pick(i.random, 100*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond)
	i.maxNetworkLatency = pick(i.random, 500*time.Microsecond, 5*time.Millisecond)
	i.network.SetLatency(minNetworkLatency, i.maxNetworkLatency)
	if i.scenario.run == nil {
		i.newInjector(102).drawRoundConfig()
		i.config.StandbyRate = pick(i.newInjector(110).random, 1, i.config.StandbyRate)
	}
	if i.scenario.configure != nil {
		i.scenario.configure(&i.config)
	}
	i.logf("configuration: %+v, fsync up to %s, network up to %s", i.config, i.maxSyncLatency, i.maxNetworkLatency)

	roles := make([][]cluster.Role, nodeCount)
	for index := range controllerCount {
		roles[index] = []cluster.Role{cluster.RoleController}
	}
	assignRole := func(role cluster.Role, minCount int) {
		for _, index := range i.random.Perm(nodeCount)[:minCount+i.random.IntN(nodeCount-minCount+1)] {
			roles[index] = append(roles[index], role)
		}
	}
	assignRole(cluster.RoleCollector, placement.LogReplicaCount)
	assignRole(cluster.RoleStorage, i.config.StorageCopies)
	assignRole(cluster.RoleQuery, 1)
	if i.scenario.run != nil {
		roles = i.scenario.listRoles()
	}
	for _, nodeRoles := range roles {
		if nodeRoles == nil {
			nodeRoles = []cluster.Role{cluster.RoleStorage}
		}
		i.addMachine(nodeRoles)
	}
}

// injectFaults runs the faults of the seed. It returns when they have ended and the operator is done.
func (i injector) injectFaults() {
	if i.scenario.run != nil {
		i.scenario.run(i)
		return
	}
	ctx, cancel := context.WithTimeout(i.ctx, faultDuration)
	defer cancel()
	// Half of the seeds use a few kinds of faults, so that those meet each other more often.
	faults := transientFaults
	if i.random.IntN(2) == 0 {
		faults = []transientFault{pick(i.random, faults...), pick(i.random, faults...), pick(i.random, faults...)}
	}
	var injectors sync.WaitGroup
	for stream := range uint64(1 + i.random.IntN(maxInjectorCount)) {
		injectors.Go(func() { i.newInjector(stream+1).injectTransientFaults(ctx, faults) })
	}
	i.runOperations(ctx, i.random.IntN(4))
	injectors.Wait()
	i.logf("all faults have ended")
}

func getMachineName(index int) string { return fmt.Sprintf("n%d", index+1) }

func (s *simulation) addMachine(roles []cluster.Role) {
	s.addMachineWithDisk(roles, s.disks.NewDisk(), false)
}

// addMachineWithDisk starts a node on disk. No erasure waits for one that isAttested
// as destroyed, so only the final audit searches it.
func (s *simulation) addMachineWithDisk(roles []cluster.Role, disk *simdisk.Disk, isAttested bool) *machine {
	s.auditMutex.Lock()
	defer s.auditMutex.Unlock()
	s.mutex.Lock()
	index := len(s.machines)
	m := &machine{
		simulation: s, name: getMachineName(index), roles: roles,
		disk: disk, diskRandom: rand.New(rand.NewPCG(s.seed, uint64(1000+index))),
	}
	s.machines = append(s.machines, m)
	s.mutex.Unlock()
	s.logf("%s is added with the roles %v", m.name, roles)
	if isAttested {
		s.restoredAt[m] = time.Now().Add(24 * time.Hour)
	}
	s.processes.Go(m.supervise)
	return m
}

func (s *simulation) listAllMachines() []*machine {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.machines)
}

// listMachines returns the machines that are not decommissioned.
func (s *simulation) listMachines() []*machine {
	return slices.DeleteFunc(s.listAllMachines(), func(m *machine) bool {
		m.stateMutex.Lock()
		defer m.stateMutex.Unlock()
		return m.isDecommissioned
	})
}

func (s *simulation) listMachinesWithRole(role cluster.Role) []*machine {
	return slices.DeleteFunc(s.listMachines(), func(m *machine) bool { return !m.hasRole(role) })
}

func (m *machine) getURL() string { return "http://" + m.name + httpPort }

func (m *machine) newClient() *client.Client {
	c, _ := client.New(client.Config{URL: m.getURL(), HTTPClient: m.httpClient}) // The URL is valid.
	return c
}

// retryUntilSuccess calls attempt on one node after the other. It fails the
// simulation if that has not succeeded livenessTimeout after the end of the faults.
func (s *simulation) retryUntilSuccess(description string, attempt func(context.Context, *client.Client) error) {
	deadline := s.start.Add(max(time.Since(s.start), faultDuration) + livenessTimeout)
	for attemptIndex := 0; s.ctx.Err() == nil; attemptIndex++ {
		machines := s.listMachines()
		ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
		err := attempt(ctx, machines[attemptIndex%len(machines)].newClient())
		cancel()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			s.failf("liveness: timeout of %s: %v", description, err)
		}
		s.sleep(250 * time.Millisecond)
	}
}

// waitUntilRepaired returns the description of the cluster once checkRepaired accepts it.
// After a failure it returns one with an empty partition.
func (s *simulation) waitUntilRepaired() *client.Cluster {
	repaired := &client.Cluster{Partitions: make([]client.Partition, 1)}
	s.retryUntilSuccess("the repair", func(ctx context.Context, c *client.Client) error {
		description, err := c.GetCluster(ctx)
		if err == nil {
			s.noteSlots(description)
			err = s.checkRepaired(description)
		}
		if err == nil {
			repaired = description
		}
		return err
	})
	return repaired
}

// checkRepaired fails unless each machine is up and each group has exactly its replicas.
func (s *simulation) checkRepaired(description *client.Cluster) error {
	var problems []error
	upCount, voterCount := 0, 0
	for _, node := range description.Nodes {
		if node.State == client.NodeUp {
			upCount++
		} else if node.State != client.NodeDecommissioned {
			problems = append(problems, fmt.Errorf("node %s is %s", node.Name, node.State))
		}
		if node.ControlVoter {
			voterCount++
		}
	}
	if machineCount := len(s.listMachines()); upCount != machineCount || len(description.Partitions) == 0 {
		problems = append(problems, fmt.Errorf("%d of %d nodes are up, with %d partitions", upCount, machineCount, len(description.Partitions)))
	}
	if expectedCount := min(len(s.listMachinesWithRole(cluster.RoleController)), 5); voterCount != expectedCount {
		problems = append(problems, fmt.Errorf("the control group has %d voters, expected %d", voterCount, expectedCount))
	}
	for _, partition := range description.Partitions {
		replicas := slices.Concat(partition.Log, partition.Storage)
		if partition.UnderReplicated || partition.Leader == "" || len(replicas) != placement.LogReplicaCount+s.config.StorageCopies {
			encoded, _ := json.Marshal(partition) // It was decoded from JSON.
			problems = append(problems, fmt.Errorf("partition %s", encoded))
		}
	}
	if slices.ContainsFunc(description.Slots, func(slots client.SlotRange) bool { return slots.MovingFrom != nil }) {
		problems = append(problems, errors.New("slots are moving"))
	}
	return errors.Join(problems...)
}

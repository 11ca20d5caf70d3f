// Package simulator runs a whole cluster in one process, on a virtual clock,
// with seeded faults. docs/internals/testing.md describes how to run it.
//
// A seed fixes the cluster, its configuration and the random streams of the
// faults and the clients. It does not fix the order of goroutines, node IDs or
// Raft's election timeouts, so two runs of a seed are similar, not equal.
package simulator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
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
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/roles/placement"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

const (
	// FaultDuration is the virtual time during which clients run and faults are injected.
	FaultDuration = 45 * time.Second
	// LivenessTimeout bounds each wait for the cluster. It starts anew when the last fault has ended.
	LivenessTimeout  = 3 * time.Minute
	requestTimeout   = 20 * time.Second
	maxInjectorCount = 3
	// ClientHostName is the network host of the clients.
	ClientHostName = "client"
	// MinNetworkLatency is the lower bound of the delay of a message.
	MinNetworkLatency = 100 * time.Microsecond
)

// simulation is the cluster of one seed.
type simulation struct {
	// Ctx ends with the simulation, or at its first failure.
	Ctx    context.Context
	cancel context.CancelFunc

	ruleChanges sync.WaitGroup
	t           *testing.T
	Seed        uint64
	Start       time.Time
	// Scenario is the zero value unless it replaces the random faults.
	scenario Scenario
	// faultDuration is FaultDuration, unless selectLifecycle has extended it.
	faultDuration time.Duration
	// initialVersion, unless 0, is the highest cluster version that a machine supports until its upgrade.
	initialVersion version.Version
	// isFinalized is set after the upgrade of a random seed. Added machines then have the current release.
	isFinalized atomic.Bool

	Config                            config.Config
	secret                            security.Secret
	maxSyncLatency, MaxNetworkLatency time.Duration
	Network                           *simnet.Network
	Disks                             simdisk.Group
	HTTPClient                        *http.Client
	// faultSlots has one unit for each transient fault in force.
	faultSlots *semaphore.Weighted
	Processes  sync.WaitGroup
	// RecoveredAt is when the cluster was last repaired after the loss of two disks
	// together. While it is zero, no recovery may lose a record.
	RecoveredAt  time.Time
	Rollback     UnnoticedRollback
	ledgerLosses []verify.LedgerLoss
	// RemovedLogStarts has the offset at which each removed log of partition 0 started. Only its
	// later batches can be in the spill without an idempotency record.
	RemovedLogStarts []uint64
	// Join, unless nil, replaces config.Join for the nodes that start.
	Join atomic.Pointer[[]string]
	// LedgerReservation, unless nil, matches the only requests that may write to the ledger.
	LedgerReservation atomic.Pointer[regexp.Regexp]
	// flippedPaths has the path of each file with a flipped bit as a key.
	flippedPaths sync.Map
	// unconfirmedRecoveries maps a partition to its last recoveryCall with an unknown result.
	unconfirmedRecoveries sync.Map
	*auditState
	stepState

	// mutex guards the fields below. No other lock is taken under it.
	mutex    sync.Mutex
	machines []*Machine
	// eventLog receives the faults and the diagnostic logs of all nodes.
	eventLog *os.File
	totals   map[string]int
	// ExportFlips lists the bit flips in the source and JSON files of exports, oldest first.
	ExportFlips []BitFlip
}

// Pick returns a uniformly drawn element of choices.
func Pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// DrawDuration returns a uniformly drawn duration from low through high.
func DrawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)+1))
}

func (s *simulation) NewInjector(stream uint64) Injector {
	return Injector{simulation: s, Random: rand.New(rand.NewPCG(s.Seed, stream))}
}

func (s *simulation) Logf(format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fmt.Fprintf(s.eventLog, "%8.3f %s\n", time.Since(s.Start).Seconds(), fmt.Sprintf(format, arguments...))
}

// Failf records a violation and ends the simulation. What follows from that end is not recorded.
func (s *simulation) Failf(format string, arguments ...any) {
	if s.Ctx.Err() != nil {
		return
	}
	s.Logf("FAILURE: "+format, arguments...)
	s.t.Errorf("violation: "+format, arguments...)
	s.cancel()
}

func (s *simulation) AddToTotal(name string, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.totals[name] += count
}

func (s *simulation) Sleep(duration time.Duration) { _ = platform.Sleep(s.Ctx, duration) }

// RunSeed runs the simulation of seed and returns its counters. It must be called in a synctest bubble.
func RunSeed(t *testing.T, seed uint64, fixed Scenario, eventLog *os.File) map[string]int {
	s := &simulation{
		t: t, Seed: seed, scenario: fixed, faultDuration: FaultDuration, Start: time.Now(), secret: security.GenerateSecret(), Network: simnet.New(seed),
		auditState: newAuditState(), faultSlots: semaphore.NewWeighted(maxInjectorCount), eventLog: eventLog, totals: map[string]int{},
		stepState: stepState{stepCounts: map[string]int{}},
	}
	s.Ctx, s.cancel = context.WithCancel(context.Background())
	s.HTTPClient = s.newHTTPClient(ClientHostName)

	main := s.NewInjector(0)
	main.startCluster()
	s.WaitUntilRepaired()
	main.runWorkload()

	s.AddToTotal("virtual seconds", int(time.Since(s.Start).Seconds()))
	s.cancel()
	s.Processes.Wait()
	return s.totals
}

// startCluster draws the configuration and the roles, and starts the nodes.
func (i Injector) startCluster() {
	nodeCount, controllerCount := 3+i.Random.IntN(5), Pick(i.Random, 1, 3, 3, 3)
	if i.scenario.Run != nil {
		nodeCount, controllerCount = 6, 3
	}
	i.Config = config.Default()
	i.Config.Partitions, i.Config.ExpectedNodes = 1+i.Random.IntN(3), nodeCount
	i.Config.CutInterval = Pick(i.Random, 200*time.Millisecond, time.Second, 2*time.Second, 5*time.Second)
	i.Config.RepairDelay = Pick(i.Random, time.Second, 8*time.Second, 5*time.Minute)
	i.Config.SpillQuota = Pick(i.Random, 16<<10, i.Config.SpillQuota, i.Config.SpillQuota)
	i.Config.RebuildRate = Pick(i.Random, 16<<10, i.Config.RebuildRate)
	for index := range controllerCount {
		i.Config.Join = append(i.Config.Join, getMachineName(index)+PeerPort)
	}
	i.maxSyncLatency = Pick(i.Random, 100*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond)
	i.MaxNetworkLatency = Pick(i.Random, 500*time.Microsecond, 5*time.Millisecond)
	i.Network.SetLatency(MinNetworkLatency, i.MaxNetworkLatency)
	if i.scenario.Run == nil {
		i.NewInjector(102).drawRoundConfig()
		i.Config.StandbyRate = Pick(i.NewInjector(110).Random, 1, i.Config.StandbyRate)
		i.selectLifecycle()
	}
	if i.scenario.StartsAtBaseline {
		i.initialVersion = version.Baseline
	}
	if i.scenario.Configure != nil {
		i.scenario.Configure(&i.Config)
	}
	i.Logf("configuration: %+v, fsync up to %s, network up to %s", i.Config, i.maxSyncLatency, i.MaxNetworkLatency)

	roles := make([][]cluster.Role, nodeCount)
	for index := range controllerCount {
		roles[index] = []cluster.Role{cluster.RoleController}
	}
	assignRole := func(role cluster.Role, minCount int) {
		for _, index := range i.Random.Perm(nodeCount)[:minCount+i.Random.IntN(nodeCount-minCount+1)] {
			roles[index] = append(roles[index], role)
		}
	}
	assignRole(cluster.RoleCollector, placement.LogReplicaCount)
	assignRole(cluster.RoleStorage, i.Config.StorageCopies)
	assignRole(cluster.RoleQuery, 1)
	if i.scenario.Run != nil {
		roles = i.scenario.listRoles()
	}
	for _, nodeRoles := range roles {
		if nodeRoles == nil {
			nodeRoles = []cluster.Role{cluster.RoleStorage}
		}
		i.AddMachine(nodeRoles)
	}
}

// injectFaults runs the faults of the seed. It returns when they have ended and the operator is done.
func (i Injector) injectFaults() {
	if i.scenario.Run != nil {
		i.scenario.Run(i)
		return
	}
	ctx, cancel := context.WithTimeout(i.Ctx, i.faultDuration)
	defer cancel()
	// Half of the seeds use a few kinds of faults, so that those meet each other more often.
	faults := TransientFaults
	if i.Random.IntN(2) == 0 {
		faults = []transientFault{Pick(i.Random, faults...), Pick(i.Random, faults...), Pick(i.Random, faults...)}
	}
	var injectors sync.WaitGroup
	for stream := range uint64(1 + i.Random.IntN(maxInjectorCount)) {
		injectors.Go(func() { i.NewInjector(stream+1).InjectTransientFaults(ctx, faults) })
	}
	// The checks of the other operations need the fixes of the current cluster version.
	if i.initialVersion != 0 {
		i.NewInjector(133).upgradeCluster()
	}
	i.runOperations(ctx, i.Random.IntN(4))
	injectors.Wait()
	i.Logf("all faults have ended")
}

func getMachineName(index int) string { return fmt.Sprintf("n%d", index+1) }

func (s *simulation) AddMachine(roles []cluster.Role) {
	s.AddMachineWithDisk(roles, s.Disks.NewDisk(), false)
}

// AddMachineWithDisk starts a node on disk. No erasure waits for one that isAttested
// as destroyed, so only the final audit searches it.
func (s *simulation) AddMachineWithDisk(roles []cluster.Role, disk *simdisk.Disk, isAttested bool) *Machine {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	s.mutex.Lock()
	index := len(s.machines)
	m := &Machine{
		simulation: s, Name: getMachineName(index), Roles: roles,
		Disk: disk, diskRandom: rand.New(rand.NewPCG(s.Seed, uint64(1000+index))),
	}
	s.machines = append(s.machines, m)
	s.mutex.Unlock()
	s.Logf("%s is added with the roles %v", m.Name, roles)
	if isAttested {
		s.restoredAt[m] = time.Now().Add(24 * time.Hour)
	}
	s.Processes.Go(m.supervise)
	return m
}

func (s *simulation) listAllMachines() []*Machine {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.machines)
}

// ListMachines returns the machines that are not decommissioned.
func (s *simulation) ListMachines() []*Machine {
	return slices.DeleteFunc(s.listAllMachines(), func(m *Machine) bool {
		m.StateMutex.Lock()
		defer m.StateMutex.Unlock()
		return m.isDecommissioned
	})
}

func (s *simulation) ListMachinesWithRole(role cluster.Role) []*Machine {
	return slices.DeleteFunc(s.ListMachines(), func(m *Machine) bool { return !m.hasRole(role) })
}

// GetURL returns the base URL of the HTTP API of m.
func (m *Machine) GetURL() string { return "http://" + m.Name + httpPort }

// NewClient returns an API client of m.
func (m *Machine) NewClient() *client.Client {
	c, _ := client.New(client.Config{URL: m.GetURL(), HTTPClient: m.HTTPClient}) // The URL is valid.
	return c
}

// RetryUntilSuccess calls attempt on one node after the other. It fails the
// simulation if that has not succeeded LivenessTimeout after the end of the faults.
func (s *simulation) RetryUntilSuccess(description string, attempt func(context.Context, *client.Client) error) {
	deadline := s.Start.Add(max(time.Since(s.Start), s.faultDuration) + LivenessTimeout)
	for attemptIndex := 0; s.Ctx.Err() == nil; attemptIndex++ {
		machines := s.ListMachines()
		ctx, cancel := context.WithTimeout(s.Ctx, requestTimeout)
		err := attempt(ctx, machines[attemptIndex%len(machines)].NewClient())
		cancel()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			s.Failf("liveness: timeout of %s: %v", description, err)
		}
		s.Sleep(250 * time.Millisecond)
	}
}

// WaitUntilRepaired returns the description of the cluster once checkRepaired accepts it.
// After a failure it returns one with an empty partition.
func (s *simulation) WaitUntilRepaired() *client.Cluster {
	repaired := &client.Cluster{Partitions: make([]client.Partition, 1)}
	s.RetryUntilSuccess("the repair", func(ctx context.Context, c *client.Client) error {
		description, err := c.GetCluster(ctx)
		if err == nil {
			s.recordSlots(description)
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
	if machineCount := len(s.ListMachines()); upCount != machineCount || len(description.Partitions) == 0 {
		problems = append(problems, fmt.Errorf("%d of %d nodes are up, with %d partitions", upCount, machineCount, len(description.Partitions)))
	}
	if expectedCount := min(len(s.ListMachinesWithRole(cluster.RoleController)), 5); voterCount != expectedCount {
		problems = append(problems, fmt.Errorf("the control group has %d voters, expected %d", voterCount, expectedCount))
	}
	for _, partition := range description.Partitions {
		replicas := slices.Concat(partition.Log, partition.Storage)
		if partition.UnderReplicated || partition.Leader == "" || len(replicas) != placement.LogReplicaCount+s.Config.StorageCopies {
			encoded, _ := json.Marshal(partition) // It was decoded from JSON.
			problems = append(problems, fmt.Errorf("partition %s", encoded))
		}
	}
	if slices.ContainsFunc(description.Slots, func(slots client.SlotRange) bool { return slots.MovingFrom != nil }) {
		problems = append(problems, errors.New("slots are moving"))
	}
	return errors.Join(problems...)
}

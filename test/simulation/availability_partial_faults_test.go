package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simnet"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

const (
	// The checks of a partial fault start after partialFaultDelay, and must have passed after partialFaultTimeout.
	partialFaultDelay   = 20 * time.Second
	partialFaultTimeout = time.Minute
)

// The duties that a partial fault can hit.
const (
	controllerLeader   = "controller leader"
	controllerFollower = "controller follower"
	partitionLeader    = "partition leader"
	logFollower        = "log follower"
	storageReplica     = "storage replica"
)

var duties = []string{controllerLeader, controllerFollower, partitionLeader, logFollower, storageReplica}

// partialLinkFault is a fault of the links between a first and a second node.
type partialLinkFault struct {
	forward, backward simnet.LinkFault
}

var partialLinkFaults = map[string]partialLinkFault{
	"outbound-cut": {forward: simnet.LinkFault{DropsConnections: true}},
	"inbound-cut":  {backward: simnet.LinkFault{DropsConnections: true}},
	"cut":          {simnet.LinkFault{DropsConnections: true}, simnet.LinkFault{DropsConnections: true}},
	// The first limit is below the size of a handshake, and the second above.
	"lost-large-packets": {simnet.LinkFault{MaxPacketBytes: 1400}, simnet.LinkFault{MaxPacketBytes: 1400}},
	"lost-jumbo-frames":  {simnet.LinkFault{MaxPacketBytes: 4000}, simnet.LinkFault{MaxPacketBytes: 4000}},
	"slow-link":          {forward: simnet.LinkFault{BytesPerSecond: 300_000 / 8}},
}

// partialFaultRun takes a cluster with one partition through one fault after the other.
type partialFaultRun struct {
	*batchSeries
	erasureCount int
	// name and startedAt belong to the current fault.
	name      string
	startedAt time.Time
}

// findMachine returns a machine other than excluded that has duty, or nil.
func (r *partialFaultRun) findMachine(description *client.Cluster, duty string, excluded *simulator.Machine) *simulator.Machine {
	for _, m := range r.ListMachines() {
		isOnMachine := func(replica client.Replica) bool { return replica.Node == m.Name }
		partition := description.Partitions[0]
		hasDuty := map[string]bool{
			controllerLeader:   m.Name == description.ControllerLeader,
			controllerFollower: m.Name != description.ControllerLeader && slices.Contains(m.Roles, cluster.RoleController),
			partitionLeader:    m.Name == partition.Leader,
			logFollower:        m.Name != partition.Leader && slices.ContainsFunc(partition.Log, isOnMachine),
			storageReplica:     slices.ContainsFunc(partition.Storage, isOnMachine),
		}
		if hasDuty[duty] && m != excluded {
			return m
		}
	}
	return nil
}

// waitUntilHealthy returns the description of the cluster once the last fault has left no trace in its health.
func (r *partialFaultRun) waitUntilHealthy() *client.Cluster {
	waitForHealth(r.Injector, partialFaultTimeout, func(health client.Health) bool { return health.Data.State == client.DataSafe })
	r.Sleep(6 * time.Second)
	return r.WaitUntilRepaired()
}

func (r *partialFaultRun) beginFault(format string, arguments ...any) {
	r.name, r.startedAt = fmt.Sprintf(format, arguments...), time.Now()
	r.Logf("fault: %s", r.name)
}

// requireInTime repeats attempt, and fails the simulation unless it succeeds within partialFaultTimeout of the start of the fault.
func (r *partialFaultRun) requireInTime(description string, attempt func(context.Context) error) {
	ctx, cancel := context.WithDeadline(r.Ctx, r.startedAt.Add(partialFaultTimeout))
	defer cancel()
	var lastErr error
	for ; ctx.Err() == nil; r.Sleep(500 * time.Millisecond) {
		err := attempt(ctx)
		if err == nil {
			return
		} else if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
	}
	r.Failf("%s: %s fails for %s: %v", r.name, description, partialFaultTimeout, lastErr)
}

// sendLargeBatch sends a batch that fits no packet. The counts ignore it.
func (r *partialFaultRun) sendLargeBatch(ctx context.Context) error {
	text := make([]byte, 12<<10)
	for index := range text {
		text[index] = byte('a' + r.Random.IntN(26))
	}
	sender, _ := client.NewSender(client.SenderConfig{URLs: []string{r.entry.GetURL()}, HTTPClient: r.HTTPClient}) // The URL is valid.
	defer sender.Close()
	body := otlp.AppendRequest(nil, record.Logs, []record.Row{{Signal: record.Logs, Time: 1, Name: text}})
	_, err := sender.Send(ctx, client.Batch{ID: fmt.Sprint("large-batch-", r.Random.Uint64()), Signal: client.SignalLogs, Body: body})
	return err
}

// checkTraffic requires batches and counts through each machine outside faulty, and leaves one of those in r.entry.
func (r *partialFaultRun) checkTraffic(faulty ...*simulator.Machine) {
	healthy := slices.DeleteFunc(r.ListMachines(), func(m *simulator.Machine) bool { return slices.Contains(faulty, m) })
	r.entry = healthy[0]
	r.requireInTime("a large batch", r.sendLargeBatch)
	r.Sleep(partialFaultDelay - time.Since(r.startedAt))
	for _, r.entry = range healthy {
		r.requireInTime("a batch through "+r.entry.Name, func(ctx context.Context) error {
			_, err := r.sendUntilDone(ctx, len(r.positions))
			return err
		})
		r.positions = append(r.positions, "")
	}
	for _, m := range healthy {
		r.requireInTime("a count through "+m.Name, func(ctx context.Context) error { return r.checkCount(ctx, m) })
	}
}

// checkErasure requires that an erasure completes, or has a blocker on unusable with one of causes.
func (r *partialFaultRun) checkErasure(unusable *simulator.Machine, causes ...string) {
	r.erasureCount++
	subject := client.Subject{Key: "user.id", Value: fmt.Sprint("absent-rider-", 70000+r.erasureCount)}
	r.requireInTime("an erasure", func(ctx context.Context) error {
		erasure, err := r.entry.NewClient().FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{subject}, IdempotencyKey: fmt.Sprint("partial-", r.erasureCount)})
		if err == nil {
			erasure, err = r.entry.NewClient().GetErasure(ctx, erasure.ID)
		}
		if err != nil || erasure.CompletedAt != nil || slices.ContainsFunc(erasure.Blockers, func(blocker client.Blocker) bool {
			return unusable != nil && blocker.Node == unusable.Name && slices.Contains(causes, blocker.Cause)
		}) {
			return err
		}
		return fmt.Errorf("the blockers are %+v", erasure.Blockers)
	})
}

// checkReported requires that the health names one of faulty or shows it as down, and that no other
// node which shares its first role with all of faulty is safe to stop.
func (r *partialFaultRun) checkReported(faulty ...*simulator.Machine) {
	r.requireInTime("the report of the fault", func(ctx context.Context) error {
		description, err := r.entry.NewClient().GetCluster(ctx)
		if err != nil {
			return err
		}
		if health := description.Health.Data; health.State != client.DataDegraded || !slices.ContainsFunc(description.Nodes, func(node client.Node) bool {
			return slices.Contains(faulty, r.FindMachine(node.Name)) && (node.State == client.NodeDown || strings.Contains(health.Description, " "+node.Name))
		}) {
			return fmt.Errorf("the health is %+v", health)
		}
		return nil
	})
	role := faulty[0].Roles[0]
	for _, m := range r.ListMachinesWithRole(role) {
		if !slices.Contains(faulty, m) && faulty[len(faulty)-1].Roles[0] == role {
			r.requireInTime("the refusal to stop "+m.Name, func(ctx context.Context) error {
				check, err := r.entry.NewClient().CheckStop(ctx, client.StopRequest{Nodes: []string{m.Name}})
				if err == nil && check.IsSafe {
					r.Failf("%s: %s is safe to stop", r.name, m.Name)
				}
				return err
			})
		}
	}
}

func (r *partialFaultRun) setLinkFault(first, second *simulator.Machine, fault partialLinkFault) {
	r.Network.SetLinkFault(first.Name, second.Name, fault.forward)
	r.Network.SetLinkFault(second.Name, first.Name, fault.backward)
}

// breakEachPair applies fault to one link between each pair of duties. A third node can always do the work.
func (r *partialFaultRun) breakEachPair(fault partialLinkFault) {
	for index, firstDuty := range duties {
		for _, secondDuty := range duties[index:] {
			description := r.waitUntilHealthy()
			first := r.findMachine(description, firstDuty, nil)
			second := r.findMachine(description, secondDuty, first)
			if first == nil || second == nil {
				continue
			}
			r.beginFault("the link from the %s %s to the %s %s", firstDuty, first.Name, secondDuty, second.Name)
			r.setLinkFault(first, second, fault)
			r.checkTraffic(first, second)
			r.checkErasure(nil)
			// The replicas of one group call each other in both directions.
			if (fault.forward.DropsConnections || fault.backward.DropsConnections) && first.Roles[0] == second.Roles[0] {
				r.checkReported(first, second)
			}
			r.setLinkFault(first, second, partialLinkFault{})
		}
	}
}

// breakEachNode applies fault to all links of the node of each duty.
func (r *partialFaultRun) breakEachNode(fault partialLinkFault) {
	for _, duty := range duties {
		target := r.findMachine(r.waitUntilHealthy(), duty, nil)
		if target == nil {
			return // The simulation has failed.
		}
		others := slices.DeleteFunc(r.ListMachines(), func(m *simulator.Machine) bool { return m == target })
		r.beginFault("all links of the %s %s", duty, target.Name)
		for _, other := range others {
			r.setLinkFault(target, other, fault)
		}
		r.checkTraffic(target)
		r.checkErasure(target, "unreachable")
		if fault.forward.DropsConnections || fault.backward.DropsConnections {
			r.checkReported(target)
		}
		for _, other := range others {
			r.setLinkFault(target, other, partialLinkFault{})
		}
	}
}

// hangEachDisk blocks the fsyncs under directory on the node of each of affectedDuties.
func (r *partialFaultRun) hangEachDisk(directory string, affectedDuties ...string) {
	for _, duty := range affectedDuties {
		target := r.findMachine(r.waitUntilHealthy(), duty, nil)
		if target == nil {
			return // The simulation has failed.
		}
		r.beginFault("%s hangs on the %s %s", directory, duty, target.Name)
		end := simulator.SetFault(target, &target.Faults.StalledDirectory, directory)
		r.checkTraffic(target)
		r.checkErasure(target, "io_error", "unreachable")
		r.checkReported(target)
		end()
	}
}

// replaceStuckReplicas requires that a log follower and a storage replica leave their node while startFault keeps them from advancing.
func replaceStuckReplicas(i simulator.Injector, startFault func(target *simulator.Machine, directory string) (end func())) {
	for range 2 {
		i.AddMachine([]cluster.Role{cluster.RoleCollector, cluster.RoleStorage})
	}
	r := &partialFaultRun{batchSeries: &batchSeries{Injector: i}}
	for _, duty := range []string{storageReplica, logFollower} {
		r.Sleep(20 * time.Second)
		target := r.findMachine(r.waitUntilHealthy(), duty, nil)
		if target == nil {
			return // The simulation has failed.
		}
		r.beginFault("the %s on %s is stuck", duty, target.Name)
		end := startFault(target, map[string]string{storageReplica: datadir.Storage, logFollower: datadir.Log}[duty])
		r.checkTraffic(target)
		r.requireInTime("the replacement", func(ctx context.Context) error {
			description, err := r.entry.NewClient().GetCluster(ctx)
			if err != nil {
				return err
			}
			replicas := map[string][]client.Replica{storageReplica: description.Partitions[0].Storage, logFollower: description.Partitions[0].Log}[duty]
			if slices.ContainsFunc(replicas, func(replica client.Replica) bool {
				return replica.Node == target.Name && replica.State == string(cluster.ReplicaActive)
			}) {
				return fmt.Errorf("the replicas are %+v", replicas)
			}
			return nil
		})
		end()
	}
}

// throttleBusyNodes gives the node of each duty an uplink that carries a third of the batches.
func (r *partialFaultRun) throttleBusyNodes(affectedDuties ...string) {
	for _, duty := range affectedDuties {
		target := r.findMachine(r.waitUntilHealthy(), duty, nil)
		if target == nil {
			return // The simulation has failed.
		}
		others := slices.DeleteFunc(r.ListMachines(), func(m *simulator.Machine) bool { return m == target })
		ctx, stopLoad := context.WithCancel(r.Ctx)
		var senders sync.WaitGroup
		for index := range 4 {
			sender := &partialFaultRun{batchSeries: &batchSeries{Injector: r.NewInjector(r.Random.Uint64()), entry: others[index]}}
			senders.Go(func() {
				for ; ctx.Err() == nil; r.Sleep(400 * time.Millisecond) {
					_ = sender.sendLargeBatch(ctx) // Only ctx ends its retries.
				}
			})
		}
		r.Sleep(5 * time.Second)
		r.beginFault("the uplink of the busy %s %s", duty, target.Name)
		for _, other := range others {
			r.setLinkFault(target, other, partialLinkFault{forward: simnet.LinkFault{BytesPerSecond: 300_000 / 8 / len(others)}})
		}
		r.checkTraffic(target)
		stopLoad()
		senders.Wait()
		r.Network.Heal()
	}
}

// slowControllerDisk requires that the controller leader hands over while its fsyncs take up to a second, which Raft takes for no stall.
func (r *partialFaultRun) slowControllerDisk() {
	target := r.findMachine(r.waitUntilHealthy(), controllerLeader, nil)
	if target == nil {
		return // The simulation has failed.
	}
	r.beginFault("slow fsyncs of the controller leader %s", target.Name)
	defer simulator.SetFault(target, &target.Faults.MaxSyncDelay, time.Second)()
	r.checkTraffic(target)
	r.requireInTime("the handover", func(ctx context.Context) error {
		description, err := r.entry.NewClient().GetCluster(ctx)
		if err == nil && description.ControllerLeader == target.Name {
			err = fmt.Errorf("%s still leads", target.Name)
		}
		return err
	})
}

func hangDirectory(target *simulator.Machine, directory string) (end func()) {
	return simulator.SetFault(target, &target.Faults.StalledDirectory, simulator.GetDirectoryPath(directory))
}

func cutFromCollectors(target *simulator.Machine, _ string) (end func()) {
	var ends []func()
	for _, other := range target.ListMachinesWithRole(cluster.RoleCollector) {
		ends = append(ends, target.BlockLink(target.Name, other.Name), target.BlockLink(other.Name, target.Name))
	}
	return simulator.CombineEnds(ends)
}

func addPartialFaultScenario(name string, run func(*partialFaultRun)) {
	scenarios[name] = simulator.Scenario{
		Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true,
		Run: func(i simulator.Injector) { run(&partialFaultRun{batchSeries: &batchSeries{Injector: i}}) },
	}
}

func init() {
	// A node whose heartbeats arrived kept its work, and the health stayed safe.
	for name, fault := range partialLinkFaults {
		addPartialFaultScenario("partial-"+name+"-of-each-pair", func(r *partialFaultRun) { r.breakEachPair(fault) })
		addPartialFaultScenario("partial-"+name+"-of-each-node", func(r *partialFaultRun) { r.breakEachNode(fault) })
	}
	// Such a replica stayed active, so the spill grew to its quota and ingest stopped.
	for name, startFault := range map[string]func(*simulator.Machine, string) func(){"hung-disk": hangDirectory, "cut": cutFromCollectors} {
		scenarios["partial-"+name+"-replaces-replicas"] = simulator.Scenario{
			Configure: func(c *config.Config) { configureOnePartition(c); c.RepairDelay = 15 * time.Second }, HasDedicatedControllers: true,
			Run: func(i simulator.Injector) { replaceStuckReplicas(i, startFault) },
		}
	}
	addPartialFaultScenario("partial-slow-uplink-under-load", func(r *partialFaultRun) { r.throttleBusyNodes(duties...) })
	addPartialFaultScenario("partial-slow-controller-disk", (*partialFaultRun).slowControllerDisk)
	addPartialFaultScenario("partial-hung-disk-of-each-node", func(r *partialFaultRun) {
		r.hangEachDisk(simulator.DataDirectory, duties...)
		r.hangEachDisk(simulator.GetDirectoryPath(datadir.Control), controllerLeader, controllerFollower)
		r.hangEachDisk(simulator.GetDirectoryPath(datadir.Log), partitionLeader, logFollower)
		r.hangEachDisk(simulator.GetDirectoryPath(datadir.Storage), storageReplica)
	})
}

package simulation

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/placement"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// operation is a loss of durable state or a change of the cluster, with the
// steps that an operator takes. It returns when they are done. Operations run
// one after the other, each on a repaired cluster, among the transient faults.
type operation struct {
	name string
	run  func(injector)
}

var operations = []operation{
	{"add a node", func(i injector) { i.addMachine(i.drawRoles()) }},
	{"add partitions", injector.addPartitions},
	{"decommission a node", injector.decommission},
	{"empty disk", injector.replaceOneDisk},
	{"empty disk at a step", injector.loseDiskAtStep},
	{"restore an old directory", injector.restoreOldDirectory},
	{"restore an old directory at a step", injector.rollBackAtStep},
	{"flip bits", injector.flipBits},
	{"flip bits", injector.flipBits},
	{"damage several files", injector.damageSeveralFiles},
	{"damage several files and lose another disk", injector.damageFilesAndLoseDisk},
	{"recover the controllers from a stale survivor", injector.recoverFromStaleSurvivor},
	{"controllers of another cluster", injector.addForeignControllers},
	{"lose a log quorum", injector.loseLogQuorum},
	{"lose both storage replicas", func(i injector) { i.loseReplicas(func(p client.Partition) []client.Replica { return p.Storage }) }},
}

// runOperations runs count operations, unless ctx ends first.
func (i injector) runOperations(ctx context.Context, count int) {
	for range count {
		if platform.Sleep(ctx, drawDuration(i.random, time.Second, 10*time.Second)) != nil {
			return
		}
		drawn := pick(i.random, operations...)
		i.logf("operation: %s", drawn.name)
		i.addToTotal("operation: "+drawn.name, 1)
		drawn.run(i)
		// A flipped byte can stay unnoticed, so a further loss could take the last copy.
		if i.hasCorruption {
			return
		}
		i.waitUntilRepaired()
	}
}

func (i injector) drawRoles() []cluster.Role {
	return pick(i.random, cluster.AllRoles,
		[]cluster.Role{cluster.RoleCollector, cluster.RoleStorage, cluster.RoleQuery},
		[]cluster.Role{cluster.RoleCollector}, []cluster.Role{cluster.RoleStorage})
}

func (i injector) addPartitions() {
	count := len(i.waitUntilRepaired().Partitions) + 1 + i.random.IntN(2)
	i.retryUntilSuccess("adding partitions", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, count) })
}

// addSpareFor adds a machine if the others cannot take over the work of leaving.
func (i injector) addSpareFor(leaving *machine) {
	for role, requiredCount := range map[cluster.Role]int{
		cluster.RoleCollector: placement.LogReplicaCount, cluster.RoleStorage: i.config.StorageCopies,
		cluster.RoleController: len(i.config.Join), cluster.RoleQuery: 1,
	} {
		if leaving.hasRole(role) && len(i.listMachinesWithRole(role)) <= requiredCount {
			i.addMachine(leaving.roles)
			return
		}
	}
}

// drawExpendableMachines returns, in random order, the machines without which the controllers have a quorum.
func (i injector) drawExpendableMachines() []*machine {
	machines := i.listMachines()
	i.random.Shuffle(len(machines), func(a, b int) { machines[a], machines[b] = machines[b], machines[a] })
	if len(i.listMachinesWithRole(cluster.RoleController)) >= 3 {
		return machines
	}
	return slices.DeleteFunc(machines, func(m *machine) bool { return m.hasRole(cluster.RoleController) })
}

func findNodeID(description *client.Cluster, name string) string {
	index := slices.IndexFunc(description.Nodes, func(node client.Node) bool { return node.Name == name && node.State != client.NodeDecommissioned })
	if index < 0 {
		return ""
	}
	return description.Nodes[index].ID
}

func (i injector) decommission() { i.drain(i.drawExpendableMachines()[0]) }

func (i injector) drain(target *machine) {
	i.addSpareFor(target)
	id := findNodeID(i.waitUntilRepaired(), target.name)
	i.logf("operation: drain %s", target.name)
	i.retryUntilSuccess("the request to drain "+target.name, func(ctx context.Context, c *client.Client) error {
		_, err := c.DecommissionNode(ctx, id, client.DecommissionRequest{})
		return err
	})
	i.waitForDecommission(target)
}

func (i injector) waitForDecommission(target *machine) {
	i.retryUntilSuccess("the exit of "+target.name, func(context.Context, *client.Client) error {
		if slices.Contains(i.listMachines(), target) {
			return fmt.Errorf("%s is not decommissioned", target.name)
		}
		return nil
	})
}

// replaceOneDisk sometimes brings the attested disk back in another machine, which must wipe it.
func (i injector) replaceOneDisk() {
	description := i.waitUntilRepaired()
	targets := i.drawExpendableMachines()[:1]
	removed := i.replaceDisks(description, targets)
	i.recoverPartitions(len(targets))
	if i.random.IntN(2) == 0 {
		i.logf("operation: the attested disk of %s returns", targets[0].name)
		i.addToTotal("operation: an attested disk returns", 1)
		i.waitForDecommission(i.addMachineWithDisk(targets[0].roles, removed[0].disk.Clone(), true))
	}
}

// replaceDisks restarts targets on empty disks and, later, attests that the old ones are destroyed.
func (i injector) replaceDisks(description *client.Cluster, targets []*machine) []*auditedDisk {
	restorePower, removedDisks := i.removeDisks(targets)
	i.sleep(drawDuration(i.random, 0, 5*time.Second))
	restorePower()
	i.attestDisks(description, targets, removedDisks)
	return removedDisks
}

// removeDisks cuts the power of targets and gives them empty disks.
func (i injector) removeDisks(targets []*machine) (restorePower func(), removedDisks []*auditedDisk) {
	var releases []func()
	for _, target := range targets {
		i.logf("operation: %s loses its disk", target.name)
		releases = append(releases, target.holdDown(stopPowerLoss))
		removedDisks = append(removedDisks, i.swapDisk(target, i.disks.NewDisk(), false))
	}
	return combineEnds(releases), removedDisks
}

func (i injector) attestDisks(description *client.Cluster, targets []*machine, removedDisks []*auditedDisk) {
	i.sleep(drawDuration(i.random, 0, 15*time.Second))
	for index, target := range targets {
		i.logf("operation: attest the old disk of %s", target.name)
		i.markDestroyed(removedDisks[index])
		i.retryUntilSuccess("the attestation of "+target.name, func(ctx context.Context, c *client.Client) error {
			_, err := c.DecommissionNode(ctx, findNodeID(description, target.name), client.DecommissionRequest{DiskDestroyed: true, AttestedBy: "operator"})
			return err
		})
	}
}

func (i injector) loseLogQuorum() {
	i.loseReplicas(func(p client.Partition) []client.Replica { return p.Log })
}

// loseReplicas destroys two of the replicas that listReplicas returns for one
// partition, and recovers each partition that needs it. The partition may be new,
// so that slots are moving, and the third replica may have been down for a while.
func (i injector) loseReplicas(listReplicas func(client.Partition) []client.Replica) {
	description := i.waitUntilRepaired()
	replicas := listReplicas(pick(i.random, description.Partitions...))
	if i.random.IntN(3) == 0 {
		i.addPartitions()
		i.retryUntilSuccess("reading the new partitions", func(ctx context.Context, c *client.Client) error {
			extended, err := c.GetCluster(ctx)
			if err == nil {
				replicas = listReplicas(extended.Partitions[len(extended.Partitions)-1])
			}
			return err
		})
		i.sleep(drawDuration(i.random, 0, time.Second))
	}
	var targets, survivors []*machine
	hasController := false
	for _, m := range i.drawExpendableMachines() {
		isHolder := slices.ContainsFunc(replicas, func(replica client.Replica) bool { return replica.Node == m.name })
		if isHolder && len(targets) < 2 && (!hasController || !m.hasRole(cluster.RoleController)) {
			targets, hasController = append(targets, m), hasController || m.hasRole(cluster.RoleController)
		} else if isHolder {
			survivors = append(survivors, m)
		}
	}
	if i.random.IntN(2) == 0 {
		restorePower := cutPower(survivors)
		i.sleep(drawDuration(i.random, 0, 15*time.Second))
		time.AfterFunc(time.Millisecond, restorePower)
	}
	if len(targets) == 2 {
		i.addToTotal("operation: two disks destroyed at once", 1)
	}
	i.replaceDisks(description, targets)
	i.recoverPartitions(len(targets))
}

// recoverPartitions calls recover until the cluster is repaired. If lostDiskCount
// is below 2, the cluster must repair itself and refuse each call.
func (i injector) recoverPartitions(lostDiskCount int) {
	i.retryUntilSuccess("the recovery", func(ctx context.Context, c *client.Client) error {
		description, err := c.GetCluster(ctx)
		if err != nil {
			return err
		}
		for _, partition := range description.Partitions {
			if partition.UnderReplicated || partition.Leader == "" {
				// A 409 means that the partition needs no recovery, or none yet.
				if recovery, err := i.recoverPartition(ctx, c, partition.ID); !client.HasStatus(err, http.StatusConflict) {
					i.logf("operation: recover partition %d: %v", partition.ID, err)
					if err == nil && recovery.MayBeLostAfter != nil {
						i.auditOutcomes(*recovery, description)
					}
					if err == nil && lostDiskCount < 2 {
						i.failf("partition %d was recovered after the loss of %d disks, expected a 409", partition.ID, lostDiskCount)
					}
				}
			}
		}
		return i.checkRepaired(description)
	})
	if lostDiskCount >= 2 {
		i.recoveredAt = time.Now()
	}
}

// runWithoutFaults calls run on a repaired cluster while no transient fault is in force.
func (i injector) runWithoutFaults(run func(description *client.Cluster)) {
	if i.faultSlots.Acquire(i.ctx, maxInjectorCount) == nil {
		defer i.faultSlots.Release(maxInjectorCount)
		run(i.waitUntilRepaired())
	}
}

// restoreOldDirectory restarts a node on a copy of its disk that is some seconds
// old. The witnesses are up meanwhile: without them, a rollback is undetectable.
func (i injector) restoreOldDirectory() {
	target := i.drawExpendableMachines()[0]
	if target.hasRole(cluster.RoleStorage) && len(i.listMachinesWithRole(cluster.RoleStorage)) <= i.config.StorageCopies {
		i.addMachine([]cluster.Role{cluster.RoleStorage})
	}
	i.rollBackDirectory(target)
}

func (i injector) rollBackDirectory(target *machine) {
	i.rollBackSelectedDirectory([]*machine{target}, func(_ []*machine, stop func(*machine)) { stop(target) })
}

// rollBackSelectedDirectory rolls back the one of candidates for which selectTarget calls stop.
func (i injector) rollBackSelectedDirectory(candidates []*machine, selectTarget func(candidates []*machine, stop func(*machine))) {
	i.waitUntilRepaired()
	backups := map[*machine]*simdisk.Disk{}
	for _, m := range candidates {
		m.update(func() { backups[m] = m.disk.CrashClone(100, 0) })
	}
	i.sleep(drawDuration(i.random, 0, 10*time.Second))
	i.runWithoutFaults(func(description *client.Cluster) {
		i.sleep(2 * time.Second)
		var target *machine
		var release func()
		selectTarget(candidates, func(m *machine) { target, release = m, m.holdDown(stopKill) })
		id := findNodeID(description, target.name)
		i.logf("operation: %s restarts on an old directory", target.name)
		i.markDestroyed(i.swapDisk(target, backups[target], true))
		release()
		i.retryUntilSuccess("the quarantine of "+target.name, func(ctx context.Context, c *client.Client) error {
			description, err := c.GetCluster(ctx)
			if err == nil && !slices.ContainsFunc(description.Nodes, func(node client.Node) bool { return node.ID == id && node.Quarantined }) {
				err = fmt.Errorf("node %s is not quarantined", id)
			}
			return err
		})
	})
}

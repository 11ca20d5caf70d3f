package simulator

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
	run  func(Injector)
}

var operations = []operation{
	{"add a node", func(i Injector) { i.AddMachine(i.drawRoles()) }},
	{"add partitions", Injector.addPartitions},
	{"decommission a node", Injector.decommission},
	{"empty disk", Injector.replaceOneDisk},
	{"empty disk at a step", Injector.LoseDiskAtStep},
	{"restore an old directory", Injector.restoreOldDirectory},
	{"restore an old directory at a step", Injector.RollBackAtStep},
	{"flip bits", Injector.flipBits},
	{"flip bits", Injector.flipBits},
	{"damage several files", Injector.DamageSeveralFiles},
	{"damage several files and lose another disk", Injector.DamageFilesAndLoseDisk},
	{"recover the controllers from a stale survivor", Injector.RecoverFromStaleSurvivor},
	{"controllers of another cluster", Injector.AddForeignControllers},
	{"lose a log quorum", Injector.LoseLogQuorum},
	{"lose both storage replicas", func(i Injector) { i.loseReplicas(func(p client.Partition) []client.Replica { return p.Storage }) }},
}

// runOperations runs count operations, unless ctx ends first.
func (i Injector) runOperations(ctx context.Context, count int) {
	for range count {
		if platform.Sleep(ctx, DrawDuration(i.Random, time.Second, 10*time.Second)) != nil {
			return
		}
		drawn := Pick(i.Random, operations...)
		i.Logf("operation: %s", drawn.name)
		i.AddToTotal("operation: "+drawn.name, 1)
		drawn.run(i)
		// A flipped byte can stay unnoticed, so a further loss could take the last copy.
		if i.hasCorruption {
			return
		}
		i.WaitUntilRepaired()
	}
}

func (i Injector) drawRoles() []cluster.Role {
	return Pick(i.Random, cluster.AllRoles,
		[]cluster.Role{cluster.RoleCollector, cluster.RoleStorage, cluster.RoleQuery},
		[]cluster.Role{cluster.RoleCollector}, []cluster.Role{cluster.RoleStorage})
}

func (i Injector) addPartitions() {
	count := len(i.WaitUntilRepaired().Partitions) + 1 + i.Random.IntN(2)
	i.RetryUntilSuccess("adding partitions", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, count) })
}

// addSpareFor adds a machine if the others cannot take over the work of leaving.
func (i Injector) addSpareFor(leaving *Machine) {
	for role, requiredCount := range map[cluster.Role]int{
		cluster.RoleCollector: placement.LogReplicaCount, cluster.RoleStorage: i.Config.StorageCopies,
		cluster.RoleController: len(i.Config.Join), cluster.RoleQuery: 1,
	} {
		if leaving.hasRole(role) && len(i.ListMachinesWithRole(role)) <= requiredCount {
			i.AddMachine(leaving.Roles)
			return
		}
	}
}

// DrawExpendableMachines returns, in random order, the machines without which the controllers have a quorum.
func (i Injector) DrawExpendableMachines() []*Machine {
	machines := i.ListMachines()
	i.Random.Shuffle(len(machines), func(a, b int) { machines[a], machines[b] = machines[b], machines[a] })
	if len(i.ListMachinesWithRole(cluster.RoleController)) >= 3 {
		return machines
	}
	return slices.DeleteFunc(machines, func(m *Machine) bool { return m.hasRole(cluster.RoleController) })
}

// FindNodeID returns the ID of the node called name that is not decommissioned, or "".
func FindNodeID(description *client.Cluster, name string) string {
	index := slices.IndexFunc(description.Nodes, func(node client.Node) bool { return node.Name == name && node.State != client.NodeDecommissioned })
	if index < 0 {
		return ""
	}
	return description.Nodes[index].ID
}

func (i Injector) decommission() { i.Drain(i.DrawExpendableMachines()[0]) }

// Drain decommissions target, with a spare machine if needed, and waits for its exit.
func (i Injector) Drain(target *Machine) {
	i.addSpareFor(target)
	id := FindNodeID(i.WaitUntilRepaired(), target.Name)
	i.Logf("operation: drain %s", target.Name)
	i.RetryUntilSuccess("the request to drain "+target.Name, func(ctx context.Context, c *client.Client) error {
		_, err := c.DecommissionNode(ctx, id, client.DecommissionRequest{})
		return err
	})
	i.WaitForDecommission(target)
}

// WaitForDecommission waits until target has left the cluster.
func (i Injector) WaitForDecommission(target *Machine) {
	i.RetryUntilSuccess("the exit of "+target.Name, func(context.Context, *client.Client) error {
		if slices.Contains(i.ListMachines(), target) {
			return fmt.Errorf("%s is not decommissioned", target.Name)
		}
		return nil
	})
}

// replaceOneDisk sometimes brings the attested disk back in another machine, which must wipe it.
func (i Injector) replaceOneDisk() {
	description := i.WaitUntilRepaired()
	targets := i.DrawExpendableMachines()[:1]
	removed := i.ReplaceDisks(description, targets)
	i.RecoverPartitions(len(targets))
	if i.Random.IntN(2) == 0 {
		i.Logf("operation: the attested disk of %s returns", targets[0].Name)
		i.AddToTotal("operation: an attested disk returns", 1)
		i.WaitForDecommission(i.AddMachineWithDisk(targets[0].Roles, removed[0].Disk.Clone(), true))
	}
}

// ReplaceDisks restarts targets on empty disks and, later, attests that the old ones are destroyed.
func (i Injector) ReplaceDisks(description *client.Cluster, targets []*Machine) []*AuditedDisk {
	restorePower, removedDisks := i.RemoveDisks(targets)
	i.Sleep(DrawDuration(i.Random, 0, 5*time.Second))
	restorePower()
	i.AttestDisks(description, targets, removedDisks)
	return removedDisks
}

// RemoveDisks cuts the power of targets and gives them empty disks.
func (i Injector) RemoveDisks(targets []*Machine) (restorePower func(), removedDisks []*AuditedDisk) {
	var releases []func()
	for _, target := range targets {
		i.Logf("operation: %s loses its disk", target.Name)
		releases = append(releases, target.HoldDown(StopPowerLoss))
		removedDisks = append(removedDisks, i.SwapDisk(target, i.Disks.NewDisk(), false))
	}
	return CombineEnds(releases), removedDisks
}

// AttestDisks attests, after a random delay, that removedDisks of targets are destroyed.
func (i Injector) AttestDisks(description *client.Cluster, targets []*Machine, removedDisks []*AuditedDisk) {
	i.Sleep(DrawDuration(i.Random, 0, 15*time.Second))
	for index, target := range targets {
		i.Logf("operation: attest the old disk of %s", target.Name)
		i.MarkDestroyed(removedDisks[index])
		i.RetryUntilSuccess("the attestation of "+target.Name, func(ctx context.Context, c *client.Client) error {
			_, err := c.DecommissionNode(ctx, FindNodeID(description, target.Name), client.DecommissionRequest{DiskDestroyed: true, AttestedBy: "operator"})
			return err
		})
	}
}

// LoseLogQuorum destroys the disks of a majority of one log, and recovers its partition.
func (i Injector) LoseLogQuorum() {
	i.loseReplicas(func(p client.Partition) []client.Replica { return p.Log })
}

// loseReplicas destroys two of the replicas that listReplicas returns for one
// partition, and recovers each partition that needs it. The partition may be new,
// so that slots are moving, and the third replica may have been down for a while.
func (i Injector) loseReplicas(listReplicas func(client.Partition) []client.Replica) {
	description := i.WaitUntilRepaired()
	replicas := listReplicas(Pick(i.Random, description.Partitions...))
	if i.Random.IntN(3) == 0 {
		i.addPartitions()
		i.RetryUntilSuccess("reading the new partitions", func(ctx context.Context, c *client.Client) error {
			extended, err := c.GetCluster(ctx)
			if err == nil {
				replicas = listReplicas(extended.Partitions[len(extended.Partitions)-1])
			}
			return err
		})
		i.Sleep(DrawDuration(i.Random, 0, time.Second))
	}
	var targets, survivors []*Machine
	hasController := false
	for _, m := range i.DrawExpendableMachines() {
		isHolder := slices.ContainsFunc(replicas, func(replica client.Replica) bool { return replica.Node == m.Name })
		if isHolder && len(targets) < 2 && (!hasController || !m.hasRole(cluster.RoleController)) {
			targets, hasController = append(targets, m), hasController || m.hasRole(cluster.RoleController)
		} else if isHolder {
			survivors = append(survivors, m)
		}
	}
	if i.Random.IntN(2) == 0 {
		restorePower := CutPower(survivors)
		i.Sleep(DrawDuration(i.Random, 0, 15*time.Second))
		time.AfterFunc(time.Millisecond, restorePower)
	}
	if len(targets) == 2 {
		i.AddToTotal("operation: two disks destroyed at once", 1)
	}
	i.ReplaceDisks(description, targets)
	i.RecoverPartitions(len(targets))
}

// RecoverPartitions calls recover until the cluster is repaired. If lostDiskCount
// is below 2, the cluster must repair itself and refuse each call.
func (i Injector) RecoverPartitions(lostDiskCount int) {
	i.RetryUntilSuccess("the recovery", func(ctx context.Context, c *client.Client) error {
		description, err := c.GetCluster(ctx)
		if err != nil {
			return err
		}
		i.auditUnconfirmedRecoveries(description)
		for _, partition := range description.Partitions {
			if partition.UnderReplicated || partition.Leader == "" {
				// A 409 means that the partition needs no recovery, or none yet.
				if _, err := i.RecoverPartition(ctx, c, partition.ID); !client.HasStatus(err, http.StatusConflict) {
					i.Logf("operation: recover partition %d: %v", partition.ID, err)
					if err == nil && lostDiskCount < 2 {
						i.Failf("partition %d was recovered after the loss of %d disks, expected a 409", partition.ID, lostDiskCount)
					}
				}
			}
		}
		return i.checkRepaired(description)
	})
	if lostDiskCount >= 2 {
		i.RecoveredAt = time.Now()
	}
}

// runWithoutFaults calls run on a repaired cluster while no transient fault is in force.
func (i Injector) runWithoutFaults(run func(description *client.Cluster)) {
	if i.faultSlots.Acquire(i.Ctx, maxInjectorCount) == nil {
		defer i.faultSlots.Release(maxInjectorCount)
		run(i.WaitUntilRepaired())
	}
}

// restoreOldDirectory restarts a node on a copy of its disk that is some seconds
// old. The witnesses are up meanwhile: without them, a rollback is undetectable.
func (i Injector) restoreOldDirectory() {
	target := i.DrawExpendableMachines()[0]
	if target.hasRole(cluster.RoleStorage) && len(i.ListMachinesWithRole(cluster.RoleStorage)) <= i.Config.StorageCopies {
		i.AddMachine([]cluster.Role{cluster.RoleStorage})
	}
	i.RollBackDirectory(target)
}

// RollBackDirectory restores an old data directory of target.
func (i Injector) RollBackDirectory(target *Machine) {
	i.RollBackSelectedDirectory([]*Machine{target}, func(_ []*Machine, stop func(*Machine)) { stop(target) })
}

// RollBackSelectedDirectory rolls back the one of candidates for which selectTarget calls stop.
func (i Injector) RollBackSelectedDirectory(candidates []*Machine, selectTarget func(candidates []*Machine, stop func(*Machine))) {
	i.WaitUntilRepaired()
	backups := map[*Machine]*simdisk.Disk{}
	for _, m := range candidates {
		m.Update(func() { backups[m] = m.Disk.CrashClone(100, 0) })
	}
	i.Sleep(DrawDuration(i.Random, 0, 10*time.Second))
	i.runWithoutFaults(func(description *client.Cluster) {
		i.Sleep(2 * time.Second)
		var target *Machine
		var release func()
		selectTarget(candidates, func(m *Machine) { target, release = m, m.HoldDown(StopKill) })
		id := FindNodeID(description, target.Name)
		i.Logf("operation: %s restarts on an old directory", target.Name)
		i.MarkDestroyed(i.SwapDisk(target, backups[target], true))
		release()
		i.RetryUntilSuccess("the quarantine of "+target.Name, func(ctx context.Context, c *client.Client) error {
			description, err := c.GetCluster(ctx)
			if err == nil && !slices.ContainsFunc(description.Nodes, func(node client.Node) bool { return node.ID == id && node.Quarantined }) {
				err = fmt.Errorf("node %s is not quarantined", id)
			}
			return err
		})
	})
}

package simulation

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/assembly/node"
	"github.com/torvik/tombline/internal/base/cluster"
)

// startForeignCluster forms an empty cluster with the secret of the simulation, and returns the address of its controller.
func (i injector) startForeignCluster() (address string, stop func()) {
	ctx, cancel := context.WithCancel(i.ctx)
	var processes sync.WaitGroup
	names := []string{"foreign1", "foreign2", "foreign3"}
	address = names[0] + peerPort
	for _, name := range names {
		foreign := &machine{simulation: i.simulation, name: name, roles: dataRoles}
		if name == names[0] {
			foreign.roles = cluster.AllRoles
		}
		options := foreign.getOptions()
		options.Config.Join, options.Config.ExpectedNodes, options.Config.StorageCopies = []string{address}, len(names), 2
		host := i.network.AddHost(name)
		processes.Go(func() {
			defer host.Kill()
			if err := node.Run(ctx, host.NewEnv(i.disks.NewDisk()), options); err != nil {
				i.failf("%s exits: %v", name, err)
			}
		})
	}
	return address, func() { cancel(); processes.Wait() }
}

// addForeignControllers puts the controller of another cluster among the join addresses, as drained
// machines that have formed one are. Each node then looks for a leader while its own controllers are down.
func (i injector) addForeignControllers() {
	address, stopForeignCluster := i.startForeignCluster()
	defer stopForeignCluster()
	previousJoin := i.join.Load()
	defer i.join.Store(previousJoin)
	i.join.Store(new(append(slices.Clone(i.listMachines()[0].getOptions().Config.Join), address)))
	for _, m := range i.listMachines() {
		m.holdDown(stopKill)()
	}
	i.waitUntilRepaired()
	for range 2 {
		controllers := i.listMachinesWithRole(cluster.RoleController)
		i.random.Shuffle(len(controllers), func(a, b int) { controllers[a], controllers[b] = controllers[b], controllers[a] })
		restorePower := cutPower(controllers[:len(controllers)/2+1])
		i.sleep(drawDuration(i.random, 2*time.Second, 12*time.Second))
		restorePower()
		i.sleep(drawDuration(i.random, time.Second, 5*time.Second))
	}
	i.waitUntilRepaired()
}

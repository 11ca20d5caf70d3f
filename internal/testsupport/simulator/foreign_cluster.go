package simulator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/assembly/node"
	"github.com/torvik/tombline/internal/base/cluster"
)

// startForeignCluster forms an empty cluster with the secret of the simulation, and returns the address of its controller.
func (i Injector) startForeignCluster() (address string, stop func()) {
	ctx, cancel := context.WithCancel(i.Ctx)
	var processes sync.WaitGroup
	names := []string{"foreign1", "foreign2", "foreign3"}
	address = names[0] + PeerPort
	for _, name := range names {
		foreign := &Machine{simulation: i.simulation, Name: name, Roles: dataRoles}
		if name == names[0] {
			foreign.Roles = cluster.AllRoles
		}
		options := foreign.getOptions()
		options.Config.Join, options.Config.ExpectedNodes, options.Config.StorageCopies = []string{address}, len(names), 2
		host := i.Network.AddHost(name)
		processes.Go(func() {
			defer host.Kill()
			if err := node.Run(ctx, host.NewEnv(i.Disks.NewDisk()), options); err != nil {
				i.Failf("%s exits: %v", name, err)
			}
		})
	}
	return address, func() { cancel(); processes.Wait() }
}

// AddForeignControllers puts the controller of another cluster among the join addresses, as drained
// machines that have formed one are. Each node then looks for a leader while its own controllers are down.
func (i Injector) AddForeignControllers() {
	address, stopForeignCluster := i.startForeignCluster()
	defer stopForeignCluster()
	previousJoin := i.Join.Load()
	defer i.Join.Store(previousJoin)
	i.Join.Store(new(append(slices.Clone(i.ListMachines()[0].getOptions().Config.Join), address)))
	for _, m := range i.ListMachines() {
		m.HoldDown(StopKill)()
	}
	i.WaitUntilRepaired()
	for range 2 {
		controllers := i.ListMachinesWithRole(cluster.RoleController)
		i.Random.Shuffle(len(controllers), func(a, b int) { controllers[a], controllers[b] = controllers[b], controllers[a] })
		restorePower := CutPower(controllers[:len(controllers)/2+1])
		i.Sleep(DrawDuration(i.Random, 2*time.Second, 12*time.Second))
		restorePower()
		i.Sleep(DrawDuration(i.Random, time.Second, 5*time.Second))
	}
	i.WaitUntilRepaired()
}

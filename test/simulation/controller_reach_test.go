package simulation

import (
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
)

func init() {
	// The leader counted the storage nodes as down for as long as the fault lasted, which blocked erasures.
	scenarios["controller-leader-cut-off-from-storage"] = scenario{
		configure: configureOnePartition, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: injector.cutControllerLeaderFromStorage,
	}
}

func (i injector) cutControllerLeaderFromStorage() {
	leader := i.findMachine(i.waitUntilRepaired().ControllerLeader)
	for _, storage := range i.listMachinesWithRole(cluster.RoleStorage) {
		defer i.blockLink(leader.name, storage.name)()
		defer i.blockLink(storage.name, leader.name)()
	}
	i.sleep(25 * time.Second)
	if description := i.waitForHealth(0, func(health client.Health) bool { return health.Data.State == client.DataSafe }); description != nil && description.ControllerLeader == leader.name {
		i.failf("%s still leads the controllers", leader.name)
	}
}

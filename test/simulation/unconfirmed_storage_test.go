package simulation

import (
	"time"

	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
)

// regroupBesideUnconfirmedStorage lets rounds run while the storage replicas of a lost history reach
// the controllers, but no leader. The new batches must not get behind the frontier unread.
func (i injector) regroupBesideUnconfirmedStorage() {
	series, startStorage, startLeader := i.rollBackBehindStorage(2)
	series.sendNewBatches(2)
	var reconnects []func()
	for _, storage := range i.listMachinesWithRole(cluster.RoleStorage) {
		for _, collector := range i.listMachinesWithRole(cluster.RoleCollector) {
			reconnects = append(reconnects, i.blockLink(storage.name, collector.name))
		}
	}
	startStorage()
	i.sleep(40 * time.Second)
	combineEnds(append(reconnects, startLeader))()
	series.checkResent()
}

func init() {
	scenarios["rounds-beside-unconfirmed-storage"] = scenario{
		configure: func(c *config.Config) {
			configureShortWindows(c)
			configureOnePartition(c)
			c.Window, c.RegroupDelay = time.Hour, 40*time.Second
		},
		hasDedicatedControllers: true, hasDedicatedCollectors: true, clientDuration: 5 * time.Second, run: injector.regroupBesideUnconfirmedStorage,
	}
}

package simulation

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/config"
	"github.com/torvik/tombline/internal/datadir"
)

// scenario replaces the random cluster and faults of a seed with those that once
// showed a bug or that are rarely drawn, so that it does not depend on the draws.
// It has three controllers and three other collectors; all six store and export.
type scenario struct {
	// seed is the one that TestRegressions uses.
	seed      uint64
	configure func(*config.Config)
	run       func(injector)
}

var scenarios = map[string]scenario{
	// The recovered log acknowledged batches on one disk. And the durable offset
	// waited for a new batch, which the full spill refused.
	"recovery-with-full-spill": {
		configure: func(c *config.Config) { c.Partitions, c.SpillQuota = 1, 1 },
		run: func(i injector) {
			i.sleep(3 * time.Second)
			endStall := i.stallEverywhere(datadir.Storage)
			i.sleep(15 * time.Second)
			time.AfterFunc(time.Second, endStall)
			i.loseLogQuorum()
		},
	},
	// With this seed, the recovered log lacked the entry that opened its slots, and refused them for ever.
	"lost-log-quorum": {seed: 16, run: injector.loseLogQuorum},
	// Few random faults last longer than the 30 seconds after which a record must be queryable.
	"long-storage-stall": {
		configure: func(c *config.Config) { c.SpillQuota = config.Default().SpillQuota },
		run: func(i injector) {
			i.sleep(5 * time.Second)
			defer i.stallEverywhere(datadir.Storage)()
			i.sleep(faultDuration)
		},
	},
	// An export is the last consumer to acknowledge only while its disk stalls.
	"stalled-exports": {
		run: func(i injector) {
			i.sleep(20 * time.Second)
			defer i.stallEverywhere(datadir.Exports)()
			i.sleep(20 * time.Second)
		},
	},
	// Few random flips hit a page that a query reads before a merge or a scrub does.
	"corrupt-storage-replica": {
		run: func(i injector) {
			i.sleep(20 * time.Second)
			name := i.waitUntilRepaired().Partitions[0].Storage[0].Node
			for _, m := range i.listMachines() {
				if m.name == name {
					i.corruptFiles(m, ".seg", 50)
				}
			}
			i.sleep(20 * time.Second)
		},
	},
}

func TestRegressions(t *testing.T) {
	for name, fixed := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSeedProcess(t, fixed.seed, name)
		})
	}
}

func listScenarioRoles() (roles [][]cluster.Role) {
	for _, role := range []cluster.Role{cluster.RoleController, cluster.RoleCollector} {
		for range 3 {
			roles = append(roles, []cluster.Role{role, cluster.RoleStorage, cluster.RoleQuery})
		}
	}
	return roles
}

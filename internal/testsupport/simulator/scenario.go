package simulator

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
)

// Scenario replaces the random cluster and faults of a seed with those that once
// showed a bug or that are rarely drawn, so that it does not depend on the draws.
// It has three controllers and three other collectors; all six store and export.
type Scenario struct {
	// Seed is the one that TestRegressions uses.
	Seed      uint64
	Configure func(*config.Config)
	Run       func(Injector)
	// Finish, unless nil, follows the final audit.
	Finish func(Injector)
	// ClientDuration, unless 0, replaces the limit on the time for which clients run.
	ClientDuration time.Duration
	// MaxProvisionalCount is that of node.Options.
	MaxProvisionalCount int
	// HasLargeClusterRounds makes rounds protect their inputs and overlap, as those of many nodes do.
	HasLargeClusterRounds bool
	// HasSmallTasks gives every seed a shard for each row of a round, up to the limit for its nodes, and a backlog.
	HasSmallTasks bool
	// HasFixedRules omits the rule changes of the workload, after which a filing needs storage.
	HasFixedRules bool
	// HasCongestion makes changing collectors divert their batches while the clients run.
	HasCongestion bool
	// StartsAtBaseline makes each machine support only version.Baseline, until its IsUpgraded is set.
	StartsAtBaseline bool
	// HasTwoStorageNodes leaves the storage role to one controller and one collector.
	HasTwoStorageNodes bool
	// HasDedicatedControllers leaves the controllers without another role.
	HasDedicatedControllers bool
	// HasDedicatedCollectors leaves the collectors without another role. With HasDedicatedControllers it adds two storage nodes.
	HasDedicatedCollectors bool
}

func (s *simulation) FindMachine(name string) *Machine {
	machines := s.ListMachines()
	return machines[slices.IndexFunc(machines, func(m *Machine) bool { return m.Name == name })]
}

func (s Scenario) listRoles() (roles [][]cluster.Role) {
	for _, role := range []cluster.Role{cluster.RoleController, cluster.RoleCollector} {
		for index := range 3 {
			nodeRoles := []cluster.Role{role, cluster.RoleStorage, cluster.RoleQuery}
			if s.HasTwoStorageNodes && index > 0 {
				nodeRoles = []cluster.Role{role, cluster.RoleQuery}
			}
			if s.HasDedicatedControllers && role == cluster.RoleController || s.HasDedicatedCollectors && role == cluster.RoleCollector {
				nodeRoles = nodeRoles[:1]
			}
			roles = append(roles, nodeRoles)
		}
	}
	if s.HasDedicatedControllers && s.HasDedicatedCollectors {
		roles = append(roles, []cluster.Role{cluster.RoleStorage, cluster.RoleQuery}, []cluster.Role{cluster.RoleStorage, cluster.RoleQuery})
	}
	return roles
}

package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/node"
)

var (
	dataRoles = []cluster.Role{cluster.RoleCollector, cluster.RoleStorage, cluster.RoleQuery}
	// ledgerPathPattern matches the requests whose IDs and states only the controllers store.
	ledgerPathPattern = regexp.MustCompile(`^/api/v1/(erasures|rules|exports)`)
	errLedgerReserved = errors.New("the request is not sent while an operation has reserved the ledger")
)

// checkLedgerReservation refuses a write to the ledger by another client than the one that has reserved it.
func (s *simulation) checkLedgerReservation(request *http.Request, body []byte) error {
	if allowed := s.ledgerReservation.Load(); allowed != nil && request.Method != http.MethodGet && ledgerPathPattern.MatchString(request.URL.Path) && !allowed.Match(body) {
		return errLedgerReserved
	}
	return nil
}

// reserveLedger returns a rule change that alone may write to the ledger, and calls capture once
// every controller has all earlier erasures completed. A recovery keeps the tombstones that its
// survivor has missed but not their request IDs, which the history of the other clients needs.
func (i injector) reserveLedger(capture func()) ruleChange {
	change := i.drawRuleChange(100 + len(i.listAllMachines()))
	i.runWithoutFaults(func(*client.Cluster) {
		i.ledgerReservation.Store(regexp.MustCompile(fmt.Sprint(`(field|riders|rules-)`, change.index)))
		i.sleep(2 * time.Second)
		i.waitForCluster("the open erasures", func(description *client.Cluster) bool {
			return description.CompletedSequence == description.ErasureSequence
		})
		i.retryUntilSuccess("the open backfill", func(ctx context.Context, c *client.Client) error {
			rules, err := c.GetRules(ctx)
			if err == nil && rules.BackfilledVersion != rules.Version {
				err = fmt.Errorf("version %d is backfilled, expected %d", rules.BackfilledVersion, rules.Version)
			}
			return err
		})
		i.sleep(time.Second)
		capture()
	})
	return change
}

func (s *simulation) waitForCluster(awaited string, isReached func(*client.Cluster) bool) *client.Cluster {
	reached := &client.Cluster{}
	s.retryUntilSuccess(awaited, func(ctx context.Context, c *client.Client) error {
		description, err := c.GetCluster(ctx)
		if err != nil {
			return err
		}
		if !isReached(description) {
			return fmt.Errorf("the cluster is %+v", description)
		}
		reached = description
		return nil
	})
	return reached
}

func (s *simulation) waitUntilRegistered(machines []*machine) *client.Cluster {
	return s.waitForCluster("the registration of the nodes", func(description *client.Cluster) bool {
		return !slices.ContainsFunc(machines, func(m *machine) bool { return findNodeID(description, m.name) == "" })
	})
}

// growCluster adds a machine and partitions. Replicas and slots may still move on return.
func (i injector) growCluster() (added *machine) {
	added = i.addMachineWithDisk(dataRoles, i.disks.NewDisk(), false)
	count := len(i.waitUntilRegistered(i.listMachines()).Partitions) + 1 + i.random.IntN(2)
	i.retryUntilSuccess("adding partitions", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, count) })
	return added
}

// waitForTombstones returns once holder has every ledger entry, which it needs to answer a count.
func (i injector) waitForTombstones(holder *machine) {
	i.retryUntilSuccess("a count on "+holder.name, func(ctx context.Context, _ *client.Client) error {
		_, err := holder.newClient().Count(ctx, client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs"}}})
		return err
	})
}

// recoverControllers runs the offline recovery on survivor, which must be held down.
func (i injector) recoverControllers(survivor *machine) {
	i.logf("operation: recover the controllers on %s", survivor.name)
	host := i.network.AddHost(survivor.name)
	defer host.Kill()
	if _, err := node.RecoverControllers(i.ctx, host.NewEnv(survivor.disk), survivor.getOptions()); err != nil {
		i.failf("recover the controllers on %s: %v", survivor.name, err)
	}
}

// recoverFromStaleSurvivor stops one controller, which then misses a new node, new partitions,
// a rule change and erasures. It destroys a majority of the controllers and recovers that one.
func (i injector) recoverFromStaleSurvivor() {
	for len(i.listMachinesWithRole(cluster.RoleController)) < 3 {
		i.addMachine([]cluster.Role{cluster.RoleController})
	}
	controllers := i.listMachinesWithRole(cluster.RoleController)
	i.random.Shuffle(len(controllers), func(a, b int) { controllers[a], controllers[b] = controllers[b], controllers[a] })
	// A machine with an empty disk finds the cluster only through a join address.
	survivorIndex := slices.IndexFunc(controllers, func(m *machine) bool { return slices.Contains(i.config.Join, m.name+peerPort) })
	if survivorIndex < 0 {
		return
	}
	survivor, lostCount := controllers[survivorIndex], (len(controllers)+1)/2
	lost := slices.Delete(controllers, survivorIndex, survivorIndex+1)[:lostCount]

	startSurvivor := func() {}
	change := i.reserveLedger(func() { startSurvivor = survivor.holdDown(stopKill) })
	added := i.growCluster()
	change.loseRequests = func() {
		i.waitForTombstones(added)
		if i.random.IntN(2) == 0 {
			i.growCluster()
			i.sleep(drawDuration(i.random, 0, 4*time.Second))
		}
		description := i.waitUntilRegistered(i.listMachines())
		var restorePower func()
		var removedDisks []*auditedDisk
		if restorePower, removedDisks = i.removeDisks(lost); i.faultSlots.Acquire(i.ctx, maxInjectorCount) != nil {
			return
		}
		i.recoverControllers(survivor)
		i.faultSlots.Release(maxInjectorCount)
		i.ledgerReservation.Store(nil)
		startSurvivor()
		time.AfterFunc(drawDuration(i.random, 0, 5*time.Second), restorePower)

		// The faults of the seed have usually ended by now.
		ctx, cancel := context.WithTimeout(i.ctx, 15*time.Second)
		defer cancel()
		var faults sync.WaitGroup
		faults.Go(func() { i.newInjector(uint64(change.index)).injectTransientFaults(ctx, transientFaults) })
		defer faults.Wait()
		// As in the runbook, the operator attests once the cluster lists every other node.
		i.waitUntilRegistered(i.listMachines())
		i.attestDisks(description, lost, removedDisks)
		i.recoverPartitions(len(slices.DeleteFunc(slices.Clone(lost), func(m *machine) bool {
			return !m.hasRole(cluster.RoleCollector) && !m.hasRole(cluster.RoleStorage)
		})))
	}
	change.run()
}

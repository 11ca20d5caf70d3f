package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/node"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/loadtools/verify"
)

func init() {
	scenarios["stale-survivor-beside-clients"] = scenario{run: func(i injector) { i.loseControllerMajority(true) }}
}

var (
	dataRoles = []cluster.Role{cluster.RoleCollector, cluster.RoleStorage, cluster.RoleQuery}
	// ledgerPathPattern matches the requests whose IDs and states only the controllers store.
	ledgerPathPattern = regexp.MustCompile(`^/api/v1/(erasures|rules|exports)`)
	errLedgerReserved = errors.New("the request is not sent while an operation has reserved the ledger")
)

// checkLedgerReservation keeps the other clients from writing to a reserved ledger, and from listing it.
// A download writes to it too.
func (s *simulation) checkLedgerReservation(request *http.Request, body []byte) error {
	isReserved := request.URL.Path == "/api/v1/erasures" || strings.Contains(request.URL.Path, "/parts/") ||
		request.Method != http.MethodGet && ledgerPathPattern.MatchString(request.URL.Path)
	if allowed := s.ledgerReservation.Load(); allowed != nil && isReserved && !allowed.Match(body) && !allowed.MatchString(request.URL.Path) {
		return errLedgerReserved
	}
	return nil
}

// formatChangePattern returns a regular expression for the requests of the rule change with index.
func formatChangePattern(index int) string { return fmt.Sprint(`(field|riders|rules-)`, index) }

// extendReservation also admits the requests whose body or path matches pattern.
func (s *simulation) extendReservation(pattern string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if allowed := s.ledgerReservation.Load(); allowed != nil {
		s.ledgerReservation.Store(regexp.MustCompile(allowed.String() + "|" + pattern))
	}
}

// drawLostRuleChange returns a rule change whose index no other has: each operation adds a machine.
func (i injector) drawLostRuleChange() ruleChange {
	return i.drawRuleChange(100 + len(i.listAllMachines()))
}

// reserveLedger lets only change write to the ledger, and calls capture once
// every controller has all earlier erasures completed. A recovery keeps the tombstones that its
// survivor has missed but not their request IDs, which the history of the other clients needs.
func (i injector) reserveLedger(change ruleChange, capture func()) {
	i.runWithoutFaults(func(*client.Cluster) {
		i.ledgerReservation.Store(regexp.MustCompile(formatChangePattern(change.index)))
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

// startLostClients returns once two further clients have stored their records, which a full spill refuses while the
// survivor is down. During runLoss they download an export, change rules and erase, which only controllers that will
// be lost record. During finish they check that their tombstones and rules are in effect.
func (i injector) startLostClients(index int) (runLoss, finish func()) {
	var stored, filed, finished sync.WaitGroup
	lossCtx, beginLoss := context.WithCancel(i.ctx)
	recoveryCtx, endLoss := context.WithCancel(i.ctx)
	for ordinal := range 2 {
		lostIndex := index + 100*(ordinal+1)
		change := i.newInjector(uint64(lostIndex)).drawRuleChange(lostIndex)
		change.beginLoss = func() {
			stored.Done()
			<-lossCtx.Done()
			i.extendReservation(formatChangePattern(lostIndex))
			if ordinal == 0 {
				i.downloadLostExport(change.attribute)
			}
		}
		change.endLoss = func() {
			filed.Done()
			<-recoveryCtx.Done()
		}
		stored.Add(1)
		filed.Add(1)
		finished.Go(change.run)
	}
	stored.Wait()
	return func() { beginLoss(); filed.Wait() }, func() { endLoss(); finished.Wait() }
}

// downloadLostExport exports the records with attribute. The audits search its files, which the recovered catalog lacks.
func (i injector) downloadLostExport(attribute string) {
	var id string
	i.retryUntilSuccess("an export that the controllers lose", func(ctx context.Context, c *client.Client) error {
		if id == "" {
			created, err := c.CreateExport(ctx, client.ExportRequest{Selection: client.Selection{Signal: "logs", Filters: []client.Filter{{Key: attribute, Op: "exists"}}}})
			if err != nil {
				return err
			}
			id = created.ID
			i.extendReservation(id)
		}
		export, err := c.GetExport(ctx, id)
		if err != nil {
			return err
		}
		if export.State != client.ExportReady {
			if export.State != client.ExportRunning {
				id = ""
			}
			return fmt.Errorf("the export is %s", export.State)
		}
		_, err = c.DownloadExport(ctx, id, i.t.TempDir(), client.DownloadOptions{})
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
// rule changes, erasures and an export. It destroys a majority of the controllers and recovers that one.
func (i injector) recoverFromStaleSurvivor() { i.loseControllerMajority(i.seed%2 == 1) }

// loseControllerMajority is recoverFromStaleSurvivor. With hasActiveRecorder, the survivor also misses
// requests of the recorded history, which is then checked across that loss.
func (i injector) loseControllerMajority(hasActiveRecorder bool) {
	for len(i.listMachinesWithRole(cluster.RoleController)) < 3 {
		i.addMachine([]cluster.Role{cluster.RoleController})
	}
	controllers := i.listMachinesWithRole(cluster.RoleController)
	i.random.Shuffle(len(controllers), func(a, b int) { controllers[a], controllers[b] = controllers[b], controllers[a] })
	// A machine with an empty disk finds the cluster only through a join address.
	var join []string
	for _, m := range controllers {
		join = append(join, m.name+peerPort)
	}
	i.waitUntilRepaired()
	i.join.Store(&join)
	survivor, lost := controllers[0], controllers[1:][:(len(controllers)+1)/2]

	startSurvivor := func() {}
	var added *machine
	var keptUntil time.Time
	change := i.drawLostRuleChange()
	runLostClients, finishLostClients := i.startLostClients(change.index)
	change.beginLoss = func() {
		i.reserveLedger(change, func() { startSurvivor = survivor.holdDown(stopKill) })
		if keptUntil = time.Now(); hasActiveRecorder {
			i.ledgerReservation.Store(nil)
		}
		added = i.growCluster()
		runLostClients()
		i.sleep(drawDuration(i.random, 0, 15*time.Second))
	}
	change.endLoss = func() {
		i.waitForTombstones(added)
		if i.random.IntN(2) == 0 {
			i.growCluster()
			i.sleep(drawDuration(i.random, 0, 4*time.Second))
		}
		description := i.waitUntilRegistered(i.listMachines())
		restorePower, removedDisks := i.removeDisks(lost)
		if i.faultSlots.Acquire(i.ctx, maxInjectorCount) != nil {
			return
		}
		i.recoverControllers(survivor)
		if hasActiveRecorder {
			i.ledgerLosses = append(i.ledgerLosses, verify.LedgerLoss{KeptUntil: keptUntil, LostAt: time.Now()})
		}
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
	finishLostClients()
}

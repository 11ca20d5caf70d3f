package simulator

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
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/loadtools/verify"
)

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
	if allowed := s.LedgerReservation.Load(); allowed != nil && isReserved && !allowed.Match(body) && !allowed.MatchString(request.URL.Path) {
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
	if allowed := s.LedgerReservation.Load(); allowed != nil {
		s.LedgerReservation.Store(regexp.MustCompile(allowed.String() + "|" + pattern))
	}
}

// DrawLostRuleChange returns a rule change whose index no other has: each operation adds a machine.
func (i Injector) DrawLostRuleChange() RuleChange {
	return i.drawRuleChange(100 + len(i.listAllMachines()))
}

// ReserveLedger lets only change write to the ledger, and calls capture once
// every controller has all earlier erasures completed. A recovery keeps the tombstones that its
// survivor has missed but not their request IDs, which the history of the other clients needs.
func (i Injector) ReserveLedger(change RuleChange, capture func()) {
	i.runWithoutFaults(func(*client.Cluster) {
		i.LedgerReservation.Store(regexp.MustCompile(formatChangePattern(change.Index)))
		i.Sleep(2 * time.Second)
		i.WaitForCluster("the open erasures", func(description *client.Cluster) bool {
			return description.CompletedSequence == description.ErasureSequence
		})
		i.RetryUntilSuccess("the open backfill", func(ctx context.Context, c *client.Client) error {
			rules, err := c.GetRules(ctx)
			if err == nil && rules.BackfilledVersion != rules.Version {
				err = fmt.Errorf("version %d is backfilled, expected %d", rules.BackfilledVersion, rules.Version)
			}
			return err
		})
		i.Sleep(time.Second)
		capture()
	})
}

func (s *simulation) WaitForCluster(awaited string, isReached func(*client.Cluster) bool) *client.Cluster {
	reached := &client.Cluster{}
	s.RetryUntilSuccess(awaited, func(ctx context.Context, c *client.Client) error {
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

func (s *simulation) WaitUntilRegistered(machines []*Machine) *client.Cluster {
	return s.WaitForCluster("the registration of the nodes", func(description *client.Cluster) bool {
		return !slices.ContainsFunc(machines, func(m *Machine) bool { return FindNodeID(description, m.Name) == "" })
	})
}

// GrowCluster adds a machine and partitions. Replicas and slots may still move on return.
func (i Injector) GrowCluster() (added *Machine) {
	added = i.AddMachineWithDisk(dataRoles, i.Disks.NewDisk(), false)
	count := len(i.WaitUntilRegistered(i.ListMachines()).Partitions) + 1 + i.Random.IntN(2)
	i.RetryUntilSuccess("adding partitions", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, count) })
	return added
}

// WaitForTombstones returns once holder has every ledger entry, which it needs to answer a count.
func (i Injector) WaitForTombstones(holder *Machine) {
	i.RetryUntilSuccess("a count on "+holder.Name, func(ctx context.Context, _ *client.Client) error {
		_, err := holder.NewClient().Count(ctx, client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs"}}})
		return err
	})
}

// startLostClients returns once two further clients have stored their records, which a full spill refuses while the
// survivor is down. During runLoss they download an export, change rules and erase, which only controllers that will
// be lost record. During finish they check that their tombstones and rules are in effect.
func (i Injector) startLostClients(index int) (runLoss, finish func()) {
	var stored, filed, finished sync.WaitGroup
	lossCtx, beginLoss := context.WithCancel(i.Ctx)
	recoveryCtx, endLoss := context.WithCancel(i.Ctx)
	for ordinal := range 2 {
		lostIndex := index + 100*(ordinal+1)
		change := i.NewInjector(uint64(lostIndex)).drawRuleChange(lostIndex)
		change.BeginLoss = func() {
			stored.Done()
			<-lossCtx.Done()
			i.extendReservation(formatChangePattern(lostIndex))
			if ordinal == 0 {
				i.downloadLostExport(change.Attribute)
			}
		}
		change.EndLoss = func() {
			filed.Done()
			<-recoveryCtx.Done()
		}
		stored.Add(1)
		filed.Add(1)
		finished.Go(change.Run)
	}
	stored.Wait()
	return func() { beginLoss(); filed.Wait() }, func() { endLoss(); finished.Wait() }
}

// downloadLostExport exports the records with attribute. The audits search its files, which the recovered catalog lacks.
func (i Injector) downloadLostExport(attribute string) {
	var id string
	i.RetryUntilSuccess("an export that the controllers lose", func(ctx context.Context, c *client.Client) error {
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

// RecoverControllers runs the offline recovery on survivor, which must be held down.
func (i Injector) RecoverControllers(survivor *Machine) (keptSequence logpos.Sequence) {
	i.Logf("operation: recover the controllers on %s", survivor.Name)
	host := i.Network.AddHost(survivor.Name)
	defer host.Kill()
	keptSequence, err := node.RecoverControllers(i.Ctx, host.NewEnv(survivor.Disk), survivor.getOptions())
	if err != nil {
		i.Failf("recover the controllers on %s: %v", survivor.Name, err)
	}
	return keptSequence
}

// RecoverFromStaleSurvivor stops one controller, which then misses a new node, new partitions,
// rule changes, erasures and an export. It destroys a majority of the controllers and recovers that one.
func (i Injector) RecoverFromStaleSurvivor() { i.LoseControllerMajority(i.Seed%2 == 1) }

// LoseControllerMajority is RecoverFromStaleSurvivor. With hasActiveRecorder, the survivor also misses
// requests of the recorded history, which is then checked across that loss.
func (i Injector) LoseControllerMajority(hasActiveRecorder bool) {
	i.loseControllerMajority(hasActiveRecorder, false)
}

// RecoverBesideStoppedSurvivor loses 3 of 5 controllers, and recovers the stale survivor while the current one is down.
// Once that has returned, no erasure may be missing.
func (i Injector) RecoverBesideStoppedSurvivor() {
	for len(i.ListMachinesWithRole(cluster.RoleController)) < 5 {
		i.AddMachine([]cluster.Role{cluster.RoleController})
	}
	i.loseControllerMajority(true, true)
}

// stopCurrentSurvivor holds current down once it has every erasure. restart starts it, and waits until the cluster has those again.
func (i Injector) stopCurrentSurvivor(current *Machine) (restart func()) {
	var listed struct{ Erasures []client.Erasure }
	if i.faultSlots.Acquire(i.Ctx, maxInjectorCount) != nil {
		return func() {}
	}
	defer i.faultSlots.Release(maxInjectorCount)
	i.RetryUntilSuccess("the list of erasures", func(ctx context.Context, _ *client.Client) error {
		return current.NewClient().DoJSON(ctx, http.MethodGet, "/api/v1/erasures", nil, &listed)
	})
	i.Sleep(2 * time.Second)
	release := current.HoldDown(StopPowerLoss)
	return func() {
		release()
		for _, erasure := range listed.Erasures {
			i.RetryUntilSuccess("the merged erasure "+erasure.ID, func(ctx context.Context, c *client.Client) error {
				_, err := c.GetErasure(ctx, erasure.ID)
				return err
			})
		}
		if count := len(i.ledgerLosses); count > 0 {
			i.ledgerLosses[count-1].MergedAt = time.Now()
		}
	}
}

func (i Injector) loseControllerMajority(hasActiveRecorder, stopsCurrentSurvivor bool) {
	for len(i.ListMachinesWithRole(cluster.RoleController)) < 3 {
		i.AddMachine([]cluster.Role{cluster.RoleController})
	}
	controllers := i.ListMachinesWithRole(cluster.RoleController)
	i.Random.Shuffle(len(controllers), func(a, b int) { controllers[a], controllers[b] = controllers[b], controllers[a] })
	// A machine with an empty disk finds the cluster only through a join address.
	var join []string
	for _, m := range controllers {
		join = append(join, m.Name+PeerPort)
	}
	i.WaitUntilRepaired()
	i.Join.Store(&join)
	survivor, lost := controllers[0], controllers[1:][:(len(controllers)+1)/2]

	startSurvivor := func() {}
	var added *Machine
	var keptUntil time.Time
	change := i.DrawLostRuleChange()
	runLostClients, finishLostClients := i.startLostClients(change.Index)
	change.BeginLoss = func() {
		i.ReserveLedger(change, func() { startSurvivor = survivor.HoldDown(StopKill) })
		if keptUntil = time.Now(); hasActiveRecorder {
			i.LedgerReservation.Store(nil)
		}
		added = i.GrowCluster()
		runLostClients()
		i.Sleep(DrawDuration(i.Random, 0, 15*time.Second))
	}
	change.EndLoss = func() {
		i.WaitForTombstones(added)
		if i.Random.IntN(2) == 0 {
			i.GrowCluster()
			i.Sleep(DrawDuration(i.Random, 0, 4*time.Second))
		}
		description := i.WaitUntilRegistered(i.ListMachines())
		restartCurrent := func() {}
		if stopsCurrentSurvivor {
			restartCurrent = i.stopCurrentSurvivor(controllers[len(controllers)-1])
		}
		restorePower, removedDisks := i.RemoveDisks(lost)
		if i.faultSlots.Acquire(i.Ctx, maxInjectorCount) != nil {
			return
		}
		keptSequence := i.RecoverControllers(survivor)
		// If the lost controllers were no quorum, a running one has every commit, and no loss is excused.
		voterCount := len(slices.DeleteFunc(slices.Clone(description.Nodes), func(n client.Node) bool { return !n.ControlVoter }))
		if hasActiveRecorder && len(lost) > voterCount/2 {
			i.ledgerLosses = append(i.ledgerLosses, verify.LedgerLoss{KeptUntil: keptUntil, KeptSequence: uint64(keptSequence), LostAt: time.Now()})
		}
		i.faultSlots.Release(maxInjectorCount)
		i.LedgerReservation.Store(nil)
		startSurvivor()
		time.AfterFunc(DrawDuration(i.Random, 0, 5*time.Second), restorePower)

		// The faults of the seed have usually ended by now.
		ctx, cancel := context.WithTimeout(i.Ctx, 15*time.Second)
		defer cancel()
		var faults sync.WaitGroup
		faults.Go(func() { i.NewInjector(uint64(change.Index)).InjectTransientFaults(ctx, TransientFaults) })
		defer faults.Wait()
		if stopsCurrentSurvivor {
			i.Sleep(DrawDuration(i.Random, 0, 45*time.Second))
			restartCurrent()
		}
		// As in the runbook, the operator attests once the cluster lists every other node.
		i.WaitUntilRegistered(i.ListMachines())
		i.AttestDisks(description, lost, removedDisks)
		i.RecoverPartitions(len(slices.DeleteFunc(slices.Clone(lost), func(m *Machine) bool {
			return !m.hasRole(cluster.RoleCollector) && !m.hasRole(cluster.RoleStorage)
		})))
	}
	change.Run()
	finishLostClients()
}

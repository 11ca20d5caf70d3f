package simulation

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

const childrenPerTrace, maxProvisionalCount = 3, 2048

// provisionalTraces has three regrouped traces. The roots of erased and shared name an erased subject.
type provisionalTraces struct {
	simulator.Injector
	erased, shared, other lateTrace
	children              client.Selection
}

func prepareProvisionalTraces(i simulator.Injector) provisionalTraces {
	i.WaitUntilRepaired()
	p := provisionalTraces{Injector: i, erased: lateTrace{i, 1}, other: lateTrace{i, 2}, shared: lateTrace{i, 3}}
	p.children = client.Selection{Signal: "logs", Start: p.erased.getChildTime(), End: p.shared.getChildTime().Add(time.Second)}
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	for index := range link.MaxValueCount + 1 {
		p.shared.requireStatus(http.StatusOK, fmt.Sprint("value-", index), makeNamingRow(fmt.Sprint("other-", index)))
	}
	for index := range childrenPerTrace {
		for _, trace := range []lateTrace{p.erased, p.shared, p.other} {
			trace.sendChild(fmt.Sprint("earlier-", index))
		}
	}
	i.Sleep(30 * time.Second)
	return p
}

// sendRootsWithoutStorage leaves storage down, so that no search can end.
func (p provisionalTraces) sendRootsWithoutStorage() (startStorage func()) {
	startStorage = holdRoleDown(p.Injector, cluster.RoleStorage)
	p.erased.sendRoot(http.StatusOK)
	p.shared.sendRoot(http.StatusOK)
	p.erased.sendChild("later")
	return startStorage
}

// sendRootsAndLoseQuorums leaves storage up, and no partition with a leader.
func (p provisionalTraces) sendRootsAndLoseQuorums() (startCollectors func()) {
	startStorage := p.sendRootsWithoutStorage()
	startCollectors = simulator.CutPower(p.ListMachinesWithRole(cluster.RoleCollector)[1:])
	startStorage()
	p.Sleep(15 * time.Second)
	return startCollectors
}

func (p provisionalTraces) requireTraceCount(traceCount int64, allowsPartial bool) {
	requireCount(p.Injector, client.CountRequest{QueryRequest: client.QueryRequest{Selection: p.children, AllowPartial: allowsPartial}}, traceCount*childrenPerTrace)
}

// readPage continues request by one page, which must have only records of expected.
func (p provisionalTraces) readPage(request *client.QueryRequest, expected lateTrace, expectedCount int) {
	p.RetryUntilSuccess("a page", func(ctx context.Context, c *client.Client) error {
		page, err := c.Query(ctx, *request)
		if err != nil {
			return err
		}
		traceID := fmt.Sprintf("%x", [16]byte{9, expected.number})
		if content := fmt.Sprintf("%s", page.Records); len(page.Records) != expectedCount || strings.Count(content, traceID) != expectedCount || page.Partial != request.AllowPartial {
			p.Failf("the page has %s and partial is %t, expected %d records of trace %s", content, page.Partial, expectedCount, traceID)
		}
		if request.Cursor = ""; page.NextCursor != nil {
			request.Cursor = *page.NextCursor
		}
		return nil
	})
}

func pageWithoutPartitionQuorums(i simulator.Injector) {
	p := prepareProvisionalTraces(i)
	earlier := client.QueryRequest{Selection: p.children, Limit: childrenPerTrace}
	p.readPage(&earlier, p.shared, childrenPerTrace)
	startCollectors := p.sendRootsAndLoseQuorums()
	p.requireTraceCount(1, true)
	partial := client.QueryRequest{Selection: p.children, Limit: childrenPerTrace - 1, AllowPartial: true}
	p.readPage(&partial, p.other, childrenPerTrace-1)
	p.readPage(&partial, p.other, 1)

	startCollectors()
	earlier.Limit = 2 * childrenPerTrace
	p.readPage(&earlier, p.other, childrenPerTrace)
	p.requireTraceCount(2, false)
}

func (p provisionalTraces) createExport() (id string) {
	p.RetryUntilSuccess("an export", func(ctx context.Context, c *client.Client) error {
		created, err := c.CreateExport(ctx, client.ExportRequest{Selection: p.children})
		if err == nil {
			id = created.ID
		}
		return err
	})
	return id
}

// waitForExport fails unless the export has the children of traceCount traces as soon as it is ready.
func (p provisionalTraces) waitForExport(id string, traceCount int64) (parts []client.ExportPart) {
	p.RetryUntilSuccess("the export", func(ctx context.Context, c *client.Client) error {
		found, err := c.GetExport(ctx, id)
		if err != nil || found.State != client.ExportReady {
			return fmt.Errorf("the export is %+v: %w", found, err)
		}
		if parts = found.Parts; found.RowCount != traceCount*childrenPerTrace {
			p.Failf("the export has %d rows, expected %d", found.RowCount, traceCount*childrenPerTrace)
		}
		return nil
	})
	return parts
}

// requireDownloadStatus repeats each download while it gets an unexpected 503.
func (p provisionalTraces) requireDownloadStatus(parts []client.ExportPart, expected int) {
	for _, part := range parts {
		p.RetryUntilSuccess("the download", func(context.Context, *client.Client) error {
			response, err := p.HTTPClient.Get(p.ListMachinesWithRole(cluster.RoleController)[0].GetURL() + part.URL)
			if err != nil {
				return err
			}
			if err = response.Body.Close(); response.StatusCode != expected {
				if err = fmt.Errorf("the status of the part is %d, expected %d", response.StatusCode, expected); response.StatusCode != http.StatusServiceUnavailable {
					p.Failf("%v", err)
				}
			}
			return err
		})
	}
}

func exportProvisionalTraces(i simulator.Injector) {
	i.WaitUntilRegistered([]*simulator.Machine{i.AddMachineWithDisk([]cluster.Role{cluster.RoleQuery}, i.Disks.NewDisk(), false)})
	p := prepareProvisionalTraces(i)
	machines := i.ListMachines()
	// The holder of this export stays up.
	earlier, err := machines[len(machines)-1].NewClient().CreateExport(i.Ctx, client.ExportRequest{Selection: p.children})
	if err != nil {
		i.Failf("create an export: %v", err)
		return
	}
	parts := p.waitForExport(earlier.ID, 3)
	startStorage := p.sendRootsWithoutStorage()
	p.requireDownloadStatus(parts, http.StatusServiceUnavailable)
	laterID := p.createExport()
	startStorage()
	p.requireDownloadStatus(parts, http.StatusGone)
	p.waitForExport(earlier.ID, 2)
	p.waitForExport(laterID, 2)
}

// failOverWithProvisionalEntries restarts the controllers in turn. A sole one may have been rolled back, and so commits a read barrier.
func failOverWithProvisionalEntries(i simulator.Injector) {
	p := prepareProvisionalTraces(i)
	startCollectors, controllers := p.sendRootsAndLoseQuorums(), i.ListMachinesWithRole(cluster.RoleController)
	for _, controller := range controllers {
		start := controller.HoldDown(simulator.StopKill)
		i.Sleep(8 * time.Second)
		start()
		i.Sleep(8 * time.Second)
		p.requireTraceCount(int64(min(len(controllers)-1, 1)), true)
	}
	startCollectors()
	p.requireTraceCount(2, false)
}

// loseProvisionalEntries restores the controllers to the open epoch before the roots. No node has a later ledger
// entry that would prove it, and those that have read the lost entries meet their numbers again.
func loseProvisionalEntries(i simulator.Injector) {
	p, later := prepareProvisionalTraces(i), lateTrace{i, 5}
	later.sendChild("earlier")
	releaseStorage := holdRoleDown(i, cluster.RoleStorage)
	lateTrace{i, 4}.sendRoot(http.StatusOK)
	i.Sleep(8 * time.Second)
	restore := snapshotControllers(i)
	startStorage := p.sendRootsWithoutStorage()
	p.requireTraceCount(0, true)
	restore()
	i.RetryUntilSuccess("the root", func(context.Context, *client.Client) error {
		if code := later.postBatch("root", makeNamingRow(linkedSubject.Value)); code != http.StatusOK {
			return fmt.Errorf("the status is %d", code)
		}
		return nil
	})
	p.children.End = later.getChildTime().Add(time.Second)
	for range 5 {
		p.requireTraceCount(0, true)
		i.Sleep(time.Second)
	}
	releaseStorage()
	startStorage()
	p.requireTraceCount(2, false)
}

// loseEntriesBehindAnOpenDiscovery requires complete reads while the discovery of an earlier erasure does not end.
func loseEntriesBehindAnOpenDiscovery(i simulator.Injector) {
	p := prepareProvisionalTraces(i)
	releaseStorage := holdRoleDown(i, cluster.RoleStorage)
	undiscovered := linkedSubject
	undiscovered.Value = "undiscovered-7"
	simulator.RuleChange{Injector: i}.FileErasure(undiscovered)
	lateTrace{i, 4}.sendRoot(http.StatusOK)
	i.Sleep(8 * time.Second)
	restore := snapshotControllers(i)
	startStorage := p.sendRootsWithoutStorage()
	restore()
	i.Sleep(15 * time.Second)
	p.requireTraceCount(0, true)
	releaseStorage()
	startStorage()
	defer i.HoldStep("erasure.advance_discovered")()
	p.requireTraceCount(2, false)
}

// restartAfterAnIdleEpoch requires a partial read from the spill, which a read barrier would prevent.
func restartAfterAnIdleEpoch(i simulator.Injector) {
	p := prepareProvisionalTraces(i)
	p.erased.sendRoot(http.StatusOK)
	i.Sleep(30 * time.Second)
	defer holdRoleDown(i, cluster.RoleStorage)()
	simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))()
	for index := range childrenPerTrace {
		p.other.sendChild(fmt.Sprint("later-", index))
	}
	i.Sleep(30 * time.Second)
	p.requireTraceCount(1, true)
}

// overflowProvisionalEntries fills the queue while no search can end. A read barrier then stands for the roots, also for a later leader.
func overflowProvisionalEntries(i simulator.Injector) {
	const barrierStep, batchTraceCount = "erasure.append_barrier", maxProvisionalCount / 4
	p := prepareProvisionalTraces(i)
	barrierCount, releaseStorage := i.CountSteps(barrierStep), holdRoleDown(i, cluster.RoleStorage)
	for first := 0; first < maxProvisionalCount; first += batchTraceCount {
		rows := make([]record.Row, batchTraceCount)
		for index := range rows {
			rows[index] = makeNamingRow(linkedSubject.Value)
			binary.BigEndian.PutUint64(rows[index].TraceID[8:], uint64(first+index+1))
		}
		lateTrace{i, 4}.requireStatus(http.StatusOK, fmt.Sprint("filler-", first), rows...)
	}
	if count := i.CountSteps(barrierStep); count != barrierCount {
		i.Failf("the step %s has the count %d within the limit, expected %d", barrierStep, count, barrierCount)
	}
	startStorage := p.sendRootsWithoutStorage()
	if i.CountSteps(barrierStep) == barrierCount {
		i.Failf("the step %s has not run beyond the limit", barrierStep)
	}
	for _, controller := range i.ListMachinesWithRole(cluster.RoleController) {
		p.erased.requireHiddenChildren()
		start := controller.HoldDown(simulator.StopKill)
		i.Sleep(4 * time.Second)
		start()
		i.Sleep(4 * time.Second)
	}
	releaseStorage()
	startStorage()
	p.erased.requireHiddenChildren()
	p.requireTraceCount(2, false)
}

func init() {
	for name, finish := range map[string]func(simulator.Injector){
		"provisional-entries-without-quorums": pageWithoutPartitionQuorums,
		"provisional-entries-in-exports":      exportProvisionalTraces,
		"provisional-entries-across-failover": failOverWithProvisionalEntries,
		"provisional-entries-before-restart":  restartAfterAnIdleEpoch,
		"provisional-entries-overflow":        overflowProvisionalEntries,
		"provisional-entries-rolled-back":     loseProvisionalEntries,
	} {
		scenarios[name] = simulator.Scenario{
			Configure: func(c *config.Config) {
				configureShortWindows(c)
				c.Partitions, c.SpillQuota, c.LinkHorizon = 2, config.Default().SpillQuota, config.Default().LinkHorizon
			},
			MaxProvisionalCount:    maxProvisionalCount,
			HasDedicatedCollectors: true, HasDedicatedControllers: true, Run: func(i simulator.Injector) { i.Sleep(time.Second) }, Finish: finish,
		}
	}
	behindErasures := scenarios["provisional-entries-rolled-back"]
	behindErasures.Finish, behindErasures.HasFixedRules = loseEntriesBehindAnOpenDiscovery, true
	scenarios["provisional-entries-behind-erasures"] = behindErasures
}

package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

func newLinkedCount() (request client.CountRequest) {
	request.Selection = linkedSelection
	return request
}

// replayAfterOutdatedAdoption makes controllers adopt a link tombstone while their uptime is two horizons behind.
// It must last for one horizon, and then expire.
func replayAfterOutdatedAdoption(i simulator.Injector) {
	deleteExports(i, i.ListMachines()[0].NewClient())
	restore := snapshotControllers(i)
	i.Sleep(2 * i.Config.LinkHorizon)
	sendNamingRecord(i)
	eraseAndWait(i, linkedSubject)
	startCollectors := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleCollector))
	storageNodes := i.ListMachinesWithRole(cluster.RoleStorage)
	startFirst, startOthers := simulator.CutPower(storageNodes[:1]), simulator.CutPower(storageNodes[1:])
	restore()
	for _, start := range []func(){startFirst, startOthers, startCollectors} {
		i.Sleep(10 * time.Second)
		start()
	}
	i.WaitUntilRepaired()
	i.Sleep(i.Config.LinkHorizon / 4)
	sendLinkedRecord(i)
	i.Sleep(5 * time.Second)
	requireCount(i, newLinkedCount(), 0)
	i.Sleep(2 * i.Config.LinkHorizon)
	sendLinkedRecord(i)
	i.Sleep(5 * time.Second)
	requireCount(i, newLinkedCount(), 1)
}

// addNodeWithLaterUptime returns all machines to disks that are older than the retention. It holds
// down a query node that has the lost uptime, until start is called.
func addNodeWithLaterUptime(i simulator.Injector) (start func()) {
	deleteExports(i, i.ListMachines()[0].NewClient())
	machines := i.ListMachines()
	snapshots := make([]*simdisk.Disk, len(machines))
	restorePower := simulator.CutPower(machines)
	for index, m := range machines {
		m.Update(func() { snapshots[index] = m.Disk.CrashClone(100, 0) })
	}
	restorePower()
	late := i.AddMachineWithDisk([]cluster.Role{cluster.RoleQuery}, i.Disks.NewDisk(), false)
	i.Sleep(i.Config.Retention + time.Minute)
	release := late.HoldDown(simulator.StopKill)
	restorePower = simulator.CutPower(machines)
	for index, m := range machines {
		i.MarkDestroyed(i.SwapDisk(m, snapshots[index], true))
	}
	restorePower()
	i.Sleep(20 * time.Second)
	return func() {
		release()
		i.Sleep(30 * time.Second)
	}
}

func keepRecordThroughUptimeJump(i simulator.Injector) {
	start := addNodeWithLaterUptime(i)
	sendLinkedRecord(i)
	sentAt := time.Now()
	start()
	i.Sleep(time.Until(sentAt.Add(i.Config.Retention - 5*time.Second)))
	requireCount(i, newLinkedCount(), 1)
	i.Sleep(time.Minute)
	requireCount(i, newLinkedCount(), 0)
}

func keepLinkThroughUptimeJump(i simulator.Injector) {
	start := addNodeWithLaterUptime(i)
	sendNamingRecord(i)
	i.Sleep(10 * time.Second)
	start()
	sendLinkedRecord(i)
	eraseAndWait(i, linkedSubject)
	requireCount(i, newLinkedCount(), 0)
}

// keepLinkRowAfterUptimeJump erases a record that no round has taken, over 1.1 retentions after a jump that followed its link row.
func keepLinkRowAfterUptimeJump(i simulator.Injector) {
	start := addNodeWithLaterUptime(i)
	sendNamingRecord(i)
	namedAt := time.Now()
	start()
	i.Sleep(time.Until(namedAt.Add(i.Config.LinkHorizon - 5*time.Second)))
	sendLinkedRecord(i)
	i.Sleep(i.Config.Retention - 20*time.Second)
	requireCount(i, newLinkedCount(), 1)
	eraseAndWait(i, linkedSubject)
	requireCount(i, newLinkedCount(), 0)
}

func linkDownloadThroughUptimeJump(i simulator.Injector) {
	start := addNodeWithLaterUptime(i)
	sendLinkedRecord(i)
	exportID := downloadLinkedRecord(i)
	deleteExports(i, i.ListMachines()[0].NewClient())
	i.Sleep(10 * time.Second)
	start()
	sendNamingRecord(i)
	receipt := eraseAndWait(i, linkedSubject)
	if !slices.ContainsFunc(receipt.DownloadedExports, func(download client.DownloadedExport) bool { return download.ExportID == exportID }) {
		i.Failf("the receipt has the downloads %v, expected %s", receipt.DownloadedExports, exportID)
	}
}

func changeRulesBeforeUptimeJump(i simulator.Injector) {
	start := addNodeWithLaterUptime(i)
	expected := time.Now().Add(i.Config.LinkHorizon)
	addAlias(i, laterAlias)
	i.Sleep(10 * time.Second)
	start()
	if receipt := eraseAndWait(i, linkedSubject); receipt.LinkedSince.Before(expected) {
		i.Failf("linked_since is %v, expected at least %v", receipt.LinkedSince, expected)
	}
}

func expireRecordAtUptimeJump(i simulator.Injector) {
	start := addNodeWithLaterUptime(i)
	sendLinkedRecord(i)
	start()
	i.RetryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, newLinkedCount())
		if err == nil && response.Count == 0 {
			reportViolation(i, "a record has expired before its retention")
		}
		return err
	})
}

func init() {
	knownIssues["uptime-jump-below-cluster-version-3"] = "below cluster version 3, a jump of the uptime shortens lifetimes"
	baseline := newRetentionScenario(time.Minute, expireRecordAtUptimeJump)
	baseline.StartsAtBaseline = true
	scenarios["uptime-jump-below-cluster-version-3"] = baseline
	withoutRounds := newRetentionScenario(2*time.Minute, keepLinkRowAfterUptimeJump)
	configure := withoutRounds.Configure
	withoutRounds.Configure = func(c *config.Config) { configure(c); c.RegroupInterval = 0 }
	scenarios["link-row-after-an-uptime-jump"] = withoutRounds
	scenarios["download-through-an-uptime-jump"] = newRetentionScenario(time.Minute, linkDownloadThroughUptimeJump)
	scenarios["rule-change-before-an-uptime-jump"] = newRetentionScenario(time.Minute, changeRulesBeforeUptimeJump)
	scenarios["link-tombstone-through-an-uptime-jump"] = newRetentionScenario(time.Minute, replayAfterOutdatedAdoption)
	scenarios["record-through-an-uptime-jump"] = newRetentionScenario(time.Minute, keepRecordThroughUptimeJump)
	scenarios["link-through-an-uptime-jump"] = newRetentionScenario(time.Minute, keepLinkThroughUptimeJump)
}

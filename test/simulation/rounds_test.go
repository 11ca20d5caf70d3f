package simulation

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/record"
)

// drawRoundConfig gives seven of eight seeds several rounds and windows.
func (i injector) drawRoundConfig() {
	i.config.RegroupInterval = 0
	if i.random.IntN(8) == 0 {
		return
	}
	i.config.RegroupInterval = pick(i.random, time.Second, 3*time.Second, 3*time.Second, 8*time.Second)
	i.config.RegroupDelay = pick(i.random, 0, time.Second, 5*time.Second)
	i.config.Window = pick(i.random, 4*time.Second, 15*time.Second, time.Hour)
	i.config.StorageCopies = pick(i.random, 2, 2, 2, 3)
	if i.random.IntN(4) == 0 {
		i.config.LinkHorizon = 15 * time.Second
	}
}

// requestCompactions calls POST /api/v1/compact until ctx ends, in one of three seeds.
func (i injector) requestCompactions(ctx context.Context) {
	if i.scenario.run != nil || i.random.IntN(3) != 0 {
		return
	}
	for platform.Sleep(ctx, drawDuration(i.random, 0, 15*time.Second)) == nil {
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		if pick(i.random, i.listMachines()...).newClient().RequestCompaction(requestCtx) == nil {
			i.addToTotal("successful requests: compact", 1)
		}
		cancel()
	}
}

// getMinRunRowCount gives the windows of two of three seeds several shards, despite their few rows.
func (s *simulation) getMinRunRowCount() int64 { return [...]int64{8, 32, 0}[s.seed/2%3] }

// getMinLocatorSegmentCount gives the nodes of half of the seeds locator runs, despite their few segments.
func (s *simulation) getMinLocatorSegmentCount() int { return [...]int{2, 0}[s.seed/3%2] }

// getMaxRedoFileCount makes the sweeps of half of the seeds plan one redo batch while they write another, despite their few rows.
func (s *simulation) getMaxRedoFileCount() int { return [...]int{2, 0}[s.seed/5%2] }

func configureShortHorizon(c *config.Config) {
	configureShortWindows(c)
	c.Partitions, c.Window, c.LinkHorizon = 2, 6*time.Second, 20*time.Second
}

// expireLinksAmongFaults runs until link tombstones have expired, and link rows unless an export keeps them.
func (i injector) expireLinksAmongFaults() {
	ctx, cancel := context.WithTimeout(i.ctx, faultDuration)
	defer cancel()
	i.injectTransientFaults(ctx, transientFaults)
	i.waitForCluster("the expiry of links", func(description *client.Cluster) bool {
		if i.countSteps(linkExpiryStep) == 0 {
			return false
		}
		page, err := i.listMachines()[0].newClient().ListExports(i.ctx, "")
		return slices.ContainsFunc(description.Layout.Windows, func(w client.Window) bool { return w.LinksExpired }) ||
			err == nil && slices.ContainsFunc(page.Exports, func(listed client.Export) bool { return listed.State == client.ExportReady })
	})
	i.sleep(10 * time.Second)
}

// deleteExports makes one attempt to end the exports, which keep the links of their rows from expiring.
func (i injector) deleteExports(c *client.Client) {
	page, err := c.ListExports(i.ctx, "")
	if err != nil {
		return
	}
	for _, listed := range page.Exports {
		if listed.State == client.ExportReady {
			_, _ = c.DeleteExport(i.ctx, listed.ID)
		}
	}
}

// waitForRetention follows the workload. Among faults, each record must keep two copies for the
// retention after it was sent, and then leave every query and every disk. So must each link shard once the exports have ended.
func (i injector) waitForRetention() {
	i.sleep(i.config.Retention - 10*time.Second - time.Since(i.start))
	ctx, cancel := context.WithTimeout(i.ctx, faultDuration)
	defer cancel()
	var faults sync.WaitGroup
	faults.Go(func() { i.injectTransientFaults(ctx, transientFaults) })
	for platform.Sleep(ctx, copyCheckInterval) == nil {
		i.checkTwoCopies(nil)
	}
	faults.Wait()
	i.waitForCluster("the expiry of all windows", func(description *client.Cluster) bool { return description.Layout.WindowCount == 0 })
	for _, signal := range []string{"traces", "logs", "metrics"} {
		i.requireCount(client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: signal}}}, 0)
	}
	// Only link shards may outlive the retention, and only for an export.
	i.waitForRemoval(func(path string) bool {
		return !strings.Contains(path, "."+layout.LinkShard.String()+".")
	})
	i.waitForCluster("the expiry of all link shards", func(description *client.Cluster) bool {
		i.deleteExports(i.listMachines()[0].newClient())
		return description.Layout.ShardCount == 0
	})
	i.waitForRemoval(func(string) bool { return true })
}

// waitForRemoval waits until no disk has a record, or a segment of a shard for which isExpired is true.
func (i injector) waitForRemoval(isExpired func(path string) bool) {
	i.retryUntilSuccess("the removal of expired records", func(context.Context, *client.Client) error {
		i.auditMutex.Lock()
		defer i.auditMutex.Unlock()
		for _, audited := range i.cloneIntactDisks() {
			for _, file := range i.disks.ListDurableFiles(audited.disk)[0] {
				if isRecordPath(file.Path) && len(i.listRecordIDs(file)) > 0 || isShardPath(file.Path) && isSegmentPath(file.Path) && isExpired(file.Path) {
					return fmt.Errorf("%s still has %s", audited.name, file.Path)
				}
			}
		}
		return nil
	})
}

// loseBothShardCopies destroys the disks of the only two storage nodes, which recover must report.
func (i injector) loseBothShardCopies() {
	i.waitForWindows(3)
	before := i.checkLinkLossInReceipt("rider-receipt-0-x", false)
	targets := i.listMachinesWithRole(cluster.RoleStorage)
	i.replaceDisks(i.waitUntilRepaired(), targets)
	i.recoverPartitions(len(targets))
	if description := i.waitUntilRepaired(); description.Layout.LostCount == 0 || len(i.listLosses(description).shardPositions) == 0 {
		i.failf("no shard is reported as lost: %+v", description)
	}
	i.checkLinkLossInReceipt("rider-receipt-1-x", true)
	if !i.waitForReceipt(before).LinksLostAt.IsZero() {
		i.failf("the recovery has changed the receipt of %s", before)
	}
	i.sleep(15 * time.Second)
}

// checkLinkLossInReceipt erases value, and fails unless the receipt has links_lost_at exactly if isExpected.
func (i injector) checkLinkLossInReceipt(value string, isExpected bool) (erasureID string) {
	erasureID = ruleChange{injector: i}.fileErasure(inspect.Subject{Key: verify.SubjectKey, Value: value})
	if lostAt := i.waitForReceipt(erasureID).LinksLostAt; lostAt.IsZero() == isExpected {
		i.failf("the receipt of %s has links_lost_at %s, expected a loss: %t", erasureID, lostAt, isExpected)
	}
	return erasureID
}

func (i injector) waitForReceipt(erasureID string) (receipt client.Receipt) {
	i.retryUntilSuccess("the receipt of "+erasureID, func(ctx context.Context, c *client.Client) error {
		signed, err := c.GetReceipt(ctx, erasureID)
		if err != nil {
			return err
		}
		return json.Unmarshal(signed.Receipt, &receipt)
	})
	return receipt
}

// ingestWhileRoundsFail requires the spill to drain while no attempt can write a run.
func (i injector) ingestWhileRoundsFail() {
	i.waitForWindows(1)
	defer i.stallEverywhere(datadir.Shards)()
	for index := range 15 {
		i.sleep(time.Second)
		timeout := time.AfterFunc(10*time.Second, func() { i.failf("liveness: batch %d is refused while rounds fail", index) })
		i.deliverLogs([]record.Row{{Signal: record.Logs, Time: uint64(1 + index)}})
		timeout.Stop()
	}
}

// stallScrubs blocks the redo logs of the sources of rounds, and then those of the shards. Nothing
// else waits, so an erasure completes early if one of them is not a consumer (I12).
func (i injector) stallScrubs() {
	i.waitForWindows(1)
	for _, m := range i.listMachines() {
		defer setFault(m, &m.faults.stalledSuffix, "/redo"+platform.TemporarySuffix)()
	}
	for _, directory := range []string{datadir.Storage, datadir.Shards} {
		i.sleep(8 * time.Second)
		endStall := i.stallEverywhere(directory)
		i.sleep(15 * time.Second)
		endStall()
	}
}

func init() {
	maps.Copy(scenarios, map[string]scenario{
		"expiring-links-and-records": {
			configure: func(c *config.Config) {
				configureShortHorizon(c)
				c.Retention = 4 * time.Minute
			},
			run: injector.expireLinksAmongFaults, finish: injector.waitForRetention,
		},
		"failing-rounds": {
			configure: func(c *config.Config) {
				configureShortWindows(c)
				c.SpillQuota = 16 << 10
			},
			run: injector.ingestWhileRoundsFail,
		},
		"stalled-scrubs": {configure: configureShortWindows, run: injector.stallScrubs},
		"lost-shards":    {configure: configureShortWindows, hasTwoStorageNodes: true, run: injector.loseBothShardCopies},
	})
}

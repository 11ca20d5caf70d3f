package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// shortenRetentionOnFullDisks follows the runbook while every node is below its reserve.
func shortenRetentionOnFullDisks(i simulator.Injector) {
	const retention = "100h"
	i.WaitUntilRepaired()
	for _, m := range i.ListMachines() {
		defer simulator.SetFault(m, &m.Faults.IsLow, true)()
	}
	waitForHealth(i, 20*time.Second, func(health client.Health) bool { return health.Writes.State != client.WritesAccepted })
	i.RetryUntilSuccess("a shorter retention", func(ctx context.Context, c *client.Client) error {
		_, err := c.ChangeSettings(ctx, client.SettingsRequest{Retention: retention, Confirm: true})
		return err
	})
	i.WaitForCluster("the retention "+retention, func(description *client.Cluster) bool { return description.Settings.Retention == retention })
}

// previewRetentionWithSpill counts the records that wait in the spill because the storage nodes are below their reserve.
func previewRetentionWithSpill(i simulator.Injector) {
	const spilledCount = 50
	getBound := func() (bound int64) {
		i.RetryUntilSuccess("the dry run", func(ctx context.Context, c *client.Client) error {
			change, err := c.ChangeSettings(ctx, client.SettingsRequest{Retention: "10s", DryRun: true})
			if err == nil && change.UncountedPartitionCount > 0 {
				return fmt.Errorf("%d partitions are uncounted", change.UncountedPartitionCount)
			} else if err == nil {
				bound = change.MaxExpiringRecordCount
			}
			return err
		})
		return bound
	}
	i.Sleep(15 * time.Second)
	storedCount := getBound()
	for _, m := range i.ListMachinesWithRole(cluster.RoleStorage) {
		defer simulator.SetFault(m, &m.Faults.IsLow, true)()
	}
	i.Sleep(5 * time.Second)
	deliverLogs(i, slices.Repeat([]record.Row{{Signal: record.Logs, Time: 1}}, spilledCount))
	i.Sleep(20 * time.Second)
	if bound := getBound(); bound < storedCount+spilledCount {
		i.Failf("the dry run deletes up to %d records, expected at least %d and the %d in the spill", bound, storedCount, spilledCount)
	}
}

func init() {
	scenarios["shorter-retention-on-full-disks"] = simulator.Scenario{Run: shortenRetentionOnFullDisks}
	scenarios["retention-preview-with-spill"] = simulator.Scenario{
		HasDedicatedCollectors: true, HasDedicatedControllers: true, Run: func(i simulator.Injector) { i.Sleep(5 * time.Second) }, Finish: previewRetentionWithSpill,
	}
}

package simulation

import (
	"context"
	"time"

	"github.com/torvik/tombline/client"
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

func init() {
	scenarios["shorter-retention-on-full-disks"] = simulator.Scenario{Run: shortenRetentionOnFullDisks}
}

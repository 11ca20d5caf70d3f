package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// exportAcrossLogRecovery loses the only two copies of a batch while its scanned rows wait for their owners, and erases their owner.
func exportAcrossLogRecovery(i simulator.Injector) {
	const rowCount = 60
	i.Sleep(20 * time.Second)
	_, survivor := findLogMachines(i)
	description, lost := i.WaitUntilRepaired(), removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), survivor)
	ends := []func(){survivor.HoldDown(simulator.StopKill)}
	for _, m := range i.ListMachinesWithRole(cluster.RoleStorage) {
		ends = append(ends, simulator.SetFault(m, &m.Faults.FullPathPart, simulator.GetDirectoryPath(datadir.Storage)))
	}
	rows := []record.Row{makeJobRow(1, linkedSubject.Key+"="+linkedSubject.Value)}
	for range rowCount {
		rows = append(rows, makeJobRow(uint64(linkedRecordTime.UnixNano()), "route"))
	}
	deliverLogs(i, rows)
	var created *client.Export
	i.RetryUntilSuccess("the export", func(ctx context.Context, c *client.Client) (err error) {
		created, err = c.CreateExport(ctx, client.ExportRequest{Selection: linkedSelection, RowsPerSecond: 1})
		return err
	})
	i.Sleep(5 * time.Second)
	replaceAndRecover(i, description, lost, ends...)
	requireCount(i, linkedCount, 0)
	if receipt := eraseAndWait(i, linkedSubject); receipt.LinksLostAt.IsZero() {
		i.Failf("the receipt has no links_lost_at, expected the time of the recovery")
	}
	i.Sleep(rowCount * time.Second)
	i.RetryUntilSuccess("the export", func(ctx context.Context, c *client.Client) error {
		found, err := c.GetExport(ctx, created.ID)
		if err != nil || found.State == client.ExportRunning {
			return fmt.Errorf("the export is %+v: %w", found, err)
		}
		if found.State == client.ExportReady && found.RowCount > 0 {
			i.Failf("the export is ready with %d linked rows, expected none or its failure", found.RowCount)
		}
		return nil
	})
}

func init() {
	scenarios["export-across-a-log-recovery"] = simulator.Scenario{
		Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, HasFixedRules: true, ClientDuration: time.Second,
		Run: exportAcrossLogRecovery,
	}
}

package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// In these scenarios a value pattern makes a login no identity, and an export has a record of its trace.

const loginBody = "enduser.id=ada1815"

func addValuePattern(i simulator.Injector) {
	i.RetryUntilSuccess("the rule change", func(ctx context.Context, c *client.Client) error {
		_, err := c.AddRules(ctx, client.Rules{Keys: []client.KeyRule{{Key: linkedSubject.Key, ValuePattern: "[0-9]{8}|rider-.*"}}})
		return err
	})
}

// requireExportWithoutRows fails unless the export has expectedState and serves no row.
func requireExportWithoutRows(i simulator.Injector, exportID, expectedState string) {
	i.RetryUntilSuccess("the export", func(ctx context.Context, c *client.Client) error {
		found, err := c.GetExport(ctx, exportID)
		if err != nil || found.State == client.ExportRunning {
			return fmt.Errorf("the export is %+v: %w", found, err)
		}
		if found.State != expectedState || len(found.Parts) > 0 && found.RowCount > 0 {
			i.Failf("the export is %s with %d rows, expected %s without rows", found.State, found.RowCount, expectedState)
		}
		return nil
	})
}

func eraseMentionThatFollowsAnExport(i simulator.Injector) {
	sendLinkedRecordWith(i, loginBody)
	addValuePattern(i)
	exportID := downloadLinkedRecord(i)
	deliverLogs(i, []record.Row{makeJobRow(1, mentionBody)})
	eraseAndWait(i, mentionedSubject)
	requireCount(i, linkedCount, 0)
	requireExportWithoutRows(i, exportID, client.ExportReady)
}

// eraseLoginBeforeItsLookup removes the record that withdraws the login while scanned rows wait for their owners.
func eraseLoginBeforeItsLookup(i simulator.Injector) {
	const rowCount = 40
	rows := []record.Row{makeJobRow(1, loginBody), makeJobRow(1, mentionBody)}
	for range rowCount {
		rows = append(rows, makeJobRow(uint64(linkedRecordTime.UnixNano()), "route"))
	}
	deliverLogs(i, rows)
	addValuePattern(i)
	var created *client.Export
	i.RetryUntilSuccess("the export", func(ctx context.Context, c *client.Client) (err error) {
		created, err = c.CreateExport(ctx, client.ExportRequest{Selection: linkedSelection, RowsPerSecond: 1})
		return err
	})
	i.Sleep(5 * time.Second)
	eraseAndWait(i, mentionedSubject)
	requireCount(i, linkedCount, 0)
	i.Sleep(rowCount * time.Second)
	requireExportWithoutRows(i, created.ID, client.ExportReady)
}

func eraseOwnerOfAnExportedLogin(i simulator.Injector) {
	deliverLogs(i, []record.Row{makeJobRow(uint64(linkedRecordTime.UnixNano()), loginBody), makeJobRow(1, "user.id="+mentionedSubject.Value)})
	waitForLinkExpiry(i)
	exportID := downloadLinkedRecord(i)
	addValuePattern(i)
	eraseAndWait(i, mentionedSubject)
	requireCount(i, linkedCount, 0)
	requireExportWithoutRows(i, exportID, client.ExportFailed)
}

func init() {
	for name, finish := range map[string]func(simulator.Injector){
		"outdated-veto-in-an-export":     eraseMentionThatFollowsAnExport,
		"outdated-veto-in-a-slow-export": eraseLoginBeforeItsLookup,
		"export-before-a-value-pattern":  eraseOwnerOfAnExportedLogin,
	} {
		scenarios[name] = simulator.Scenario{
			Configure: configureShortHorizon, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: func(i simulator.Injector) { i.Sleep(time.Second) }, Finish: finish,
		}
	}
}

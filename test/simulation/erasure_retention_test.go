package simulation

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// linkedRecordTime identifies the record of the trace of linkedSubject that does not name it.
var (
	linkedRecordTime = time.Date(1981, 1, 1, 0, 0, 0, 0, time.UTC)
	linkedSubject    = inspect.Subject{Key: verify.SubjectKey, Value: "rider-retention-0-x"}
	linkedSelection  = client.Selection{Signal: "logs", Start: linkedRecordTime, End: linkedRecordTime.Add(time.Second)}
)

func sendLinkedRecord(i simulator.Injector) {
	deliverLogs(i, []record.Row{{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: uint64(linkedRecordTime.UnixNano())}})
}

func sendNamingRecord(i simulator.Injector) {
	deliverLogs(i, []record.Row{newNamingRow([16]byte{1, 2, 3})})
}

// listLinkedRecordPaths returns the segments of all disks that hold the linked record.
func listLinkedRecordPaths(i simulator.Injector) (paths []string) {
	i.AuditMutex.Lock()
	defer i.AuditMutex.Unlock()
	for _, audited := range i.CloneIntactDisks() {
		for _, file := range i.Disks.ListDurableFiles(audited.Disk)[0] {
			if !simulator.IsRecordPath(file.Path) || !simulator.IsSegmentPath(file.Path) {
				continue
			}
			err := audit.VisitFile(audited.Disk, file.Path, audit.Visitor{Row: func(row *record.Row) {
				if row.Time == uint64(linkedRecordTime.UnixNano()) {
					paths = append(paths, file.Path)
				}
			}})
			if err != nil {
				i.Failf("decode %s: %v", file.Path, err)
			}
		}
	}
	return paths
}

// downloadLinkedRecord exports and downloads the linked record, and returns the ID of the export.
func downloadLinkedRecord(i simulator.Injector) (exportID string) {
	i.RetryUntilSuccess("the download", func(ctx context.Context, c *client.Client) error {
		created, err := c.CreateExport(ctx, client.ExportRequest{Selection: linkedSelection})
		if err != nil {
			return err
		}
		i.Sleep(5 * time.Second)
		ready, err := c.GetExport(ctx, created.ID)
		if err != nil || len(ready.Parts) != 1 {
			return fmt.Errorf("the export is %+v, expected one part: %w", ready, err)
		}
		exportID = ready.ID
		response, err := i.HTTPClient.Get(i.ListMachines()[0].GetURL() + ready.Parts[0].URL)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("the status of the part is %d, expected 200", response.StatusCode)
		}
		_, err = io.Copy(io.Discard, response.Body)
		return err
	})
	return exportID
}

// eraseAfterLateLinkHasExpired links a downloaded record to a subject that is erased only after the retention of both.
func eraseAfterLateLinkHasExpired(i simulator.Injector) {
	deleteExports(i, i.ListMachines()[0].NewClient())
	sendLinkedRecord(i)
	i.Sleep(10 * time.Second)
	exportID := downloadLinkedRecord(i)
	deleteExports(i, i.ListMachines()[0].NewClient())
	i.Sleep(10 * time.Second)
	sendNamingRecord(i)
	i.Sleep(i.Config.Retention + 20*time.Second)
	if paths := listLinkedRecordPaths(i); len(paths) > 0 {
		i.Failf("the linked record is in %q after the retention", paths)
	}
	i.Sleep(time.Minute)
	receipt := waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	if len(receipt.DownloadedExports) != 1 || receipt.DownloadedExports[0].ExportID != exportID {
		i.Failf("the receipt lists %+v, expected export %s", receipt.DownloadedExports, exportID)
	}
}

// eraseFromExportOfExpiredRecords erases a subject whose late link and linked record are left only in a ready export.
func eraseFromExportOfExpiredRecords(i simulator.Injector) {
	sendLinkedRecord(i)
	i.Sleep(10 * time.Second)
	sendNamingRecord(i)
	i.Sleep(10 * time.Second)
	exportID := downloadLinkedRecord(i)
	i.Sleep(i.Config.Retention + time.Minute)
	if paths := listLinkedRecordPaths(i); len(paths) > 0 {
		i.Failf("the linked record is in %q after the retention", paths)
	}
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	status, err := i.ListMachines()[0].NewClient().GetExport(i.Ctx, exportID)
	if err != nil || status.RowCount != 0 {
		i.Failf("erased record: the export is %+v, %v after the completion, expected no rows", status, err)
	}
}

func newRetentionScenario(linkHorizon time.Duration, finish func(simulator.Injector)) simulator.Scenario {
	return simulator.Scenario{
		Configure: func(c *config.Config) {
			configureShortHorizon(c)
			c.Partitions, c.Retention, c.LinkHorizon = 1, 2*time.Minute, linkHorizon
		},
		HasDedicatedCollectors: true, HasDedicatedControllers: true, Run: func(i simulator.Injector) { i.Sleep(5 * time.Second) }, Finish: finish,
	}
}

// eraseFromExpiredSpill cuts a storage replica off from the collectors for the whole retention, so that
// the spills hold the last copies of a trace. One of them stops after its acknowledgement.
func eraseFromExpiredSpill(i simulator.Injector) {
	deleteExports(i, i.ListMachines()[0].NewClient())
	described := i.WaitUntilRepaired().Partitions[0]
	var ends []func()
	for _, replica := range described.Log {
		ends = append(ends, i.BlockLink(described.Storage[0].Node, replica.Node))
	}
	i.Sleep(10 * time.Second)
	sendLinkedRecord(i)
	sendNamingRecord(i)
	i.Sleep(i.Config.Retention + 40*time.Second)
	isOutsideSpill := func(path string) bool { return !strings.HasPrefix(path, simulator.GetDirectoryPath(datadir.Log)) }
	if paths := listLinkedRecordPaths(i); len(paths) == 0 || slices.ContainsFunc(paths, isOutsideSpill) {
		i.Failf("the linked record is in %q, expected only spills", paths)
	}
	erasureID := simulator.RuleChange{Injector: i}.FileErasure(linkedSubject)
	i.Sleep(20 * time.Second)
	defer i.FindMachine(described.Log[0].Node).HoldDown(simulator.StopKill)()
	simulator.CombineEnds(ends)()
	waitForReceipt(i, erasureID)
	if paths := listLinkedRecordPaths(i); len(paths) > 0 {
		i.Failf("erased record: the linked record is in %q after the completion", paths)
	}
}

func init() {
	scenarios["export-outlives-late-link"] = newRetentionScenario(20*time.Second, eraseFromExportOfExpiredRecords)
	// The lookup of the download follows the retention. It precedes the erasure only in the first of these.
	scenarios["late-link-expires-before-lookup"] = newRetentionScenario(150*time.Second, eraseAfterLateLinkHasExpired)
	scenarios["late-link-expires-before-erasure"] = newRetentionScenario(time.Hour, eraseAfterLateLinkHasExpired)
	scenarios["spill-outlives-retention"] = newRetentionScenario(20*time.Second, eraseFromExpiredSpill)
}

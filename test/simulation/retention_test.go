package simulation

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
)

// linkedRecordTime identifies the record of the trace of linkedSubject that does not name it.
var (
	linkedRecordTime = time.Date(1981, 1, 1, 0, 0, 0, 0, time.UTC)
	linkedSubject    = inspect.Subject{Key: verify.SubjectKey, Value: "rider-retention-0-x"}
	linkedSelection  = client.Selection{Signal: "logs", Start: linkedRecordTime, End: linkedRecordTime.Add(time.Second)}
)

func (i injector) sendLinkedRecord() {
	i.deliverLogs([]record.Row{{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: uint64(linkedRecordTime.UnixNano())}})
}

func (i injector) sendNamingRecord() {
	body := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), linkedSubject.Key+"="+linkedSubject.Value)
	i.deliverLogs([]record.Row{{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: 1, Body: body}})
}

// listLinkedRecordPaths returns the segments of all disks that hold the linked record.
func (i injector) listLinkedRecordPaths() (paths []string) {
	i.auditMutex.Lock()
	defer i.auditMutex.Unlock()
	for _, audited := range i.cloneIntactDisks() {
		for _, file := range i.disks.ListDurableFiles(audited.disk)[0] {
			if !isRecordPath(file.Path) || !isSegmentPath(file.Path) {
				continue
			}
			err := segment.AuditFile(audited.disk, file.Path, segment.AuditVisitor{Row: func(row *record.Row) {
				if row.Time == uint64(linkedRecordTime.UnixNano()) {
					paths = append(paths, file.Path)
				}
			}})
			if err != nil {
				i.failf("decode %s: %v", file.Path, err)
			}
		}
	}
	return paths
}

// downloadLinkedRecord exports and downloads the linked record, and returns the ID of the export.
func (i injector) downloadLinkedRecord() (exportID string) {
	i.retryUntilSuccess("the download", func(ctx context.Context, c *client.Client) error {
		created, err := c.CreateExport(ctx, client.ExportRequest{Selection: linkedSelection})
		if err != nil {
			return err
		}
		i.sleep(5 * time.Second)
		ready, err := c.GetExport(ctx, created.ID)
		if err != nil || len(ready.Parts) != 1 {
			return fmt.Errorf("the export is %+v, expected one part: %w", ready, err)
		}
		exportID = ready.ID
		response, err := i.httpClient.Get(i.listMachines()[0].getURL() + ready.Parts[0].URL)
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
func (i injector) eraseAfterLateLinkHasExpired() {
	i.deleteExports(i.listMachines()[0].newClient())
	i.sendLinkedRecord()
	i.sleep(10 * time.Second)
	exportID := i.downloadLinkedRecord()
	i.deleteExports(i.listMachines()[0].newClient())
	i.sleep(10 * time.Second)
	i.sendNamingRecord()
	i.sleep(i.config.Retention + 20*time.Second)
	if paths := i.listLinkedRecordPaths(); len(paths) > 0 {
		i.failf("the linked record is in %q after the retention", paths)
	}
	i.sleep(time.Minute)
	receipt := i.waitForReceipt(ruleChange{injector: i}.fileErasure(linkedSubject))
	if len(receipt.DownloadedExports) != 1 || receipt.DownloadedExports[0].ExportID != exportID {
		i.failf("the receipt lists %+v, expected export %s", receipt.DownloadedExports, exportID)
	}
}

// eraseFromExportOfExpiredRecords erases a subject whose late link and linked record are left only in a ready export.
func (i injector) eraseFromExportOfExpiredRecords() {
	i.sendLinkedRecord()
	i.sleep(10 * time.Second)
	i.sendNamingRecord()
	i.sleep(10 * time.Second)
	exportID := i.downloadLinkedRecord()
	i.sleep(i.config.Retention + time.Minute)
	if paths := i.listLinkedRecordPaths(); len(paths) > 0 {
		i.failf("the linked record is in %q after the retention", paths)
	}
	i.waitForReceipt(ruleChange{injector: i}.fileErasure(linkedSubject))
	status, err := i.listMachines()[0].newClient().GetExport(i.ctx, exportID)
	if err != nil || status.RowCount != 0 {
		i.failf("erased record: the export is %+v, %v after the completion, expected no rows", status, err)
	}
}

func newRetentionScenario(linkHorizon time.Duration, finish func(injector)) scenario {
	return scenario{
		configure: func(c *config.Config) {
			configureShortHorizon(c)
			c.Partitions, c.Retention, c.LinkHorizon = 1, 2*time.Minute, linkHorizon
		},
		hasDedicatedCollectors: true, hasDedicatedControllers: true, run: func(i injector) { i.sleep(5 * time.Second) }, finish: finish,
	}
}

func init() {
	scenarios["export-outlives-late-link"] = newRetentionScenario(20*time.Second, injector.eraseFromExportOfExpiredRecords)
	// The lookup of the download follows the retention. It precedes the erasure only in the first of these.
	scenarios["late-link-expires-before-lookup"] = newRetentionScenario(150*time.Second, injector.eraseAfterLateLinkHasExpired)
	scenarios["late-link-expires-before-erasure"] = newRetentionScenario(time.Hour, injector.eraseAfterLateLinkHasExpired)
}

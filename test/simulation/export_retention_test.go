package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

const (
	// Each rider has one trace. Its naming record is sent at the stage that is the rider's index modulo namingStageCount.
	modelRiderCount  = 16
	namingStageCount = 4
	linkedRowCount   = 4
)

var rowTimePattern = regexp.MustCompile(`"timeUnixNano":"(\d+)"`)

// exportModel knows which linked records each export of linkedSelection must have.
type exportModel struct {
	simulator.Injector
	holder *simulator.Machine
	// erasedRiderCount riders, from the first one on, are erased.
	erasedRiderCount int
}

func makeModelSubject(rider int) inspect.Subject {
	return inspect.Subject{Key: verify.SubjectKey, Value: fmt.Sprintf("rider-export-%d-x", rider)}
}

// listRows returns the linked records of the riders that are not erased, in order of time.
func (m *exportModel) listRows() (rows []record.Row) {
	for index := m.erasedRiderCount * linkedRowCount; index < modelRiderCount*linkedRowCount; index++ {
		rows = append(rows, record.Row{Signal: record.Logs, TraceID: [16]byte{7, byte(index / linkedRowCount)}, Time: uint64(linkedRecordTime.UnixNano()) + uint64(index)})
	}
	return rows
}

func (m *exportModel) sendNamingRecords(stage int) {
	var rows []record.Row
	for rider := stage; rider < modelRiderCount; rider += namingStageCount {
		named := makeModelSubject(rider)
		body := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), named.Key+"="+named.Value)
		rows = append(rows, record.Row{Signal: record.Logs, TraceID: [16]byte{7, byte(rider)}, Time: 1, Body: body})
	}
	deliverLogs(m.Injector, rows)
}

// failOverStorage stops or pauses one node after another, never the holder, until ctx ends.
func (m *exportModel) failOverStorage(ctx context.Context) {
	for platform.Sleep(ctx, simulator.DrawDuration(m.Random, 3*time.Second, 10*time.Second)) == nil {
		target := simulator.Pick(m.Random, m.ListMachines()[1:]...)
		end := simulator.Pick(m.Random, m.Pause, func(stopped *simulator.Machine) func() { return stopped.HoldDown(simulator.StopKill) })(target)
		_ = platform.Sleep(ctx, simulator.DrawDuration(m.Random, time.Second, 6*time.Second))
		end()
	}
}

func (m *exportModel) createExport(rowsPerSecond int) (id string) {
	m.RetryUntilSuccess("the creation of an export", func(ctx context.Context, _ *client.Client) error {
		request := client.ExportRequest{Selection: linkedSelection, Format: client.FormatOTLPJSON, RowsPerPart: 10, RowsPerSecond: rowsPerSecond}
		created, err := m.holder.NewClient().CreateExport(ctx, request)
		if err == nil {
			id = created.ID
		}
		return err
	})
	return id
}

// waitForExport returns the status of export id once that is not running.
func (m *exportModel) waitForExport(id string) (settled *client.Export) {
	settled = new(client.Export)
	m.RetryUntilSuccess("export "+id, func(ctx context.Context, c *client.Client) error {
		status, err := c.GetExport(ctx, id)
		if err == nil && status.State == client.ExportRunning {
			return fmt.Errorf("the export is %+v", status)
		} else if err == nil {
			settled = status
		}
		return err
	})
	return settled
}

// checkRevision requires export id to be ready with the rows of the model, or failed with a reason that has one of excuses.
func (m *exportModel) checkRevision(id string, isDownloaded bool, excuses ...string) {
	status, expected := m.waitForExport(id), m.listRows()
	if status.State == client.ExportFailed && slices.ContainsFunc(excuses, func(excuse string) bool { return strings.Contains(status.Reason, excuse) }) {
		return
	}
	if status.State != client.ExportReady || status.RowCount != int64(len(expected)) {
		m.Failf("export: the status is %+v, expected %d rows", status, len(expected))
	}
	if !isDownloaded {
		return
	}
	var times []uint64
	for _, part := range status.Parts {
		m.RetryUntilSuccess("the download of "+part.URL, func(ctx context.Context, c *client.Client) error {
			request, err := c.NewRequest(ctx, http.MethodGet, part.URL, nil)
			if err != nil {
				return err
			}
			response, err := c.Do(request)
			if err != nil {
				return err
			}
			content, err := io.ReadAll(response.Body)
			if err = errors.Join(err, response.Body.Close()); err == nil {
				for _, match := range rowTimePattern.FindAllSubmatch(content, -1) {
					parsed, _ := strconv.ParseUint(string(match[1]), 10, 64) // Any other value fails the comparison.
					times = append(times, parsed)
				}
			}
			return err
		})
	}
	if slices.Sort(times); !slices.EqualFunc(times, expected, func(actual uint64, row record.Row) bool { return actual == row.Time }) {
		m.Failf("export: revision %d of %s has the times %v, expected those of the riders from %d on", status.Revision, id, times, m.erasedRiderCount)
	}
}

// eraseNextRider requires the receipt to list exactly the downloads expectedIDs.
func (m *exportModel) eraseNextRider(expectedIDs ...string) {
	receipt := waitForReceipt(m.Injector, simulator.RuleChange{Injector: m.Injector}.FileErasure(makeModelSubject(m.erasedRiderCount)))
	var actualIDs []string
	for _, download := range receipt.DownloadedExports {
		actualIDs = append(actualIDs, download.ExportID)
	}
	if !slices.Equal(actualIDs, slices.Sorted(slices.Values(expectedIDs))) || len(receipt.UncheckedExports) > 0 {
		m.Failf("receipt: rider %d has the downloads %v and the unchecked ones %v, expected %v", m.erasedRiderCount, actualIDs, receipt.UncheckedExports, expectedIDs)
	}
	m.erasedRiderCount++
}

// exportUntilExpiry requires each new export to fail, or to have every row that is stored after its 202.
func (m *exportModel) exportUntilExpiry() {
	for storedCount := int64(1); storedCount > 0 && m.Ctx.Err() == nil; m.Sleep(time.Second) {
		id := m.createExport(0)
		m.RetryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
			response, err := c.Count(ctx, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}})
			if err == nil {
				storedCount = int64(response.Count)
			}
			return err
		})
		if status := m.waitForExport(id); status.State == client.ExportReady && status.RowCount < storedCount {
			m.Failf("export: the status is %+v, expected at least %d rows", status, storedCount)
		}
		m.deleteExport(id)
	}
}

func (m *exportModel) deleteExport(id string) {
	m.RetryUntilSuccess("the deletion of "+id, func(ctx context.Context, c *client.Client) error {
		_, err := c.DeleteExport(ctx, id)
		return err
	})
}

// followExportsThroughRetention names riders before, between and after the reading and the download of their linked
// records. It erases some while those are stored, and others once the links and the records have expired.
func followExportsThroughRetention(i simulator.Injector) {
	m := &exportModel{Injector: i, holder: i.ListMachines()[0]}
	// An export of the workload would keep the links that these exports must keep by themselves.
	deleteExports(i, m.holder.NewClient())
	deliverLogs(i, m.listRows())
	m.sendNamingRecords(0)
	i.Sleep(5 * time.Second)
	m.sendNamingRecords(1)
	i.Sleep(5 * time.Second)
	keptID, endedID, unreadID, slowID := m.createExport(0), m.createExport(0), m.createExport(0), m.createExport(1)
	m.checkRevision(keptID, true)
	m.sendNamingRecords(2)
	m.checkRevision(endedID, true)
	m.deleteExport(endedID)
	m.sendNamingRecords(3)

	ctx, cancel := context.WithCancel(i.Ctx)
	var faults sync.WaitGroup
	defer faults.Wait()
	defer cancel()
	faults.Go(func() { m.failOverStorage(ctx) })
	var excuses []string
	eraseStages := func() {
		for range namingStageCount {
			m.eraseNextRider(keptID, endedID)
			m.checkRevision(keptID, true, excuses...)
			m.checkRevision(unreadID, false, excuses...)
		}
	}
	if i.Config.RegroupInterval == 0 {
		excuses = []string{"never regrouped"}
	}
	eraseStages()
	i.WaitForCluster("the expiry of links", func(description *client.Cluster) bool {
		return i.Config.RegroupInterval == 0 || slices.ContainsFunc(description.Layout.Windows, func(w client.Window) bool { return w.LinksExpired })
	})
	m.exportUntilExpiry()
	i.Sleep(i.Config.LinkHorizon)
	eraseStages()
	m.checkRevision(slowID, false, append(excuses, "link_horizon", "expired")...)
}

// restartRunningExport stops the holder of a slow export twice. Meanwhile riders are erased, and matching records arrive.
func restartRunningExport(i simulator.Injector) {
	m := &exportModel{Injector: i, holder: i.ListMachines()[0]}
	deleteExports(i, m.holder.NewClient())
	deliverLogs(i, m.listRows())
	m.sendNamingRecords(0)
	i.Sleep(5 * time.Second)
	m.sendNamingRecords(1)
	id := m.createExport(2)
	for restartIndex := range 2 {
		i.Sleep(simulator.DrawDuration(i.Random, 0, 8*time.Second))
		m.sendNamingRecords(2 + restartIndex)
		start := m.holder.HoldDown(simulator.StopKill)
		deliverLogsTo(i, i.ListMachines()[1], "", []record.Row{{Signal: record.Logs, TraceID: [16]byte{8, byte(restartIndex)}, Time: uint64(linkedRecordTime.UnixNano())}})
		erasure := simulator.RuleChange{Injector: i}.FileErasure(makeModelSubject(m.erasedRiderCount))
		i.Sleep(simulator.DrawDuration(i.Random, 0, 5*time.Second))
		start()
		waitForReceipt(i, erasure)
		m.erasedRiderCount++
	}
	m.checkRevision(id, true)
	for range namingStageCount {
		m.eraseNextRider(id)
		m.checkRevision(id, true)
	}
}

func init() {
	scenarios["export-across-restarts-of-its-holder"] = simulator.Scenario{Run: func(i simulator.Injector) { i.Sleep(5 * time.Second) }, Finish: restartRunningExport}
	for name, regroupInterval := range map[string]time.Duration{"exports-beside-retention": time.Second, "exports-beside-retention-without-rounds": 0} {
		scenarios[name] = simulator.Scenario{
			Configure: func(c *config.Config) {
				configureShortHorizon(c)
				c.RegroupInterval, c.LinkHorizon, c.Retention = regroupInterval, 30*time.Second, 100*time.Second
			},
			Run: func(i simulator.Injector) { i.Sleep(5 * time.Second) }, Finish: followExportsThroughRetention,
		}
	}
}

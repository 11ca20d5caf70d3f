package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/stores/derivedlink"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// pausedScanFS creates no segment while isPaused is set, so the scan of an upgrade rewrites none. Sweeps patch them in place.
type pausedScanFS struct {
	vfs.FS
	isPaused *atomic.Bool
	// directory, unless empty, limits the pause to the paths that contain it.
	directory string
}

func (f pausedScanFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.isPaused.Load() && strings.Contains(path, f.directory) && strings.Contains(f.PathBase(path), segment.FileSuffix) {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(path, category)
}

type storedLog struct{ traceID, body string }

// newTextLog returns a log record whose trace is only in its body.
func newTextLog(traceID, message string) storedLog {
	return storedLog{body: fmt.Sprintf(`{"trace_id":%q,"msg":%q}`, traceID, message)}
}

// formatStoredLogs gives logs the current time. Outside a simulation, that is far ahead of the clock of its cluster.
func formatStoredLogs(logs []storedLog) string { return formatStoredLogsAt(time.Now(), logs) }

func formatStoredLogsAt(eventTime time.Time, logs []storedLog) string {
	var records []string
	for _, log := range logs {
		records = append(records, fmt.Sprintf(`{"timeUnixNano":"%d","traceId":%q,"body":{"stringValue":%q}}`, eventTime.UnixNano(), log.traceID, log.body))
	}
	return `{"scopeLogs":[{"logRecords":[` + strings.Join(records, ",") + `]}]}`
}

func waitForExport(t *testing.T, c configuredCluster, id string) (export *client.Export) {
	require.WaitUntil(t, time.Minute, 100*time.Millisecond, "the export has ended", func() bool {
		var err error
		export, err = c.admin.GetExport(t.Context(), id)
		return err == nil && export.State != client.ExportRunning
	})
	return export
}

// createLogExport returns the ID of an export of all log records once it is no longer running.
func createLogExport(t *testing.T, c configuredCluster) string {
	var created client.Export
	require.NoError(t, c.admin.DoJSON(t.Context(), "POST", "/api/v1/exports", map[string]any{"signal": "logs", "format": client.FormatOTLPJSON}, &created))
	return waitForExport(t, c, created.ID).ID
}

// readExport returns the content of all parts of the export with id.
func readExport(t *testing.T, c configuredCluster, id string) string {
	waitForExport(t, c, id)
	directory := t.TempDir()
	_, err := c.admin.DownloadExport(t.Context(), id, directory, client.DownloadOptions{})
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, "*"+client.GetFileSuffix(client.FormatOTLPJSON)))
	require.NoError(t, err)
	var content []byte
	for _, path := range paths {
		part, err := os.ReadFile(path)
		require.NoError(t, err)
		content = append(content, part...)
	}
	return string(content)
}

// requireDryRunIsLowerBound fails unless a dry run of user.id=48213007 reports an incomplete count and no shared trace.
func requireDryRunIsLowerBound(t *testing.T, c configuredCluster) {
	request := map[string]any{"content": []byte("48213007"), "default_key": "user.id", "dry_run": true, "count_matches": true}
	var response client.ErasureFileResponse
	require.NoError(t, c.admin.DoJSON(t.Context(), "POST", "/api/v1/erasures/file", request, &response))
	if row := response.Rows[0]; !row.LinkedCountIsLowerBound || *row.KeptSharedTraceCount != 0 {
		t.Errorf("the dry run has LinkedCountIsLowerBound %t and %d shared traces, expected true and 0", row.LinkedCountIsLowerBound, *row.KeptSharedTraceCount)
	}
}

var errWrongStoredRecords = errors.New("the erasure has left other records")

var errFailedExport = errors.New("an export has failed")

// eraseDuringUpgradeScan stores each of batches in a window of its own at cluster version 2, without the service "noisy", and erases
// user.id=48213007 scanDelay before the scan of the upgrade rewrites a segment. It fails unless exactly the records with "kept" remain,
// also in the exports that are created during the scan. exportOmission is set if the one after the filing lacks any.
// One of the records must have its trace ID in text.
func eraseDuringUpgradeScan(t *testing.T, linkHorizon, scanDelay time.Duration, batches ...string) (violation, exportOmission error) {
	return eraseAndActDuringUpgradeScan(t, linkHorizon, scanDelay, "", func(configuredCluster) {}, batches)
}

// eraseAndActDuringUpgradeScan is eraseDuringUpgradeScan that pauses the segments of pausedDirectory, and calls beforeScan after scanDelay.
func eraseAndActDuringUpgradeScan(t *testing.T, linkHorizon, scanDelay time.Duration, pausedDirectory string, beforeScan func(configuredCluster), batches []string) (violation, exportOmission error) {
	configure := func(o *Options) {
		o.Config.RegroupInterval, o.Config.RegroupDelay, o.Config.Window, o.Config.LinkHorizon = 2*time.Second, time.Second, 10*time.Second, linkHorizon
	}
	runConfiguredCluster(t, func(o *Options) { configure(o); withVersions(1, 2)(o) }, func(t *testing.T, c configuredCluster) {
		c.changeRules(c.admin.DropService(t.Context(), client.ServiceDropRequest{Name: "noisy"}))
		for index, batch := range batches {
			c.requireResponse("", fmt.Sprint("batch-", index), batch)
			time.Sleep(12 * time.Second)
		}
		isPaused := new(atomic.Bool)
		c.configure, c.wrapDisk = configure, func(disk vfs.FS) vfs.FS { return pausedScanFS{disk, isPaused, pausedDirectory} }
		c.restartNodes(restorableHosts...)
		earlierExport := createLogExport(t, c)
		isPaused.Store(true)
		_, err := c.admin.FinalizeUpgrade(t.Context())
		require.NoError(t, err)
		require.WaitUntil(t, time.Minute, time.Second, "the rules have the upgrade", func() bool {
			rules, err := c.admin.GetRules(t.Context())
			return err == nil && rules.Upgrade != nil
		})
		requireDryRunIsLowerBound(t, c)
		exportIDs := []string{createLogExport(t, c)}
		erasure, err := c.admin.FileErasure(t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "48213007"}}})
		require.NoError(t, err)
		time.Sleep(scanDelay)
		exportIDs = append(exportIDs, createLogExport(t, c))
		beforeScan(c)
		isPaused.Store(false)
		c.waitForReceipt(erasure.ID)
		var response map[string]any
		require.NoError(t, c.admin.DoJSON(t.Context(), "POST", "/api/v1/query", map[string]any{"signal": "logs"}, &response))
		if strings.Contains(fmt.Sprint(response), "parent_span_id") {
			t.Errorf("a log record has a parent in %v", response)
		}
		expectedCount := strings.Count(strings.Join(batches, ""), "kept")
		if records := fmt.Sprint(response["records"]); strings.Count(records, "body:") != expectedCount || strings.Count(records, "kept") != expectedCount {
			violation = fmt.Errorf("%w: %s, expected only the %d records with \"kept\"", errWrongStoredRecords, records, expectedCount)
		}
		if state := waitForExport(t, c, earlierExport).State; state != client.ExportFailed {
			t.Errorf("the export from before the upgrade is %s, expected %s", state, client.ExportFailed)
		}
		for index, id := range exportIDs {
			if export := waitForExport(t, c, id); export.State == client.ExportFailed {
				violation = errors.Join(violation, fmt.Errorf("%w: %+v", errFailedExport, export))
				continue
			}
			records := readExport(t, c, id)
			keptCount := strings.Count(records, "kept")
			if strings.Count(records, `"body"`) != keptCount || keptCount != expectedCount && index == 0 {
				violation = errors.Join(violation, fmt.Errorf("export %d has %s, expected only the %d records with \"kept\"", index, records, expectedCount))
			} else if keptCount != expectedCount {
				exportOmission = fmt.Errorf("the export after the filing has %d records, expected %d", keptCount, expectedCount)
			}
		}
	})
	return violation, exportOmission
}

// formatMixedTraces returns two batches with a linked, a shared, a vetoed and a placeholder trace, whose IDs have both forms.
func formatMixedTraces() []string {
	const rider = "user.id=48213007"
	formatTraceID := func(number int) string { return fmt.Sprintf("5b8efff798038103d269b633813fc6%02d", number) }
	placeholder := fmt.Sprintf("%x", "no-trace")
	first := []storedLog{
		{formatTraceID(1), rider}, newTextLog(formatTraceID(2), rider), newTextLog(formatTraceID(3), rider),
		newTextLog(formatTraceID(4), "cache miss user_48213007"), {placeholder, rider}, {placeholder, "kept"},
	}
	second := []storedLog{
		newTextLog(formatTraceID(1), "Storgata 1"), newTextLog(formatTraceID(2), "Storgata 2"), {formatTraceID(3), "kept job"},
		newTextLog(formatTraceID(4), "kept user.id=59990020"), {formatTraceID(4), "kept Storgata 4"},
	}
	for number := range 9 {
		second = append(second, newTextLog(formatTraceID(3), fmt.Sprint("kept user.id=5999003", number)))
	}
	return []string{formatStoredLogs(first), formatStoredLogs(second)}
}

func TestErasureDuringTheUpgradeScanFollowsResolvedTraces(t *testing.T) {
	violation, _ := eraseDuringUpgradeScan(t, time.Hour, 10*time.Second, formatMixedTraces()...)
	require.NoError(t, violation)
}

func TestExportDuringTheUpgradeScanKeepsASharedTrace(t *testing.T) {
	_, exportOmission := eraseDuringUpgradeScan(t, time.Hour, 10*time.Second, formatMixedTraces()...)
	require.NoError(t, exportOmission)
}

// The export has no owner from an unscanned record, so only that record links its rows.
func TestExportDuringTheUpgradeScanEndsWithTheRecordsThatLinkIt(t *testing.T) {
	const traceID = "5b8efff798038103d269b633813fc60c"
	configure := func(o *Options) {
		o.Config.RegroupInterval, o.Config.RegroupDelay, o.Config.Window = 2*time.Second, time.Second, 10*time.Second
		o.Config.LinkHorizon, o.Config.Retention = time.Minute, 5*time.Minute
	}
	runConfiguredCluster(t, func(o *Options) { configure(o); withVersions(1, 2)(o) }, func(t *testing.T, c configuredCluster) {
		c.requireResponse("", "batch", formatStoredLogs([]storedLog{newTextLog(traceID, "user.id=48213007"), newTextLog(traceID, "Storgata 1")}))
		time.Sleep(12 * time.Second)
		isPaused := new(atomic.Bool)
		c.configure, c.wrapDisk = configure, func(disk vfs.FS) vfs.FS { return pausedScanFS{disk, isPaused, ""} }
		c.restartNodes(restorableHosts...)
		isPaused.Store(true)
		_, err := c.admin.FinalizeUpgrade(t.Context())
		require.NoError(t, err)
		require.WaitUntil(t, time.Minute, time.Second, "the rules have the upgrade", func() bool {
			rules, err := c.admin.GetRules(t.Context())
			return err == nil && rules.Upgrade != nil
		})
		exportID := createLogExport(t, c)
		if records := readExport(t, c, exportID); !strings.Contains(records, "Storgata") {
			t.Fatalf("the export has %s, expected the address", records)
		}
		isPaused.Store(false)
		eraseRider := func(value string) (receipt string) {
			erasure, err := c.admin.FileErasure(t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: value}}})
			require.NoError(t, err)
			return c.waitForReceipt(erasure.ID)
		}
		if receipt := eraseRider("59990020"); !strings.Contains(receipt, "unchecked_exports") || !strings.Contains(receipt, exportID) {
			t.Errorf("the receipt is %s, expected the unchecked export %s", receipt, exportID)
		}
		c.restartNodes(restorableHosts...)
		if state := waitForExport(t, c, exportID).State; state != client.ExportReady {
			t.Errorf("the export is %s while its records are stored, expected %s", state, client.ExportReady)
		}
		time.Sleep(8 * time.Minute)
		eraseRider("48213007")
		if export := waitForExport(t, c, exportID); export.State != client.ExportFailed {
			t.Errorf("the export is %s with %d rows after the erasure, expected %s", export.State, export.RowCount, client.ExportFailed)
		}
	})
}

func TestLinkTombstoneOutlastsTheUpgradeScan(t *testing.T) {
	// A dropped record leaves no derived link.
	logs := []storedLog{newTextLog(fmt.Sprintf("%032x", 1), "Storgata 1")}
	for number := range 9 {
		logs = append(logs, storedLog{body: fmt.Sprint("kept user.id=5999003", number)})
	}
	address := formatStoredLogs(logs)
	require.NoError(t, errors.Join(eraseDuringUpgradeScan(t, time.Minute, 3*time.Minute, address, formatServiceLogs("noisy", 1, "48213007", 1))))
}

// A batch needs a spill and storage, so the tests that send one during the scan pause only shardDirectory.
const shardDirectory = "/" + datadir.Shards + "/"

// sendLateLink returns a beforeScan that sends a record of traceID with body, which names the erased rider, and delays the scan by delay.
func sendLateLink(traceID, body string, delay time.Duration) func(configuredCluster) {
	return func(c configuredCluster) {
		c.requireResponse("", "late", formatStoredLogs([]storedLog{{traceID, body}}))
		time.Sleep(delay)
	}
}

func TestLinkTombstoneOfALateLinkOutlastsTheUpgradeScan(t *testing.T) {
	traceID := fmt.Sprintf("%032x", 1)
	logs := []storedLog{newTextLog(traceID, "Storgata 1")}
	for number := range 9 {
		logs = append(logs, storedLog{body: fmt.Sprint("kept user.id=5999003", number)})
	}
	require.NoError(t, errors.Join(eraseAndActDuringUpgradeScan(t, time.Minute, time.Second, shardDirectory, sendLateLink(traceID, "user.id=48213007", 3*time.Minute), []string{formatStoredLogs(logs)})))
}

func TestIdentityInATextTraceVetoesALateLink(t *testing.T) {
	traceID := fmt.Sprintf("%032x", 1)
	logs := []storedLog{{traceID, "kept Storgata 1"}, newTextLog(traceID, "kept user.id=59990020")}
	violation, _ := eraseAndActDuringUpgradeScan(t, time.Hour, 10*time.Second, shardDirectory, sendLateLink(traceID, "cache miss user_48213007", 5*time.Second), []string{formatStoredLogs(logs)})
	require.NoError(t, violation)
}

// The filing has released the owner of the trace without a verdict, which must not stand for that of a late link.
func TestDeferredLinkSettlesNoLateLink(t *testing.T) {
	traceID := fmt.Sprintf("%032x", 1)
	logs := []storedLog{{traceID, "user.id=59990020"}, {traceID, "Storgata 1"}, newTextLog(fmt.Sprintf("%032x", 2), "kept")}
	sendLateLinkAfterRelease := func(c configuredCluster) {
		_, err := c.admin.FileErasure(c.t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "59990020"}}})
		require.NoError(c.t, err)
		time.Sleep(5 * time.Second)
		sendLateLink(traceID, "user.id=48213007", 0)(c)
		var response map[string]any
		require.NoError(c.t, c.admin.DoJSON(c.t.Context(), "POST", "/api/v1/query", map[string]any{"signal": "logs"}, &response))
		if records := fmt.Sprint(response["records"]); strings.Contains(records, "Storgata 1") {
			c.t.Errorf("a read after the 200 of the late link returns %s, expected no record of its trace", records)
		}
	}
	require.NoError(t, errors.Join(eraseAndActDuringUpgradeScan(t, time.Hour, 10*time.Second, shardDirectory, sendLateLinkAfterRelease, []string{formatStoredLogs(logs)})))
}

// The first records are within the horizon of the stored or dropped naming records, and beyond that of the late links.
func TestLateLinkDuringTheUpgradeScanCoversNoEarlierLink(t *testing.T) {
	const rider = "user.id=48213007"
	var linked, late []storedLog
	for number := 1; number <= 3; number++ {
		traceID := fmt.Sprintf("%032x", number)
		linked = append(linked, storedLog{traceID, fmt.Sprint("Storgata ", number)}, newTextLog(traceID, fmt.Sprint("Kirkegata ", number)))
		late = append(late, storedLog{traceID, rider})
	}
	namings := formatStoredLogs([]storedLog{late[0], newTextLog(late[1].traceID, rider)})
	batches := []string{formatStoredLogs(linked), formatStoredLogs([]storedLog{{body: "kept filler"}}), formatServiceLogs("noisy", 3, "48213007", 1), namings}
	sendLateLinks := func(c configuredCluster) {
		c.requireResponse("", "late", formatStoredLogs(late))
		time.Sleep(5 * time.Second)
	}
	violation, _ := eraseAndActDuringUpgradeScan(t, 40*time.Second, 15*time.Second, shardDirectory, sendLateLinks, batches)
	require.NoError(t, violation)
}

// linkOldSharedTrace returns the violation of eraseAndActDuringUpgradeScan for a late link of a shared trace whose logs have eventTime.
// The late marker of the second batch keeps a link row, which leads the search to records whose values it does not read.
func linkOldSharedTrace(t *testing.T, eventTime time.Time) error {
	traceID := fmt.Sprintf("%032x", 1)
	logs := []storedLog{{traceID, "kept session.id=s-1"}, {traceID, "kept job"}}
	for number := range link.MaxValueCount {
		logs = append(logs, newTextLog(traceID, fmt.Sprint("kept user.id=5999003", number)))
	}
	batches := []string{formatStoredLogsAt(eventTime, logs), formatStoredLogsAt(eventTime, []storedLog{{traceID, "kept user.id=59990020"}})}
	for number := range 8 {
		batches = append(batches, formatStoredLogs([]storedLog{{body: fmt.Sprint("kept filler ", number)}}))
	}
	violation, _ := eraseAndActDuringUpgradeScan(t, 40*time.Second, time.Second, shardDirectory, sendLateLink(traceID, "user.id=48213007", 5*time.Second), batches)
	if errors.Is(violation, errWrongStoredRecords) {
		t.Fatal(violation)
	}
	return violation
}

// simulationStart is the time at which a synctest bubble starts.
var simulationStart = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

func TestLateLinkDuringTheUpgradeScanFailsAnExportWithOlderRows(t *testing.T) {
	const reason = "create the export again after that scan"
	if violation := linkOldSharedTrace(t, simulationStart); strings.Count(fmt.Sprint(violation), reason) != 2 {
		t.Errorf("the result is %v, expected two exports that fail with %q", violation, reason)
	}
}

// The clock of the sender is ahead.
func TestLateLinkDuringTheUpgradeScanEndsAtTheHorizon(t *testing.T) {
	violation := linkOldSharedTrace(t, simulationStart.Add(time.Hour))
	require.ExpectFailure(t, "a late link during the scan of the upgrade removes older rows of a shared trace from an export", violation)
}

func TestLateLinksDuringTheUpgradeScanCountMovedRecords(t *testing.T) {
	const rider, mention = "user.id=48213007", "cache miss user_48213007"
	formatTraceID := func(number int) string { return fmt.Sprintf("%032x", number) }
	// The field of OTLP has the 16 hex digits of the 64-bit ID of trace 5.
	hexTraceID := fmt.Sprintf("%x", fmt.Sprintf("%016x", 5))
	logs := []storedLog{
		{formatTraceID(1), "kept job"}, newTextLog(formatTraceID(1), "kept summary"),
		{formatTraceID(2), "Storgata 2"}, newTextLog(formatTraceID(2), "Storgata 2"),
		{formatTraceID(3), "Storgata 3"}, newTextLog(formatTraceID(3), "cache miss user_59990020"),
		newTextLog(formatTraceID(4), "kept Storgata 4"), newTextLog(formatTraceID(4), "kept user.id=59990020"),
		{formatTraceID(5), "kept Storgata 5"}, {hexTraceID, "kept user.id=59990020"},
	}
	for number := range link.MaxValueCount {
		logs = append(logs, newTextLog(formatTraceID(1), fmt.Sprint("kept user.id=5999003", number)))
		if number > 0 {
			logs = append(logs, newTextLog(formatTraceID(2), fmt.Sprint("kept user.id=5999003", number)))
		}
	}
	// Only the first search builds the indexes.
	sendLateLinks := func(c configuredCluster) {
		for index, body := range []string{rider, rider, mention, mention, mention} {
			c.requireResponse("", fmt.Sprint("late-", index), formatStoredLogs([]storedLog{{formatTraceID(1 + index), body}}))
			time.Sleep(2 * time.Second)
		}
		var response map[string]any
		require.NoError(c.t, c.admin.DoJSON(c.t.Context(), "POST", "/api/v1/query", map[string]any{"signal": "logs"}, &response))
		if records := fmt.Sprint(response["records"]); strings.Contains(records, "Storgata 3") || !strings.Contains(records, "Storgata 5") {
			c.t.Errorf("a read during the scan returns %s, expected the address of trace 5 and not that of trace 3", records)
		}
	}
	violation, _ := eraseAndActDuringUpgradeScan(t, time.Hour, 10*time.Second, shardDirectory, sendLateLinks, []string{formatStoredLogs(logs)})
	require.NoError(t, violation)
}

func TestDeferredLinkOfADroppedRiderStillCounts(t *testing.T) {
	traceID := fmt.Sprintf("%032x", 1)
	logs := []storedLog{{traceID, "user.id=48213007"}, {traceID, "kept job"}}
	for number := range 7 {
		logs = append(logs, newTextLog(traceID, fmt.Sprint("kept user.id=5999003", number)))
	}
	// The links of the first rider fill one search, so the link of the second is in another.
	for number := range derivedlink.MaxBatchLinkCount - 1 {
		logs = append(logs, storedLog{fmt.Sprintf("%032x", 2+number), "user.id=48213007"})
	}
	fileDroppedRider := func(c configuredCluster) {
		_, err := c.admin.FileErasure(c.t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "59990020"}}})
		require.NoError(c.t, err)
		time.Sleep(5 * time.Second)
	}
	batches := []string{formatServiceLogs("noisy", 1, "59990020", 1), formatStoredLogs(logs)}
	require.NoError(t, errors.Join(eraseAndActDuringUpgradeScan(t, time.Hour, 10*time.Second, "", fileDroppedRider, batches)))
}

func TestIdentityInATextTraceVetoesAStoredLink(t *testing.T) {
	const traceID = "5b8efff798038103d269b633813fc60c"
	logs := []storedLog{{traceID, "cache miss user_48213007"}, {traceID, "kept Storgata 1"}, newTextLog(traceID, "kept user.id=59990020")}
	violation, _ := eraseDuringUpgradeScan(t, time.Hour, 10*time.Second, formatStoredLogs(logs))
	require.NoError(t, violation)
}

// formatStoredLinks returns the batches of traces that the rider has linked at cluster version 2, with a stored and a dropped naming record.
func formatStoredLinks() (batches []string) {
	formatTraceID := func(number int) string { return fmt.Sprintf("%032x", number) }
	logs := []storedLog{
		{formatTraceID(1), "user.id=48213007"}, {formatTraceID(1), "Storgata 1"}, newTextLog(formatTraceID(1), "Storgata 2"),
		{formatTraceID(2), "user.id=48213007"}, {formatTraceID(2), "kept job"},
		{formatTraceID(3), "Storgata 3"}, {formatTraceID(4), "kept job"},
		{formatTraceID(5), "cache miss user_48213007"}, {formatTraceID(5), "kept Storgata 5"}, newTextLog(formatTraceID(5), "kept user.id=59990020"),
	}
	for number := range 8 {
		logs = append(logs, newTextLog(formatTraceID(2), fmt.Sprint("kept user.id=5999003", number)), newTextLog(formatTraceID(4), fmt.Sprint("kept user.id=5999003", number)))
	}
	return []string{formatServiceLogs("noisy", 3, "48213007", 1), formatServiceLogs("noisy", 4, "48213007", 1), formatStoredLogs(logs)}
}

func TestStoredLinksWaitForTheUpgradeScan(t *testing.T) {
	require.NoError(t, errors.Join(eraseDuringUpgradeScan(t, time.Hour, 10*time.Second, formatStoredLinks()...)))
}

func TestStoredOwnersWithoutLinkRowsWaitForTheUpgradeScan(t *testing.T) {
	// Link rows expire in rounds, which need records.
	batches := formatStoredLinks()
	for number := range 6 {
		batches = append(batches, formatStoredLogs([]storedLog{{body: fmt.Sprint("kept filler ", number)}}))
	}
	require.NoError(t, errors.Join(eraseDuringUpgradeScan(t, 30*time.Second, 10*time.Second, batches...)))
}

func TestRoundWaitsForTheUpgradeScanOfItsSegments(t *testing.T) {
	const traceID = "5b8efff798038103d269b633813fc60c"
	configure := func(o *Options) { o.Config.RegroupInterval, o.Config.RegroupDelay = time.Minute, 30*time.Second }
	runConfiguredCluster(t, func(o *Options) { configure(o); withVersions(1, 2)(o) }, func(t *testing.T, c configuredCluster) {
		isPaused := new(atomic.Bool)
		c.configure, c.wrapDisk = configure, func(disk vfs.FS) vfs.FS { return pausedScanFS{disk, isPaused, "/" + datadir.Storage + "/"} }
		c.restartNodes(restorableHosts...)
		c.requireResponse("", "batch", formatStoredLogs([]storedLog{{traceID, "user.id=48213007"}, newTextLog(traceID, "Storgata 1")}))
		time.Sleep(20 * time.Second)
		isPaused.Store(true)
		_, err := c.admin.FinalizeUpgrade(t.Context())
		require.NoError(t, err)
		time.Sleep(110 * time.Second)
		isPaused.Store(false)
		require.WaitUntil(t, 3*time.Minute, time.Second, "a round has taken both records", func() bool {
			var response struct {
				Layout struct {
					Windows []struct {
						RecordCount int `json:"record_count"`
					}
				}
			}
			err := c.admin.DoJSON(t.Context(), "GET", "/api/v1/cluster", nil, &response)
			return err == nil && len(response.Layout.Windows) == 1 && response.Layout.Windows[0].RecordCount == 2
		})
		erasure, err := c.admin.FileErasure(t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "48213007"}}})
		require.NoError(t, err)
		c.waitForReceipt(erasure.ID)
		var response map[string]any
		require.NoError(t, c.admin.DoJSON(t.Context(), "POST", "/api/v1/query", map[string]any{"signal": "logs"}, &response))
		if strings.Contains(fmt.Sprint(response), "Storgata") {
			t.Errorf("the erasure has left %v, expected no record", response["records"])
		}
	})
}

func TestValuesOfMovedRecordsShareATraceWhoseLinkRowsHaveExpired(t *testing.T) {
	const shared, linked = "5b8efff798038103d269b633813fc601", "5b8efff798038103d269b633813fc602"
	configure := func(o *Options) {
		o.Config.RegroupInterval, o.Config.RegroupDelay, o.Config.Window, o.Config.LinkHorizon = 2*time.Second, time.Second, 10*time.Second, time.Minute
	}
	runConfiguredCluster(t, func(o *Options) { configure(o); withVersions(1, 2)(o) }, func(t *testing.T, c configuredCluster) {
		logs := []storedLog{{shared, "user.id=48213007"}, {shared, "kept job"}, {linked, "user.id=48213007"}, {linked, "Storgata 1"}, newTextLog(linked, "Storgata 2")}
		for number := range 9 {
			logs = append(logs, newTextLog(shared, fmt.Sprint("kept user.id=5999003", number)))
		}
		c.requireResponse("", "batch", formatStoredLogs(logs))
		// Link rows expire in rounds, which need records.
		const fillerCount = 5
		for index := range fillerCount {
			time.Sleep(30 * time.Second)
			c.requireResponse("", fmt.Sprint("filler-", index), formatStoredLogs([]storedLog{{body: "kept filler"}}))
		}
		c.configure = configure
		c.restartNodes(restorableHosts...)
		_, err := c.admin.FinalizeUpgrade(t.Context())
		require.NoError(t, err)
		require.WaitUntil(t, time.Minute, time.Second, "the scan of the upgrade has ended", func() bool {
			rules, err := c.admin.GetRules(t.Context())
			return err == nil && rules.Upgrade != nil && rules.BackfilledVersion == rules.Version
		})
		erasure, err := c.admin.FileErasure(t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "48213007"}}})
		require.NoError(t, err)
		c.waitForReceipt(erasure.ID)
		var response map[string]any
		require.NoError(t, c.admin.DoJSON(t.Context(), "POST", "/api/v1/query", map[string]any{"signal": "logs"}, &response))
		if records := fmt.Sprint(response["records"]); strings.Count(records, "kept") != 10+fillerCount || strings.Contains(records, "Storgata") {
			t.Errorf("the erasure has left %d records with \"kept\" and %d addresses, expected %d and 0", strings.Count(records, "kept"), strings.Count(records, "Storgata"), 10+fillerCount)
		}
	})
}

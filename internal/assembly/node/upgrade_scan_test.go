package node

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// pausedScanFS creates no segment while isPaused is set, so the scan of an upgrade rewrites none. Sweeps patch them in place.
type pausedScanFS struct {
	vfs.FS
	isPaused *atomic.Bool
}

func (f pausedScanFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.isPaused.Load() && strings.Contains(f.PathBase(path), segment.FileSuffix) {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(path, category)
}

type storedLog struct{ traceID, body string }

// newTextLog returns a log record whose trace is only in its body.
func newTextLog(traceID, message string) storedLog {
	return storedLog{body: fmt.Sprintf(`{"trace_id":%q,"msg":%q}`, traceID, message)}
}

func formatStoredLogs(logs []storedLog) string {
	var records []string
	for _, log := range logs {
		records = append(records, fmt.Sprintf(`{"timeUnixNano":"%d","traceId":%q,"body":{"stringValue":%q}}`, time.Now().UnixNano(), log.traceID, log.body))
	}
	return `{"scopeLogs":[{"logRecords":[` + strings.Join(records, ",") + `]}]}`
}

// eraseDuringUpgradeScan stores each of batches in a window of its own at cluster version 2, without the service "noisy", and erases
// user.id=48213007 scanDelay before the scan of the upgrade rewrites a segment. It fails unless exactly the records with "kept" remain.
func eraseDuringUpgradeScan(t *testing.T, linkHorizon, scanDelay time.Duration, batches ...string) (violation error) {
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
		c.configure, c.wrapDisk = configure, func(disk vfs.FS) vfs.FS { return pausedScanFS{disk, isPaused} }
		c.restartNodes(restorableHosts...)
		isPaused.Store(true)
		_, err := c.admin.FinalizeUpgrade(t.Context())
		require.NoError(t, err)
		require.WaitUntil(t, time.Minute, time.Second, "the rules have the upgrade", func() bool {
			rules, err := c.admin.GetRules(t.Context())
			return err == nil && rules.Upgrade != nil
		})
		erasure, err := c.admin.FileErasure(t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "48213007"}}})
		require.NoError(t, err)
		time.Sleep(scanDelay)
		isPaused.Store(false)
		c.waitForReceipt(erasure.ID)
		var response map[string]any
		require.NoError(t, c.admin.DoJSON(t.Context(), "POST", "/api/v1/query", map[string]any{"signal": "logs"}, &response))
		if strings.Contains(fmt.Sprint(response), "parent_span_id") {
			t.Errorf("a log record has a parent in %v", response)
		}
		expectedCount := strings.Count(strings.Join(batches, ""), "kept")
		if records := fmt.Sprint(response["records"]); strings.Count(records, "body:") != expectedCount || strings.Count(records, "kept") != expectedCount {
			violation = fmt.Errorf("the erasure has left %s, expected only the %d records with \"kept\"", records, expectedCount)
		}
	})
	return violation
}

func TestErasureDuringTheUpgradeScanFollowsResolvedTraces(t *testing.T) {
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
	require.NoError(t, eraseDuringUpgradeScan(t, time.Hour, 10*time.Second, formatStoredLogs(first), formatStoredLogs(second)))
}

func TestLinkTombstoneOutlastsTheUpgradeScan(t *testing.T) {
	// A dropped record leaves no derived link.
	address := formatStoredLogs([]storedLog{newTextLog(fmt.Sprintf("%032x", 1), "Storgata 1")})
	require.NoError(t, eraseDuringUpgradeScan(t, time.Minute, 3*time.Minute, address, formatServiceLogs("noisy", 1, "48213007", 1)))
}

func TestIdentityInATextTraceVetoesAStoredLink(t *testing.T) {
	const traceID = "5b8efff798038103d269b633813fc60c"
	logs := []storedLog{{traceID, "cache miss user_48213007"}, {traceID, "kept Storgata 1"}, newTextLog(traceID, "kept user.id=59990020")}
	require.ExpectFailure(t, "a link from before cluster version 3 can ignore the values whose trace ID was only in text",
		eraseDuringUpgradeScan(t, time.Hour, 10*time.Second, formatStoredLogs(logs)))
}

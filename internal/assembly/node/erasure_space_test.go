package node

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// storeRiderTraces stores traceCount traces, each with a record of rider and a linked one.
func (c *restorableCluster) storeRiderTraces(rider string, traceCount int) {
	c.t.Helper()
	c.batchCount++
	records := make([]string, traceCount)
	for index := range records {
		traceID := fmt.Sprintf("%016x%016x", c.batchCount, 0xabc000+index)
		records[index] = fmt.Sprintf(`{"traceId": %q, "attributes": [{"key": "user.id", "value": {"stringValue": %q}}]}, {"traceId": %q}`, traceID, rider, traceID)
	}
	body := decodeJSON[any](c.t, []byte(`{"resourceLogs": [{"scopeLogs": [{"logRecords": [`+strings.Join(records, ",")+`]}]}]}`))
	require.NoError(c.t, client.Backoff{}.Retry(c.t.Context(), func() error {
		return c.admin.DoJSON(c.t.Context(), http.MethodPost, "/v1/logs", body, new(map[string]any))
	}))
}

// fileBlockedErasure files the erasure of rider, and returns its status after 20 s.
func (c *restorableCluster) fileBlockedErasure(rider string) *client.Erasure {
	c.t.Helper()
	erasure, err := c.fileErasure(rider)
	require.NoError(c.t, err)
	time.Sleep(20 * time.Second)
	erasure, err = c.admin.GetErasure(c.t.Context(), erasure.ID)
	require.NoError(c.t, err)
	return erasure
}

func TestLargeErasureWaitsForACriticalDisk(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		const reserveBytes = 1 << 20
		availableBytes := c.startWithLimitedNode(reserveBytes)
		c.storeRiderTraces("r-2", 3)
		c.storeRiderTraces("r-3", 1000)
		availableBytes.Store(reserveBytes / 64)
		time.Sleep(5 * time.Second)
		c.eraseSubject("user.id", "r-2", "CASE-B")

		erasure := c.fileBlockedErasure("r-3")
		if !slices.ContainsFunc(erasure.Blockers, func(blocker client.Blocker) bool { return blocker.Node == "limited" && blocker.Cause == "disk_full" }) {
			t.Errorf("blockers = %+v, expected disk_full on the node", erasure.Blockers)
		}
		if data := c.getCluster().Health.Data; data.State != client.DataSafe {
			t.Errorf("health.data = %+v, expected no failed write", data)
		}
		c.requireLogCount(1000)

		availableBytes.Store(reserveBytes / 2)
		c.waitForReceipt(erasure.ID)
		c.requireLogCount(0)
	})
}

func TestLargeFilingIsRefusedForACriticalDiskOfAController(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		const reserveBytes = 1 << 20
		availableBytes := c.startWithLimitedNode(reserveBytes, cluster.RoleController)
		requests := make([]client.ErasureRequest, 300)
		for index := range requests {
			requests[index].Subjects = []client.Subject{{Key: "user.id", Value: fmt.Sprint("rider-", index)}}
		}
		fileBatch := func() error {
			time.Sleep(5 * time.Second)
			return c.admin.DoJSON(t.Context(), http.MethodPost, "/api/v1/erasures/batch", map[string]any{"requests": requests}, new(map[string]any))
		}
		availableBytes.Store(reserveBytes / 8)
		if err := fileBatch(); !client.HasStatus(err, http.StatusServiceUnavailable) || !strings.Contains(err.Error(), "limited") {
			t.Errorf("the batch returned %v, expected a 503 that names the controller", err)
		}
		c.eraseSubject("user.id", "r-2", "CASE-B")
		availableBytes.Store(reserveBytes / 2)
		require.NoError(t, fileBatch())
	})
}

func TestSpillsStopTheirDepositsBelowTheReserveOfAController(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		const reserveBytes = 64 << 10
		availableBytes, storageRoles := new(atomic.Int64), []cluster.Role{cluster.RoleStorage}
		availableBytes.Store(1 << 30)
		c.configure = func(options *Options) { options.Config.DiskReserve, options.Config.ExpectedNodes = reserveBytes, 6 }
		c.wrapDisk = func(disk vfs.FS) vfs.FS { return tombstoneSpaceFS{disk, availableBytes} }
		c.startNode("controller", controllerRoles, nil, "controller")
		c.wrapDisk = nil
		for _, name := range restorableHosts {
			c.startNode(name, []cluster.Role{cluster.RoleCollector, cluster.RoleQuery}, nil, "controller")
		}
		first, second := c.startNode("s1", storageRoles, nil, "controller"), c.startNode("s2", storageRoles, nil, "controller")
		// Discovery needs the link rows of this trace from storage.
		c.storeRiderTraces("r-0", 1)
		time.Sleep(2 * time.Minute)
		firstDisk, secondDisk := first.stop(), second.stop()
		c.storeRiderTraces("r-1", 2)
		c.storeRiderTraces("r-2", 200)
		c.storeRiderTraces("r-3", 2)
		availableBytes.Store(reserveBytes - 1)
		time.Sleep(time.Minute)

		isDeferred := func(blocker client.Blocker) bool {
			return blocker.Consumer == "spill" && blocker.Cause == "link_backlog"
		}
		if erasure := c.fileBlockedErasure("r-1"); slices.ContainsFunc(erasure.Blockers, isDeferred) {
			t.Errorf("blockers = %+v, expected a scrub while the deposits are few", erasure.Blockers)
		}
		c.fileBlockedErasure("r-2")
		erasure := c.fileBlockedErasure("r-3")
		if !slices.ContainsFunc(erasure.Blockers, isDeferred) {
			t.Errorf("blockers = %+v, expected a spill with link_backlog", erasure.Blockers)
		}

		c.startNode("s1", storageRoles, firstDisk, "controller")
		c.startNode("s2", storageRoles, secondDisk, "controller")
		c.waitForReceipt(erasure.ID)
		c.requireLogCount(2)
	})
}

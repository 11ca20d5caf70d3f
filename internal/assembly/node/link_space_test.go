package node

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const linkTestReserveBytes = 8 << 10

// tombstoneSpaceFS has availableBytes of free space, which only the files of the tombstone set use.
type tombstoneSpaceFS struct {
	vfs.FS
	availableBytes *atomic.Int64
}

func (f tombstoneSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(f.availableBytes.Load()), TotalBytes: 1 << 30}, nil
}

func (f tombstoneSpaceFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	if err != nil || !strings.Contains(path, "/tombstones/") {
		return file, err
	}
	return tombstoneSpaceFile{file, f.availableBytes}, nil
}

type tombstoneSpaceFile struct {
	vfs.File
	availableBytes *atomic.Int64
}

func (f tombstoneSpaceFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.availableBytes.Load() < int64(len(data)) {
		return 0, syscall.ENOSPC
	}
	f.availableBytes.Add(-int64(len(data)))
	return f.File.WriteAt(data, offset)
}

// startWithLimitedNode starts a cluster with the erased rider r-1, and returns the free space of its query node "limited".
func (c *restorableCluster) startWithLimitedNode(reserveBytes config.ByteCount, addedRoles ...cluster.Role) *atomic.Int64 {
	availableBytes := new(atomic.Int64)
	availableBytes.Store(1 << 30)
	for _, name := range restorableHosts {
		c.startNode(name, cluster.AllRoles, nil, restorableHosts...)
	}
	c.wrapDisk = func(disk vfs.FS) vfs.FS { return tombstoneSpaceFS{disk, availableBytes} }
	c.configure = func(options *Options) { options.Config.DiskReserve = reserveBytes }
	c.startNode("limited", append(addedRoles, cluster.RoleQuery), nil, restorableHosts...)
	c.requireIngest(c.adminToken, "user.id", "r-1", true)
	c.eraseSubject("user.id", "r-1", "CASE-A")
	return availableBytes
}

// sendLateLink makes one attempt to send a record of r-1 in the trace with traceNumber.
func (c *restorableCluster) sendLateLink(traceNumber int) error {
	body := fmt.Sprintf(`{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"traceId": "%032x", "attributes": [{"key": "user.id", "value": {"stringValue": "r-1"}}]}]}]}]}`, 0xabc000+traceNumber)
	return c.admin.DoJSON(c.t.Context(), http.MethodPost, "/v1/logs", decodeJSON[any](c.t, []byte(body)), new(map[string]any))
}

func TestLateLinksLeaveTheDiskReserveToErasures(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		availableBytes := c.startWithLimitedNode(linkTestReserveBytes)
		availableBytes.Store(linkTestReserveBytes)
		traceNumber := 0
		for ; c.sendLateLink(traceNumber) == nil; traceNumber++ {
			if time.Sleep(250 * time.Millisecond); availableBytes.Load() < linkTestReserveBytes/4 {
				t.Fatalf("%d late links have left %d bytes, expected a refusal", traceNumber, availableBytes.Load())
			}
		}
		if err := c.sendLateLink(traceNumber); traceNumber < 10 || !client.HasStatus(err, http.StatusServiceUnavailable) {
			t.Fatalf("late link %d returned %v, expected a 503 after at least 10", traceNumber, err)
		}
		if writes := c.getCluster().Health.Writes; writes.State != client.WritesPartlyRefused || !strings.Contains(writes.Description, "limited") {
			t.Errorf("health.writes = %+v, expected a refusal that names the node", writes)
		}
		c.requireIngest(c.adminToken, "user.id", "r-2", true)
		c.eraseSubject("user.id", "r-2", "CASE-B")
		c.requireLogCount(0)

		availableBytes.Store(1 << 30)
		time.Sleep(5 * time.Second)
		require.NoError(t, c.sendLateLink(traceNumber))
	})
}

func TestDiskThatAnotherWriterFillsRefusesNoLateLinkAndIsNamed(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		c.startWithLimitedNode(linkTestReserveBytes).Store(0)
		erasure, err := c.fileErasure("r-2")
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		require.NoError(t, c.sendLateLink(0))
		erasure, err = c.admin.GetErasure(t.Context(), erasure.ID)
		require.NoError(t, err)
		if !slices.ContainsFunc(erasure.Blockers, func(blocker client.Blocker) bool { return blocker.Node == "limited" && blocker.Cause == "disk_full" }) {
			t.Errorf("blockers = %+v, expected disk_full on the node", erasure.Blockers)
		}
		if data := c.getCluster().Health.Data; !strings.Contains(data.Description, "Node limited cannot write") {
			t.Errorf("health.data = %+v, expected the write error", data)
		}
	})
}

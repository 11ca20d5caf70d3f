package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLinkedRecordsAreDroppedForOneHorizonAfterALateCompletion(t *testing.T) {
	const linkHorizon = time.Minute
	runConfiguredCluster(t, func(o *Options) { o.Config.LinkHorizon = linkHorizon }, func(t *testing.T, c configuredCluster) {
		c.sendTraceRecord(0, "r-1")
		c.sendTraceRecord(0, "")
		c.nodes["c"].stop()
		time.Sleep(10 * time.Second)
		erasure, err := c.fileErasure("r-1")
		require.NoError(t, err)
		time.Sleep(linkHorizon + 20*time.Second)
		c.requireLogCount(0)
		c.restartNodes("c")
		c.waitForReceipt(erasure.ID)

		time.Sleep(linkHorizon / 2)
		if c.sendTraceRecord(0, "") {
			t.Errorf("a record of the erased trace is stored within the link horizon of %s after the completion", linkHorizon)
		}
		require.WaitUntil(t, 2*linkHorizon, 10*time.Second, "the link tombstone has expired", func() bool { return c.sendTraceRecord(0, "") })
	})
}

func TestLinkTombstoneOutlastsTheBackfillOfItsErasure(t *testing.T) {
	const linkHorizon = time.Minute
	var isPaused atomic.Bool
	runConfiguredCluster(t, func(o *Options) { o.Config.LinkHorizon = linkHorizon }, func(t *testing.T, c configuredCluster) {
		c.wrapDisk = func(fs vfs.FS) vfs.FS { return pausedScanFS{FS: fs, isPaused: &isPaused} }
		c.restartNodes(restorableHosts...)
		c.sendTraceAttribute(1, "payer", "r-2")
		c.sendTraceRecord(0, "r-1")
		time.Sleep(20 * time.Second)
		isPaused.Store(true)
		c.addRules("a", subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"payer"}}}})
		erasure, err := c.fileErasure("r-1")
		require.NoError(t, err)
		time.Sleep(2 * linkHorizon)
		if current, err := c.admin.GetErasure(t.Context(), erasure.ID); err != nil || current.State != client.ErasureBlocked {
			t.Fatalf("GetErasure = %+v, %v during the backfill, expected %s", current, err, client.ErasureBlocked)
		}
		isPaused.Store(false)
		c.waitForReceipt(erasure.ID)
		if c.sendTraceRecord(0, "") {
			t.Error("a record of the erased trace is stored just after the completion")
		}
	})
}

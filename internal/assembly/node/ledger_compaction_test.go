package node

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLedgerForgetsTheExpiredLinksOfAnErasedSender(t *testing.T) {
	const linkHorizon, traceCount = 10 * time.Second, 10
	runConfiguredCluster(t, func(o *Options) { o.Config.LinkHorizon = linkHorizon }, func(t *testing.T, c configuredCluster) {
		erasure := c.eraseSubject("user.id", "r-1", "CASE-A")
		receipt := c.waitForReceipt(erasure.ID)
		var uncompactedBackup []byte
		// measureLedger sends the traces from firstTrace on, and returns the size of the backup after the expiry of their links.
		measureLedger := func(firstTrace int) int {
			for trace := firstTrace; trace < firstTrace+traceCount; trace++ {
				c.sendTraceRecord(trace, "r-1")
				time.Sleep(time.Second)
			}
			if uncompactedBackup == nil {
				uncompactedBackup = c.exportLedger()
			}
			require.WaitUntil(t, 10*time.Minute, linkHorizon, "the last link tombstone has expired", func() bool { return c.sendTraceRecord(firstTrace+traceCount-1, "") })
			return len(c.exportLedger())
		}
		// The audit event of an export takes about 60 bytes.
		const maxGrowthBytes = 150
		if first, second := measureLedger(0), measureLedger(traceCount); second-first > maxGrowthBytes {
			t.Errorf("%d expired links add %d bytes to the backup, expected at most %d", traceCount, second-first, maxGrowthBytes)
		}
		c.requireReceipt(erasure.ID, receipt)
		c.requireReplaceable(uncompactedBackup, true)
	})
}

package test

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestDryRunCountsWhatTheErasureRemoves(t *testing.T) {
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0]
	job := []string{"user.id=r-1", "summary"}
	for index := range 8 {
		job = append(job, fmt.Sprint("user.id=other-", index))
	}
	sendTraceLogs(t, entry, "job", job...)
	sendTraceLogs(t, entry, "pooled", "user.id=r-1", "user.id=r-2", "Storgata 1")
	sendTraceLogs(t, entry, "other", "user.id=r-2", "Storgata 2")
	sendTraceLogs(t, entry, "trip", "user.id=r-1", "device.id=d-1", "user.id=anonymous", "session.id=s-1")
	regroupRecords(t, entry)
	sendTraceLogs(t, entry, "trip", "Storgata 1")
	waitForCount(t, entry, client.SignalLogs, "label", "trip", 5)
	sendLabelledTrace(t, entry, "spans", "label", "trip", "", "")
	waitForCount(t, entry, client.SignalTraces, "label", "trip", 2)

	expectCommandOutput(t, entry, "erase user.id=r-1 device.id=d-1 --dry-run", "4 records match", "of the person's traces: 6.")
	erasure := runJSONCommand[*client.Erasure](t, entry, "erase", "user.id=r-1", "device.id=d-1", "--wait")
	if count := erasure.RemovedRecordCount; count != nil && !erasure.RemovedRecordCountIsLowerBound {
		expectExactRemovedCount(t, erasure, 4+6)
	}
}

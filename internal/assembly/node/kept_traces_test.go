package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// eraseAndCountKeptTraces erases rider, an ID with the prefix "r-", and returns the KeptSharedTraceCount of the receipt.
func (c *restorableCluster) eraseAndCountKeptTraces(rider string) uint64 {
	signed, err := c.admin.GetReceipt(c.t.Context(), c.eraseSubject("user.id", rider, "CASE-"+rider[2:]).ID)
	require.NoError(c.t, err)
	return decodeJSON[client.Receipt](c.t, signed.Receipt).KeptSharedTraceCount
}

func TestReceiptCountsASharedTraceWhoseDroppedRidersHaveExpired(t *testing.T) {
	const linkHorizon = time.Minute
	configure := func(o *Options) {
		o.Config.RegroupInterval, o.Config.RegroupDelay, o.Config.Window, o.Config.LinkHorizon = 2*time.Second, time.Second, 10*time.Second, linkHorizon
	}
	runConfiguredCluster(t, configure, func(t *testing.T, c configuredCluster) {
		c.changeRules(c.admin.DropService(t.Context(), client.ServiceDropRequest{Name: "noisy"}))
		resources := []string{formatServiceLogs("jobs", 1, "", 1)}
		for index := range link.MaxValueCount + 2 {
			resources = append(resources, formatServiceLogs("noisy", 1, fmt.Sprint("r-", index), 1))
		}
		c.requireResponse("rejected", "job", resources...)
		if count := c.eraseAndCountKeptTraces("r-0"); count != 1 {
			t.Fatalf("a receipt within the horizon counts %d kept traces, expected 1", count)
		}

		// Link rows expire in rounds, which need records.
		const fillerCount = 4
		for index := range fillerCount {
			time.Sleep(linkHorizon / 2)
			c.requireResponse("{}", fmt.Sprint("filler-", index), formatServiceLogs("jobs", 2+index, "", 1))
		}
		time.Sleep(linkHorizon / 2)
		if count := c.eraseAndCountKeptTraces("r-1"); count != 1 {
			t.Errorf("a receipt after the horizon counts %d kept traces, expected 1", count)
		}
		c.requireLogCount(1 + fillerCount)
	})
}

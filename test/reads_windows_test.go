package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// The report of recover describes a lost window with the same period.
func TestPeriodOfAWindowIncludesItsArrivalsAfterAnOutage(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const outageDuration = 15 * time.Second
	cluster := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"})
	entry := cluster.Nodes[0]
	sendTraceLogs(t, entry, "trip", "user.id=r-1")
	regroupRecords(t, entry)
	regroupedAt := time.Now()
	cluster.KillAll()
	time.Sleep(outageDuration)
	cluster.RestartAll()
	var violation error
	harness.WaitUntil(t, "the window is described", func() error {
		windows := harness.Retry(t, entry.Client.GetCluster).Layout.Windows
		if len(windows) == 0 {
			return fmt.Errorf("the layout has %d windows", len(windows))
		}
		if shift := windows[0].OldestArrival.Sub(regroupedAt); shift > 0 {
			violation = fmt.Errorf("the period starts %v after the round with its record", shift)
		}
		return nil
	})
	require.ExpectIntermittentFailure(t, "an outage of the controllers shifts the reported period of a window", violation)
}

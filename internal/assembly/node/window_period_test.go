package node

import (
	"testing"
	"time"

	"github.com/torvik/tombline/client"
)

// The report of recover describes a lost window with the same period.
func TestPeriodOfAWindowIncludesItsArrivalsAfterAnOutage(t *testing.T) {
	const outageDuration, tolerance = 2 * time.Minute, 5 * time.Second
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		c.configure = func(o *Options) {
			o.Config.RegroupInterval, o.Config.RegroupDelay, o.Config.Window = time.Second, time.Second, 5*time.Second
		}
		controller := c.startNode("x", controllerRoles, nil, "x")
		for _, name := range restorableHosts {
			c.startNode(name, dataRoles, nil, "x")
		}
		time.Sleep(15 * time.Second)
		var periods []client.WindowPeriod
		// storeRecord sends one record, which gets a window of its own after resume has returned.
		storeRecord := func(maxWidth time.Duration, resume func()) {
			t.Helper()
			sentAt := time.Now()
			c.storeRecords(1)
			storedAt := time.Now()
			resume()
			time.Sleep(outageDuration)
			windows := c.getCluster().Layout.Windows
			period := windows[0].WindowPeriod
			if period.OldestArrival.After(storedAt) || period.NewestArrival.Before(sentAt) || period.NewestArrival.Sub(period.OldestArrival) > maxWidth {
				t.Fatalf("the period is %+v, expected at most %v around %v", period, maxWidth, sentAt.UTC())
			}
			periods = append(periods, period)
			for index, window := range windows {
				if expected := periods[len(periods)-1-index]; window.WindowPeriod != expected {
					t.Fatalf("the period %+v has become %+v", expected, window.WindowPeriod)
				}
			}
		}
		storeRecord(tolerance, func() {})
		disk := controller.stop()
		time.Sleep(outageDuration / 2)
		storeRecord(outageDuration+tolerance, func() {
			time.Sleep(outageDuration / 2)
			c.startNode("x", controllerRoles, disk, "x")
		})
		storeRecord(tolerance, func() {})
	})
}

func TestPeriodOfAWindowIncludesTheOldestRecordOfASegment(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		c.configure = func(o *Options) {
			o.Config.Partitions, o.Config.CutInterval, o.Config.RegroupInterval, o.Config.RegroupDelay = 1, 5*time.Second, time.Second, time.Second
		}
		c.startNode("x", controllerRoles, nil, "x")
		for _, name := range restorableHosts {
			c.startNode(name, dataRoles, nil, "x")
		}
		time.Sleep(15 * time.Second)
		c.storeRecords(1)
		storedAt := time.Now()
		for range 30 {
			time.Sleep(200 * time.Millisecond)
			c.storeRecords(1)
		}
		time.Sleep(time.Minute)
		windows := c.getCluster().Layout.Windows
		if oldest := windows[len(windows)-1].OldestArrival; oldest.After(storedAt) || storedAt.Sub(oldest) > 3*time.Second {
			t.Errorf("the oldest arrival is %v, expected at most 3s before %v", oldest, storedAt.UTC())
		}
	})
}

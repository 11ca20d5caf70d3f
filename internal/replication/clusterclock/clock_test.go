package clusterclock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestArrivalOnACutOffNodeLooksNoOlderThanItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, node := New(time.Hour), New(0)
		node.ConfirmUptime(leader.AdvanceUptime(node.GetUptime()), time.Now(), time.Now())
		for range 600 {
			time.Sleep(time.Second)
			leader.AdvanceUptime(0)
		}
		if uptime := leader.GetUptime(); uptime != 70*time.Minute {
			t.Fatalf("the uptime is %v, expected 70 minutes", uptime)
		}
		if age := leader.GetExpiryTime().Sub(node.Now()); age != -arrivalMargin {
			t.Fatalf("a new arrival has the age %v, expected %v", age, -arrivalMargin)
		}
	})
}

func TestJumpOfAMonotonicClockIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, node := New(time.Hour), New(time.Hour)
		time.Sleep(365 * 24 * time.Hour)
		if uptime := leader.AdvanceUptime(node.GetUptime()); uptime != time.Hour+maxStep {
			t.Fatalf("the uptime is %v, expected %v", uptime, time.Hour+maxStep)
		}
	})
}

func TestDelayedHeartbeatMovesNoArrival(t *testing.T) {
	const delay = 3 * time.Second
	for name, test := range map[string]struct {
		storedUptime, outage, requestDelay, responseDelay, applyDelay time.Duration
	}{
		"request":                   {storedUptime: time.Hour, requestDelay: delay},
		"response":                  {storedUptime: time.Hour, responseDelay: delay},
		"apply":                     {storedUptime: time.Hour, applyDelay: delay},
		"request after a restart":   {requestDelay: delay},
		"apply after a restart":     {applyDelay: delay},
		"apply after a long outage": {storedUptime: time.Hour, outage: 24 * time.Hour, applyDelay: delay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				leader, node := New(time.Hour), New(test.storedUptime)
				time.Sleep(test.outage + time.Second)
				sentAt := time.Now()
				time.Sleep(test.requestDelay)
				uptime := leader.AdvanceUptime(0)
				time.Sleep(test.responseDelay)
				receivedAt := time.Now()
				time.Sleep(test.applyDelay)
				node.ConfirmUptime(uptime, sentAt, receivedAt)
				expected := leader.AdvanceUptime(0)
				if age := leader.GetExpiryTime().Sub(node.Now()); age != -arrivalMargin {
					t.Errorf("a new arrival has the age %v, expected %v", age, -arrivalMargin)
				}
				if actual := node.GetUptime(); actual != uptime {
					t.Errorf("the uptime of expiry is %v, expected the confirmed %v", actual, uptime)
				}
				if actual := node.AdvanceUptime(0); actual > expected {
					t.Errorf("the node continues as the leader at %v, expected at most %v", actual, expected)
				}
			})
		})
	}
}

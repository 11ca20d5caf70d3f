package clusterclock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestArrivalOnACutOffNodeLooksNoOlderThanItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, node := New(time.Hour), New(0)
		node.ConfirmUptime(leader.AdvanceUptime(node.GetUptime()))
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

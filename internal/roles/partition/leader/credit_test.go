package leader

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

func TestCreditReturnsAtTheProposalOrAfterItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const windowGrantCount = creditWindowBytesPerCore / protocol.MaxGrantBytes
		window, grants := newCreditWindow(1), make(chan uint64, 3*windowGrantCount)
		reserve := func(callerHash uint32, count, expectedGrantCount int) {
			t.Helper()
			for range count {
				go func() {
					request := &protocol.ReserveRequest{CallerHash: callerHash, CreditBytes: protocol.MaxGrantBytes, CostBytes: protocol.MaxGrantBytes}
					if grantID, err := window.reserveCredit(t.Context(), request); err == nil {
						grants <- grantID
					}
				}()
			}
			if synctest.Wait(); len(grants) != expectedGrantCount {
				t.Fatalf("%d grants are unused, expected %d", len(grants), expectedGrantCount)
			}
		}
		reserve(1, 2*windowGrantCount, windowGrantCount)
		half := protocol.Credit{GrantID: <-grants, Bytes: protocol.MaxGrantBytes / 2}
		// The third batch exceeds its grant.
		for _, expectedGrantCount := range []int{windowGrantCount - 1, windowGrantCount, windowGrantCount} {
			window.releaseCredit(1, window.takeCredit(half))
			reserve(1, 0, expectedGrantCount)
		}
		if !window.finishArrival(0, 0) {
			t.Error("the partition is not congested after a reservation has waited")
		}
		reserve(2, 1, windowGrantCount+1)

		time.Sleep(3 * grantTimeout)
		if reserve(1, 0, 2*windowGrantCount); window.shares.GetUsed() != 0 || len(window.unusedBytes) != 0 {
			t.Errorf("%d bytes of %d grants are in use, expected none", window.shares.GetUsed(), len(window.unusedBytes))
		}
		if window.finishArrival(0, 0) || !window.finishArrival(0, 2*congestionDelay) {
			t.Error("the congestion does not follow the wait of a batch")
		}
		wasStanding := window.hasStandingQueue()
		if time.Sleep(standingDuration + time.Millisecond); wasStanding || !window.hasStandingQueue() {
			t.Error("the queue is not standing exactly when no recent batch has had a short wait")
		}
	})
}

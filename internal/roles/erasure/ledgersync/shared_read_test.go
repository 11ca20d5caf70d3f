package ledgersync

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
)

func TestSharedReadCoversEveryEntryBeforeItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount = 500
		var ledgerHead, roundTripCount, failureCount atomic.Uint64
		shared, random := newSharedRead(), rand.New(rand.NewPCG(1, 2))
		fetchHead := func() (logpos.Sequence, error) {
			head := ledgerHead.Load()
			if time.Sleep(10 * time.Millisecond); roundTripCount.Add(1)%5 == 0 {
				return 0, errors.New("connection reset")
			}
			return logpos.Sequence(head), nil
		}
		var callers sync.WaitGroup
		for range callerCount {
			time.Sleep(time.Duration(random.IntN(2000)) * time.Microsecond)
			callers.Go(func() {
				expected := ledgerHead.Add(1)
				if head, err := shared.readHead(t.Context(), fetchHead); err != nil {
					failureCount.Add(1)
				} else if head < logpos.Sequence(expected) {
					t.Errorf("the head is %d, expected at least %d", head, expected)
				}
			})
		}
		callers.Wait()
		if count := roundTripCount.Load(); count > callerCount/5 || failureCount.Load() != count/5 {
			t.Errorf("%d callers made %d round trips, and %d failed; expected at most %d, and one caller for each failed one", callerCount, count, failureCount.Load(), callerCount/5)
		}
	})
}

func TestRouteIsSharedOnlyWhileItHasCallers(t *testing.T) {
	var reads sharedReads
	route := peerRoute{peer: 1, origin: 2}
	first := reads.acquireRead(route)
	reads.acquireRead(route)
	if reads.releaseRead(route); reads.acquireRead(route) != first {
		t.Error("a caller has a read of its own, expected that of the caller in progress")
	}
	reads.releaseRead(route)
	if reads.releaseRead(route); len(reads.byRoute) != 0 {
		t.Errorf("%d routes remain without a caller, expected none", len(reads.byRoute))
	}
}

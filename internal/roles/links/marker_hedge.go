package links

import (
	"context"
	"sync"
	"time"
)

const (
	// A call of a delegate is hedged after hedgeDelayFactor times the mean call time, and at least minHedgeDelay.
	hedgeDelayFactor = 2
	minHedgeDelay    = 10 * time.Millisecond
	// The mean starts at initialCallTime, and a sample has a weight of 1/meanSampleCount.
	initialCallTime = 40 * time.Millisecond
	meanSampleCount = 8
	// After a burst of maxHedgeBurstCount hedges, which covers its calls in flight, a level makes one for callsPerHedge calls.
	maxHedgeBurstCount = 8
	callsPerHedge      = 10
)

// hedger has the delay and the credit of the hedges of one level.
type hedger struct {
	mutex        sync.Mutex
	meanCallTime time.Duration
	// owedCallCount is the number of calls that restore the full credit.
	owedCallCount int
}

func (h *hedger) getDelay() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return max(hedgeDelayFactor*h.meanCallTime, minHedgeDelay)
}

func (h *hedger) recordCallTime(callTime time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.meanCallTime += (callTime - h.meanCallTime) / meanSampleCount
}

// addCredit follows each call that is no hedge.
func (h *hedger) addCredit() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.owedCallCount = max(h.owedCallCount-1, 0)
}

// takeCredit reports whether a hedge may start.
func (h *hedger) takeCredit() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.owedCallCount+callsPerHedge > maxHedgeBurstCount*callsPerHedge {
		return false
	}
	h.owedCallCount += callsPerHedge
	return true
}

// callWithHedge returns the result of call, unless hedge, which starts after delay, returns a response first.
// Either cancels the other, and both have returned when callWithHedge does.
func callWithHedge(ctx context.Context, delay time.Duration, call func(context.Context) (*markersResponse, error), hedge func(context.Context) *markersResponse) (_ *markersResponse, isHedgeResponse bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	hedgeResponses := make(chan *markersResponse, 1)
	timer := time.AfterFunc(delay, func() {
		response := hedge(ctx)
		if hedgeResponses <- response; response != nil {
			cancel()
		}
	})
	response, err := call(ctx)
	isHedged := !timer.Stop()
	if cancel(); isHedged {
		if hedgeResponse := <-hedgeResponses; hedgeResponse != nil && err != nil {
			return hedgeResponse, true, nil
		}
	}
	return response, false, err
}

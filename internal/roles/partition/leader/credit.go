package leader

import (
	"context"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/fairshare"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

const (
	// The credit window covers the time from a grant until the proposal, about 100 ms of work.
	creditWindowBytesPerCore = 2 << 20
	maxCreditWindowBytes     = 8 << 20
	// grantTimeout returns the credit of a forwarder that has failed or has lost its batches.
	grantTimeout = time.Second
	// A partition is congested for congestionDuration after a reservation has had to wait, or after a batch has
	// waited for its proposal for congestionDelay, plus one second for each decodedBytesPerSecond.
	congestionDelay       = 100 * time.Millisecond
	decodedBytesPerSecond = 10 << 20
	congestionDuration    = 500 * time.Millisecond
	// The queue of a congested partition is standing if every batch of the last standingDuration has waited for standingDelay.
	standingDelay    = 25 * time.Millisecond
	standingDuration = 300 * time.Millisecond
)

// creditWindow bounds the batches of one partition from their grant until their proposal, and shares them among the callers.
type creditWindow struct {
	shares *fairshare.Semaphore[uint32]

	mutex       sync.Mutex
	lastGrantID uint64
	// unusedBytes has the credit of each grant whose batches have not all arrived.
	unusedBytes              map[uint64]int64
	congestedAt, shortWaitAt time.Time
}

func newCreditWindow(coreCount int) *creditWindow {
	limitBytes := min(int64(coreCount)*creditWindowBytesPerCore, maxCreditWindowBytes)
	return &creditWindow{
		shares: fairshare.NewSemaphore[uint32](limitBytes, limitBytes/2),
		// A grant of an earlier term must not match.
		lastGrantID: platform.RandomUint64() >> 16, unusedBytes: map[uint64]int64{},
	}
}

func (w *creditWindow) reserveCredit(ctx context.Context, request *protocol.ReserveRequest) (grantID uint64, err error) {
	if !w.shares.TryAcquire(request.CallerHash, request.CreditBytes, request.CostBytes) {
		if err := w.shares.Acquire(ctx, request.CallerHash, request.CreditBytes, request.CostBytes); err != nil {
			return 0, err
		}
		w.markCongested()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastGrantID++
	grantID, w.unusedBytes[w.lastGrantID] = w.lastGrantID, request.CreditBytes
	time.AfterFunc(grantTimeout, func() {
		w.releaseCredit(request.CallerHash, w.takeCredit(protocol.Credit{GrantID: grantID, Bytes: request.CreditBytes}))
	})
	return grantID, nil
}

// takeCredit returns the bytes of credit that its grant still has. The caller must pass them to releaseCredit.
func (w *creditWindow) takeCredit(credit protocol.Credit) (takenBytes int64) {
	if credit.GrantID == 0 {
		return 0
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	takenBytes = min(credit.Bytes, w.unusedBytes[credit.GrantID])
	if w.unusedBytes[credit.GrantID] -= takenBytes; w.unusedBytes[credit.GrantID] == 0 {
		delete(w.unusedBytes, credit.GrantID)
	}
	return takenBytes
}

func (w *creditWindow) releaseCredit(callerHash uint32, takenBytes int64) {
	if takenBytes > 0 {
		w.shares.Release(callerHash, takenBytes)
	}
}

// finishArrival follows the proposal or the refusal of batches with bodyBytes, waitTime after their arrival.
// It reports whether the partition is congested.
func (w *creditWindow) finishArrival(bodyBytes int, waitTime time.Duration) (isCongested bool) {
	now := time.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if waitTime > congestionDelay+time.Duration(bodyBytes)*time.Second/decodedBytesPerSecond {
		w.congestedAt = now
	} else if waitTime < standingDelay {
		w.shortWaitAt = now
	}
	return now.Sub(w.congestedAt) < congestionDuration
}

func (w *creditWindow) hasStandingQueue() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Since(w.congestedAt) < congestionDuration && time.Since(w.shortWaitAt) > standingDuration
}

func (w *creditWindow) isCongested() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Since(w.congestedAt) < congestionDuration
}

func (w *creditWindow) markCongested() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.congestedAt = time.Now()
}

func (l *Leader) handleReserve(ctx context.Context, request *protocol.ReserveRequest) (*protocol.ReserveResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	grantID, err := l.credits.reserveCredit(ctx, request)
	if l.ctx.Err() != nil {
		return nil, l.log.NewNotLeaderError()
	}
	return &protocol.ReserveResponse{GrantID: grantID}, err
}

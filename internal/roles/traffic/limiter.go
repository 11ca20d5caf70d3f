package traffic

import (
	"context"
	"fmt"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// A node leases, beyond what it needs now, the records that it has admitted in one usageInterval.
	usageInterval = 500 * time.Millisecond
	// A balance that is unused for balanceLifetime expires, so that a sender cannot save it up on many nodes. One
	// request of it stays: a node with rare requests uses a delayed lease only at the next one.
	balanceLifetime = 10 * time.Second
	// typicalRecordBytes converts the first request of a token on a node into records. Later ones use the measured ratio.
	typicalRecordBytes = 150
	// An estimate is at most the records of maxEstimateDuration, or those of the previous request if that had more.
	maxEstimateDuration = time.Second
)

// LimitError is the retryable refusal of a request whose token exceeds its limit.
type LimitError struct {
	RecordsPerSecond uint64
	// Delay is the time after which the limit can admit a request again.
	Delay time.Duration
}

func (e *LimitError) Error() string {
	return fmt.Sprintf("an operator has limited this token to %d records a second, and it sends more", e.RecordsPerSecond)
}

// Unwrap returns e as a status.Unavailable.
func (e *LimitError) Unwrap() error {
	return &status.Error{Code: status.Unavailable, Message: e.Error()}
}

// Limiter enforces, on the node that receives the requests, each settings.TokenLimit of the cluster map.
// A request is admitted for an estimate of its records, because only its partition leader may parse it. Its end corrects that.
type Limiter struct {
	view      cluster.View
	transport *transport.Transport
	owner     bucketOwner
	// failedAt maps a cluster.NodeID to the time.Time of its last failed call for a lease.
	failedAt sync.Map

	mutex    sync.Mutex
	accounts map[bucketKey]*account
}

// account is the leased records of one token on one node.
type account struct {
	key bucketKey

	mutex sync.Mutex
	// balance is negative if requests had more records than estimated. The next lease pays for those.
	balance float64
	// No request is admitted before refusedUntil. A refused sender should return at retryAt.
	refusedUntil, retryAt time.Time
	// leaseEnded is closed when the call for a lease that is in flight ends. It is nil without one.
	leaseEnded chan struct{}
	// waitingRecordCount is the estimate of the requests that wait for that call.
	waitingRecordCount float64
	// usage is the records admitted since usageStart, and in the usageInterval before.
	usage      [2]float64
	usageStart time.Time
	// recentRecordCount and recentBytes are decaying sums over the finished requests.
	recentRecordCount, recentBytes float64
	// lastRecordCount is that of the request that has finished last.
	lastRecordCount float64
}

// NewLimiter returns the Limiter of a node, which also serves the buckets that hash to that node.
func NewLimiter(view cluster.View, t *transport.Transport) *Limiter {
	l := &Limiter{view: view, transport: t, owner: bucketOwner{fullAt: map[bucketKey]time.Time{}}, accounts: map[bucketKey]*account{}}
	leaseMethod.Handle(t, func(_ context.Context, _ cluster.NodeID, request *leaseRequest) (*leaseResponse, error) {
		return l.owner.grantLease(request), nil
	})
	return l
}

// Charge is what Limiter.Admit has taken for one request. The zero Charge is that of a token without a limit.
type Charge struct {
	limiter                *Limiter
	account                *account
	recordCount, bodyBytes float64
}

// Admit charges token for a request whose body is estimated to decompress to bodyBytes, or fails with a *LimitError.
// It can wait for calls of up to maxOwnerCallCount times leaseTimeout.
func (l *Limiter) Admit(token settings.NameDigest, bodyBytes int) (Charge, error) {
	a := l.findAccount(token)
	if a == nil {
		return Charge{}, nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	charge := Charge{limiter: l, account: a, bodyBytes: float64(max(bodyBytes, 1))}
	maxRecordCount := max(float64(a.key.recordsPerSecond)*maxEstimateDuration.Seconds(), a.lastRecordCount)
	charge.recordCount = max(min(charge.bodyBytes*a.recentRecordCount/a.recentBytes, maxRecordCount), 1)
	a.waitingRecordCount += charge.recordCount
	defer func() { a.waitingRecordCount -= charge.recordCount }()
	for {
		now := time.Now()
		if now.Before(a.refusedUntil) {
			return Charge{}, &LimitError{RecordsPerSecond: a.key.recordsPerSecond, Delay: a.retryAt.Sub(now)}
		}
		if a.rotateUsage(now, charge.recordCount); a.balance >= charge.recordCount {
			a.balance, a.usage[0] = a.balance-charge.recordCount, a.usage[0]+charge.recordCount
			return charge, nil
		}
		if leaseEnded := a.leaseEnded; leaseEnded != nil {
			a.mutex.Unlock()
			<-leaseEnded
			a.mutex.Lock()
		} else {
			l.renewLease(a, charge.recordCount)
		}
	}
}

// findAccount returns nil if token has no limit.
func (l *Limiter) findAccount(token settings.NameDigest) *account {
	rules := &l.view.Map().IngestRules
	index := rules.FindTokenLimit(token)
	if index < 0 {
		return nil
	}
	key := bucketKey{token, rules.TokenLimits[index].RecordsPerSecond}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.accounts[key] == nil {
		maps.DeleteFunc(l.accounts, func(other bucketKey, _ *account) bool {
			return other.token == token || rules.FindTokenLimit(other.token) < 0
		})
		l.accounts[key] = &account{key: key, recentRecordCount: 1, recentBytes: typicalRecordBytes}
	}
	return l.accounts[key]
}

func (a *account) rotateUsage(now time.Time, keptRecordCount float64) {
	switch elapsed := now.Sub(a.usageStart); {
	case elapsed > balanceLifetime:
		a.usage, a.usageStart, a.balance = [2]float64{}, now, min(a.balance, keptRecordCount)
	case elapsed > 2*usageInterval:
		a.usage, a.usageStart = [2]float64{}, now
	case elapsed > usageInterval:
		a.usage, a.usageStart = [2]float64{0, a.usage[0]}, now
	}
}

// renewLease raises the balance of a to at least neededCount, or sets a.refusedUntil. It unlocks a.mutex during the call.
func (l *Limiter) renewLease(a *account, neededCount float64) {
	extraCount := max(a.waitingRecordCount-neededCount, a.usage[0], a.usage[1])
	request := &leaseRequest{Token: a.key.token, RecordsPerSecond: a.key.recordsPerSecond}
	// The 1 covers rounding errors.
	request.RecordCount = neededCount - a.balance + 1 + min(extraCount, float64(request.RecordsPerSecond)*usageInterval.Seconds())
	a.leaseEnded = make(chan struct{})
	a.mutex.Unlock()
	response := l.requestLease(request)
	a.mutex.Lock()
	close(a.leaseEnded)
	if a.leaseEnded = nil; response.isGranted() {
		a.balance += request.RecordCount
	}
	now := time.Now()
	a.refusedUntil, a.retryAt = now.Add(min(response.Delay, maxLeaseDelay)), now.Add(response.Delay)
}

// Correct replaces the estimate of c with the recordCount that its request has had.
func (c Charge) Correct(recordCount int) {
	const decay = 0.9
	if a := c.account; a != nil {
		a.mutex.Lock()
		a.recentRecordCount, a.recentBytes = decay*a.recentRecordCount+float64(recordCount), decay*a.recentBytes+c.bodyBytes
		a.lastRecordCount = float64(recordCount)
		a.mutex.Unlock()
		c.replaceEstimate(float64(max(recordCount, 1)))
	}
}

// Refund returns c, whose request has stored no record.
func (c Charge) Refund() {
	if c.account != nil {
		c.replaceEstimate(0)
	}
}

// replaceEstimate charges recordCount instead of the estimate. An error above the records of one usageInterval
// goes to the bucket, so that it affects all nodes alike. It can wait as long as Limiter.Admit.
func (c Charge) replaceEstimate(recordCount float64) {
	a, errorCount := c.account, recordCount-c.recordCount
	// Leased records pay first, or they would admit further requests at too low an estimate.
	a.mutex.Lock()
	localCount := max(min(errorCount, a.balance), 0)
	if math.Abs(errorCount-localCount) <= float64(a.key.recordsPerSecond)*usageInterval.Seconds() || !correctionGate.IsOpen(c.limiter.transport.ClusterVersion()) {
		localCount = errorCount
	}
	a.balance -= localCount
	a.mutex.Unlock()
	if localCount != errorCount {
		c.limiter.requestLease(&leaseRequest{Token: a.key.token, RecordsPerSecond: a.key.recordsPerSecond, RecordCount: errorCount - localCount, IsCorrection: true})
	}
}

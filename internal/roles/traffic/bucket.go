package traffic

import (
	"context"
	"encoding/binary"
	"maps"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/replication/transport"
)

// Each limited token has one token bucket in the cluster, in the memory of the node that its digest hashes
// to. The nodes that receive its requests lease records from there; journal/decisions/ingest-rules.md has the alternatives.
const (
	// burstDuration is the size of a bucket. A sender that waits for a Retry-After of 2 s loses none of its rate.
	burstDuration = 2 * time.Second
	// A lease can start up to maxLeaseDelay later, so that the nodes take turns instead of polling.
	maxLeaseDelay = 2 * time.Second
	leaseTimeout  = time.Second
	// A node that has failed a call for a lease is skipped for ownerSkipDuration.
	ownerSkipDuration  = 10 * time.Second
	maxOwnerCallCount  = 2
	minBucketSweepSize = 64
)

type leaseRequest struct {
	Token settings.NameDigest `json:"token"`
	// RecordsPerSecond is the limit as the caller knows it.
	RecordsPerSecond uint64  `json:"records_per_second"`
	RecordCount      float64 `json:"record_count"`
	// IsCorrection marks the error of an estimate, which is negative for an excess. The bucket takes it even in debt.
	IsCorrection bool `json:"is_correction,omitzero" gate:"corrections of token buckets"`
}

var correctionGate = version.NewGate("corrections of token buckets", 3)

// leaseResponse grants the records after Delay, unless that exceeds maxLeaseDelay.
type leaseResponse struct {
	Delay time.Duration `json:"delay"`
}

func (r *leaseResponse) isGranted() bool { return r.Delay <= maxLeaseDelay }

var leaseMethod = transport.NewMethod[leaseRequest, leaseResponse]("traffic.lease")

// bucketKey includes the limit, so that a new limit starts without the debt of the old one.
type bucketKey struct {
	token            settings.NameDigest
	recordsPerSecond uint64
}

// bucketOwner holds the buckets of one node.
type bucketOwner struct {
	mutex sync.Mutex
	// fullAt is when each bucket will have refilled. A bucket that is absent is full.
	fullAt map[bucketKey]time.Time
}

// grantLease takes the records of request unless the bucket stays in debt for too long. A lease of any size fits a bucket that is not in debt.
func (o *bucketOwner) grantLease(request *leaseRequest) *leaseResponse {
	key, now := bucketKey{request.Token, request.RecordsPerSecond}, time.Now()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if _, found := o.fullAt[key]; !found && len(o.fullAt) >= minBucketSweepSize {
		maps.DeleteFunc(o.fullAt, func(_ bucketKey, fullAt time.Time) bool { return fullAt.Before(now) })
	}
	refillTime := max(o.fullAt[key].Sub(now), 0)
	response := &leaseResponse{Delay: max(refillTime-burstDuration, 0)}
	if response.isGranted() || request.IsCorrection {
		o.fullAt[key] = now.Add(refillTime + time.Duration(request.RecordCount/float64(request.RecordsPerSecond)*float64(time.Second)))
	}
	return response
}

// requestLease calls the owner of the bucket. If that and the next candidate fail, the local node enforces the limit alone.
func (l *Limiter) requestLease(request *leaseRequest) *leaseResponse {
	for range maxOwnerCallCount {
		owner := l.selectOwner(request.Token)
		ctx, cancel := context.WithTimeout(transport.WithFailover(context.Background()), leaseTimeout)
		response, err := leaseMethod.Call(ctx, l.transport, transport.To(owner), request)
		if cancel(); err == nil {
			return response
		}
		l.failedAt.Store(owner, time.Now())
	}
	return l.owner.grantLease(request)
}

// selectOwner returns the node of the bucket of token by rendezvous hashing, so that other nodes come and go without moving it.
func (l *Limiter) selectOwner(token settings.NameDigest) cluster.NodeID {
	owner, maxScore := l.view.LocalID(), uint64(0)
	for _, node := range cluster.ListUpNodes(l.view) {
		if score := xxh3.HashSeed(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), uint64(node)), uint64(token)); score > maxScore {
			if failedAt, found := l.failedAt.Load(node); !found || time.Since(failedAt.(time.Time)) > ownerSkipDuration {
				owner, maxScore = node, score
			}
		}
	}
	return owner
}

// Package health keeps a client's requests away from nodes that do not respond. A destroyed
// machine or a paused process sends no reset, so each request to it would cost a whole timeout.
package health

import (
	"context"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

const (
	// probeInterval is the least time from the end of one probe of an address to the next.
	probeInterval = time.Second
	// probeTimeout allows for a TLS handshake on a slow link.
	probeTimeout = 5 * time.Second
)

// Tracker records the addresses that have failed. It is safe for concurrent use.
type Tracker struct {
	gracePeriod time.Duration
	probe       func(ctx context.Context, address string) bool
	ctx         context.Context
	cancel      context.CancelFunc
	probes      sync.WaitGroup

	mutex    sync.Mutex
	failures map[string]*failure
}

type failure struct {
	start, nextProbe time.Time
	isProbing        bool
}

// NewTracker returns a Tracker. An address is unavailable from gracePeriod after
// its first failure until it responds to a request or probe returns true for it.
func NewTracker(gracePeriod time.Duration, probe func(ctx context.Context, address string) bool) *Tracker {
	t := &Tracker{gracePeriod: gracePeriod, probe: probe, failures: map[string]*failure{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Close ends the probes. No other call may be in progress.
func (t *Tracker) Close() {
	t.cancel()
	t.probes.Wait()
}

// ReportResult records whether address has responded to a request.
func (t *Tracker) ReportResult(address string, hasResponded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if hasResponded {
		delete(t.failures, address)
	} else if t.failures[address] == nil {
		t.failures[address] = &failure{start: time.Now()}
	}
}

// IsAvailable reports whether address should get a request. For one that has
// failed it starts a probe in the background, so an idle client sends none.
func (t *Tracker) IsAvailable(address string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	failed := t.failures[address]
	if failed == nil {
		return true
	}
	if !failed.isProbing && !time.Now().Before(failed.nextProbe) {
		failed.isProbing = true
		t.probes.Go(func() { t.runProbe(address, failed) })
	}
	return time.Since(failed.start) < t.gracePeriod
}

func (t *Tracker) runProbe(address string, failed *failure) {
	ctx, cancel := context.WithTimeout(t.ctx, probeTimeout)
	defer cancel()
	if t.probe(ctx, address) {
		t.ReportResult(address, true)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	failed.isProbing, failed.nextProbe = false, time.Now().Add(probeInterval)
}

// ProbeHTTP reports whether the server at baseURL responds, with any status.
func ProbeHTTP(ctx context.Context, httpClient *http.Client, baseURL string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return true
}

// ProbeGRPC reports whether the server of connection responds. It need not have a health service.
func ProbeGRPC(ctx context.Context, connection *grpc.ClientConn) bool {
	code := status.Code(connection.Invoke(ctx, "/grpc.health.v1.Health/Check", &emptypb.Empty{}, &emptypb.Empty{}))
	return code != codes.Unavailable && code != codes.DeadlineExceeded && code != codes.Canceled
}

package client

import (
	"context"
	"net/http"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

const (
	// endpointCooldown is the time for which a node that did not answer is avoided.
	endpointCooldown = 2 * time.Second
	// The routing table is read again after routingMaxAge, or after routingMinAge
	// once an attempt has failed. An idle Sender reads nothing.
	routingMaxAge  = 5 * time.Second
	routingMinAge  = 250 * time.Millisecond
	routingTimeout = 2 * time.Second
)

// Routing is the answer of GET /api/v1/routing.
type Routing struct {
	Version uint64 `json:"version"`
	// Ranges is sorted by slot.
	Ranges []RoutingRange `json:"ranges"`
}

// RoutingRange names the partition and its leader for the slots from FirstSlot
// to LastSlot, both inclusive. The addresses are empty if no leader is known.
type RoutingRange struct {
	FirstSlot   uint16 `json:"first_slot"`
	LastSlot    uint16 `json:"last_slot"`
	Partition   uint32 `json:"partition"`
	HTTPURL     string `json:"http_url"`
	GRPCAddress string `json:"grpc_address"`
}

// GetRouting returns the current partition leaders.
func (c *Client) GetRouting(ctx context.Context) (*Routing, error) {
	return requestJSON[Routing](ctx, c, http.MethodGet, "/api/v1/routing", nil)
}

// FindRange returns the range that holds the slot of ingestID, or nil.
func (r *Routing) FindRange(ingestID string) *RoutingRange {
	slot := uint16(cluster.HashIngestID(ingestID))
	index := sort.Search(len(r.Ranges), func(index int) bool { return r.Ranges[index].LastSlot >= slot })
	if index == len(r.Ranges) || r.Ranges[index].FirstSlot > slot {
		return nil
	}
	return &r.Ranges[index]
}

// endpoint is one base URL or gRPC address.
type endpoint struct {
	address string
	// avoidUntil is zero while the endpoint is healthy. router.mutex guards it.
	avoidUntil time.Time
}

// partitionState is what a Sender has learned about one partition.
type partitionState struct {
	gate    gate
	latency latencyEstimator
}

// router chooses the endpoint of each attempt. Routing is only an optimization:
// any node accepts any batch, so a stale or missing table costs one hop.
type router struct {
	config     SenderConfig
	client     *Client
	baseURLs   []string
	configured []*endpoint
	ctx        context.Context
	cancel     context.CancelFunc
	refreshes  sync.WaitGroup

	mutex        sync.Mutex
	endpoints    map[string]*endpoint
	partitions   map[uint32]*partitionState
	nextIndex    int
	nextURLIndex int
	routing      Routing
	lastRefresh  time.Time
	isRefreshing bool
}

func newRouter(config SenderConfig, client *Client) (*router, error) {
	r := &router{config: config, client: client, endpoints: map[string]*endpoint{}, partitions: map[uint32]*partitionState{}}
	for _, rawURL := range config.URLs {
		baseURL, err := normalizeURL(rawURL)
		if err != nil {
			return nil, err
		}
		r.baseURLs = append(r.baseURLs, baseURL)
	}
	addresses := config.GRPCAddresses
	if len(addresses) == 0 {
		addresses = r.baseURLs
	}
	for _, address := range addresses {
		r.configured = append(r.configured, r.getEndpoint(address))
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	return r, nil
}

func (r *router) close() {
	r.cancel()
	r.refreshes.Wait()
}

func (r *router) getEndpoint(address string) *endpoint {
	if r.endpoints[address] == nil {
		r.endpoints[address] = &endpoint{address: address}
	}
	return r.endpoints[address]
}

// findPartition returns the state of the partition of ingestID, or nil without a routing table.
func (r *router) findPartition(ingestID string) *partitionState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	route := r.routing.FindRange(ingestID)
	if route == nil {
		return nil
	}
	if r.partitions[route.Partition] == nil {
		r.partitions[route.Partition] = new(partitionState)
	}
	return r.partitions[route.Partition]
}

// pickEndpoint returns the leader for ingestID, or else the next configured
// endpoint. It avoids failed, which is that of the previous attempt or nil.
func (r *router) pickEndpoint(ingestID string, failed *endpoint) *endpoint {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if r.config.DirectRouting {
		if age := now.Sub(r.lastRefresh); age > routingMaxAge || (failed != nil && age > routingMinAge) {
			r.startRefreshLocked()
		}
		if leader := r.findLeader(ingestID); leader != nil && leader != failed && r.admit(leader, now) {
			return leader
		}
	}
	for range r.configured {
		if candidate := r.rotate(); candidate != failed && r.admit(candidate, now) {
			return candidate
		}
	}
	if failed != nil && failed.avoidUntil.IsZero() {
		return failed // It is busy, but no other is known to answer.
	}
	return r.rotate()
}

func (r *router) rotate() *endpoint {
	r.nextIndex++
	return r.configured[(r.nextIndex-1)%len(r.configured)]
}

func (r *router) findLeader(ingestID string) *endpoint {
	route := r.routing.FindRange(ingestID)
	switch {
	case route == nil:
		return nil
	case len(r.config.GRPCAddresses) > 0:
		if route.GRPCAddress != "" {
			return r.getEndpoint(route.GRPCAddress)
		}
	case route.HTTPURL != "" && (!r.client.usesTLS() || strings.HasPrefix(route.HTTPURL, "https://")):
		// A token that was configured for https is never sent without TLS.
		return r.getEndpoint(route.HTTPURL)
	}
	return nil
}

// admit reports whether candidate may take an attempt. After its cooldown a
// failed endpoint takes one at a time, so a paused node delays few batches.
func (r *router) admit(candidate *endpoint, now time.Time) bool {
	if candidate.avoidUntil.IsZero() {
		return true
	}
	if now.Before(candidate.avoidUntil) {
		return false
	}
	candidate.avoidUntil = now.Add(r.config.AttemptTimeout)
	return true
}

func (r *router) reportResult(target *endpoint, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	target.avoidUntil = time.Time{}
	// A node that sends Retry-After is alive, and may be overloaded for one partition only.
	if IsTransient(err) && getRetryAfter(err) == 0 || isCertificateError(err) {
		target.avoidUntil = time.Now().Add(endpointCooldown)
	}
}

// hasOtherEndpoint reports whether a configured endpoint is not among excluded.
func (r *router) hasOtherEndpoint(excluded []*endpoint) bool {
	return slices.ContainsFunc(r.configured, func(candidate *endpoint) bool { return !slices.Contains(excluded, candidate) })
}

// startRefreshLocked requires r.mutex.
func (r *router) startRefreshLocked() {
	if r.isRefreshing {
		return
	}
	r.isRefreshing = true
	r.refreshes.Go(func() {
		_ = r.refresh(r.ctx) // On error the previous table stays in use.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isRefreshing = false
	})
}

// refresh asks the configured URLs in turn, at most once each.
func (r *router) refresh(ctx context.Context) (err error) {
	for range r.baseURLs {
		r.mutex.Lock()
		baseURL := r.baseURLs[r.nextURLIndex%len(r.baseURLs)]
		r.nextURLIndex++
		r.mutex.Unlock()
		attemptContext, cancel := context.WithTimeout(ctx, routingTimeout)
		var routing *Routing
		routing, err = r.client.withBaseURL(baseURL).GetRouting(attemptContext)
		cancel()
		r.mutex.Lock()
		r.lastRefresh = time.Now()
		if err == nil {
			r.routing = *routing
		}
		r.mutex.Unlock()
		if err == nil {
			break
		}
	}
	return err
}

// Package reader is the reader consumer: it tracks every HTTP response that
// holds records, so that no erasure completes while a matching byte can still
// leave this node (I9).
//
// Invariants:
//   - A response is alive from before its ledger read until the peer has
//     acknowledged its last byte, or its connection is reset.
//   - Watermark never exceeds the stamp of a live response, nor that of the
//     tombstone view with which the next one begins. It never decreases.
//   - A socket that has carried a response has SO_LINGER 0 until it is drained,
//     so the kernel sends nothing more after this process dies.
package reader

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// beginTimeout bounds the ledger read and the wait for tombstones. It covers an
// election of the control group.
const beginTimeout = 5 * time.Second

// Registry holds the live responses of one node.
type Registry struct {
	phases     *phasetrace.Recorder
	tombstones *tombstone.Set
	readHead   func(context.Context) (logpos.Sequence, error)
	resetCount prometheus.Counter

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	changed    platform.Notifier

	mutex sync.Mutex
	// stamps holds what each live response is checked to.
	stamps map[*Response]watermark.Stamp
}

// NewRegistry returns an empty Registry. readHead must read the ledger sequence linearizably.
func NewRegistry(env platform.Env, tombstones *tombstone.Set, readHead func(context.Context) (logpos.Sequence, error)) *Registry {
	g := &Registry{phases: env.Phases, tombstones: tombstones, readHead: readHead, stamps: make(map[*Response]watermark.Stamp)}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	metrics := promauto.With(env.Metrics)
	g.resetCount = metrics.NewCounter(prometheus.CounterOpts{
		Name: "tombline_reader_resets_total", Help: "Connections reset because a response held an erasure back.",
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombline_reader_live_responses", Help: "Responses with records that are being computed or sent.",
	}, func() float64 {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return float64(len(g.stamps))
	})
	tombstonesChanged := tombstones.Changed()
	g.goroutines.Go(func() {
		for {
			select {
			case <-tombstonesChanged:
				tombstonesChanged = tombstones.Changed()
				g.changed.Notify()
			case <-g.ctx.Done():
				return
			}
		}
	})
	return g
}

// Close resets the connection of every live response and refuses new ones.
func (g *Registry) Close() error {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	g.goroutines.Wait()
	return nil
}

// Watermark returns the stamp that every live and future response is checked to.
func (g *Registry) Watermark() watermark.Stamp {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	lowest := g.tombstones.View().Stamp()
	for _, stamp := range g.stamps {
		lowest = lowest.Min(stamp)
	}
	return lowest
}

// Changed returns a channel that is closed when Watermark may have risen.
func (g *Registry) Changed() <-chan struct{} { return g.changed.Changed() }

// ConfigureServer installs Middleware around server.Handler and ConnContext, and
// limits server to HTTP/1. The server must serve a listener from WrapListener.
func (g *Registry) ConfigureServer(server *http.Server) {
	server.Handler = g.Middleware(server.Handler)
	server.ConnContext = g.ConnContext
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
}

// WrapListener returns a listener whose connections can carry responses. TLS
// goes on top of it.
func (g *Registry) WrapListener(inner net.Listener) net.Listener { return listener{inner} }

type connectionKey struct{}

// ConnContext is the http.Server.ConnContext for a listener from WrapListener.
func (g *Registry) ConnContext(ctx context.Context, socket net.Conn) context.Context {
	if encrypted, ok := socket.(interface{ NetConn() net.Conn }); ok {
		socket = encrypted.NetConn()
	}
	if tracked, ok := socket.(*connection); ok {
		return context.WithValue(ctx, connectionKey{}, tracked)
	}
	return ctx
}

// Middleware must wrap every handler that calls Begin. It tells the registry
// when the last byte of a response is in the socket.
func (g *Registry) Middleware(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, ok := r.Context().Value(connectionKey{}).(*connection)
		// HTTP/2 buffers beyond Flush, and cannot reset one response alone.
		if !ok || r.ProtoMajor != 1 {
			next.ServeHTTP(w, r)
			return
		}
		c.beginRequest()
		hasReturned := false
		defer func() {
			if c.hasOpenResponse() && (!hasReturned || http.NewResponseController(w).Flush() != nil) {
				c.reset()
			}
			c.endRequest()
		}()
		next.ServeHTTP(w, r)
		hasReturned = true
	})
}

// Begin registers the response to r, then reads the ledger head and waits until
// this node has those tombstones. The handler must mask everything that it sends
// with Response.View. Without a controller quorum the error is status.Unavailable.
func (g *Registry) Begin(r *http.Request) (*Response, error) {
	c, _ := r.Context().Value(connectionKey{}).(*connection)
	response := &Response{registry: g, connection: c, wake: make(chan struct{}, 1)}
	if c == nil || !c.attach(response) {
		return nil, status.Errorf(status.Unavailable, "records are served only on an open HTTP/1 connection that the reader registry tracks")
	}
	if !g.register(response) {
		c.detach(response)
		return nil, status.Errorf(status.Unavailable, "the node is shutting down")
	}

	ctx, cancel := context.WithTimeout(r.Context(), beginTimeout)
	defer cancel()
	startedAt := g.phases.StartSpan()
	head, err := g.readHead(ctx)
	if err == nil {
		response.view, err = g.tombstones.WaitFor(ctx, head)
	}
	g.phases.Record(phasetrace.Span{Kind: "read", Name: "head", Value: phasetrace.EncodeFailure(err), StartedAt: startedAt})
	if err != nil {
		c.detach(response) // An error answer holds no record.
		return nil, status.Errorf(status.Unavailable, "cannot read the erasure ledger, without which no record is served: %v", err)
	}
	g.raiseStamp(response, response.view.Stamp())
	return response, nil
}

func (g *Registry) register(response *Response) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() != nil {
		return false
	}
	g.stamps[response] = g.tombstones.View().Stamp()
	g.goroutines.Go(func() {
		response.supervise()
		g.unregister(response)
	})
	return true
}

func (g *Registry) getStamp(response *Response) watermark.Stamp {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.stamps[response]
}

func (g *Registry) raiseStamp(response *Response, stamp watermark.Stamp) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if previous, isLive := g.stamps[response]; isLive && !previous.Covers(stamp) {
		g.stamps[response] = previous.Max(stamp)
		g.changed.Notify()
	}
}

func (g *Registry) unregister(response *Response) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.stamps[response].Covers(g.tombstones.View().Stamp()) {
		g.changed.Notify()
	}
	delete(g.stamps, response)
}

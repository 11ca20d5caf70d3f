package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/leanhttp"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/ingest"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 2 * time.Minute
	maxHeaderBytes    = 256 << 10
	// readTimeout bounds a request whose handler sets no deadline for the body.
	// net/http waits for the body before it sends a refusal such as 401.
	readTimeout = 30 * time.Second
	// shutdownTimeout is how long requests in flight may continue when the node stops.
	shutdownTimeout = 2 * time.Second
)

// newClientTLSConfig returns the TLS configuration of the client ports, or nil with Dev.
func (n *node) newClientTLSConfig() (*tls.Config, error) {
	if n.Dev {
		return nil, nil
	}
	tlsConfig, err := n.loadCertificate()
	if err == nil {
		n.Secret.ShareSessionTickets(tlsConfig, n.env.Now)
		promauto.With(n.env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tombline_tls_certificate_expiry_timestamp_seconds", Help: "Earliest expiry in the certificate chain of the client ports.",
		}, func() float64 { return float64(security.GetCertificateExpiry(tlsConfig).Unix()) })
	}
	return tlsConfig, err
}

func (n *node) loadCertificate() (*tls.Config, error) {
	if n.CertificateFile != "" {
		return security.LoadServerTLSConfig(n.CertificateFile, n.KeyFile, n.env.Logger)
	}
	hosts := slices.Clone(n.Config.TLSNames)
	for _, address := range []string{n.HTTPAdvertise, n.GRPCAdvertise} {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, host)
	}
	return n.Secret.NewServerTLSConfig(hosts)
}

func (n *node) newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler, ReadHeaderTimeout: readHeaderTimeout, ReadTimeout: readTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: newServerLog(n.env.Logger),
	}
}

func addTLS(listener net.Listener, tlsConfig *tls.Config) net.Listener {
	if tlsConfig == nil {
		return listener
	}
	return tls.NewListener(listener, tlsConfig)
}

// httpPort is the listener of the HTTP port. It stays open while the server of the node replaces
// the placeholder, so that no connection is refused or reset.
type httpPort struct {
	net.Listener
	limiter *connectionLimiter
	// isTakenOver ends the accept loop of the placeholder.
	isTakenOver atomic.Bool
	// lastAccepted has the connection that ended that loop, and is closed after it.
	lastAccepted chan net.Conn
}

// Accept is that of the server of the node.
func (p *httpPort) Accept() (net.Conn, error) {
	if connection, isOpen := <-p.lastAccepted; isOpen {
		return connection, nil
	}
	return p.Listener.Accept()
}

// placeholderListener is an httpPort until it is taken over.
type placeholderListener struct{ *httpPort }

func (l placeholderListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil && l.isTakenOver.Load() {
		l.lastAccepted <- connection
		return nil, net.ErrClosed
	}
	return connection, err
}

func (placeholderListener) Close() error { return nil }

// servePlaceholder answers liveness probes and metrics, and everything else with 503, on the
// connections that precede the takeover of port. It bridges the time in which the node joins.
func (n *node) servePlaceholder(ctx context.Context, tlsConfig *tls.Config) (port *httpPort, stop func(), err error) {
	listener, err := n.env.Network.Listen(ctx, n.HTTPListen)
	if err != nil {
		return nil, nil, fmt.Errorf("listen for HTTP: %w", err)
	}
	limiter := newConnectionLimiter(n.env.Metrics)
	port = &httpPort{Listener: limiter.wrapListener(listener, httpConnectionBytes), limiter: limiter, lastAccepted: make(chan net.Conn, 1)}
	notReady := status.Errorf(status.Unavailable, "node %s is joining the cluster", n.Name)
	operations := api.NewMux(api.Config{Dev: n.Dev})
	n.registerOperations(operations, func() error { return notReady })
	mux := http.NewServeMux()
	mux.Handle("/healthz", operations)
	mux.Handle("/metrics", operations)
	mux.HandleFunc("/v1/", func(w http.ResponseWriter, r *http.Request) { ingest.WriteHTTPError(w, r, notReady) })
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { api.WriteError(w, r, notReady) })

	server := n.newHTTPServer(mux)
	server.ConnState = limiter.recordState
	// No client keeps a connection to the placeholder.
	server.SetKeepAlivesEnabled(false)
	var serving sync.WaitGroup
	serving.Go(func() {
		defer close(port.lastAccepted)
		_ = server.Serve(addTLS(placeholderListener{port}, tlsConfig))
	})
	return port, func() {
		_ = port.Close() // The server of the node may have closed it.
		shutDown(server)
		serving.Wait()
	}, nil
}

type gracefulServer interface {
	Shutdown(ctx context.Context) error
	Close() error
}

func shutDown(server gracefulServer) {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		_ = server.Close()
	}
}

// handlerGroup counts running HTTP handlers, for which http.Server.Close does not wait.
type handlerGroup struct {
	mutex    sync.Mutex
	isClosed bool
	running  sync.WaitGroup
}

func (g *handlerGroup) wrap(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g.mutex.Lock()
		if g.isClosed {
			g.mutex.Unlock()
			panic(http.ErrAbortHandler)
		}
		g.running.Add(1)
		g.mutex.Unlock()
		defer g.running.Done()
		handler.ServeHTTP(w, r)
	})
}

func (g *handlerGroup) close() {
	g.mutex.Lock()
	g.isClosed = true
	g.mutex.Unlock()
	g.running.Wait()
}

// serveClients serves HTTP and gRPC until stop is called. It calls fail if a listener fails.
func (n *node) serveClients(ctx context.Context, port *httpPort, tlsConfig *tls.Config, fail func(error)) (stop func(), err error) {
	mux, ingestService, err := n.newMux(ctx)
	if err != nil {
		return nil, err
	}
	n.mux = mux
	grpcListener, err := n.env.Network.Listen(ctx, n.GRPCListen)
	if err != nil {
		return nil, fmt.Errorf("listen for gRPC: %w", err)
	}
	var handlers handlerGroup
	httpServer := n.newHTTPServer(handlers.wrap(port.limiter.refuseUploadsInReserve(mux)))
	n.readers.ConfigureServer(httpServer)
	grpcServer := ingestService.NewGRPCServer(mux, tlsConfig)
	grpcListener = port.limiter.wrapListener(grpcListener, grpcConnectionBytes)
	httpServer.ConnState = port.limiter.recordState
	grpcServer.ConnState = port.limiter.recordState
	uploadServer := leanhttp.NewServer(httpServer, ingest.ListHTTPPaths(), n.Config.MaxConnectionAge)
	grpcServer.MaxConnectionAge, grpcServer.BudgetBytes = n.Config.MaxConnectionAge, port.limiter.maxBytes/grpcBudgetDivisor

	port.isTakenOver.Store(true)
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := uploadServer.Serve(addTLS(n.readers.WrapListener(port), tlsConfig)); !errors.Is(err, http.ErrServerClosed) {
			fail(fmt.Errorf("serve HTTP: %w", err))
		}
	})
	serving.Go(func() {
		if err := grpcServer.Serve(grpcListener); err != nil {
			fail(fmt.Errorf("serve gRPC: %w", err))
		}
	})
	return func() {
		serving.Go(func() { shutDown(grpcServer) })
		shutDown(uploadServer)
		serving.Wait()
		handlers.close()
	}, nil
}

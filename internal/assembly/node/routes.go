package node

import (
	"context"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/interfaces/clusterapi"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/interfaces/console"
	"github.com/torvik/tombline/internal/interfaces/erasureapi"
	"github.com/torvik/tombline/internal/interfaces/erasurefile"
	"github.com/torvik/tombline/internal/interfaces/exportapi"
	"github.com/torvik/tombline/internal/interfaces/ingest"
	"github.com/torvik/tombline/internal/interfaces/jaeger"
	"github.com/torvik/tombline/internal/interfaces/loki"
	prometheusapi "github.com/torvik/tombline/internal/interfaces/prometheus"
	"github.com/torvik/tombline/internal/interfaces/queryapi"
	"github.com/torvik/tombline/internal/interfaces/riderservice"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/interfaces/trafficapi"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/export"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// newMux returns the routes of a node that has joined, and its ingest service.
func (n *node) newMux(ctx context.Context) (*api.Mux, *ingest.Service, error) {
	var findLocalTarget func() *protocol.Target
	if n.collector != nil {
		findLocalTarget = n.collector.FindTarget
	}
	ingestService, err := ingest.New(n.env, ingest.Config{
		ClusterKey: n.agent.ClusterKey(), View: n.agent, Router: n.router, Transport: n.transport, CommitLinkTombstones: n.erasures.CommitLinkTombstones,
		Meter: n.meter, Restorer: n.newRestorer(), FindLocalTarget: findLocalTarget, GetTombstones: n.tombstones.View,
		MustShedConnections: func() bool { return n.Config.MaxConnectionAge > 0 && n.agent.MustShedConnections() },
	})
	if err != nil {
		return nil, nil, err
	}
	authorizer := token.NewAuthorizer(n.env, n.Secret, n.controlClient, n.agent.RevocationsChanged, n.getPath(datadir.Revocations))
	n.onClose(authorizer.Close)
	if n.hasRole(cluster.RoleController) && !n.Dev {
		authorizer.WatchListedTokens()
	}
	mux := api.NewMux(api.Config{
		Authorizer: authorizer, RecordRefusal: authorizer.RecordRefusal, CheckLedger: authorizer.CheckLedger, Dev: n.Dev,
		CheckReady: n.startReadinessCheck(ctx, authorizer), TenantID: n.Config.TenantID,
	})
	n.registerOperations(mux, mux.CheckReady)
	mux.Handle("GET /debug/pprof/{profile}", api.ScopeAdmin, serveProfile)
	mux.Handle("GET /debug/phases", api.ScopeAdmin, func(w http.ResponseWriter, r *http.Request) error { return n.servePhaseTrace(ctx, w, r) })
	console.Register(mux)
	ingestService.Register(mux)
	authorizer.Register(mux)
	n.registerLedgerRoutes(mux, authorizer)
	auditClient := audit.NewClient(n.controlClient)
	auditClient.Register(mux)
	clusterapi.Register(mux, n.controlClient)
	trafficapi.Register(mux, trafficapi.Backend{
		View: n.agent, Transport: n.transport, Control: n.controlClient, Meter: n.meter, Tombstones: n.tombstones, Readers: n.readers,
	})
	erasureapi.Register(mux, n.erasures, erasureapi.NewServiceLister(n.engine), n.readers.Begin)
	riderServices := riderservice.NewClient(n.controlClient)
	riderServices.Register(mux)
	erasurefile.Register(mux, n.erasures, n.engine, n.newReadFinder(), n.readers, riderServices)
	queryapi.Register(mux, n.engine, n.readers)
	backend := compat.Backend{Engine: n.engine, Readers: n.readers, Now: n.env.Now}
	jaeger.Register(mux, backend)
	loki.Register(mux, backend)
	prometheusapi.Register(mux, backend)
	exportapi.Register(mux, export.NewClient(n.transport, n.agent, n.controlClient), n.readers, auditClient)
	return mux, ingestService, nil
}

// registerOperations adds the routes that need no token.
func (n *node) registerOperations(mux *api.Mux, checkReady func() error) {
	respondOK := func(w http.ResponseWriter) error {
		return api.WriteJSON(w, http.StatusOK, map[string]string{"status": "ok"})
	}
	mux.Handle("GET /healthz", api.ScopeNone, func(w http.ResponseWriter, _ *http.Request) error { return respondOK(w) })
	mux.Handle("GET /readyz", api.ScopeNone, func(w http.ResponseWriter, _ *http.Request) error {
		if err := checkReady(); err != nil {
			return err
		}
		return respondOK(w)
	})
	metrics := promhttp.HandlerFor(prometheus.Gatherers{n.registry, newReadinessRegistry(checkReady)}, promhttp.HandlerOpts{})
	mux.Handle("GET /metrics", api.ScopeNone, func(w http.ResponseWriter, r *http.Request) error {
		metrics.ServeHTTP(w, r)
		return nil
	})
}

// serveProfile serves the runtime profiles and the execution trace, which hold call stacks and no data.
func serveProfile(w http.ResponseWriter, r *http.Request) error {
	switch name := r.PathValue("profile"); name {
	case "profile":
		pprof.Profile(w, r)
	case "trace":
		pprof.Trace(w, r)
	default:
		pprof.Handler(name).ServeHTTP(w, r)
	}
	return nil
}

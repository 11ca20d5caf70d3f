// Package api is the HTTP plumbing that every API package shares: routing,
// authorization, browser protections and the native JSON error.
//
// A handler runs only for a caller with the scope of its route. An error
// message never repeats a value of the request (I10).
package api

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/status"
)

// Scope is a permission that a token grants. No scope implies another.
type Scope string

// The scopes.
const (
	ScopeIngest Scope = "ingest"
	ScopeQuery  Scope = "query"
	ScopeExport Scope = "export"
	ScopeErase  Scope = "erase"
	ScopeAdmin  Scope = "admin"
	// ScopeAny marks a route that every valid token may use.
	ScopeAny Scope = "any"
	// ScopeNone marks a public route.
	ScopeNone Scope = ""
)

// AllScopes lists the scopes that a token can have.
var AllScopes = []Scope{ScopeIngest, ScopeQuery, ScopeExport, ScopeErase, ScopeAdmin}

// DevCaller is the caller of every request in development mode.
const DevCaller = "dev"

// Authorizer checks bearer tokens.
type Authorizer interface {
	// Authorize returns the name of token if it is valid and grants scope, else a
	// status error.
	Authorize(token string, scope Scope) (caller string, err error)
}

// Config configures a Mux. The zero value refuses every route with a scope.
type Config struct {
	Authorizer Authorizer
	// RecordRefusal, unless it is nil, receives each error of a token, or of its absence, ErrOtherTenant, and ErrUnknownPath for a batch.
	RecordRefusal func(Scope, error)
	// CheckLedger, unless it is nil, can refuse an authorized request that writes or reads records, also with Dev.
	CheckLedger func() error
	// CheckReady, unless it is nil, returns the reason why clients should use another node, or nil.
	CheckReady func() error
	// TenantID, unless it is empty, is a further value that X-Scope-OrgID may have.
	TenantID string
	// Dev serves without tokens, but refuses cross-site browser requests and any
	// Host header that names neither localhost nor a loopback address.
	Dev bool
}

// Handler serves a request. If it returns an error before it has written
// anything, the error becomes the answer; after that, the connection is aborted,
// so that the client cannot mistake a truncated body for a complete one.
type Handler = func(http.ResponseWriter, *http.Request) error

// ErrorWriter renders an error in the format of an API.
type ErrorWriter = func(http.ResponseWriter, *http.Request, error)

// Route is a registered pattern.
type Route struct {
	Pattern string
	Scope   Scope
	// ParameterNames lists the query parameters of a route of the native API.
	ParameterNames []string
}

// Mux routes and authorizes requests. Register every route before serving.
type Mux struct {
	config Config
	mux    *http.ServeMux
	routes []Route
}

// NewMux returns a Mux without routes.
func NewMux(config Config) *Mux {
	m := &Mux{config: config, mux: http.NewServeMux()}
	m.mux.HandleFunc("/", m.serveUnmatched)
	return m
}

// Handle registers handler for a net/http pattern other than "/". Errors are
// rendered by WriteError. A route under /api/ refuses every query parameter that is not in parameterNames.
func (m *Mux) Handle(pattern string, scope Scope, handler Handler, parameterNames ...string) {
	isNative := strings.Contains(pattern, " /api/")
	m.addRoute(Route{pattern, scope, parameterNames}, WriteError, func(w http.ResponseWriter, r *http.Request) error {
		if isNative {
			if err := checkParameters(r.URL.RawQuery, parameterNames); err != nil {
				return err
			}
		}
		return handler(w, r)
	})
}

// HandleWithErrorWriter is Handle for an API with its own error format and parameters.
func (m *Mux) HandleWithErrorWriter(pattern string, scope Scope, writeError ErrorWriter, handler Handler) {
	m.addRoute(Route{Pattern: pattern, Scope: scope}, writeError, handler)
}

func (m *Mux) addRoute(route Route, writeError ErrorWriter, handler Handler) {
	m.routes = append(m.routes, route)
	scope := route.Scope
	m.mux.HandleFunc(route.Pattern, func(w http.ResponseWriter, r *http.Request) {
		startedAt := time.Now()
		writeFailure := func(err error) {
			if ConvertError(err).Code == status.Unavailable {
				m.CloseFailingConnection(w.Header(), startedAt)
			}
			writeError(w, r, err)
		}
		if scope != ScopeIngest { // Senders are not browsers, and pay for each header byte.
			setSecurityHeaders(w.Header())
		}
		caller, err := m.authorizeRequest(r, scope)
		if err == nil && scope != ScopeNone {
			err = m.CheckTenant(r.Header, scope)
		}
		if err != nil {
			writeFailure(err)
			return
		}
		if scope != ScopeIngest && scope != ScopeNone {
			r = r.WithContext(context.WithValue(r.Context(), callerKey{}, caller))
		}
		tracked := &trackingWriter{ResponseWriter: w, caller: caller}
		if err := handler(tracked, r); err != nil {
			if tracked.hasStarted {
				panic(http.ErrAbortHandler)
			}
			writeFailure(err)
		}
	})
}

// ListRoutes returns the registered routes.
func (m *Mux) ListRoutes() []Route { return slices.Clone(m.routes) }

func (m *Mux) ServeHTTP(w http.ResponseWriter, r *http.Request) { m.mux.ServeHTTP(w, r) }

// Authorize checks the value of an Authorization header, or of the gRPC
// metadata of that name, and returns the caller.
func (m *Mux) Authorize(authorization string, scope Scope) (string, error) {
	caller, err := m.identifyCaller(authorization, scope)
	if err != nil {
		m.recordRefusal(scope, err)
	}
	if err == nil && (scope == ScopeIngest || scope == ScopeQuery || scope == ScopeExport) {
		err = m.CheckLedger()
	}
	return caller, err
}

// CheckLedger returns the result of Config.CheckLedger.
func (m *Mux) CheckLedger() error {
	if m.config.CheckLedger == nil {
		return nil
	}
	return m.config.CheckLedger()
}

func (m *Mux) recordRefusal(scope Scope, err error) {
	if m.config.RecordRefusal != nil {
		m.config.RecordRefusal(scope, err)
	}
}

func (m *Mux) identifyCaller(authorization string, scope Scope) (string, error) {
	switch {
	case m.config.Dev:
		return DevCaller, nil
	case scope == ScopeNone:
		return "", nil
	}
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") || token == "" || m.config.Authorizer == nil {
		return "", status.Errorf(status.Unauthenticated, "the request needs the header \"Authorization: Bearer TOKEN\" (scope: %s)", scope)
	}
	return m.config.Authorizer.Authorize(strings.TrimSpace(token), scope)
}

func (m *Mux) authorizeRequest(r *http.Request, scope Scope) (string, error) {
	if m.config.Dev {
		if !isLoopbackHost(r.Host) {
			return "", status.Errorf(status.PermissionDenied, "development mode serves only requests whose Host header is localhost or a loopback address")
		}
		if isCrossSite(r) && (scope != ScopeNone || r.Method != http.MethodGet || r.Header.Get("Sec-Fetch-Mode") != "navigate") {
			return "", status.Errorf(status.PermissionDenied, "development mode refuses cross-site browser requests")
		}
	}
	return m.Authorize(r.Header.Get("Authorization"), scope)
}

// isLoopbackHost defeats DNS rebinding, which needs a name that its owner controls.
func isLoopbackHost(hostAndPort string) bool {
	host, _, err := net.SplitHostPort(hostAndPort)
	if err != nil {
		host = strings.Trim(hostAndPort, "[]")
	}
	if address, err := netip.ParseAddr(host); err == nil && address.IsLoopback() {
		return true
	}
	return strings.EqualFold(host, "localhost")
}

// isCrossSite reports whether a page of another origin made the browser send r.
// Reads count too, because their timing can reveal whether a subject has records.
func isCrossSite(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none"
	}
	origin := r.Header.Get("Origin")
	return origin != "" && origin != "http://"+r.Host && origin != "https://"+r.Host
}

// setSecurityHeaders sets defaults that a handler may replace. no-store keeps
// records out of caches, which no erasure reaches.
func setSecurityHeaders(header http.Header) {
	header.Set("Cache-Control", "no-store")
	header.Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; frame-ancestors 'none'")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("X-Content-Type-Options", "nosniff")
}

// ErrUnknownPath is the error of a request whose path has no route.
var ErrUnknownPath = status.Errorf(status.NotFound, "no endpoint has this path")

// isBatch reports whether r looks like the request of an OTLP exporter with a wrong endpoint.
func isBatch(r *http.Request) bool {
	return r.Method == http.MethodPost &&
		(r.Header.Get("Content-Type") == "application/x-protobuf" || slices.Contains([]string{"traces", "logs", "metrics"}, path.Base(r.URL.Path)))
}

// serveUnmatched answers 405 if another method has a route for the path, else 404.
func (m *Mux) serveUnmatched(w http.ResponseWriter, r *http.Request) {
	setSecurityHeaders(w.Header())
	var allowed []string
	probe := *r
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
		probe.Method = method
		if _, pattern := m.mux.Handler(&probe); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	if isBatch(r) {
		m.recordRefusal(ScopeIngest, ErrUnknownPath)
	}
	if len(allowed) == 0 {
		WriteError(w, r, ErrUnknownPath)
		return
	}
	w.Header().Set("Allow", strings.Join(allowed, ", "))
	WriteError(w, r, status.Errorf(status.MethodNotAllowed, "this path accepts only %s", strings.Join(allowed, ", ")))
}

type callerKey struct{}

// GetCaller returns the name of the token of a request. It is empty on routes
// with ScopeNone or ScopeIngest.
func GetCaller(ctx context.Context) string {
	caller, _ := ctx.Value(callerKey{}).(string)
	return caller
}

// GetIngestCaller is GetCaller for the writer of a route with ScopeIngest, whose request is not copied for a new context.
func GetIngestCaller(w http.ResponseWriter) string { return w.(*trackingWriter).caller }

// trackingWriter records whether the response has started.
type trackingWriter struct {
	http.ResponseWriter
	caller     string
	hasStarted bool
}

func (w *trackingWriter) WriteHeader(httpStatus int) {
	w.hasStarted = true
	w.ResponseWriter.WriteHeader(httpStatus)
}

func (w *trackingWriter) Write(data []byte) (int, error) {
	w.hasStarted = true
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher. A failure surfaces in the next Write.
func (w *trackingWriter) Flush() { _ = w.FlushError() }

// FlushError serves http.ResponseController.
func (w *trackingWriter) FlushError() error {
	err := http.NewResponseController(w.ResponseWriter).Flush()
	w.hasStarted = w.hasStarted || !errors.Is(err, http.ErrNotSupported)
	return err
}

// Unwrap serves http.ResponseController.
func (w *trackingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

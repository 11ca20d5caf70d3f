package token

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	// refusalLogInterval applies to each pair of scope and reason.
	refusalLogInterval = time.Minute
	// maxExpiryCount bounds the series of expiryMetric. The tokens that expire first are kept.
	maxExpiryCount = 32
	// expiryRetention is how long a token is reported after its last use or listing.
	expiryRetention = 24 * time.Hour
	listInterval    = time.Minute
)

// The values of the label "reason".
const (
	reasonMissing = "missing"
	reasonInvalid = "invalid"
	reasonExpired = "expired"
	reasonRevoked = "revoked"
	reasonScope   = "scope"
	reasonTenant  = "tenant"
	reasonPath    = "path"
)

// The name of a token is no label: it may name a person (I10).
var expiryMetric = prometheus.NewDesc("tombline_token_expiry_timestamp_seconds",
	"Expiry of the valid tokens that expire first, among those used on this node within a day and, on a controller, the listed ones.", []string{"id"}, nil)

// refusalError is an error of Authorize that is the fault of the token.
type refusalError struct {
	error
	reason string
}

func (e refusalError) Unwrap() error { return e.error }

type refusalKind struct {
	scope  api.Scope
	reason string
}

type expiryEntry struct{ expiresAt, seenAt time.Time }

// monitor counts refused requests, and reports when tokens expire.
type monitor struct {
	env                    platform.Env
	isRevoked              func(ID) bool
	refusals               *prometheus.CounterVec
	previousSecretRequests prometheus.Counter
	previousSecretLog      rate.Sometimes
	// logLimiters is immutable.
	logLimiters map[refusalKind]*rate.Sometimes

	mutex    sync.Mutex
	expiries map[ID]expiryEntry
}

func newMonitor(env platform.Env, isRevoked func(ID) bool) *monitor {
	m := &monitor{env: env, isRevoked: isRevoked, logLimiters: map[refusalKind]*rate.Sometimes{}, expiries: map[ID]expiryEntry{}}
	m.refusals = promauto.With(env.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tombline_auth_refusals_total", Help: "Requests refused for their token, tenant or path, by the scope that they needed and the reason.",
	}, []string{"scope", "reason"})
	for _, scope := range append([]api.Scope{api.ScopeAny}, api.AllScopes...) {
		for _, reason := range []string{reasonMissing, reasonInvalid, reasonExpired, reasonRevoked, reasonScope, reasonTenant, reasonPath} {
			// increase() misses the first refusals of a series that did not start at 0.
			m.refusals.WithLabelValues(string(scope), reason)
			m.logLimiters[refusalKind{scope, reason}] = &rate.Sometimes{Interval: refusalLogInterval}
		}
	}
	m.previousSecretLog.Interval = refusalLogInterval
	m.previousSecretRequests = promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tombline_previous_secret_requests_total", Help: "Accepted requests with a token that ends when the previous secret is retired.",
	})
	env.Metrics.MustRegister(m)
	return m
}

func registerSecretMetric(env platform.Env, secret security.Secret) {
	current, next, previous := secret.ComputeFingerprints()
	promauto.With(env.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "tombline_secret_info", Help: "Always 1. The labels are fingerprints of the accepted cluster secrets.",
		ConstLabels: prometheus.Labels{"current": current, "next": next, "previous": previous},
	}).Set(1)
}

func (m *monitor) recordPreviousSecret(claims Claims) {
	m.previousSecretRequests.Inc()
	m.previousSecretLog.Do(func() { m.env.Logger.Warn("a token of the previous secret is still in use", "id", claims.ID) })
}

// RecordRefusal counts and logs a request for scope that failed with err, if that is a 401 or 403, or concerns its tenant or path.
func (a *Authorizer) RecordRefusal(scope api.Scope, err error) {
	reason := reasonMissing
	if refusal, ok := errors.AsType[refusalError](err); ok {
		reason = refusal.reason
	} else if errors.Is(err, api.ErrOtherTenant) {
		reason = reasonTenant
	} else if errors.Is(err, api.ErrUnknownPath) {
		reason = reasonPath
	} else if !status.Is(err, status.Unauthenticated) {
		return
	}
	a.monitor.refusals.WithLabelValues(string(scope), reason).Inc()
	a.monitor.logLimiters[refusalKind{scope, reason}].Do(func() {
		a.env.Logger.Warn("refusing requests because of their token, tenant or path", "scope", scope, "reason", reason, "error", err)
	})
}

// WatchListedTokens reports the expiry of the tokens that the cluster has created, used or not, until Close.
func (a *Authorizer) WatchListedTokens() { a.refresher.Go(func() { a.listUntilCanceled(a.ctx) }) }

func (a *Authorizer) listUntilCanceled(ctx context.Context) {
	for platform.Sleep(ctx, platform.AddJitter(listInterval)) == nil {
		tokens, err := a.fetchTokens(ctx)
		if err != nil {
			a.env.Logger.Debug("listing the tokens failed", "error", err)
		}
		for _, info := range tokens {
			if info.State == StateValid || info.State == StatePreviousSecret || info.State == StateUnverified {
				a.monitor.recordToken(info.Claims)
			}
		}
	}
}

// recordToken notes that claims are those of a valid token.
func (m *monitor) recordToken(claims Claims) {
	if claims.ExpiresAt.IsZero() {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.expiries[claims.ID] = (expiryEntry{claims.ExpiresAt, time.Now()}); len(m.expiries) <= maxExpiryCount {
		return
	}
	latestID, latestExpiry := claims.ID, claims.ExpiresAt
	for id, entry := range m.expiries {
		if entry.expiresAt.After(latestExpiry) {
			latestID, latestExpiry = id, entry.expiresAt
		}
	}
	delete(m.expiries, latestID)
}

// Describe implements prometheus.Collector.
func (m *monitor) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- expiryMetric }

// Collect implements prometheus.Collector.
func (m *monitor) Collect(metrics chan<- prometheus.Metric) {
	m.mutex.Lock()
	maps.DeleteFunc(m.expiries, func(id ID, entry expiryEntry) bool {
		return time.Since(entry.seenAt) > expiryRetention || !m.env.Now().Before(entry.expiresAt) || m.isRevoked(id)
	})
	expiries := maps.Clone(m.expiries)
	m.mutex.Unlock()
	for id, entry := range expiries {
		metrics <- prometheus.MustNewConstMetric(expiryMetric, prometheus.GaugeValue, float64(entry.expiresAt.Unix()), id.String())
	}
}

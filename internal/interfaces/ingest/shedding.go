package ingest

import (
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/platform"
)

// For each core, a node sheds one connection in each burstSheddingInterval, and after about sheddingBurstCount one in each
// steadySheddingInterval. A sender that dials the same node again only adds a TLS handshake to its load.
const (
	burstSheddingInterval  = 200 * time.Millisecond
	steadySheddingInterval = time.Second
	sheddingBurstCount     = 20
)

// connectionShedder closes connections after a response, so that a load balancer gives their senders other nodes.
// The busiest connections have the most responses, so they go first. journal/decisions/shedding-connections.md has the measurements.
type connectionShedder struct {
	mustShed  func() bool
	coreCount int
	shedCount prometheus.Counter

	mutex sync.Mutex
	// steadyAt is when the last connection would have been closed at the steady rate.
	closedAt, steadyAt time.Time
}

func newConnectionShedder(env platform.Env, mustShed func() bool, coreCount int) *connectionShedder {
	return &connectionShedder{mustShed: mustShed, coreCount: coreCount, shedCount: promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tombline_ingest_shed_connections_total", Help: "Connections of senders that this node closed because it was much busier or slower than the others.",
	})}
}

// closeConnectionIfDue may set "Connection: close" in header, that of a response.
func (s *connectionShedder) closeConnectionIfDue(header http.Header) {
	if s.mustShed == nil || !s.mustShed() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, steadyInterval := time.Now(), steadySheddingInterval/time.Duration(s.coreCount)
	debt := max(s.steadyAt.Sub(now), 0)
	if now.Sub(s.closedAt) < burstSheddingInterval/time.Duration(s.coreCount) || debt >= sheddingBurstCount*steadyInterval {
		return
	}
	s.closedAt, s.steadyAt = now, now.Add(debt+steadyInterval)
	s.shedCount.Inc()
	header.Set("Connection", "close")
}

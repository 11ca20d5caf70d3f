package node

import (
	"net/http"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/ingest"
)

// Slow uploads can use the whole memory budget of a connectionLimiter without an idle connection. The HTTP port
// then has a reserve of connections that take no uploads, so that erasure requests, queries and probes get a response.
const (
	// The reserve is connectionLimiter.maxBytes divided by connectionReserveDivisor.
	connectionReserveDivisor = 16
	// The body of a refused upload is discarded for at most refusedBodyTimeout.
	refusedBodyTimeout = 100 * time.Millisecond
)

// tryAcquireReserve charges the HTTP connection from remoteAddress to the reserve. It returns nil if that is full, or at l.maxCount.
func (l *connectionLimiter) tryAcquireReserve(remoteAddress string) (release func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.openCount >= l.maxCount || l.reserveBytes >= l.maxBytes/connectionReserveDivisor {
		return nil
	}
	l.openCount, l.reserveBytes = l.openCount+1, l.reserveBytes+httpConnectionBytes
	l.reserveAddresses.Store(remoteAddress, nil)
	return func() {
		l.mutex.Lock()
		l.reserveAddresses.Delete(remoteAddress)
		l.reserveBytes -= httpConnectionBytes
		l.mutex.Unlock()
		l.releaseSlot(0)
	}
}

// refuseUploadsInReserve returns next, except that an upload on a connection of the reserve gets 503 and closes it.
func (l *connectionLimiter) refuseUploadsInReserve(next http.Handler) http.Handler {
	uploadPaths := ingest.ListHTTPPaths()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, isInReserve := l.reserveAddresses.Load(r.RemoteAddr); !isInReserve || !slices.Contains(uploadPaths, r.URL.Path) {
			next.ServeHTTP(w, r)
			return
		}
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(refusedBodyTimeout)) // Without it, readTimeout applies.
		w.Header().Set("Connection", "close")
		ingest.WriteHTTPError(w, r, status.Errorf(status.Unavailable, "the node has no memory for another connection of a sender; send the batch again"))
	})
}

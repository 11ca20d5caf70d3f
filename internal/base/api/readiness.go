package api

import (
	"net/http"
	"time"
)

// slowFailureDuration exceeds the wait of a request that an overloaded node refuses, and is below the timeout of a call to a silent peer.
const slowFailureDuration = 3 * time.Second

// CheckReady returns nil if the node is ready, and otherwise the reason.
func (m *Mux) CheckReady() error {
	if m.config.CheckReady == nil {
		return nil
	}
	return m.config.CheckReady()
}

// CloseFailingConnection sets "Connection: close" in header, that of a status.Unavailable response to a request from startedAt,
// if the node is not ready or the failure was slow. A load balancer can then give the client another node. A fast
// refusal of a ready node keeps the connection, because a TLS handshake would add to its overload.
func (m *Mux) CloseFailingConnection(header http.Header, startedAt time.Time) {
	if time.Since(startedAt) >= slowFailureDuration || m.CheckReady() != nil {
		header.Set("Connection", "close")
	}
}

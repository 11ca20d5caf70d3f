package load

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/torvik/tombline/client"
)

// ConnectionMode selects how OTLP/HTTP batches use connections. The zero value means ConnectionReuse.
type ConnectionMode string

// The connection modes.
const (
	// ConnectionReuse keeps connections open.
	ConnectionReuse ConnectionMode = "reuse"
	// ConnectionNew opens one for each request, with a full TLS handshake.
	ConnectionNew ConnectionMode = "new"
	// ConnectionResume opens one for each request, and offers the newest session ticket of
	// the same host name. Nodes on one host thus resemble nodes behind one load balancer.
	ConnectionResume ConnectionMode = "resume"
)

// handshakeCounts counts the TLS handshakes of single-request connections.
type handshakeCounts struct{ total, resumed atomic.Int64 }

// newIngestClient returns the client for batches. As in an exporter, its connections carry no API call.
func newIngestClient(target Target, counts *handshakeCounts) (*http.Client, error) {
	switch target.ConnectionMode {
	case "", ConnectionReuse:
		return client.NewHTTPClient(target.CAFile)
	case ConnectionNew, ConnectionResume:
	default:
		return nil, fmt.Errorf("connection mode %q is invalid, expected %s, %s or %s", target.ConnectionMode, ConnectionReuse, ConnectionNew, ConnectionResume)
	}
	tlsConfig, err := client.LoadTLSConfig(target.CAFile)
	if err != nil {
		return nil, err
	}
	if target.ConnectionMode == ConnectionResume {
		tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(0)
	}
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if counts.total.Add(1); state.DidResume {
			counts.resumed.Add(1)
		}
		return nil
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}, nil
}

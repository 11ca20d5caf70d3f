package security

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// connectOnce reports whether a connection from client to server was resumed.
func connectOnce(t *testing.T, client, server *tls.Config) bool {
	clientSocket, serverSocket := net.Pipe()
	defer clientSocket.Close()
	go func() {
		defer serverSocket.Close()
		_, _ = tls.Server(serverSocket, server).Write([]byte{1}) // The client reports a failure.
	}()
	connection := tls.Client(clientSocket, client)
	_, err := io.ReadFull(connection, make([]byte, 1))
	require.NoError(t, err)
	return connection.ConnectionState().DidResume
}

func TestSessionsResumeOnOtherNodesOnlyWithTLS13(t *testing.T) {
	secret, now := GenerateSecret(), time.Now()
	authority, err := secret.EncodeAuthority()
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	newServer := func(ticketSecret Secret, clockOffset time.Duration) *tls.Config {
		config, err := secret.NewServerTLSConfig(nil)
		require.NoError(t, err)
		ticketSecret.ShareSessionTickets(config, func() time.Time { return now.Add(clockOffset) })
		return config
	}
	first := newServer(secret, 0)
	for name, testCase := range map[string]struct {
		version   uint16
		second    *tls.Config
		isResumed bool
	}{
		"another node":          {tls.VersionTLS13, newServer(secret, 0), true},
		"a day behind":          {tls.VersionTLS13, newServer(secret, -ticketKeyPeriod), true},
		"a week later":          {tls.VersionTLS13, newServer(secret, 7*ticketKeyPeriod), true},
		"eight days later":      {tls.VersionTLS13, newServer(secret, 8*ticketKeyPeriod), false},
		"another secret":        {tls.VersionTLS13, newServer(GenerateSecret(), 0), false},
		"TLS 1.2, same node":    {tls.VersionTLS12, first, true},
		"TLS 1.2, another node": {tls.VersionTLS12, newServer(secret, 0), false},
	} {
		client := &tls.Config{ServerName: "localhost", RootCAs: roots, MinVersion: testCase.version, MaxVersion: testCase.version, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
		connectOnce(t, client, first)
		if isResumed := connectOnce(t, client, testCase.second); isResumed != testCase.isResumed {
			t.Errorf("%s: resumed = %v, expected %v", name, isResumed, testCase.isResumed)
		}
	}
}

package platform

import (
	"net"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestListenerDeclinesMultipathTCP(t *testing.T) {
	listener, err := NewSystemEnv().Network.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var dialer net.Dialer
	dialer.SetMultipathTCP(true)
	client, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	if isMultipath, err := accepted.(*net.TCPConn).MultipathTCP(); isMultipath || err != nil {
		t.Fatalf("MultipathTCP() = %t, %v, expected plain TCP", isMultipath, err)
	}
}

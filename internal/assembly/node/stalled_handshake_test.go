package node

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestStalledHandshakesDelayNoSenderAndAreClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		var stalled [200]net.Conn
		for index := range stalled {
			connection, err := c.client.Transport.(*http.Transport).DialContext(t.Context(), "tcp", [...]string{"member:4317", "member:4318"}[index%2])
			require.NoError(t, err)
			defer connection.Close()
			// The header of a handshake record, without its content.
			_, err = connection.Write([]byte{22, 3, 1, 1, 0})
			require.NoError(t, errors.Join(err, connection.SetReadDeadline(time.Now().Add(time.Minute))))
			stalled[index] = connection
		}
		startedAt := time.Now()
		if c.expectIngest("batch", formatLogs("", `{}`, 1), false); time.Since(startedAt) > 5*time.Second {
			t.Errorf("the batch took %v, expected at most 5s", time.Since(startedAt))
		}
		for index, connection := range stalled {
			if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("connection %d is open after a minute, expected the node to close it", index)
			}
		}
	})
}

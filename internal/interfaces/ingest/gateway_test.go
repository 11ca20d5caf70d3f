package ingest

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// A gateway with a backlog divides an uplink of 512 kbit/s among 10 uploads for each of three signals.
// Each must meet the minimum rate of the node and the timeout of the gateway.
func TestGatewayUploadCompletesOnASharedUplink(t *testing.T) {
	const bodyBytes, bytesPerSecond = 650_000, 2000
	content, err := os.ReadFile("../../../deploy/collector/gateway.yaml")
	require.NoError(t, err)
	var config struct {
		Exporters map[string]struct{ Timeout time.Duration }
	}
	require.NoError(t, yaml.Unmarshal(content, &config))
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		socket, err := f.env.Network.Dial(t.Context(), strings.TrimPrefix(f.baseURL, "http://"))
		require.NoError(t, err)
		defer socket.Close()
		go func() {
			_, err := fmt.Fprintf(socket, "POST /v1/logs HTTP/1.1\r\nHost: n1\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n", testToken, protobufContentType, bodyBytes)
			for sentBytes := 0; err == nil && sentBytes < bodyBytes; sentBytes += bytesPerSecond {
				if _, err = socket.Write(make([]byte, bytesPerSecond)); err == nil {
					err = platform.Sleep(t.Context(), time.Second)
				}
			}
		}()
		start := time.Now()
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		if elapsed, timeout := time.Since(start), config.Exporters["otlp_http"].Timeout; response.StatusCode != http.StatusOK || elapsed >= timeout {
			t.Errorf("status = %d after %s, expected 200 within the exporter timeout of %s", response.StatusCode, elapsed, timeout)
		}
	})
}

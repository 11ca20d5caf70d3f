package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestInterruptedResponseHasTheExitCodeOfAnUnavailableCluster(t *testing.T) {
	for isAborted, expected := range map[bool]int{true: exitUnavailable, false: exitFailure} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, `{"count": `)
			if isAborted {
				_ = http.NewResponseController(w).Flush()
				panic(http.ErrAbortHandler)
			}
		}))
		defer server.Close()
		apiClient, err := client.New(client.Config{URL: server.URL})
		require.NoError(t, err)
		if _, err = apiClient.Count(t.Context(), client.CountRequest{}); getExitCode(err) != expected {
			t.Errorf("the exit code of %q is %d, expected %d", err, getExitCode(err), expected)
		}
	}
}

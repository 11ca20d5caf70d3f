package compat

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

func TestStalledFormBodyTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux := api.NewMux(api.Config{Dev: true})
		Backend{}.Handle(mux, "POST /form", func(err *status.Error) (int, any) { return err.Code.HTTPStatus(), err.Message }, nil)
		network := simnet.New(1).AddHost("n1").NewEnv(nil).Network
		listener, err := network.Listen(t.Context(), "n1:1")
		require.NoError(t, err)
		server := &http.Server{Handler: mux}
		defer server.Close()
		go func() { _ = server.Serve(listener) }() // It ends with server.Close.

		socket, err := network.Dial(t.Context(), "n1:1")
		require.NoError(t, err)
		defer socket.Close()
		require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		_, err = io.WriteString(socket, "POST /form HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 100\r\n\r\nquery=")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("status = %d, expected 503", response.StatusCode)
		}
	})
}

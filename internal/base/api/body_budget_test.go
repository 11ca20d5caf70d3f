package api

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestStalledBodiesTakeBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		decodeBody := func(start string, rest io.Reader) error {
			request := httptest.NewRequest(http.MethodPost, "/", io.MultiReader(strings.NewReader(start), rest))
			return DecodeJSON(httptest.NewRecorder(), request, 1<<20, new(string))
		}
		large := `"` + strings.Repeat("a", 1_000_000)
		stalled, writer := io.Pipe()
		for range 100 {
			go func() { _ = decodeBody(large, stalled) }() // Each fails, at the budget or at its end.
			synctest.Wait()
		}
		if err := decodeBody(large, strings.NewReader(`"`)); !status.Is(err, status.Unavailable) {
			t.Errorf("a large body beside 100 stalled ones has the error %v, expected Unavailable", err)
		}
		require.NoError(t, decodeBody(`"small`, strings.NewReader(`"`)))
		erasure := httptest.NewRequest(http.MethodPost, "/api/v1/erasures/batch", strings.NewReader(large+`"`))
		require.NoError(t, DecodeJSON(httptest.NewRecorder(), erasure, 1<<20, new(string)))
		require.NoError(t, writer.Close())
		synctest.Wait()
		require.NoError(t, decodeBody(large, strings.NewReader(`"`)))
	})
}

func TestDecodedBodiesCountUntilTheirRequestsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		decodeBody := func(ctx context.Context) error {
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(`"`+strings.Repeat("a", 1_000_000)+`"`))
			return DecodeJSON(httptest.NewRecorder(), request, 1<<20, new(string))
		}
		ctx, cancel := context.WithCancel(t.Context())
		var err error
		for count := 0; count < 100 && err == nil; count++ {
			err = decodeBody(ctx)
		}
		if cancel(); !status.Is(err, status.Unavailable) {
			t.Errorf("the body of request 100 in progress has the error %v, expected Unavailable", err)
		}
		synctest.Wait()
		require.NoError(t, decodeBody(t.Context()))
	})
}

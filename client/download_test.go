package client

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDownloadStartsWhileTheHolderIsUnavailable(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) <= 2 {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if err := json.NewEncoder(w).Encode(Export{State: ExportReady}); err != nil {
			t.Error(err)
		}
	}))
	defer server.Close()
	c, err := New(Config{URL: server.URL})
	require.NoError(t, err)
	export, err := c.DownloadExport(t.Context(), "id", t.TempDir(), DownloadOptions{})
	if err != nil || export.State != ExportReady {
		t.Fatalf("DownloadExport() = %+v, %v, expected a ready export", export, err)
	}
}

func TestReceivedBytesOfAPartAreNoOutage(t *testing.T) {
	const content = "abc"
	part := ExportPart{URL: "/part", SizeBytes: int64(len(content)), SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(content)))}
	for served, expectedErr := range map[string]error{content: nil, "abd": errChecksum} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != part.URL {
				_ = json.NewEncoder(w).Encode(Export{State: ExportReady, Parts: []ExportPart{part}})
				return
			}
			// Each response ends after one byte.
			var offset int
			_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &offset)
			w.Header().Set("Content-Length", fmt.Sprint(len(served)-offset))
			_, _ = w.Write([]byte{served[offset]})
		}))
		t.Cleanup(server.Close)
		c, err := New(Config{URL: server.URL})
		require.NoError(t, err)
		if _, err := c.DownloadExport(t.Context(), "id", t.TempDir(), DownloadOptions{OutageTimeout: time.Nanosecond}); !errors.Is(err, expectedErr) {
			t.Errorf("DownloadExport() = %v for the content %q, expected %v", err, served, expectedErr)
		}
	}
}

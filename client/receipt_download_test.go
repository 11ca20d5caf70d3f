package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// A proxy that speaks HTTP/1.0 to a node takes its closed connection for the end of the body.
func TestDownloadReceiptsFailsForEachTruncationByAProxy(t *testing.T) {
	for _, receipts := range []string{"", "{\"a\":1}\n{\"a\":2}\n"} {
		body := receipts + "\n"
		for length := range len(body) + 1 {
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set(EndMarkerHeader, "true")
				_, _ = io.WriteString(w, body[:length])
			}))
			var output strings.Builder
			downloader, err := New(Config{URL: proxy.URL})
			if err != nil {
				t.Fatal(err)
			}
			err = downloader.DownloadReceipts(t.Context(), ErasureFilter{}, &output)
			if proxy.Close(); (err == nil) != (length == len(body)) || err == nil && output.String() != receipts {
				t.Errorf("DownloadReceipts of %q = %v with %q, expected an error unless the body is %q", body[:length], err, output.String(), body)
			}
		}
	}
}

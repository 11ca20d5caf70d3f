package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// slowRowTransport answers a page of an erasure file after the sum of the durations of its rows.
type slowRowTransport struct {
	rowDurations []time.Duration
	requestCount int
}

func (s *slowRowTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	var request client.ErasureFileRequest
	if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
		return nil, err
	}
	s.requestCount++
	var response client.ErasureFileResponse
	for index := request.Offset; index < min(request.Offset+request.Limit, len(s.rowDurations)); index++ {
		if err := platform.Sleep(r.Context(), s.rowDurations[index]); err != nil {
			return nil, err
		}
		response.Rows = append(response.Rows, client.ErasureFileRow{Line: index + 1})
	}
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(response)
	return recorder.Result(), err
}

func TestDryRunOfSlowRowsFinishes(t *testing.T) {
	const rowCount = 1000
	for name, test := range map[string]struct {
		firstSlowIndex, slowRowCount, maxRequestCount int
		slowRowDuration                               time.Duration
	}{
		"fast rows":            {maxRequestCount: 10},
		"slow rows":            {0, rowCount, rowCount / 4, time.Second},
		"slow after fast rows": {500, 500, rowCount / 4, time.Second},
		"one row of 100 s":     {700, 1, 40, 100 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			transport := &slowRowTransport{rowDurations: make([]time.Duration, rowCount)}
			for index := range test.slowRowCount {
				transport.rowDurations[test.firstSlowIndex+index] = test.slowRowDuration
			}
			apiClient, err := client.New(client.Config{URL: "http://node.test", HTTPClient: &http.Client{Transport: transport}})
			require.NoError(t, err)
			job := &fileJob{client: apiClient, messages: io.Discard}
			err = job.sendRows(t.Context(), client.ErasureFileRequest{DryRun: true}, rowCount)
			if err != nil || len(job.results) != rowCount || transport.requestCount > test.maxRequestCount {
				t.Fatalf("%s: %d results of %d requests, error %v; expected %d of at most %d", name, len(job.results), transport.requestCount, err, rowCount, test.maxRequestCount)
			}
			for index, result := range job.results {
				if result.Line != index+1 {
					t.Fatalf("%s: result %d is of line %d", name, index, result.Line)
				}
			}
		})
	}
}

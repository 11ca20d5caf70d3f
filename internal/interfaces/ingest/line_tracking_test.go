package ingest

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partition"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// encodeGzipLine returns an ExportLogsServiceRequest with one record, which has only time_unix_nano.
func encodeGzipLine(t *testing.T, eventTime time.Time) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(binary.LittleEndian.AppendUint64([]byte{0x0a, 13, 0x12, 11, 0x12, 9, 0x09}, uint64(eventTime.Truncate(time.Millisecond).UnixNano())))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.Bytes()
}

// requireLineIDs sends body requestCount times, 2 s apart. The leader must then have seen expectedCount IDs.
func (f *fixture) requireLineIDs(body []byte, requestCount, expectedCount int) {
	f.t.Helper()
	for range requestCount {
		time.Sleep(2 * time.Second)
		f.requireStatus(http.StatusOK, "/v1/logs", body, "Content-Encoding", "gzip")
	}
	ids := map[partition.Digest]bool{}
	for _, request := range f.requests {
		ids[request.ID] = true
	}
	if len(ids) != expectedCount {
		f.t.Errorf("the leader has seen %d IDs, expected %d", len(ids), expectedCount)
	}
}

func TestLinesThatAreRefusedBeforeDecompressionGetDistinctIDs(t *testing.T) {
	for name, refuseLine := range map[string]func(*fixture, []byte){
		"the node joins": func(f *fixture, body []byte) {
			request := httptest.NewRequestWithContext(f.t.Context(), http.MethodPost, "/v1/logs", bytes.NewReader(body))
			RefuseHTTP(httptest.NewRecorder(), request, status.Errorf(status.Unavailable, "the node is joining"), f.service.config.Bursts, f.env.Now())
		},
		"the node accepts no token yet": func(f *fixture, body []byte) {
			mux := api.NewMux(api.Config{Dev: true, CheckIngest: func() error { return status.Errorf(status.Unavailable, "the ledger is missing") }})
			f.service.Register(mux)
			mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(f.t.Context(), http.MethodPost, "http://localhost/v1/logs", bytes.NewReader(body)))
		},
		"the gRPC call was reset": func(f *fixture, body []byte) {
			ctx, cancel := context.WithCancel(f.t.Context())
			cancel()
			message := append(binary.BigEndian.AppendUint32([]byte{1}, uint32(len(body))), body...)
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/opentelemetry.proto.collector.logs.v1.LogsService/Export", bytes.NewReader(message))
			request.Header = http.Header{"Content-Type": {grpcContentType}, "Grpc-Encoding": {"gzip"}, "Authorization": {"Bearer " + testToken}}
			f.service.serveGRPC(httptest.NewRecorder(), request, f.mux)
		},
		"the budget is used": func(f *fixture, body []byte) {
			f.service.budget.usedBytes.Add(DefaultBudgetBytes)
			defer f.service.budget.usedBytes.Add(-DefaultBudgetBytes)
			f.requireStatus(http.StatusServiceUnavailable, "/v1/logs", body, "Content-Encoding", "gzip")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
				const lineCount = 8
				body := encodeGzipLine(t, f.env.Now())
				for range lineCount {
					refuseLine(f, body)
				}
				f.requireLineIDs(body, lineCount, lineCount)
			})
		})
	}
}

func TestLineThatIsForwardedAgainWithoutGzipHasNotFailed(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		f.reply = func(_ context.Context, request *partition.AppendRequest) (*partition.AppendResponse, error) {
			if request.Gzip != nil {
				return nil, partition.ErrNeedsBody
			}
			return &partition.AppendResponse{}, nil
		}
		f.requireLineIDs(encodeGzipLine(t, f.env.Now()), 3, 1)
	})
}

package ingest

import (
	"bytes"
	"compress/gzip"
	"context"
	"net/http"
	"testing"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// An upgrade can make a stored batch invalid.
func TestRetryOfABatchThatIsNowRejectedGetsItsFirstResponse(t *testing.T) {
	body := generateBody(record.Traces, 200)
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(body)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	runSimulated(t, Config{}, func(_ *testing.T, f *fixture) {
		f.acceptsGzip = true
		for _, code := range []status.Code{status.InvalidArgument, status.TooLarge} {
			for _, expectedStatus := range []int{http.StatusOK, code.HTTPStatus()} {
				f.reply = func(_ context.Context, request *partition.AppendRequest) (*partition.AppendResponse, error) {
					switch {
					case !request.IsLookup:
						return nil, status.Errorf(code, "the batch is rejected")
					case expectedStatus != http.StatusOK || request.PayloadDigest != f.service.digester.digestPayload(record.Traces, body):
						return nil, status.Errorf(status.NotFound, "the ID is unused")
					}
					return &partition.AppendResponse{Offset: 7, Replayed: true}, nil
				}
				for _, ingestID := range []string{"", "batch"} {
					f.requireStatus(expectedStatus, "/v1/traces", body, ingestIDHeader, ingestID)
					f.requireStatus(expectedStatus, "/v1/traces", compressed.Bytes(), ingestIDHeader, ingestID, "Content-Encoding", "gzip")
				}
			}
		}
	})
}

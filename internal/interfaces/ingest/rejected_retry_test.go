package ingest

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"testing"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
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
				f.setReply(nil, status.Errorf(code, "the batch is rejected"))
				if f.storedDigest = nil; expectedStatus == http.StatusOK {
					f.storedDigest = new(f.service.digester.digestPayload(record.Traces, body))
				}
				for _, ingestID := range []string{"", "batch"} {
					f.requireStatus(expectedStatus, "/v1/traces", body, ingestIDHeader, ingestID)
					f.requireStatus(expectedStatus, "/v1/traces", compressed.Bytes(), ingestIDHeader, ingestID, "Content-Encoding", "gzip")
				}
			}
		}
	})
}

package ingest

import (
	"bytes"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
)

func TestGzipBodyIsForwardedAsItCame(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		body := generateBody(record.Traces, 100)
		input, digest := encoders["gzip"](body), f.service.digester.digestPayload(record.Traces, body)
		f.requireStatus(200, "/v1/traces", input, "Content-Encoding", "gzip")
		if request := f.getLastRequest(); !bytes.Equal(request.Gzip, input) || request.ID != digest || request.RecordCount != 100 {
			t.Errorf("without an ingest ID the leader got %d gzip bytes, ID %x and %d records, expected %d, %x and 100", len(request.Gzip), request.ID, request.RecordCount, len(input), digest)
		}
		// The mock leader asks for the body of a request that has none.
		f.requireStatus(200, "/v1/traces", input, "Content-Encoding", "gzip", ingestIDHeader, "key")
		if first, second := f.requests[1], f.requests[2]; !bytes.Equal(first.Gzip, input) || first.Body != nil || second.Gzip != nil || second.PayloadDigest != digest || first.ID != second.ID {
			t.Errorf("with an ingest ID the leader got %+v and then %+v, expected the gzip body and then the decompressed one", first, second)
		}
	})
}

package ingest

import (
	"net/http"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

func TestLimitedTokenIsToldWhenToRetry(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		config, body := f.service.config, generateBody(record.Traces, 1)
		config.View.Map().IngestRules.TokenLimits = []settings.TokenLimit{{Token: config.Meter.DigestToken("sender"), RecordsPerSecond: 100}}
		// The first batch is underestimated, so the lease of the second pays for both: 9.6 s, of which 2 s are the burst.
		f.setReply(&protocol.AppendResponse{RecordCount: 575}, nil)
		f.requireStatus(http.StatusOK, "/v1/traces", body)
		f.requireStatus(http.StatusOK, "/v1/traces", body)
		if actual := f.requireStatus(http.StatusServiceUnavailable, "/v1/traces", body).header.Get("Retry-After"); actual != "8" {
			t.Errorf("Retry-After is %q, expected 8", actual)
		}
		_, err := ptraceotlp.NewGRPCClient(f.dialGRPC(f.grpcAddress, insecure.NewCredentials())).Export(f.newGRPCContext(), newTraceRequest(t, 1))
		if failure := grpcstatus.Convert(err); failure.Code() != codes.Unavailable || failure.Details()[0].(*errdetails.RetryInfo).GetRetryDelay().AsDuration() != 8*time.Second {
			t.Errorf("Export() = %v with %v, expected UNAVAILABLE with a delay of 8 s", err, failure.Details())
		}
		time.Sleep(8 * time.Second)
		f.requireStatus(http.StatusOK, "/v1/traces", body)
	})
}

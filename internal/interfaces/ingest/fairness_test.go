package ingest

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// receiveFrom passes the body of caller to the service.
func (f *fixture) receiveFrom(caller string, body io.Reader, declaredBytes int64) error {
	source := newRequestBody(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/logs", body), time.Now())
	_, err := f.service.receive(source, declaredBytes, compressionNone, submission{caller: caller, signal: record.Logs, ingestID: "batch"})
	return err
}

func TestStalledUploadsOfOneCallerLeaveMemoryForOthers(t *testing.T) {
	const uploadBytes, budgetBytes = 410 << 10, 32 << 20
	body := string(generateBody(record.Logs, 500))
	for _, declaredBytes := range []int64{uploadBytes + 1, 8 * uploadBytes, -1} {
		runSimulated(t, Config{BudgetBytes: budgetBytes, MaxBodyBytes: budgetBytes}, func(t *testing.T, f *fixture) {
			stalled, writer := io.Pipe()
			var uploads sync.WaitGroup
			defer uploads.Wait()
			defer writer.Close()
			for range 200 {
				// An upload ends early, so each one fails.
				uploads.Go(func() {
					_ = f.receiveFrom("phones", io.MultiReader(strings.NewReader(strings.Repeat("\xff", uploadBytes)), stalled), declaredBytes)
				})
				synctest.Wait()
			}
			if usedBytes := f.service.budget.usedBytes.Load(); usedBytes > budgetBytes*4/5 {
				t.Errorf("uploads that declare %d bytes hold %d, expected three quarters of %d", declaredBytes, usedBytes, budgetBytes)
			}
			require.NoError(t, f.receiveFrom("gateway", strings.NewReader(body), int64(len(body))))
		})
	}
}

func TestStalledUploadsOfSeveralCallersLeaveMemoryForOthers(t *testing.T) {
	const budgetBytes = 32 << 20
	body := string(generateBody(record.Logs, 500))
	runSimulated(t, Config{BudgetBytes: budgetBytes, MaxBodyBytes: budgetBytes}, func(t *testing.T, f *fixture) {
		stalled, writer := io.Pipe()
		var uploads sync.WaitGroup
		defer uploads.Wait()
		defer writer.Close()
		for _, caller := range []string{"phones", "tablets", "cars"} {
			for range 200 {
				uploads.Go(func() { _ = f.receiveFrom(caller, stalled, 100<<10) }) // It ends early, so it fails.
				synctest.Wait()
			}
			require.NoError(t, f.receiveFrom("gateway", strings.NewReader(body), int64(len(body))))
		}
	})
}

// The leader has room for the quiet caller, so the forwarder must not refuse it.
func TestFloodAtALeaderSparesAnotherCaller(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		flood, quiet := generateBody(record.Logs, 500), generateBody(record.Logs, 1)
		f.reply = func(_ context.Context, request *protocol.AppendRequest) (*protocol.AppendResponse, error) {
			if slices.Equal(request.Body, flood) {
				return nil, status.Errorf(status.Overloaded, "the partition is overloaded")
			}
			return &protocol.AppendResponse{}, nil
		}
		_ = f.receiveFrom("flood", strings.NewReader(string(flood)), -1) // The leader refuses it.
		if err := f.receiveFrom("quiet", strings.NewReader(string(quiet)), -1); err != nil {
			t.Errorf("the quiet caller got %v", err)
		}
	})
}

package ingest

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

func TestRestorationOfTheLargestBatchFitsTheBudget(t *testing.T) {
	body, errRead := generateBody(record.Traces, 4000), errors.New("the restoration has started to read")
	runSimulated(t, Config{MaxBodyBytes: len(body), BudgetBytes: 4 * int64(len(body))}, func(t *testing.T, f *fixture) {
		config := &f.service.config
		config.Restorer = &partition.Restorer{
			View: config.View, Router: config.Router, Transport: config.Transport, Clock: config.Clock, Retention: time.Hour,
			ReadTombstones: func(context.Context, bool) (*tombstone.View, error) { return nil, errRead },
		}
		f.reply = func(_ context.Context, request *partition.AppendRequest) (*partition.AppendResponse, error) {
			if request.IsLookup {
				return nil, status.Errorf(status.NotFound, "the ID is unused")
			}
			return &partition.AppendResponse{Offset: 7, PartialLossCount: 1, ArrivalSeconds: uint64(config.Clock.Now().Unix())}, nil
		}
		if reply := f.requireStatus(http.StatusServiceUnavailable, "/v1/traces", body); !strings.Contains(string(reply.body), errRead.Error()) {
			t.Errorf("the answer is %q, expected %q", reply.body, errRead)
		}
	})
}

package ingest

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition"
)

// A synchronous logger sends its next line when it has the answer, however long an election has delayed that.
func TestEqualLogRequestRightAfterAnAnswerIsRepeated(t *testing.T) {
	body := generateBody(record.Logs, 1)
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		var actual partition.ArrivalKind
		f.reply = func(_ context.Context, request *partition.AppendRequest) (*partition.AppendResponse, error) {
			actual = request.Arrival
			time.Sleep(2 * time.Second)
			return &partition.AppendResponse{}, nil
		}
		for index, expected := range []partition.ArrivalKind{partition.ArrivalOrdinary, partition.ArrivalRepeated, partition.ArrivalOrdinary} {
			time.Sleep(time.Duration(index) * 400 * time.Millisecond)
			if f.requireStatus(http.StatusOK, "/v1/logs", body); actual != expected {
				t.Errorf("request %d has the arrival kind %d, expected %d", index, actual, expected)
			}
		}
	})
}

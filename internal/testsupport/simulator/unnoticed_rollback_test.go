package simulator

import (
	"net/http"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/loadtools/verify"
)

func TestRollbackExcusesANewPositionOnlyForAnUncommittedAnswer(t *testing.T) {
	const stoppedAt = 10 * time.Second
	for _, test := range []struct {
		answeredAt       time.Duration
		committedThrough uint64
		isExcused        bool
	}{
		{stoppedAt - commitStoreDelay/2, 6, true},
		{stoppedAt - commitStoreDelay/2, 7, false},
		{stoppedAt - time.Second, 7, false},
	} {
		history := &verify.History{Epoch: time.Unix(1000, 0), Batches: []verify.Batch{{IngestID: "batch"}}, Operations: []verify.Operation{
			{Kind: verify.KindIngest, Start: test.answeredAt, End: test.answeredAt, Status: http.StatusOK, Position: "0:7"},
			{Kind: verify.KindIngest, Start: stoppedAt, End: stoppedAt}, // The stop interrupts this retry.
			{Kind: verify.KindIngest, Start: time.Minute, End: time.Minute, Status: http.StatusOK, Position: "0:9"},
		}}
		UnnoticedRollback{
			Leader: new(Machine), CopiedAt: history.Epoch, StoppedAt: history.Epoch.Add(stoppedAt), StartedAt: history.Epoch.Add(2 * stoppedAt), CommittedThrough: test.committedThrough,
		}.exemptBatches(history)
		if first, last := history.Operations[0].Position, history.Operations[2].Position; (first == last) != test.isExcused {
			t.Errorf("%+v: the check compares the positions %q and %q", test, first, last)
		}
	}
}

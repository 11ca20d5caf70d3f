package simulator

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/verify"
)

// newLostBatchList returns the losses of a recovery that runs from 20 s to 30 s of a history with the epoch 0.
func newLostBatchList() (losses lossList) {
	losses.Recoveries, losses.lostBatches, losses.firstCallAt = []client.Recovery{{}}, [][]client.OffsetRange{{{Through: 10}}}, time.Unix(20, 0)
	return losses
}

func newAttempt(batchIndex int, start time.Duration, status int, position string) verify.Operation {
	return verify.Operation{Kind: verify.KindIngest, Batch: batchIndex, Start: start, End: start + time.Second, Status: status, Position: position}
}

func TestConflictIsFinalUnlessALossHasFreedTheID(t *testing.T) {
	unknown, winner := newAttempt(0, time.Second, http.StatusServiceUnavailable, ""), newAttempt(1, 40*time.Second, http.StatusOK, "0:11")
	lateConflict := newAttempt(0, 50*time.Second, http.StatusConflict, "")
	for name, test := range map[string]struct {
		operations []verify.Operation
		isFinal    bool
	}{
		"stored before the loss": {[]verify.Operation{lateConflict, unknown, winner, {Kind: verify.KindQuery, Start: 5 * time.Second, Records: []verify.RecordID{0}}}, false},
		"read after the 409":     {[]verify.Operation{lateConflict, unknown, winner, {Kind: verify.KindQuery, Start: time.Minute, Records: []verify.RecordID{0}}}, true},
		"counted after the 409":  {[]verify.Operation{lateConflict, unknown, winner, {Kind: verify.KindCount, Start: time.Minute, BatchCounts: map[int]int{0: 1}}}, true},
		"no other payload":       {[]verify.Operation{lateConflict, unknown}, true},
		"no earlier attempt":     {[]verify.Operation{lateConflict, winner}, true},
		"winner before the loss": {[]verify.Operation{lateConflict, unknown, newAttempt(1, 3*time.Second, http.StatusOK, "0:9")}, true},
		"409 before the loss":    {[]verify.Operation{newAttempt(0, 10*time.Second, http.StatusConflict, ""), unknown}, true},
	} {
		history := &verify.History{Epoch: time.Unix(0, 0), Batches: []verify.Batch{{IngestID: "a"}, {IngestID: "a"}}, Operations: test.operations}
		if newLostBatchList().exemptLateConflicts(history, 30*time.Second); (history.Operations[0].Status == http.StatusConflict) != test.isFinal {
			t.Errorf("%s: the status is %d, expected a final 409: %t", name, history.Operations[0].Status, test.isFinal)
		}
	}
}

func TestOnlyTheRetryOfALostBatchMayOmitRecordsWithATrace(t *testing.T) {
	first, retry, replay := newAttempt(0, time.Second, http.StatusOK, "0:9"), newAttempt(0, 40*time.Second, http.StatusOK, "0:11"), newAttempt(0, 40*time.Second, http.StatusOK, "0:9")
	complete := retry
	retry.RejectedCount, replay.RejectedCount = 1, 1
	for name, test := range map[string]struct {
		attempts    []verify.Operation
		linkHorizon time.Duration
		expected    []int
	}{
		"retry beyond the horizon":      {[]verify.Operation{first, retry}, 15 * time.Second, []int{1}},
		"retry within the horizon":      {[]verify.Operation{first, retry}, 12 * time.Hour, nil},
		"retry without rejections":      {[]verify.Operation{first, complete}, 15 * time.Second, nil},
		"replay":                        {[]verify.Operation{first, replay}, 15 * time.Second, nil},
		"young batch of an old history": {[]verify.Operation{newAttempt(0, 19*time.Second, http.StatusServiceUnavailable, ""), retry}, 6 * time.Minute, nil},
		"first attempt":                 {[]verify.Operation{retry}, 15 * time.Second, nil},
	} {
		batch := verify.Batch{Subjects: []int{-1, -1}, Contexts: []verify.Context{{}, {Trace: 1}}}
		history := &verify.History{Epoch: time.Unix(0, 0), LinkHorizon: test.linkHorizon, Batches: []verify.Batch{batch}, Operations: test.attempts}
		if newLostBatchList().exemptOmittedRecords(history, 30*time.Second); !slices.Equal(history.Batches[0].OmissibleOrdinals, test.expected) {
			t.Errorf("%s: OmissibleOrdinals = %v, expected %v", name, history.Batches[0].OmissibleOrdinals, test.expected)
		}
	}
}

func TestNoRetryMayOmitARecordWithAnIdentity(t *testing.T) {
	first, retry := newAttempt(0, time.Second, http.StatusOK, "0:9"), newAttempt(0, 40*time.Second, http.StatusOK, "0:11")
	retry.RejectedCount = 1
	contexts := []verify.Context{{Trace: 1}, {Trace: 1, IsMention: true}, {Trace: 1, IsKeyless: true}, {Trace: 1, HasDriver: true}, {Trace: 1}}
	batch := verify.Batch{Subjects: []int{-1, 0, 1, 2, 3}, Contexts: contexts}
	history := &verify.History{Epoch: time.Unix(0, 0), LinkHorizon: 15 * time.Second, Batches: []verify.Batch{batch}, Operations: []verify.Operation{first, retry}}
	if newLostBatchList().exemptOmittedRecords(history, 30*time.Second); !slices.Equal(history.Batches[0].OmissibleOrdinals, []int{0, 1, 2}) {
		t.Errorf("OmissibleOrdinals = %v, expected [0 1 2]", history.Batches[0].OmissibleOrdinals)
	}
}

func TestMalformedRecordExcusesNoOmission(t *testing.T) {
	first, retry := newAttempt(0, time.Second, http.StatusOK, "0:9"), newAttempt(0, 40*time.Second, http.StatusOK, "0:11")
	retry.RejectedCount = 1
	batch := verify.Batch{Subjects: []int{-1, -1}, Contexts: []verify.Context{{Trace: 1, IsMalformed: true}, {Trace: 1}}}
	history := &verify.History{Epoch: time.Unix(0, 0), LinkHorizon: 15 * time.Second, Batches: []verify.Batch{batch}, Operations: []verify.Operation{first, retry}}
	if newLostBatchList().exemptOmittedRecords(history, 30*time.Second); history.Batches[0].OmissibleOrdinals != nil {
		t.Errorf("OmissibleOrdinals = %v, expected none", history.Batches[0].OmissibleOrdinals)
	}
}

func TestLogMayOmitRecordsWithATraceOnlyAfterAnErasure(t *testing.T) {
	first, retry := newAttempt(0, time.Second, http.StatusOK, "0:9"), newAttempt(0, 30*time.Second, http.StatusOK, "0:9")
	first.RejectedCount = 1
	for name, test := range map[string]struct {
		operations             []verify.Operation
		isWhole, isSecondSaved bool
		lostLinkTrace          int
		expected               []int
	}{
		"no retry":                 {operations: []verify.Operation{first}},
		"retry with drops":         {operations: []verify.Operation{first, retry}},
		"record in a shard":        {operations: []verify.Operation{first}, isSecondSaved: true, lostLinkTrace: 1},
		"lost link shard":          {operations: []verify.Operation{first}, lostLinkTrace: 2, expected: []int{2}},
		"batch is lost as a whole": {operations: []verify.Operation{first, retry}, isWhole: true, lostLinkTrace: 2},
	} {
		losses, readable := newLostBatchList(), readablePositions{}
		if losses.Recoveries[0].LostThrough = new(uint64(10)); !test.isWhole {
			losses.lostBatches = nil
		}
		if test.isSecondSaved {
			readable.shards.holders = []uint64{0, 1}
		}
		losses.readable = map[string]readablePositions{getRecoveryKey(losses.Recoveries[0]): readable}
		losses.hasLostLinkShard = func(trace int) bool { return trace == test.lostLinkTrace }
		batch := verify.Batch{Subjects: []int{-1, -1, -1}, Contexts: []verify.Context{{}, {Trace: 1}, {Trace: 2}}}
		history := &verify.History{Epoch: time.Unix(0, 0), LinkHorizon: 12 * time.Hour, Batches: []verify.Batch{batch}, Operations: test.operations}
		if losses.exemptOmittedRecords(history, 30*time.Second); !slices.Equal(history.Batches[0].OmissibleOrdinals, test.expected) {
			t.Errorf("%s: OmissibleOrdinals = %v, expected %v", name, history.Batches[0].OmissibleOrdinals, test.expected)
		}
	}
}

func TestOnlyTheRetryOfAFreedIDStartsANewRetention(t *testing.T) {
	history := &verify.History{Epoch: time.Unix(0, 0), Operations: []verify.Operation{
		newAttempt(0, time.Second, http.StatusOK, "0:9"), newAttempt(1, time.Second, http.StatusOK, "0:11"), newAttempt(0, 5*time.Second, 0, ""),
		newAttempt(0, 40*time.Second, 0, ""), newAttempt(0, 42*time.Second, http.StatusOK, "0:12"), newAttempt(0, 44*time.Second, http.StatusOK, "0:12"),
		newAttempt(0, 46*time.Second, http.StatusConflict, ""), newAttempt(1, 50*time.Second, http.StatusOK, "0:13"),
	}}
	newLostBatchList().markLaterArrivals(history)
	for index, attempt := range history.Operations {
		if expected := index == 3 || index == 4; attempt.MayStoreAgain != expected {
			t.Errorf("attempt %d: MayStoreAgain = %t, expected %t", index, attempt.MayStoreAgain, expected)
		}
	}
}

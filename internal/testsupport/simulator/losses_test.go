package simulator

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/verify"
)

func TestLostLogExemptsOnlyItsOwnPositions(t *testing.T) {
	lastKeptOffset := uint64(29)
	losses := lossList{Recoveries: []client.Recovery{{MayBeLostAfter: &lastKeptOffset}}}
	kept, lost, retried := acknowledgedRecord{1, "0:29"}, acknowledgedRecord{2, "0:38"}, acknowledgedRecord{2, "0:1099511627884"}
	missing := map[acknowledgedRecord]missingCopy{}
	for index, key := range []acknowledgedRecord{kept, lost, retried} {
		recordHolders(missing, key, 1, []string{"n1"}, time.Unix(int64(index), 0), "committed in shards")
	}
	losses.exemptRunCopies(missing)
	for key, expected := range map[acknowledgedRecord]bool{kept: true, lost: false, retried: true} {
		if _, isReported := missing[key]; isReported != expected {
			t.Errorf("the single copy of %v is reported: %t, expected %t", key, isReported, expected)
		}
	}
}

func TestRecoveryExemptsOnlyTheAnswersThatItCanLose(t *testing.T) {
	const first, second, third = "0:10", "0:1099511627884", "0:1099511627890"
	type attempts = []verify.Operation
	for name, test := range map[string]struct {
		hasOutcome, isValid bool
		retries             attempts
	}{
		"new answer for a lost batch, and its replay": {false, true, attempts{{Start: time.Minute, Position: second}, {Start: time.Hour, Position: second, IsReplayed: true}}},
		"two new answers for a lost batch":            {false, false, attempts{{Start: time.Minute, Position: second}, {Start: time.Hour, Position: third}}},
		"new answer before the recovery":              {false, false, attempts{{Start: 2 * time.Second, Position: "0:11"}}},
		"replay of a stored outcome":                  {true, true, attempts{{Start: time.Minute, Position: first, IsReplayed: true}}},
		"new answer despite a stored outcome":         {true, false, attempts{{Start: time.Minute, Position: second}}},
	} {
		recovery := client.Recovery{MayBeLostAfter: new(uint64(5)), IdempotencyRecordsLost: true}
		losses := lossList{Recoveries: []client.Recovery{recovery}, hasLostStorage: map[uint32]bool{0: true}}
		stored := map[string]bool{first: test.hasOutcome}
		losses.firstCallAt, losses.readable = time.Unix(20, 0), map[string]readablePositions{getRecoveryKey(recovery): {storage: readableCopies{positions: stored}, outcomeAudit: outcomeAudit{inOutcomes: stored}}}
		history := &verify.History{Epoch: time.Unix(0, 0), Batches: []verify.Batch{{IngestID: "a"}}, Operations: slices.Concat(attempts{{Position: first}}, test.retries)}
		for index := range history.Operations {
			attempt := &history.Operations[index]
			attempt.Kind, attempt.Status, attempt.End = verify.KindIngest, http.StatusOK, attempt.Start+time.Second
		}
		recoveredAt := time.Unix(30, 0)
		err := checkRetryAnswers(history, func(answer, attempt *verify.Operation, _ []*verify.Operation) bool {
			return losses.mayForgetAnswer(history, recoveredAt, answer, attempt)
		})
		if (err == nil) != test.isValid {
			t.Errorf("%s: checkRetryAnswers() = %v, expected valid: %t", name, err, test.isValid)
		}
		if losses.exemptBatches(history, recoveredAt); test.isValid && history.Operations[1].Status != http.StatusOK {
			t.Errorf("%s: the retry has status %d, expected it to promise its records", name, history.Operations[1].Status)
		}
	}
}

func TestLostLogExemptsNoBatchOfASurvivingShard(t *testing.T) {
	recovery := client.Recovery{MayBeLostAfter: new(uint64(5))}
	regrouped := readablePositions{shards: readableCopies{positions: map[string]bool{"0:10": true}}}
	losses := lossList{Recoveries: []client.Recovery{recovery}}
	losses.readable = map[string]readablePositions{getRecoveryKey(recovery): regrouped}
	for position, expected := range map[string]bool{"0:10": false, "0:11": true} {
		if mayBeLost := losses.mayBeLost(position); mayBeLost != expected {
			t.Errorf("mayBeLost(%s) = %t, expected %t", position, mayBeLost, expected)
		}
	}
}

func TestConflictBeforeARecoveryStaysFinal(t *testing.T) {
	for lastStart, expectedStatus := range map[time.Duration]int{10 * time.Second: http.StatusConflict, time.Minute: 0} {
		losses := lossList{Recoveries: []client.Recovery{{MayBeLostAfter: new(uint64(5))}}}
		losses.firstCallAt = time.Unix(20, 0)
		history := &verify.History{Epoch: time.Unix(0, 0), Batches: []verify.Batch{{IngestID: "a"}, {IngestID: "a"}}, Operations: []verify.Operation{
			{Batch: 0, Status: http.StatusServiceUnavailable},
			{Batch: 1, Start: 2 * time.Second, Status: http.StatusOK, Position: "0:10"},
			{Batch: 0, Start: 4 * time.Second, Status: http.StatusConflict},
			{Batch: 0, Start: lastStart, Status: http.StatusServiceUnavailable},
		}}
		for index := range history.Operations {
			attempt := &history.Operations[index]
			attempt.Kind, attempt.End = verify.KindIngest, attempt.Start+time.Second
		}
		if losses.exemptBatches(history, time.Unix(30, 0)); history.Operations[2].Status != expectedStatus {
			t.Errorf("with a last attempt at %s, the conflict has status %d, expected %d", lastStart, history.Operations[2].Status, expectedStatus)
		}
	}
}

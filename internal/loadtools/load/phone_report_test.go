package load

import (
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

func TestVerifyAnswers(t *testing.T) {
	newEntry := func(entryStage stage, batchIndex int, ack client.Ack) journalEntry {
		ack.AttemptCount = max(ack.AttemptCount, 1)
		return journalEntry{Kind: entryAcknowledged, Stage: entryStage, BatchIndex: batchIndex, Ack: ack}
	}
	stored, dropped := newEntry(stageOnline, 0, client.Ack{}), newEntry(stageReplay, 1, client.Ack{RejectedCount: 10})
	for name, testCase := range map[string]struct {
		entries                                          []journalEntry
		expectedMin, expectedMax, expectedViolationCount int64
	}{
		"a retry across the erasure is dropped": {[]journalEntry{stored, dropped, newEntry(stageLateRetry, 0, client.Ack{Replayed: true})}, 20, 20, 0},
		"a failed attempt may have arrived":     {[]journalEntry{stored, newEntry(stageReplay, 1, client.Ack{RejectedCount: 10, AttemptCount: 3})}, 10, 30, 0},
		"a replay was accepted":                 {[]journalEntry{stored, newEntry(stageReplay, 1, client.Ack{})}, 10, 10, 1},
		"a retry got a new answer":              {[]journalEntry{stored, dropped, newEntry(stageLateRetry, 0, client.Ack{Replayed: true, RejectedCount: 10})}, 20, 20, 1},
		"the buffer lost a batch":               {[]journalEntry{stored}, 0, 0, 1},
	} {
		run := &phonesRun{
			config:   PhonesConfig{Workload: workload.Config{BatchSize: 10}, RoundCount: 1, OnlineBatchCount: 1, OfflineBatchCount: 1},
			erasures: map[workload.Rider]phoneErasure{0: {firstStage: stageReplay}},
		}
		var report PhonesReport
		minCount, maxCount := run.verifyAnswers(&report, 0, testCase.entries)
		if minCount != testCase.expectedMin || maxCount != testCase.expectedMax || int64(report.ViolationCount) != testCase.expectedViolationCount {
			t.Errorf("%s: drops %d to %d with violations %q, expected %d to %d with %d", name, minCount, maxCount, report.Descriptions, testCase.expectedMin, testCase.expectedMax, testCase.expectedViolationCount)
		}
	}
}

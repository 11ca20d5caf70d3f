package verify

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// newTimedHistory returns a history in which each operation starts at the second of its key and takes 0.5 s.
func newTimedHistory(batches []Batch, operations map[int]Operation) *History {
	history := &History{Name: "one", Epoch: time.Unix(0, 0), Batches: batches}
	for second, operation := range operations {
		operation.Start = time.Duration(second) * time.Second
		operation.End = operation.Start + time.Second/2
		history.Operations = append(history.Operations, operation)
	}
	return history
}

func expectOnlyRule(t *testing.T, report *Report, expected Rule) {
	t.Helper()
	if rules := slices.Collect(maps.Keys(report.ViolationCounts)); len(rules) > 1 || append(rules, "")[0] != expected {
		t.Errorf("violations = %v, expected rule %q", report.Violations, expected)
	}
}

func TestBatchThatIsStoredAgainHasANewRetention(t *testing.T) {
	for name, test := range map[string]struct {
		readSecond    int
		mayStoreAgain bool
		expected      Rule
	}{
		"before the retry":           {140, true, RuleExpiredRecord},
		"after the retry":            {269, true, ""},
		"after the second retention": {273, true, RuleExpiredRecord},
		"after an ordinary retry":    {160, false, RuleExpiredRecord},
	} {
		t.Run(name, func(t *testing.T) {
			operations := map[int]Operation{0: {Kind: KindIngest, Status: 200, Position: "0:1"}}
			for second := 1; second < 300; second++ {
				operations[second] = Operation{Kind: KindPage, Status: 200, Selector: newLogSelector()}
			}
			operations[150] = Operation{Kind: KindIngest, MayStoreAgain: test.mayStoreAgain}
			operations[test.readSecond] = Operation{Kind: KindQuery, Status: 200, Selector: newLogSelector(), Records: []RecordID{0}}
			history := newTimedHistory([]Batch{{Signal: signalLogs, Subjects: []int{4}}}, operations)
			history.Retention, history.ExpiryDelay = 100*time.Second, 20*time.Second
			expectOnlyRule(t, Check(history), test.expected)
		})
	}
}

func TestRetentionIsCountedInUptime(t *testing.T) {
	for name, test := range map[string]struct {
		kind                      Kind
		readSecond, outageSeconds int
		records                   []RecordID
		expected                  Rule
	}{
		"kept":                       {KindQuery, 99, 0, []RecordID{0}, ""},
		"removed early":              {KindQuery, 99, 0, nil, RuleMissingRecord},
		"removed early from Loki":    {KindLokiQuery, 99, 0, nil, RuleMissingRecord},
		"removed":                    {KindQuery, 101, 0, nil, ""},
		"kept within the delay":      {KindQuery, 119, 0, []RecordID{0}, ""},
		"kept too long":              {KindQuery, 123, 0, []RecordID{0}, RuleExpiredRecord},
		"counted too long":           {KindLokiCount, 123, 0, []RecordID{0}, RuleExpiredRecord},
		"kept in an export":          {KindDownload, 123, 0, []RecordID{0}, ""},
		"kept during an outage":      {KindQuery, 140, 30, []RecordID{0}, ""},
		"kept longer than an outage": {KindQuery, 155, 30, []RecordID{0}, RuleExpiredRecord},
	} {
		t.Run(name, func(t *testing.T) {
			operations := map[int]Operation{0: {Kind: KindIngest, Status: 200, Position: "0:1"}}
			for second := 1; second < 200; second++ {
				if second < 10 || second >= 10+test.outageSeconds {
					operations[second] = Operation{Kind: KindPage, Status: 200, Selector: newLogSelector()}
				}
			}
			operations[test.readSecond] = Operation{
				Kind: test.kind, Status: 200, Selector: newLogSelector(), Records: test.records, BatchCounts: map[int]int{0: len(test.records)},
			}
			history := newTimedHistory([]Batch{{Signal: signalLogs, Subjects: []int{4}}}, operations)
			history.Retention, history.ExpiryDelay = 100*time.Second, 20*time.Second
			expectOnlyRule(t, Check(history), test.expected)
		})
	}
}

func TestLabelSearchMustFindOnlyLabeledSubjects(t *testing.T) {
	for expected, records := range map[Rule][]RecordID{"": {0}, RuleMissingRecord: {1}, RuleDuplicateRecord: {0, 0}} {
		expectOnlyRule(t, Check(newTimedHistory([]Batch{{Signal: signalMetrics, Subjects: []int{4, 4}}}, map[int]Operation{
			0:  {Kind: KindIngest, Status: 200, Position: "0:1"},
			40: {Kind: KindPrometheusQuery, Status: 200, Selector: &Selector{Signal: signalMetrics, EndBatch: 1, Subject: 4}, Records: records},
		})), expected)
	}
}

// newLossOperations has a loss at second 50 of what followed second 10. Subject 1 is erased before
// second 10. The erasure of subject 2 is completed and then lost, and that of subject 3 lost while it is open.
func newLossOperations(isRestore bool) map[int]Operation {
	state := func(id string, sequence uint64, isCompleted bool) []ErasureState {
		return []ErasureState{{ID: id, Sequence: sequence, IsCompleted: isCompleted}}
	}
	operations := map[int]Operation{
		0:   {Kind: KindIngest, Status: 200, Position: "0:1"},
		2:   {Kind: KindErase, Status: 202, Subject: 1, Erasures: state("a", 1, false)},
		4:   {Kind: KindReceipt, Status: 200, Subject: 1, Erasures: state("a", 1, true), Digest: "r"},
		12:  {Kind: KindErase, Status: 202, Subject: 2, Erasures: state("b", 2, true)},
		14:  {Kind: KindErase, Status: 202, Subject: 3, Erasures: state("c", 3, false)},
		16:  {Kind: KindExportCreate, Status: 202, Export: "e"},
		18:  {Kind: KindErase, Status: 202, Subject: 1, Erasures: state("a", 1, true)},
		40:  {Kind: KindQuery, Status: 200, Selector: newLogSelector(), Records: []RecordID{3}},
		60:  {Kind: KindStatus, Status: 404, Subject: 2},
		62:  {Kind: KindExportStatus, Status: 404, Export: "e"},
		64:  {Kind: KindReceipt, Status: 200, Subject: 1, Erasures: state("a", 1, true), Digest: "r"},
		66:  {Kind: KindIngest, Status: 200, Position: "0:1", IsReplayed: true},
		100: {Kind: KindQuery, Status: 200, Selector: newLogSelector(), Records: []RecordID{2, 3}},
		102: {Kind: KindErase, Status: 202, Subject: 3, Erasures: state("d", 1<<30, false)},
		104: {Kind: KindQuery, Status: 200, Selector: newLogSelector(), Records: []RecordID{3}},
	}
	if isRestore {
		operations[65] = Operation{Kind: KindQuery, Status: 200, Selector: newLogSelector()}
		operations[66] = Operation{Kind: KindIngest, Status: 200, Position: "1:1", RejectedCount: 1}
	}
	return operations
}

func TestLossExcusesOnlyWhatTheManualAllows(t *testing.T) {
	setRecords := func(records ...RecordID) func(*Operation) { return func(o *Operation) { o.Records = records } }
	for name, test := range map[string]struct {
		second                            int
		mutate                            func(*Operation)
		expectedRecovery, expectedRestore Rule
	}{
		"valid":                         {0, func(*Operation) {}, "", ""},
		"record is missing before":      {40, setRecords(), RuleMissingRecord, RuleMissingRecord},
		"record is missing after":       {100, setRecords(), RuleMissingRecord, RuleMissingRecord},
		"saved tombstone is lost":       {100, setRecords(0, 3), RuleErasedRecord, RuleErasedRecord},
		"completed tombstone is lost":   {100, setRecords(1, 3), RuleErasedRecord, ""},
		"repeated erasure hides nobody": {104, setRecords(2, 3), RuleErasedRecord, RuleErasedRecord},
		"saved request is lost":         {60, func(o *Operation) { o.Subject = 1 }, RuleStatus, RuleStatus},
		"receipt changes":               {64, func(o *Operation) { o.Digest = "other" }, RuleReceipt, RuleReceipt},
		"sequence is used twice":        {102, func(o *Operation) { o.Erasures[0].Sequence = 2 }, RuleSequence, RuleSequence},
		"ingest ID is lost":             {66, func(o *Operation) { o.Position = "2:1" }, RuleRetryAnswer, ""},
	} {
		for isRestore, expected := range map[bool]Rule{false: test.expectedRecovery, true: test.expectedRestore} {
			t.Run(name, func(t *testing.T) {
				history := newTimedHistory([]Batch{{Signal: signalLogs, Subjects: []int{1, 2, 3, 4}}}, newLossOperations(isRestore))
				test.mutate(findOperation(history, test.second))
				expectOnlyRule(t, CheckAcrossLosses([]LedgerLoss{{KeptUntil: time.Unix(10, 0), LostAt: time.Unix(50, 0), IsRestore: isRestore}}, history), expected)
				if Check(history).ViolationCounts[RuleStatus] == 0 {
					t.Error("an undeclared loss is no violation")
				}
			})
		}
	}
}

func TestLossExcusesNoRequestThroughTheKeptSequence(t *testing.T) {
	for keptSequence, expected := range map[uint64]Rule{1: "", 2: RuleStatus} {
		history := newTimedHistory([]Batch{{Signal: signalLogs, Subjects: []int{1, 2, 3, 4}}}, newLossOperations(false))
		loss := LedgerLoss{KeptUntil: time.Unix(10, 0), KeptSequence: keptSequence, LostAt: time.Unix(50, 0)}
		expectOnlyRule(t, CheckAcrossLosses([]LedgerLoss{loss}, history), expected)
	}
}

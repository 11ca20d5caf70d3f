package verify

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
)

// Record IDs of the valid history. Subject 1 is erased, and subject 4 is not.
const (
	erasedRecord, retainedRecord, anonymousRecord RecordID = 0, 1, 2
	droppedRecord, lateRecord                     RecordID = maxBatchSize, maxBatchSize + 1
	conflictingRecord                             RecordID = 2 * maxBatchSize
	newestRecord                                  RecordID = 4 * maxBatchSize
)

// newValidHistory returns a history without a violation. Each operation takes one
// second and is named by the second at which it starts.
func newValidHistory() *History {
	all := func() *Selector { return &Selector{Signal: signalLogs, EndBatch: unboundedBatch, Subject: noSubject} }
	blocked := func() []ErasureState { return []ErasureState{{ID: "a", Sequence: 7}} }
	completed := func() []ErasureState { return []ErasureState{{ID: "a", Sequence: 7, IsCompleted: true}} }
	history := &History{Version: HistoryVersion, Name: "one", Epoch: time.Unix(1001, 980e6), Batches: []Batch{
		{IngestID: "x", Signal: signalLogs, Subjects: []int{1, 4, noSubject}},
		{IngestID: "y", Signal: signalLogs, Subjects: []int{1, 4}},
		{IngestID: "x", Signal: signalLogs, Subjects: []int{4}},
		{Signal: signalTraces, Subjects: []int{4}},
		{Signal: signalLogs, Subjects: []int{4}},
	}}
	for second, operation := range map[int]Operation{
		0:   {Kind: KindIngest, Status: 503, Batch: 0},
		2:   {Kind: KindIngest, Status: 200, Batch: 0, Position: "0:5", IsReplayed: true},
		4:   {Kind: KindIngest, Status: 409, Batch: 2},
		6:   {Kind: KindIngest, Status: 200, Batch: 3, Position: "1:5"},
		8:   {Kind: KindQuery, Status: 200, Selector: all()},
		10:  {Kind: KindExportCreate, Status: 202, Export: "e"},
		12:  {Kind: KindRevision, Status: 200, Export: "e", Selector: all(), Records: []RecordID{erasedRecord, retainedRecord, anonymousRecord}},
		14:  {Kind: KindDownload, Status: 200, Export: "e", Part: "p", Selector: all(), Records: []RecordID{erasedRecord}},
		16:  {Kind: KindDownload, Status: 200, Export: "e", Part: "q", Selector: all(), Records: []RecordID{retainedRecord}},
		18:  {Kind: KindAbsence, Status: 200, HeadSequence: 6, Erasures: []ErasureState{{ID: "z", Sequence: 6, IsCompleted: true}}},
		20:  {Kind: KindErase, Status: 202, Subject: 1, Erasures: blocked()},
		22:  {Kind: KindReceipt, Status: 409, Subject: 1},
		24:  {Kind: KindDownload, Status: 410, Export: "e", Part: "p", Selector: all()},
		26:  {Kind: KindStatus, Status: 200, Subject: 1, Erasures: completed()},
		28:  {Kind: KindIngest, Status: 200, Batch: 1, Position: "0:9", RejectedCount: 1},
		30:  {Kind: KindIngest, Status: 200, Batch: 0, Position: "0:5", IsReplayed: true},
		32:  {Kind: KindDrops, Status: 200, Subject: 1, Count: 2},
		34:  {Kind: KindReceipt, Status: 200, Subject: 1, DownloadedExports: []string{"e"}, Digest: "r", Erasures: completed(), Removed: client.RemovedRecords{RemovedRecordCount: new(uint64(1))}},
		36:  {Kind: KindReceipt, Status: 200, Subject: 1, DownloadedExports: []string{"e"}, Digest: "r", Erasures: completed()},
		38:  {Kind: KindErase, Status: 202, Subject: 1, Erasures: completed()},
		40:  {Kind: KindEraseConflict, Status: 409, Subject: 1},
		42:  {Kind: KindIngest, Status: 0, Batch: 4},
		44:  {Kind: KindDownload, Status: 410, Export: "e", Part: "p", Selector: all()},
		46:  {Kind: KindDownload, Status: 200, Export: "e", Part: "q", Selector: all(), Records: []RecordID{retainedRecord}},
		48:  {Kind: KindExportStatus, Status: 200, Export: "e", ExportState: "ready", Revision: 2},
		50:  {Kind: KindExportStatus, Status: 200, Export: "e", ExportState: "ready", Revision: 2},
		52:  {Kind: KindExportDelete, Status: 200, Export: "e", ExportState: "expired"},
		54:  {Kind: KindDownload, Status: 410, Export: "e", Part: "q", Selector: all()},
		56:  {Kind: KindErasedCount, Status: 200, Subject: 1},
		58:  {Kind: KindList, Status: 200, IsListHead: true, Erasures: completed()},
		94:  {Kind: KindHistogram, Status: 200, Selector: &Selector{Signal: signalTraces, EndBatch: unboundedBatch, Subject: noSubject, IsErrorOnly: true}, BucketCounts: map[int64]int{}},
		96:  {Kind: KindHistogram, Status: 200, Selector: all(), BucketCounts: map[int64]int{0: 3}},
		98:  {Kind: KindHistogram, Status: 200, Selector: all(), StepSeconds: 2, BucketCounts: map[int64]int{1000: 3, 1002: 1}},
		100: {Kind: KindQuery, Status: 200, Selector: all(), Records: []RecordID{newestRecord, lateRecord, retainedRecord, anonymousRecord}},
		102: {Kind: KindCount, Status: 200, Selector: all(), BatchCounts: map[int]int{0: 2, 1: 1}},
		104: {Kind: KindCount, Status: 200, Selector: all(), MissingPartitions: []uint32{0}},
		106: {Kind: KindTrace, Status: 200, Selector: &Selector{Signal: signalTraces, FirstBatch: 3, EndBatch: 4, Subject: noSubject}, Records: []RecordID{3 * maxBatchSize}},
		108: {Kind: KindAudit, Status: 200},
		110: {Kind: KindControlAudit, Status: 200, Count: 3},
		112: {Kind: KindFinish, Status: 200},
	} {
		operation.Start = time.Duration(second) * time.Second
		operation.End = operation.Start + time.Second
		history.Operations = append(history.Operations, operation)
	}
	return history
}

func findOperation(history *History, second int) *Operation {
	return &history.Operations[slices.IndexFunc(history.Operations, func(o Operation) bool { return o.Start == time.Duration(second)*time.Second })]
}

func TestValidHistoryHasNoViolation(t *testing.T) {
	encoded, err := json.Marshal(newValidHistory())
	if err != nil {
		t.Fatal(err)
	}
	var decoded History
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		t.Fatal(err)
	}
	if report := Check(&decoded); report.ViolationCount != 0 {
		t.Fatalf("violations = %v, expected none", report.Violations)
	}
}

func TestCheckFindsEachViolation(t *testing.T) {
	appendRecord := func(id RecordID) func(*Operation) { return func(o *Operation) { o.Records = append(o.Records, id) } }
	setStatus := func(status int) func(*Operation) { return func(o *Operation) { o.Status, o.Records = status, nil } }
	setCount := func(count int) func(*Operation) { return func(o *Operation) { o.Count = count } }
	setBatchCount := func(batchIndex, count int) func(*Operation) {
		return func(o *Operation) { o.BatchCounts[batchIndex] = count }
	}
	setBucketCount := func(bucket int64, count int) func(*Operation) {
		return func(o *Operation) { o.BucketCounts[bucket] = count }
	}
	for _, test := range []struct {
		name     string
		second   int
		mutate   func(*Operation)
		expected Rule
	}{
		{"500", 0, setStatus(500), RuleStatus},
		{"erasure is forgotten", 26, setStatus(404), RuleStatus},
		{"erasure key is reused", 40, setStatus(202), RuleStatus},
		{"record is corrupt", 100, func(o *Operation) { o.Defect = "wrong time" }, RuleMalformed},
		{"retry has another position", 30, func(o *Operation) { o.Position = "0:11" }, RuleRetryAnswer},
		{"retry has another body", 30, func(o *Operation) { o.Digest = "other" }, RuleRetryAnswer},
		{"retry is not marked", 30, func(o *Operation) { o.IsReplayed = false }, RuleRetryAnswer},
		{"conflict is stored", 4, func(o *Operation) { o.Status, o.Position = 200, "0:7" }, RuleConflict},
		{"retry gets 409", 30, setStatus(409), RuleConflict},
		{"409 without a rival", 42, setStatus(409), RuleConflict},
		{"position is reused", 6, func(o *Operation) { o.Position = "0:5" }, RulePosition},
		{"late arrival is not rejected", 28, func(o *Operation) { o.RejectedCount = 0 }, RuleRejectedCount},
		{"retained record is rejected", 28, func(o *Operation) { o.RejectedCount = 2 }, RuleRejectedCount},
		{"query lacks a record", 100, func(o *Operation) { o.Records = o.Records[:3] }, RuleMissingRecord},
		{"query repeats a record", 100, appendRecord(retainedRecord), RuleDuplicateRecord},
		{"query has an erased record", 100, appendRecord(erasedRecord), RuleErasedRecord},
		{"query has a late arrival", 100, appendRecord(droppedRecord), RuleErasedRecord},
		{"query has a refused record", 100, appendRecord(conflictingRecord), RuleUnexpectedRecord},
		{"query has another signal", 100, appendRecord(3 * maxBatchSize), RuleUnexpectedRecord},
		{"query has a record before it is sent", 8, appendRecord(lateRecord), RuleUnexpectedRecord},
		{"query is not sorted", 100, func(o *Operation) { slices.Reverse(o.Records) }, RuleOrder},
		{"page after the 202 has the subject", 24, func(o *Operation) {
			*o = Operation{Kind: KindPage, Status: 200, Start: o.Start, End: o.End, Selector: o.Selector, Records: []RecordID{erasedRecord}}
		}, RuleErasedRecord},
		{"trace is not found", 106, setStatus(404), RuleMissingRecord},
		{"count is low", 102, setBatchCount(0, 1), RuleMissingRecord},
		{"count has an erased record", 102, setBatchCount(0, 3), RuleErasedRecord},
		{"count is doubled", 102, setBatchCount(0, 4), RuleDuplicateRecord},
		{"count has a refused batch", 102, setBatchCount(2, 1), RuleUnexpectedRecord},
		{"partial count names another partition", 104, func(o *Operation) { o.MissingPartitions[0] = 1 }, RuleMissingRecord},
		{"bucket is low", 98, setBucketCount(1000, 2), RuleMissingRecord},
		{"bucket is absent", 98, func(o *Operation) { delete(o.BucketCounts, 1000) }, RuleMissingRecord},
		{"bucket has an erased record", 98, setBucketCount(1000, 4), RuleErasedRecord},
		{"bucket is doubled", 98, setBucketCount(1002, 2), RuleDuplicateRecord},
		{"bucket is not aligned", 98, setBucketCount(1001, 1), RuleUnexpectedRecord},
		{"count without a step is low", 96, setBucketCount(0, 2), RuleMissingRecord},
		{"count of errors has another status", 94, setBucketCount(0, 1), RuleUnexpectedRecord},
		{"subject of a listed erasure is counted", 56, setCount(1), RuleErasedRecord},
		{"erasure is filed twice", 38, func(o *Operation) { o.Erasures[0] = ErasureState{ID: "b", Sequence: 8} }, RuleSequence},
		{"sequence changes", 38, func(o *Operation) { o.Erasures[0].Sequence = 8 }, RuleSequence},
		{"sequence goes back", 18, func(o *Operation) { o.HeadSequence, o.Erasures[0].Sequence = 9, 9 }, RuleSequence},
		{"list lacks the newest erasure", 58, func(o *Operation) { o.Erasures[0] = ErasureState{ID: "z", Sequence: 6, IsCompleted: true} }, RuleSequence},
		{"state goes back", 38, func(o *Operation) { o.Erasures[0].IsCompleted = false }, RuleStateRegression},
		{"completion during an absence", 18, func(o *Operation) { o.End = 28 * time.Second }, RuleEarlyCompletion},
		{"completion during an absence, by sequence", 18, func(o *Operation) { o.HeadSequence = 5 }, RuleEarlyCompletion},
		{"receipt changes", 36, func(o *Operation) { o.Digest = "other" }, RuleReceipt},
		{"receipt is missing", 36, setStatus(409), RuleReceipt},
		{"receipt lacks a download", 34, func(o *Operation) { o.DownloadedExports = nil }, RuleReceipt},
		{"removed record is not counted", 34, func(o *Operation) { *o.Removed.RemovedRecordCount = 0 }, RuleRemovedCount},
		{"removed record is counted twice", 34, func(o *Operation) { *o.Removed.RemovedRecordCount = 2 }, RuleRemovedCount},
		{"lower bound is 0", 34, func(o *Operation) { *o.Removed.RemovedRecordCount, o.Removed.RemovedRecordCountIsLowerBound = 0, true }, RuleRemovedCount},
		{"drop is not counted", 32, setCount(1), RuleDropCount},
		{"drop is counted too often", 32, setCount(4), RuleDropCount},
		{"export lacks a record", 12, func(o *Operation) { o.Records = o.Records[1:] }, RuleMissingRecord},
		{"export repeats a record", 12, appendRecord(retainedRecord), RuleDuplicateRecord},
		{"download has an erased record", 24, func(o *Operation) { o.Status, o.Records = 200, []RecordID{erasedRecord} }, RuleErasedRecord},
		{"withdrawn part is served", 44, setStatus(200), RuleExport},
		{"part changes", 46, func(o *Operation) { o.Digest = "other" }, RuleExport},
		{"untouched part is withdrawn", 46, setStatus(410), RuleExport},
		{"revision goes back", 50, func(o *Operation) { o.Revision = 1 }, RuleExport},
		{"deleted export is served", 54, setStatus(200), RuleExport},
		{"subject is on a disk", 108, setCount(1), RuleAudit},
		{"audit finds nothing", 110, setCount(0), RuleControlAudit},
		{"cluster does not recover", 112, setStatus(0), RuleLiveness},
	} {
		t.Run(test.name, func(t *testing.T) {
			history := newValidHistory()
			test.mutate(findOperation(history, test.second))
			if report := Check(history); report.ViolationCounts[test.expected] == 0 {
				t.Fatalf("violations = %v, expected one of rule %s", report.Violations, test.expected)
			}
		})
	}
}

func TestReceiptCountsABatchAgainOnlyForARetryAfterALogRecovery(t *testing.T) {
	retry := Operation{Kind: KindIngest, Start: 2 * time.Second, End: 3 * time.Second}
	replay, lateRetry := retry, Operation{Kind: KindIngest, Start: time.Minute, End: 2 * time.Minute}
	replay.IsReplayed = true
	for _, test := range []struct {
		name             string
		logRecoveryCount int
		retries          []Operation
		expectedMaxCount uint64
	}{
		{"retries without a recovery", 0, []Operation{retry, retry}, 2},
		{"recovery without a retry", 1, nil, 2},
		{"retry is replayed", 1, []Operation{replay}, 2},
		{"retry follows the completion", 1, []Operation{lateRetry}, 2},
		{"one recovery", 1, []Operation{retry, retry}, 4},
		{"two recoveries", 2, []Operation{retry, retry}, 6},
	} {
		for count, expected := range map[uint64]map[Rule]int{test.expectedMaxCount: nil, test.expectedMaxCount + 1: {RuleRemovedCount: 1}} {
			completed := []ErasureState{{ID: "a", Sequence: 1, IsCompleted: true}}
			history := &History{
				Batches: []Batch{{IngestID: "x", Signal: signalLogs, Subjects: []int{1, 4, 1}, LogRecoveryCount: test.logRecoveryCount}},
				Operations: append([]Operation{
					{Kind: KindIngest, End: time.Second},
					{Kind: KindErase, Status: 202, Start: 4 * time.Second, End: 5 * time.Second, Subject: 1, Erasures: completed},
					{
						Kind: KindReceipt, Status: 200, Start: 6 * time.Second, End: 7 * time.Second, Subject: 1, Erasures: completed,
						Removed: client.RemovedRecords{RemovedRecordCount: &count},
					},
				}, test.retries...),
			}
			if report := Check(history); !maps.Equal(report.ViolationCounts, expected) {
				t.Errorf("%s: violations for a count of %d = %v, expected %v", test.name, count, report.Violations, expected)
			}
		}
	}
}

func TestSubjectSearchMustFindAnAliasOnceItIsAdded(t *testing.T) {
	for changeSecond, expectedCount := range map[time.Duration]int{50: 1, 70: 0} {
		history := &History{
			SubjectsPerAlias: 2,
			Batches:          []Batch{{Signal: signalLogs, Subjects: []int{addedAliasVariant: 3}}},
			Operations: []Operation{
				{Kind: KindIngest, Status: 200, End: time.Second, Position: "0:1"},
				{Kind: KindRuleChange, Status: 200, End: 2 * time.Second, Subject: 1},
				{Kind: KindRuleChange, Status: 503, End: 3 * time.Second, Subject: 2},
				{Kind: KindRuleChange, Status: 200, End: changeSecond * time.Second, Subject: 2},
				{Kind: KindRuleChange, Status: 200, End: time.Hour, Subject: 3},
				{Kind: KindQuery, Status: 200, Start: time.Minute, End: 2 * time.Minute, Selector: &Selector{Signal: signalLogs, EndBatch: 1, Subject: 3}},
			},
		}
		if report := Check(history); report.ViolationCount != expectedCount || report.ViolationCounts[RuleMissingRecord] != expectedCount {
			t.Errorf("violations with a rule change at second %d = %v, expected %d of rule %s", changeSecond, report.Violations, expectedCount, RuleMissingRecord)
		}
	}
}

func TestLateAliasExtendsAnEarlierErasure(t *testing.T) {
	for _, test := range []struct {
		changeSecond time.Duration
		changeStatus int
		records      []RecordID
		expected     map[Rule]int
	}{
		{50, 200, nil, nil},
		{50, 200, []RecordID{addedAliasVariant}, map[Rule]int{RuleErasedRecord: 1}},
		{50, 503, nil, nil},
		{50, 503, []RecordID{addedAliasVariant}, nil},
		{130, 200, nil, map[Rule]int{RuleMissingRecord: 1}},
		{130, 200, []RecordID{addedAliasVariant}, nil},
		{130, 200, []RecordID{0, addedAliasVariant}, map[Rule]int{RuleErasedRecord: 1}},
	} {
		history := &History{
			SubjectsPerAlias: 2, HasLateAliases: true,
			Batches: []Batch{{Signal: signalLogs, Subjects: slices.Repeat([]int{3}, addedAliasVariant+1)}},
			Operations: []Operation{
				{Kind: KindIngest, Status: 200, End: time.Second, Position: "0:1"},
				{Kind: KindErase, Status: 202, Start: 2 * time.Second, End: 3 * time.Second, Subject: 3, Erasures: []ErasureState{{ID: "a", Sequence: 1, IsCompleted: true}}},
				{Kind: KindRuleChange, Status: test.changeStatus, Start: test.changeSecond * time.Second, End: (test.changeSecond + 1) * time.Second, Subject: 2},
				{
					Kind: KindQuery, Status: 200, Start: time.Minute, End: 2 * time.Minute,
					Selector: &Selector{Signal: signalLogs, EndBatch: 1, Subject: noSubject}, Records: test.records,
				},
			},
		}
		if report := Check(history); !maps.Equal(report.ViolationCounts, test.expected) {
			t.Errorf("violations of case %+v = %v", test, report.Violations)
		}
	}
}

func TestAuditWaitsForTheBackfillOfALateAlias(t *testing.T) {
	var completed []reference
	for _, text := range []string{"verify/a/1", "verify/b/1/0", "verify/b/2/1", "verify/c/1/0", "CASE-1", "verify/a"} {
		if parsed, ok := parseReference(text); ok {
			completed = append(completed, parsed)
		}
	}
	expected := []client.Subject{newSubject("a", 1), newSubject("b", 1)}
	if subjects := listErasedSubjects(completed); !slices.Equal(subjects, expected) {
		t.Errorf("listErasedSubjects() = %v, expected %v", subjects, expected)
	}
}

func TestCheckRelatesHistoriesByTokensOnly(t *testing.T) {
	other := &History{Name: "two", Epoch: time.Unix(0, 0), Batches: []Batch{{Signal: signalLogs}}, Operations: []Operation{
		{Kind: KindIngest, Status: 200, Start: time.Hour, End: 2 * time.Hour, Position: "2:5"},
		{Kind: KindList, Status: 200, Start: time.Hour, End: 2 * time.Hour, Erasures: []ErasureState{{ID: "a", Sequence: 7}}},
	}}
	if report := Check(newValidHistory(), other); report.ViolationCount != 0 {
		t.Fatalf("violations = %v, expected none", report.Violations)
	}
	other.Operations[0].Position, other.Operations[1].Erasures[0].ID = "0:5", "b"
	if counts := Check(newValidHistory(), other).ViolationCounts; counts[RulePosition] != 1 || counts[RuleSequence] != 1 {
		t.Fatalf("violation counts = %v, expected one reused position and one reused sequence", counts)
	}
}

func TestReportHasIngestGap(t *testing.T) {
	history := newValidHistory()
	history.Operations = append(history.Operations, Operation{Kind: KindIngest, Status: 503, Batch: 1, Start: 9 * time.Second, End: 10 * time.Second})
	report := Check(history)
	gap := report.Gaps[0]
	if gap.Service != "ingest" || *gap.Partition != 0 || gap.Duration != 20*time.Second {
		t.Errorf("first gap = %+v, expected 20 s of ingest in partition 0", gap)
	}
	var text strings.Builder
	if err := report.WriteText(&text); err != nil || !strings.Contains(text.String(), "5 records acknowledged") {
		t.Errorf("WriteText() = %q, %v; expected 5 acknowledged records", text.String(), err)
	}
}

package verify

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
)

// Subject indexes. The erasure of erasedRider or erasedSession is requested at second 100 and completed at second 111.
const erasedRider, otherRider, erasedSession, otherSession = 1, 2, 5, 13

type testRecord struct {
	rider int
	Context
}

var (
	rootRecord  = newTraceRecord(erasedRider, 0)
	childRecord = newTraceRecord(noSubject, 0)
)

func newTraceRecord(rider, session int) testRecord {
	return testRecord{rider, Context{Trace: 1, Session: session}}
}

// listNamingRecords returns rootRecord and the records of valueCount-1 riders that are never erased.
func listNamingRecords(valueCount int) []testRecord {
	records := []testRecord{rootRecord}
	for index := 1; index < valueCount; index++ {
		records = append(records, newTraceRecord(index*controlInterval, 0))
	}
	return records
}

func listSessionRecords(valueCount int) (records []testRecord) {
	for index := range valueCount {
		records = append(records, newTraceRecord(noSubject, otherSession+index*sessionInterval))
	}
	return records
}

// linkHistory builds a history of operations that take one second. Its first record is the one under test.
type linkHistory struct{ *History }

func (h linkHistory) addOperation(second int, operation Operation) {
	operation.Start = time.Duration(second) * time.Second
	operation.End = operation.Start + time.Second
	h.Operations = append(h.Operations, operation)
}

// sendBatch sends logs in the first batch, and spans in the others.
func (h linkHistory) sendBatch(second, rejectedCount int, records ...testRecord) {
	batch := Batch{Signal: signalTraces}
	if len(h.Batches) == 0 {
		batch.Signal = signalLogs
	}
	for _, record := range records {
		batch.Subjects, batch.Contexts = append(batch.Subjects, record.rider), append(batch.Contexts, record.Context)
	}
	h.addOperation(second, Operation{Kind: KindIngest, Status: 200, Batch: len(h.Batches), Position: fmt.Sprint("0:", second), RejectedCount: rejectedCount})
	h.Batches = append(h.Batches, batch)
}

func (h linkHistory) eraseSubject(second, subjectIndex int) {
	state := ErasureState{ID: fmt.Sprint(subjectIndex), Sequence: uint64(second)}
	h.addOperation(second, Operation{Kind: KindErase, Status: 202, Subject: subjectIndex, Erasures: []ErasureState{state}})
	state.IsCompleted = true
	h.addOperation(second+10, Operation{Kind: KindStatus, Status: 200, Subject: subjectIndex, Erasures: []ErasureState{state}})
}

func newLinkHistory(subjectIndex int) linkHistory {
	h := linkHistory{&History{Name: "links"}}
	h.eraseSubject(100, subjectIndex)
	return h
}

func newLogSelector() *Selector {
	return &Selector{Signal: signalLogs, EndBatch: 1, Subject: noSubject}
}

// countViolations returns the violations of h with one more operation.
func (h linkHistory) countViolations(second int, operation Operation) map[Rule]int {
	extended := linkHistory{new(*h.History)}
	extended.Operations = slices.Clone(h.Operations)
	extended.addOperation(second, operation)
	return Check(extended.History).ViolationCounts
}

func TestMustAndMayRulesOfLinkedRecords(t *testing.T) {
	const mustGo, mayGo, mustStay = "must go", "may go", "must stay"
	sendPair := func(tested testRecord, namings ...testRecord) func(linkHistory) {
		return func(h linkHistory) { h.sendBatch(20, 0, tested); h.sendBatch(10, 0, namings...) }
	}
	combine := func(first, second func(linkHistory)) func(linkHistory) {
		return func(h linkHistory) { first(h); second(h) }
	}
	markOtherParty := func(second int) func(linkHistory) {
		return func(h linkHistory) { h.addOperation(second, Operation{Kind: KindOtherParty, Status: 200}) }
	}
	raiseHorizon := func(second, status int) func(linkHistory) {
		return func(h linkHistory) {
			h.LinkHorizon, h.RaisedLinkHorizon = 10*time.Second, time.Hour
			h.addOperation(second, Operation{Kind: KindHorizonRaise, Status: status})
		}
	}
	observeUpgrade := func(second int) func(linkHistory) {
		return func(h linkHistory) {
			h.SpansUpgrade = true
			h.addOperation(second, Operation{Kind: KindUpgrade, Status: 200})
		}
	}
	sendMalformedRoot := func(h linkHistory) {
		h.sendBatch(20, 0, childRecord)
		h.sendBatch(10, 1, testRecord{erasedRider, Context{Trace: 1, IsMalformed: true}})
	}
	sendLateRoot := func(h linkHistory) { h.sendBatch(10, 0, childRecord); h.sendBatch(120, 1, rootRecord) }
	mentionRecord, otherRoot := testRecord{erasedRider, Context{Trace: 1, IsMention: true}}, newTraceRecord(otherRider, 0)
	sendOtherRoot := func(second int) func(linkHistory) { return func(h linkHistory) { h.sendBatch(second, 0, otherRoot) } }
	driverRecord := testRecord{noSubject, Context{Trace: 1, HasDriver: true}}
	for _, test := range []struct {
		name                     string
		subjectIndex, readSecond int
		send                     func(linkHistory)
		expected                 string
	}{
		{"named in an earlier batch", erasedRider, 200, sendPair(childRecord, rootRecord), mustGo},
		{"named in a later batch", erasedRider, 200, func(h linkHistory) { h.sendBatch(10, 0, childRecord); h.sendBatch(90, 0, rootRecord) }, mustGo},
		{"named in its own batch", erasedRider, 200, func(h linkHistory) { h.sendBatch(10, 0, childRecord, rootRecord) }, mustGo},
		{"before the request", erasedRider, 90, sendPair(childRecord, rootRecord), mustStay},
		{"before the completion", erasedRider, 105, sendPair(childRecord, rootRecord), mayGo},
		{"sent after the completion", erasedRider, 200, func(h linkHistory) { h.sendBatch(120, 1, childRecord); h.sendBatch(10, 0, rootRecord) }, mustGo},
		{"naming record stored after the request", erasedRider, 200, func(h linkHistory) { h.sendBatch(10, 0, childRecord); h.sendBatch(105, 0, rootRecord) }, mustGo},
		{"before a late link", erasedRider, 115, sendLateRoot, mustStay},
		{"late link", erasedRider, 122, sendLateRoot, mustGo},
		{"unacknowledged late link", erasedRider, 200, combine(sendLateRoot, func(h linkHistory) { findOperation(h.History, 120).Status = 503 }), mayGo},
		{"sent after a late link", erasedRider, 200, func(h linkHistory) { h.sendBatch(130, 0, childRecord); h.sendBatch(120, 1, rootRecord) }, mustGo},
		{"unacknowledged naming record", erasedRider, 200, combine(sendPair(childRecord, rootRecord), func(h linkHistory) { findOperation(h.History, 10).Status = 503 }), mayGo},
		{"beyond the horizon", erasedRider, 200, combine(sendPair(childRecord, rootRecord), func(h linkHistory) { h.LinkHorizon = 10 * time.Second }), mayGo},
		{"within the horizon", erasedRider, 200, combine(sendPair(childRecord, rootRecord), func(h linkHistory) { h.LinkHorizon = 11 * time.Second }), mustGo},
		{"within a raised horizon", erasedRider, 200, combine(sendPair(childRecord, rootRecord), raiseHorizon(5, 200)), mustGo},
		{"named before the raise", erasedRider, 200, combine(sendPair(childRecord, rootRecord), raiseHorizon(15, 200)), mayGo},
		{"unacknowledged raise", erasedRider, 200, combine(sendPair(childRecord, rootRecord), raiseHorizon(5, 503)), mayGo},
		{"named in a rejected record", erasedRider, 200, sendMalformedRoot, mustGo},
		{"rejected after the upgrade", erasedRider, 200, combine(sendMalformedRoot, observeUpgrade(5)), mustGo},
		{"rejected before the upgrade", erasedRider, 200, combine(sendMalformedRoot, observeUpgrade(15)), mayGo},
		{"stored before the upgrade", erasedRider, 200, combine(sendPair(childRecord, rootRecord), observeUpgrade(50)), mustGo},
		{"lost links", erasedRider, 200, combine(sendPair(childRecord, rootRecord), func(h linkHistory) { h.LinksLostBefore = 15 * time.Second }), mayGo},
		{"lost links of another trace", erasedRider, 200, combine(sendPair(childRecord, rootRecord), func(h linkHistory) {
			h.LinksLostBefore, h.TracesWithLostLinks = 15*time.Second, map[int]bool{2: true}
		}), mustGo},
		{"second person", erasedRider, 200, sendPair(newTraceRecord(otherRider, 0), rootRecord), mustStay},
		{"subject of another key", erasedRider, 200, sendPair(newTraceRecord(noSubject, otherSession), rootRecord), mustGo},
		{"keyless mention of a second person", erasedRider, 200, sendPair(testRecord{4, Context{Trace: 1, IsKeyless: true}}, rootRecord), mustGo},
		{"another party", erasedRider, 200, combine(sendPair(driverRecord, rootRecord), markOtherParty(50)), mustStay},
		{"another party since the request", erasedRider, 200, combine(sendPair(driverRecord, rootRecord), markOtherParty(102)), mayGo},
		{"unmarked key", erasedRider, 200, sendPair(driverRecord, rootRecord), mustGo},
		{"keyless match", erasedRider, 200, sendPair(childRecord, testRecord{erasedRider, Context{Trace: 1, IsKeyless: true}}), mustStay},
		{"mention", erasedRider, 200, sendPair(childRecord, mentionRecord), mustGo},
		{"mention in the batch of an identity", erasedRider, 200, sendPair(childRecord, mentionRecord, otherRoot), mustStay},
		{"mention in the batch of an identity, whose drops are lost", erasedRider, 200, combine(sendPair(childRecord, mentionRecord, otherRoot), func(h linkHistory) {
			for index := range h.Batches {
				h.Batches[index].DropsLostBefore = 50 * time.Second
			}
		}), mustStay},
		{"mention after an identity", erasedRider, 200, combine(sendPair(childRecord, mentionRecord), sendOtherRoot(5)), mustStay},
		{"mention before an identity", erasedRider, 200, combine(sendPair(childRecord, mentionRecord), sendOtherRoot(15)), mayGo},
		{"mention of a second person", erasedRider, 200, sendPair(testRecord{otherRider, Context{Trace: 1, IsMention: true}}, rootRecord), mustGo},
		{"span link", erasedRider, 200, sendPair(childRecord, testRecord{erasedRider, Context{Trace: 2, ReferencedTrace: 1}}), mustStay},
		{"zero trace ID", erasedRider, 200, sendPair(testRecord{rider: noSubject}, testRecord{rider: erasedRider}), mustStay},
		{"another trace of the session", erasedRider, 200, sendPair(testRecord{noSubject, Context{Trace: 2, Session: otherSession}}, newTraceRecord(erasedRider, otherSession)), mustStay},
		{"session of a dropped record", erasedSession, 200, func(h linkHistory) {
			h.sendBatch(10, 0, childRecord)
			h.eraseSubject(20, erasedRider)
			h.sendBatch(40, 1, newTraceRecord(erasedRider, erasedSession))
		}, mustGo},
		{"rider in the trace of an erased session", erasedSession, 200, sendPair(newTraceRecord(otherRider, 0), newTraceRecord(noSubject, erasedSession)), mustStay},
		{"8 values", erasedRider, 200, sendPair(childRecord, listNamingRecords(8)...), mustGo},
		{"9 values", erasedRider, 200, sendPair(childRecord, listNamingRecords(9)...), mustStay},
		{"8 riders and a session", erasedSession, 200, sendPair(childRecord, append(listNamingRecords(8), newTraceRecord(noSubject, erasedSession))...), mustGo},
		{"9 riders and a session", erasedSession, 200, sendPair(childRecord, append(listNamingRecords(9), newTraceRecord(noSubject, erasedSession))...), mustStay},
		{"9 sessions and a rider", erasedRider, 200, sendPair(childRecord, append(listSessionRecords(9), rootRecord)...), mustGo},
		{"9 later values", erasedRider, 200, func(h linkHistory) { h.sendBatch(10, 0, childRecord); h.sendBatch(20, 0, listNamingRecords(9)...) }, mayGo},
		{"9 values beyond the horizon", erasedRider, 200, combine(sendPair(childRecord, listNamingRecords(9)...), func(h linkHistory) { h.LinkHorizon = 5 * time.Second }), mayGo},
		{"9 values with an erased one", erasedRider, 200, combine(sendPair(childRecord, listNamingRecords(9)...), func(h linkHistory) { h.eraseSubject(50, controlInterval) }), mayGo},
		{"10 values with an erased one", erasedRider, 200, combine(sendPair(childRecord, listNamingRecords(10)...), func(h linkHistory) { h.eraseSubject(50, controlInterval) }), mustStay},
		{"shared, but sent after the request", erasedRider, 200, func(h linkHistory) { h.sendBatch(120, 0, childRecord); h.sendBatch(10, 0, listNamingRecords(9)...) }, mayGo},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newLinkHistory(test.subjectIndex)
			test.send(h)
			expectedByCount := []map[Rule]int{{}, {}}
			switch test.expected {
			case mustStay:
				expectedByCount[0][RuleMissingRecord] = 1
			case mustGo:
				expectedByCount[1][RuleLinkedRecord] = 1
			}
			for count, expected := range expectedByCount {
				for _, read := range []Operation{
					{Kind: KindQuery, Records: make([]RecordID, count)}, {Kind: KindCount, BatchCounts: map[int]int{0: count}}, {Kind: KindHistogram, BucketCounts: map[int64]int{0: count}},
				} {
					read.Status, read.Selector = 200, newLogSelector()
					if actual := h.countViolations(test.readSecond, read); !maps.Equal(actual, expected) {
						t.Errorf("violations of a %s with %d records = %v, expected %v", read.Kind, count, actual, expected)
					}
				}
			}
		})
	}
}

func TestLinkedArrivalsMustBeDroppedAndCounted(t *testing.T) {
	for _, test := range []struct {
		name          string
		early, late   []testRecord
		expectedCount int
	}{
		{"erased trace", []testRecord{rootRecord}, []testRecord{childRecord, newTraceRecord(otherRider, 0)}, 1},
		{"own batch", nil, []testRecord{childRecord, rootRecord, newTraceRecord(otherRider, 0)}, 2},
	} {
		for count := range 4 {
			h := newLinkHistory(erasedRider)
			h.sendBatch(10, 0, test.early...)
			h.sendBatch(120, count, test.late...)
			expected := map[Rule]int{RuleRejectedCount: 1, RuleDropCount: 1}
			if count == test.expectedCount {
				clear(expected)
			}
			if actual := h.countViolations(130, Operation{Kind: KindDrops, Status: 200, Subject: erasedRider, Count: count}); !maps.Equal(actual, expected) {
				t.Errorf("%s: violations with %d drops = %v, expected %v", test.name, count, actual, expected)
			}
		}
	}
}

func TestExportsAndReceiptsCoverLinkedRecords(t *testing.T) {
	download := Operation{Kind: KindDownload, Status: 200, Export: "e", Part: "p", Selector: newLogSelector(), Records: []RecordID{0}}
	receipt := Operation{Kind: KindReceipt, Status: 200, Subject: erasedRider}
	uncheckedReceipt := receipt
	uncheckedReceipt.UncheckedExports = []string{"e"}
	for _, test := range []struct {
		name         string
		namingSecond int
		exportState  string
		last         Operation
		expected     map[Rule]int
	}{
		{"download after the completion", 10, client.ExportReady, download, map[Rule]int{RuleLinkedRecord: 1}},
		{"withdrawn part", 10, client.ExportReady, Operation{Kind: KindDownload, Status: 410, Export: "e", Part: "p"}, nil},
		{"owned row", 10, client.ExportExpired, receipt, map[Rule]int{RuleReceipt: 1}},
		{"later link and live export", 50, client.ExportReady, receipt, map[Rule]int{RuleReceipt: 1}},
		{"later link and ended export", 50, client.ExportExpired, receipt, map[Rule]int{RuleReceipt: 1}},
		{"later link and unchecked ended export", 50, client.ExportExpired, uncheckedReceipt, nil},
		{"later link and unchecked live export", 50, client.ExportReady, uncheckedReceipt, map[Rule]int{RuleReceipt: 1}},
	} {
		h := newLinkHistory(erasedRider)
		h.sendBatch(20, 0, childRecord)
		h.sendBatch(test.namingSecond, 0, rootRecord)
		h.addOperation(30, Operation{Kind: KindExportCreate, Status: 202, Export: "e"})
		h.addOperation(40, download)
		h.addOperation(120, Operation{Kind: KindExportStatus, Status: 200, Export: "e", ExportState: test.exportState})
		if actual := h.countViolations(130, test.last); !maps.Equal(actual, test.expected) {
			t.Errorf("%s: violations = %v, expected %v", test.name, actual, test.expected)
		}
	}
}

func TestDownloadDuringTheUpgradeScanMayBeUnchecked(t *testing.T) {
	for _, test := range []struct {
		notUpgradedSecond, scanEndSecond int
		downloaded                       RecordID
		uncheckedExports                 []string
		expected                         map[Rule]int
	}{
		{0, 35, newRecordID(0, 0), []string{"e"}, nil},
		{0, 35, newRecordID(0, 0), nil, map[Rule]int{RuleReceipt: 1}},
		{0, 35, newRecordID(1, 0), []string{"e"}, map[Rule]int{RuleReceipt: 1}},
		{0, 25, newRecordID(0, 0), []string{"e"}, map[Rule]int{RuleReceipt: 1}},
		{120, 150, newRecordID(0, 0), []string{"e"}, nil},
		{140, 150, newRecordID(0, 0), []string{"e"}, map[Rule]int{RuleReceipt: 1}},
	} {
		h := newLinkHistory(erasedRider)
		h.SpansUpgrade, h.NotUpgradedAt = true, Instant(test.notUpgradedSecond)*time.Second
		h.sendBatch(20, 0, childRecord)
		h.sendBatch(10, 0, rootRecord)
		h.addOperation(test.scanEndSecond, Operation{Kind: KindUpgrade, Status: 200})
		h.addOperation(30, Operation{Kind: KindExportCreate, Status: 202, Export: "e"})
		selector := newLogSelector()
		if test.downloaded != 0 {
			selector.Signal, selector.EndBatch = signalTraces, 2
		}
		h.addOperation(40, Operation{Kind: KindDownload, Status: 200, Export: "e", Part: "p", Selector: selector, Records: []RecordID{test.downloaded}})
		receipt := Operation{Kind: KindReceipt, Status: 200, Subject: erasedRider, UncheckedExports: test.uncheckedExports}
		if actual := h.countViolations(130, receipt); !maps.Equal(actual, test.expected) {
			t.Errorf("%+v: violations = %v", test, actual)
		}
	}
}

func TestOutcomeNamesTheErasureOfALinkedRecord(t *testing.T) {
	h := newLinkHistory(erasedRider)
	h.sendBatch(10, 0, childRecord, rootRecord, newTraceRecord(otherRider, 0))
	outcomes := ListOutcomes(h.History)
	if linked := outcomes[0]; !linked.IsErased || linked.RemovableAt != 100*time.Second || !slices.Equal(linked.Subjects, []client.Subject{newSubject(h.Name, erasedRider)}) {
		t.Errorf("outcome of the linked record = %+v, expected its erasure from second 100", linked)
	}
	if kept := outcomes[2]; kept.IsErased || kept.RemovableAt != never || len(kept.Subjects) > 0 {
		t.Errorf("outcome of the second person = %+v, expected no erasure", kept)
	}
}

package verify

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// QueryableDelay is the promised time from a 200 until queries return the batch.
const QueryableDelay = 30 * time.Second

// Rule names the promise that a Violation breaks.
type Rule string

// The rules. docs/guarantees.md states each.
const (
	RuleStatus           Rule = "unexpected_status"
	RuleMalformed        Rule = "malformed_answer"
	RuleRetryAnswer      Rule = "retry_answer"
	RuleConflict         Rule = "conflict"
	RulePosition         Rule = "position_reused"
	RuleRejectedCount    Rule = "rejected_count"
	RuleMissingRecord    Rule = "missing_record"
	RuleDuplicateRecord  Rule = "duplicate_record"
	RuleUnexpectedRecord Rule = "unexpected_record"
	RuleErasedRecord     Rule = "erased_record"
	RuleLinkedRecord     Rule = "linked_record"
	RuleExpiredRecord    Rule = "expired_record"
	RuleOrder            Rule = "record_order"
	RuleSequence         Rule = "erasure_sequence"
	RuleStateRegression  Rule = "state_regression"
	RuleEarlyCompletion  Rule = "early_completion"
	RuleReceipt          Rule = "receipt"
	RuleDropCount        Rule = "drop_count"
	RuleExport           Rule = "export"
	RuleRemovedCount     Rule = "removed_count"
	RuleAudit            Rule = "erased_on_disk"
	RuleControlAudit     Rule = "audit_finds_nothing"
	RuleLiveness         Rule = "liveness"
)

// definiteStatuses lists the statuses that each kind may have, besides 503 and none.
// The default is 200.
var definiteStatuses = map[Kind][]int{
	KindIngest:        {http.StatusOK, http.StatusConflict},
	KindErase:         {http.StatusAccepted},
	KindEraseConflict: {http.StatusConflict},
	KindReceipt:       {http.StatusOK, http.StatusConflict},
	KindTrace:         {http.StatusOK, http.StatusNotFound},
	KindExportCreate:  {http.StatusAccepted},
	KindDownload:      {http.StatusOK, http.StatusGone},
}

// Check returns what histories, all of one cluster, show. It does not change them.
func Check(histories ...*History) *Report { return CheckAcrossLosses(nil, histories...) }

// CheckAcrossLosses is Check for histories that span losses, which must be in order of time.
func CheckAcrossLosses(losses []LedgerLoss, histories ...*History) *Report {
	report := newReport()
	shared := &sharedFacts{erasureIDs: map[uint64]string{}, sequences: map[string]uint64{}}
	checkers, remainders := make([]*checker, len(histories)), slices.Clone(histories)
	for lossIndex := range len(losses) + 1 {
		shared.positions = map[string]string{}
		for index, history := range remainders {
			if lossIndex < len(losses) {
				history, remainders[index] = losses[lossIndex].split(history)
			}
			checkers[index] = newChecker(history, report, shared)
			checkers[index].checkHistory()
		}
	}
	if len(losses) > 0 {
		for index, history := range histories {
			checkers[index] = newChecker(history, report, shared)
		}
	}
	checkAudits(checkers)
	report.summarize(checkers)
	return report
}

func (c *checker) checkHistory() {
	c.checkAnswers()
	c.checkIngest()
	c.checkErasures()
	c.checkDropCounts()
	c.checkRemovedCounts()
	c.checkReads()
	c.checkExports()
	c.checkListedDownloads()
}

// sharedFacts holds the tokens that must be unique in the whole cluster.
type sharedFacts struct {
	// positions maps a log position to a description of its batch.
	positions  map[string]string
	erasureIDs map[uint64]string
	sequences  map[string]uint64
}

// batchFacts is what a history knows about one batch.
type batchFacts struct {
	attempts []*Operation
	// sentAt is the start of the first attempt. answer is the first 200, or nil.
	sentAt Instant
	answer *Operation
	// isRefused is set if the batch got a 409, so that it is never stored.
	isRefused bool
	// Retention may remove it after mayExpireAt, and no query that starts after expiredAt returns it.
	mayExpireAt, expiredAt Instant
	// laterLifetimes has an element for each attempt with MayStoreAgain.
	laterLifetimes []lifetime
	// removals is indexed by the ordinal of a record.
	removals []removalList
}

func (b *batchFacts) getAcknowledgedAt() Instant {
	if b.answer == nil {
		return never
	}
	return b.answer.End
}

// subjectFacts holds the start of the first erasure request, the end of the first
// 202 and the end of the first answer that said completed.
type subjectFacts struct {
	requestedAt, acceptedAt, completedAt Instant
	erasure                              ErasureState
}

// checker checks one history.
type checker struct {
	history *History
	report  *Report
	shared  *sharedFacts
	// operations holds the operations of each kind in order of their end.
	operations map[Kind][]*Operation
	ordered    []*Operation
	batches    []batchFacts
	subjects   map[int]subjectFacts
	// completedAt maps the ID of any erasure to the end of the first answer that said completed.
	completedAt map[string]Instant
	// aliases maps the index of an alias to the instants of its rule change, which is completed with its backfill.
	aliases map[int]subjectFacts
	// Each of these holds the instants of the operations of one kind.
	otherParty, horizonRaise, upgrade subjectFacts
}

func newChecker(history *History, report *Report, shared *sharedFacts) *checker {
	c := &checker{
		history: history, report: report, shared: shared, operations: map[Kind][]*Operation{},
		batches: make([]batchFacts, len(history.Batches)), subjects: map[int]subjectFacts{}, completedAt: map[string]Instant{},
		aliases: map[int]subjectFacts{},
	}
	for index := range history.Operations {
		c.ordered = append(c.ordered, &history.Operations[index])
	}
	slices.SortStableFunc(c.ordered, func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	for index := range c.batches {
		c.batches[index].sentAt = never
	}
	for _, operation := range c.ordered {
		c.operations[operation.Kind] = append(c.operations[operation.Kind], operation)
		for _, state := range operation.Erasures {
			if _, found := c.completedAt[state.ID]; state.IsCompleted && !found {
				c.completedAt[state.ID] = operation.End
			}
		}
	}
	for _, operation := range c.operations[KindIngest] {
		if operation.Batch < 0 || operation.Batch >= len(c.batches) {
			c.addViolation(RuleMalformed, operation, "the history has no batch %d", operation.Batch)
			continue
		}
		batch := &c.batches[operation.Batch]
		batch.attempts = append(batch.attempts, operation)
		batch.sentAt = min(batch.sentAt, operation.Start)
		batch.isRefused = batch.isRefused || operation.Status == http.StatusConflict
		if operation.isSuccess() && batch.answer == nil {
			batch.answer = operation
		}
	}
	for _, operation := range c.operations[KindErase] {
		subject := c.getSubject(operation.Subject)
		subject.requestedAt = min(subject.requestedAt, operation.Start)
		if len(operation.Erasures) > 0 && subject.acceptedAt == never {
			subject.acceptedAt, subject.erasure = operation.End, operation.Erasures[0]
			subject.completedAt = cmp.Or(c.completedAt[subject.erasure.ID], never)
		}
		c.subjects[operation.Subject] = subject
	}
	c.otherParty, c.horizonRaise, c.upgrade = c.collectChanges(KindOtherParty), c.collectChanges(KindHorizonRaise), c.collectChanges(KindUpgrade)
	c.collectExpiry()
	c.collectAliasFacts()
	c.collectRemovals()
	return c
}

// collectChanges returns the start of the first operation of kind and the end of the first successful one.
func (c *checker) collectChanges(kind Kind) subjectFacts {
	facts := getFacts(nil, 0)
	for _, change := range c.operations[kind] {
		facts.addRuleChange(change)
	}
	return facts
}

func (c *checker) getSubject(subjectIndex int) subjectFacts {
	return getFacts(c.subjects, subjectIndex)
}

func getFacts(factsByIndex map[int]subjectFacts, index int) subjectFacts {
	if facts, found := factsByIndex[index]; found {
		return facts
	}
	return subjectFacts{requestedAt: never, acceptedAt: never, completedAt: never}
}

func (c *checker) addViolation(rule Rule, operation *Operation, format string, arguments ...any) {
	c.report.addViolation(Violation{
		Rule: rule, History: c.history.Name, Kind: operation.Kind, Node: operation.Node,
		Start: operation.Start, End: operation.End, Description: fmt.Sprintf(format, arguments...),
	})
}

// checkAnswers checks what is wrong whatever else happened.
func (c *checker) checkAnswers() {
	for _, operation := range c.ordered {
		expected := definiteStatuses[operation.Kind]
		if expected == nil {
			expected = []int{http.StatusOK}
		}
		if !operation.isUnknown() && !slices.Contains(expected, operation.Status) {
			c.addViolation(RuleStatus, operation, "status %d, expected 503 or one of %v: %s", operation.Status, expected, operation.Error)
		}
		if operation.Defect != "" {
			c.addViolation(RuleMalformed, operation, "%s", operation.Defect)
		}
		if operation.Kind == KindFinish && !operation.isSuccess() {
			c.addViolation(RuleLiveness, operation, "%s at the timeout", operation.Error)
		}
	}
}

func checkAudits(checkers []*checker) {
	var lastChecker *checker
	controlMatchCount := 0
	for _, c := range checkers {
		for _, audit := range c.operations[KindAudit] {
			if audit.Count > 0 {
				c.addViolation(RuleAudit, audit, "inspect finds %d matches for subjects whose erasure is completed", audit.Count)
			}
		}
		for _, audit := range c.operations[KindControlAudit] {
			lastChecker = c
			controlMatchCount += audit.Count
		}
	}
	if lastChecker != nil && controlMatchCount == 0 {
		lastChecker.addViolation(RuleControlAudit, lastChecker.operations[KindControlAudit][0], "inspect finds no retained subject on any disk")
	}
}

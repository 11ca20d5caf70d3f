package verify

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	// maxViolationsPerRule bounds the violations of one rule that a report describes.
	maxViolationsPerRule = 10
	// minGap is the shortest availability gap that is reported.
	minGap = time.Second
)

// Violation is one broken promise, and the operation that shows it.
type Violation struct {
	Rule        Rule    `json:"rule"`
	History     string  `json:"history"`
	Kind        Kind    `json:"kind"`
	Node        string  `json:"node"`
	Start       Instant `json:"start"`
	End         Instant `json:"end"`
	Description string  `json:"description"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s: %s of %s at %s from %v to %v: %s", v.Rule, v.Kind, v.History, v.Node, v.Start, v.End, v.Description)
}

// OutcomeCounts counts the operations of one kind. Refused counts the definite
// answers other than 2xx, such as a 409, and Unanswered the requests without a whole answer.
type OutcomeCounts struct {
	Succeeded   int `json:"succeeded"`
	Refused     int `json:"refused"`
	Unavailable int `json:"unavailable"`
	Unanswered  int `json:"unanswered"`
}

// Gap is an interval in which one recorder tried a service and no attempt succeeded.
type Gap struct {
	// Service is "ingest", "query", "erasure" or "completion". The last is the time
	// from the 202 of an erasure until it was seen completed.
	Service string `json:"service"`
	// Partition is set for ingest, whose gaps are measured for each partition.
	Partition *uint32 `json:"partition,omitempty"`
	History   string  `json:"history"`
	// StartedAt is by the wall clock of the recorder.
	StartedAt time.Time     `json:"started_at"`
	Duration  time.Duration `json:"duration"`
}

// Report is the result of Check.
type Report struct {
	HistoryCount            int `json:"history_count"`
	AcknowledgedRecordCount int `json:"acknowledged_record_count"`
	ReturnedRecordCount     int `json:"returned_record_count"`
	CompletedErasureCount   int `json:"completed_erasure_count"`
	// LinkedRecordCount counts the acknowledged records that must be removed only because of a link.
	LinkedRecordCount int `json:"linked_record_count"`
	// ExpiredRecordCount counts the acknowledged records that retention had to remove before the end of their history.
	ExpiredRecordCount int `json:"expired_record_count"`
	// ExactCountErasureCount counts the erasures whose receipt has an exact number of removed records.
	ExactCountErasureCount int                     `json:"exact_count_erasure_count"`
	Operations             map[Kind]*OutcomeCounts `json:"operations"`
	Gaps                   []Gap                   `json:"gaps"`
	ViolationCount         int                     `json:"violation_count"`
	ViolationCounts        map[Rule]int            `json:"violation_counts"`
	// Violations holds the first few of each rule.
	Violations []Violation `json:"violations"`
}

func newReport() *Report { return &Report{ViolationCounts: map[Rule]int{}} }

func (r *Report) addViolation(violation Violation) {
	r.ViolationCount++
	if r.ViolationCounts[violation.Rule]++; r.ViolationCounts[violation.Rule] <= maxViolationsPerRule {
		r.Violations = append(r.Violations, violation)
	}
}

func (r *Report) summarize(checkers []*checker) {
	r.HistoryCount, r.Operations = len(checkers), map[Kind]*OutcomeCounts{}
	for _, c := range checkers {
		for _, operation := range c.ordered {
			r.countOperation(operation)
		}
		for batchIndex, batch := range c.batches {
			if batch.answer != nil {
				storedCount := len(c.history.Batches[batchIndex].Subjects) - batch.answer.RejectedCount
				if r.AcknowledgedRecordCount += storedCount; batch.expiredAt != never {
					r.ExpiredRecordCount += storedCount
				}
				for _, removals := range batch.removals {
					if removals.findRule(never, 0, never) == RuleLinkedRecord {
						r.LinkedRecordCount++
					}
				}
			}
		}
		for _, subject := range c.subjects {
			if subject.completedAt != never {
				r.CompletedErasureCount++
				start := min(subject.acceptedAt, subject.completedAt)
				r.Gaps = append(r.Gaps, Gap{Service: "completion", History: c.history.Name, StartedAt: c.history.Epoch.Add(start), Duration: subject.completedAt - start})
			}
		}
		hasExactCount := map[int]bool{}
		for _, receipt := range c.operations[KindReceipt] {
			if receipt.Removed.RemovedRecordCount != nil && !receipt.Removed.RemovedRecordCountIsLowerBound {
				hasExactCount[receipt.Subject] = true
			}
		}
		r.ExactCountErasureCount += len(hasExactCount)
		r.Gaps = append(r.Gaps, c.findGaps()...)
	}
	slices.SortFunc(r.Gaps, func(a, b Gap) int { return a.StartedAt.Compare(b.StartedAt) })
}

func (r *Report) countOperation(operation *Operation) {
	kind := operation.Kind
	if operation.IsGRPC {
		kind += "_grpc"
	}
	counts := cmp.Or(r.Operations[kind], new(OutcomeCounts))
	r.Operations[kind] = counts
	switch {
	case operation.isSuccess():
		counts.Succeeded++
	case operation.Status == 0:
		counts.Unanswered++
	case operation.Status == http.StatusServiceUnavailable:
		counts.Unavailable++
	default:
		counts.Refused++
	}
	if operation.Kind != KindQuery && operation.Kind != KindRevision {
		r.ReturnedRecordCount += len(operation.Records)
	}
}

// findGaps returns the intervals from the start of an attempt to the end of the next
// successful attempt at the same service, through whichever node. An attempt that
// fails because its own node is down thus counts only until another one succeeds.
func (c *checker) findGaps() (gaps []Gap) {
	type service struct {
		name      string
		partition uint32
	}
	attempts := map[service][]*Operation{}
	// Finish pauses its requests, so an interval that reaches into it is no outage.
	finishStart := never
	for _, finish := range c.operations[KindFinish] {
		finishStart = min(finishStart, finish.Start)
	}
	for _, operation := range c.ordered {
		key := service{}
		switch operation.Kind {
		case KindPage, KindCount, KindTrace:
			key.name = "query"
		case KindErase, KindStatus, KindList, KindReceipt:
			key.name = "erasure"
		}
		if key.name != "" && len(operation.MissingPartitions) == 0 {
			attempts[key] = append(attempts[key], operation)
		}
	}
	for _, batch := range c.batches {
		if batch.answer != nil {
			key := service{"ingest", parsePartition(batch.answer.Position)}
			attempts[key] = append(attempts[key], batch.attempts...)
		}
	}
	for key, operations := range attempts {
		byEnd := slices.SortedFunc(slices.Values(operations), func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
		slices.SortFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
		// Before its first answer a partition may not have existed.
		hasAnswered := false
		for _, success := range byEnd {
			if success.isUnknown() || success.Start > finishStart || len(operations) == 0 {
				continue
			}
			if start := operations[0].Start; hasAnswered && success.End-start >= minGap {
				gap := Gap{Service: key.name, History: c.history.Name, StartedAt: c.history.Epoch.Add(start), Duration: success.End - start}
				if key.name == "ingest" {
					gap.Partition = &key.partition
				}
				gaps = append(gaps, gap)
			}
			hasAnswered = true
			for len(operations) > 0 && operations[0].Start <= success.End {
				operations = operations[1:]
			}
		}
	}
	return gaps
}

// WriteText writes the report as tables.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%d histories: %d records acknowledged, %d expired, %d returned and compared, %d erasures completed with %d linked records, %d with an exact count\n",
		r.HistoryCount, r.AcknowledgedRecordCount, r.ExpiredRecordCount, r.ReturnedRecordCount, r.CompletedErasureCount, r.LinkedRecordCount, r.ExactCountErasureCount)
	text.WriteString("\nOPERATION\tSUCCEEDED\tREFUSED\t503\tNO ANSWER\n")
	for _, kind := range slices.Sorted(maps.Keys(r.Operations)) {
		counts := r.Operations[kind]
		fmt.Fprintf(&text, "%s\t%d\t%d\t%d\t%d\n", kind, counts.Succeeded, counts.Refused, counts.Unavailable, counts.Unanswered)
	}
	durations := map[string][]time.Duration{}
	for _, gap := range r.Gaps {
		durations[gap.Service] = append(durations[gap.Service], gap.Duration.Round(100*time.Millisecond))
	}
	if len(durations) > 0 {
		text.WriteString("\nWAIT FOR\tCOUNT\tMEDIAN\tP90\tMAX\n")
	}
	for _, service := range slices.Sorted(maps.Keys(durations)) {
		sorted := slices.Sorted(slices.Values(durations[service]))
		fmt.Fprintf(&text, "%s\t%d\t%v\t%v\t%v\n", service, len(sorted), sorted[len(sorted)/2], sorted[len(sorted)*9/10], sorted[len(sorted)-1])
	}
	fmt.Fprintf(&text, "\n%d violations\n", r.ViolationCount)
	for _, rule := range slices.Sorted(maps.Keys(r.ViolationCounts)) {
		fmt.Fprintf(&text, "  %d %s\n", r.ViolationCounts[rule], rule)
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(&text, strings.ReplaceAll(violation.String(), "\t", " "))
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}

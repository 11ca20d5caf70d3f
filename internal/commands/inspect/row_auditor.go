package inspect

import (
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
)

// rowAuditor matches the rows of one file and counts their occurrences.
type rowAuditor struct {
	matchers []*subjectMatcher
	counter  occurrenceCounter
	// isExempt has the fingerprints of the audited values that stay under an exempt key.
	isExempt map[uint64]bool
	subjects []record.SubjectDigest
	// largeValues holds the result for each large resource and scope, which many rows share.
	largeValues map[largeValueKey]largeValueResult
}

type largeValueKey struct {
	signal  record.Signal
	isScope bool
	hash    record.ValueHash
}

type largeValueResult struct {
	isMatch     bool
	occurrences occurrenceTable
}

func (a *auditor) newRowAuditor() *rowAuditor {
	return &rowAuditor{
		matchers: a.matchers, counter: occurrenceCounter{values: a.values, table: occurrenceTable{}},
		isExempt: map[uint64]bool{}, largeValues: map[largeValueKey]largeValueResult{},
	}
}

// auditRow counts the occurrences in row and reports whether it matches.
func (r *rowAuditor) auditRow(row record.Row) (isMatch bool) {
	if len(row.Resource) > record.LargeValueBytes {
		isMatch, row.Resource = r.auditLargeValue(&record.Row{Signal: row.Signal, Resource: row.Resource}, row.Resource), nil
	}
	if len(row.Scope) > record.LargeValueBytes {
		isMatch, row.Scope = r.auditLargeValue(&record.Row{Signal: row.Signal, Scope: row.Scope}, row.Scope) || isMatch, nil
	}
	r.counter.addRow(&row)
	return isMatch || r.matchRow(&row)
}

// auditLargeValue is auditRow for a row whose only field is value.
func (r *rowAuditor) auditLargeValue(row *record.Row, value []byte) bool {
	key := largeValueKey{row.Signal, row.Scope != nil, record.HashValue(value)}
	result, isCached := r.largeValues[key]
	if !isCached {
		counter := occurrenceCounter{values: r.counter.values, table: occurrenceTable{}}
		counter.addRow(row)
		result = largeValueResult{r.matchRow(row), counter.table}
		r.largeValues[key] = result
	}
	for _, occurrence := range result.occurrences {
		r.counter.table.add(occurrence)
	}
	return result.isMatch
}

func (r *rowAuditor) matchRow(row *record.Row) bool {
	for _, matcher := range r.matchers {
		if r.subjects = matcher.selectAudited(matcher.AppendSubjects(r.subjects[:0], row)); len(r.subjects) > 0 {
			return true
		}
		if matcher.withoutExemptions != nil {
			r.subjects = matcher.selectAudited(matcher.withoutExemptions.AppendSubjects(r.subjects, row))
			for _, digest := range r.subjects {
				r.isExempt[segment.FingerprintSubject(digest)] = true
			}
		}
	}
	return false
}

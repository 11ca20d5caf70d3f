package tombstone

import (
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

// RemoveErasedExemplars removes from row the exemplars that a tombstone of v matches.
// It returns the earliest erasure that matches the remainder, or 0 if the record stays.
// row.Subjects must be set. After a removal, row.Rest is shorter, and it and
// row.Subjects are new slices.
func (v *View) RemoveErasedExemplars(row *record.Row) (sequence logpos.Sequence, err error) {
	if sequence, err = v.FindErasure(row.Subjects); sequence == 0 || row.Signal != record.Metrics {
		return sequence, err
	}
	var subjects []record.SubjectDigest
	hasRemoved := row.RemoveExemplars(func(exemplar *record.Row) bool {
		subjects = v.Matcher().AppendSubjects(subjects[:0], exemplar)
		exemplarSequence, lookupErr := v.FindErasure(subjects)
		if lookupErr != nil {
			err = lookupErr
		}
		return exemplarSequence != 0
	})
	if err != nil || !hasRemoved {
		return sequence, err
	}
	row.Subjects = subjects
	v.Matcher().SetSubjects(row)
	return v.FindErasure(row.Subjects)
}

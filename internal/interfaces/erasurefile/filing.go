package erasurefile

import (
	"context"
	"iter"
	"slices"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/erasure"
)

// filingBatchSize is the most rows of one command of the ledger.
const filingBatchSize = 2000

// splitRows yields runs of at most filingBatchSize rows and maxSubjectCount subjects. No row has more subjects than that.
func splitRows(rows []acceptedRow, maxSubjectCount int) iter.Seq[[]acceptedRow] {
	return func(yield func([]acceptedRow) bool) {
		start, subjectCount := 0, 0
		for index, row := range rows {
			if subjectCount += len(row.request.Subjects); subjectCount > maxSubjectCount || index-start == filingBatchSize {
				if !yield(rows[start:index]) {
					return
				}
				start, subjectCount = index, len(row.request.Subjects)
			}
		}
		if start < len(rows) {
			yield(rows[start:])
		}
	}
}

func (r acceptedRow) setErasure(filed *client.Erasure, isReplayed bool) {
	r.result.State, r.result.ID, r.result.Sequence, r.result.Replayed = filed.State, filed.ID, filed.Sequence, isReplayed
}

// fileRows sets the result of each of rows. A conflict under a derived idempotency key shows that the row was filed
// before, with other additional subjects or beside rows that redacted its reference differently.
func (h *handler) fileRows(ctx context.Context, rows []acceptedRow) error {
	var extended, repeated, replayed []acceptedRow
	for batch := range splitRows(rows, erasure.MaxBatchSubjectCount) {
		outcomes, err := h.ledger.File(ctx, listRequests(batch), "")
		if err != nil {
			return err
		}
		for index, outcome := range outcomes {
			row := batch[index]
			if outcome.Err == nil {
				if row.setErasure(outcome.Erasure, outcome.Replayed); outcome.Replayed && row.hasDerivedKey {
					replayed = append(replayed, row)
				}
				continue
			}
			switch isFiled := row.hasDerivedKey && status.Is(outcome.Err, status.Conflict); {
			case isFiled && row.hasAdditionalSubjects:
				row.request.IdempotencyKey, row.hasAdditionalSubjects = deriveIdempotencyKey(&row.request), false
				extended = append(extended, row)
			case isFiled:
				repeated = append(repeated, row)
			default:
				*row.result = newRefusal(row.result.Line, outcome.Err)
			}
		}
	}
	if err := h.lookUpRows(ctx, repeated, acceptedRow.setCoveringErasure); err != nil {
		return err
	}
	// A merge of keys can leave an erasure with fewer tombstones than its row now needs.
	err := h.lookUpRows(ctx, replayed, func(row acceptedRow, found []client.SubjectErasures) {
		if slices.ContainsFunc(found, func(subject client.SubjectErasures) bool {
			return len(subject.Erasures) < erasure.MaxLookupErasureCount && !containsErasure(subject.Erasures, row.result.ID)
		}) {
			row.request.IdempotencyKey, row.hasAdditionalSubjects = "file-after-"+row.result.ID, false
			extended = append(extended, row)
		}
	})
	if err != nil || len(extended) == 0 {
		return err
	}
	return h.fileRows(ctx, extended)
}

func containsErasure(erasures []client.Erasure, id string) bool {
	return slices.ContainsFunc(erasures, func(candidate client.Erasure) bool { return candidate.ID == id })
}

// lookUpRows calls visit for each of rows, with the erasures that cover each of its subjects.
func (h *handler) lookUpRows(ctx context.Context, rows []acceptedRow, visit func(acceptedRow, []client.SubjectErasures)) error {
	for batch := range splitRows(rows, erasure.MaxSubjectCount) {
		var subjects []client.Subject
		for _, row := range batch {
			subjects = append(subjects, row.request.Subjects...)
		}
		found, err := h.ledger.LookUpSubjects(ctx, subjects)
		if err != nil {
			return err
		}
		for _, row := range batch {
			visit(row, found[:len(row.request.Subjects)])
			found = found[len(row.request.Subjects):]
		}
	}
	return nil
}

// setCoveringErasure gives r an erasure that covers all its subjects, if possible one with its reference.
func (r acceptedRow) setCoveringErasure(found []client.SubjectErasures) {
	covering := found[0].Erasures
	for _, other := range found[1:] {
		covering = slices.DeleteFunc(covering, func(filed client.Erasure) bool { return !containsErasure(other.Erasures, filed.ID) })
	}
	if len(covering) == 0 {
		*r.result = newRefusal(r.result.Line, status.Errorf(status.Conflict, "it was filed before, but that erasure is not among the oldest of its subjects"))
		return
	}
	index := slices.IndexFunc(covering, func(filed client.Erasure) bool { return filed.Reference == r.result.Reference })
	r.setErasure(&covering[max(index, 0)], true)
}

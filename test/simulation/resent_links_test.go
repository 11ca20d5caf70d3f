package simulation

import (
	"fmt"
	"slices"

	"github.com/torvik/tombline/internal/loadtools/verify"
)

// extractUnlistedDownloads moves a known issue from report to the totals: a receipt lacks the download of a record
// that does not name its subject, and that a batch of a lost history links to it.
func (s *simulation) extractUnlistedDownloads(history *verify.History, report *verify.Report) {
	report.Violations = slices.DeleteFunc(report.Violations, func(violation verify.Violation) bool {
		var subjectIndex, batchIndex, ordinal int
		var export string
		_, err := fmt.Sscanf(violation.Description, "the receipt of subject %d lacks export %s of which record %d.%d was downloaded", &subjectIndex, &export, &batchIndex, &ordinal)
		if err != nil || !isLinkedByLostHistory(history, &history.Batches[batchIndex], ordinal, subjectIndex) {
			return false
		}
		s.addToTotal(knownIssuePrefix+"a receipt lacks the download of a record that a resent batch links", 1)
		report.ViolationCount--
		return true
	})
}

func isLinkedByLostHistory(history *verify.History, linked *verify.Batch, ordinal, subjectIndex int) (isLinked bool) {
	if ordinal >= len(linked.Contexts) || linked.Contexts[ordinal].Trace == 0 {
		return false
	}
	for batchIndex := range history.Batches {
		batch := &history.Batches[batchIndex]
		for index, context := range batch.Contexts {
			if context.Trace != linked.Contexts[ordinal].Trace || batch.Subjects[index] != subjectIndex && context.Session != subjectIndex {
				continue
			}
			if batch == linked && index == ordinal {
				return false
			}
			isLinked = isLinked || batch.IsInTwoHistories
		}
	}
	return isLinked
}

// extractUncountedRemovals moves a known issue from report to the totals: a receipt counts too few
// removed records, by at most the number of those that a batch of a lost history links to its subject.
func (s *simulation) extractUncountedRemovals(history *verify.History, report *verify.Report) {
	report.Violations = slices.DeleteFunc(report.Violations, func(violation verify.Violation) bool {
		var subjectIndex, removedCount, minimum, linkedCount int
		_, err := fmt.Sscanf(violation.Description, "the receipt of subject %d counts %d removed records, expected %d to", &subjectIndex, &removedCount, &minimum)
		if err != nil || removedCount >= minimum {
			return false
		}
		for batchIndex := range history.Batches {
			for ordinal := range history.Batches[batchIndex].Subjects {
				if isLinkedByLostHistory(history, &history.Batches[batchIndex], ordinal, subjectIndex) {
					linkedCount++
				}
			}
		}
		if removedCount+linkedCount < minimum {
			return false
		}
		s.addToTotal(knownIssuePrefix+"a receipt does not count records that a resent batch links", 1)
		report.ViolationCount--
		return true
	})
}

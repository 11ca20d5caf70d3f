package verify

import (
	"maps"
	"net/http"
	"slices"

	"github.com/torvik/tombline/client"
)

func (c *checker) checkErasures() {
	receiptDigests := map[int]string{}
	for _, operation := range c.ordered {
		for _, state := range operation.Erasures {
			c.checkErasureState(operation, state)
		}
		if operation.Kind != KindErase && operation.Kind != KindStatus && operation.Kind != KindReceipt {
			continue
		}
		subject := c.getSubject(operation.Subject)
		if len(operation.Erasures) > 0 && operation.Erasures[0].ID != subject.erasure.ID {
			c.addViolation(RuleSequence, operation, "subject %d has erasure %s, but first had %s", operation.Subject, operation.Erasures[0].ID, subject.erasure.ID)
		}
		if operation.Kind != KindReceipt {
			continue
		}
		if operation.Status == http.StatusConflict && subject.completedAt < operation.Start {
			c.addViolation(RuleReceipt, operation, "erasure %s is completed, but has no receipt", subject.erasure.ID)
		}
		if operation.isSuccess() {
			if digest, found := receiptDigests[operation.Subject]; found && digest != operation.Digest {
				c.addViolation(RuleReceipt, operation, "the receipt of erasure %s has changed", subject.erasure.ID)
			}
			receiptDigests[operation.Subject] = operation.Digest
		}
	}
	c.checkSequenceOrder()
	c.checkListHeads()
	for _, absence := range c.operations[KindAbsence] {
		c.checkAbsence(absence)
	}
}

func (c *checker) checkErasureState(operation *Operation, state ErasureState) {
	if id, found := c.shared.erasureIDs[state.Sequence]; found && id != state.ID {
		c.addViolation(RuleSequence, operation, "erasures %s and %s both have sequence %d", id, state.ID, state.Sequence)
	}
	if sequence, found := c.shared.sequences[state.ID]; found && sequence != state.Sequence {
		c.addViolation(RuleSequence, operation, "erasure %s has sequences %d and %d", state.ID, sequence, state.Sequence)
	}
	c.shared.erasureIDs[state.Sequence], c.shared.sequences[state.ID] = state.ID, state.Sequence
	if completedAt, found := c.completedAt[state.ID]; found && !state.IsCompleted && completedAt < operation.Start {
		c.addViolation(RuleStateRegression, operation, "erasure %s is blocked, but was completed at %v", state.ID, completedAt)
	}
}

// checkSequenceOrder checks that a new erasure follows every sequence that was known before its request.
func (c *checker) checkSequenceOrder() {
	for _, filing := range c.operations[KindErase] {
		subject := c.getSubject(filing.Subject)
		if filing.End != subject.acceptedAt {
			continue
		}
		if knownSequence := c.getKnownSequence(subject.requestedAt); subject.erasure.Sequence <= knownSequence {
			c.addViolation(RuleSequence, filing, "erasure %s has sequence %d, but %d was known before its request",
				subject.erasure.ID, subject.erasure.Sequence, knownSequence)
		}
	}
}

// checkListHeads checks that a list begins with no older erasure than was known before its request.
func (c *checker) checkListHeads() {
	for _, list := range c.operations[KindList] {
		if !list.IsListHead || len(list.Erasures) == 0 {
			continue
		}
		if knownSequence := c.getKnownSequence(list.Start); list.Erasures[0].Sequence < knownSequence {
			c.addViolation(RuleSequence, list, "the newest listed sequence is %d, but %d was known before", list.Erasures[0].Sequence, knownSequence)
		}
	}
}

// getKnownSequence returns the highest sequence in an answer that ended before instant.
func (c *checker) getKnownSequence(instant Instant) (knownSequence uint64) {
	for _, earlier := range c.ordered {
		if earlier.End >= instant {
			break
		}
		for _, state := range earlier.Erasures {
			knownSequence = max(knownSequence, state.Sequence)
		}
	}
	return knownSequence
}

// checkAbsence checks that no erasure was both filed and completed during absence.
func (c *checker) checkAbsence(absence *Operation) {
	for _, state := range absence.Erasures {
		if state.IsCompleted && state.Sequence > absence.HeadSequence {
			c.addViolation(RuleEarlyCompletion, absence, "sequence %d completed while the node was absent since sequence %d", state.Sequence, absence.HeadSequence)
		}
	}
	for _, subjectIndex := range slices.Sorted(maps.Keys(c.subjects)) {
		if subject := c.subjects[subjectIndex]; absence.Start < subject.requestedAt && subject.completedAt < absence.End {
			c.addViolation(RuleEarlyCompletion, absence, "erasure %s was filed and completed while the node was absent", subject.erasure.ID)
		}
	}
}

// checkListedDownloads checks that a receipt lists each export of which a part with a record of its subject
// was downloaded. It may be unchecked if the link is newer than the record, and the export no longer has that record.
// It may also be for a linked record, in a receipt from after the start of the upgrade, if the export precedes the end of its scan.
func (c *checker) checkListedDownloads() {
	liveAt := map[string]Instant{}
	for _, status := range c.operations[KindExportStatus] {
		if status.ExportState == client.ExportReady || status.ExportState == client.ExportRunning {
			liveAt[status.Export] = max(liveAt[status.Export], status.Start)
		}
	}
	precedesScanEnd := map[string]bool{}
	for _, creation := range c.operations[KindExportCreate] {
		precedesScanEnd[creation.Export] = c.history.SpansUpgrade && creation.Start < c.upgrade.acceptedAt
	}
	type subjectDownload struct {
		subjectIndex   int
		export         string
		mayBeUnchecked bool
		// needsUpgrade is set if only the upgrade excuses an unchecked download.
		needsUpgrade bool
	}
	recordsByDownload := map[subjectDownload]RecordID{}
	for _, download := range c.operations[KindDownload] {
		for _, id := range download.Records {
			if c.findProhibition(download, id) != "" {
				continue
			}
			for _, r := range c.getRemovals(id) {
				isListed := c.isMatchedAt(id, r.subjectIndex, download.Start)
				if r.isLinked {
					isListed = r.isOwnedOnArrival || r.dropsFrom < liveAt[download.Export] && !slices.ContainsFunc(c.getRemovals(id), func(other removal) bool {
						return other.subjectIndex != r.subjectIndex && other.allowedAt < r.dropsFrom
					})
				}
				if isListed || r.isLinked && r.dropsFrom != never {
					needsUpgrade := isListed && r.isLinked && precedesScanEnd[download.Export]
					recordsByDownload[subjectDownload{r.subjectIndex, download.Export, !isListed || needsUpgrade, needsUpgrade}] = id
				}
			}
		}
	}
	for _, receipt := range c.operations[KindReceipt] {
		for _, creation := range c.operations[KindExportCreate] {
			id, found := recordsByDownload[subjectDownload{receipt.Subject, creation.Export, false, false}]
			isUnchecked := slices.Contains(receipt.UncheckedExports, creation.Export)
			if !found && !isUnchecked {
				id, found = recordsByDownload[subjectDownload{receipt.Subject, creation.Export, true, false}]
			}
			if !found && (!isUnchecked || receipt.End < c.history.NotUpgradedAt) {
				id, found = recordsByDownload[subjectDownload{receipt.Subject, creation.Export, true, true}]
			}
			if found && receipt.isSuccess() && !slices.Contains(receipt.DownloadedExports, creation.Export) {
				c.addViolation(RuleReceipt, receipt, "the receipt of subject %d lacks export %s, of which record %v was downloaded", receipt.Subject, creation.Export, id)
			}
		}
	}
}

// groupRecordsBySubject returns the records that the erasure of each subject can remove.
func (c *checker) groupRecordsBySubject() map[int][]RecordID {
	recordsBySubject := map[int][]RecordID{}
	for batchIndex, batch := range c.batches {
		for ordinal, removals := range batch.removals {
			for _, r := range removals {
				if ids, id := recordsBySubject[r.subjectIndex], newRecordID(batchIndex, ordinal); len(ids) == 0 || ids[len(ids)-1] != id {
					recordsBySubject[r.subjectIndex] = append(ids, id)
				}
			}
		}
	}
	return recordsBySubject
}

// computeMaxStoreCount returns under how many log positions a batch that was sent by instant can be stored then.
func (c *checker) computeMaxStoreCount(batchIndex int, instant Instant) int {
	if c.history.Batches[batchIndex].LogRecoveryCount == 0 {
		return 1
	}
	attemptCount := 0
	for _, attempt := range c.batches[batchIndex].attempts {
		if attempt.Start <= instant && !attempt.IsReplayed {
			attemptCount++
		}
	}
	return max(1, min(attemptCount, 1+c.history.Batches[batchIndex].LogRecoveryCount))
}

// checkRemovedCounts bounds the count of each receipt by the stored records that its erasure
// must and can have removed. A count that is labelled as a lower bound may be less, but not 0.
func (c *checker) checkRemovedCounts() {
	recordsBySubject := c.groupRecordsBySubject()
	for _, receipt := range c.operations[KindReceipt] {
		if receipt.Removed.RemovedRecordCount == nil {
			continue
		}
		count, completedAt := int(*receipt.Removed.RemovedRecordCount), min(c.getSubject(receipt.Subject).completedAt, receipt.End)
		minimum, maximum := 0, 0
		for _, id := range recordsBySubject[receipt.Subject] {
			batch, removals := &c.batches[id.batchIndex()], c.getRemovals(id)
			if batch.isRefused || batch.sentAt > completedAt {
				continue
			}
			maximum += c.computeMaxStoreCount(id.batchIndex(), completedAt)
			mustBeGone := slices.ContainsFunc(removals, func(r removal) bool { return r.subjectIndex == receipt.Subject && r.dropsFrom <= completedAt })
			mayCountForOther := slices.ContainsFunc(removals, func(r removal) bool { return r.subjectIndex != receipt.Subject && r.allowedAt < completedAt })
			if mustBeGone && !mayCountForOther && completedAt < batch.mayExpireAt && !removals.mayBeDroppedBy(batch.getAcknowledgedAt()) {
				minimum++
			}
		}
		if receipt.Removed.RemovedRecordCountIsLowerBound {
			minimum = 1
		}
		if count < minimum || count > maximum {
			c.addViolation(RuleRemovedCount, receipt, "the receipt of subject %d counts %d removed records, expected %d to %d", receipt.Subject, count, minimum, maximum)
		}
	}
}

// checkDropCounts bounds each drop count by the arrivals that must and that can have been dropped.
func (c *checker) checkDropCounts() {
	recordsBySubject := c.groupRecordsBySubject()
	earlierReads := map[int][]*Operation{}
	for _, read := range c.operations[KindDrops] {
		if !read.isSuccess() {
			continue
		}
		minimum, maximum, lastLostBefore := 0, 0, Instant(0)
		for _, id := range recordsBySubject[read.Subject] {
			lostBefore := c.history.Batches[id.batchIndex()].DropsLostBefore
			lastLostBefore = max(lastLostBefore, lostBefore)
			var own, others removalList
			for _, r := range c.getRemovals(id) {
				if r.subjectIndex == read.Subject {
					own = append(own, r)
				} else if len(own) == 0 || own[0].isLinked || !r.isLinked {
					others = append(others, r)
				}
			}
			for _, attempt := range c.batches[id.batchIndex()].attempts {
				// A drop counts for one erasure, and a match precedes a link.
				if attempt.isSuccess() && own.findRule(0, attempt.Start, attempt.End) != "" && !others.mayBeDroppedBy(attempt.End) && attempt.End < read.Start && (attempt.Start >= lostBefore || attempt.KeepsDrops) {
					minimum++
				}
				if attempt.Start < read.End && (attempt.isUnknown() || own.mayBeDroppedBy(attempt.End)) {
					maximum++
				}
			}
		}
		for _, earlier := range earlierReads[read.Subject] {
			if earlier.End < read.Start && earlier.Start >= lastLostBefore {
				minimum = max(minimum, earlier.Count)
			}
		}
		earlierReads[read.Subject] = append(earlierReads[read.Subject], read)
		if read.Count < minimum || read.Count > maximum {
			c.addViolation(RuleDropCount, read, "erasure %s of subject %d has dropped %d records, expected %d to %d",
				c.getSubject(read.Subject).erasure.ID, read.Subject, read.Count, minimum, maximum)
		}
	}
}

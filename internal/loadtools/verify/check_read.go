package verify

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/torvik/tombline/client"
)

func (c *checker) checkReads() {
	exportRequestedAt := map[string]Instant{}
	for _, creation := range c.operations[KindExportCreate] {
		exportRequestedAt[creation.Export] = creation.Start
	}
	for _, read := range c.operations[KindErasedCount] {
		if read.Count > 0 {
			c.addViolation(RuleErasedRecord, read, "subject %d of a listed erasure has %d records", read.Subject, read.Count)
		}
	}
	for _, read := range c.ordered {
		isEmptyTrace := read.Kind == KindTrace && read.Status == http.StatusNotFound
		if read.Selector == nil || !read.isSuccess() && !isEmptyTrace {
			continue
		}
		switch read.Kind {
		case KindCount, KindLokiCount:
			c.checkCount(read)
		case KindHistogram:
			c.checkHistogram(read)
		case KindPage, KindDownload:
			c.checkReturnedRecords(read)
		case KindRevision:
			c.checkCompleteness(read, c.checkReturnedRecords(read), exportRequestedAt[read.Export])
		default:
			c.checkCompleteness(read, c.checkReturnedRecords(read), read.Start-QueryableDelay)
		}
		if read.Kind == KindQuery {
			for index := 1; index < len(read.Records); index++ {
				if getEventTime(read.Records[index]) > getEventTime(read.Records[index-1]) {
					c.addViolation(RuleOrder, read, "record %v follows the older record %v", read.Records[index], read.Records[index-1])
					break
				}
			}
		}
	}
}

// findProhibition returns the rule by which read must not return record id, or "".
func (c *checker) findProhibition(read *Operation, id RecordID) Rule {
	if id < 0 || id.batchIndex() >= len(c.batches) || id.ordinal() >= len(c.history.Batches[id.batchIndex()].Subjects) {
		return RuleUnexpectedRecord
	}
	batch, facts := &c.history.Batches[id.batchIndex()], &c.batches[id.batchIndex()]
	if !read.Selector.matches(id, batch) || facts.sentAt > read.End || facts.isRefused || batch.getContext(id.ordinal()).IsMalformed {
		return RuleUnexpectedRecord
	}
	rule := c.getRemovals(id).findRule(read.Start, facts.sentAt, c.getLoggedBy(facts))
	// An export keeps its records until it expires itself.
	if rule == "" && facts.isExpiredFor(read) && read.Kind != KindDownload && read.Kind != KindRevision {
		return RuleExpiredRecord
	}
	return rule
}

// isRequired reports whether read must return record id, given that it covers the
// batches that were acknowledged before acknowledgedBefore.
func (c *checker) isRequired(read *Operation, id RecordID, acknowledgedBefore Instant) bool {
	batch, facts := &c.history.Batches[id.batchIndex()], &c.batches[id.batchIndex()]
	isByLabel := read.Selector.Subject != noSubject && (read.Kind == KindLokiQuery || read.Kind == KindPrometheusQuery)
	if isByLabel && !hasSubjectLabel(id, batch) {
		return false
	}
	return facts.getAcknowledgedAt() < acknowledgedBefore && read.End < facts.mayExpireAt && read.Selector.matches(id, batch) &&
		!c.getRemovals(id).mayBeRemovedBy(read.End) &&
		(read.Selector.Subject == noSubject || c.isMatchedAt(id, read.Selector.Subject, read.Start)) &&
		(len(read.MissingPartitions) == 0 || !slices.Contains(read.MissingPartitions, parsePartition(facts.answer.Position)))
}

func parsePartition(position string) uint32 {
	text, _, _ := strings.Cut(position, ":")
	// A malformed position counts as partition 0, which only makes the check stricter.
	partition, _ := strconv.ParseUint(text, 10, 32)
	return uint32(partition)
}

// checkReturnedRecords reports the first record of read that breaks each rule, and
// returns the set of its records.
func (c *checker) checkReturnedRecords(read *Operation) map[RecordID]bool {
	isReturned := make(map[RecordID]bool, len(read.Records))
	violatingIDs := map[Rule][]RecordID{}
	for _, id := range read.Records {
		if isReturned[id] {
			violatingIDs[RuleDuplicateRecord] = append(violatingIDs[RuleDuplicateRecord], id)
		} else if rule := c.findProhibition(read, id); rule != "" {
			violatingIDs[rule] = append(violatingIDs[rule], id)
		}
		isReturned[id] = true
	}
	for _, rule := range slices.Sorted(maps.Keys(violatingIDs)) {
		c.addViolation(rule, read, "%d records, the first is %v; selector %+v %s", len(violatingIDs[rule]), violatingIDs[rule][0], *read.Selector, read.Export)
	}
	return isReturned
}

func (c *checker) checkCompleteness(read *Operation, isReturned map[RecordID]bool, acknowledgedBefore Instant) {
	var missing []RecordID
	for batchIndex := max(read.Selector.FirstBatch, 0); batchIndex < min(read.Selector.EndBatch, len(c.batches)); batchIndex++ {
		batch := &c.history.Batches[batchIndex]
		for ordinal := range batch.Subjects {
			if id := newRecordID(batchIndex, ordinal); read.Selector.matches(id, batch) && !isReturned[id] && c.isRequired(read, id, acknowledgedBefore) {
				missing = append(missing, id)
			}
		}
	}
	if len(missing) > 0 {
		answer := c.batches[missing[0].batchIndex()].answer
		c.addViolation(RuleMissingRecord, read, "%d records, the first is %v, acknowledged at %v with position %s; selector %+v %s",
			len(missing), missing[0], answer.End, answer.Position, *read.Selector, read.Export)
	}
}

// checkExports checks the life of exports and parts. checkReads checks their content.
func (c *checker) checkExports() {
	earlierByExport := map[string][]*Operation{}
	for _, operation := range c.ordered {
		if operation.Export == "" || operation.isUnknown() || operation.Kind == KindRevision {
			continue
		}
		for _, earlier := range earlierByExport[operation.Export] {
			if earlier.End >= operation.Start {
				continue
			}
			if problem := c.compareExportAnswers(earlier, operation, earlierByExport[operation.Export]); problem != "" {
				c.addViolation(RuleExport, operation, "export %s %s: %s at %v", operation.Export, operation.Part, problem, earlier.End)
				break
			}
		}
		earlierByExport[operation.Export] = append(earlierByExport[operation.Export], operation)
	}
}

// compareExportAnswers describes how later contradicts earlier, or returns "". all
// holds the answers about that export which ended before later.
func (c *checker) compareExportAnswers(earlier, later *Operation, all []*Operation) string {
	hasEnded := earlier.ExportState == client.ExportFailed || earlier.ExportState == client.ExportExpired
	isLive := later.ExportState == client.ExportRunning || later.ExportState == client.ExportReady
	isServed := later.Kind == KindDownload && later.isSuccess()
	switch {
	case hasEnded && (isLive || isServed):
		return "it is live, but was " + earlier.ExportState
	case isServed && earlier.Part == later.Part && earlier.Status == http.StatusGone:
		return "it is served, but was withdrawn"
	case isServed && earlier.Part == later.Part && earlier.Digest != later.Digest:
		return "it had other content"
	case later.ExportState == client.ExportReady && earlier.ExportState == client.ExportReady && later.Revision < earlier.Revision:
		return "it had a newer revision"
	case later.ExportState == client.ExportReady && earlier.Status == http.StatusGone && c.isUntouched(earlier, all):
		return "a part without an erased subject was withdrawn"
	}
	return ""
}

// isUntouched reports whether the part that refusal asked for is known to hold no
// record that an erasure may have removed before refusal ended.
func (c *checker) isUntouched(refusal *Operation, all []*Operation) bool {
	index := slices.IndexFunc(all, func(download *Operation) bool { return download.Part == refusal.Part && download.isSuccess() })
	return index >= 0 && !slices.ContainsFunc(all[index].Records, func(id RecordID) bool {
		return c.findProhibition(all[index], id) != "" ||
			c.getRemovals(id).mayBeRemovedBy(refusal.End)
	})
}

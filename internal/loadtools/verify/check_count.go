package verify

import (
	"maps"
	"slices"
)

// checkCount bounds the count of each batch.
func (c *checker) checkCount(read *Operation) {
	for batchIndex := range read.BatchCounts {
		if batchIndex < 0 || batchIndex >= len(c.batches) {
			c.addViolation(RuleUnexpectedRecord, read, "batch %d is counted, but was never sent", batchIndex)
			return
		}
	}
	for batchIndex, batch := range c.history.Batches {
		var bounds countBounds
		for ordinal := range batch.Subjects {
			bounds = c.addToBounds(bounds, read, newRecordID(batchIndex, ordinal))
		}
		count := read.BatchCounts[batchIndex]
		if rule := bounds.findViolatedRule(count); rule != "" {
			c.addViolation(rule, read, "batch %d has count %d, expected %d to %d", batchIndex, count, bounds.minimum, bounds.maximum)
			return
		}
	}
}

// checkHistogram bounds the count of each time bucket.
func (c *checker) checkHistogram(read *Operation) {
	boundsByBucket := map[int64]countBounds{}
	for bucket := range read.BucketCounts {
		boundsByBucket[bucket] = countBounds{}
	}
	for batchIndex := range c.history.Batches {
		batch := &c.history.Batches[batchIndex]
		for ordinal := range batch.Subjects {
			if id := newRecordID(batchIndex, ordinal); read.Selector.matches(id, batch) {
				var bucket int64
				if read.StepSeconds != 0 {
					bucket = c.history.Epoch.Add(getEventTime(id)).Unix() / read.StepSeconds * read.StepSeconds
				}
				boundsByBucket[bucket] = c.addToBounds(boundsByBucket[bucket], read, id)
			}
		}
	}
	for _, bucket := range slices.Sorted(maps.Keys(boundsByBucket)) {
		count, bounds := read.BucketCounts[bucket], boundsByBucket[bucket]
		if rule := bounds.findViolatedRule(count); rule != "" {
			c.addViolation(rule, read, "bucket %d of %d s has count %d, expected %d to %d; selector %+v",
				bucket, read.StepSeconds, count, bounds.minimum, bounds.maximum, *read.Selector)
			return
		}
	}
}

// countBounds counts the records that a count must and may include, and the erased, linked and expired ones that it must not.
type countBounds struct{ minimum, maximum, erasedCount, linkedCount, expiredCount int }

func (c *checker) addToBounds(bounds countBounds, read *Operation, id RecordID) countBounds {
	if c.isRequired(read, id, read.Start-QueryableDelay) {
		bounds.minimum++
	}
	switch c.findProhibition(read, id) {
	case "":
		bounds.maximum += c.computeMaxStoreCount(id.batchIndex(), read.End)
	case RuleErasedRecord:
		bounds.erasedCount++
	case RuleLinkedRecord:
		bounds.linkedCount++
	case RuleExpiredRecord:
		bounds.expiredCount++
	}
	return bounds
}

// findViolatedRule returns the rule that best explains a count outside b, or "".
func (b countBounds) findViolatedRule(count int) Rule {
	switch {
	case count < b.minimum:
		return RuleMissingRecord
	case count <= b.maximum:
		return ""
	case count <= b.maximum+b.expiredCount:
		return RuleExpiredRecord
	case count <= b.maximum+b.expiredCount+b.linkedCount:
		return RuleLinkedRecord
	case count <= b.maximum+b.expiredCount+b.linkedCount+b.erasedCount:
		return RuleErasedRecord
	case b.maximum == 0:
		return RuleUnexpectedRecord
	default:
		return RuleDuplicateRecord
	}
}

package verify

import (
	"cmp"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
)

const (
	// DefaultLinkHorizon is the time within which two records of a trace must link.
	DefaultLinkHorizon = 12 * time.Hour
	// maxValueCount is the most values of one key that a trace names without being shared.
	maxValueCount = 8
)

// removal is the effect of the erasure of one subject on one record.
type removal struct {
	subjectIndex int
	// The record may be absent after allowedAt, and no read that starts after hiddenAt returns it.
	allowedAt, hiddenAt Instant
	// An attempt that starts after dropsFrom and ends before dropsUntil must drop it. One that
	// ends after mayDropFrom may, also a retry of a record that must stay.
	mayDropFrom, dropsFrom, dropsUntil Instant
	// isLinked is set if the record does not match the subject itself.
	isLinked bool
	// isOwnedOnArrival is set if the link certainly existed when the record arrived.
	isOwnedOnArrival bool
}

// removalList holds a removal for each match of one record, and then for each of its links.
type removalList []removal

func (l removalList) mayBeRemovedBy(instant Instant) bool {
	return slices.ContainsFunc(l, func(r removal) bool { return r.allowedAt < instant })
}

func (l removalList) mayBeDroppedBy(instant Instant) bool {
	return slices.ContainsFunc(l, func(r removal) bool { return r.mayDropFrom < instant })
}

func (r removal) mustDrop(sentAt, loggedBy Instant) bool {
	return r.dropsFrom < sentAt && loggedBy <= r.dropsUntil
}

// findRule returns the rule by which a read from readStart on must not return the
// record, which arrived between sentAt and loggedBy, or "".
func (l removalList) findRule(readStart, sentAt, loggedBy Instant) Rule {
	switch index := slices.IndexFunc(l, func(r removal) bool { return r.hiddenAt < readStart || r.mustDrop(sentAt, loggedBy) }); {
	case index < 0:
		return ""
	case l[index].isLinked:
		return RuleLinkedRecord
	default:
		return RuleErasedRecord
	}
}

// naming is a record of a trace that names a subject under its key.
type naming struct {
	id           RecordID
	subjectIndex int
	// isCertain is false if the record may have arrived before its spelling was a matching rule, or before a rejected record linked.
	isCertain bool
	// isUnderMergedKey is set if it certainly arrived while its spelling was a subject key, which later became an alias.
	isUnderMergedKey bool
	// isMention is Context.IsMention. listNamings returns no such naming.
	isMention bool
}

// listNamings returns the identities of record id, whether or not it has a trace.
func (c *checker) listNamings(id RecordID) (namings []naming) {
	batch := &c.history.Batches[id.batchIndex()]
	context := batch.getContext(id.ordinal())
	if subjectIndex := batch.Subjects[id.ordinal()]; subjectIndex != noSubject && !context.IsKeyless && !context.IsMention {
		alias, hasAlias := c.findSpelling(id, subjectIndex)
		sentAt := c.batches[id.batchIndex()].sentAt
		namings = append(namings, naming{id, subjectIndex, (!hasAlias || alias.completedAt < sentAt) && c.hasLinkRow(id), hasAlias && c.wasKeyBy(subjectIndex, sentAt), false})
	}
	if context.Session != 0 {
		namings = append(namings, naming{id, context.Session, c.hasLinkRow(id), false, false})
	}
	return namings
}

// hasLinkRow is false if record id is malformed and may have arrived before cluster version 3.
func (c *checker) hasLinkRow(id RecordID) bool {
	return !c.history.SpansUpgrade || !c.history.Batches[id.batchIndex()].getContext(id.ordinal()).IsMalformed || c.upgrade.acceptedAt < c.batches[id.batchIndex()].sentAt
}

// collectRemovals fills batchFacts.removals. It needs c.subjects and c.aliases.
func (c *checker) collectRemovals() {
	namingsByTrace, mentionsByTrace := map[int][]naming{}, map[int][]naming{}
	for batchIndex := range c.history.Batches {
		batch := &c.history.Batches[batchIndex]
		for ordinal := range batch.Subjects {
			id, context := newRecordID(batchIndex, ordinal), batch.getContext(ordinal)
			if context.Trace == 0 {
				continue
			}
			if namingsByTrace[context.Trace] = append(namingsByTrace[context.Trace], c.listNamings(id)...); context.IsMention {
				mentionsByTrace[context.Trace] = append(mentionsByTrace[context.Trace], naming{id: id, subjectIndex: batch.Subjects[ordinal], isCertain: c.hasLinkRow(id), isMention: true})
			}
		}
	}
	for batchIndex := range c.history.Batches {
		batch := &c.history.Batches[batchIndex]
		c.batches[batchIndex].removals = make([]removalList, len(batch.Subjects))
		for ordinal := range batch.Subjects {
			id, namings := newRecordID(batchIndex, ordinal), namingsByTrace[batch.getContext(ordinal).Trace]
			var removals removalList
			matched := batch.listSubjects(ordinal)
			for _, subjectIndex := range matched {
				subject := c.getMatchFacts(id, subjectIndex)
				removals = append(removals, removal{
					subjectIndex: subjectIndex, allowedAt: subject.requestedAt, hiddenAt: subject.acceptedAt,
					mayDropFrom: subject.requestedAt, dropsFrom: subject.completedAt, dropsUntil: never,
				})
			}
			for _, link := range slices.Concat(namings, mentionsByTrace[batch.getContext(ordinal).Trace]) {
				if linked, found := c.computeLinkRemoval(id, link, namings); found {
					removals = append(removals, linked)
				}
			}
			if batch.getContext(ordinal).IsMalformed {
				removals = nil // Its rejection counts for no erasure.
			}
			if slices.Contains(batch.OmissibleOrdinals, ordinal) || batch.getContext(ordinal).IsMalformed {
				removals = append(removals, removal{subjectIndex: noSubject, isLinked: true, allowedAt: c.batches[batchIndex].sentAt, hiddenAt: never, mayDropFrom: never, dropsFrom: never})
			}
			c.batches[batchIndex].removals[ordinal] = removals
		}
	}
}

func (c *checker) getRemovals(id RecordID) removalList {
	return c.batches[id.batchIndex()].removals[id.ordinal()]
}

// checkVeto reports whether one of namings, the identities of a trace, may veto link, and whether one certainly does.
func (c *checker) checkVeto(link naming, namings []naming) (isPossible, isCertain bool) {
	mentionBatch := &c.batches[link.id.batchIndex()]
	for _, identity := range namings {
		if !link.isMention || getSubjectKey(identity.subjectIndex) != SubjectKey {
			continue
		}
		identityBatch := &c.batches[identity.id.batchIndex()]
		precedes := identityBatch.getAcknowledgedAt() < mentionBatch.sentAt && c.getLoggedBy(mentionBatch)-identityBatch.sentAt <= c.getLinkHorizon(identityBatch.sentAt)
		isPossible = true
		isCertain = isCertain || identity.isCertain && (identityBatch == mentionBatch || precedes) && !c.history.MayHaveLostLinks(link.id, identityBatch.sentAt)
	}
	return isPossible, isCertain
}

// computeLinkRemoval returns the effect that link, a mention or one of the namings of a trace, has on
// record id of that trace. found is false if it must have none.
func (c *checker) computeLinkRemoval(id RecordID, link naming, namings []naming) (_ removal, found bool) {
	subject, key := c.getSubject(link.subjectIndex), getSubjectKey(link.subjectIndex)
	batch, namingBatch := &c.batches[id.batchIndex()], &c.batches[link.id.batchIndex()]
	mayNameOther, namesOther := c.checkOtherValues(id, link.subjectIndex)
	mayBeVetoed, isVetoed := c.checkVeto(link, namings)
	if subject.requestedAt == never || link.id == id || namingBatch.isRefused && namingBatch != batch || namesOther || isVetoed {
		return removal{}, false
	}
	linked := removal{subjectIndex: link.subjectIndex, isLinked: true, allowedAt: max(subject.requestedAt, namingBatch.sentAt), hiddenAt: never, dropsFrom: never}
	linked.mayDropFrom = linked.allowedAt
	if c.mustStayShared(id, link.subjectIndex, namings) {
		linked.allowedAt = never
	}
	if mayNameOther || mayBeVetoed || !link.isCertain && !link.isUnderMergedKey || isShared(namings, key, func(naming) bool { return true }) {
		return linked, true
	}
	firstSentAt := min(batch.sentAt, namingBatch.sentAt)
	switch horizon := c.getLinkHorizon(firstSentAt); {
	case c.history.MayHaveLostLinks(id, firstSentAt):
	// An erased mention drops nothing else of its batch, which cannot tell whether an earlier one vetoes it.
	case batch == namingBatch && !link.isMention:
		linked.hiddenAt, linked.dropsFrom, linked.dropsUntil, linked.isOwnedOnArrival = subject.completedAt, subject.completedAt, never, true
	case namingBatch.answer == nil || max(c.getLoggedBy(batch), namingBatch.answer.End)-firstSentAt > horizon:
	case namingBatch.answer.End < subject.requestedAt || c.isStored(link.id):
		linked.hiddenAt, linked.dropsFrom, linked.dropsUntil = subject.completedAt, subject.completedAt, namingBatch.sentAt+horizon
		linked.isOwnedOnArrival = namingBatch.answer.End < batch.sentAt && !link.isMention
	default:
		// This is a late link, unless the naming record was stored. A read that is in progress at that
		// instant must not return a record that is sent after it either.
		if linked.hiddenAt = max(subject.completedAt, namingBatch.answer.End); linked.hiddenAt < batch.sentAt {
			linked.hiddenAt = 0
		}
	}
	return linked, true
}

// getLinkHorizon returns the horizon of two records, of which the earlier was sent at firstSentAt.
// It is at most the retention, which removes link rows with their window.
func (c *checker) getLinkHorizon(firstSentAt Instant) time.Duration {
	horizon := cmp.Or(c.history.LinkHorizon, DefaultLinkHorizon)
	if c.horizonRaise.acceptedAt < firstSentAt {
		horizon = max(horizon, c.history.RaisedLinkHorizon)
	}
	return min(horizon, cmp.Or(c.history.Retention, never))
}

// getLoggedBy returns an instant by which batch is logged, if any operation can return its records.
func (c *checker) getLoggedBy(batch *batchFacts) Instant {
	return min(batch.getAcknowledgedAt(), c.ordered[len(c.ordered)-1].End)
}

// isStored reports whether other records explain the rejected count of the acknowledged batch of id.
func (c *checker) isStored(id RecordID) bool {
	batch, facts := &c.history.Batches[id.batchIndex()], &c.batches[id.batchIndex()]
	droppedCount := 0
	for ordinal := range batch.Subjects {
		if batch.getContext(ordinal).IsMalformed || slices.ContainsFunc(batch.listSubjects(ordinal), func(subjectIndex int) bool {
			return c.getMatchFacts(newRecordID(id.batchIndex(), ordinal), subjectIndex).completedAt < facts.sentAt
		}) {
			if ordinal == id.ordinal() {
				return false
			}
			droppedCount++
		}
	}
	return facts.answer.RejectedCount == droppedCount
}

// checkOtherValues reports whether record id may name, and whether it certainly names, another
// value under the key of a subject, a rider or another party, at the erasure of that subject.
func (c *checker) checkOtherValues(id RecordID, subjectIndex int) (isPossible, isCertain bool) {
	requestedAt := c.getSubject(subjectIndex).requestedAt
	if c.history.Batches[id.batchIndex()].getContext(id.ordinal()).HasDriver {
		isPossible, isCertain = c.otherParty.requestedAt != never, c.otherParty.acceptedAt < requestedAt
	}
	for _, own := range c.listNamings(id) {
		if key := getSubjectKey(own.subjectIndex); key == getSubjectKey(subjectIndex) || key == SubjectKey {
			alias, hasAlias := c.findSpelling(id, own.subjectIndex)
			isPossible = true
			isCertain = isCertain || !hasAlias || alias.acceptedAt < requestedAt
		}
	}
	return isPossible, isCertain
}

// mustStayShared reports whether the trace of record id was certainly shared before that record
// arrived, and the record was stored before the erasure of a subject was requested.
func (c *checker) mustStayShared(id RecordID, subjectIndex int, namings []naming) bool {
	subject, batch := c.getSubject(subjectIndex), &c.batches[id.batchIndex()]
	return batch.getAcknowledgedAt() < subject.requestedAt && isShared(namings, getSubjectKey(subjectIndex), func(other naming) bool {
		otherBatch := &c.batches[other.id.batchIndex()]
		precedes := otherBatch.getAcknowledgedAt() < batch.sentAt && batch.answer.End-otherBatch.sentAt <= c.getLinkHorizon(otherBatch.sentAt)
		return other.isCertain && (otherBatch == batch || precedes) && !c.history.MayHaveLostLinks(id, otherBatch.sentAt) &&
			(other.subjectIndex == subjectIndex || c.getSubject(other.subjectIndex).requestedAt >= subject.acceptedAt)
	})
}

// isShared reports whether the namings that isCounted accepts have too many values of key, or too many riders.
func isShared(namings []naming, key string, isCounted func(naming) bool) bool {
	return countValues(namings, key, isCounted) > maxValueCount || countValues(namings, SubjectKey, isCounted) > maxValueCount
}

// countValues returns the number of distinct values of key among the namings that isCounted accepts.
func countValues(namings []naming, key string, isCounted func(naming) bool) int {
	var values []int
	for _, candidate := range namings {
		if getSubjectKey(candidate.subjectIndex) == key && !slices.Contains(values, candidate.subjectIndex) && isCounted(candidate) {
			values = append(values, candidate.subjectIndex)
		}
	}
	return len(values)
}

// Outcome is what the erasures of a history allow and require for one record. It
// lets a caller check what no request shows, such as the content of disks.
type Outcome struct {
	// SentAt is the start of its first attempt, and RemovableAt the first instant at which an erasure may remove it.
	SentAt, RemovableAt Instant
	// Subjects lists those at whose completion it must be gone.
	Subjects []client.Subject
	// IsErased is set if it must be gone in the end, which includes the records of late links.
	IsErased bool
}

// ListOutcomes returns the outcome of each record of history.
func ListOutcomes(history *History) map[RecordID]Outcome {
	outcomes := map[RecordID]Outcome{}
	for batchIndex, batch := range newChecker(history, newReport(), nil).batches {
		for ordinal, removals := range batch.removals {
			outcome := Outcome{SentAt: batch.sentAt, RemovableAt: never, IsErased: removals.findRule(never, 0, never) != ""}
			for _, r := range removals {
				if outcome.RemovableAt = min(outcome.RemovableAt, r.allowedAt); r.dropsFrom != never && (r.isLinked || !history.HasLateAliases) {
					outcome.Subjects = append(outcome.Subjects, newSubject(history.Name, r.subjectIndex))
				}
			}
			outcomes[newRecordID(batchIndex, ordinal)] = outcome
		}
	}
	return outcomes
}

package verify

// collectAliasFacts fills c.aliases. It needs c.subjects.
func (c *checker) collectAliasFacts() {
	if c.history.SubjectsPerAlias == 0 {
		return
	}
	for _, change := range c.operations[KindRuleChange] {
		aliasIndex := change.Subject / c.history.SubjectsPerAlias
		alias := getFacts(c.aliases, aliasIndex)
		alias.addRuleChange(change)
		// An erasure that follows a rule change for its key waits for the backfill.
		for subjectIndex, subject := range c.subjects {
			if getSubjectKey(subjectIndex) == SubjectKey && alias.acceptedAt < subject.requestedAt {
				alias.completedAt = min(alias.completedAt, subject.completedAt)
			}
		}
		c.aliases[aliasIndex] = alias
	}
}

func (f *subjectFacts) addRuleChange(change *Operation) {
	if f.requestedAt = min(f.requestedAt, change.Start); change.isSuccess() {
		f.acceptedAt = min(f.acceptedAt, change.End)
	}
}

// MayUseAddedAlias reports whether record id names its value of SubjectKey, if it has one, under an alias that the run adds.
func (h *History) MayUseAddedAlias(id RecordID) bool {
	return h.SubjectsPerAlias != 0 && getSubjectVariant(id) == addedAliasVariant && !h.Batches[id.batchIndex()].getContext(id.ordinal()).IsMention
}

// findSpelling returns the alias under which record id names a subject, if it uses one.
func (c *checker) findSpelling(id RecordID, subjectIndex int) (alias subjectFacts, found bool) {
	if !c.history.MayUseAddedAlias(id) || getSubjectKey(subjectIndex) != SubjectKey {
		return alias, false
	}
	return getFacts(c.aliases, subjectIndex/c.history.SubjectsPerAlias), true
}

// wasKeyBy reports whether every partition had the alias of a subject as a subject key at instant. The rule change for the previous alias adds it.
func (c *checker) wasKeyBy(subjectIndex int, instant Instant) bool {
	aliasIndex := subjectIndex / c.history.SubjectsPerAlias
	return aliasIndex > 0 && aliasIndex <= c.history.MergedKeyCount && getFacts(c.aliases, aliasIndex-1).completedAt < instant
}

// findAlias is findSpelling for a record that does not match its subject without that alias.
func (c *checker) findAlias(id RecordID, subjectIndex int) (alias subjectFacts, found bool) {
	alias, found = c.findSpelling(id, subjectIndex)
	return alias, found && !matchesWithoutKey(formatSubject(c.history.Name, subjectIndex))
}

// matchesWithoutKey reports whether the ID of a subject has enough digits to be distinctive.
func matchesWithoutKey(value string) bool {
	const minDigitCount = 4
	digitCount := 0
	for _, character := range value {
		if '0' <= character && character <= '9' {
			digitCount++
		}
	}
	return digitCount >= minDigitCount
}

// isMatchedAt reports whether the matching rules certainly find the subject of record id at instant.
func (c *checker) isMatchedAt(id RecordID, subjectIndex int, instant Instant) bool {
	alias, found := c.findAlias(id, subjectIndex)
	return !found || alias.acceptedAt < instant
}

// getMatchFacts returns the instants at which the erasure of one of its subjects reaches record id.
// With a late alias, each takes both the erasure and the rule change.
func (c *checker) getMatchFacts(id RecordID, subjectIndex int) subjectFacts {
	subject := c.getEarliestFacts(subjectIndex)
	if alias, found := c.findAlias(id, subjectIndex); found && c.history.HasLateAliases {
		subject.requestedAt = max(subject.requestedAt, alias.requestedAt)
		subject.acceptedAt = max(subject.acceptedAt, alias.acceptedAt)
		subject.completedAt = max(subject.completedAt, alias.completedAt)
	}
	return subject
}

package verify

// collectAliasFacts fills c.aliases. It needs c.subjects.
func (c *checker) collectAliasFacts() {
	if c.history.SubjectsPerAlias == 0 {
		return
	}
	for _, change := range c.operations[KindRuleChange] {
		aliasIndex := change.Subject / c.history.SubjectsPerAlias
		alias := getFacts(c.aliases, aliasIndex)
		alias.requestedAt = min(alias.requestedAt, change.Start)
		if change.isSuccess() {
			alias.acceptedAt = min(alias.acceptedAt, change.End)
		}
		// An erasure that follows a rule change waits for its backfill.
		for _, subject := range c.subjects {
			if alias.acceptedAt < subject.requestedAt {
				alias.completedAt = min(alias.completedAt, subject.completedAt)
			}
		}
		c.aliases[aliasIndex] = alias
	}
}

// findAlias returns the alias by which record id names a subject, if it needs one.
func (c *checker) findAlias(id RecordID, subjectIndex int) (alias subjectFacts, found bool) {
	if c.history.SubjectsPerAlias == 0 || getSubjectVariant(id) != addedAliasVariant || matchesWithoutKey(formatSubject(c.history.Name, subjectIndex)) {
		return alias, false
	}
	return getFacts(c.aliases, subjectIndex/c.history.SubjectsPerAlias), true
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

// getRecordSubject returns the instants at which the erasure of its subject reaches record id.
// With a late alias, each takes both the erasure and the rule change.
func (c *checker) getRecordSubject(id RecordID) subjectFacts {
	subjectIndex := c.history.Batches[id.batchIndex()].Subjects[id.ordinal()]
	subject := c.getSubject(subjectIndex)
	if alias, found := c.findAlias(id, subjectIndex); found && c.history.HasLateAliases {
		subject.requestedAt = max(subject.requestedAt, alias.requestedAt)
		subject.acceptedAt = max(subject.acceptedAt, alias.acceptedAt)
		subject.completedAt = max(subject.completedAt, alias.completedAt)
	}
	return subject
}

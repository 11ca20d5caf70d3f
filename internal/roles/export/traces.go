package export

import (
	"errors"
	"slices"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// errLinksExpired means that rows which wait in memory can no longer be checked.
var errLinksExpired = errors.New("the export has been running for longer than link_horizon: split its time range, or raise rows_per_second")

// addTraces adds the hash of the trace of each of rows.
func (f *subjectFilter) addTraces(digester link.Digester, rows []record.Row) {
	for index := range rows {
		row, list := &rows[index], &f.identifiedTraces
		if len(row.Subjects)+len(row.Owners) == 0 {
			list = &f.anonymousTraces
		}
		if row.CanLink() {
			list.add(digester.HashTrace(&row.TraceID))
		}
	}
	f.anonymousTraces.compactIfDoubled()
	f.identifiedTraces.compactIfDoubled()
}

// mayHaveErasedTraceLocked reports whether a link tombstone of view above the stamp of p may
// match a row of p, which has a filter. The caller holds the lock of p.
func (p *part) mayHaveErasedTraceLocked(view *tombstone.View) (mayMatch bool, err error) {
	linkCount := int64(view.CountLinksAfter(p.stamp.Sequence))
	if linkCount == 0 || len(p.filter.anonymousTraces.values)+len(p.filter.identifiedTraces.values) == 0 {
		return false, nil
	}
	if linkCount > max(p.RowCount, maxProbeCount) {
		return true, nil // Reading the part is cheaper than reading the tombstones.
	}
	lists := [...][]uint64{p.filter.anonymousTraces.compact(), p.filter.identifiedTraces.compact()}
	err = view.ForEachLinkAfter(p.stamp.Sequence, func(erased *tombstone.Link) {
		for _, hashes := range lists {
			_, isFound := slices.BinarySearch(hashes, erased.Trace.Hash())
			mayMatch = mayMatch || isFound && (!erased.IsShared || erased.ReleasesOwner)
		}
	})
	return mayMatch, err
}

// removeUnlinkedOwners leaves each of rows only the owners that it is linked to, so that the
// erasure of another neither withdraws its part nor lists its download. namings refer to rows.
func removeUnlinkedOwners(matcher *subject.Matcher, rows []record.Row, namings []record.Naming) {
	var named, kept []record.Owner
	for rowIndex := range rows {
		for named = named[:0]; len(namings) > 0 && int(namings[0].RowIndex) == rowIndex; namings = namings[1:] {
			named = append(named, namings[0].Owner)
		}
		row, start := &rows[rowIndex], len(kept)
		sharedKeys := matcher.KeyGroups().FindSharedAccountKeys(row.Owners)
		if len(named) == 0 && sharedKeys == 0 {
			continue
		}
		for _, owner := range row.Owners {
			if link.GetKind(owner) != link.Shared && (!matcher.PreventsLinkInTrace(named, owner.Key, sharedKeys) || isLinkedByVariant(matcher, row, owner, sharedKeys)) {
				kept = append(kept, owner)
			}
		}
		row.Owners = record.SliceFrom(kept, start)
	}
}

// isLinkedByVariant reports whether row has a variant of owner, and only variants keep it from that owner.
func isLinkedByVariant(matcher *subject.Matcher, row *record.Row, owner record.Owner, sharedKeys link.AccountKeySet) (hasVariant bool) {
	if slices.Contains(row.NamedSubjects(), owner.Digest) {
		return false
	}
	named := matcher.AppendNamedSubjectsInTrace(nil, row, func(stem record.SubjectDigest) bool {
		hasVariant = hasVariant || stem == owner.Digest
		return true
	})
	return hasVariant && !matcher.PreventsLinkInTrace(named, owner.Key, sharedKeys)
}

func acceptEveryStem(record.SubjectDigest) bool { return true }

// errOlderOwners fails an export in which a row may lack an owner that it is now linked to.
var errOlderOwners = errors.New("the export precedes an upgrade that changed which records are linked to a subject: create it again")

// checkOwners returns errOlderOwners if an older matcher may have removed an owner of one of rows that matcher
// leaves. A row that certainly names a rider, by a value that is no variant, is linked to no owner.
func (e *heldExport) checkOwners(matcher *subject.Matcher, rows []record.Row) error {
	var named []record.Owner
	for index := 0; index < len(rows) && e.matcherVersion < subject.MatcherVersion; index++ {
		named = matcher.AppendNamedSubjectsInTrace(named[:0], &rows[index], acceptEveryStem)
		if rows[index].CanLink() && !matcher.PreventsLink(named, link.PersonKey) {
			return errOlderOwners
		}
	}
	return nil
}

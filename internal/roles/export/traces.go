package export

import (
	"errors"
	"slices"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// errLinksExpired means that rows which wait in memory can no longer be checked.
var errLinksExpired = errors.New("the export has been running for longer than link_horizon: split its time range, or raise rows_per_second")

func isSubject(owner record.Owner) bool { return link.GetKind(owner) == link.Subject }

// findClusteringKey is segment.FindClusteringKey without the Shared markers of row, which are equal for all traces.
func findClusteringKey(row *record.Row) (fingerprint uint64, isFound bool) {
	if len(row.Owners) == 0 || isSubject(row.Owners[0]) {
		return segment.FindClusteringKey(row)
	}
	unmarked := *row
	unmarked.Owners = slices.DeleteFunc(slices.Clone(row.Owners), func(owner record.Owner) bool { return !isSubject(owner) })
	return segment.FindClusteringKey(&unmarked)
}

// addTraces adds the hash of the trace of each of rows.
func (f *subjectFilter) addTraces(digester link.Digester, rows []record.Row) {
	for index := range rows {
		row, list := &rows[index], &f.identifiedTraces
		if len(row.Subjects) == 0 && !slices.ContainsFunc(row.Owners, isSubject) {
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
// match a row of p, whose loaded filter is filter. The caller holds the lock of p.
func (p *part) mayHaveErasedTraceLocked(view *tombstone.View, filter *subjectFilter) (mayMatch bool, err error) {
	linkCount := int64(view.CountLinksAfter(p.stamp.Sequence))
	if linkCount == 0 || !filter.hasTraces() {
		return false, nil
	}
	// With many tombstones, reading the part is cheaper than reading those.
	if filter.hasOmittedTraces || linkCount > max(p.RowCount, maxProbeCount) {
		return true, nil
	}
	lists := [...][]uint64{filter.anonymousTraces.compact(), filter.identifiedTraces.compact()}
	err = view.ForEachLinkAfter(p.stamp.Sequence, func(erased *tombstone.Link) {
		for _, hashes := range lists {
			_, isFound := slices.BinarySearch(hashes, erased.Trace.Hash())
			mayMatch = mayMatch || isFound && (!erased.IsShared || erased.InvalidatesOwner)
		}
	})
	return mayMatch, err
}

// removeUnlinkedOwners leaves each of rows only its Shared markers and the owners that it is linked to, so that the
// erasure of another neither withdraws its part nor lists its download. namings refer to rows.
func removeUnlinkedOwners(view *tombstone.View, rows []record.Row, namings []record.Naming) (err error) {
	var named, kept []record.Owner
	groups := view.Matcher().KeyGroups()
	for rowIndex := range rows {
		for named = named[:0]; len(namings) > 0 && int(namings[0].RowIndex) == rowIndex; namings = namings[1:] {
			named = append(named, namings[0].Owner)
		}
		row, start := &rows[rowIndex], len(kept)
		if len(named) == 0 {
			continue
		}
		for _, owner := range row.Owners {
			switch protection := groups.FindProtection(row.Owners, owner.Key); {
			case !isSubject(owner) || !groups.KeepsRecord(named, owner.Key, protection):
				kept = append(kept, owner)
			case !slices.Contains(row.NamedSubjects(), owner.Digest):
				if kept, err = appendStemOwners(kept, start, view, row, owner, protection); err != nil {
					return err
				}
			}
		}
		row.Owners = record.SliceFrom(kept, start)
	}
	return nil
}

// appendStemOwners extends dst[start:], the owners of row, if only affixed IDs keep row from owner. The row goes when one request
// erases owner and such an ID. That ID stands for both, because the erasure of owner alone must not withdraw the part.
// The bound of owner, which identifies nobody, lets removeUnlinkedStems recognize that request.
func appendStemOwners(dst []record.Owner, start int, view *tombstone.View, row *record.Row, owner record.Owner, protection link.Protection) ([]record.Owner, error) {
	var stems []record.SubjectDigest
	named := view.Matcher().AppendNamedSubjectsInTrace(nil, row, func(stem record.SubjectDigest) bool {
		stems = append(stems, stem)
		return true
	})
	if view.Matcher().KeyGroups().KeepsRecord(named, owner.Key, protection) {
		return dst, nil
	}
	dst = append(dst, link.NewBound(owner.Key, owner.Digest))
	if _, isErased, err := view.Lookup(owner.Digest); isErased || err != nil || len(stems) > link.MaxValueCount || slices.Contains(stems, owner.Digest) {
		return append(dst, owner), err
	}
	for _, stem := range stems {
		_, isErased, err := view.Lookup(stem)
		if err != nil {
			return nil, err
		}
		if added := (record.Owner{Key: owner.Key, Digest: stem}); !isErased && !slices.Contains(dst[start:], added) {
			dst = append(dst, added)
		}
	}
	return dst, nil
}

// errOlderOwners fails an export in which a row may lack an owner that it is now linked to.
var errOlderOwners = errors.New("the export precedes an upgrade that changed which records are linked to a subject: create it again")

// From personKeyMatcherVersion on, a row has lost an owner only if it named a value that could keep it.
const personKeyMatcherVersion = 3

// checkOwners returns errOlderOwners if an older matcher may have removed an owner of one of rows that matcher
// leaves. A row with an identity of user.id that is no affixed ID is linked to no owner. It includes checkTraceIDs.
func (e *localExport) checkOwners(matcher *subject.Matcher, rows []record.Row) error {
	var named []record.Owner
	groups := matcher.KeyGroups()
	isMention := func(owner record.Owner) bool { return groups.GetGroup(owner.Key).Level == link.Mention }
	for index := 0; index < len(rows) && e.matcherVersion < subject.MatcherVersion; index++ {
		named = matcher.AppendNamedSubjectsInTrace(named[:0], &rows[index], func(record.SubjectDigest) bool { return true })
		if rows[index].CanLink() && !groups.KeepsRecord(named, link.PersonKey, 0) && (e.matcherVersion < personKeyMatcherVersion || slices.ContainsFunc(named, isMention)) {
			return errOlderOwners
		}
	}
	return e.checkTraceIDs(matcher, rows)
}

package subject

import (
	"math"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// AppendNamedSubjects appends the subjects of Row.NamedSubjects with their keys. A value of
// two merged keys has an element for each. KeyGroups tells the key and the level of each.
// It does not read row.Subjects.
func (m *Matcher) AppendNamedSubjects(dst []record.Owner, row *record.Row) []record.Owner {
	return m.appendNamedSubjects(dst, row, nil)
}

// AppendNamedSubjectsInTrace is AppendNamedSubjects for a row in a trace of the subjects that isErased
// reports. A variant of one of those, such as 48213007_profile, is then an uncounted mention.
func (m *Matcher) AppendNamedSubjectsInTrace(dst []record.Owner, row *record.Row, isErased func(record.SubjectDigest) bool) []record.Owner {
	return m.appendNamedSubjects(dst, row, func(variant Variant) bool { return isErased(variant.Stem) })
}

// appendNamedSubjects gives ClassUncertain to each value for which acceptVariant, unless nil, returns true.
func (m *Matcher) appendNamedSubjects(dst []record.Owner, row *record.Row, acceptVariant func(Variant) bool) []record.Owner {
	s := acquireScanner(m, math.MaxInt)
	s.acceptVariant = acceptVariant
	defer func() {
		s.acceptVariant = nil
		s.release()
	}()
	s.forEachOwner(s.scanRow(row), func(owner record.Owner) { dst = append(dst, owner) })
	return dst
}

// comparisonDigestBytes of its digest tell the bound of a comparison from the others of a trace, and identify nobody.
const comparisonDigestBytes = 2

// forEachOwner visits the named subjects among findings, which are those of one row in order of rank.
// Only the first mention of each key counts. A comparison has a digest that no tombstone has, so it links nothing.
func (s *scanner) forEachOwner(findings []finding, visit func(record.Owner)) {
	var buffer [8]uint16
	mentionedKeys := buffer[:0]
	for index := 0; index < len(findings) && findings[index].rank < rankRecordOnly; index++ {
		found := &findings[index]
		ids := &s.matcher.keyIDs[found.keyIndex]
		owner := record.Owner{Digest: found.digest, Key: ids.uncountedMention}
		switch {
		case found.rank < rankMention:
			owner.Key = ids.identity + record.KeyID(found.counter)
		case found.rank != rankUncounted && !slices.Contains(mentionedKeys, found.keyIndex):
			if owner.Key, mentionedKeys = ids.mention, append(mentionedKeys, found.keyIndex); found.rank == rankComparison {
				clear(owner.Digest[comparisonDigestBytes:])
			}
		case found.rank == rankComparison:
			continue
		}
		visit(owner)
	}
}

package subject

import (
	"math"
	"slices"

	"github.com/torvik/tombline/internal/records/link"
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

// forEachOwner visits the named subjects among findings, which are those of one row in order of rank.
// It omits the mentions of a key beyond link.MentionCounterCount.
func (s *scanner) forEachOwner(findings []finding, visit func(record.Owner)) {
	var buffer [8]mentionCount
	counts := buffer[:0]
	for index := 0; index < len(findings) && findings[index].rank < rankRecordOnly; index++ {
		found := &findings[index]
		switch ids := &s.matcher.keyIDs[found.keyIndex]; {
		case found.rank < rankMention:
			visit(record.Owner{Digest: found.digest, Key: ids.identity + record.KeyID(found.counter)})
		case found.rank == rankUncounted:
			visit(record.Owner{Digest: found.digest, Key: ids.uncountedMention})
		default:
			countIndex := slices.IndexFunc(counts, func(known mentionCount) bool { return known.keyIndex == found.keyIndex })
			if countIndex < 0 {
				countIndex, counts = len(counts), append(counts, mentionCount{keyIndex: found.keyIndex})
			}
			if counts[countIndex].count == link.MentionCounterCount {
				continue
			}
			owner := record.Owner{Digest: found.digest, Key: ids.mention + record.KeyID(counts[countIndex].count)}
			if counts[countIndex].count++; found.rank == rankComparison {
				owner = link.NewBound(owner.Key, owner.Digest)
			}
			visit(owner)
		}
	}
}

// mentionCount is the number of mentions of Rules.Keys[keyIndex] in a row.
type mentionCount struct{ keyIndex, count uint16 }

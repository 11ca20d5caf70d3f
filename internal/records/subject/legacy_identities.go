package subject

import (
	"math"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// LegacyReader stands in for the matchers of releases 0.2.0 and 0.3.0, which stored most values of a key as identities under its plain ID.
type LegacyReader struct{ matcher Matcher }

// NewLegacyReader returns the reader for the keys of m.
func NewLegacyReader(m *Matcher) *LegacyReader {
	reader := &LegacyReader{*m}
	reader.matcher.isLegacyReader, reader.matcher.findsTokens, reader.matcher.scanners = true, false, new(sync.Pool)
	return reader
}

// AddWithdrawnMarkers adds to the owner list owners a link.Withdrawn marker for each value of row that those
// releases may have stored as an identity, and that is none among named, the result of Matcher.AppendNamedSubjects.
func (r *LegacyReader) AddWithdrawnMarkers(owners []record.Owner, row *record.Row, named []record.Owner) []record.Owner {
	s := acquireScanner(&r.matcher, math.MaxInt)
	defer s.release()
	findings := s.scanRow(row)
	hasMention := slices.ContainsFunc(findings, func(found finding) bool { return found.rank == rankMention })
	for _, found := range findings {
		// A string that holds a list of mentions only matches now.
		if found.rank == rankComparison || found.rank == rankRecordOnly && !hasMention || found.rank > rankRecordOnly {
			continue
		}
		if stored := (record.Owner{Key: r.matcher.keyIDs[found.keyIndex].identity, Digest: found.digest}); !slices.Contains(named, stored) {
			owners = link.AddOwner(owners, link.NewWithdrawnMarker(stored, found.rank == rankMention))
		}
	}
	return owners
}

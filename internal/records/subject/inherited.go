package subject

import (
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

// MaxInheritedTokenCount is the most inherited tokens, counted once for each row, that ingest accepts
// in a batch. After a rule change, one round looks each of them up.
const MaxInheritedTokenCount = 128 << 20

// ErasureFinder returns the sequence of the earliest erasure of digest, or 0.
type ErasureFinder func(digest record.SubjectDigest) logpos.Sequence

// FillLoggedNamings is FillNamings for rows on their way into a segment, which finds their inherited
// tokens itself. Of those of a resource or scope, Subjects gets only the one with the earliest
// erasure, if any, so the others take no memory and no probes. tokenCount counts them for each row.
// If findErasure is nil, Subjects gets all.
func (m *Matcher) FillLoggedNamings(batch *record.Batch, namings *[]record.Naming, probeLimit int, findErasure ErasureFinder) (tokenCount int, err error) {
	s := acquireScanner(m, probeLimit)
	defer s.release()
	s.findErasure = findErasure
	return s.fillBatch(batch, namings)
}

// omitTokens removes from findings, which are in order of rank, the inherited tokens other than the earliest erased.
func (s *scanner) omitTokens(findings []finding) (kept []finding) {
	first := slices.IndexFunc(findings, func(found finding) bool { return found.rank == rankInheritedToken })
	if first < 0 || s.findErasure == nil {
		return findings
	}
	kept = findings[:first]
	var earliest logpos.Sequence
	for _, token := range findings[first:] {
		if sequence := s.findErasure(token.digest); sequence != 0 && (earliest == 0 || sequence < earliest) {
			kept, earliest = append(findings[:first], token), sequence
		}
	}
	return kept
}

package match

import (
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// FilePredicate is a Predicate with the dictionary entries of one File that it matches.
// A scrub only blanks entries that no row uses, so they stay valid.
type FilePredicate struct {
	*Predicate
	entries atomic.Pointer[matchingEntries]
	// tracePages, once it is set, holds the sorted pages that the indexes list for TraceHashes.
	// Until then detailReadCount counts the detail frames that were read instead.
	tracePages      atomic.Pointer[[]uint32]
	detailReadCount atomic.Int64
	masking         maskState
	// testsAllTraces is set if the caller has chosen the pages by the indexes, or will once that is cheaper.
	testsAllTraces bool
}

// BindPredicate returns predicate for use with one file, or nil if it is nil.
func BindPredicate(predicate *Predicate) *FilePredicate {
	if predicate == nil {
		return nil
	}
	return &FilePredicate{Predicate: predicate}
}

// HasCandidateOwner reports whether one of owners makes a row a candidate.
func (p *Predicate) HasCandidateOwner(owners []record.Owner) bool {
	for index := 0; index < len(owners) && !p.IgnoresOwners; index++ {
		if p.IsCandidate([]uint64{page.FingerprintSubject(owners[index].Digest)}) {
			return true
		}
	}
	return false
}

// matchOwners is HasCandidateOwner, narrowed by MatchOwner.
func (p *Predicate) matchOwners(signal record.Signal, owners []record.Owner) (isMatch bool, err error) {
	for index := 0; index < len(owners) && !isMatch && err == nil; index++ {
		if isMatch = p.HasCandidateOwner(owners[index : index+1]); isMatch && p.MatchOwner != nil && signal != record.Links {
			isMatch, err = p.MatchOwner(owners[index])
		}
	}
	return isMatch, err
}

// Candidates states which rows a Predicate has to examine.
type Candidates uint8

// The bits of Candidates.
const (
	// ListedSubjects, without a bit, is the rows with a subject or an owner in Predicate.Fingerprints.
	ListedSubjects Candidates = 0
	// AnySubject adds the rows that had a subject when they were indexed, or have an owner.
	AnySubject Candidates = 1
	// AnyTrace adds the rows with a TraceID.
	AnyTrace Candidates = 2
	// AnySubjectOrTrace adds both.
	AnySubjectOrTrace = AnySubject | AnyTrace
)

// Predicate selects rows by subject, owner or trace: fingerprints find candidates, and Confirm decides.
type Predicate struct {
	Candidates Candidates
	// Fingerprints is sorted.
	Fingerprints []uint64
	// IgnoresOwners makes no row a candidate for its owners.
	IgnoresOwners bool
	// TraceHashes is sorted. It adds the rows and the link rows of the traces with these record.HashTrace to Candidates.
	TraceHashes []uint64
	// FindsLinkRowsByOwners states that Fingerprints suffices for link rows, which spares a search of their index.
	FindsLinkRowsByOwners bool
	// Filter, unless nil, includes Fingerprints and TraceHashes.
	Filter *HashFilter
	// Confirm receives each candidate, from any goroutine, and may use row.Subjects
	// as a buffer. It may first receive a part of the row, always without TraceID and Owners,
	// and must then match only if it matches the complete row. To remove only exemplars,
	// it returns false with a shorter row.Rest and the remaining row.Subjects. To change
	// the owners, it returns false with other row.Owners, which it may edit in place.
	Confirm func(row *record.Row) (bool, error)
	// MatchOwner, unless nil, narrows the candidate owners of spans and log records, from any goroutine. Confirm
	// must match each row that has an accepted owner and names no subject, so it may not be called for those.
	MatchOwner func(owner record.Owner) (bool, error)
	// ClassifyTrace, unless nil, narrows the candidate traces of spans and log records, from any goroutine. With matchesUnnamed, Confirm
	// must match each row of the trace that names no subject. It may then not be called for those, unless OnUnconfirmedMatch is set.
	ClassifyTrace func(traceID [16]byte) (isCandidate, matchesUnnamed bool, err error)
	// OnUnconfirmedMatch, unless nil, receives each row that matches without Confirm, from any goroutine.
	// subjects holds its owners, or the subjects that Change adds to it.
	OnUnconfirmedMatch func(position record.Position, subjects []record.SubjectDigest) error
	// NeedsCompleteRows makes Confirm receive the whole of each matching row that may name a subject.
	NeedsCompleteRows bool
	// Rules is the version of the rules of Confirm. In a file with older ones, any row may name a subject.
	Rules logpos.Sequence
	// Mask, unless nil, lets the reads of a file share their results. A copy that matches other rows or reports them must not keep it.
	Mask *Mask
	// Change is set for a file that is indexed under older matching rules. A row then also
	// matches if MatchSubjects, from any goroutine, accepts the subjects that Change adds to it.
	// For a data point, Confirm then decides.
	Change        *RuleChange
	MatchSubjects func(subjects []record.SubjectDigest) (bool, error)
}

// IsCandidate reports whether one of the fingerprints in subjects makes a row a candidate.
func (p *Predicate) IsCandidate(subjects []uint64) bool {
	if p.Candidates&AnySubject != 0 {
		return len(subjects) > 0
	}
	for _, fingerprint := range subjects {
		if p.Filter.CanContainSubject(fingerprint<<page.NumberBits) && encoding.ContainsHash(p.Fingerprints, fingerprint) {
			return true
		}
	}
	return false
}

// reportsSeveral reports whether p tracks its matches and a row has several, among subjects and
// otherCount others. Confirm then gets the complete row, so that it learns of each.
func (p *Predicate) reportsSeveral(subjects []uint64, otherCount int) bool {
	if p.OnUnconfirmedMatch == nil || len(subjects)+otherCount < 2 {
		return false
	}
	for index := range subjects {
		if p.IsCandidate(subjects[index : index+1]) {
			otherCount++
		}
	}
	return otherCount > 1
}

// IsCandidateTrace reports whether the traceID of a row with signal makes it a candidate.
func (p *Predicate) IsCandidateTrace(signal record.Signal, traceID [2]uint64, indexKey uint64) bool {
	if p.Candidates&AnyTrace != 0 || len(p.TraceHashes) == 0 || traceID == [2]uint64{} {
		return p.Candidates&AnyTrace != 0 && traceID != [2]uint64{}
	}
	var id [16]byte
	page.StoreTraceID(&id, traceID)
	hash := page.HashRowTrace(signal, &id, indexKey)
	return p.Filter.CanContainTrace(hash) && encoding.ContainsHash(p.TraceHashes, hash)
}

// classifyTrace is IsCandidateTrace, narrowed by ClassifyTrace.
func (p *Predicate) classifyTrace(signal record.Signal, traceID [2]uint64, indexKey uint64) (isCandidate, matchesUnnamed bool, err error) {
	if isCandidate = p.IsCandidateTrace(signal, traceID, indexKey); !isCandidate || p.ClassifyTrace == nil || signal >= record.Metrics {
		return isCandidate, false, nil
	}
	var id [16]byte
	page.StoreTraceID(&id, traceID)
	return p.ClassifyTrace(id)
}

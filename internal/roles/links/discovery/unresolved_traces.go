package discovery

import (
	"errors"

	"github.com/torvik/tombline/internal/records/record"
)

// Until the scan of the upgrade has passed a segment, its records with a trace ID in text are in no trace. A read of the
// records of traces therefore lacks those, and says so with a row of unresolvedTrace, which has the rounds of such segments.

// unresolvedTrace is the digest of no trace.
var unresolvedTrace record.TraceDigest

// ErrUnresolvedTraces is the error of a search for derived links that has to wait for the scan of the upgrade.
var ErrUnresolvedTraces = errors.New("the scan of the upgrade has not given all stored records their traces yet")

// appendUnresolvedRows appends to frame a row of unresolvedTrace for each source that has such segments.
func (s *scan) appendUnresolvedRows(frame []byte) []byte {
	if !s.request.ReadsRecords || s.request.ReviewsRecords || s.selection.Traces == nil && !s.request.ListsTraceIDs {
		return frame
	}
	for index := range s.sources {
		opened := &s.sources[index]
		if opened.result.Error != nil {
			continue
		}
		if after, through, isFound := opened.snapshot.FindUnresolvedSegments(s.view, opened.selection.After); isFound {
			unresolved := row{trace: unresolvedTrace}
			if opened.isShard {
				unresolved.rounds = roundRange{after + 1, through}
			}
			frame = appendRow(frame, &unresolved)
		}
	}
	return frame
}

// collectRecordEvidence is collectEvidence that adds the rounds of each row of unresolvedTrace to rounds. A search for derived links
// fails at such a row: the missing records may share or veto its traces. Reads wait for every other search, which therefore continues.
func (p *pass) collectRecordEvidence(summariesByTrace map[record.TraceDigest]*evidence, rounds *roundRange) func(*row) error {
	collect := collectEvidence(summariesByTrace)
	return func(current *row) error {
		if current.trace != unresolvedTrace {
			return collect(current)
		}
		if p.needsAllNodes {
			return ErrUnresolvedTraces
		}
		rounds.extend(current.rounds)
		return nil
	}
}

package links

import (
	"math"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// maxKeptTraceCount bounds the copies for repeated subjects, and so a command, at about 2 MB.
const maxKeptTraceCount = 2 * ledger.MaxCommandLinkCount

// listKeptTraces is tombstone.ListKeptTraces for every open erasure. A link tombstone has only the earliest
// erasure of its subject, and its trace is kept by each later one that repeats a subject of that.
func (s *Searcher) listKeptTraces(links []tombstone.Link) ([]tombstone.KeptTrace, error) {
	kept, completed := tombstone.ListKeptTraces(links), s.Ledger.State().Completed.Sequence
	hashesByErasure, first := map[logpos.Sequence][]uint64{}, logpos.Sequence(math.MaxUint64)
	for _, trace := range kept {
		if trace.Erasure > completed {
			hashesByErasure[trace.Erasure], first = append(hashesByErasure[trace.Erasure], trace.TraceHash), min(first, trace.Erasure)
		}
	}
	if len(hashesByErasure) == 0 {
		return kept, nil
	}
	earliestByDigest := map[record.SubjectDigest]logpos.Sequence{}
	isCopied := map[[2]logpos.Sequence]bool{}
	err := ledger.ScanTombstones(s.Group, first-1, s.Ledger.Head(), func(erased tombstone.Tombstone) error {
		earliest, isRepeated := earliestByDigest[erased.Digest]
		if pair := [...]logpos.Sequence{earliest, erased.Sequence}; isRepeated && earliest != erased.Sequence && !isCopied[pair] {
			isCopied[pair] = true
			for _, hash := range hashesByErasure[earliest][:min(len(hashesByErasure[earliest]), max(maxKeptTraceCount-len(kept), 0))] {
				kept = append(kept, tombstone.KeptTrace{Erasure: erased.Sequence, TraceHash: hash})
			}
		} else if !isRepeated && hashesByErasure[erased.Sequence] != nil {
			earliestByDigest[erased.Digest] = erased.Sequence
		}
		return nil
	})
	return kept, err
}

package execute

import (
	"slices"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/roles/query"
)

// After an undetected rollback, a log uses offsets again, and the batches that had them return at others.
// Records with the time of a cursor could so change their side of it. The term of its offset reveals that.

// listTerms returns the Terms of read, the result of target.
func (s *scan) listTerms(target fanout.Target, read fanout.TargetResult, fromSpill bool) (terms partitionrpc.Terms) {
	history, firstOffset := s.server.replicas.GetHistory(target.Partition, fromSpill), target.After+1
	if from := s.program.Task.Search.From; from != nil && from.Term != 0 && from.Partition == target.Partition {
		firstOffset = min(firstOffset, from.Position.Offset)
	}
	// Storage keeps batches whose terms a recovered log lacks. The term of a recovery starts at one of their offsets.
	firstOffset = max(firstOffset, partitionrpc.GetRecoveryOffset(history.Through))
	firstStart := history.Terms.FindTerm(firstOffset).Start
	for _, term := range history.Terms {
		if firstStart <= term.Start && term.Start <= history.Through {
			terms = append(terms, partitionrpc.Term{Number: term.Number, Start: max(term.Start, firstOffset)})
		}
	}
	if history.Through < read.Through {
		terms = append(terms, partitionrpc.Term{Start: history.Through + 1})
	}
	return terms
}

// findTerm returns the term that results have at the position of c, or 0 if they do not know
// it. Unless isReached, the copy ends before that position, and term is its last one.
func findTerm(results []fanout.TargetResult, c *query.Cursor) (term uint64, isReached bool) {
	index := slices.IndexFunc(results, func(read fanout.TargetResult) bool { return read.Partition == c.Partition && len(read.Terms) > 0 })
	if index < 0 {
		return 0, false
	}
	read, offset := results[index], c.Position.Offset
	// The terms of a recovered log do not continue the earlier ones.
	if partitionrpc.GetRecoveryCount(read.Terms[len(read.Terms)-1].Start) != partitionrpc.GetRecoveryCount(offset) {
		return 0, false
	}
	return read.Terms.FindTerm(offset).Number, offset <= read.Through
}

// checkCursorTerm fails if from, unless nil, may be of another history than results.
func checkCursorTerm(results []fanout.TargetResult, from *query.Cursor) error {
	if from == nil || from.Term == 0 {
		return nil
	}
	switch term, isReached := findTerm(results, from); {
	case term == 0 || term == from.Term:
		return nil
	case !isReached && term < from.Term:
		return status.Errorf(status.Unavailable, "partition %d has not reached the position of cursor: repeat the request, or start the search again", from.Partition)
	default:
		return status.Errorf(status.Conflict, "cursor precedes the restore of a snapshot, which has moved records of partition %d: start the search again", from.Partition)
	}
}

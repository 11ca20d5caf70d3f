package erasurefile

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// A dry run delays the completion of erasures, so the count of one row is a lower bound beyond these limits.
	maxLinkedTraceCount = 1 << 18
	linkedCountTimeout  = 15 * time.Second
	// scannedTraceCount traces share one scan.
	scannedTraceCount = 256
	// After maxSharedRowCount rows of shared traces, a scan starts again without those traces.
	maxSharedRowCount = 4096
)

var linkingSignals = [...]record.Signal{record.Traces, record.Logs}

// linkedCounter counts the records that the erasure of one row would remove although they do not match.
type linkedCounter struct {
	engine *query.Engine
	view   *tombstone.View
	// isErased holds the digests of the tombstones of that erasure.
	isErased map[record.SubjectDigest]bool
	// sharedTraces has as keys the IDs of the traces that are shared under every key. All rows of a request use it.
	sharedTraces *sync.Map
}

// countLinkedRecords sets the LinkedCount and the LinkedCountIsLowerBound of row.
func (h *handler) countLinkedRecords(ctx context.Context, view *tombstone.View, sharedTraces *sync.Map, row acceptedRow) error {
	c := &linkedCounter{h.engine, view, map[record.SubjectDigest]bool{}, sharedTraces}
	for _, item := range row.request.Subjects {
		if _, isKnown := view.Matcher().ResolveKey(item.Key); !isKnown {
			row.result.LinkedCountIsLowerBound = true // AllowNewKey has not added that key yet.
			continue
		}
		digests, err := view.Matcher().ListCoveringDigests(item.Key, item.Value)
		if err != nil {
			return err
		}
		for _, digest := range digests {
			c.isErased[digest] = true
		}
	}
	countContext, cancel := context.WithTimeout(ctx, linkedCountTimeout)
	defer cancel()
	traceIDs, err := c.listTraces(countContext, row.request.Subjects)
	if errors.Is(err, errScanStopped) {
		row.result.LinkedCountIsLowerBound, err = true, nil
	}
	for start := 0; err == nil && start < len(traceIDs); start += scannedTraceCount {
		var count uint64
		count, err = c.countTraceRecords(countContext, traceIDs[start:min(start+scannedTraceCount, len(traceIDs))])
		*row.result.LinkedCount += count
	}
	if err != nil && countContext.Err() != nil {
		row.result.LinkedCountIsLowerBound = true
		return ctx.Err()
	}
	return err
}

func (c *linkedCounter) forEachRecord(ctx context.Context, request query.ScanRequest, visit func(*record.Row) error) (err error) {
	for index := 0; err == nil && index < len(linkingSignals); index++ {
		request.Signal = linkingSignals[index]
		_, err = c.engine.Scan(ctx, c.view, request, func(rows []record.Row) (err error) {
			for rowIndex := 0; err == nil && rowIndex < len(rows); rowIndex++ {
				err = visit(&rows[rowIndex])
			}
			return err
		})
	}
	return err
}

// listTraces returns the traces that name one of subjects. Beyond maxLinkedTraceCount it returns that many, with errScanStopped.
func (c *linkedCounter) listTraces(ctx context.Context, subjects []client.Subject) (_ [][16]byte, err error) {
	isListed, isTruncated := map[[16]byte]bool{}, false
	for index := 0; err == nil && index < len(subjects); index++ {
		request := query.ScanRequest{Query: query.Query{Filters: []query.Filter{newSubjectFilter(subjects[index], query.Equal)}}}
		err = c.forEachRecord(ctx, request, func(row *record.Row) error {
			if !row.CanLink() || isListed[row.TraceID] ||
				!slices.ContainsFunc(c.view.Matcher().AppendNamedSubjects(nil, row), func(owner record.Owner) bool { return c.isErased[owner.Digest] }) {
				return nil
			}
			if isTruncated = len(isListed) == maxLinkedTraceCount; isTruncated {
				return errScanStopped
			}
			isListed[row.TraceID] = true
			return nil
		})
	}
	if isTruncated {
		err = errScanStopped
	}
	return slices.Collect(maps.Keys(isListed)), err
}

// findOwners returns the owner lists of traceIDs, and those of traceIDs that are not in c.sharedTraces. It modifies traceIDs.
func (c *linkedCounter) findOwners(ctx context.Context, traceIDs [][16]byte) (map[[16]byte][]record.Owner, [][16]byte, error) {
	matcher, sequence, ownersByTrace := c.view.Matcher(), c.view.Stamp().Sequence+1, map[[16]byte][]record.Owner{}
	isShared := func(traceID [16]byte) bool {
		_, isFound := c.sharedTraces.Load(traceID)
		return isFound
	}
	for isComplete := false; ; {
		if traceIDs = slices.DeleteFunc(traceIDs, isShared); isComplete || len(traceIDs) == 0 {
			return ownersByTrace, traceIDs, nil
		}
		sharedRowCount := 0
		err := c.forEachRecord(ctx, query.ScanRequest{TraceIDs: slices.Clone(traceIDs)}, func(row *record.Row) error {
			owners := ownersByTrace[row.TraceID]
			for _, owner := range matcher.AppendNamedSubjects(nil, row) {
				if owners = link.AddOwner(owners, owner); c.isErased[owner.Digest] {
					owners = link.AddOwner(owners, link.NewPendingMarker(owner.Key, sequence))
				}
			}
			if ownersByTrace[row.TraceID] = owners; matcher.KeyGroups().IsShared(owners, link.PersonKey) {
				c.sharedTraces.Store(row.TraceID, nil)
				if sharedRowCount++; sharedRowCount >= maxSharedRowCount {
					return errScanStopped
				}
			}
			return nil
		})
		if isComplete = sharedRowCount < maxSharedRowCount; isComplete && err != nil {
			return nil, nil, err
		}
	}
}

// isLinked reports whether row, which does not match, goes with its trace. In owners, a pending marker stands for an erased subject.
func (c *linkedCounter) isLinked(row *record.Row, owners []record.Owner) bool {
	groups := c.view.Matcher().KeyGroups()
	named := c.view.Matcher().AppendNamedSubjectsInTrace(nil, row, func(stem record.SubjectDigest) bool { return c.isErased[stem] })
	return slices.ContainsFunc(owners, func(owner record.Owner) bool {
		return link.GetKind(owner) == link.Pending && groups.DecideLink(owners, owner.Key) == link.Linked &&
			!groups.KeepsRecord(named, owner.Key, groups.FindProtection(owners, owner.Key))
	})
}

// countTraceRecords reads the traces twice: whether one is shared depends on all its records, which need not fit the memory.
// With an error, count is a lower bound.
func (c *linkedCounter) countTraceRecords(ctx context.Context, traceIDs [][16]byte) (count uint64, err error) {
	ownersByTrace, traceIDs, err := c.findOwners(ctx, traceIDs)
	if len(traceIDs) == 0 {
		return 0, err
	}
	request, matcher := query.ScanRequest{TraceIDs: traceIDs}, c.view.Matcher()
	var subjects []record.SubjectDigest
	err = c.forEachRecord(ctx, request, func(row *record.Row) error {
		row.Subjects = subjects
		matcher.SetSubjects(row)
		subjects = row.Subjects
		if !slices.ContainsFunc(subjects, func(digest record.SubjectDigest) bool { return c.isErased[digest] }) && c.isLinked(row, ownersByTrace[row.TraceID]) {
			count++
		}
		return nil
	})
	return count, err
}

package erasurefile

import (
	"context"
	"errors"
	"maps"
	"slices"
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
)

var linkingSignals = [...]record.Signal{record.Traces, record.Logs}

// linkedCounter counts the records that the erasure of one row would remove although they do not match.
type linkedCounter struct {
	engine *query.Engine
	view   *tombstone.View
	// isErased holds the digests of the tombstones of that erasure.
	isErased map[record.SubjectDigest]bool
}

// countLinkedRecords sets the LinkedCount and the LinkedCountIsLowerBound of row.
func (h *handler) countLinkedRecords(ctx context.Context, view *tombstone.View, row acceptedRow) error {
	c, deadline := &linkedCounter{h.engine, view, map[record.SubjectDigest]bool{}}, time.Now().Add(linkedCountTimeout)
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
	traceIDs, err := c.listTraces(ctx, row.request.Subjects)
	if errors.Is(err, errScanStopped) {
		row.result.LinkedCountIsLowerBound = true
	} else if err != nil {
		return err
	}
	for chunk := range slices.Chunk(traceIDs, scannedTraceCount) {
		if time.Now().After(deadline) {
			row.result.LinkedCountIsLowerBound = true
			break
		}
		count, err := c.countTraceRecords(ctx, chunk)
		if err != nil {
			return err
		}
		*row.result.LinkedCount += count
	}
	return nil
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

// countTraceRecords reads the traces twice: whether one is shared depends on all its records, which need not fit the memory.
func (c *linkedCounter) countTraceRecords(ctx context.Context, traceIDs [][16]byte) (count uint64, err error) {
	request, matcher, ownersByTrace := query.ScanRequest{TraceIDs: traceIDs}, c.view.Matcher(), map[[16]byte][]record.Owner{}
	sequence := c.view.Stamp().Sequence + 1
	if err := c.forEachRecord(ctx, request, func(row *record.Row) error {
		for _, owner := range matcher.AppendNamedSubjects(nil, row) {
			owners := link.AddOwner(ownersByTrace[row.TraceID], owner)
			if c.isErased[owner.Digest] {
				owners = link.AddOwner(owners, link.NewPendingMarker(owner.Key, sequence))
			}
			ownersByTrace[row.TraceID] = owners
		}
		return nil
	}); err != nil {
		return 0, err
	}
	var subjects []record.SubjectDigest
	err = c.forEachRecord(ctx, request, func(row *record.Row) error {
		row.Subjects = subjects
		matcher.SetSubjects(row)
		subjects = row.Subjects
		if !slices.ContainsFunc(subjects, func(digest record.SubjectDigest) bool { return c.isErased[digest] }) && c.view.FindLinkedErasure(row, ownersByTrace[row.TraceID]) != 0 {
			count++
		}
		return nil
	})
	return count, err
}

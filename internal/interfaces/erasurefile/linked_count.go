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
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/roles/query/expression"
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

// linkedCounter counts the records that the erasure of one row would remove without an identity, and the traces that it would keep.
type linkedCounter struct {
	engine *execute.Engine
	view   *tombstone.View
	// isErased holds the digests of the tombstones of that erasure.
	isErased map[record.SubjectDigest]bool
	// sharedTraces has as keys the IDs of the traces that are shared under every key. All rows of a request use it.
	sharedTraces *sync.Map
	keyFinder    *undeclaredKeyFinder
	result       *client.ErasureFileRow
	// erasedKeys holds, for each trace that names a subject, the key IDs under which it does.
	erasedKeys map[[16]byte][]record.KeyID
	// preview is what the link rows and the stored owners have of those traces.
	preview discovery.Preview
}

// countLinkedRecords sets the LinkedCount, the MentionCount and the KeptSharedTraceCount of row, and their labels.
func (h *handler) countLinkedRecords(ctx context.Context, view *tombstone.View, evidence *evidenceReader, sharedTraces *sync.Map, keyFinder *undeclaredKeyFinder, row acceptedRow) error {
	c := &linkedCounter{h.engine, view, map[record.SubjectDigest]bool{}, sharedTraces, keyFinder, row.result, map[[16]byte][]record.KeyID{}, discovery.Preview{}}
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
	var err error
	if *row.result.MatchCount > 0 {
		err = c.scanMatches(countContext, row.request.Subjects)
	}
	if errors.Is(err, errScanStopped) || err == nil && !c.addLinkEvidence(countContext, evidence) {
		// The value of a dropped or erased record may share or veto a trace that the stored records link.
		row.result.LinkedCountIsLowerBound, row.result.LinkedCountIsEstimate, err = true, true, nil
	}
	for traceIDs := range slices.Chunk(slices.Collect(maps.Keys(c.erasedKeys)), scannedTraceCount) {
		if err == nil {
			err = c.countTraceRecords(countContext, traceIDs)
		}
	}
	if err != nil && countContext.Err() != nil {
		row.result.LinkedCountIsLowerBound = true
		return ctx.Err()
	}
	return err
}

func (c *linkedCounter) forEachRecord(ctx context.Context, signals []record.Signal, request query.ScanRequest, visit func(*record.Row) error) (err error) {
	for index := 0; err == nil && index < len(signals); index++ {
		request.Signal = signals[index]
		_, err = c.engine.Scan(ctx, c.view, request, func(rows []record.Row) (err error) {
			c.keyFinder.searchRecords(rows)
			for rowIndex := 0; err == nil && rowIndex < len(rows); rowIndex++ {
				err = visit(&rows[rowIndex])
			}
			return err
		})
	}
	return err
}

// scanMatches sets c.erasedKeys and the MentionCount. It returns errScanStopped beyond maxLinkedTraceCount traces.
func (c *linkedCounter) scanMatches(ctx context.Context, subjects []client.Subject) (err error) {
	matcher, isTruncated := c.view.Matcher(), false
	// isScanned has the digests by which the earlier subjects have selected their records.
	isScanned := map[record.SubjectDigest]bool{}
	for index := 0; err == nil && index < len(subjects); index++ {
		digest, digestError := matcher.DigestLookup(subjects[index].Key, subjects[index].Value)
		if digestError != nil {
			continue // AllowNewKey has not added that key yet.
		}
		request := query.ScanRequest{Query: query.Query{Filters: []expression.Filter{newSubjectFilter(subjects[index], expression.Equal)}}}
		err = c.forEachRecord(ctx, record.Signals[:], request, func(row *record.Row) error {
			if isTruncated = len(c.erasedKeys) == maxLinkedTraceCount; isTruncated {
				return errScanStopped
			}
			if !c.addNamings(row) && !slices.ContainsFunc(matcher.AppendSubjects(nil, row), func(found record.SubjectDigest) bool { return isScanned[found] }) {
				*c.result.MentionCount++
			}
			return nil
		})
		isScanned[digest] = true
	}
	if isTruncated {
		err = errScanStopped
	}
	return err
}

// addNamings adds the erased subjects that row names to c.erasedKeys.
func (c *linkedCounter) addNamings(row *record.Row) (hasIdentity bool) {
	for _, owner := range c.view.Matcher().AppendNamedSubjects(nil, row) {
		if !c.isErased[owner.Digest] {
			continue
		}
		hasIdentity = hasIdentity || c.view.Matcher().KeyGroups().GetGroup(owner.Key).Level == link.Identity
		if keys := c.erasedKeys[row.TraceID]; row.CanLink() && !slices.Contains(keys, owner.Key) {
			c.erasedKeys[row.TraceID] = append(keys, owner.Key)
		}
	}
	return hasIdentity
}

// addLinkEvidence sets c.preview, and adds to c.erasedKeys the traces whose naming records are not stored. It reports whether it could read all of those.
func (c *linkedCounter) addLinkEvidence(ctx context.Context, evidence *evidenceReader) bool {
	if len(c.isErased) == 0 {
		return true
	}
	var err error
	c.preview, err = evidence.previewTraces(ctx, discovery.PreviewRequest{
		View: c.view, Subjects: slices.Collect(maps.Keys(c.isErased)), TraceIDs: slices.Collect(maps.Keys(c.erasedKeys)), MaxTraceCount: maxLinkedTraceCount,
	})
	for traceID, owners := range c.preview.OwnersByTrace {
		keys := c.erasedKeys[traceID]
		for _, owner := range slices.Concat(owners, c.preview.DisplacedOwners[traceID]) {
			if c.isErased[owner.Digest] && !slices.Contains(keys, owner.Key) {
				keys = append(keys, owner.Key)
			}
		}
		if c.erasedKeys[traceID] = keys; c.view.Matcher().KeyGroups().IsShared(owners, link.PersonKey) {
			c.sharedTraces.Store(traceID, nil)
		}
	}
	return err == nil && !c.preview.HasUnresolvedTraces
}

// findOwners returns the owner lists of traceIDs, and those of traceIDs that are not in c.sharedTraces. It modifies traceIDs.
func (c *linkedCounter) findOwners(ctx context.Context, traceIDs [][16]byte) (map[[16]byte][]record.Owner, [][16]byte, error) {
	matcher, ownersByTrace := c.view.Matcher(), map[[16]byte][]record.Owner{}
	for _, traceID := range traceIDs {
		ownersByTrace[traceID] = c.preview.OwnersByTrace[traceID]
	}
	isShared := func(traceID [16]byte) bool {
		_, isFound := c.sharedTraces.Load(traceID)
		return isFound
	}
	for isComplete := false; ; {
		if traceIDs = slices.DeleteFunc(traceIDs, isShared); isComplete || len(traceIDs) == 0 {
			return ownersByTrace, traceIDs, nil
		}
		sharedRowCount := 0
		err := c.forEachRecord(ctx, linkingSignals[:], query.ScanRequest{TraceIDs: slices.Clone(traceIDs)}, func(row *record.Row) error {
			owners := link.MergeOwners(ownersByTrace[row.TraceID], matcher.AppendNamedSubjects(nil, row))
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

// planLinks returns the link tombstones that discovery would append for the trace with traceID and the owner list owners.
func (c *linkedCounter) planLinks(traceID [16]byte, owners []record.Owner) (links []tombstone.Link) {
	groups := c.view.Matcher().KeyGroups()
	for _, key := range c.erasedKeys[traceID] {
		planned := tombstone.Link{Owner: record.Owner{Key: key}, Trace: traceID, Protection: groups.FindProtection(owners, key)}
		planned.SetVerdict(groups.DecideLink(owners, key))
		links = append(links, planned)
	}
	return links
}

// countTraceRecords adds to the LinkedCount and the KeptSharedTraceCount. It reads the traces
// twice: whether one is shared depends on all its records, which need not fit the memory.
func (c *linkedCounter) countTraceRecords(ctx context.Context, traceIDs [][16]byte) error {
	ownersByTrace, unsharedIDs, err := c.findOwners(ctx, slices.Clone(traceIDs))
	if err != nil {
		return err
	}
	*c.result.KeptSharedTraceCount += uint64(len(traceIDs) - len(unsharedIDs))
	linksByTrace := map[[16]byte][]tombstone.Link{}
	for _, traceID := range unsharedIDs {
		links := c.planLinks(traceID, ownersByTrace[traceID])
		*c.result.KeptSharedTraceCount += uint64(len(tombstone.ListKeptTraces(links)))
		if links = slices.DeleteFunc(links, func(planned tombstone.Link) bool { return planned.IsShared }); len(links) > 0 {
			linksByTrace[traceID] = links
		}
	}
	traceIDs = slices.DeleteFunc(traceIDs, func(traceID [16]byte) bool { return linksByTrace[traceID] == nil && !c.preview.HasStoredOwner[traceID] })
	if len(traceIDs) == 0 {
		return nil
	}
	matcher := c.view.Matcher()
	isErased := func(digest record.SubjectDigest) bool { return c.isErased[digest] }
	return c.forEachRecord(ctx, linkingSignals[:], query.ScanRequest{TraceIDs: traceIDs}, func(row *record.Row) error {
		var named []record.Owner
		if subjects := matcher.AppendSubjects(nil, row); slices.ContainsFunc(subjects, isErased) {
			return nil
		} else if len(subjects) > 0 {
			named = matcher.AppendNamedSubjectsInTrace(nil, row, isErased)
		}
		if slices.ContainsFunc(linksByTrace[row.TraceID], func(planned tombstone.Link) bool {
			return !matcher.KeyGroups().KeepsRecord(named, planned.Owner.Key, planned.Protection)
		}) {
			*c.result.LinkedCount++
		} else if c.isLinkedByStoredOwner(row, named) {
			if c.preview.MayReleaseOwners {
				c.result.LinkedCountIsLowerBound = true
			} else {
				*c.result.LinkedCount++
			}
		}
		return nil
	})
}

// isLinkedByStoredOwner reports whether row, which names named, goes with one of its Owners. Those
// are the verdict of its round, which stands if a veto or a ninth value has arrived later.
func (c *linkedCounter) isLinkedByStoredOwner(row *record.Row, named []record.Owner) bool {
	groups := c.view.Matcher().KeyGroups()
	return slices.ContainsFunc(row.Owners, func(owner record.Owner) bool {
		return c.isErased[owner.Digest] && !groups.KeepsRecord(named, owner.Key, groups.FindProtection(row.Owners, owner.Key))
	})
}

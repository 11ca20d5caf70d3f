package store

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/derivedlink"
)

// A record that precedes a rule change can be the only evidence of its links, and its linked records can expire up to
// a horizon later. Before retention deletes such a record, its set queues a retained link if the trace has other records (I13).

const (
	// maxExpiringTraceCount traces share one lookup.
	maxExpiringTraceCount = 1 << 15
	// The lookups before a deletion end after half of Config.MaxExpiryDelay, and take at least its share 1/minLookupDivisor.
	minLookupDivisor = 20
)

// ExpiryLookup finds the expiring records whose links are still needed.
type ExpiryLookup interface {
	// MayExpireOutdatedRecords reports whether a record that expires now may precede a rule change.
	MayExpireOutdatedRecords(ctx context.Context) (bool, error)
	// MayLinkStoredRecords reports whether a record with arrival, an uptime, may have a linked record that has not expired.
	MayLinkStoredRecords(arrival time.Duration) bool
	// SelectStoredTraces returns those of the sorted traces that have a record outside the expired
	// windows. It ignores the partition of expiring through its offset.
	SelectStoredTraces(ctx context.Context, traces []record.TraceDigest, expiring record.Position) ([]record.TraceDigest, error)
}

// RetainExpiringLinks must precede the expiry of the segments through an offset or round, which became due at dueTime. Retention
// must not wait for other nodes, so it queues the links of all traces that it cannot look up in time. If this disk cannot be
// read or written, it has later receipts state a loss. It fails only if ctx ends or the set closes.
func (c *Chain) RetainExpiringLinks(ctx context.Context, through logpos.Offset, dueTime time.Time) error {
	s, config := c.set, &c.set.manager.config
	if config.ExpiryLookup == nil || s.manager.tombstones.View().Stamp().Rules == 0 {
		return nil
	}
	ctx, end, err := s.beginOperation(ctx)
	if err != nil {
		return err
	}
	defer end()
	s.expiringThrough.Store(uint64(through))
	maxDelay := config.MaxExpiryDelay.Get()
	lookupContext, cancel := context.WithTimeout(ctx, max(time.Until(dueTime.Add(maxDelay/2)), maxDelay/minLookupDivisor))
	defer cancel()
	queueError := c.queueExpiringLinks(ctx, lookupContext, through)
	if queueError != nil && ctx.Err() == nil {
		s.derivedLinks.AddLoss()
	}
	if err := errors.Join(queueError, s.StoreDerivedLinks()); err != nil && ctx.Err() == nil {
		s.env.Logger.Error("records from before a rule change expire without all of their links", "directory", s.directory.Path, "shard", c.name, "error", err)
	}
	return ctx.Err()
}

// retryExpiryLookup calls lookUp until it succeeds or ctx ends.
func retryExpiryLookup[Result any](ctx context.Context, lookUp func(context.Context) (Result, error)) (result Result, err error) {
	for backoff := (platform.Backoff{Min: retryDelay / 10, Max: 10 * retryDelay}); ctx.Err() == nil; _ = backoff.Wait(ctx) {
		if result, err = lookUp(ctx); err == nil {
			return result, nil
		}
	}
	return result, ctx.Err()
}

// queueExpiringLinks calls other nodes only until lookupContext ends.
func (c *Chain) queueExpiringLinks(ctx, lookupContext context.Context, through logpos.Offset) error {
	s := c.set
	expiring := expiringLinks{chain: c, namedByTrace: map[record.TraceDigest][]record.Owner{}}
	// Without the controllers, any record may precede a rule change.
	if isOutdated, err := retryExpiryLookup(lookupContext, s.manager.config.ExpiryLookup.MayExpireOutdatedRecords); !isOutdated && err == nil {
		return nil
	}
	s.mutex.Lock()
	// After a restart no layout commits the rounds of an expired shard, so its last run can be the attempt.
	entries := slices.DeleteFunc(slices.Clone(c.listWithAttemptLocked()), func(e *entry) bool { return e.offsets.Through > through || !e.hasIntactRecords() })
	pinLocked(entries)
	s.mutex.Unlock()
	defer s.unpin(entries)
	var named []record.Owner
	var readErrors, queueError error
	scheduler := yielder{manager: s.manager}
	for _, e := range entries {
		if !s.manager.config.ExpiryLookup.MayLinkStoredRecords(time.Duration(e.file.Header().Arrival)) {
			continue // The retention was lowered, or the node was down.
		}
		expiring.arrival = max(expiring.arrival, time.Duration(e.file.Header().Arrival))
		view := s.manager.tombstones.View()
		err := e.file.ForEachRow(func(row *record.Row) error {
			if scheduler.yieldIfDue(); !row.CanLink() {
				return ctx.Err()
			}
			named = view.Matcher().AppendNamedSubjects(named[:0], row)
			if slices.ContainsFunc(named, func(owner record.Owner) bool { return !view.Matcher().KeyGroups().IsResolved(row.Owners, owner) }) {
				trace := view.Digester().DigestTrace(&row.TraceID)
				evidence, err := derivedlink.ListEvidence(view, row, named)
				if err != nil {
					return err
				}
				expiring.namedByTrace[trace] = link.MergeOwners(expiring.namedByTrace[trace], evidence)
			}
			if len(expiring.namedByTrace) < maxExpiringTraceCount {
				return ctx.Err()
			}
			if queueError = expiring.queueNeededLinks(ctx, lookupContext); queueError == nil {
				queueError = s.StoreDerivedLinks() // That frees their memory.
			}
			return queueError
		})
		if queueError != nil || ctx.Err() != nil {
			return errors.Join(queueError, ctx.Err())
		}
		readErrors = errors.Join(readErrors, s.checkReadError(e, err))
	}
	return errors.Join(readErrors, expiring.queueNeededLinks(ctx, lookupContext))
}

// expiringLinks buffers the subjects that the expiring records of chain name.
type expiringLinks struct {
	chain        *Chain
	namedByTrace map[record.TraceDigest][]record.Owner
	// arrival is at least that of each of those records.
	arrival time.Duration
}

func (l *expiringLinks) listTraces() []record.TraceDigest {
	return sortTraces(maps.Keys(l.namedByTrace))
}

func sortTraces(traces iter.Seq[record.TraceDigest]) []record.TraceDigest {
	return slices.SortedFunc(traces, func(first, second record.TraceDigest) int { return bytes.Compare(first[:], second[:]) })
}

// queueNeededLinks empties the buffer. Its lookup only keeps needless links from limiting the watermark: the queue repeats it.
func (l *expiringLinks) queueNeededLinks(ctx, lookupContext context.Context) error {
	defer clear(l.namedByTrace)
	s := l.chain.set
	if s.partition != nil && len(l.namedByTrace) > 0 {
		l.dropTracesWithLinkRows(ctx)
	}
	traces := l.listTraces()
	if stored, err := retryExpiryLookup(lookupContext, func(ctx context.Context) ([]record.TraceDigest, error) { return s.selectStoredTraces(ctx, traces) }); err == nil {
		traces = stored
	}
	for _, trace := range traces {
		if err := s.derivedLinks.AddExpiringTrace(trace, l.namedByTrace[trace], l.arrival); err != nil {
			return err
		}
	}
	return nil
}

// selectStoredTraces returns those of the sorted traces that have a record which is not expiring.
func (s *Set) selectStoredTraces(ctx context.Context, traces []record.TraceDigest) ([]record.TraceDigest, error) {
	if len(traces) == 0 {
		return nil, nil
	}
	var expiring record.Position
	if s.partition != nil {
		expiring = record.Position{Partition: *s.partition, Offset: logpos.Offset(s.expiringThrough.Load())}
	}
	return s.manager.config.ExpiryLookup.SelectStoredTraces(ctx, traces, expiring)
}

// selectLinkedTraces is derivedlink.QueueConfig.SelectLinkedTraces.
func (s *Set) selectLinkedTraces(ctx context.Context, arrivalsByTrace map[record.TraceDigest]time.Duration) ([]record.TraceDigest, error) {
	traces, lookup := sortTraces(maps.Keys(arrivalsByTrace)), s.manager.config.ExpiryLookup
	if lookup == nil {
		return traces, nil
	}
	// This bounds a backlog at about one horizon.
	return s.selectStoredTraces(ctx, slices.DeleteFunc(traces, func(trace record.TraceDigest) bool { return !lookup.MayLinkStoredRecords(arrivalsByTrace[trace]) }))
}

// dropTracesWithLinkRows is for a Store, whose records have no owners. After a read error it drops fewer.
func (l *expiringLinks) dropTracesWithLinkRows(ctx context.Context) {
	snapshot, linkedByTrace := l.chain.Snapshot(), map[record.TraceDigest][]record.Owner{}
	defer snapshot.Release()
	_ = snapshot.ScanLinks(ctx, LinkSelection{Traces: l.listTraces()}, new(PageBuffer), func(rows []record.Row, _ Range) error {
		for index := range rows {
			linkedByTrace[rows[index].TraceID] = link.MergeOwners(linkedByTrace[rows[index].TraceID], rows[index].Owners)
		}
		return nil
	})
	groups := l.chain.set.manager.tombstones.View().Matcher().KeyGroups()
	for trace, linked := range linkedByTrace {
		named := l.namedByTrace[trace]
		lacksLinkRow := slices.ContainsFunc(named, func(owner record.Owner) bool {
			return link.GetKind(owner) != link.Withdrawn && !slices.Contains(linked, owner)
		})
		if !lacksLinkRow && groups.ListWithdrawn(link.MergeOwners(linked, named), named) == nil {
			delete(l.namedByTrace, trace)
		}
	}
}

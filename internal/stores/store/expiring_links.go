package store

import (
	"bytes"
	"context"
	"errors"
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
	// expiryLookupTimeout bounds the attempts of one call of ExpiryLookup.
	expiryLookupTimeout = 10 * time.Minute
	// An outage is presumed after half of Config.MaxExpiryDelay, and after at least its share 1/minLookupDivisor of failed attempts.
	minLookupDivisor = 20
)

// ErrExpiryBudgetExceeded is the error of an ExpiryLookup that is not retried.
var ErrExpiryBudgetExceeded = errors.New("the lookups of expiring traces have exceeded their budget")

// ExpiryLookup finds the expiring records whose links are still needed.
type ExpiryLookup interface {
	// MayExpireOutdatedRecords reports whether a record that expires now may precede a rule change.
	MayExpireOutdatedRecords(ctx context.Context) (bool, error)
	// MayLinkStoredRecords reports whether a record with arrival, an uptime, may have a linked record that has not expired.
	MayLinkStoredRecords(arrival time.Duration) bool
	// SelectStoredTraces returns those of the sorted traces that have a record outside the expired
	// windows. It ignores the partition of expiring through its offset.
	SelectStoredTraces(ctx context.Context, traces []record.TraceDigest, expiring record.Position) ([]record.TraceDigest, error)
	// ReserveTraces reports whether the budget allows the links of traceCount traces to be retained without a lookup, and charges them.
	ReserveTraces(traceCount int) bool
}

// RetainExpiringLinks must precede the expiry of the segments through an offset or round, which became due at dueTime. A failure
// must not stop retention, so in an outage it retains the links of all traces. If those exceed the budget, Config.MaxExpiryDelay
// after dueTime it has later receipts state a loss instead.
// It fails only if ctx ends or the set closes.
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
	limited, cancel := context.WithDeadline(ctx, dueTime.Add(config.MaxExpiryDelay.Get()))
	defer cancel()
	lookupError := c.queueExpiringLinks(limited, through, dueTime)
	if lookupError != nil && ctx.Err() == nil {
		s.derivedLinks.AddLoss()
	}
	if err := errors.Join(lookupError, s.storeDerivedLinks()); err != nil && ctx.Err() == nil {
		s.env.Logger.Error("records from before a rule change expire without all of their links", "directory", s.directory.Path, "shard", c.name, "error", err)
	}
	return ctx.Err()
}

func retryExpiryLookup[Result any](ctx context.Context, lookUp func(context.Context) (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, expiryLookupTimeout)
	defer cancel()
	for backoff := (platform.Backoff{Min: retryDelay / 10, Max: 10 * retryDelay}); ; {
		if result, err := lookUp(ctx); err == nil || errors.Is(err, ErrExpiryBudgetExceeded) || backoff.Wait(ctx) != nil {
			return result, err
		}
	}
}

// retryUntilOutage is retryExpiryLookup that sets l.isInOutage if it has no result in time to retain the links without one.
func retryUntilOutage[Result any](ctx context.Context, l *expiringLinks, lookUp func(context.Context) (Result, error)) (Result, error) {
	maxDelay := l.chain.set.manager.config.MaxExpiryDelay.Get()
	limited, cancel := context.WithTimeout(ctx, max(time.Until(l.dueTime.Add(maxDelay/2)), maxDelay/minLookupDivisor))
	defer cancel()
	result, err := retryExpiryLookup(limited, lookUp)
	l.isInOutage = err != nil && !errors.Is(err, ErrExpiryBudgetExceeded) && ctx.Err() == nil
	return result, err
}

func (c *Chain) queueExpiringLinks(ctx context.Context, through logpos.Offset, dueTime time.Time) error {
	s := c.set
	expiring := expiringLinks{chain: c, through: through, dueTime: dueTime, namedByTrace: map[record.TraceDigest][]record.Owner{}}
	// Without the controllers, any record may precede a rule change.
	if isOutdated, err := retryUntilOutage(ctx, &expiring, s.manager.config.ExpiryLookup.MayExpireOutdatedRecords); !expiring.isInOutage && (!isOutdated || err != nil) {
		return err
	}
	s.mutex.Lock()
	// After a restart no layout commits the rounds of an expired shard, so its last run can be the attempt.
	entries := slices.DeleteFunc(slices.Clone(c.listWithAttemptLocked()), func(e *entry) bool { return e.offsets.Through > through || !e.hasIntactRecords() })
	pinLocked(entries)
	s.mutex.Unlock()
	defer s.unpin(entries)
	var named []record.Owner
	var readErrors, lookupError error
	scheduler := yielder{manager: s.manager}
	for _, e := range entries {
		if !s.manager.config.ExpiryLookup.MayLinkStoredRecords(time.Duration(e.file.Header().Arrival)) {
			continue // The retention was lowered, or the node was down.
		}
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
			lookupError = expiring.queueNeededLinks(ctx)
			return lookupError
		})
		if lookupError != nil || ctx.Err() != nil {
			return errors.Join(lookupError, ctx.Err())
		}
		readErrors = errors.Join(readErrors, s.checkReadError(e, err))
	}
	return errors.Join(readErrors, expiring.queueNeededLinks(ctx))
}

// expiringLinks buffers the subjects that the records of chain through an offset or round name.
type expiringLinks struct {
	chain        *Chain
	through      logpos.Offset
	dueTime      time.Time
	namedByTrace map[record.TraceDigest][]record.Owner
	// isInOutage is set while lookups fail.
	isInOutage bool
}

func (l *expiringLinks) listTraces() []record.TraceDigest {
	return slices.SortedFunc(maps.Keys(l.namedByTrace), func(first, second record.TraceDigest) int { return bytes.Compare(first[:], second[:]) })
}

// queueNeededLinks empties the buffer.
func (l *expiringLinks) queueNeededLinks(ctx context.Context) error {
	defer clear(l.namedByTrace)
	s := l.chain.set
	var expiring record.Position
	if s.partition != nil && len(l.namedByTrace) > 0 {
		expiring = record.Position{Partition: *s.partition, Offset: l.through}
		l.dropTracesWithLinkRows(ctx)
	}
	traces := l.listTraces()
	if len(traces) == 0 {
		return nil
	}
	stored, err := l.selectNeededTraces(ctx, traces, expiring)
	for index := 0; err == nil && index < len(stored); index++ {
		err = s.derivedLinks.AddExpiringTrace(stored[index], l.namedByTrace[stored[index]])
	}
	return err
}

// selectNeededTraces returns at least those of the sorted traces that have a record outside expiring.
func (l *expiringLinks) selectNeededTraces(ctx context.Context, traces []record.TraceDigest, expiring record.Position) ([]record.TraceDigest, error) {
	lookup := l.chain.set.manager.config.ExpiryLookup
	selectStored := func(ctx context.Context) ([]record.TraceDigest, error) {
		return lookup.SelectStoredTraces(ctx, traces, expiring)
	}
	if !l.isInOutage {
		if stored, err := retryUntilOutage(ctx, l, selectStored); !l.isInOutage {
			return stored, err
		}
	}
	if lookup.ReserveTraces(len(traces)) {
		return traces, nil
	}
	l.isInOutage = false
	return retryExpiryLookup(ctx, selectStored)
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

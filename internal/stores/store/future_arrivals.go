package store

import (
	"context"
	"errors"
	"slices"
	"time"
)

// Collectors extrapolate the uptime while the controllers are down, so the arrivals of such an outage lie in the future
// after it. A round gives those rows its own time. Without rounds they, and every later segment, would outlive the
// link rows in other partitions (I13), so the store rewrites them.

const (
	// maxArrivalSkew exceeds the lead of an arrival over the expiry time while heartbeats succeed.
	maxArrivalSkew = 10 * time.Second
	// minConfirmationSpan is an advance of the expiry time that takes heartbeats which started after a segment was listed.
	minConfirmationSpan = 2 * time.Second
)

// correctArrivals rewrites one segment with a future arrival, and returns the time until the next call. The expiry time
// bounds the arrival of a segment only if the controllers have confirmed it since that segment was stored.
func (x *expirer) correctArrivals(ctx context.Context) (time.Duration, error) {
	s := x.store
	if s.manager.config.IsRegrouping || s.options.Retention.Get() <= 0 {
		return never, nil
	}
	now := s.options.GetExpiryTime()
	if now.IsZero() {
		return retryDelay, nil
	}
	isFuture := func(e *entry) bool {
		return e.hasIntactRecords() && e.file.Header().Arrival > now.Add(maxArrivalSkew).UnixNano()
	}
	s.mutex.Lock()
	index := slices.IndexFunc(s.entries, isFuture)
	switch {
	case index < 0:
		s.mutex.Unlock()
		return never, nil
	case s.entries[index].offsets.Through > x.observedThrough:
		x.observedThrough, x.observedAt = s.through, now
		fallthrough
	case now.Sub(x.observedAt) < minConfirmationSpan:
		s.mutex.Unlock()
		return retryDelay, nil
	}
	inputs := slices.Clone(s.entries[index : index+1])
	metadata := inputs[0].file.Header().Metadata
	oldestArrival := metadata.Arrival - int64(metadata.ArrivalSpan)
	metadata.Arrival = findArrivalBound(s.entries, index, now.UnixNano())
	metadata.ArrivalSpan = time.Duration(max(metadata.Arrival-oldestArrival, 0))
	pinLocked(inputs)
	s.mutex.Unlock()
	err := s.rewriteRows(ctx, inputs, operationMerge, metadata, nil)
	s.unpin(inputs)
	return 0, errors.Join(s.ignoreLostInput(inputs, err), s.collector.collectGarbage())
}

// findArrivalBound returns the arrival of the first of entries after index that precedes now, or else now.
// The result is at least the arrival of the entry before index, or now if that is lower.
func findArrivalBound(entries []*entry, index int, now int64) int64 {
	bound := now
	if later := slices.IndexFunc(entries[index:], func(e *entry) bool { return e.file != nil && e.file.Header().Arrival < now }); later >= 0 {
		bound = entries[index+later].file.Header().Arrival
	}
	if index > 0 && entries[index-1].file != nil {
		bound = max(bound, min(entries[index-1].file.Header().Arrival, now))
	}
	return bound
}

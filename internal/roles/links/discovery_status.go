package links

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

const (
	// LateLinkDeadline is the age at which a late link is overdue.
	LateLinkDeadline = 2 * time.Hour
	// scanFailureDelay is how long passes fail before the ledger records it, for later leaders too.
	scanFailureDelay = time.Minute
)

// DiscoveryStatus is what the discovery loop shows to readers. It is immutable.
type DiscoveryStatus struct {
	// ProgressedAt is the monotonic time of the last pass or link entry, or of the first failure of the term.
	ProgressedAt time.Time
	// failure, unless nil, names the copy that has failed since.
	Failure *discovery.SourceError
}

func (d *discoverer) recordProgress() {
	d.discoveryStatus.Store(&DiscoveryStatus{ProgressedAt: time.Now()})
}

func (d *discoverer) recordFailure(ctx context.Context, err error) {
	failed := *cmp.Or(d.discoveryStatus.Load(), &DiscoveryStatus{ProgressedAt: time.Now()})
	failed.Failure, _ = errors.AsType[*discovery.SourceError](err)
	d.discoveryStatus.Store(&failed)
	if d.Ledger.State().Links.UnscannedSince == 0 && d.config.Clock.GetUptime()-d.scannedAt > scanFailureDelay {
		_ = ledger.Propose(ctx, d.Ledger.Commands.SetUnscannedSince, &ledger.UptimeRequest{Uptime: max(d.scannedAt, 1)}) // The next failure repeats it.
	}
}

// MeasureLateLinkAge returns how long a late link may have waited for the removal of its records.
func (s *Searcher) MeasureLateLinkAge() (time.Duration, error) {
	state, uptime := s.Ledger.State(), s.config.Clock.GetUptime()
	provisionalArrival, provisionalError := s.findOldestProvisionalArrival()
	oldest := min(cmp.Or(state.Links.UnscannedSince, uptime), cmp.Or(provisionalArrival, uptime))
	err := ledger.ScanLinkBatches(s.Group, state.GetAcknowledged().Sequence, func(batch *ledger.LinkBatch) bool {
		oldest = min(oldest, cmp.Or(batch.OldestPending, uptime))
		return batch.OldestPending == 0
	})
	return max(uptime-oldest, 0), cmp.Or(provisionalError, err)
}

// DiscoveryStatus returns nil on a follower, and before the first pass of a term has ended.
func (s *Searcher) DiscoveryStatus() *DiscoveryStatus { return s.discoveryStatus.Load() }

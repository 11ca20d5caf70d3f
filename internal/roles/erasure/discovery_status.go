package erasure

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

const (
	// lateLinkDeadline is the age at which a late link is overdue.
	lateLinkDeadline = 2 * time.Hour
	// scanFailureDelay is how long passes fail before the ledger records it, for later leaders too.
	scanFailureDelay = time.Minute
)

// discoveryStatus is what the discovery loop shows to readers. It is immutable.
type discoveryStatus struct {
	// progressedAt is the monotonic time of the last pass or link entry, or of the first failure of the term.
	progressedAt time.Time
	// failure, unless nil, names the copy that has failed since.
	failure *discovery.SourceError
}

func (d *discoverer) recordProgress() {
	d.discoveryStatus.Store(&discoveryStatus{progressedAt: time.Now()})
}

func (d *discoverer) recordFailure(ctx context.Context, err error) {
	failed := *cmp.Or(d.discoveryStatus.Load(), &discoveryStatus{progressedAt: time.Now()})
	failed.failure, _ = errors.AsType[*discovery.SourceError](err)
	d.discoveryStatus.Store(&failed)
	if d.state.Load().Links.UnscannedSince == 0 && d.links.Clock.GetUptime()-d.scannedAt > scanFailureDelay {
		_ = propose(ctx, d.unscannedCommand, &uptimeRequest{Uptime: max(d.scannedAt, 1)}) // The next failure repeats it.
	}
}

// requirement is what an open erasure waits for.
type requirement struct {
	// stamp is what every consumer must cover next.
	stamp watermark.Stamp
	// discovery, unless nil, is the consumer for which its discovery waits.
	discovery *consumerProgress
}

// requirementFinder computes the requirements of the open erasures of one ledger state.
type requirementFinder struct {
	state      ledgerState
	discovered uint64
	discovery  consumerProgress
	// batch is the first one that is not acknowledged, or nil.
	batch *linkBatch
}

func (s *Service) newRequirementFinder(reader control.Reader, state ledgerState, progress *progressSnapshot) (finder *requirementFinder, err error) {
	finder = &requirementFinder{state: state, discovered: state.getDiscovered(hashLogs(progress.clusterMap))}
	finder.discovery = consumerProgress{Consumer: cluster.Consumer{Kind: cluster.ConsumerIndex, Node: s.controller.LocalID()}, cause: causeDiscovery}
	if current := s.discoveryStatus.Load(); current != nil {
		finder.discovery.sequenceSince = current.progressedAt
		if current.failure != nil {
			finder.discovery.Consumer, finder.discovery.cause = current.failure.Consumer, causeLinksUnreadable
			finder.discovery.Node = cmp.Or(finder.discovery.Node, s.controller.LocalID())
		}
	}
	finder.batch, err = findLinkBatch(reader, max(state.getAcknowledged().Sequence, progress.minimum.Sequence))
	return finder, err
}

func (f *requirementFinder) findRequirement(erasure erasureRecord) requirement {
	own := erasure.getRequiredStamp()
	// A consumer that has fallen behind the committed minimum holds every erasure back.
	result := requirement{stamp: own.Max(f.state.getAcknowledged()).Max(watermark.Stamp{Sequence: f.state.Links.BlockingSequence})}
	if f.batch != nil && f.batch.After < own.Sequence {
		result.stamp.Sequence = max(result.stamp.Sequence, f.batch.Through)
	}
	if own.Sequence > f.discovered {
		result.discovery = &f.discovery
	}
	return result
}

// measureLateLinkAge returns how long a late link may have waited for the removal of its records.
func (s *Service) measureLateLinkAge() (time.Duration, error) {
	state, uptime := s.state.Load(), s.links.Clock.GetUptime()
	oldest := cmp.Or(state.Links.UnscannedSince, uptime)
	err := scanLinkBatches(s.group, state.getAcknowledged().Sequence, func(batch *linkBatch) bool {
		oldest = min(oldest, cmp.Or(batch.OldestPending, uptime))
		return batch.OldestPending == 0
	})
	return max(uptime-oldest, 0), err
}

// DescribeLedger sets the fields of description that the ledger decides.
func (s *Service) DescribeLedger(description *client.Cluster) error {
	age, err := s.measureLateLinkAge()
	state := s.state.Load()
	description.ErasureSequence, description.CompletedSequence = state.Head.Sequence, state.Completed.Sequence
	description.LateLinkAgeSeconds, description.LateLinksOverdue = int64(age.Seconds()), age >= lateLinkDeadline
	return err
}

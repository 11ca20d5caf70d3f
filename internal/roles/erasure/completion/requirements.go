package completion

import (
	"cmp"
	"errors"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/replicaset"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links"
)

// requirement is what an open erasure waits for.
type requirement struct {
	// stamp is what every consumer must be scrubbed to next, and sequence what its watermark must reach.
	stamp    watermark.Stamp
	sequence logpos.Sequence
	// discovery, unless nil, is the consumer for which its discovery waits.
	discovery *consumerProgress
}

func (r requirement) isMetBy(consumer *consumerProgress) bool {
	return consumer.getScrubbedStamp().Covers(r.stamp) && consumer.watermark.Sequence >= r.sequence
}

// requirementFinder computes the requirements of the open erasures of one ledger state.
type requirementFinder struct {
	state      ledger.State
	discovered logpos.Sequence
	discovery  consumerProgress
	// batch is the first one that is not acknowledged, or nil.
	batch *ledger.LinkBatch
	// derivedBatches holds those with a Limit that are not acknowledged.
	derivedBatches []ledger.LinkBatch
	// searchLimit is what can complete before the leader has appended the links that it holds.
	searchLimit watermark.Stamp
}

func (m *Monitor) newRequirementFinder(reader control.Reader, state ledger.State, progress *progressSnapshot) (finder *requirementFinder, err error) {
	finder = &requirementFinder{state: state, discovered: state.GetDiscovered(ledger.HashLogs(progress.clusterMap))}
	finder.discovery = consumerProgress{Consumer: cluster.Consumer{Kind: cluster.ConsumerIndex, Node: m.Controller.LocalID()}, cause: causeDiscovery}
	if current := m.getDiscoveryStatus(); current != nil {
		finder.discovery.sequenceSince = current.ProgressedAt
		if current.Failure != nil {
			finder.discovery.Consumer, finder.discovery.cause = current.Failure.Consumer, causeLinksUnreadable
			finder.discovery.Node = cmp.Or(finder.discovery.Node, m.Controller.LocalID())
			if errors.Is(current.Failure, links.ErrNoLinkSpace) {
				finder.discovery.cause = replicaset.CauseDiskFull
			}
		}
	}
	acknowledged := max(state.GetAcknowledged().Sequence, progress.minimum.Sequence)
	var searchError error
	finder.searchLimit, searchError = ledger.LimitToPendingSearches(reader, state, watermark.Unbounded)
	err = ledger.ScanLinkBatches(reader, acknowledged, func(batch *ledger.LinkBatch) bool {
		if finder.batch == nil {
			finder.batch = new(*batch)
		}
		if batch.Limit != nil {
			finder.derivedBatches = append(finder.derivedBatches, *batch)
		}
		return batch.Through < state.Links.DerivedThrough
	})
	return finder, cmp.Or(err, searchError)
}

func (f *requirementFinder) findRequirement(erasure ledger.Erasure) requirement {
	own := erasure.GetRequiredStamp()
	// A consumer that has fallen behind the committed minimum holds every erasure back.
	result := requirement{sequence: own.Sequence, stamp: own.Max(f.state.GetAcknowledged()).Max(watermark.Stamp{Sequence: f.state.Links.BlockingSequence})}
	if f.batch != nil && f.batch.After < own.Sequence {
		result.stamp.Sequence = max(result.stamp.Sequence, f.batch.Through)
	}
	for _, batch := range f.derivedBatches {
		if !batch.Limit.Covers(own) {
			result.stamp.Sequence = max(result.stamp.Sequence, batch.Through)
		}
	}
	if own.Sequence > f.discovered || !f.searchLimit.Covers(own) {
		result.discovery = &f.discovery
	}
	return result
}

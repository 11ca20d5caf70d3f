package completion

import (
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/roles/controller"
)

const (
	// A progress snapshot costs time in proportion to the consumers, so their number sets how
	// often one is taken: every 20 ms in a small cluster, 3 times a second at 1,000 nodes.
	minSnapshotInterval         = 20 * time.Millisecond
	snapshotIntervalPerConsumer = 25 * time.Microsecond
)

// registry is the part of controller.Service that a tracker reads.
type registry interface {
	RegistryVersion() uint64
	Map() *cluster.Map
	ListNodeStatuses() map[cluster.NodeID]controller.NodeStatus
}

// consumerProgress is what the leader knows of one consumer.
type consumerProgress struct {
	cluster.Consumer
	// watermark is zero until the current boot of the node has reported this registration.
	watermark watermark.Stamp
	// scrubbedSequence is cluster.Acknowledgement.ScrubbedSequence, and at least that of watermark.
	scrubbedSequence logpos.Sequence
	cause            string
	// highest is the highest watermark seen. Only passing it is progress, or a new sweepStepCount.
	highest watermark.Stamp
	// sweepStepCount is the latest that was reported, and countedStepCount that of the previous snapshot.
	sweepStepCount, countedStepCount uint64
	// backfill is that of the node if dependsOnBackfill, and countedBackfillBytes its ScannedBytes in the previous snapshot.
	backfill             cluster.BackfillProgress
	countedBackfillBytes int64
	// sequenceSince and rulesSince are when each component of highest last rose or
	// started to lag. They are zero while it does not lag.
	sequenceSince, rulesSince time.Time
}

func (p *consumerProgress) getScrubbedStamp() watermark.Stamp {
	return watermark.Stamp{Sequence: p.scrubbedSequence, Rules: p.watermark.Rules}
}

// progressSnapshot is the progress of every consumer of one registry version. It is immutable.
type progressSnapshot struct {
	// takenAt is monotonic. wallTime is the same instant for display.
	takenAt, wallTime time.Time
	head              watermark.Stamp
	registryVersion   uint64
	clusterMap        *cluster.Map
	nodes             map[cluster.NodeID]controller.NodeStatus
	consumers         []consumerProgress
	// firstIndexes maps an epoch to the first of its consumers, which are adjacent.
	firstIndexes map[cluster.Epoch]int
	// minimum is the stamp that every consumer has scrubbed to, at most head. No erasure
	// above completionLimit, the lowest sequence of their watermarks, may complete.
	minimum         watermark.Stamp
	completionLimit logpos.Sequence
	// sortedWatermarks serves getBlockerSummaryKey.
	sortedWatermarks func() sortedWatermarks
}

func (v *progressSnapshot) getInterval() time.Duration {
	return max(minSnapshotInterval, time.Duration(len(v.consumers))*snapshotIntervalPerConsumer)
}

// countConsumers returns the number of consumers of each kind, also of those that have none.
func (v *progressSnapshot) countConsumers() map[string]int {
	counts := map[string]int{}
	for kind := range consumerNames {
		counts[string(kind)] = 0
	}
	for index := range v.consumers {
		counts[string(v.consumers[index].Kind)]++
	}
	return counts
}

// tracker turns the reports that the leader holds into progress snapshots.
type tracker struct {
	registry registry
	now      func() time.Time
	// isResolvingTraces, unless nil, is ledger.IsResolvingTraces.
	isResolvingTraces func() bool

	mutex  sync.Mutex
	latest *progressSnapshot
}

// reset forgets the history, which is void after a term as a follower.
func (t *tracker) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.latest = nil
}

// getRecentProgressSnapshot returns a progress snapshot that is at most one interval old.
func (t *tracker) getRecentProgressSnapshot(head watermark.Stamp) *progressSnapshot {
	t.mutex.Lock()
	latest := t.latest
	t.mutex.Unlock()
	if latest != nil && time.Since(latest.takenAt) < latest.getInterval() {
		return latest
	}
	return t.takeProgressSnapshot(head)
}

func (t *tracker) takeProgressSnapshot(head watermark.Stamp) *progressSnapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The version is read first: if the registry changes after that, the commit is refused.
	v := &progressSnapshot{takenAt: time.Now(), wallTime: t.now(), head: head, registryVersion: t.registry.RegistryVersion(), minimum: head, completionLimit: head.Sequence}
	v.clusterMap, v.nodes = t.registry.Map(), t.registry.ListNodeStatuses()
	v.sortedWatermarks = sync.OnceValue(v.sortWatermarks)
	v.inheritConsumers(t.latest)
	for id, node := range v.nodes {
		if node.Report != nil && !node.Quarantined {
			v.applyReport(id, node.Report)
		}
	}
	// The derived links of every store wait for the scan of the upgrade on all nodes.
	hasUpgradeAdvanced := slices.ContainsFunc(v.consumers, func(progress consumerProgress) bool {
		return progress.backfill.ScannedBytes > progress.countedBackfillBytes
	}) && t.isResolvingTraces != nil && t.isResolvingTraces()
	for index := range v.consumers {
		progress := &v.consumers[index]
		v.minimum, v.completionLimit = v.minimum.Min(progress.getScrubbedStamp()), min(v.completionLimit, progress.watermark.Sequence)
		isWaitingForScan := hasUpgradeAdvanced && progress.dependsOnBackfill()
		previous := *progress
		progress.highest = previous.highest.Max(progress.watermark.Min(head))
		progress.countedStepCount = progress.sweepStepCount
		hasProgressed := progress.highest.Sequence > previous.highest.Sequence || progress.sweepStepCount > previous.countedStepCount
		progress.sequenceSince = v.updateSince(previous.sequenceSince, progress.watermark.Sequence < head.Sequence, hasProgressed || isWaitingForScan)
		progress.countedBackfillBytes = progress.backfill.ScannedBytes
		hasScanned := progress.highest.Rules > previous.highest.Rules || progress.backfill.ScannedBytes > previous.countedBackfillBytes
		progress.rulesSince = v.updateSince(previous.rulesSince, progress.watermark.Rules < head.Rules, hasScanned || isWaitingForScan && progress.backfill.RemainingBytes == 0)
	}
	if len(v.consumers) == 0 {
		v.minimum = watermark.Stamp{}
	}
	t.latest = v
	return v
}

func (v *progressSnapshot) updateSince(since time.Time, isLagging, hasProgressed bool) time.Time {
	switch {
	case !isLagging:
		return time.Time{}
	case hasProgressed || since.IsZero():
		return v.takenAt
	}
	return since
}

// inheritConsumers lists the consumers of v.clusterMap with their history in
// previous, which may be nil, and without an acknowledgement.
func (v *progressSnapshot) inheritConsumers(previous *progressSnapshot) {
	if previous != nil && previous.clusterMap == v.clusterMap {
		v.consumers, v.firstIndexes = slices.Clone(previous.consumers), previous.firstIndexes
	} else {
		consumers := v.clusterMap.ListConsumers()
		v.consumers, v.firstIndexes = make([]consumerProgress, len(consumers)), make(map[cluster.Epoch]int, len(consumers))
		for index, consumer := range slices.Backward(consumers) {
			if previous != nil {
				if progress := previous.findConsumer(consumer.Node, consumer.Epoch, consumer.Kind); progress != nil {
					v.consumers[index] = *progress
				}
			}
			v.consumers[index].Consumer, v.firstIndexes[consumer.Epoch] = consumer, index
		}
	}
	for index := range v.consumers {
		v.consumers[index].watermark, v.consumers[index].cause, v.consumers[index].backfill = watermark.Stamp{}, "", cluster.BackfillProgress{}
		v.consumers[index].scrubbedSequence = 0
	}
}

// findConsumer returns nil unless epoch is registered to node, so that no node can acknowledge for another.
func (v *progressSnapshot) findConsumer(node cluster.NodeID, epoch cluster.Epoch, kind cluster.ConsumerKind) *consumerProgress {
	for index := v.firstIndexes[epoch]; index < len(v.consumers) && v.consumers[index].Epoch == epoch; index++ {
		if progress := &v.consumers[index]; progress.Node == node && progress.Kind == kind {
			return progress
		}
	}
	return nil
}

// applyReport sets the watermarks of the consumers of node. A destroyed replica
// holds no copy, so it has acknowledged everything.
func (v *progressSnapshot) applyReport(node cluster.NodeID, report *cluster.Report) {
	for _, acknowledgement := range report.Acknowledgements {
		if progress := v.findConsumer(node, acknowledgement.Epoch, acknowledgement.Kind); progress != nil {
			progress.watermark, progress.cause = acknowledgement.Watermark, acknowledgement.Cause
			progress.scrubbedSequence = max(acknowledgement.ScrubbedSequence, acknowledgement.Watermark.Sequence)
			progress.sweepStepCount = acknowledgement.SweepStepCount
			if progress.dependsOnBackfill() {
				progress.backfill = report.Backfill
			}
		}
	}
	for _, replica := range report.Replicas {
		if !replica.Destroyed {
			continue
		}
		for _, kind := range kindOrder {
			if progress := v.findConsumer(node, replica.Epoch, kind); progress != nil && progress.Partition != nil {
				progress.watermark, progress.scrubbedSequence = watermark.Unbounded, watermark.Unbounded.Sequence
			}
		}
	}
}

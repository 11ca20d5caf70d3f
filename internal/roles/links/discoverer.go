package links

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// A pass takes from minPassTombstoneCount to maxPassTombstoneCount tombstones of a backlog, as many
	// as yield about targetPassLinkCount link tombstones. Its erasures complete together.
	minPassTombstoneCount = 1 << 10
	maxPassTombstoneCount = 1 << 19
	targetPassLinkCount   = 2 << 20
	maxPassGrowthFactor   = 8
	// Under load a pass waits for the next cut of each partition. The pause after it is pauseFactor times its duration,
	// so that erasures then share link entries and sweeps. They do so anyway after a pass of maxPassInterval, which has no pause.
	pauseFactor     = 2
	maxPassInterval = 3 * time.Second
	// A search for late links calls each partition, so their number sets its interval.
	minScanInterval          = 10 * time.Second
	maxScanInterval          = 40 * time.Second
	scanIntervalPerPartition = 100 * time.Millisecond
	// placementPollInterval spaces the steps of a cluster that has no partition yet.
	placementPollInterval = time.Second
	// Link entries expire in groups, at most expiryCountPerHorizon times in a horizon.
	expiryCountPerHorizon = 24
)

// discoverer is the state of the discovery loop in one term.
type discoverer struct {
	*Searcher
	cursor             discovery.Cursor
	passTombstoneCount int
	// skippedThrough is the number of the last provisional entry that a pass has left to its search.
	skippedThrough uint64
	// A pass for new erasures starts no earlier than nextPassAt, and a pass for late links at nextScanAt.
	nextPassAt, nextScanAt time.Time
	// scannedAt is the uptime at the start of the last complete pass, or of the term.
	scannedAt time.Duration
	// refusedLinkCount is that with which the last pass has failed checkLinkSpace, or 0.
	refusedLinkCount int
	// dueExpiry is nil unless link entries are due to expire.
	dueExpiry *linkExpiry
}

// linkExpiry states that the ledger ended at the sequence head when the link entries through uptime were due to expire.
type linkExpiry struct {
	uptime time.Duration
	head   logpos.Sequence
	// openThrough is ledger.UptimeRequest.OpenThrough.
	openThrough logpos.Sequence
}

// runDiscovery appends and expires link entries while this controller leads.
func (s *Searcher) runDiscovery(ctx context.Context) {
	d := &discoverer{Searcher: s, passTombstoneCount: minPassTombstoneCount, scannedAt: s.config.Clock.GetUptime(), nextScanAt: time.Now().Add(minScanInterval)}
	defer s.discoveryStatus.Store(nil)
	backoff := platform.Backoff{Min: ledger.MinRetryDelay, Max: ledger.MaxRetryDelay}
	for ctx.Err() == nil {
		ledgerChanged := s.Ledger.Changed()
		delay, err := d.runStep(ctx)
		if err == nil {
			backoff.Reset()
			select {
			case <-ledgerChanged:
			case <-time.After(delay):
			case <-ctx.Done():
			}
			continue
		}
		d.recordFailure(ctx, err)
		if backoff.IsLastBelowMax() && ctx.Err() == nil {
			s.Env.Logger.Warn("the discovery of linked records keeps failing", "error", err)
		}
		_ = platform.Sleep(ctx, backoff.Next())
	}
}

// runStep does the work that is due, and returns the time until more is unless the ledger changes.
func (d *discoverer) runStep(ctx context.Context) (delay time.Duration, err error) {
	if state := d.Ledger.State(); state.IsRestoring {
		return minScanInterval, nil
	} else if state.Links.Since == 0 {
		return 0, ledger.Propose(ctx, d.Ledger.Commands.StartLinks, &struct{}{})
	}
	// After a restore the nodes wait for the queue, so it must not wait for partitions or for an adoption.
	if queueID, err := ledger.FindQueueID(d.Group); err != nil {
		return 0, err
	} else if queueID != nil {
		return 0, d.appendQueuedLinks(ctx, *queueID)
	}
	if len(d.Controller.Map().Partitions) == 0 {
		return placementPollInterval, nil
	}
	ctx, stop := d.cancelWhenLinksAreQueued(ctx)
	defer stop()
	if err := d.Sequencer.WaitUntilCurrent(ctx); err != nil {
		return 0, err
	}
	state, clusterMap := *d.Ledger.State(), d.Controller.Map()
	if err := d.expireLinksIfDue(ctx, state); err != nil {
		return 0, err
	}
	discovered := &ledger.DiscoveredRequest{LogsHash: ledger.HashLogs(clusterMap)}
	discovered.After = state.GetDiscovered(discovered.LogsHash)
	if delay := time.Until(d.nextPassAt); delay > 0 && discovered.After < state.Head.Sequence && state.GetOpenBarrier() == 0 {
		return delay, nil
	}
	var tombstoneCount int
	if discovered.Through, tombstoneCount, err = selectPassRange(d.Group, discovered.After, d.passTombstoneCount); err != nil {
		return 0, err
	}
	request := discovery.Request{Map: clusterMap, After: discovered.After, Through: discovered.Through, Head: max(d.Ledger.Head(), discovered.Through), Cursor: d.cursor}
	if discovered.Through == discovered.After {
		if delay := time.Until(d.nextScanAt); delay > 0 {
			return delay, nil
		}
		return 0, d.runPass(ctx, request, 0)
	}
	// This read follows selectPassRange, whose range may end in a later read barrier than that of state.
	if state, err = ledger.ReadState(d.Group); err != nil {
		return 0, err
	}
	if tombstoneCount > 0 || state.Links.BarrierSequence > discovered.After {
		if err := d.runPass(ctx, request, tombstoneCount); err != nil {
			return 0, err
		}
	}
	if discovered.Uptime = d.config.Clock.GetUptime(); !d.cursor.PrecedesEveryRecord() {
		discovered.Horizon = d.config.Horizon.Get()
		discovered.LinkDelay = discovered.Horizon + ledger.MaxKeyTimeError
	}
	return 0, ledger.Propose(ctx, d.Ledger.Commands.AdvanceDiscovered, discovered)
}

// cancelWhenLinksAreQueued returns a context that ends once the queue has links. A pass waits
// for partitions, which do not start before the queue is empty. The caller must call stop.
func (d *discoverer) cancelWhenLinksAreQueued(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ctx.Err() == nil {
			ledgerChanged := d.Ledger.Changed()
			if queueID, _ := ledger.FindQueueID(d.Group); queueID != nil { // The next step reports an error.
				cancel()
			}
			select {
			case <-ledgerChanged:
			case <-ctx.Done():
			}
		}
	})
	return ctx, func() {
		cancel()
		watcher.Wait()
	}
}

// selectPassRange returns the end of the first deltas above the sequence after that reach maxTombstoneCount, or of all.
// A rule change counts as a tombstone, so that a pass confirms that every partition has logged it.
func selectPassRange(reader control.Reader, after logpos.Sequence, maxTombstoneCount int) (through logpos.Sequence, tombstoneCount int, err error) {
	through = after
	err = ledger.ScanDeltas(reader, after, func(part *tombstone.Delta) (bool, error) {
		through, tombstoneCount = part.Through, tombstoneCount+len(part.Tombstones)+len(part.RuleChanges)
		return tombstoneCount < maxTombstoneCount, nil
	})
	return through, tombstoneCount, err
}

// runPass appends the link entries for request, which covers tombstoneCount tombstones, and schedules the next pass.
func (d *discoverer) runPass(ctx context.Context, request discovery.Request, tombstoneCount int) (err error) {
	startedAt, uptime, linkCount := time.Now(), d.config.Clock.GetUptime(), 0
	// Each repetition would otherwise append its first links. Expiry, which frees space, continues.
	if err := d.checkLinkSpace(d.refusedLinkCount); err != nil {
		return errors.Join(err, d.deleteExpiredRetainedLinks(ctx))
	}
	d.refusedLinkCount = 0
	request.Commit = func(ctx context.Context, found discovery.Findings) (logpos.Sequence, error) {
		if err := d.retainDeferredLinks(ctx, found.Deferred, d.Ledger.Head()); err != nil {
			return 0, err
		}
		for links := range slices.Chunk(found.Links, ledger.MaxCommandLinkCount) {
			linkCount += len(links)
			if err := d.checkLinkSpace(linkCount); err != nil {
				d.refusedLinkCount = linkCount
				return 0, err
			}
			if err := d.proposeLinks(ctx, links, &ledger.AppendLinksRequest{Batch: ledger.LinkBatch{After: request.After, OldestPending: found.OldestPending}}); err != nil {
				return 0, err
			}
			d.recordProgress()
		}
		return d.Ledger.Head(), nil
	}
	if request.KeyGroups, err = ledger.ReadKeyGroups(d.Group); err != nil {
		return err
	}
	request.History = d.GetHistory()
	request.ReportDelay = func(err error) { d.recordFailure(ctx, err) }
	if d.cursor, err = d.findLinks(ctx, request, tombstoneCount > 0); err != nil {
		return err
	}
	if err := d.resolveRetainedLinks(ctx, request); err != nil {
		return err
	}
	if err := d.appendSubjectLinks(ctx, request); err != nil {
		return err
	}
	d.recordProgress()
	d.metrics.passDuration.Observe(time.Since(startedAt).Seconds())
	d.Env.Phases.Record(phasetrace.Span{Kind: "erasure", Name: "pass", Key: uint64(request.Through), Value: int64(d.Ledger.Head()), StartedAt: startedAt})
	d.scannedAt = uptime
	d.nextScanAt = time.Now().Add(min(max(time.Duration(len(request.Map.Partitions))*scanIntervalPerPartition, minScanInterval), maxScanInterval))
	if hasBacklog := tombstoneCount >= d.passTombstoneCount; hasBacklog {
		scaledCount := d.passTombstoneCount * targetPassLinkCount / max(linkCount, targetPassLinkCount/maxPassGrowthFactor)
		d.passTombstoneCount = min(max(scaledCount, minPassTombstoneCount), maxPassTombstoneCount)
	} else if tombstoneCount > 0 {
		d.passTombstoneCount = max(min(2*tombstoneCount, d.passTombstoneCount), minPassTombstoneCount)
		d.nextPassAt = startedAt.Add(min((1+pauseFactor)*time.Since(startedAt), maxPassInterval))
	}
	// A pass leaves the markers of later erasures alone, so a backlog still hides late links.
	if d.Ledger.State().Links.UnscannedSince != 0 && request.Through == request.Head {
		return ledger.Propose(ctx, d.Ledger.Commands.SetUnscannedSince, &ledger.UptimeRequest{})
	}
	return nil
}

// appendSubjectLinks removes the subjects of request from the link rows that its pass has not read.
func (d *discoverer) appendSubjectLinks(ctx context.Context, request discovery.Request) error {
	unreadThrough, mayHaveUnreadRows := d.config.Finder.GetUnreadThrough()
	// A log replica that has lagged at an upgrade builds other link rows than the earlier release has built for the same batches.
	isUpgraded, err := controller.WasFormedWithOlderMatcher(d.Group, subject.MatcherVersion)
	if err != nil || !mayHaveUnreadRows && !isUpgraded || request.After == request.Through {
		return err
	}
	var found discovery.Findings
	err = ledger.ScanTombstones(d.Group, request.After, request.Through, func(erased tombstone.Tombstone) error {
		found.Links = append(found.Links, tombstone.NewSubjectLink(erased, unreadThrough))
		return nil
	})
	if err == nil {
		_, err = request.Commit(ctx, found)
	}
	return err
}

// appendQueuedLinks replaces the uptimes and the rounds of queued link tombstones, which may be those of another cluster.
func (d *discoverer) appendQueuedLinks(ctx context.Context, queueID uint64) error {
	// The uptime may be outdated. findDueExpiry allows for its correction.
	if err := cmp.Or(d.Sequencer.EnsureUpgraded(ctx), d.Sequencer.PrepareSequences(ctx)); err != nil {
		return err
	}
	var queued tombstone.Delta
	encoded, _, err := d.Group.Get(ledger.MakeKey(ledger.LinkQueuePrefix, queueID))
	if err := errors.Join(err, queued.UnmarshalBinary(encoded)); err != nil {
		return err
	}
	if len(queued.Links) == 0 {
		// The entry is one of ledger.enqueueLinkRanges.
		if queued.Links, _, err = ledger.ListErasingLinks(d.Group, queued.After, queued.Through); err != nil {
			return err
		}
	}
	settledThrough := link.ComputeSettledThrough(d.config.Clock.GetUptime(), d.getCommittedHorizon())
	for index := range queued.Links {
		current := &queued.Links[index]
		current.SettledThrough, current.CommittedRound, current.FirstRound, current.LastRound = settledThrough, 0, 0, 0
	}
	if err = d.proposeLinks(ctx, queued.Links, &ledger.AppendLinksRequest{QueueID: &queueID}); err == nil {
		d.recordProgress()
	}
	return err
}

// expireLinksIfDue waits until every consumer has acknowledged the head of the due time. A consumer that has
// applied an invalidation may lack the erasure that follows it, and still needs the invalidation for that.
func (d *discoverer) expireLinksIfDue(ctx context.Context, state ledger.State) (err error) {
	if !d.Controller.Map().GetSettings().IsFinal {
		return nil
	}
	if d.dueExpiry == nil {
		if d.dueExpiry, err = d.findDueExpiry(state); d.dueExpiry == nil {
			return err
		}
	}
	due := d.dueExpiry
	if state.GetAcknowledged().Sequence >= due.head {
		d.dueExpiry = nil
	} else if due, err = d.findExpiryForSpace(state); due == nil {
		return err
	}
	if err := d.Sequencer.PrepareSequences(ctx); err != nil {
		return err
	}
	return ledger.Propose(ctx, d.Ledger.Commands.ExpireLinks, &ledger.UptimeRequest{
		Uptime: due.uptime, Horizon: d.config.Horizon.Get(), EvidenceCutoff: d.config.computeEvidenceCutoff(), OpenThrough: due.openThrough,
	})
}

// findDueExpiry returns nil unless the oldest link entries are due to expire.
func (d *discoverer) findDueExpiry(state ledger.State) (*linkExpiry, error) {
	uptime, horizon := d.config.Clock.GetUptime(), d.config.Horizon.Get()
	uptime = d.Controller.Map().GetSettings().GetLinkExpiryUptime(uptime)
	oldest, err := ledger.FindLinkBatch(d.Group, 0)
	if oldest == nil || !oldest.CanExpire(state, uptime-horizon/expiryCountPerHorizon, horizon) {
		return nil, err
	}
	// A sweep has passed the records that the scan of the upgrade has yet to move into their traces.
	if isResolving, err := ledger.IsResolvingTraces(d.Group, state); isResolving || err != nil {
		return nil, err
	}
	openThrough, err := d.findOpenThrough(state)
	if openThrough == oldest.Through || err != nil {
		return nil, err
	}
	return &linkExpiry{uptime: uptime, head: d.Ledger.Head(), openThrough: openThrough}, nil
}

// findExpiryForSpace returns nil, or the expiry of the due link entries before the first invalidation, which needs no acknowledgement
// of the head. Deferred sweeps hold that back until the discovery, which may need the space of those entries on a critical disk.
func (d *discoverer) findExpiryForSpace(state ledger.State) (*linkExpiry, error) {
	if d.Controller.FindNodeWithCriticalDisk(cluster.AllRoles...) == 0 {
		return nil, nil
	}
	due, err := d.findDueExpiry(state)
	if due == nil {
		return nil, err
	}
	for after := logpos.Sequence(0); ; {
		batch, err := ledger.FindLinkBatch(d.Group, after)
		if err != nil {
			return nil, err
		} else if batch == nil {
			return due, nil
		}
		isKept := batch.Through == due.openThrough || !batch.CanExpire(state, due.uptime, d.config.Horizon.Get())
		if !isKept {
			if isKept, err = batch.HasInvalidation(d.Group); err != nil {
				return nil, err
			}
		}
		if isKept && after == 0 {
			return nil, nil
		} else if isKept {
			due.openThrough = batch.Through
			return due, nil
		}
		after = batch.Through
	}
}

// findOpenThrough returns ledger.UptimeRequest.OpenThrough. An erasure that waits for a backfill is open although its link entries are acknowledged.
func (d *discoverer) findOpenThrough(state ledger.State) (logpos.Sequence, error) {
	if !ledger.LinkRenewalGate.IsOpen(d.Controller.Map().ClusterVersion) {
		return 0, nil
	}
	open, err := ledger.FindOpenLinkBatch(d.Group, state)
	if open == nil {
		return 0, err
	}
	return open.Through, nil
}

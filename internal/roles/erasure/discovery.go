package erasure

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// maxCommandLinkCount keeps a command near 0.5 MB.
	maxCommandLinkCount = 16 << 10

	// A pass takes from minPassTombstoneCount to maxPassTombstoneCount tombstones of a backlog, as many
	// as yield about targetPassLinkCount link tombstones. Its erasures complete together.
	minPassTombstoneCount = 1 << 10
	maxPassTombstoneCount = 1 << 19
	targetPassLinkCount   = 2 << 20
	maxPassGrowthFactor   = 8

	// Under load a pass waits for the next cut of each partition. The pause after it is pauseFactor
	// times its duration, so that erasures then share link entries and sweeps.
	pauseFactor = 2
	maxPause    = 10 * time.Second

	// A search for late links calls each partition, so their number sets its interval.
	minScanInterval          = 10 * time.Second
	maxScanInterval          = 40 * time.Second
	scanIntervalPerPartition = 100 * time.Millisecond

	// Link entries expire in groups, at most expiryCountPerHorizon times in a horizon.
	expiryCountPerHorizon = 24
)

// LinkFinder is the interface of discovery.Finder.
type LinkFinder interface {
	FindLinks(ctx context.Context, request discovery.Request) (discovery.Cursor, error)
	FindSubjects(ctx context.Context, request discovery.SubjectRequest) (map[uint64][]record.Owner, error)
	ResolveMarkers(ctx context.Context, request discovery.MarkerRequest) error
	InvalidateOwners(ctx context.Context, request discovery.Request, subjects []byte) error
	GetUnreadThrough() (arrival time.Duration, mayHaveUnreadRows bool)
}

// LinkConfig is what a Service needs to erase linked records.
type LinkConfig struct {
	Finder  LinkFinder
	Clock   *clusterclock.Clock
	Horizon time.Duration
	// Retention is that of the records; 0 is unlimited.
	Retention time.Duration
	// SettleDeposits is store.Manager.SettleDeposits of this node.
	SettleDeposits func(ctx context.Context, deposits []store.LinkDeposit) error
}

// discoverer is the state of the discovery loop in one term.
type discoverer struct {
	*Service
	cursor             discovery.Cursor
	passTombstoneCount int
	// A pass for new erasures starts no earlier than nextPassAt, and a pass for late links at nextScanAt.
	nextPassAt, nextScanAt time.Time
	// scannedAt is the uptime at the start of the last complete pass, or of the term.
	scannedAt time.Duration
}

// runDiscovery appends and expires link entries while this controller leads.
func (s *Service) runDiscovery(ctx context.Context) {
	d := &discoverer{Service: s, passTombstoneCount: minPassTombstoneCount, scannedAt: s.links.Clock.GetUptime(), nextScanAt: time.Now().Add(minScanInterval)}
	defer s.discoveryStatus.Store(nil)
	backoff := platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for ctx.Err() == nil {
		ledgerChanged := s.stateChanged.Changed()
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
			s.env.Logger.Warn("the discovery of linked records keeps failing", "error", err)
		}
		_ = platform.Sleep(ctx, backoff.Next())
	}
}

// runStep does the work that is due, and returns the time until more is unless the ledger changes.
func (d *discoverer) runStep(ctx context.Context) (delay time.Duration, err error) {
	if state := d.state.Load(); state.IsRestoring {
		return minScanInterval, nil
	} else if state.Links.Since == 0 {
		return 0, propose(ctx, d.startLinksCommand, &struct{}{})
	}
	// After a restore the nodes wait for the queue, so it must not wait for partitions or for an adoption.
	if queueID, err := findQueueID(d.group); err != nil {
		return 0, err
	} else if queueID != nil {
		return 0, d.appendQueuedLinks(ctx, *queueID)
	}
	if len(d.controller.Map().Partitions) == 0 {
		return maxSnapshotDelay, nil
	}
	ctx, stop := d.cancelWhenLinksAreQueued(ctx)
	defer stop()
	if err := d.waitUntilCurrent(ctx); err != nil {
		return 0, err
	}
	state, clusterMap := *d.state.Load(), d.controller.Map()
	if err := d.expireLinksIfDue(ctx, state); err != nil {
		return 0, err
	}
	discovered := &discoveredRequest{LogsHash: hashLogs(clusterMap)}
	discovered.After = state.getDiscovered(discovered.LogsHash)
	if delay := time.Until(d.nextPassAt); delay > 0 && discovered.After < state.Head.Sequence && state.getOpenBarrier() == 0 {
		return delay, nil
	}
	var tombstoneCount int
	if discovered.Through, tombstoneCount, err = selectPassRange(d.group, discovered.After, d.passTombstoneCount); err != nil {
		return 0, err
	}
	request := discovery.Request{Map: clusterMap, After: discovered.After, Through: discovered.Through, Head: max(d.Head(), discovered.Through), Cursor: d.cursor}
	if discovered.Through == discovered.After {
		if delay := time.Until(d.nextScanAt); delay > 0 {
			return delay, nil
		}
		return 0, d.runPass(ctx, request, 0)
	}
	// This read follows selectPassRange, whose range may end in a later read barrier than that of state.
	if state, err = readState(d.group); err != nil {
		return 0, err
	}
	if tombstoneCount > 0 || state.Links.BarrierSequence > discovered.After {
		if err := d.runPass(ctx, request, tombstoneCount); err != nil {
			return 0, err
		}
	}
	if discovered.Uptime = d.links.Clock.GetUptime(); !d.cursor.PrecedesEveryRecord() {
		discovered.LinkDelay = d.links.Horizon + maxKeyTimeError
	}
	return 0, propose(ctx, d.discoveredCommand, discovered)
}

// cancelWhenLinksAreQueued returns a context that ends once the queue has links. A pass waits
// for partitions, which do not start before the queue is empty. The caller must call stop.
func (d *discoverer) cancelWhenLinksAreQueued(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ctx.Err() == nil {
			ledgerChanged := d.stateChanged.Changed()
			if queueID, _ := findQueueID(d.group); queueID != nil { // The next step reports an error.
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

func propose[Request any](ctx context.Context, command control.Command[Request, struct{}], request *Request) error {
	_, err := command.Propose(ctx, request)
	return err
}

// waitUntilCurrent fails unless this controller has waited for the rollback check, and knows every partition and round.
func (s *Service) waitUntilCurrent(ctx context.Context) error {
	if err := s.ensureUpgraded(ctx); err != nil {
		return err
	}
	if _, err := s.controller.WaitForRollbackCheck(ctx); err != nil {
		return err
	}
	_, mapError := s.controller.CountPartitions()
	_, err := s.controller.GetLayoutVersion()
	return cmp.Or(mapError, err)
}

func readKeyGroups(reader control.Reader) (link.KeyGroups, error) {
	rules, err := readRuleState(reader)
	return rules.Rules.ComputeKeyGroups(), err
}

// getOutdatedThrough returns discovery.History.OutdatedThrough.
func (s *Service) getOutdatedThrough() time.Duration {
	switch state := s.state.Load(); {
	case state.Head.Rules > state.Links.Discovered:
		return discovery.AnyArrival
	case state.Links.OutdatedThrough == 0:
		return 0
	default:
		// The uptime of a collector may be ahead.
		return link.ComputeSettledThrough(state.Links.OutdatedThrough, s.links.Horizon)
	}
}

// GetLinkRules returns the newest rule version, or 0 if no record precedes a rule change, and whether every partition has logged it.
func (s *Service) GetLinkRules() (version uint64, isLogged bool) {
	switch isUpgraded, state := s.isUpgraded.Load(), s.state.Load(); {
	case !isUpgraded:
		// The rule change of an upgrade may not be committed yet.
		return math.MaxUint64, false
	case state.Head.Rules > state.Links.Discovered:
		return state.Head.Rules, false
	case state.Links.OutdatedThrough == 0:
		return 0, true
	default:
		return state.Head.Rules, true
	}
}

func (s *Service) getHistory() discovery.History {
	since := cmp.Or(s.state.Load().Links.Since, math.MaxInt64)
	return discovery.History{
		OutdatedThrough: s.getOutdatedThrough(), ListDigests: s.listDigests, SharedTraces: sharedTraceStore{s},
		UnlinkedBefore: uint64(since), CountUnlinkedErasures: func() (int, error) { return countUnlinkedErasures(s.group, since) },
		ReadRetainedOwners: func(trace record.TraceDigest) ([]record.Owner, error) { return readRetainedOwners(s.group, trace) },
	}
}

// countUnlinkedErasures counts the subjects that the first release has erased before the time since. It stops at link.MaxValueCount.
func countUnlinkedErasures(reader control.Reader, since int64) (subjectCount int, _ error) {
	if isFirstRelease, err := controller.WasFormedWithOlderMatcher(reader, keylessMatcherVersion); err != nil || !isFirstRelease {
		return 0, err
	}
	err := scanErasures(reader, 0, func(erasure erasureRecord) bool {
		if erasure.requestedAt >= since {
			return false
		}
		subjectCount += erasure.SubjectCount
		return subjectCount < link.MaxValueCount
	})
	return subjectCount, err
}

// listDigests returns those of the tombstones with the sequence erasure.
func (s *Service) listDigests(erasure uint64) (digests []record.SubjectDigest, err error) {
	appendDigests := func(part *tombstone.Delta) (bool, error) {
		for _, erased := range part.Tombstones {
			if erased.Sequence == erasure {
				digests = append(digests, erased.Digest)
			}
		}
		return part.Through < erasure, nil
	}
	if err := scanDeltas(s.group, erasure-1, appendDigests); err != nil || len(digests) > 0 {
		return digests, err
	}
	// The nodes that had a tombstone from lost controllers keep its first sequence.
	adopted, err := findAdoptedDelta(s.group, erasure)
	if err == nil {
		_, err = appendDigests(&adopted)
	}
	return digests, err
}

// selectPassRange returns the end of the first deltas above the sequence after that reach maxTombstoneCount, or of all.
// A rule change counts as a tombstone, so that a pass confirms that every partition has logged it.
func selectPassRange(reader control.Reader, after uint64, maxTombstoneCount int) (through uint64, tombstoneCount int, err error) {
	through = after
	err = scanDeltas(reader, after, func(part *tombstone.Delta) (bool, error) {
		through, tombstoneCount = part.Through, tombstoneCount+len(part.Tombstones)+len(part.RuleChanges)
		return tombstoneCount < maxTombstoneCount, nil
	})
	return through, tombstoneCount, err
}

// runPass appends the link entries for request, which covers tombstoneCount tombstones, and schedules the next pass.
func (d *discoverer) runPass(ctx context.Context, request discovery.Request, tombstoneCount int) (err error) {
	startedAt, uptime, linkCount := time.Now(), d.links.Clock.GetUptime(), 0
	request.Commit = func(ctx context.Context, found discovery.Findings) (uint64, error) {
		for links := range slices.Chunk(found.Links, maxCommandLinkCount) {
			if err := d.proposeLinks(ctx, links, &appendLinksRequest{Batch: linkBatch{After: request.After, OldestPending: found.OldestPending}}); err != nil {
				return 0, err
			}
			d.recordProgress()
		}
		linkCount += len(found.Links)
		return d.Head(), nil
	}
	if request.KeyGroups, err = readKeyGroups(d.group); err != nil {
		return err
	}
	request.History = d.getHistory()
	request.ReportDelay = func(err error) { d.recordFailure(ctx, err) }
	if d.cursor, err = d.links.Finder.FindLinks(ctx, request); err != nil {
		return err
	}
	if err := d.settleRetainedLinks(ctx, request); err != nil {
		return err
	}
	if err := d.settleUnreadRows(ctx, request); err != nil {
		return err
	}
	d.recordProgress()
	d.metrics.passDuration.Observe(time.Since(startedAt).Seconds())
	d.scannedAt = uptime
	d.nextScanAt = time.Now().Add(min(max(time.Duration(len(request.Map.Partitions))*scanIntervalPerPartition, minScanInterval), maxScanInterval))
	if hasBacklog := tombstoneCount >= d.passTombstoneCount; hasBacklog {
		scaledCount := d.passTombstoneCount * targetPassLinkCount / max(linkCount, targetPassLinkCount/maxPassGrowthFactor)
		d.passTombstoneCount = min(max(scaledCount, minPassTombstoneCount), maxPassTombstoneCount)
	} else if tombstoneCount > 0 {
		d.passTombstoneCount = max(min(2*tombstoneCount, d.passTombstoneCount), minPassTombstoneCount)
		d.nextPassAt = time.Now().Add(min(pauseFactor*time.Since(startedAt), maxPause))
	}
	// A pass leaves the markers of later erasures alone, so a backlog still hides late links.
	if d.state.Load().Links.UnscannedSince != 0 && request.Through == request.Head {
		return propose(ctx, d.unscannedCommand, &uptimeRequest{})
	}
	return nil
}

// settleUnreadRows removes the subjects of request from the link rows that its pass has not read.
func (d *discoverer) settleUnreadRows(ctx context.Context, request discovery.Request) error {
	unreadThrough, mayHaveUnreadRows := d.links.Finder.GetUnreadThrough()
	if !mayHaveUnreadRows || request.After == request.Through {
		return nil
	}
	var found discovery.Findings
	err := scanTombstones(d.group, request.After, request.Through, func(erased tombstone.Tombstone) error {
		found.Links = append(found.Links, tombstone.NewSubjectLink(erased, unreadThrough))
		return nil
	})
	if err == nil {
		_, err = request.Commit(ctx, found)
	}
	return err
}

// proposeLinks completes request with links, which have one SettledThrough, and commits it.
func (s *Service) proposeLinks(ctx context.Context, links []tombstone.Link, request *appendLinksRequest) (err error) {
	if err := s.prepareSequences(ctx); err != nil {
		return err
	}
	request.Batch.ExpiresAt = max(links[0].SettledThrough, s.links.Clock.GetUptime()) + s.links.Horizon
	if request.Links, request.EntryCount, err = encodeLinks(links); err != nil {
		return err
	}
	request.MatchedHead = s.Head()
	sets, err := listTraceSets(s.group, 0)
	if err != nil {
		return err
	}
	if request.Downloads, err = matchTraceSets(s.group, sets, links); err != nil {
		return err
	}
	if err := propose(ctx, s.appendLinksCommand, request); err != nil {
		return err
	}
	s.metrics.linkCount.Add(float64(len(links)))
	return nil
}

// appendQueuedLinks replaces the uptimes and the rounds of queued link tombstones, which may be those of another cluster.
func (d *discoverer) appendQueuedLinks(ctx context.Context, queueID uint64) error {
	// The rollback check also gives the nodes the time to correct the uptime of this controller.
	if err := cmp.Or(d.ensureUpgraded(ctx), d.prepareSequences(ctx)); err != nil {
		return err
	}
	var queued tombstone.Delta
	encoded, _, err := d.group.Get(makeKey(linkQueuePrefix, queueID))
	if err := errors.Join(err, queued.UnmarshalBinary(encoded)); err != nil {
		return err
	}
	if len(queued.Links) == 0 {
		// The entry is one of enqueueLinkRanges.
		if queued.Links, _, err = listErasingLinks(d.group, queued.After, queued.Through); err != nil {
			return err
		}
	}
	settledThrough := link.ComputeSettledThrough(d.links.Clock.GetUptime(), d.links.Horizon)
	for index := range queued.Links {
		current := &queued.Links[index]
		current.SettledThrough, current.CommittedRound, current.FirstRound, current.LastRound = settledThrough, 0, 0, 0
	}
	if err = d.proposeLinks(ctx, queued.Links, &appendLinksRequest{QueueID: &queueID}); err == nil {
		d.recordProgress()
	}
	return err
}

func (d *discoverer) expireLinksIfDue(ctx context.Context, state ledgerState) error {
	uptime := d.links.Clock.GetUptime()
	oldest, err := findLinkBatch(d.group, 0)
	if oldest == nil || !oldest.canExpire(state, uptime-d.links.Horizon/expiryCountPerHorizon) {
		return err
	}
	if err := d.prepareSequences(ctx); err != nil {
		return err
	}
	return propose(ctx, d.expireLinksCommand, &uptimeRequest{Uptime: uptime, EvidenceCutoff: d.links.computeEvidenceCutoff()})
}

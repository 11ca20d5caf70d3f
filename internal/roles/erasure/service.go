// Package erasure keeps the erasure ledger in the control group and decides when
// an erasure is completed. Service runs on the controllers, Client on every node.
//
// Invariants:
//   - An entry is an erasure, a rule change, link tombstones or their expiry. A sequence is skipped, not issued,
//     if lost controllers may have issued it.
//   - A subject value and an idempotency key become keyed digests on the node
//     that received them. Neither reaches a controller or an error (I10).
//   - The acknowledged stamp is the minimum over every registered consumer, checked
//     against the registry when it commits (I6). It only advances.
//   - An erasure is completed when that stamp covers it and the link entries of its discovery.
//   - No erasure completes while the cluster is known to lack the ledger of an earlier one.
//   - Every status is read linearizably, so a state never goes back.
//   - Nothing that a receipt holds changes after its erasure has completed.
package erasure

import (
	"context"
	"sync/atomic"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Service is the ledger on one controller. The control group owns its goroutine.
type Service struct {
	env        platform.Env
	group      *control.Group
	transport  *transport.Transport
	controller *controller.Service
	metrics    *serviceMetrics
	tracker    *tracker
	links      LinkConfig
	// isLedgerMissing may be nil.
	isLedgerMissing func(control.Reader) (bool, error)

	fileCommand     control.Command[fileRequest, fileOutcome]
	addRulesCommand control.Command[rulesRequest, client.RuleSet]
	completeCommand control.Command[completeRequest, bool]
	skipCommand     control.Command[skipRequest, struct{}]
	fillGapsCommand control.Command[tombstone.Delta, []sequenceGap]
	adoptCommand    control.Command[tombstone.Delta, struct{}]
	upgradeCommand  control.Command[upgradeRequest, struct{}]

	startLinksCommand  control.Command[struct{}, struct{}]
	appendLinksCommand control.Command[appendLinksRequest, struct{}]
	discoveredCommand  control.Command[discoveredRequest, struct{}]
	unscannedCommand   control.Command[uptimeRequest, struct{}]
	expireLinksCommand control.Command[uptimeRequest, struct{}]
	retainLinksCommand control.Command[retainedLinksUpdate, struct{}]
	traceLookupCommand control.Command[traceLookupResult, struct{}]
	barrierCommand     control.Command[struct{}, struct{}]
	holdCommand        control.Command[holdRequest, struct{}]
	markers            markerQueue
	// discoveryStatus is nil on a follower.
	discoveryStatus atomic.Pointer[discoveryStatus]

	// isUpgraded caches the result of ensureUpgraded, which upgradeSlot serializes.
	isUpgraded  atomic.Bool
	upgradeSlot platform.Semaphore
	// releaseSlots limits the searches of releaseOwners.
	releaseSlots platform.Semaphore

	// isRecovering is set while RecoverLedger continues the sequences of lost controllers.
	isRecovering atomic.Bool

	// state is the applied value of stateKey.
	state        atomic.Pointer[ledgerState]
	stateChanged platform.Notifier
}

// NewService registers the commands and methods of the ledger. Call it before group.Start.
func NewService(env platform.Env, group *control.Group, t *transport.Transport, controllerService *controller.Service, links LinkConfig) *Service {
	s := &Service{env: env, group: group, transport: t, controller: controllerService, links: links, tracker: &tracker{registry: controllerService, now: env.Now}}
	s.state.Store(&ledgerState{})
	s.metrics = newServiceMetrics(s)
	s.fileCommand = control.RegisterCommand(group, "erasure.file", s.applyFile)
	s.addRulesCommand = control.RegisterCommand(group, "erasure.add_rules", s.applyAddRules)
	s.completeCommand = control.RegisterCommand(group, "erasure.complete", s.applyComplete)
	s.skipCommand = control.RegisterCommand(group, "erasure.skip", s.applySkip)
	// Logs of earlier releases hold this command, which ignores a restore in progress.
	control.RegisterCommand(group, "erasure.fill_gaps", s.applyFillGaps)
	s.fillGapsCommand = control.RegisterCommand(group, "erasure.adopt_gap_entries", s.applyGapEntries)
	s.adoptCommand = control.RegisterCommand(group, "erasure.adopt", s.applyAdopt)
	s.upgradeCommand, s.upgradeSlot = control.RegisterCommand(group, "erasure.upgrade_matcher", s.applyUpgrade), platform.NewSemaphore(1)
	s.releaseSlots = platform.NewSemaphore(maxReleaseCount)
	s.startLinksCommand = registerLinkCommand(s, "erasure.start_links", (*ledgerWriter).startLinks)
	s.appendLinksCommand = registerLinkCommand(s, "erasure.append_links", (*ledgerWriter).appendLinks)
	s.discoveredCommand = registerLinkCommand(s, "erasure.advance_discovered", (*ledgerWriter).advanceDiscovered)
	s.unscannedCommand = registerLinkCommand(s, "erasure.set_unscanned_since", (*ledgerWriter).setUnscannedSince)
	s.expireLinksCommand = registerLinkCommand(s, "erasure.expire_links", (*ledgerWriter).expireLinks)
	s.barrierCommand = registerLinkCommand(s, "erasure.append_barrier", (*ledgerWriter).appendBarrier)
	s.holdCommand = registerLinkCommand(s, "erasure.hold_completions", (*ledgerWriter).holdCompletions)
	s.retainLinksCommand = registerLinkCommand(s, "erasure.update_retained_links", (*ledgerWriter).updateRetainedLinks)
	s.traceLookupCommand = registerLinkCommand(s, "erasure.apply_trace_lookup", (*ledgerWriter).applyTraceLookup)

	control.HandleOnLeader(group, fileMethod, s.handleFile)
	control.HandleOnLeader(group, settleMarkersMethod, s.handleSettleMarkers)
	control.HandleOnLeader(group, reportErasedLinksMethod, s.handleReportErasedLinks)
	control.HandleOnLeader(group, waitForDiscoveryMethod, s.handleWaitForDiscovery)
	control.HandleOnLeader(group, settleDerivedLinksMethod, s.handleSettleDerivedLinks)
	control.HandleOnLeader(group, retainLinksMethod, s.handleRetainLinks)
	control.HandleOnLeader(group, readLinkHistoryMethod, s.handleReadLinkHistory)
	control.HandleOnLeader(group, addRulesMethod, s.handleAddRules)
	control.HandleCommand(group, recordDownloadMethod, applyRecordDownload)
	s.serveTraceLookups()
	s.serveDeposits()
	control.HandleOnLeader(group, fillGapsMethod, s.handleFillGaps)
	control.HandleRead(group, readLinkedHeadMethod, readLinkedHead)
	control.HandleRead(group, listGapsMethod, listGaps)
	// Applied entries are committed and never change, so a delta needs no ReadIndex.
	control.HandleOnLeader(group, readDeltaMethod, func(_ context.Context, _ cluster.NodeID, request *deltaRequest) (*tombstone.Delta, error) {
		return readDelta(group, request.After)
	})
	control.HandleOnLeader(group, readHeadMethod, func(ctx context.Context, _ cluster.NodeID, _ *struct{}) (*headResponse, error) {
		if err := s.ensureUpgraded(ctx); err != nil {
			return nil, err
		}
		// Restored controllers can lack tombstones and read barriers that the nodes have.
		_, lacksWitnesses, err := s.waitForRollbackCheck(ctx)
		if err != nil {
			return nil, err
		}
		if err := group.ReadIndex(ctx); err != nil {
			return nil, err
		}
		partitionCount, err := controllerService.CountPartitions()
		if err != nil {
			return nil, err
		}
		layoutVersion, err := controllerService.GetLayoutVersion()
		if err != nil {
			return nil, err
		}
		state, err := readState(group)
		return &headResponse{
			Sequence: state.Head.Sequence, PartitionCount: partitionCount, LayoutVersion: layoutVersion,
			BarrierSequence: state.Links.BarrierSequence, Discovered: state.getLastDiscovered(), LacksWitnesses: lacksWitnesses,
		}, err
	})
	control.HandleOnLeader(group, getRulesMethod, func(ctx context.Context, _ cluster.NodeID, _ *struct{}) (*client.RuleSet, error) {
		return s.readCurrentRules(ctx)
	})
	control.HandleRead(group, getStatusMethod, func(reader control.Reader, request *sequenceRequest) (*statusList, error) {
		return s.readStatuses(reader, []uint64{request.Sequence})
	})
	control.HandleRead(group, listMethod, s.listErasures)
	control.HandleRead(group, getReceiptsMethod, readReceipts)
	control.HandleRead(group, findByTombstonesMethod, s.findTombstoneOwners)

	group.OnRestore(func() error {
		state, err := readState(group)
		if err == nil {
			s.publishState(state)
		}
		return err
	})
	group.RunWhileLeader(s.runCompletion)
	group.RunWhileLeader(s.runUpgrade)
	group.RunWhileLeader(s.runDiscovery)
	group.RunWhileLeader(s.runSettlement)
	group.RunWhileLeader(s.runTraceLookups)
	return s
}

// Head returns the newest sequence that this controller has applied.
func (s *Service) Head() uint64 { return s.state.Load().Head.Sequence }

func (s *Service) publishState(state ledgerState) {
	s.state.Store(&state)
	s.stateChanged.Notify()
}

func (s *Service) handleFile(ctx context.Context, _ cluster.NodeID, request *fileRequest) (*fileResponse, error) {
	// A sole controller that starts on an empty directory forms an empty cluster, which
	// would complete the erasure while the nodes of the real one keep the records.
	if len(s.controller.Map().Partitions) == 0 {
		return nil, status.Errorf(status.Unavailable, "the cluster has no partitions yet: it is waiting for nodes to join")
	}
	if err := s.ensureUpgraded(ctx); err != nil {
		return nil, err
	}
	if err := s.prepareSequences(ctx); err != nil {
		return nil, err
	}
	if err := s.releaseOwners(ctx, request.Filings); err != nil {
		// A refusal would leave the records of the subjects readable for as long as a shard is down.
		s.env.Logger.Warn("an erasure is filed without the search for shared traces that precede a rule change", "error", err)
	}
	outcome, err := s.fileCommand.Propose(ctx, request)
	if err != nil {
		return nil, err
	}
	sequences := make([]uint64, 0, len(outcome.Sequences))
	for _, sequence := range outcome.Sequences {
		if sequence != 0 {
			sequences = append(sequences, sequence)
		}
	}
	// The command went through the log, so the applied state includes every earlier completion.
	response := &fileResponse{fileOutcome: *outcome}
	err = s.group.View(func(reader control.Reader) error {
		statuses, err := s.readStatuses(reader, sequences)
		if err == nil {
			response.Statuses = *statuses
		}
		return err
	})
	return response, err
}

func (s *Service) readCurrentRules(ctx context.Context) (*client.RuleSet, error) {
	if err := s.ensureUpgraded(ctx); err != nil {
		return nil, err
	}
	return control.ReadLinearizably(ctx, s.group, readRuleSet)
}

// handleAddRules proposes only what is new, since every node sends its configured rules at each boot.
func (s *Service) handleAddRules(ctx context.Context, _ cluster.NodeID, request *rulesRequest) (*client.RuleSet, error) {
	current, err := s.readCurrentRules(ctx)
	if err != nil {
		return nil, err
	}
	if _, changedKeys, err := current.Extend(request.Addition); err != nil || len(changedKeys) == 0 {
		return current, err
	}
	if err := s.prepareSequences(ctx); err != nil {
		return nil, err
	}
	return s.addRulesCommand.Propose(ctx, request)
}

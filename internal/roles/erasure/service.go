// Package erasure validates, files and lists erasures, and assembles the packages that carry them out:
// ledger, ledgersync, completion, receipt, restore and links. Service runs on the controllers, Client on every node.
//
// Invariants:
//   - A subject value and an idempotency key become keyed digests on the node
//     that received them. Neither reaches a controller or an error (I10).
//   - Every status is read linearizably, so a state never goes back.
package erasure

import (
	"context"
	"errors"
	"slices"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/completion"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/erasure/ledgersync"
	"github.com/torvik/tombline/internal/roles/erasure/receipt"
	"github.com/torvik/tombline/internal/roles/erasure/restore"
	"github.com/torvik/tombline/internal/roles/links"
)

// Service holds the parts of the erasure role on one controller, and serves filings, rule changes and listings.
// The control group owns all their goroutines.
type Service struct {
	ledger.Components
	Links      *links.Searcher
	Completion *completion.Monitor
	Restorer   *restore.Restorer
	Recoverer  *restore.Recoverer

	owners    *links.OwnerInvalidator
	transport *transport.Transport
	view      cluster.View
}

// NewService registers the commands and methods of the ledger. Call it before group.Start.
func NewService(env platform.Env, group *control.Group, t *transport.Transport, controllerService *controller.Service, linkConfig links.Config) *Service {
	components := ledger.Register(env, group, controllerService)
	searcher := links.Register(components, linkConfig)
	s := &Service{
		Components: components, Links: searcher, owners: links.NewOwnerInvalidator(searcher), transport: t, view: linkConfig.View,
		Completion: completion.NewMonitor(components, t, searcher.DiscoveryStatus, linkConfig),
		Restorer:   restore.NewRestorer(components.Ledger), Recoverer: restore.NewRecoverer(components),
	}
	receipt.Register(components, searcher, linkConfig)
	ledgersync.Register(components)

	control.HandleOnLeader(group, fileMethod, s.handleFile)
	control.HandleOnLeader(group, addRulesMethod, s.handleAddRules)
	control.HandleOnLeader(group, getRulesMethod, func(ctx context.Context, _ cluster.NodeID, _ *struct{}) (*client.RuleSet, error) {
		return s.readCurrentRules(ctx)
	})
	control.HandleRead(group, getStatusMethod, func(reader control.Reader, request *ledger.SequenceRequest) (*completion.StatusList, error) {
		statuses, err := s.Completion.ReadStatuses(reader, []logpos.Sequence{request.Sequence})
		return statuses, s.ConfirmNotFound(err)
	})
	control.HandleRead(group, checkRestoredMethod, ledger.CheckRestored)
	control.HandleRead(group, listMethod, s.listErasures)
	control.HandleRead(group, findByTombstonesMethod, s.findTombstoneOwners)
	return s
}

func (s *Service) handleFile(ctx context.Context, _ cluster.NodeID, request *ledger.FileRequest) (*fileResponse, error) {
	// A sole controller that starts on an empty directory forms an empty cluster, which
	// would complete the erasure while the nodes of the real one keep the records.
	if len(s.Controller.Map().Partitions) == 0 {
		return nil, status.Errorf(status.Unavailable, "the cluster has no partitions yet: it is waiting for nodes to join")
	}
	if err := s.owners.CheckFilingSpace(len(request.Filings)); err != nil {
		return &fileResponse{RetryReason: err.Error()}, nil
	}
	if err := s.Sequencer.EnsureUpgraded(ctx); err != nil {
		return nil, err
	}
	if err := s.Sequencer.PrepareSequences(ctx); err != nil {
		return nil, err
	}
	if err := s.Controller.CheckSoleRecovery(); err != nil {
		return nil, err
	}
	if err := s.owners.InvalidateOwners(ctx, request); err != nil {
		if incomplete, isIncomplete := errors.AsType[*links.IncompleteSearchError](err); isIncomplete {
			return &fileResponse{RetryReason: incomplete.Error()}, nil
		}
		return nil, err
	}
	outcome, err := s.Ledger.Commands.File.Propose(ctx, request)
	if err != nil {
		return nil, err
	}
	sequences := make([]logpos.Sequence, 0, len(outcome.Sequences))
	for _, sequence := range outcome.Sequences {
		if sequence != 0 {
			sequences = append(sequences, sequence)
		}
	}
	if len(sequences) > 0 {
		if err := ledgersync.WaitForFilingWitness(ctx, s.Components, s.transport, s.view.IsDown, slices.Max(sequences)); err != nil {
			return nil, err
		}
	}
	// The command went through the log, so the applied state includes every earlier completion.
	response := &fileResponse{FileResult: *outcome}
	err = s.Group.View(func(reader control.Reader) error {
		statuses, err := s.Completion.ReadStatuses(reader, sequences)
		if err == nil {
			response.Statuses = *statuses
		}
		return err
	})
	return response, err
}

func (s *Service) readCurrentRules(ctx context.Context) (*client.RuleSet, error) {
	if err := s.Sequencer.EnsureUpgraded(ctx); err != nil {
		return nil, err
	}
	return control.ReadLinearizably(ctx, s.Group, ledger.ReadRuleSet)
}

// handleAddRules proposes only what is new, since every node sends its configured rules at each boot.
func (s *Service) handleAddRules(ctx context.Context, _ cluster.NodeID, request *ledger.RulesRequest) (*client.RuleSet, error) {
	current, err := s.readCurrentRules(ctx)
	if err != nil {
		return nil, err
	}
	if _, changedKeys, err := current.Extend(request.Addition); err != nil || len(changedKeys) == 0 {
		return current, err
	}
	if err := s.Sequencer.PrepareSequences(ctx); err != nil {
		return nil, err
	}
	return s.Ledger.Commands.AddRules.Propose(ctx, request)
}

// DescribeLedger sets the fields of description that the ledger decides.
func (s *Service) DescribeLedger(description *client.Cluster) error {
	age, err := s.Links.MeasureLateLinkAge()
	state := s.Ledger.State()
	description.ErasureSequence, description.CompletedSequence = uint64(state.Head.Sequence), uint64(state.Completed.Sequence)
	description.LateLinkAgeSeconds, description.LateLinksOverdue = int64(age.Seconds()), age >= links.LateLinkDeadline
	return err
}

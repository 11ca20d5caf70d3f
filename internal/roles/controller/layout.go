package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/placement"
)

// exportCheckInterval spaces the scans of the export catalog while an export holds links back.
const exportCheckInterval = 5 * time.Second

var errLayoutNotCurrent = status.Errorf(status.Unavailable, "the controller leader has not compared its layout with those of the nodes yet")

// Layout returns the applied layout. It is never nil.
func (s *Service) Layout() *layout.Layout { return &s.state.Load().layout.Layout }

// GetLayoutVersion returns the version of the applied layout. It fails while a storage
// node has not offered its layout after a recovery.
func (s *Service) GetLayoutVersion() (layout.Version, error) {
	current := s.state.Load()
	return current.layout.Version, current.checkAwaitedNodes(cluster.RoleStorage)
}

// ReserveRound starts a round. The error is status.Unavailable or status.NotLeader if none can start now.
func (s *Service) ReserveRound(ctx context.Context, round catalog.Registration) (reserved *layout.Layout, reservation catalog.Reservation, err error) {
	const step = "layout.reserve_round"
	s.env.BeginStep(step)
	defer s.env.EndStep(step)
	reserved, err = s.updateLayout(ctx, func(input catalog.Input) (delta *catalog.Delta, err error) {
		delta, reservation, err = catalog.ReserveRound(input, round)
		return delta, err
	})
	return reserved, reservation, err
}

// AddSubstitutes commits the result of catalog.AddSubstitutes.
func (s *Service) AddSubstitutes(ctx context.Context, substitution catalog.Substitution) (*layout.Layout, error) {
	const step = "layout.add_substitutes"
	s.env.BeginStep(step)
	defer s.env.EndStep(step)
	return s.updateLayout(ctx, func(input catalog.Input) (*catalog.Delta, error) { return catalog.AddSubstitutes(input, substitution) })
}

// RegisterRound lets a reserved round write its runs. In the result, Attempt is its round and the last window is
// open. The error is status.Conflict if registration.After is outdated, and status.Unavailable
// or status.NotLeader if no round can start now.
func (s *Service) RegisterRound(ctx context.Context, registration catalog.Registration) (*layout.Layout, error) {
	const step = "layout.register_round"
	s.env.BeginStep(step)
	defer s.env.EndStep(step)
	return s.updateLayout(ctx, func(input catalog.Input) (*catalog.Delta, error) {
		return catalog.RegisterRound(input, registration, s.Completed())
	})
}

// CommitRound moves the frontier. The error is status.Conflict if the round must be repeated.
// After another error it may have committed: register the next one after Layout().Committed.
func (s *Service) CommitRound(ctx context.Context, commit *catalog.Commit) (*layout.Layout, error) {
	const step = "layout.commit_round"
	s.env.BeginStep(step)
	defer s.env.EndStep(step)
	return s.updateLayout(ctx, func(input catalog.Input) (*catalog.Delta, error) { return catalog.CommitRound(input, commit) })
}

// CloseWindow closes the open window, if there is one. A registered round then cannot commit.
func (s *Service) CloseWindow(ctx context.Context) (*layout.Layout, error) {
	return s.updateLayout(ctx, func(input catalog.Input) (*catalog.Delta, error) { return catalog.CloseWindow(input.Layout), nil })
}

// RecordRegrouped states that every row of every partition that arrived before uptime is in a
// committed round. Links expire by it, so call it after each round and while there is nothing to regroup.
func (s *Service) RecordRegrouped(uptime time.Duration) {
	if l := s.leadership.Load(); l != nil {
		l.regroupedThrough.Store(int64(uptime))
	}
}

// updateLayout commits the result of plan under the registry that it was computed from.
func (s *Service) updateLayout(ctx context.Context, plan func(catalog.Input) (*catalog.Delta, error)) (*layout.Layout, error) {
	l := s.leadership.Load()
	if l == nil {
		return nil, status.Errorf(status.NotLeader, "controller %s has not taken over", s.localID)
	}
	var next *catalog.Snapshot
	err := s.update(ctx, func(d *mapBuilder) (err error) {
		if !l.liveness.detectFailures(d.base) || d.Header.Adoption.IsOpen || d.Header.Adoption.MustSkipLayoutNumbers {
			return errLayoutNotCurrent
		}
		next = d.base.layout
		if d.Layout, err = plan(l.buildLayoutInput(d.base, l.buildInput(d.base))); d.Layout != nil {
			next, err = next.Apply(d.Layout)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &next.Layout, nil
}

// buildLayoutInput returns what package catalog needs to know about current.
func (l *leadership) buildLayoutInput(current *state, conditions placement.Input) catalog.Input {
	uptime := l.config.Clock.GetUptime()
	input := catalog.Input{
		Config: l.buildLayoutConfig(current, uptime), Layout: current.layout, Nodes: map[cluster.NodeID]*catalog.Node{}, BrokenLinks: conditions.BrokenLinks,
		Uptime: uptime, RegroupedThrough: time.Duration(l.regroupedThrough.Load()),
		UptimeOrigin: l.getUptimeOrigin(), PreviousUptimeOrigin: current.UptimeOrigin,
	}
	for id, record := range current.nodes {
		if !record.HasRole(cluster.RoleStorage) {
			continue
		}
		node := &catalog.Node{Node: &record.Node, NodeCondition: conditions.Nodes[id], Successor: record.Successor}
		if c := l.liveness.getContactCopy(id); node.Up && c.getReport(record) != nil {
			node.Report = c.shardReport
		}
		input.Nodes[id] = node
	}
	input.AvoidProvisionalNodes()
	return input
}

// mayHoldRowsThrough reports whether the replica of report may have rows at or below offset.
func mayHoldRowsThrough(report cluster.ReplicaReport, offset logpos.Offset) bool {
	return !report.Destroyed && report.DroppedThrough < offset
}

// FindSpillBelow returns a node whose spill may have rows at or below offsets[partition], and that partition. The node is 0 if there is none.
func (s *Service) FindSpillBelow(offsets map[cluster.PartitionID]logpos.Offset) (cluster.NodeID, cluster.PartitionID) {
	current := s.state.Load()
	var reports map[cluster.Epoch]cluster.ReplicaReport
	if l := s.leadership.Load(); l != nil {
		reports = l.buildInput(current).Replicas
	}
	for _, partition := range current.clusterMap.Partitions {
		for _, replica := range partition.Log {
			if mayHoldRowsThrough(reports[replica.Epoch], offsets[partition.ID]) {
				return replica.Node, partition.ID
			}
		}
	}
	return 0, 0
}

// advanceDroppedRound raises l.droppedRound once every replica has dropped the rows of a later round.
// Those copies have no owners, so only link rows lead an erasure to their linked records (I13).
func (l *leadership) advanceDroppedRound(clusterMap *cluster.Map, current *layout.Layout, reports map[cluster.Epoch]cluster.ReplicaReport) {
	l.awaitedLayout = cmp.Or(l.awaitedLayout, current)
	for _, partition := range clusterMap.Partitions {
		for _, replica := range slices.Concat(partition.Log, partition.Storage) {
			if mayHoldRowsThrough(reports[replica.Epoch], l.awaitedLayout.GetFrontier(partition.ID)) {
				return
			}
		}
	}
	l.droppedRound, l.awaitedLayout = l.awaitedLayout.Committed, current
}

// planLayout adds the next step of the layout to d.
func (l *leadership) planLayout(d *mapBuilder, conditions placement.Input, input catalog.Input) {
	if d.Header.Adoption.MustSkipLayoutNumbers {
		var err error
		if d.Layout, err = l.planSalvage(conditions, input); d.Layout == nil && err == nil {
			d.Layout, d.Header.Adoption.MustSkipLayoutNumbers = catalog.SkipNumbers(input.Layout, l.skipLostNumbers), false
		}
		l.recordSalvageDelay(err)
		return
	}
	getExportPin := func() catalog.LinkPin {
		// An export that starts after the scan has at least the pin of input.Layout.
		if time.Since(l.exportsCheckedAt) >= exportCheckInterval {
			l.exportPin, l.exportsCheckedAt = catalog.NewLinkPin(&input.Layout.Layout), time.Now()
			if l.config.ReadExportPin != nil {
				pin, err := l.config.ReadExportPin(l.group, d.base.clusterMap)
				if err != nil {
					l.env.Logger.Warn("cannot read the export catalog, so no links expire", "error", err)
					pin = catalog.LinkPin{}
				}
				l.exportPin = l.exportPin.Min(pin)
			}
		}
		return l.exportPin
	}
	input.GetLastUnpinnedWindow = func() layout.WindowID {
		return min(getExportPin().RowsExpiredThrough, findLastDroppedWindow(&input.Layout.Layout, l.droppedRound))
	}
	d.Layout = catalog.PlanStep(input, func() layout.Round { return min(getExportPin().CommittedRound, l.droppedRound) })
}

// findLastDroppedWindow returns the ID through which no window has link rows for a record in a spill or storage replica.
func findLastDroppedWindow(current *layout.Layout, droppedRound layout.Round) layout.WindowID {
	for _, window := range current.Windows {
		if window.Through > droppedRound && !window.HasExpiredLinks && !window.IsEmpty() {
			return window.ID - 1
		}
	}
	return current.LastWindow
}

func (l *leadership) readLayoutDelta(_ context.Context, _ cluster.NodeID, request *catalog.DeltaRequest) (*catalog.Delta, error) {
	if l.layoutBandwidth.isExhausted() {
		return nil, status.Errorf(status.Unavailable, "the control leader is sending its limit of %d bytes of layout a second", layoutBytesPerSecond)
	}
	delta := l.state.Load().layout.BuildDelta(request.After)
	for _, window := range delta.Windows {
		l.layoutBandwidth.charge(len(window))
	}
	return delta, nil
}

package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/placement"
)

const (
	planInterval = 500 * time.Millisecond
	// joinPause is the time without a new node after which the first placement is
	// made if Config.ExpectedNodeCount is 0.
	joinPause = 3 * time.Second
	// maxControlMemberCount bounds the control group. Further controllers stand by.
	maxControlMemberCount = 5
)

// leadership is the state of one term as the leader of the control group.
type leadership struct {
	*Service
	// ctx ends with the leadership.
	ctx        context.Context
	liveness   *liveness
	joins      chan *pendingJoin
	deltas     deltaCache
	linkLimits linkLimits
	// mapBandwidth covers map deltas and hints; statusBandwidth, the cluster status.
	mapBandwidth, statusBandwidth, layoutBandwidth bandwidth
	// planNow wakes the planner before planInterval has passed.
	planNow chan struct{}
	// regroupedThrough is the last argument of RecordRegrouped.
	regroupedThrough atomic.Int64
	// exportPin caches Config.ReadExportPin for the planner.
	exportPin        catalog.LinkPin
	exportsCheckedAt time.Time
	// No spill or storage replica has a row of droppedRound. The replicas are compared with awaitedLayout next.
	droppedRound  layout.Round
	awaitedLayout *layout.Layout
	salvage       salvageState
	lastOrigin    originChange
}

// runLeadership serves as the leader until ctx ends.
func (s *Service) runLeadership(ctx context.Context) {
	term := s.group.Raft().Status().Term
	for {
		err := s.initializeRegistry(ctx)
		if err == nil {
			break
		}
		if platform.Sleep(ctx, planInterval) != nil {
			return
		}
		s.env.Logger.Error("cannot initialize the registry", "error", err)
	}
	l := &leadership{Service: s, ctx: ctx, liveness: newLiveness(), joins: make(chan *pendingJoin), planNow: make(chan struct{}, 1)}
	l.mapBandwidth, l.statusBandwidth = newBandwidth(mapBytesPerSecond), newBandwidth(statusBytesPerSecond)
	l.layoutBandwidth = newBandwidth(layoutBytesPerSecond)
	s.leadership.Store(l)
	defer s.leadership.CompareAndSwap(l, nil)
	var workers sync.WaitGroup
	workers.Go(func() { l.announceRecovery(ctx) })
	workers.Go(func() { l.commitJoins(ctx) })
	workers.Go(func() { l.handOverForReach(ctx) })
	if s.config.MachineChecker != nil {
		workers.Go(func() { l.runMachineChecks(ctx) })
	}
	l.runPlanner(ctx, term)
	workers.Wait()
	l.salvage.worker.Wait()
}

// initializeHeader generates the ID and the key of a new cluster. Otherwise it
// wraps the key again, which completes a rotation of the secret.
func (s *Service) initializeHeader(d *mapBuilder) error {
	if d.Header.ClusterID == 0 {
		key := security.GenerateSecret().DeriveKey("cluster key")
		d.Header = newHeader(platform.RandomUint64()|1, s.config.Secret.WrapKey(key))
		return nil
	}
	key, err := s.config.Secret.UnwrapKey(d.Header.WrappedKey)
	if err != nil {
		return fmt.Errorf("unwrap the cluster key: %w", err)
	}
	d.Header.FormatVersion, d.Header.WrappedKey = formatVersion, s.config.Secret.WrapKey(key)
	return nil
}

func (l *leadership) requestPlan() {
	select {
	case l.planNow <- struct{}{}:
	default:
	}
}

func (l *leadership) runPlanner(ctx context.Context, term uint64) {
	ticker := time.NewTicker(planInterval)
	defer ticker.Stop()
	var requests sync.WaitGroup
	defer requests.Wait()
	nodeCount, lastJoin := 0, time.Now()
	var previousNodes map[cluster.NodeID]placement.NodeCondition
	for {
		select {
		case <-ticker.C:
		case <-l.planNow:
		case <-ctx.Done():
			return
		}
		// Failures are detected outside update, which may be waiting for a commit.
		current := l.state.Load()
		if len(current.nodes) != nodeCount {
			nodeCount, lastJoin = len(current.nodes), time.Now()
		}
		// The map changes no faster than it reaches the nodes.
		if !l.liveness.detectFailures(current) || l.mapBandwidth.isBusy() {
			continue
		}
		err := l.update(ctx, func(d *mapBuilder) error {
			d.followFiles(l.group.Raft().Status().Voters)
			l.advanceUptimeOrigin(d)
			l.recordIngest(d)
			input := l.buildInput(d.base)
			l.reconcileControlGroup(d, input, term)
			l.logDelays(input.Map, previousNodes, input.Nodes)
			previousNodes = input.Nodes
			l.handOverIfDelayed(input.Map, input.Nodes)
			if d.Header.Adoption.IsOpen {
				return nil
			}
			layoutInput := l.buildLayoutInput(d.base, input)
			l.permitWipes(d, layoutInput)
			l.confirmRegistrations(d, input.Nodes)
			l.advanceDroppedRound(input.Map, &layoutInput.Layout.Layout, input.Replicas)
			l.planLayout(d, input, layoutInput)
			if len(input.Map.Partitions) > 0 {
				d.setPlan(placement.PlanStep(input))
				return nil
			}
			if nodeCount < l.config.ExpectedNodeCount || (l.config.ExpectedNodeCount == 0 && time.Since(lastJoin) < joinPause) {
				return nil
			}
			plan, err := placement.AddPartitions(input, l.config.PartitionCount)
			if status.Is(err, status.Conflict) {
				return nil // Too few collectors or storage nodes have joined.
			}
			d.setPlan(plan)
			l.chooseInitialVersions(d)
			return err
		})
		if err != nil && ctx.Err() == nil {
			l.env.Logger.Warn("cannot commit the placement", "error", err)
		}
		if next := l.state.Load(); next != current {
			l.logReplicaChanges(current.clusterMap, next.clusterMap)
			// The handovers of a chain must be simultaneous, or its nodes lead two partitions meanwhile.
			for _, node := range l.liveness.listOutgoingLeaders(current.clusterMap, next.clusterMap) {
				requests.Go(func() { control.RequestHeartbeat(ctx, l.transport, node) })
			}
		}
	}
}

func (l *leadership) buildInput(current *state) placement.Input {
	input := l.liveness.buildInput(current, current.Settings.RepairDelay)
	input.Layout, input.StorageCopyCount, input.IsRegrouping = current.layout.Layout, current.getCopyCount(), current.Settings.RegroupInterval > 0
	return input
}

// logReplicaChanges logs each step in the life of a replica of an existing partition.
func (l *leadership) logReplicaChanges(previous, next *cluster.Map) {
	if len(next.Partitions) > len(previous.Partitions) {
		l.env.Logger.Info("placed partitions", "partition_count", len(next.Partitions))
	}
	for index, before := range previous.Partitions {
		after := next.Partitions[index]
		if after.Version == before.Version {
			continue
		}
		previousReplicas := slices.Concat(before.Log, before.Storage)
		for role, replicas := range map[cluster.Role][]cluster.Replica{cluster.RoleCollector: after.Log, cluster.RoleStorage: after.Storage} {
			for _, replica := range replicas {
				if !slices.Contains(previousReplicas, replica) {
					l.env.Logger.Info("replica changed", "partition", after.ID, "role", role, "node", next.FindNode(replica.Node).Name, "epoch", replica.Epoch, "state", replica.State)
				}
			}
		}
	}
}

// reconcileControlGroup takes one step towards the expected members of the control
// group, and keeps ControlMember set from before a node is added until it is removed.
func (l *leadership) reconcileControlGroup(d *mapBuilder, input placement.Input, term uint64) {
	members := l.listControlMembers()
	// An initial voter is a member before it has registered.
	keepUnregistered := time.Since(l.liveness.start) < d.base.Settings.RepairDelay
	expected := selectControlMembers(d.base, input, members, keepUnregistered)
	isMapCurrent := true
	for id, record := range d.base.nodes {
		if isMember := slices.Contains(members, uint64(id)) || slices.Contains(expected, uint64(id)); isMember != record.ControlMember {
			d.editNode(id).ControlMember, isMapCurrent = isMember, false
		}
	}
	if len(expected) > 0 && isMapCurrent {
		l.group.Raft().Reconcile(term, expected)
	}
}

// selectControlMembers returns the expected members of the control group: its members, except those that
// are unusable or draining, and further controllers that are up. A lost member stays only if it does not raise the quorum.
func selectControlMembers(current *state, input placement.Input, members []uint64, keepUnregistered bool) []uint64 {
	const rankMember, rankNew, rankLost = 0, 1, 2
	ranks := map[uint64]int{}
	var selected []uint64
	for _, member := range members {
		if current.nodes[cluster.NodeID(member)] == nil && keepUnregistered {
			selected = append(selected, member)
		}
	}
	for id, record := range current.nodes {
		condition, isMember := input.Nodes[id], slices.Contains(members, uint64(id))
		if !record.HasRole(cluster.RoleController) || condition.Unusable || condition.Draining || (!isMember && !condition.Up) {
			continue
		}
		selected = append(selected, uint64(id))
		switch {
		case condition.Lost:
			ranks[uint64(id)] = rankLost
		case isMember:
			ranks[uint64(id)] = rankMember
		default:
			ranks[uint64(id)] = rankNew
		}
	}
	slices.SortFunc(selected, func(first, second uint64) int { return cmp.Or(ranks[first]-ranks[second], cmp.Compare(first, second)) })
	liveCount := len(slices.DeleteFunc(slices.Clone(selected), func(id uint64) bool { return ranks[id] == rankLost }))
	return selected[:min(len(selected), liveCount|1, maxControlMemberCount)]
}

// permitWipes lets each draining or quarantined node wipe its directory once it has
// left the control group and every replica and shard on it has been released (I4, I5). Without a spare
// storage node or a second copy that never happens, so a quarantined node then keeps its segments.
// One that blocks a recovery also keeps its logs, which may have no leader to release them.
func (l *leadership) permitWipes(d *mapBuilder, layoutInput catalog.Input) {
	for id, record := range d.base.nodes {
		if (!record.IsDecommissionRequested && !record.Quarantined) || record.MayWipe || record.Decommissioned || d.findNode(id).ControlMember {
			continue
		}
		// A draining storage node may have the last copy of what it has released. It must run, and have had the time to report that.
		if node := layoutInput.Nodes[id]; !record.Quarantined && node != nil && (!node.Up || node.HasJustReturned || new(l.liveness.getContactCopy(id)).getReport(record) == nil) {
			continue
		}
		isNeeded := func(replica cluster.Replica) bool {
			return replica.Node == id && replica.State != cluster.ReplicaDestroying
		}
		// A released log resends what a recovery has lost before it is deleted. One in quarantine never runs.
		isRegistered := func(replica cluster.Replica) bool {
			return isNeeded(replica) || replica.Node == id && !record.Quarantined
		}
		needsLog := false
		needsStorage, holdsLastCopy := catalog.CheckNodeUse(layoutInput, id)
		for _, partition := range d.base.clusterMap.Partitions {
			needsLog = needsLog || slices.ContainsFunc(partition.Log, isRegistered)
			// A draining node that has not seen the release of its replica may have stopped already.
			isHeld := isNeeded
			if l.liveness.getContactCopy(id).storedMapVersion < partition.Version {
				isHeld = isRegistered
			}
			needsStorage = needsStorage || slices.ContainsFunc(partition.Storage, isHeld)
		}
		if record.BlocksRecovery || !needsLog && (!needsStorage || record.Quarantined && (holdsLastCopy || countUsableStorageNodes(d.base) < layoutInput.CopyCount)) {
			edited := d.editNode(id)
			edited.MayWipe, edited.KeepsStorage = true, needsStorage || needsLog
		}
	}
}

func countUsableStorageNodes(current *state) (count int) {
	for _, record := range current.nodes {
		if record.HasRole(cluster.RoleStorage) && !record.Quarantined && !record.IsDecommissionRequested && !record.Decommissioned && !record.Replaced {
			count++
		}
	}
	return count
}

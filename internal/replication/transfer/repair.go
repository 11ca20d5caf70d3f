package transfer

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	repairRetryInterval = 3 * time.Second
	describeTimeout     = 5 * time.Second
	// maxReportedDamageCount bounds a heartbeat. The other ranges follow once these are repaired.
	maxReportedDamageCount = 256
)

// Repairer repairs the store of one replica. It copies whole segments from another spill
// or storage replica, or else combines the readable rows of all copies. It gives rows up only
// if Partition.AcceptedDamage lists that loss. Set the exported fields before Run.
type Repairer struct {
	Logger    *slog.Logger
	Transport *transport.Transport
	View      cluster.View
	Kind      Kind
	Partition cluster.PartitionID
	Epoch     cluster.Epoch
	Store     *store.Store
	// Limiter and Layouts, if set, are those of each SourceReplica.
	Limiter *rate.Limiter
	Layouts layout.View
	// GetRecoveryCount returns the number of log recoveries that precede offset.
	GetRecoveryCount func(offset logpos.Offset) uint64
	// ConfirmStorage is the Confirm of each SourceReplica that is a storage replica.
	ConfirmStorage func(context.Context, SourceReplica) error
	// HasOtherHistory reports whether an undetected rollback has left source replica and Store with different entries at or before offset.
	HasOtherHistory func(ctx context.Context, sourceReplica SourceReplica, offset logpos.Offset) (bool, error)

	unrepaired atomic.Pointer[[]cluster.Damage]
}

// AddToReport adds the corruption of the store to report.
func (r *Repairer) AddToReport(report *cluster.ReplicaReport) {
	corrupt := r.Store.Status().Corrupt
	report.IsCorrupt = len(corrupt) > 0
	if unrepaired := r.unrepaired.Load(); unrepaired != nil {
		for _, damage := range *unrepaired {
			if slices.Contains(corrupt, store.Range{After: damage.After, Through: damage.Through}) {
				report.Damage = append(report.Damage, damage)
			}
		}
	}
}

// Run repairs the store whenever it has a corrupt range, until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	states := map[store.Range]*Salvager{}
	for ctx.Err() == nil {
		changed, corrupt := r.Store.Changed(), r.Store.Status().Corrupt
		maps.DeleteFunc(states, func(offsets store.Range, _ *Salvager) bool { return !slices.Contains(corrupt, offsets) })
		var unrepaired []cluster.Damage
		var retry <-chan time.Time
		for _, offsets := range corrupt {
			if states[offsets] == nil {
				states[offsets] = new(Salvager)
			}
			if r.repairRange(ctx, offsets, states[offsets]) {
				delete(states, offsets)
				continue
			}
			changed, retry = nil, time.After(repairRetryInterval)
			if damage, found := states[offsets].GetDamage(); found && len(unrepaired) < maxReportedDamageCount {
				unrepaired = append(unrepaired, damage)
			}
		}
		r.unrepaired.Store(&unrepaired)
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// IsSpill reports whether d is the spill of a running log replica.
func (d SourceReplica) IsSpill() bool { return d.Kind.name == Spill.name }

// peer is another replica of the partition.
type peer struct {
	SourceReplica
	epoch cluster.Epoch
}

// listPeers returns the other members of placement, first those of the same kind.
func (r *Repairer) listPeers(placement *cluster.Partition) (peers []peer) {
	add := func(kind Kind, replicas []cluster.Replica, confirm func(context.Context, SourceReplica) error) {
		for _, replica := range replicas {
			if replica.Epoch != r.Epoch && (replica.State == cluster.ReplicaActive || replica.State == cluster.ReplicaJoining) {
				peers = append(peers, peer{SourceReplica{Transport: r.Transport, Kind: kind, Node: replica.Node, Partition: r.Partition, Limiter: r.Limiter, Layouts: r.Layouts, Confirm: confirm}, replica.Epoch})
			}
		}
	}
	add(Storage, placement.Storage, r.ConfirmStorage)
	add(Spill, placement.Log, nil)
	if r.Kind.name == Spill.name {
		slices.Reverse(peers)
	}
	return peers
}

// describePeer returns what p can supply for offsets, or nil if it does not answer.
func (r *Repairer) describePeer(ctx context.Context, p peer, placement *cluster.Partition, offsets store.Range) *Description {
	// Before the last log recovery, spill and storage can hold different records at the same offsets.
	if p.Kind.name != r.Kind.name && r.GetRecoveryCount(offsets.After) != max(placement.LogRecoveryCount, r.GetRecoveryCount(offsets.Through)) {
		return new(Description)
	}
	if r.View.IsDown(p.Node) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	if hasOtherHistory, err := r.HasOtherHistory(ctx, p.SourceReplica, offsets.Through); err != nil {
		return nil
	} else if hasOtherHistory {
		return new(Description)
	}
	description, err := p.Describe(ctx)
	if err != nil {
		return nil
	}
	return description
}

// repairRange reports whether it has replaced all of the corrupt offsets, or a part of them.
func (r *Repairer) repairRange(ctx context.Context, offsets store.Range, state *Salvager) bool {
	placement := r.View.Map().FindPartition(r.Partition)
	if placement == nil {
		return false
	}
	var copyErr error
	peers := r.listPeers(placement)
	copies := make([]Copy, len(peers))
	var adoptStart func() error
	for index, p := range peers {
		description := r.describePeer(ctx, p, placement, offsets)
		copies[index] = Copy{Epoch: p.epoch, IsReachable: description != nil, IsUnspilled: description != nil && offsets.Overlaps(description.Unspilled)}
		// The start of a storage replica rises only by a round, a recovery or the retention.
		if description != nil && r.Kind.name == Storage.name && p.Kind.name == Storage.name && description.Start > offsets.After && offsets.After == r.Store.Status().Start {
			adoptStart = func() error { return p.adoptStart(r.Store, description, min(description.Start, offsets.Through)) }
		}
		if description == nil || !offsets.Overlaps(store.Range{After: description.Start, Through: description.Through}) {
			continue
		}
		copies[index].OpenReadable = p.openReadable
		for _, intact := range description.listIntact(offsets) {
			copyErr = errors.Join(copyErr, r.Store.Repair(ctx, intact, p.Open))
		}
		if !slices.Contains(r.Store.Status().Corrupt, offsets) {
			return true
		}
	}
	// A source replica that has failed to send an intact segment succeeds later, or finds it corrupt.
	err := copyErr
	if err == nil && adoptStart != nil {
		err = adoptStart()
	} else if err == nil {
		err = state.Salvage(ctx, r.Logger, r.Store.Chain, offsets, copies, placement.AcceptedDamage)
	}
	if err != nil && !errors.Is(err, ErrSalvagePaused) && ctx.Err() == nil {
		r.Logger.Error("segment repair failed", "after", offsets.After, "through", offsets.Through, "error", err)
	}
	return err == nil
}

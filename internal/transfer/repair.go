package transfer

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/store"
	"github.com/torvik/tombline/internal/transport"
	"github.com/torvik/tombline/internal/watermark"
)

const (
	repairRetryInterval = 3 * time.Second
	describeTimeout     = 5 * time.Second
	// A salvage reads every copy, so the next one of its range waits salvagePauseFactor times as long as it took.
	salvagePauseFactor = 10
	// maxDamageHistory bounds the outcomes of one range for which consent is still honored.
	maxDamageHistory = 16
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
	// Limiter, if set, is that of each Donor.
	Limiter *rate.Limiter
	// GetRecoveryCount returns the number of log recoveries that precede offset.
	GetRecoveryCount func(offset uint64) uint64

	unrepaired atomic.Pointer[[]cluster.Damage]
}

// salvageState is what the salvages of one corrupt range have found.
type salvageState struct {
	// history holds their distinct outcomes, the newest last.
	history []cluster.Damage
	// The next salvage waits until nextTime, unless accepted differs from Partition.AcceptedDamage.
	nextTime time.Time
	accepted []uint64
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
	states := map[store.Range]*salvageState{}
	for ctx.Err() == nil {
		changed, corrupt := r.Store.Changed(), r.Store.Status().Corrupt
		maps.DeleteFunc(states, func(offsets store.Range, _ *salvageState) bool { return !slices.Contains(corrupt, offsets) })
		var unrepaired []cluster.Damage
		var retry <-chan time.Time
		for _, offsets := range corrupt {
			if states[offsets] == nil {
				states[offsets] = new(salvageState)
			}
			if r.repairRange(ctx, offsets, states[offsets]) {
				delete(states, offsets)
				continue
			}
			changed, retry = nil, time.After(repairRetryInterval)
			if history := states[offsets].history; len(history) > 0 && len(unrepaired) < maxReportedDamageCount {
				unrepaired = append(unrepaired, history[len(history)-1])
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

// peer is another replica of the partition.
type peer struct {
	Donor
	epoch cluster.Epoch
}

// listPeers returns the other members of placement, first those of the same kind.
func (r *Repairer) listPeers(placement *cluster.Partition) (peers []peer) {
	add := func(kind Kind, replicas []cluster.Replica) {
		for _, replica := range replicas {
			if replica.Epoch != r.Epoch && (replica.State == cluster.ReplicaActive || replica.State == cluster.ReplicaJoining) {
				peers = append(peers, peer{Donor{Transport: r.Transport, Kind: kind, Node: replica.Node, Partition: r.Partition, Limiter: r.Limiter}, replica.Epoch})
			}
		}
	}
	add(Storage, placement.Storage)
	add(Spill, placement.Log)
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
	description, err := p.Describe(ctx)
	if err != nil {
		return nil
	}
	return description
}

// repairRange reports whether it has replaced all of the corrupt offsets, or a part of them.
func (r *Repairer) repairRange(ctx context.Context, offsets store.Range, state *salvageState) bool {
	placement := r.View.Map().FindPartition(r.Partition)
	if placement == nil {
		return false
	}
	var holders []peer
	var consulted []cluster.Epoch
	var copyErr error
	peers := r.listPeers(placement)
	for _, p := range peers {
		description := r.describePeer(ctx, p, placement, offsets)
		if description == nil {
			continue
		}
		if !offsets.Overlaps(store.Range{After: description.Start, Through: description.Through}) {
			consulted = append(consulted, p.epoch)
			continue
		}
		holders = append(holders, p)
		for _, intact := range description.listIntact(offsets) {
			copyErr = errors.Join(copyErr, r.Store.Repair(ctx, intact, p.Open))
		}
		if !slices.Contains(r.Store.Status().Corrupt, offsets) {
			return true
		}
	}
	// A donor that has failed to send an intact segment succeeds later, or finds it corrupt.
	err := copyErr
	if err == nil {
		if time.Now().Before(state.nextTime) && slices.Equal(state.accepted, placement.AcceptedDamage) {
			return false
		}
		start := time.Now()
		state.accepted = placement.AcceptedDamage
		err = r.salvage(ctx, offsets, holders, consulted, func(damage cluster.Damage) bool { return state.recordDamage(damage, peers) })
		state.nextTime = time.Now().Add(salvagePauseFactor * time.Since(start))
	}
	if err != nil && ctx.Err() == nil {
		r.Logger.Error("segment repair failed", "after", offsets.After, "through", offsets.Through, "error", err)
	}
	return err == nil
}

// salvage combines the copies of offsets on holders. consulted lists the peers that hold none.
func (r *Repairer) salvage(ctx context.Context, offsets store.Range, holders []peer, consulted []cluster.Epoch, isAccepted func(cluster.Damage) bool) error {
	sources := make([]store.OpenStream, len(holders))
	for index, p := range holders {
		sources[index] = func(ctx context.Context, offsets store.Range, minimum watermark.Stamp) (io.ReadCloser, error) {
			return p.openStream(ctx, fetchRequest{Partition: r.Partition, Range: offsets, Minimum: minimum, IsSalvage: true})
		}
	}
	return r.Store.Salvage(ctx, offsets, sources, func(result store.SalvageResult) bool {
		damage := cluster.Damage{After: offsets.After, Through: offsets.Through, LostRowCount: result.LostRowCount, Consulted: consulted}
		for index, err := range result.SourceErrors {
			if err == nil {
				damage.Consulted = append(damage.Consulted, holders[index].epoch)
			}
		}
		slices.Sort(damage.Consulted)
		if !isAccepted(damage) {
			return false
		}
		r.Logger.Warn("destroying the unreadable rows of a segment, as a recovery has accepted", "after", offsets.After, "through", offsets.Through)
		return true
	})
}

// recordDamage adds damage to the history, and reports whether an operator has accepted an
// outcome that is at least as bad: no fewer rows lost, and no other of peers consulted.
func (s *salvageState) recordDamage(damage cluster.Damage, peers []peer) (isAccepted bool) {
	last := len(s.history) - 1
	if last < 0 || s.history[last].LostRowCount != damage.LostRowCount || !slices.Equal(s.history[last].Consulted, damage.Consulted) {
		damage.ID = platform.RandomUint64()
		s.history = append(s.history[max(len(s.history)+1-maxDamageHistory, 0):], damage)
	}
	return slices.ContainsFunc(s.history, func(reported cluster.Damage) bool {
		return slices.Contains(s.accepted, reported.ID) && damage.LostRowCount <= reported.LostRowCount &&
			!slices.ContainsFunc(peers, func(p peer) bool {
				return slices.Contains(reported.Consulted, p.epoch) && !slices.Contains(damage.Consulted, p.epoch)
			})
	})
}

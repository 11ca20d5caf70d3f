package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/stores/store"
)

// repairShard copies the damaged and missing rounds of held from the other copies. A holder
// salvages those that no copy has intact.
func (h *Host) repairShard(ctx context.Context, held *localShard, assigned assignment) error {
	if assigned.role == roleJoining && h.config.IsDiskLow() {
		return errDiskLow
	}
	peers := h.listPeers(held.id, assigned.placement)
	descriptions := make([]*description, len(peers))
	var describeErr, copyErr error
	for index, node := range peers {
		other, err := h.describeCopy(ctx, node, held.id)
		if err != nil {
			describeErr = errors.Join(describeErr, err)
			continue
		}
		descriptions[index] = other
		copyErr = errors.Join(copyErr, h.copyCorruptRounds(ctx, held, node, other.Segments))
		if len(held.chain.Status().Corrupt) == 0 {
			held.salvagers = nil
			return nil
		}
	}
	// A source replica that has failed to send an intact segment succeeds later, or finds it corrupt.
	if copyErr != nil || assigned.role == roleJoining {
		return cmp.Or(copyErr, describeErr, errNotReady)
	}
	return h.salvageShard(ctx, held, peers, descriptions)
}

// listPeers returns the other nodes of placement: the holders, starting at one that varies with id, then the joining nodes.
func (h *Host) listPeers(id layout.ShardID, placement *layout.Shard) []cluster.NodeID {
	first := (int(id.Window) + int(id.Index)) % max(len(placement.Holders), 1)
	nodes := slices.Concat(placement.Holders[first:], placement.Holders[:first], placement.Joining)
	return slices.DeleteFunc(nodes, func(node cluster.NodeID) bool { return node == h.config.View.LocalID() })
}

// copyCorruptRounds replaces the corrupt ranges of held that the offered segments of node cover.
func (h *Host) copyCorruptRounds(ctx context.Context, held *localShard, node cluster.NodeID, offered []store.SegmentInfo) error {
	open := h.newOpener(node, fetchRequest{Shard: held.id}, h.config.RebuildLimiter)
	local, _ := held.chain.ListSegments()
	current := held.chain.Status()
	for _, group := range groupAligned(offered, local) {
		rounds := getRounds(group)
		if rounds.Through > current.Through || !slices.ContainsFunc(current.Corrupt, rounds.Overlaps) {
			continue
		}
		parts := make([]store.Range, len(group))
		for index, member := range group {
			parts[index] = member.Offsets
		}
		if err := held.chain.CopySegments(ctx, parts, open); err != nil {
			return fmt.Errorf("copy rounds (%d, %d] from node %s: %w", rounds.After, rounds.Through, node, err)
		}
	}
	return nil
}

// groupAligned returns the shortest sequences of intact and adjacent offered segments that can
// replace whole local ones. The copies of a shard may have merged different rounds.
func groupAligned(offered, local []store.SegmentInfo) (groups [][]store.SegmentInfo) {
	isBoundary := func(round uint64) bool {
		return !slices.ContainsFunc(local, func(own store.SegmentInfo) bool {
			return own.Offsets.After < logpos.Offset(round) && round < uint64(own.Offsets.Through)
		})
	}
	var group []store.SegmentInfo
	for _, candidate := range offered {
		if candidate.IsCorrupt || len(group) > 0 && getRounds(group).Through != candidate.Offsets.After {
			group = nil
		}
		if candidate.IsCorrupt || len(group) == 0 && !isBoundary(uint64(candidate.Offsets.After)) {
			continue
		}
		group = append(group, candidate)
		if isBoundary(uint64(candidate.Offsets.Through)) {
			groups, group = append(groups, group), nil
		}
	}
	return groups
}

// salvageShard salvages each corrupt range of held. descriptions is nil for the peers that are unreachable.
func (h *Host) salvageShard(ctx context.Context, held *localShard, peers []cluster.NodeID, descriptions []*description) (err error) {
	previous := held.salvagers
	held.salvagers = map[store.Range]*transfer.Salvager{}
	for _, rounds := range held.chain.Status().Corrupt {
		copies := make([]transfer.Copy, len(peers))
		for index, other := range descriptions {
			copies[index] = transfer.Copy{Epoch: h.findNodeEpoch(peers[index]), IsReachable: other != nil}
			if other != nil && slices.ContainsFunc(other.Segments, func(offered store.SegmentInfo) bool { return offered.Offsets.Overlaps(rounds) }) {
				copies[index].OpenReadable = h.newOpener(peers[index], fetchRequest{Shard: held.id, IsSalvage: true}, h.config.RebuildLimiter)
			}
		}
		salvager := cmp.Or(previous[rounds], new(transfer.Salvager))
		held.salvagers[rounds] = salvager
		err = errors.Join(err, salvager.Salvage(ctx, h.logger.With("shard", held.id), held.chain.Chain, rounds, copies, h.config.Layouts.Layout().AcceptedDamage))
	}
	return err
}

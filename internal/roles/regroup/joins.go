package regroup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

// finishedJoin is the join of one link shard that counts.
type finishedJoin struct {
	joinResult
	// nodes have its output, the joiner first.
	nodes []cluster.NodeID
}

// locateJoin returns the nodes that still have the output of the join of linkShard.
func (r *round) locateJoin(linkShard int) (location joinLocation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if nodes := r.joins[linkShard].nodes; len(nodes) > 0 {
		location = joinLocation{nodes[0], slices.DeleteFunc(slices.Clone(nodes), func(node cluster.NodeID) bool { return r.lostNodes[node] != nil })}
	}
	return location
}

// listMissingJoins returns the link shards of which no node has a join.
func (r *round) listMissingJoins() (linkShards []int) {
	for linkShard := range r.joins {
		if len(r.locateJoin(linkShard).Nodes) == 0 {
			linkShards = append(linkShards, linkShard)
		}
	}
	return linkShards
}

// listJoinCandidates returns two or more nodes for each link shard if it can, the planned one first. It prefers those with its history.
func (r *round) listJoinCandidates(reserved *layout.Layout) [][]cluster.NodeID {
	candidates := make([][]cluster.NodeID, r.registration.ShardCounts[layout.LinkShard])
	spareNodes := r.selectWorkers(r.describedNodes)
	if slices.ContainsFunc(spareNodes, r.isReliable) {
		spareNodes = slices.DeleteFunc(spareNodes, func(node cluster.NodeID) bool { return !r.isReliable(node) })
	}
	for index := range candidates {
		if last := len(reserved.Windows) - 1; last >= 0 && len(reserved.Windows[last].Shards[layout.LinkShard]) == len(candidates) {
			candidates[index] = slices.DeleteFunc(slices.Clone(reserved.Windows[last].Shards[layout.LinkShard][index].Holders), func(node cluster.NodeID) bool { return !r.isReliable(node) })
		}
		for step := 0; len(candidates[index]) < 2 && step < len(spareNodes); step++ {
			if node := spareNodes[(index+step)%len(spareNodes)]; !slices.Contains(candidates[index], node) {
				candidates[index] = append(candidates[index], node)
			}
		}
	}
	return candidates
}

// joinTraces sets r.joins. No source has read a join yet, so one that is lost can be repeated with other inputs.
func (s *scanSet) joinTraces(ctx context.Context, reserved *layout.Layout, previous *round) (err error) {
	s.joins = make([]finishedJoin, s.registration.ShardCounts[layout.LinkShard])
	if previous != nil && len(previous.joins) != len(s.joins) {
		<-previous.isFinished
		previous = nil
	}
	var lastError error
	for count := 0; ; count++ {
		missing, candidates := s.listMissingJoins(), s.listJoinCandidates(reserved)
		if len(missing) == 0 {
			return nil
		} else if count == maxPassCount || len(candidates[0]) == 0 {
			return cmp.Or(lastError, errNoWorker)
		}
		errs, err := s.runJoinPass(ctx, missing, candidates, previous)
		if err != nil {
			return err
		}
		lastError = cmp.Or(cmp.Or(errs...), lastError)
	}
}

// runJoinPass is runTasks for the joins of linkShards. In a protected round, it has their outputs copied to a second node.
func (s *scanSet) runJoinPass(ctx context.Context, linkShards []int, allCandidates [][]cluster.NodeID, previous *round) (errs []error, err error) {
	candidates := make([][]cluster.NodeID, len(linkShards))
	for index, linkShard := range linkShards {
		candidates[index] = allCandidates[linkShard]
	}
	layout.BalanceFirstNodes(candidates, s.input.excesses)
	var copies sync.WaitGroup
	defer copies.Wait()
	passCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	errs, err = runTasks(passCtx, s.round, candidates, func(int, cluster.NodeID) bool { return true }, func(taskCtx context.Context, index int, node cluster.NodeID) (*joinResult, error) {
		request := &joinRequest{taskRequest: s.newTaskRequest(), LinkShard: uint32(linkShards[index])}
		if previous != nil {
			request.Previous = previous.locateJoin(linkShards[index])
		}
		for {
			var err error
			// The link scans serve every join, so they outlast this one.
			if request.joinInputs, err = s.updateInputs(passCtx); err != nil {
				cancel(err)
				return nil, err
			}
			result, err := runOnNode(taskCtx, s.round, node, joinMethod, request)
			if err == nil {
				return result, nil
			} else if suspect := asFailure(node, err).Suspect; suspect == node || !s.isLost(suspect) || !s.isRead(request.joinInputs, suspect) {
				return nil, err
			}
			s.driver.countEvent("join_repeated")
		}
	}, func(finished finishedTask[joinResult]) {
		linkShard := linkShards[finished.index]
		s.mutex.Lock()
		s.joins[linkShard] = finishedJoin{*finished.result, []cluster.NodeID{finished.node}}
		s.mutex.Unlock()
		if s.isProtected {
			copies.Go(func() { s.copyJoin(passCtx, linkShard, allCandidates[linkShard]) })
		}
	}, nil)
	if err == nil {
		copies.Wait()
	}
	return errs, err
}

// copyJoin has the output of the join of linkShard copied to a second node, one of preferred if it can. A late
// copy is repeated on another node with twice the time, which in the end suffices to find a silent joiner.
func (r *round) copyJoin(ctx context.Context, linkShard int, preferred []cluster.NodeID) {
	nodes := slices.Concat(preferred, r.describedNodes[linkShard%len(r.describedNodes):], r.describedNodes)
	for count := 0; count < maxPassCount && ctx.Err() == nil; count++ {
		location := r.locateJoin(linkShard)
		rank := slices.IndexFunc(nodes, func(node cluster.NodeID) bool {
			return r.getConcurrency(node) > 0 && !slices.Contains(location.Nodes, node)
		})
		if rank < 0 || len(location.Nodes) != 1 {
			return
		}
		node := nodes[rank]
		nodes = append(slices.DeleteFunc(nodes, func(other cluster.NodeID) bool { return other == node }), node)
		// The callee would see a deadline first, and report it as its own failure.
		callCtx, cancel := context.WithCancel(ctx)
		timer := time.AfterFunc(r.minLateDuration<<count, cancel)
		result, err := runOnNode(callCtx, r, node, collectMethod, &collectRequest{taskRequest: r.newTaskRequest(), Joins: map[uint32]joinLocation{uint32(linkShard): location}})
		switch {
		case err != nil:
			_ = r.recordFailure(callCtx, node, err)
		case len(result.JoinFailures) > 0:
			r.observeReport(ctx, node, result.JoinFailures[0])
		default:
			r.mutex.Lock()
			r.joins[linkShard].nodes = append(r.joins[linkShard].nodes, node)
			r.mutex.Unlock()
		}
		timer.Stop()
		cancel()
	}
}

// restoreJoinCopies repeats copyJoin after each failure, until ctx ends or the round has finished.
func (r *round) restoreJoinCopies(ctx context.Context, reserved *layout.Layout) {
	for {
		changed, candidates := r.changed.Changed(), r.listJoinCandidates(reserved)
		var copies sync.WaitGroup
		for linkShard := range candidates {
			if len(r.locateJoin(linkShard).Nodes) == 1 {
				copies.Go(func() { r.copyJoin(ctx, linkShard, candidates[linkShard]) })
			}
		}
		copies.Wait()
		select {
		case <-changed:
		case <-r.isFinished:
			return
		case <-ctx.Done():
			return
		}
	}
}

// checkJoins fails if the output of a join is lost.
func (r *round) checkJoins() error {
	if missing := r.listMissingJoins(); len(missing) > 0 {
		return &failure{Suspect: r.locateJoin(missing[0]).Joiner, Message: fmt.Sprintf("no other node has its join of link shard %d", missing[0])}
	}
	return nil
}

package multiraft

import (
	"fmt"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/wal"
)

// diskTask is a write, or, with nothing to write, a barrier behind earlier ones.
type diskTask struct {
	state wal.State
	// writesState is false if state differs from the last one written at most in Commit.
	writesState bool
	// installed, if set, replaces the log before entries are appended.
	installed *raftpb.Snapshot
	entries   []*raftpb.Entry
	// replacesEntries is set if installed or entries may remove stored entries.
	replacesEntries bool
	// compacted, if set, replaces the log's prefix. suffix is the rest of the log.
	compacted *raftpb.Snapshot
	suffix    []*raftpb.Entry
	// When the task is durable, the loop calls finish, if set, then delivers responses.
	finish    func(*replica)
	responses []*raftpb.Message
}

func (g *Group) runDisk(log *wal.Log) {
	defer log.Close()
	// removal deletes the files of a compaction, so that appends need not wait for that.
	var removal sync.WaitGroup
	defer removal.Wait()
	for {
		tasks := g.diskTasks.takeAll(g.ctx)
		if tasks == nil {
			return
		}
		for len(tasks) > 0 {
			merged, count := mergeDiskTasks(tasks)
			tasks = tasks[count:]
			if merged.finish != nil {
				if removal.Wait(); g.ctx.Err() != nil {
					return
				}
			}
			switch removeFiles, err := g.writeTask(log, merged); {
			case err != nil:
				g.fail(err)
				return
			case removeFiles == nil:
				g.postCommand(func(r *replica) { r.finishDiskTask(merged, count) })
			default:
				removal.Go(func() { g.finishCompaction(merged, removeFiles) })
			}
		}
	}
}

func (g *Group) finishCompaction(task diskTask, removeFiles wal.Removal) {
	if err := removeFiles(g.ctx); err != nil {
		g.fail(err)
		return
	}
	g.postCommand(func(r *replica) { r.finishDiskTask(task, 1) })
}

// mergeDiskTasks merges the leading appends of tasks, so that they share one
// write and one fsync, and returns how many tasks the result stands for.
func mergeDiskTasks(tasks []diskTask) (diskTask, int) {
	if tasks[0].finish != nil || len(tasks) == 1 {
		return tasks[0], 1
	}
	var merged diskTask
	for count, task := range tasks {
		isContiguous := len(merged.entries) == 0 || len(task.entries) == 0 ||
			task.entries[0].GetIndex() == merged.entries[len(merged.entries)-1].GetIndex()+1
		if task.finish != nil || !isContiguous {
			return merged, count
		}
		merged.state, merged.writesState = task.state, merged.writesState || task.writesState
		merged.replacesEntries = merged.replacesEntries || task.replacesEntries
		merged.entries = append(merged.entries, task.entries...)
		merged.responses = append(merged.responses, task.responses...)
	}
	return merged, len(tasks)
}

func (g *Group) writeTask(log *wal.Log, task diskTask) (wal.Removal, error) {
	if task.replacesEntries {
		if err := g.storeUncommitted(); err != nil {
			return nil, err
		}
	}
	if task.installed != nil {
		return nil, log.Reset(g.ctx, task.state, task.installed, task.entries)
	}
	if task.writesState {
		defer g.recordWrite(task.entries, g.host.env.Phases.StartSpan())
		if err := log.Append(g.ctx, task.state, task.entries); err != nil {
			return nil, err
		}
	}
	if task.compacted != nil {
		return log.Compact(g.ctx, task.compacted, task.suffix)
	}
	return nil, nil
}

func (r *replica) finishDiskTask(task diskTask, count int) {
	r.diskTaskCount -= count
	r.diskStallTicks = 0
	if task.finish != nil {
		task.finish(r)
	}
	// Of the acknowledgements that one fsync releases, the last implies the others.
	var held *raftpb.Message
	for _, m := range task.responses {
		if m.GetTo() == r.config.ReplicaID {
			r.step(m)
			continue
		}
		if held != nil && !impliesAcknowledgement(m, held) {
			r.send(held)
		}
		held = m
	}
	if held != nil {
		r.send(held)
	}
}

func impliesAcknowledgement(later, earlier *raftpb.Message) bool {
	return later.GetType() == raftpb.MsgAppResp && earlier.GetType() == raftpb.MsgAppResp && !later.GetReject() && !earlier.GetReject() &&
		later.GetTo() == earlier.GetTo() && later.GetTerm() == earlier.GetTerm() && later.GetIndex() >= earlier.GetIndex()
}

// applyTask is one call of the StateMachine, or Apply followed by SetLeadership.
type applyTask struct {
	snapshot  *raftpb.Snapshot
	entries   []Entry
	responses []*raftpb.Message
	// isUrgent wakes the loop for responses. Otherwise they wait for its next
	// input, which saves a wake-up for each batch.
	isUrgent bool
	// leaderTerm, if not 0, is the term whose leadership begins after entries.
	leaderTerm     uint64
	endsLeadership bool
}

func (g *Group) runApply() {
	machine := g.config.StateMachine
	var leaderTerm uint64
	endLeadership := func() {
		if leaderTerm != 0 {
			machine.SetLeadership(leaderTerm, false)
		}
		leaderTerm = 0
	}
	defer endLeadership()
	defer g.applied.Notify()
	for {
		tasks := g.applyTasks.takeAll(g.ctx)
		if tasks == nil {
			return
		}
		for _, task := range tasks {
			switch {
			case g.ctx.Err() != nil:
				return
			case task.endsLeadership:
				endLeadership()
			case task.snapshot != nil:
				index := task.snapshot.GetMetadata().GetIndex()
				if err := machine.Restore(logpos.Index(index), task.snapshot.GetData()); err != nil {
					g.fail(fmt.Errorf("restore snapshot %d: %w", index, err))
					return
				}
				g.finishApplyTask(task, logpos.Index(index))
			default:
				machine.Apply(task.entries)
				g.finishApplyTask(task, task.entries[len(task.entries)-1].Index)
				if task.leaderTerm != 0 {
					leaderTerm = task.leaderTerm
					machine.SetLeadership(leaderTerm, true)
				}
			}
		}
	}
}

func (g *Group) finishApplyTask(task applyTask, index logpos.Index) {
	g.mutex.Lock()
	g.status.Applied = index
	g.inbox.responses = append(g.inbox.responses, task.responses...)
	g.mutex.Unlock()
	g.applied.Notify()
	if task.isUrgent {
		signal(g.wake)
	}
}

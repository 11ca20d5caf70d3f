package multiraft

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/wal"
)

// configuration is the membership from the entry index on.
type configuration struct {
	index uint64
	state *raftpb.ConfState
}

func newSnapshot(index, term uint64, members *raftpb.ConfState, data []byte) *raftpb.Snapshot {
	return &raftpb.Snapshot{Data: data, Metadata: &raftpb.SnapshotMetadata{Index: new(index), Term: new(term), ConfState: members}}
}

func newConfChange(changeType raftpb.ConfChangeType, replicaID uint64) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(replicaID)}
}

func decodeConfChange(entry *raftpb.Entry) (*raftpb.ConfChange, error) {
	change := &raftpb.ConfChange{}
	if entry.GetType() != raftpb.EntryConfChange {
		return nil, fmt.Errorf("entry %d has the unsupported type %d", entry.GetIndex(), entry.GetType())
	}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		return nil, fmt.Errorf("decode configuration entry %d: %w", entry.GetIndex(), err)
	}
	return change, nil
}

func (r *replica) getConfiguration() *raftpb.ConfState {
	return r.configurations[len(r.configurations)-1].state
}

// getEntries returns the stored entries in (after, through].
func (r *replica) getEntries(after, through uint64) ([]*raftpb.Entry, error) {
	if after >= through {
		return nil, nil
	}
	return r.storage.Entries(after+1, through+1, math.MaxUint64)
}

// ReadLog returns the log with its uncommitted entries. The caller must not modify them.
func (g *Group) ReadLog() (wal.Content, error) {
	var content wal.Content
	if err := g.callLoop(func(r *replica, result chan<- error) {
		entries, err := r.getEntries(r.snapshotIndex, r.lastIndex)
		snapshot, _ := r.storage.Snapshot() // A MemoryStorage returns no error.
		content = wal.Content{State: r.state, Snapshot: snapshot, Entries: slices.Clone(entries)}
		result <- err
	}); err != nil {
		return wal.Content{}, err
	}
	return content, nil
}

// resetLog replaces the log in memory with snapshot.
func (r *replica) resetLog(snapshot *raftpb.Snapshot) error {
	metadata := raftpb.EnsureSnapshot(snapshot).GetMetadata()
	index := metadata.GetIndex()
	r.snapshotIndex, r.dispatchedIndex, r.lastIndex, r.lastTerm = index, index, index, metadata.GetTerm()
	r.logBytes, r.backlogBytes = 0, 0
	r.configurations = []configuration{{index, metadata.GetConfState()}}
	return r.storage.ApplySnapshot(snapshot)
}

// appendEntries adds entries to the log in memory, replacing those that conflict.
func (r *replica) appendEntries(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	replaced, err := r.getEntries(entries[0].GetIndex()-1, r.lastIndex)
	if err != nil {
		return err
	}
	growth := sumDataBytes(entries) - sumDataBytes(replaced)
	r.logBytes += growth
	r.backlogBytes += growth
	last := entries[len(entries)-1]
	r.lastIndex, r.lastTerm = last.GetIndex(), last.GetTerm()
	return r.storage.Append(entries)
}

func (r *replica) queueDiskTask(task diskTask) {
	task.state = r.state
	task.writesState = task.writesState || len(task.entries) > 0 || task.installed != nil ||
		r.state.Term != r.queuedState.Term || r.state.Vote != r.queuedState.Vote || r.state.RecoveryCount != r.queuedState.RecoveryCount
	if task.writesState {
		r.queuedState = r.state
	} else if task.finish == nil && r.diskTaskCount == 0 {
		// Nothing to write and nothing to wait for. A new commit index alone is
		// written with the next entries or at the next tick.
		for _, response := range task.responses {
			r.deliver(response)
		}
		return
	} else if task.finish == nil && len(task.responses) == 0 {
		return
	}
	r.diskTaskCount++
	r.diskTasks.push(task)
}

func (r *replica) dispatchAppend(m *raftpb.Message) error {
	task := diskTask{entries: m.Entries, responses: m.Responses}
	task.replacesEntries = !raft.IsEmptySnap(m.Snapshot) || len(m.Entries) > 0 && m.Entries[0].GetIndex() <= r.lastIndex
	if !raft.IsEmptySnap(m.Snapshot) {
		if err := r.resetLog(m.Snapshot); err != nil {
			return err
		}
		index := r.snapshotIndex
		task.installed = m.Snapshot
		task.finish = func(r *replica) {
			r.host.metrics.snapshots.Inc()
			r.compactedIndex = index
			r.publishStatus()
			r.applyTasks.push(applyTask{snapshot: m.Snapshot})
		}
	}
	if err := r.appendEntries(m.Entries); err != nil {
		return err
	}
	r.queueDiskTask(task)
	return nil
}

// dispatchApply applies the configuration changes among committed entries and
// gives all of them to the apply goroutine.
func (r *replica) dispatchApply(m *raftpb.Message) error {
	dataBytes := sumDataBytes(m.Entries)
	task := applyTask{entries: make([]Entry, len(m.Entries)), responses: m.Responses, isUrgent: dataBytes >= maxMessageBytes}
	for position, entry := range m.Entries {
		task.entries[position] = Entry{Index: logpos.Index(entry.GetIndex()), Term: entry.GetTerm()}
		if entry.GetType() == raftpb.EntryNormal {
			if len(entry.Data) > 0 {
				task.entries[position].Data = entry.Data
			}
			continue
		}
		change, err := decodeConfChange(entry)
		if err != nil {
			return err
		}
		r.configurations = append(r.configurations, configuration{entry.GetIndex(), r.node.ApplyConfChange(change)})
		task.isUrgent = true
	}
	last := task.entries[len(task.entries)-1]
	r.dispatchedIndex = uint64(last.Index)
	r.backlogBytes -= dataBytes
	if l := r.leadership; l != nil && l.firstIndex == 0 && last.Term == l.term {
		l.firstIndex, task.leaderTerm, task.isUrgent = uint64(last.Index), l.term, true
	}
	if r.leadership != nil {
		r.publishCommit()
	}
	// The state machine may read Status, or propose again, as soon as it has the task.
	r.publishStatus()
	r.applyTasks.push(task)
	return nil
}

// compactLog compacts the log in memory and sends nil to result once the disk has followed.
func (r *replica) compactLog(index uint64, data []byte, result chan<- error) error {
	if index <= r.snapshotIndex {
		r.queueDiskTask(diskTask{finish: func(*replica) { result <- nil }})
		return nil
	}
	if index > r.dispatchedIndex {
		return fmt.Errorf("the last applied index is %d", r.dispatchedIndex)
	}
	suffix, err := r.getEntries(index, r.lastIndex)
	if err != nil {
		return err
	}
	for len(r.configurations) > 1 && r.configurations[1].index <= index {
		r.configurations = slices.Delete(r.configurations, 0, 1)
	}
	snapshot, err := r.storage.CreateSnapshot(index, r.configurations[0].state, data)
	if err != nil {
		return err
	}
	// Raft reads its log from its own applied index, which lags while Apply runs.
	r.step(&raftpb.Message{
		Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), To: new(r.config.ReplicaID),
		Entries: []*raftpb.Entry{{Index: new(index)}},
	})
	if err := r.storage.Compact(index); err != nil {
		return err
	}
	r.snapshotIndex, r.logBytes = index, sumDataBytes(suffix)
	r.queueDiskTask(diskTask{compacted: snapshot, suffix: suffix, finish: func(r *replica) {
		r.compactedIndex = index
		r.publishStatus()
		result <- nil
	}})
	return nil
}

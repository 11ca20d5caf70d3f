package multiraft

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/logpos"
)

// ErrDiverged means that the leader lacks an entry which this replica has committed.
// Only a voter with an undetected rollback can elect such a leader. PrepareSnapshot may return it.
var ErrDiverged = errors.New("replica has committed entries that the leader lacks")

// DivergenceError is the failure of a replica after ErrDiverged. Its log stays as it is.
type DivergenceError struct {
	// ConflictIndex is at or after the first index at which the two logs differ.
	ConflictIndex logpos.Index
	// Entries is the whole log. The stored commit index can lag, so any of them may be committed.
	Entries []Entry
}

func (e *DivergenceError) Error() string {
	return fmt.Sprintf("%v, at or before index %d", ErrDiverged, e.ConflictIndex)
}

func (e *DivergenceError) Unwrap() error { return ErrDiverged }

func (r *replica) newDivergenceError(conflictIndex uint64) error {
	entries, err := r.listDataEntries(0)
	if err != nil {
		return err
	}
	return &DivergenceError{ConflictIndex: logpos.Index(conflictIndex), Entries: entries}
}

// MarkDiverged stops the replica with a DivergenceError. It is for one that no leader contacts any more.
func (g *Group) MarkDiverged() {
	g.postCommand(func(r *replica) { r.fail(r.newDivergenceError(r.lastIndex + 1)) })
}

// checkLeaderEntry fails if the entry of the leader at index contradicts the committed
// log. Raft does not compare those, and would acknowledge an entry that it does not hold.
func (r *replica) checkLeaderEntry(index, term uint64) error {
	if index > r.state.Commit || index <= BootstrapIndex {
		return nil
	}
	// Terms never decrease, so that of the snapshot bounds those of the compacted entries.
	localTerm, err := r.storage.Term(max(index, r.snapshotIndex))
	if err == nil && (term > localTerm || term < localTerm && index >= r.snapshotIndex) {
		return r.newDivergenceError(index)
	}
	return nil
}

// checkLeaderMessage fails if m, a MsgApp or MsgHeartbeat, contradicts the log.
func (r *replica) checkLeaderMessage(m *raftpb.Message) error {
	if m.GetTerm() < r.state.Term {
		return nil
	}
	if m.GetType() == raftpb.MsgHeartbeat {
		// A heartbeat's commit index is at most what this replica has acknowledged.
		if m.GetCommit() > r.lastIndex {
			return fmt.Errorf("%w: last index is %d, but %d was acknowledged", ErrLogLost, r.lastIndex, m.GetCommit())
		}
		if m.GetLogTerm() == 0 {
			return nil
		}
		return r.checkLeaderEntry(m.GetCommit(), m.GetLogTerm())
	}
	err := r.checkLeaderEntry(m.GetIndex(), m.GetLogTerm())
	for position := 0; err == nil && position < len(m.Entries); position++ {
		err = r.checkLeaderEntry(m.Entries[position].GetIndex(), m.Entries[position].GetTerm())
	}
	return err
}

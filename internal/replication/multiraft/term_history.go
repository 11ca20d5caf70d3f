package multiraft

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// TermStart says that the entries from Index until the next TermStart have Term.
type TermStart struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
}

// TermLister is a StateMachine whose snapshots record the terms of the compacted entries.
type TermLister interface {
	// ListTermStarts returns the last terms of snapshotData, in order and without gaps. It must not block.
	ListTermStarts(snapshotData []byte) []TermStart
}

// ListTermStarts returns the terms of the log, after those that its snapshot records.
func (g *Group) ListTermStarts() ([]TermStart, error) {
	var starts []TermStart
	if err := g.callLoop(func(r *replica, result chan<- error) {
		starts = r.listTermStarts()
		result <- nil
	}); err != nil {
		return nil, err
	}
	return starts, nil
}

func (r *replica) listTermStarts() (starts []TermStart) {
	if lister, ok := r.config.StateMachine.(TermLister); ok {
		snapshot, _ := r.storage.Snapshot() // A MemoryStorage returns no error.
		starts = lister.ListTermStarts(snapshot.GetData())
	}
	for index := r.snapshotIndex; index <= r.lastIndex; index++ {
		term, _ := r.storage.Term(index) // The storage holds exactly this range.
		if len(starts) == 0 || starts[len(starts)-1].Term != term {
			starts = append(starts, TermStart{Index: index, Term: term})
		}
	}
	return starts
}

// checkSnapshotTerms fails if snapshot, which a leader has sent, would replace a committed entry of another term.
func (r *replica) checkSnapshotTerms(snapshot *raftpb.Snapshot) error {
	lister, ok := r.config.StateMachine.(TermLister)
	if !ok || snapshot.GetMetadata().GetIndex() <= r.state.Commit {
		return nil
	}
	if term, isKnown := findTerm(encodeTermStarts(lister.ListTermStarts(snapshot.GetData())), r.state.Commit); isKnown {
		return r.checkLeaderEntry(r.state.Commit, term)
	}
	return nil
}

// encodeTermStarts returns starts as the entries of a vote request, which Raft ignores.
func encodeTermStarts(starts []TermStart) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, len(starts))
	for position, start := range starts {
		entries[position] = &raftpb.Entry{Term: new(start.Term), Data: binary.AppendUvarint(nil, start.Index)}
	}
	return entries
}

// findTerm returns the term at index in a result of encodeTermStarts. isKnown is false if encodedStarts begins after index.
func findTerm(encodedStarts []*raftpb.Entry, index uint64) (term uint64, isKnown bool) {
	for _, entry := range slices.Backward(encodedStarts) {
		if startIndex, size := binary.Uvarint(entry.Data); startIndex <= index {
			return entry.GetTerm(), size > 0
		}
	}
	return 0, false
}

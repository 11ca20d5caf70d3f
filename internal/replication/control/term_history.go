package control

import (
	"encoding/json"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/multiraft"
)

// maxSnapshotTermCount keeps a vote request below 64 KB.
const maxSnapshotTermCount = 4096

var _ multiraft.TermLister = stateMachine{}

// ListTermStarts implements multiraft.TermLister.
func (stateMachine) ListTermStarts(snapshotData []byte) (starts []multiraft.TermStart) {
	if json.Unmarshal(snapshotData, &starts) != nil {
		return nil // An earlier release wrote no data.
	}
	return starts
}

// compactLog compacts the Raft log through index. The snapshot keeps the terms of those entries.
func (g *Group) compactLog(index logpos.Index) error {
	starts, err := g.Raft().ListTermStarts()
	if err != nil {
		return err
	}
	starts = slices.DeleteFunc(starts, func(start multiraft.TermStart) bool { return start.Index > uint64(index) })
	data, _ := json.Marshal(starts[max(len(starts)-maxSnapshotTermCount, 0):]) // It holds only numbers.
	return g.Raft().Compact(index, data)
}

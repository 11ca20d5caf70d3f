package partition

import (
	"slices"

	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

var _ multiraft.TermLister = (*replica)(nil)

// ListTermStarts implements multiraft.TermLister. It omits the terms that ended
// before the last recovery, which can move a snapshot to a later index and term.
func (r *replica) ListTermStarts(snapshotData []byte) (starts []multiraft.TermStart) {
	decoded, err := decodeState(snapshotData)
	if err != nil || decoded.RecoveryCount != r.recoveryCount {
		return nil
	}
	for _, term := range slices.Backward(decoded.Terms) {
		recoveryCount := partitionrpc.GetRecoveryCount(term.Start)
		starts = append(starts, multiraft.TermStart{Index: partitionrpc.GetIndex(recoveryCount, term.Start), Term: term.Number})
		if recoveryCount != r.recoveryCount {
			break
		}
	}
	slices.Reverse(starts)
	return starts
}

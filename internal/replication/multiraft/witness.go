package multiraft

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	witnessChannel = "raft.witness"
	// witnessTimeout is how long a starting replica waits for a witness that does not answer.
	witnessTimeout = time.Second
)

// witnessMethod returns the highest committed index that a replica is known to have held, or 0.
var witnessMethod = transport.NewMethod[witnessRequest, uint64]("raft.witnessed_index")

// lastIndexMethod returns the last index of the replica of the group with the given ID.
var lastIndexMethod = transport.NewMethod[uint64, uint64]("raft.last_index")

type witnessRequest struct {
	History   groupHistory `json:"history"`
	ReplicaID uint64       `json:"replica_id"`
}

// groupHistory identifies a sequence of committed entries, which a recovery can shorten.
type groupHistory struct {
	GroupID       uint64 `json:"group_id"`
	RecoveryCount uint64 `json:"recovery_count"`
}

// witness keeps in memory what the leaders on other nodes have published.
type witness struct {
	mutex   sync.Mutex
	indexes map[groupHistory]map[uint64]uint64
}

// recordIndexes handles a message of publishCommit: varints of the group ID, the
// recovery count, and the ID and the index of each member.
func (w *witness) recordIndexes(_ cluster.NodeID, payload []byte) {
	decoder := codec.Decoder{Data: payload}
	history := groupHistory{GroupID: decoder.ReadUvarint(), RecoveryCount: decoder.ReadUvarint()}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	indexes := map[uint64]uint64{}
	for len(decoder.Data) > 0 && !decoder.Failed {
		replicaID := decoder.ReadUvarint()
		indexes[replicaID] = max(decoder.ReadUvarint(), w.indexes[history][replicaID])
	}
	if !decoder.Failed {
		w.indexes[history] = indexes
	}
}

func (w *witness) getIndex(_ context.Context, _ cluster.NodeID, request *witnessRequest) (*uint64, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return new(w.indexes[request.History][request.ReplicaID]), nil
}

// publishCommit tells the witnesses which members hold the committed entries. The leader
// calls it before it applies them, so the message leaves before any acknowledgement.
func (r *replica) publishCommit() {
	if r.config.ListWitnesses == nil {
		return
	}
	payload := binary.AppendUvarint(binary.AppendUvarint(make([]byte, 0, 64), r.config.GroupID), r.state.RecoveryCount)
	isOnEveryMember := true
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		payload = binary.AppendUvarint(binary.AppendUvarint(payload, id), min(progress.Match, r.state.Commit))
		isOnEveryMember = isOnEveryMember && progress.Match >= r.state.Commit
	})
	if !isOnEveryMember {
		for _, node := range r.config.ListWitnesses() {
			r.host.transport.Send(transport.To(node), witnessChannel, payload)
		}
	}
}

// checkWitnesses returns ErrLogLost if the log ends before an index that a witness knows it to have held.
func (r *replica) checkWitnesses() error {
	if r.config.IsRolledBack {
		return fmt.Errorf("%w: its data directory was quarantined", ErrLogLost)
	}
	if r.config.ListWitnesses == nil || r.lastIndex <= BootstrapIndex {
		return nil
	}
	request := &witnessRequest{History: groupHistory{r.config.GroupID, r.state.RecoveryCount}, ReplicaID: r.config.ReplicaID}
	witnessedIndex, _ := findMaxIndex(r, r.config.ListWitnesses(), witnessMethod, request)
	if witnessedIndex <= r.lastIndex || r.config.SurvivesCommonRollback && r.isLostOnEveryVoter(witnessedIndex) {
		return nil
	}
	return fmt.Errorf("%w: last index is %d, but a witness has seen %d", ErrLogLost, r.lastIndex, witnessedIndex)
}

// isLostOnEveryVoter waits until the log of another voter reaches index, or all have answered.
func (r *replica) isLostOnEveryVoter(index uint64) bool {
	r.logger.Error("the log was rolled back, so the replica waits for the other voters", "last_index", r.lastIndex, "witnessed_index", index)
	var nodes []cluster.NodeID
	for _, voter := range r.listLatestVoters() {
		if node, isKnown := r.resolveNode(voter); isKnown && voter != r.config.ReplicaID {
			nodes = append(nodes, node)
		}
	}
	for {
		maxIndex, hasAllResponses := findMaxIndex(r, nodes, lastIndexMethod, &r.config.GroupID)
		if maxIndex >= index || hasAllResponses || platform.Sleep(r.ctx, r.host.config.TickInterval) != nil {
			return maxIndex < index && hasAllResponses
		}
	}
}

// listLatestVoters returns the voters after the last entry, before any entry is applied.
func (r *replica) listLatestVoters() []uint64 {
	voters := slices.Clone(r.getConfiguration().GetVoters())
	entries, _ := r.getEntries(r.snapshotIndex, r.lastIndex) // The storage holds exactly this range.
	for _, entry := range entries {
		if change, err := decodeConfChange(entry); err == nil {
			voters = slices.DeleteFunc(voters, func(voter uint64) bool { return voter == change.GetNodeId() })
			if change.GetType() == raftpb.ConfChangeAddNode {
				voters = append(voters, change.GetNodeId())
			}
		}
	}
	return voters
}

func (h *Host) getLastIndex(_ context.Context, _ cluster.NodeID, groupID *uint64) (*uint64, error) {
	if g := h.getGroup(*groupID); g != nil {
		return new(uint64(g.Status().LastIndex)), nil
	}
	return nil, status.Errorf(status.Unavailable, "group %d is not running", *groupID)
}

// findMaxIndex returns the highest answer of nodes within witnessTimeout.
func findMaxIndex[Request any](r *replica, nodes []cluster.NodeID, method transport.Method[Request, uint64], request *Request) (maxIndex uint64, hasAllResponses bool) {
	ctx, cancel := context.WithTimeout(r.ctx, witnessTimeout)
	defer cancel()
	indexes := make([]uint64, len(nodes)+1)
	var calls errgroup.Group
	for position, node := range nodes {
		calls.Go(func() error {
			index, err := method.Call(ctx, r.host.transport, transport.To(node), request)
			if err == nil {
				indexes[position] = *index
			}
			return err
		})
	}
	err := calls.Wait()
	return slices.Max(indexes), err == nil
}

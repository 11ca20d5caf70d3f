package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/replication/transport"
)

// AnnounceRecovery makes the replica with replicaID on node, which need not be a member, fail with
// ErrSuperseded if it has a log and a lower recovery count. Raft ignores the message otherwise.
func (g *Group) AnnounceRecovery(node transport.Target, replicaID uint64) {
	message := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), To: &replicaID, From: new(g.config.ReplicaID), Term: new(uint64(1))}
	parts := envelope{groupID: g.config.GroupID, recoveryCount: g.Status().RecoveryCount, message: message}.encodeParts()
	g.host.transport.Send(node, selectChannel(message), parts[0], parts[1:]...)
}

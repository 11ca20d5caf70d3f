package multiraft

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
)

const (
	envelopeVersion = 1
	// minEncodedEntryBytes is the term, the type and the length of an empty entry.
	minEncodedEntryBytes = 3
)

var errTruncatedMessage = errors.New("message is truncated or has trailing bytes")

// envelope is a Raft message other than a snapshot, with its group. Its
// encoding is a sequence of varints; unlike protobuf decoding, it lets the
// entries alias the received bytes.
type envelope struct {
	groupID, recoveryCount uint64
	message                *raftpb.Message
	// node is the sender; it is not encoded.
	node cluster.NodeID
}

// encodeParts returns the encoding in at least one part. Parts alias the data of
// the entries, so a message holds no copy of them while it waits for a slow peer.
func (e envelope) encodeParts() [][]byte {
	m := e.message
	var reject uint64
	if m.GetReject() {
		reject = 1
	}
	fields := [...]uint64{
		envelopeVersion, e.groupID, e.recoveryCount, uint64(m.GetType()), m.GetTo(), m.GetFrom(), m.GetTerm(), m.GetLogTerm(),
		m.GetIndex(), m.GetCommit(), reject, m.GetRejectHint(), uint64(len(m.Entries)), uint64(len(m.Context)),
	}
	data := make([]byte, 0, (len(fields)+2*len(m.Entries))*binary.MaxVarintLen64+len(m.Context))
	parts := make([][]byte, 0, 2*len(m.Entries)+1)
	for _, field := range fields {
		data = binary.AppendUvarint(data, field)
	}
	data = append(data, m.Context...)
	for _, entry := range m.Entries {
		data = binary.AppendUvarint(data, entry.GetTerm())
		data = binary.AppendUvarint(data, uint64(entry.GetType()))
		data = binary.AppendUvarint(data, uint64(len(entry.Data)))
		parts, data = append(parts, data, entry.Data), data[len(data):]
	}
	return append(parts, data)
}

func decodeEnvelope(data []byte) (envelope, error) {
	d := codec.Decoder{Data: data}
	if version := d.ReadUvarint(); version != envelopeVersion {
		return envelope{}, fmt.Errorf("message has version %d, expected %d", version, envelopeVersion)
	}
	decoded := envelope{groupID: d.ReadUvarint(), recoveryCount: d.ReadUvarint()}
	m := &raftpb.Message{
		Type: raftpb.MessageType(d.ReadUvarint()).Enum(), To: new(d.ReadUvarint()), From: new(d.ReadUvarint()),
		Term: new(d.ReadUvarint()), LogTerm: new(d.ReadUvarint()), Index: new(d.ReadUvarint()), Commit: new(d.ReadUvarint()),
		Reject: new(d.ReadUvarint() != 0), RejectHint: new(d.ReadUvarint()),
	}
	entryCount := d.ReadUvarint()
	m.Context = d.ReadSized()
	if entryCount > uint64(len(d.Data))/minEncodedEntryBytes {
		return envelope{}, errTruncatedMessage
	}
	m.Entries = make([]*raftpb.Entry, entryCount)
	for position := range m.Entries {
		m.Entries[position] = &raftpb.Entry{
			Index: new(m.GetIndex() + 1 + uint64(position)), Term: new(d.ReadUvarint()),
			Type: raftpb.EntryType(d.ReadUvarint()).Enum(), Data: d.ReadSized(),
		}
	}
	if d.Failed || len(d.Data) > 0 {
		return envelope{}, errTruncatedMessage
	}
	decoded.message = m
	return decoded, validateMessage(m)
}

// validateMessage refuses what Raft would take for a local message.
func validateMessage(m *raftpb.Message) error {
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		return validateHeader(m)
	}
	return fmt.Errorf("message type %d is not sent between replicas", m.GetType())
}

func validateHeader(m *raftpb.Message) error {
	if from := m.GetFrom(); m.GetTerm() == 0 || from == raft.None || from == m.GetTo() || raft.IsLocalMsgTarget(from) {
		return fmt.Errorf("message from replica %d to %d in term %d is invalid", from, m.GetTo(), m.GetTerm())
	}
	return nil
}

func sumDataBytes(entries []*raftpb.Entry) int64 {
	var total int64
	for _, entry := range entries {
		total += int64(len(entry.Data))
	}
	return total
}

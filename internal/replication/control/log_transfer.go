package control

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/wal"
)

// logMethod streams a logHeader, then the snapshot and each entry of the log as length-prefixed messages.
var logMethod = transport.NewStreamMethod[struct{}]("control.log")

// logHeader is wal.State without the vote, which belongs to one replica.
type logHeader struct{ Term, Commit, RecoveryCount uint64 }

func (g *Group) sendLog(_ context.Context, _ cluster.NodeID, _ *struct{}, w io.Writer) error {
	if g.Raft() == nil {
		return errClosed
	}
	content, err := g.Raft().ReadLog()
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(w, streamBufferBytes)
	if err := binary.Write(buffered, binary.LittleEndian, logHeader{content.State.Term, content.State.Commit, content.State.RecoveryCount}); err != nil {
		return err
	}
	if _, err := protodelim.MarshalTo(buffered, content.Snapshot); err != nil {
		return err
	}
	for _, entry := range content.Entries {
		if _, err := protodelim.MarshalTo(buffered, entry); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// fetchLog returns the log of source, with a State.Vote of 0.
func (g *Group) fetchLog(ctx context.Context, source transport.Target) (wal.Content, error) {
	stream, err := logMethod.Open(ctx, g.transport, source, &struct{}{})
	if err != nil {
		return wal.Content{}, err
	}
	defer stream.Close()
	buffered, decoder := bufio.NewReaderSize(stream, streamBufferBytes), protodelim.UnmarshalOptions{MaxSize: transport.MaxPayloadBytes}
	var header logHeader
	if err := binary.Read(buffered, binary.LittleEndian, &header); err != nil {
		return wal.Content{}, convertEOF(err)
	}
	content := wal.Content{State: wal.State{Term: header.Term, Commit: header.Commit, RecoveryCount: header.RecoveryCount}, Snapshot: new(raftpb.Snapshot)}
	if err := decoder.UnmarshalFrom(buffered, content.Snapshot); err != nil {
		return wal.Content{}, convertEOF(err)
	}
	for {
		entry := new(raftpb.Entry)
		if err := decoder.UnmarshalFrom(buffered, entry); errors.Is(err, io.EOF) {
			return content, nil
		} else if err != nil {
			return wal.Content{}, err
		}
		content.Entries = append(content.Entries, entry)
	}
}

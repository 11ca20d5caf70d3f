package regroup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/replication/transport"
)

var errAvoided = errors.New("the driver has found that it cannot be read from")

// peerLink ends when the attempt avoids its node.
type peerLink struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func (a *attempt) getPeerLink(node cluster.NodeID) peerLink {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	found, isFound := a.peerLinks[node]
	if !isFound {
		found.ctx, found.cancel = context.WithCancel(context.Background())
		a.peerLinks[node] = found
	}
	return found
}

func (a *attempt) isAvoided(node cluster.NodeID) bool { return a.getPeerLink(node).ctx.Err() != nil }

// avoidNodes spares the tasks a timeout of their own for a failure that another node has reported.
func (t *task) avoidNodes(request *avoidRequest) (*struct{}, error) {
	for _, node := range request.Nodes {
		t.getPeerLink(node).cancel()
	}
	return &struct{}{}, nil
}

// peerStream attributes its errors to node.
type peerStream struct {
	io.ReadCloser
	node cluster.NodeID
	// stopWatching ends the watch on the peerLink.
	stopWatching func() bool
}

func (t *task) openStream(method transport.StreamMethod[streamRequest], node cluster.NodeID, request *streamRequest) (peerStream, error) {
	if t.isAvoided(node) {
		return peerStream{}, attributeError(node, errAvoided)
	}
	t.host.Stores.RecordRoundWork(t.IsBehind)
	stream, err := method.Open(t.ctx, t.host.Transport, transport.To(node), request)
	if err != nil {
		return peerStream{}, attributeError(node, err)
	}
	return peerStream{stream, node, context.AfterFunc(t.getPeerLink(node).ctx, func() { stream.Close() })}, nil
}

// readFromAny calls read with a stream from one of nodes after another, until it succeeds.
func (t *task) readFromAny(method transport.StreamMethod[streamRequest], nodes []cluster.NodeID, request *streamRequest, read func(peerStream) error) (err error) {
	err = errNoResult
	for index := 0; err != nil && index < len(nodes); index++ {
		var stream peerStream
		if stream, err = t.openStream(method, nodes[index], request); err == nil {
			if err = read(stream); err == nil {
				err = stream.readEnd()
			}
			stream.Close()
		}
	}
	return err
}

func (s peerStream) Close() error {
	s.stopWatching()
	return s.ReadCloser.Close()
}

func (s peerStream) Read(buffer []byte) (int, error) {
	count, err := s.ReadCloser.Read(buffer)
	return count, attributeError(s.node, err)
}

// readSection returns the messages before the next empty one.
func (s peerStream) readSection() (messages [][]byte, err error) {
	for {
		message, err := codec.ReadMessage(s, nil)
		if err != nil || len(message) == 0 {
			return messages, err
		}
		messages = append(messages, message)
	}
}

// readEnd fails unless the stream has no further byte and its sender has succeeded.
func (s peerStream) readEnd() error {
	count, err := io.Copy(io.Discard, s.ReadCloser)
	if err == nil && count > 0 {
		err = fmt.Errorf("a stream has %d bytes after its last message", count)
	}
	return attributeError(s.node, err)
}

func writeMessages(w io.Writer, messages [][]byte) error {
	for _, message := range messages {
		if err := codec.WriteMessage(w, message); err != nil {
			return err
		}
	}
	return nil
}

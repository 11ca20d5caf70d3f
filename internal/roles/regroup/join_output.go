package regroup

import (
	"io"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
)

// joinKey includes the joiner, because two joins of one link shard can have read different sources.
type joinKey struct {
	linkShard uint32
	joiner    cluster.NodeID
}

// joinOutput does not change once an attempt has it.
type joinOutput struct {
	// ownerLists has a message for each of prepareRequest.Sources, and linkRows is the result of encodeLinkRows.
	ownerLists, linkRows [][]byte
}

func (a *attempt) getJoinOutput(key joinKey) *joinOutput {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.joinOutputs[key]
}

func (a *attempt) setJoinOutput(key joinKey, output *joinOutput) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.joinOutputs[key] = output
}

// sendOwners writes one message with the subjects of each trace that source to has sent.
func (a *attempt) sendOwners(to cluster.NodeID, request *streamRequest, w io.Writer) error {
	output := a.getJoinOutput(joinKey{request.LinkShard, request.Joiner})
	if output == nil {
		return errNoResult
	}
	return codec.WriteMessage(w, output.ownerLists[slices.Index(a.Sources, to)])
}

func (a *attempt) sendLinks(_ cluster.NodeID, request *streamRequest, w io.Writer) error {
	output := a.getJoinOutput(joinKey{request.LinkShard, request.Joiner})
	if output == nil {
		return errNoResult
	}
	if err := writeMessages(w, output.linkRows); err != nil || !request.HasOwners {
		return err
	}
	return writeMessages(w, output.ownerLists)
}

// fetchLinkRows returns the result of encodeLinkRows for round and linkShard, from this node if it has that.
func (t *task) fetchLinkRows(round layout.Round, linkShard uint32, location joinLocation) (messages [][]byte, err error) {
	key := joinKey{linkShard, location.Joiner}
	_ = t.host.useAttempt(round, func(a *attempt) error {
		if output := a.getJoinOutput(key); output != nil {
			messages = output.linkRows
		}
		return nil
	})
	if messages != nil {
		return messages, nil
	}
	err = t.readFromAny(linksMethod, location.Nodes, &streamRequest{Round: round, LinkShard: linkShard, Joiner: location.Joiner}, func(stream peerStream) (err error) {
		messages, err = stream.readSection()
		return err
	})
	return append(messages, nil), err
}

// collectJoin copies the output of a join of the round.
func (t *task) collectJoin(linkShard uint32, location joinLocation) error {
	request := &streamRequest{Round: t.Round, LinkShard: linkShard, Joiner: location.Joiner, HasOwners: true}
	output := &joinOutput{ownerLists: make([][]byte, len(t.Sources))}
	err := t.readFromAny(linksMethod, location.Nodes, request, func(stream peerStream) (err error) {
		output.linkRows, err = stream.readSection()
		for index := 0; err == nil && index < len(output.ownerLists); index++ {
			output.ownerLists[index], err = codec.ReadMessage(stream, nil)
		}
		return err
	})
	if err == nil {
		output.linkRows = append(output.linkRows, nil)
		t.setJoinOutput(joinKey{linkShard, location.Joiner}, output)
	}
	return err
}

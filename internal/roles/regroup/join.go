package regroup

import (
	"io"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	digestBytes = len(record.TraceDigest{})
	// A join starts with room for traces of longTraceRowCount rows, which spares it most of its growth.
	longTraceRowCount = 16
	// The rows of a trace with a longer owner list than maxStoredOwnerCount get no owners, which bounds their size.
	maxStoredOwnerCount = 64
)

// join finds the owners of the traces of one link shard.
type join struct {
	// mutex guards table while the sources send. It is not held during I/O.
	mutex sync.Mutex
	table *traceTable
	// inputs has an element for each source.
	inputs []joinInput
}

type joinInput struct {
	// traceIndexes holds the index in the table for each digest of a tracesMessage.
	traceIndexes []uint32
	linkCount    int64
	decoder      record.OwnerCodec
	owners       []record.Owner
}

func newJoin(sourceCount int) *join {
	return &join{table: newTraceTable(), inputs: make([]joinInput, sourceCount)}
}

// addMessage applies a message of input. A link row of the lookahead adds no trace.
func (j *join) addMessage(input *joinInput, message []byte, isLookahead bool) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	var digests [probeBatchSize]record.TraceDigest
	var arrivals, ownerEnds [probeBatchSize + 1]uint32
	hasLinks, d := message[0] == linksMessage, codec.Decoder{Data: message[1:]}
	for len(d.Data) >= digestBytes {
		count := 0
		for input.owners = input.owners[:0]; count < probeBatchSize && len(d.Data) >= digestBytes; count++ {
			if digests[count], d.Data = record.TraceDigest(d.Data), d.Data[digestBytes:]; hasLinks {
				arrivals[count], input.owners = uint32(d.ReadUvarint()), input.decoder.ReadOwners(input.owners, &d)
				ownerEnds[count+1], input.linkCount = uint32(len(input.owners)), input.linkCount+1
			}
		}
		j.table.prefetch(digests[:count])
		for index := range count {
			var trace *traceState
			if isLookahead {
				trace = j.table.findTrace(&digests[index])
			} else if traceIndex := j.table.addTrace(&digests[index]); hasLinks {
				trace = &j.table.traces[traceIndex]
			} else {
				input.traceIndexes = append(input.traceIndexes, traceIndex)
			}
			if trace != nil {
				j.table.addLink(trace, input.owners[ownerEnds[index]:ownerEnds[index+1]], arrivals[index])
			}
		}
	}
	if d.Failed || len(d.Data) > 0 {
		return errInvalidMessage
	}
	return nil
}

func (j *join) readSection(input *joinInput, stream io.Reader, isLookahead bool) (err error) {
	for message := []byte(nil); err == nil; err = j.addMessage(input, message, isLookahead) {
		if message, err = codec.ReadMessage(stream, message); err != nil || len(message) == 0 {
			break
		}
	}
	return err
}

// receiveTraces reads the lookahead after all traces of the round, so that its length costs the join no memory.
func (t *task) receiveTraces(linkShard uint32, j *join) (err error) {
	streams := make([]peerStream, len(t.Sources))
	for index, node := range t.Sources {
		if streams[index], err = t.openStream(tracesMethod, node, &streamRequest{Round: t.Round, LinkShard: linkShard}); err != nil {
			return err
		}
		defer streams[index].Close()
	}
	if err := t.forEachIndex(len(streams), func(index int) error { return j.readSection(&j.inputs[index], streams[index], false) }); err != nil {
		return err
	}
	return t.forEachIndex(len(streams), func(index int) error {
		if err := j.readSection(&j.inputs[index], streams[index], true); err != nil {
			return err
		}
		return streams[index].readEnd()
	})
}

// joinTraces prepares the streams of ownersMethod and linksMethod for one link shard.
func (t *task) joinTraces(request *joinRequest) (*joinResult, error) {
	j, shardCount := newJoin(len(t.Sources)), t.ShardCounts[layout.LinkShard]
	// The other sources have about as many rows as this node.
	j.table.reserve(int(t.countSourceRows()) * min(len(t.Sources), shardCount) / shardCount / longTraceRowCount)
	if err := t.receiveTraces(request.LinkShard, j); err != nil {
		return nil, err
	}
	pacer := t.startPacer()
	digests := j.table.listDigests(pacer.yieldIfDue)
	pacer.stop()
	if err := t.addHistory(j.table, digests, request); err != nil {
		return nil, err
	}
	pacer = t.startPacer()
	defer pacer.stop()
	result := &joinResult{HasOmittedOwners: j.table.addLateMarkers(t.Round, t.omitsOwnersOf, pacer.yieldIfDue)}
	owners := make([][]byte, len(j.inputs))
	for index := range j.inputs {
		input := &j.inputs[index]
		result.Received.add(counts{int64(len(input.traceIndexes)), input.linkCount})
		owners[index] = j.encodeOwners(input, t.view.Matcher().KeyGroups(), t.omitsOwnersOf, pacer.yieldIfDue)
	}
	links := encodeLinkRows(j.table, digests, t.Round, t.OldestArrival, pacer.yieldIfDue)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// An abandoned join must not replace the rows that the node has collected from the join which counts.
	if t.linkRows[request.LinkShard] == nil {
		t.ownerLists[request.LinkShard], t.linkRows[request.LinkShard] = owners, links
	}
	return result, nil
}

// omitsOwnersOf reports whether the rows of trace, which has the owner list owners, get no owners. A stored owner erases its row at
// once, so discovery decides, with the rules of the erasure, for a trace that is shared under one key or precedes a rule change.
func (a *attempt) omitsOwnersOf(trace *traceState, owners []record.Owner) bool {
	isOutdated := trace.roundSpan > 0 && a.Round-layout.Round(trace.roundSpan) <= a.outdatedRound
	return a.OmitsOwners || isOutdated || len(owners) > maxStoredOwnerCount || len(owners) > 1 && a.view.Matcher().KeyGroups().MayBecomeShared(owners)
}

// sendOwners writes one message with the subjects of each trace that source to has sent.
func (a *attempt) sendOwners(to cluster.NodeID, request *streamRequest, w io.Writer) error {
	a.mutex.Lock()
	lists := a.ownerLists[request.LinkShard]
	a.mutex.Unlock()
	if lists == nil {
		return errNoResult
	}
	return codec.WriteMessage(w, lists[slices.Index(a.Sources, to)])
}

func (j *join) encodeOwners(input *joinInput, groups link.KeyGroups, omitsOwners func(*traceState, []record.Owner) bool, pace func()) []byte {
	var encoder record.OwnerCodec
	var subjects []record.Owner
	var lists [1 << 10][]record.Owner
	message := make([]byte, 0, 12*len(input.traceIndexes))
	for indexes := range slices.Chunk(input.traceIndexes, len(lists)) {
		// Without a branch, the cache misses of this loop overlap.
		for position, index := range indexes {
			lists[position] = j.table.getOwners(&j.table.traces[index])
		}
		for position, owners := range lists[:len(indexes)] {
			if subjects = subjects[:0]; !omitsOwners(&j.table.traces[indexes[position]], owners) {
				subjects = groups.AppendSubjects(subjects, owners)
			}
			message = encoder.AppendOwners(message, subjects)
		}
		pace()
	}
	return message
}

package regroup

import (
	"bytes"
	"fmt"
	"maps"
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
	// laterMentions holds an owner list with the mentions in the lookahead of a trace, which no flush follows. groups tells those.
	laterMentions map[record.TraceDigest][]record.Owner
	groups        link.KeyGroups
	// inputs has an element for each of prepareRequest.Sources, and then for each link scan.
	inputs []joinInput
}

type joinInput struct {
	// stream is unset for a replaced source.
	stream peerStream
	// traceIndexes holds the index in the table for each digest of a tracesMessage.
	traceIndexes []uint32
	linkCount    int
	decoder      record.OwnerCodec
	owners       []record.Owner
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
			owners := input.owners[ownerEnds[index]:ownerEnds[index+1]]
			if isLookahead {
				if trace = j.table.findTrace(&digests[index]); trace != nil {
					owners = j.deferMentions(trace, owners)
				}
			} else if traceIndex := j.table.addTrace(&digests[index]); hasLinks {
				trace = &j.table.traces[traceIndex]
			} else {
				input.traceIndexes = append(input.traceIndexes, traceIndex)
			}
			if trace != nil {
				j.table.addLink(trace, owners, arrivals[index])
			}
		}
	}
	if d.Failed || len(d.Data) > 0 {
		return errInvalidMessage
	}
	return nil
}

// deferMentions moves the mentions among owners, those of a link row of the lookahead, to j.laterMentions. It overwrites owners.
func (j *join) deferMentions(trace *traceState, owners []record.Owner) []record.Owner {
	return slices.DeleteFunc(owners, func(owner record.Owner) bool {
		isMention := j.groups.IsMention(owner)
		if isMention {
			j.laterMentions[trace.digest] = link.AddOwner(j.laterMentions[trace.digest], owner)
		}
		return isMention
	})
}

// countLaterMentions follows traceTable.addHistory. A mention that it omits is late in the round that takes its link row.
func (j *join) countLaterMentions(pace func()) {
	for digest, mentions := range j.laterMentions {
		trace := j.table.findTrace(&digest)
		j.table.setOwners(trace, j.groups.MergeLaterRead(j.table.getOwners(trace), mentions), mentions)
		pace()
	}
}

func (j *join) readSection(input *joinInput, isLookahead bool) (err error) {
	for message := []byte(nil); err == nil; err = j.addMessage(input, message, isLookahead) {
		if message, err = codec.ReadMessage(input.stream, message); err != nil || len(message) == 0 {
			break
		}
	}
	return err
}

// checkCounts reads the end of the stream.
func (i *joinInput) checkCounts() error {
	sent, err := codec.ReadMessage(i.stream, nil)
	if received := (counts{len(i.traceIndexes), i.linkCount}); err == nil && !bytes.Equal(sent, received.encode()) {
		return fmt.Errorf("%w: a join has received %+v from node %s, which has sent other counts", errInconsistent, received, i.stream.node)
	}
	if err != nil {
		return err
	}
	return i.stream.readEnd()
}

// receiveTraces reads the lookahead after all traces of the round, so that its length costs the join no memory.
func (t *task) receiveTraces(request *joinRequest, j *join) error {
	j.inputs = make([]joinInput, len(t.Sources)+len(request.LinkScans))
	var opened []*joinInput
	defer func() {
		for _, input := range opened {
			input.stream.Close()
		}
	}()
	partitions := slices.Collect(maps.Keys(request.LinkScans))
	for index := range j.inputs {
		var node cluster.NodeID
		selection := &streamRequest{Round: t.Round, LinkShard: request.LinkShard}
		if index >= len(t.Sources) {
			selection.Partition = &partitions[index-len(t.Sources)]
			node = request.LinkScans[*selection.Partition]
		} else if node = t.Sources[index]; slices.Contains(request.ReplacedSources, node) {
			continue
		}
		stream, err := t.openStream(tracesMethod, node, selection)
		if err != nil {
			return err
		}
		j.inputs[index].stream, opened = stream, append(opened, &j.inputs[index])
	}
	if err := t.forEachIndex(len(opened), func(index int) error { return j.readSection(opened[index], false) }); err != nil {
		return err
	}
	return t.forEachIndex(len(opened), func(index int) error {
		if err := j.readSection(opened[index], true); err != nil {
			return err
		}
		return opened[index].checkCounts()
	})
}

// joinTraces prepares the streams of ownersMethod and linksMethod for one link shard.
func (t *task) joinTraces(request *joinRequest) (*joinResult, error) {
	j := &join{table: newTraceTable(), laterMentions: map[record.TraceDigest][]record.Owner{}, groups: t.view.Matcher().KeyGroups()}
	shardCount := t.ShardCounts[layout.LinkShard]
	// The other sources have about as many rows as this node.
	j.table.reserve(int(t.countSourceRows()) * min(len(t.Sources), shardCount) / shardCount / longTraceRowCount)
	if err := t.receiveTraces(request, j); err != nil {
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
	j.countLaterMentions(pacer.yieldIfDue)
	omitsOwners := func(trace *traceState, owners []record.Owner) bool {
		return request.LacksPartition || t.omitsOwnersOf(trace, owners)
	}
	result := &joinResult{HasOmittedOwners: j.table.addLateMarkers(t.Round, omitsOwners, pacer.yieldIfDue)}
	output := &joinOutput{ownerLists: make([][]byte, len(t.Sources))}
	for index := range output.ownerLists {
		output.ownerLists[index] = j.encodeOwners(&j.inputs[index], omitsOwners, pacer.yieldIfDue)
	}
	output.linkRows = encodeLinkRows(j.table, digests, t.Round, t.OldestArrival, pacer.yieldIfDue)
	t.setJoinOutput(joinKey{request.LinkShard, t.host.localID}, output)
	return result, nil
}

// omitsOwnersOf reports whether the rows of trace, which has the owner list owners, get no owners. A stored owner erases its row at
// once, so discovery decides, with the rules of the erasure, for a trace that is shared under one key or precedes a rule change.
func (a *attempt) omitsOwnersOf(trace *traceState, owners []record.Owner) bool {
	isOutdated := trace.roundSpan > 0 && a.Round-layout.Round(trace.roundSpan) <= a.outdatedRound
	return a.OmitsOwners || isOutdated || len(owners) > maxStoredOwnerCount || len(owners) > 1 && a.view.Matcher().KeyGroups().MayBecomeShared(owners)
}

func (j *join) encodeOwners(input *joinInput, omitsOwners func(*traceState, []record.Owner) bool, pace func()) []byte {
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
				subjects = j.groups.AppendSubjects(subjects, owners)
			}
			message = encoder.AppendOwners(message, subjects)
		}
		pace()
	}
	return message
}

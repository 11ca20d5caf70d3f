package regroup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/store"
)

// A stream of tracesMethod has two sections, the round and its lookahead. Each is messages
// that start with one of these bytes, and then an empty message.
const (
	// tracesMessage holds trace digests.
	tracesMessage = iota
	// linksMessage holds for each link row its digest, its arrival in seconds and its owners.
	linksMessage
)

const (
	// A message is sent at joinMessageBytes. A source waits for a join that is joinQueueLength messages behind.
	joinMessageBytes = 60 << 10
	joinQueueLength  = 2
	// maxSliceExpansion times the weight limit bounds the slices of a source. They exceed it
	// only if rows repeat large values, which a page stores once.
	maxSliceExpansion = 3
	// A source starts a further worker for each minWorkerRowCount rows, because each has buffers for all shards.
	minWorkerRowCount = 1 << 19
	paceFragmentCount = 1 << 12
)

var errInvalidMessage = errors.New("invalid message of a join")

// source reads the storage replicas of one node.
type source struct {
	*attempt
	pacer *pacer
	// peers has an element for each link shard.
	peers []joinPeer
	// fragments holds a trace for each sequence of its rows, in storage order, and owners their owner lists.
	fragments []fragment
	owners    []record.Owner
	inputs    []splitInput
	sent      counts

	splitter *segment.Splitter
	// isSplit is closed once splitter has all rows.
	isSplit chan struct{}
}

type fragment struct {
	traceID                         [16]byte
	linkShard, ownerStart, ownerEnd uint32
}

// splitInput is the rows of the round in one segment. Its traces are source.fragments[fragmentStart:fragmentEnd].
type splitInput struct {
	snapshot                   *store.Snapshot
	partition                  cluster.PartitionID
	offsets                    store.Range
	fragmentStart, fragmentEnd int
}

// joinPeer is the state of a source for the join of one link shard.
type joinPeer struct {
	// pending is indexed by the kind of message.
	pending [linksMessage + 1]*bufferpool.Buffer
	// queue has nil for the end of a section.
	queue            chan *bufferpool.Buffer
	encoder, decoder record.OwnerCodec
	// response holds an owner list for each digest of a tracesMessage.
	response codec.Decoder
}

func newSource(a *attempt) *source {
	s := &source{attempt: a, peers: make([]joinPeer, len(a.window.Shards[layout.LinkShard])), isSplit: make(chan struct{})}
	for index := range s.peers {
		s.peers[index].queue = make(chan *bufferpool.Buffer, joinQueueLength)
	}
	return s
}

func (s *source) run() error {
	s.pacer = s.startPacer()
	defer s.pacer.stop()
	snapshots, rowCount := make([]*store.Snapshot, len(s.Ranges)), int64(0)
	for index, input := range s.Ranges {
		snapshot, _, err := s.host.openReplica(s.ctx, replicaRequest{input.Partition, input.Offsets.After, input.Lookahead}, time.Time{})
		if err != nil {
			return err
		}
		defer snapshot.Release()
		if snapshot.Through() < input.Lookahead {
			return fmt.Errorf("the storage replica of partition %d ends at offset %d, expected at least %d", input.Partition, snapshot.Through(), input.Lookahead)
		}
		snapshots[index], rowCount = snapshot, rowCount+input.RowCount
	}
	s.fragments = make([]fragment, 0, rowCount/2)
	if err := s.sendSections(snapshots); err != nil {
		return err
	}
	if err := s.pacer.waitForPeer(func() error { return s.forEachIndex(len(s.peers), s.receiveOwners) }); err != nil {
		return err
	}
	if err := s.decodeOwners(); err != nil {
		return err
	}
	s.pacer.stop()
	// The commit of the predecessor and the plan of the next round then overlap with the split of the slowest node.
	if err := s.waitForPredecessor(layout.RowShard); err != nil {
		return err
	}
	return s.splitRows(rowCount)
}

// addInputs sends the traces of input, and divides it at the ends of its segments.
func (s *source) addInputs(snapshot *store.Snapshot, input sourceRange) error {
	parts := snapshot.ListParts(input.Offsets.After)
	for offsets := input.Offsets; offsets.After < input.Offsets.Through; offsets.After = offsets.Through {
		// ForEachTraceID fails for offsets beyond the intact parts.
		if offsets.Through = input.Offsets.Through; len(parts) > 0 {
			offsets.Through, parts = min(offsets.Through, parts[0].Offsets.Through), parts[1:]
		}
		fragmentStart := len(s.fragments)
		if err := snapshot.ForEachTraceID(offsets, s.addTraces); err != nil {
			return err
		}
		s.inputs = append(s.inputs, splitInput{snapshot, input.Partition, offsets, fragmentStart, len(s.fragments)})
	}
	return nil
}

func (s *source) sendSections(snapshots []*store.Snapshot) error {
	var buffer store.PageBuffer
	for index, input := range s.Ranges {
		if err := s.addInputs(snapshots[index], input); err != nil {
			return err
		}
		if err := s.addLinks(snapshots[index], input.Offsets, &buffer); err != nil {
			return err
		}
	}
	if err := s.endSection(); err != nil {
		return err
	}
	for index, input := range s.Ranges {
		if err := s.addLinks(snapshots[index], store.Range{After: input.Offsets.Through, Through: input.Lookahead}, &buffer); err != nil {
			return err
		}
	}
	return s.endSection()
}

func (p *joinPeer) getMessage(kind byte) *bufferpool.Buffer {
	if p.pending[kind] == nil {
		p.pending[kind] = bufferpool.GetEmpty(joinMessageBytes + 4<<10)
		p.pending[kind].Bytes = append(p.pending[kind].Bytes, kind)
	}
	return p.pending[kind]
}

func (s *source) enqueueMessage(peer *joinPeer, message *bufferpool.Buffer) error {
	return s.pacer.waitForPeer(func() error {
		select {
		case peer.queue <- message:
			return nil
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	})
}

// flushMessage sends the pending message of kind if it has at least minBytes.
func (s *source) flushMessage(peer *joinPeer, kind byte, minBytes int) error {
	message := peer.pending[kind]
	if message == nil || len(message.Bytes) < minBytes {
		return nil
	}
	peer.pending[kind] = nil
	return s.enqueueMessage(peer, message)
}

func (s *source) endSection() error {
	for index := range s.peers {
		peer := &s.peers[index]
		if err := errors.Join(s.flushMessage(peer, tracesMessage, 0), s.flushMessage(peer, linksMessage, 0)); err != nil {
			return err
		}
		if err := s.enqueueMessage(peer, nil); err != nil {
			return err
		}
	}
	return nil
}

func (s *source) addTraces(ids [][16]byte) error {
	digester := s.view.Digester()
	for index := range ids {
		digest := digester.DigestTrace(&ids[index])
		linkShard := s.window.RouteKey(layout.LinkShard, digest.Hash())
		s.fragments = append(s.fragments, fragment{traceID: ids[index], linkShard: linkShard})
		peer := &s.peers[linkShard]
		message := peer.getMessage(tracesMessage)
		message.Bytes = append(message.Bytes, digest[:]...)
		if err := s.flushMessage(peer, tracesMessage, joinMessageBytes); err != nil {
			return err
		}
	}
	s.sent.TraceCount += int64(len(ids))
	return s.pacer.checkProgress()
}

func (s *source) addLinks(snapshot *store.Snapshot, offsets store.Range, buffer *store.PageBuffer) error {
	if offsets.Through <= max(offsets.After, snapshot.Start()) {
		return nil
	}
	plan, err := snapshot.Plan(store.Selection{Signal: record.Links, Offsets: offsets, Columns: segment.ColumnTraceID | segment.ColumnOwners, OmitPosition: true}, s.view)
	if err != nil {
		return err
	}
	for _, page := range plan.Pages {
		rows, err := plan.ReadPage(page, buffer)
		for index := 0; err == nil && index < len(rows); index++ {
			row := &rows[index]
			peer := &s.peers[s.window.RouteKey(layout.LinkShard, record.TraceDigest(row.TraceID).Hash())]
			message := peer.getMessage(linksMessage)
			message.Bytes = binary.AppendUvarint(append(message.Bytes, row.TraceID[:]...), row.Time/uint64(time.Second))
			message.Bytes = peer.encoder.AppendOwners(message.Bytes, row.Owners)
			err = s.flushMessage(peer, linksMessage, joinMessageBytes)
		}
		s.sent.LinkCount += int64(len(rows))
		if err := errors.Join(err, s.pacer.checkProgress()); err != nil {
			return err
		}
	}
	return nil
}

func (a *attempt) sendTraces(_ cluster.NodeID, linkShard uint32, w io.Writer) (err error) {
	for sectionCount := 0; err == nil && sectionCount < 2; {
		select {
		case <-a.ctx.Done():
			return context.Cause(a.ctx)
		case message := <-a.source.peers[linkShard].queue:
			if message == nil {
				sectionCount, err = sectionCount+1, codec.WriteMessage(w, nil)
			} else {
				err = codec.WriteMessage(w, message.Bytes)
				message.Release()
			}
		}
	}
	return err
}

func (s *source) receiveOwners(linkShard int) error {
	stream, err := s.openStream(ownersMethod, s.window.Shards[layout.LinkShard][linkShard].Holders[0], uint32(linkShard))
	if err != nil {
		return err
	}
	defer stream.Close()
	if s.peers[linkShard].response.Data, err = codec.ReadMessage(stream, nil); err != nil {
		return err
	}
	return stream.readEnd()
}

// decodeOwners gives each fragment its owners from the responses of the joins.
func (s *source) decodeOwners() error {
	responseBytes := 0
	for index := range s.peers {
		responseBytes += len(s.peers[index].response.Data)
	}
	s.owners = make([]record.Owner, 0, responseBytes/len(record.SubjectDigest{}))
	for index := range s.fragments {
		f := &s.fragments[index]
		peer := &s.peers[f.linkShard]
		f.ownerStart, s.owners = uint32(len(s.owners)), peer.decoder.ReadOwners(s.owners, &peer.response)
		if f.ownerEnd = uint32(len(s.owners)); peer.response.Failed {
			return errInvalidMessage
		}
		if index%paceFragmentCount == 0 {
			s.pacer.yieldIfDue()
		}
	}
	for index := range s.peers {
		s.peers[index].response.Data = nil
	}
	return nil
}

// splitSegment adds the rows of input to the splitter.
func (s *source) splitSegment(input *splitInput, pace func() error) error {
	fragments := s.fragments[input.fragmentStart:input.fragmentEnd]
	findOwners := func(traceID *[16]byte) ([]record.Owner, error) {
		// A mask or a scrub has removed the rows of the skipped fragments.
		for ; len(fragments) > 0; fragments = fragments[1:] {
			if f := &fragments[0]; f.traceID == *traceID {
				return s.owners[f.ownerStart:f.ownerEnd:f.ownerEnd], nil
			}
		}
		return nil, errors.New("a row has a trace that the join has not received")
	}
	return input.snapshot.SplitRows(s.splitter, uint32(input.partition), input.offsets, s.view, findOwners, pace)
}

func (s *source) splitRows(rowCount int64) error {
	maxBytes, startedAt := maxSliceExpansion*s.host.maxWeight, time.Now()
	workerCount := min(s.countWorkers(), int(rowCount/s.host.minWorkerRowCount)+1)
	s.splitter = segment.NewSplitter(segment.SplitterOptions{
		ShardCount: len(s.window.Shards[layout.RowShard]), ExpectedRowCount: rowCount / int64(workerCount),
		RouteKey: func(key uint64) uint32 { return s.window.RouteKey(layout.RowShard, key) },
	})
	var startedCount atomic.Int64
	err := s.forEachIndex(workerCount, func(int) (err error) {
		pacer := s.startPacer()
		defer pacer.stop()
		pace := func() error {
			if s.splitter.SizeBytes() > maxBytes && !s.IsSmallest {
				return fmt.Errorf("%w: its slices exceed %d bytes", errTooLarge, maxBytes)
			}
			return pacer.checkProgress()
		}
		for count := startedCount.Add(1); err == nil && count <= int64(len(s.inputs)); count = startedCount.Add(1) {
			err = s.splitSegment(&s.inputs[count-1], pace)
		}
		return err
	})
	if err != nil {
		return err
	}
	s.splitter.Finish()
	s.sent.RowCount, s.fragments, s.owners = s.splitter.RowCount(), nil, nil
	s.updateResult(func(r *result) {
		r.Sent, r.IsNearLimit, r.Split = s.sent, s.splitter.SizeBytes() > maxBytes/2, work{s.sent.RowCount, time.Since(startedAt)}
	})
	close(s.isSplit)
	s.notePhaseEnd(splitPhase)
	return nil
}

func (a *attempt) sendSlices(to cluster.NodeID, _ uint32, w io.Writer) error {
	if err := a.waitFor(a.source.isSplit); err != nil {
		return err
	}
	return a.source.splitter.WriteSlices(w, a.listBuiltShards(layout.RowShard, to))
}

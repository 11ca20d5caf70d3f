package regroup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/split"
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
	// The weight limit divided by sharedBytesDivisor is SplitterOptions.MaxSharedBytes. A builder holds that much for each source.
	sharedBytesDivisor = 48
)

var errInvalidMessage = errors.New("invalid message of a join")

// source reads the storage replicas of one node.
type source struct {
	*attempt
	pacer *pacer
	// peers has an element for each link shard.
	peers []joinPeer
	// fragments holds a trace for each sequence of its rows, in storage order. Those
	// before it are consumed, and the last of them had traceID and owners.
	fragments []fragment
	traceID   [16]byte
	owners    []record.Owner
	sent      counts

	splitter *split.Splitter
	// isSplit is closed once splitter has all rows.
	isSplit chan struct{}
}

type fragment struct {
	traceID   [16]byte
	linkShard uint32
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
	return s.splitRows(snapshots, rowCount)
}

func (s *source) sendSections(snapshots []*store.Snapshot) error {
	var buffer store.PageBuffer
	for index, input := range s.Ranges {
		if err := snapshots[index].ForEachTraceID(input.Offsets, s.addTraces); err != nil {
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
		s.fragments = append(s.fragments, fragment{ids[index], linkShard})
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

// findOwners implements split.Input.FindOwners. It skips the fragments that a mask or a scrub has removed.
func (s *source) findOwners(traceID *[16]byte) ([]record.Owner, error) {
	for s.traceID != *traceID {
		if len(s.fragments) == 0 {
			return nil, errors.New("a row has a trace that the join has not received")
		}
		peer := &s.peers[s.fragments[0].linkShard]
		s.traceID, s.owners, s.fragments = s.fragments[0].traceID, peer.decoder.ReadOwners(s.owners[:0], &peer.response), s.fragments[1:]
		if peer.response.Failed {
			return nil, errInvalidMessage
		}
	}
	return s.owners, nil
}

func (s *source) splitRows(snapshots []*store.Snapshot, rowCount int64) error {
	maxBytes, startedAt := maxSliceExpansion*s.host.maxWeight, time.Now()
	sharedBytes := int(s.host.maxWeight / sharedBytesDivisor)
	if s.IsSmallest {
		// The round cannot shrink. Its distinct values are bounded by its batches, and their copies are not.
		sharedBytes = math.MaxInt
	}
	s.splitter = split.NewSplitter(split.Options{
		ShardCount: len(s.window.Shards[layout.RowShard]), ExpectedRowCount: rowCount, MaxSharedBytes: sharedBytes,
		RouteKey: func(key uint64) uint32 { return s.window.RouteKey(layout.RowShard, key) },
		Pace: func() error {
			if s.splitter.SizeBytes() > maxBytes && !s.IsSmallest {
				return fmt.Errorf("%w: its slices exceed %d bytes", errTooLarge, maxBytes)
			}
			return s.pacer.checkProgress()
		},
	})
	for index, input := range s.Ranges {
		if err := snapshots[index].SplitRows(s.splitter, uint64(s.Round), uint32(input.Partition), input.Offsets, s.view, s.findOwners); err != nil {
			return err
		}
	}
	s.splitter.Finish()
	s.sent.RowCount, s.fragments = s.splitter.RowCount(), nil
	for index := range s.peers {
		s.peers[index].response.Data = nil
	}
	s.updateResult(func(r *result) {
		r.Sent, r.IsNearLimit, r.Split = s.sent, s.splitter.SizeBytes() > maxBytes/2, work{s.sent.RowCount, time.Since(startedAt)}
	})
	close(s.isSplit)
	return nil
}

func (a *attempt) sendSlices(to cluster.NodeID, _ uint32, w io.Writer) error {
	if err := a.waitFor(a.source.isSplit); err != nil {
		return err
	}
	return a.source.splitter.WriteSlices(w, a.listBuiltShards(layout.RowShard, to))
}

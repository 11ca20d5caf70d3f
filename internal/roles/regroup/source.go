package regroup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/split"
	"github.com/torvik/tombline/internal/stores/store"
)

// A stream of tracesMethod has two sections, the round and its lookahead. Each is messages
// that start with one of these bytes, and then an empty message. The last message is the result of counts.encode.
const (
	// tracesMessage holds trace digests.
	tracesMessage = iota
	// linksMessage holds for each link row its digest, its arrival in seconds and its owners.
	linksMessage
)

const (
	// A message ends at joinMessageBytes.
	joinMessageBytes = 60 << 10
	// maxSliceExpansion times the weight limit bounds the slices of a source. They exceed it
	// only if rows repeat large values, which a page stores once.
	maxSliceExpansion = 3
	// The weight limit divided by sharedBytesDivisor is SplitterOptions.MaxSharedBytes. A builder holds that much for each source.
	sharedBytesDivisor = 48
)

var errInvalidMessage = errors.New("invalid message of a join")

// counts is what one scan has sent to one join.
type counts struct{ traceCount, linkCount int }

func (c counts) encode() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, uint64(c.traceCount)), uint64(c.linkCount))
}

// source reads the partitions of one node, in a scan and then in a split.
type source struct {
	*attempt
	pacer *pacer
	// ranges is prepareRequest.Ranges, or the one range of a link scan.
	ranges []sourceRange
	// snapshots is parallel to ranges. Both tasks read pieces in order.
	snapshots []*store.Snapshot
	pieces    []piece
	// peers has an element for each link shard.
	peers []joinPeer
	// fragments holds a trace for each sequence of its rows, in the order of pieces. Those
	// before it are consumed, and the last of them had traceID and owners.
	fragments []fragment
	traceID   [16]byte
	owners    []record.Owner

	splitter *split.Splitter
	// through is splitResult.Through. It is nil until the split starts.
	through []logpos.Offset
	// traces holds the stream of each link shard from the end of the scan until the split starts.
	traces             atomic.Pointer[[][][]byte]
	isStopped, isSplit atomic.Bool
}

// piece is the offsets of one segment in the element of source.ranges at rangeIndex.
type piece struct {
	rangeIndex int
	offsets    store.Range
	// position is the share of the pieces of that range which precede it.
	position float64
}

type fragment struct {
	traceID   [16]byte
	linkShard uint32
}

// joinPeer is the state of a source for the join of one link shard.
type joinPeer struct {
	// pending is indexed by the kind of message.
	pending [linksMessage + 1][]byte
	// messages has nil for the end of a section.
	messages         [][]byte
	encoder, decoder record.OwnerCodec
	sent             counts
	// response holds an owner list for each digest of a tracesMessage.
	response codec.Decoder
}

func (s *source) releaseSnapshots() {
	for _, snapshot := range s.snapshots {
		snapshot.Release()
	}
	s.snapshots = nil
}

// scanRanges prepares the streams of tracesMethod. The driver calls it once for the source, and for any number of link scans.
func (t *task) scanRanges(request *scanRequest) (*struct{}, error) {
	if request.LinkRange != nil {
		return &struct{}{}, t.scanLinks(*request.LinkRange)
	}
	if err := t.source.openSnapshots(t.ctx); err != nil {
		return nil, err
	}
	t.source.fragments = make([]fragment, 0, t.countSourceRows()/2)
	streams, err := t.source.encodeStreams(t)
	if err == nil {
		t.source.traces.Store(&streams)
	}
	return &struct{}{}, err
}

// scanLinks fails unless the replica has every link row that the source of input would have sent.
func (t *task) scanLinks(input sourceRange) error {
	s := &source{attempt: t.attempt, ranges: []sourceRange{input}}
	defer s.releaseSnapshots()
	if err := s.openSnapshots(t.ctx); err != nil {
		return err
	}
	snapshot := s.snapshots[0]
	if parts := snapshot.ListParts(input.Offsets.After); input.Lookahead > input.Offsets.After &&
		(snapshot.Start() > input.Offsets.After || len(parts) == 0 || parts[len(parts)-1].Offsets.Through < input.Lookahead) {
		return fmt.Errorf("the storage replica of partition %d lacks a part of the offsets (%d, %d]", input.Partition, input.Offsets.After, input.Lookahead)
	}
	streams, err := s.encodeStreams(t)
	if err == nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.linkScans[input.Partition] = streams
	}
	return err
}

// encodeStreams returns the stream of each link shard.
func (s *source) encodeStreams(t *task) ([][][]byte, error) {
	s.pacer, s.peers = t.startPacer(), make([]joinPeer, t.ShardCounts[layout.LinkShard])
	defer s.pacer.stop()
	if err := s.encodeSections(); err != nil {
		return nil, err
	}
	streams := make([][][]byte, len(s.peers))
	for index := range s.peers {
		streams[index], s.peers[index].messages = append(s.peers[index].messages, s.peers[index].sent.encode()), nil
	}
	return streams, nil
}

// openSnapshots sets the snapshots and their pieces. Those alternate, so that a split which stops early advances every partition.
func (s *source) openSnapshots(ctx context.Context) error {
	for index, input := range s.ranges {
		snapshot, _, err := s.host.openReplica(ctx, replicaRequest{input.Partition, input.Offsets.After, input.Lookahead}, time.Time{})
		if err != nil {
			return err
		}
		if s.snapshots = append(s.snapshots, snapshot); snapshot.Through() < input.Lookahead {
			return fmt.Errorf("the storage replica of partition %d ends at offset %d, expected at least %d", input.Partition, snapshot.Through(), input.Lookahead)
		}
		parts := slices.DeleteFunc(snapshot.ListParts(input.Offsets.After), func(p store.Part) bool { return p.Offsets.Through >= input.Offsets.Through })
		parts = append(parts, store.Part{Offsets: input.Offsets})
		after := input.Offsets.After
		for rank, part := range parts {
			if part.Offsets.Through > after {
				s.pieces = append(s.pieces, piece{index, store.Range{After: after, Through: part.Offsets.Through}, float64(rank) / float64(len(parts))})
			}
			after = part.Offsets.Through
		}
	}
	slices.SortStableFunc(s.pieces, func(first, second piece) int { return cmp.Compare(first.position, second.position) })
	return nil
}

func (s *source) encodeSections() error {
	var buffer store.PageBuffer
	for _, next := range s.pieces {
		if err := s.snapshots[next.rangeIndex].ForEachTraceID(next.offsets, s.addTraces); err != nil {
			return err
		}
	}
	for index, input := range s.ranges {
		if err := s.addLinks(s.snapshots[index], input.Offsets, &buffer); err != nil {
			return err
		}
	}
	s.endSection()
	for index, input := range s.ranges {
		if err := s.addLinks(s.snapshots[index], store.Range{After: input.Offsets.Through, Through: input.Lookahead}, &buffer); err != nil {
			return err
		}
	}
	s.endSection()
	return nil
}

// getMessage returns the pending message of kind, to which the caller appends.
func (p *joinPeer) getMessage(kind byte) *[]byte {
	message := &p.pending[kind]
	if len(*message) >= joinMessageBytes {
		// Only a stream with several messages is worth their full size.
		p.messages, *message = append(p.messages, *message), make([]byte, 0, joinMessageBytes+4<<10)
	}
	if len(*message) == 0 {
		*message = append(*message, kind)
	}
	return message
}

func (s *source) endSection() {
	for index := range s.peers {
		peer := &s.peers[index]
		for kind, message := range peer.pending {
			if message != nil {
				peer.messages, peer.pending[kind] = append(peer.messages, message), nil
			}
		}
		peer.messages = append(peer.messages, nil)
	}
}

func (s *source) addTraces(ids [][16]byte) error {
	digester := s.view.Digester()
	for index := range ids {
		digest := digester.DigestTrace(&ids[index])
		linkShard := layout.RouteKey(digest.Hash(), len(s.peers))
		s.fragments = append(s.fragments, fragment{ids[index], linkShard})
		message := s.peers[linkShard].getMessage(tracesMessage)
		*message = append(*message, digest[:]...)
		s.peers[linkShard].sent.traceCount++
	}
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
			peer := &s.peers[layout.RouteKey(record.TraceDigest(row.TraceID).Hash(), len(s.peers))]
			message := peer.getMessage(linksMessage)
			*message = peer.encoder.AppendOwners(binary.AppendUvarint(append(*message, row.TraceID[:]...), row.Time/uint64(time.Second)), row.Owners)
			peer.sent.linkCount++
		}
		if err := errors.Join(err, s.pacer.checkProgress()); err != nil {
			return err
		}
	}
	return nil
}

func (a *attempt) sendTraces(_ cluster.NodeID, request *streamRequest, w io.Writer) error {
	var streams [][][]byte
	if request.Partition != nil {
		a.mutex.Lock()
		streams = a.linkScans[*request.Partition]
		a.mutex.Unlock()
	} else if stored := a.source.traces.Load(); stored != nil {
		streams = *stored
	}
	if streams == nil {
		return errNoResult
	}
	return writeMessages(w, streams[request.LinkShard])
}

// receiveOwners reads from one of nodes, the first of which is the joiner.
func (t *task) receiveOwners(linkShard int, nodes []cluster.NodeID) error {
	return t.readFromAny(ownersMethod, nodes, &streamRequest{Round: t.Round, LinkShard: uint32(linkShard), Joiner: nodes[0]}, func(stream peerStream) (err error) {
		t.source.peers[linkShard].response.Data, err = codec.ReadMessage(stream, nil)
		return err
	})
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

// splitRows prepares the streams of slicesMethod. The driver calls it once, after scanRanges.
func (t *task) splitRows(request *splitRequest) (*splitResult, error) {
	s := t.source
	if s.traces.Swap(nil) == nil {
		return nil, errNoResult
	}
	defer s.releaseSnapshots()
	if err := t.forEachIndex(len(s.peers), func(index int) error { return t.receiveOwners(index, request.JoinNodes[index]) }); err != nil {
		return nil, err
	}
	s.pacer = t.startPacer()
	defer s.pacer.stop()
	maxBytes, startedAt := maxSliceExpansion*s.host.maxWeight, time.Now()
	sharedBytes := int(s.host.maxWeight / sharedBytesDivisor)
	if s.IsSmallest {
		// The round cannot shrink. Its distinct values are bounded by its batches, and their copies are not.
		sharedBytes = math.MaxInt
	}
	shardCount := s.ShardCounts[layout.RowShard]
	s.splitter = split.NewSplitter(split.Options{
		ShardCount: shardCount, ExpectedRowCount: s.countSourceRows(), MaxSharedBytes: sharedBytes,
		RouteKey: func(key uint64) uint32 { return layout.RouteKey(key, shardCount) },
		Pace: func() error {
			if s.splitter.SizeBytes() > maxBytes && !s.IsSmallest {
				return fmt.Errorf("%w: its slices exceed %d bytes", errTooLarge, maxBytes)
			}
			return s.pacer.checkProgress()
		},
	})
	for _, input := range s.ranges {
		s.through = append(s.through, input.Offsets.After)
	}
	for _, next := range s.pieces {
		if next.position > 0 && s.isStopped.Load() {
			break
		}
		if err := s.snapshots[next.rangeIndex].SplitRows(s.splitter, uint64(s.Round), uint32(s.ranges[next.rangeIndex].Partition), next.offsets, s.view, s.findOwners); errors.Is(err, store.ErrUnresolvedSegment) {
			return nil, &failure{Message: err.Error()} // It suspects no node.
		} else if err != nil {
			return nil, err
		}
		s.through[next.rangeIndex] = next.offsets.Through
	}
	s.splitter.Finish()
	s.fragments, s.peers = nil, nil
	s.isSplit.Store(true)
	return &splitResult{work{s.splitter.RowCount(), time.Since(startedAt)}, s.through, s.splitter.SizeBytes() > maxBytes/2}, nil
}

// stopSplit ends the split after its current piece, once each partition has one.
func (t *task) stopSplit(*taskRequest) (*struct{}, error) {
	t.source.isStopped.Store(true)
	return &struct{}{}, nil
}

// isIn reports whether committed has committed the round with all rows that s has split.
func (s *source) isIn(committed *layout.Layout) bool {
	for index, offset := range s.through {
		if committed.GetFrontier(s.ranges[index].Partition) < offset {
			return false
		}
	}
	return committed.Committed == s.Round
}

func (a *attempt) sendSlices(_ cluster.NodeID, request *streamRequest, w io.Writer) error {
	if request.Source != 0 {
		return a.relaySlice(request, w)
	}
	if !a.source.isSplit.Load() {
		return errNoResult
	}
	if err := a.source.splitter.WriteSymbols(w, request.RowShards); err != nil {
		return err
	}
	if request.IsDelimited {
		if err := codec.WriteMessage(w, nil); err != nil {
			return err
		}
	}
	return a.source.splitter.WriteBlocks(w, request.RowShards)
}

package discovery

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
)

// readUnstoredMethod has a partition leader return the link rows of its memory and its spill. It waits for no build and no storage replica.
var readUnstoredMethod = transport.NewMethod[unstoredRequest, leaderResult]("discovery.read_unstored_links")

// Beyond maxSpillResponseBytes, the link rows of a spill are left to readMethod, which streams them.
const maxSpillResponseBytes = 1 << 20

var errLargeSpillResponse = errors.New("the spill has too many link rows for one response")

type unstoredRequest struct {
	Partition partitionStart `json:"partition"`
	// Traces is that of readRequest.
	Traces []byte `json:"-"`
}

func (s *server) handleReadUnstored(ctx context.Context, _ cluster.NodeID, request *unstoredRequest) (*leaderResult, error) {
	var frames bytes.Buffer
	current, err := s.newScan(&readRequest{Traces: request.Traces}, s.tombstones.View(), newFrameWriter(&frames))
	if err != nil {
		return nil, err
	}
	unbuiltRows, spill, err := s.copies.OpenUnstoredLinks(ctx, request.Partition.ID, listHashes(current.selection.Traces))
	if err != nil {
		return nil, err
	}
	defer spill.Release()
	result := &leaderResult{Offset: spill.Through(), UnreadThrough: min(max(spill.Start(), partitionrpc.GetRecoveryOffset(spill.Through())), spill.Through())}
	reader, selection := newWorker(current), current.selection
	selection.After = request.Partition.After
	if err := spill.ScanLinks(ctx, selection, &reader.buffer, func(rows []record.Row, _ store.Range) error {
		if frames.Len() > maxSpillResponseBytes {
			return errLargeSpillResponse
		}
		return reader.addRows(rows, roundRange{})
	}); err != nil {
		frames.Reset()
		result.UnreadThrough = result.Offset
	}
	if err := errors.Join(reader.addRows(unbuiltRows, roundRange{}), reader.flush()); err != nil {
		return nil, err
	}
	result.Frames = frames.Bytes()
	return result, nil
}

// readUnstoredLinks calls visit for the link rows of traces, a readRequest.Traces, that the partition leaders
// have. With those through p.unreadOffsets, which it sets, they cover every acknowledged batch.
func (p *pass) readUnstoredLinks(ctx context.Context, traces []byte, visit func(*row) error) error {
	results, err := p.callLeaders(ctx, leaderDelay, "read the newest links", leaderStep{Traces: traces})
	if err != nil {
		return err
	}
	p.unreadOffsets = make([]logpos.Offset, len(results))
	var frame []byte
	for id, result := range results {
		p.unreadOffsets[id] = result.UnreadThrough
		for input := bytes.NewReader(result.Frames); input.Len() > 0; {
			if frame, err = readFrame(input, frame); errors.Is(err, io.EOF) {
				return errMalformedFrame
			} else if err != nil {
				return err
			}
			if _, err := decodeFrame(frame, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// listHashes returns the hashes of traces, in their order.
func listHashes(traces []record.TraceDigest) []uint64 {
	hashes := make([]uint64, len(traces))
	for index, trace := range traces {
		hashes[index] = trace.Hash()
	}
	return hashes
}

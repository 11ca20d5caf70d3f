package execute

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/roles/query/plan"
)

var (
	// scanMethod reads replicas of the callee.
	scanMethod = transport.NewStreamMethod[scanRequest]("query.scan")
	// delegateMethod makes the callee fan the request out: the second tier.
	delegateMethod = transport.NewStreamMethod[scanRequest]("query.delegate")
)

type scanRequest struct {
	Task *plan.Task `json:"task"`
	// Origin, unless 0, is the node whose delegate sends the request.
	Origin cluster.NodeID `json:"origin,omitempty"`
	fanout.Request
}

// summary is the last frame of a response.
type summary struct {
	fanout.Report
	Next  *query.Cursor `json:"next,omitempty"`
	Count uint64        `json:"count,omitempty"`
}

// A response is a sequence of frames: type (1 byte), payload size (4 bytes,
// little-endian), payload.
const (
	// frameAlive and frameProgress are empty. One of them is sent at each
	// heartbeatInterval: frameProgress if a page was read since the last, for this
	// request or for one that it is queued behind.
	frameAlive = iota + 1
	frameProgress
	// frameRows holds a positioned batch.
	frameRows
	// frameGroups holds groups: key size (uvarint), key, statistics size (uvarint), statistics, count (uvarint).
	frameGroups
	// frameSummary holds a summary in JSON.
	frameSummary
	// frameOverload replaces the result of a node that has no memory for it. The query
	// then fails, because asking the other replicas would add to the overload.
	frameOverload
	// frameUnresolved replaces a result that would have rows of provisional traces. So would that of any other replica.
	frameUnresolved
	// frameUnknownShards replaces the result of a request that the node cannot restore; see fanout.ShardListCache.
	frameUnknownShards

	frameHeaderBytes = 5
	// maxFrameBytes leaves room for the largest record that ingest accepts.
	maxFrameBytes = 256 << 20
	// rowFrameBytes is the size of the rows at which a frameRows ends.
	rowFrameBytes = 1 << 20
	minWriteBytes = 64 << 10
	// resultReadBytes is the read buffer of any response but a stream.
	resultReadBytes = 4 << 10
	// A stream is written and read streamWriteBytes at a time. Up to about deliveredRowCount rows
	// that have arrived together are delivered together, because each delivery wakes other goroutines.
	streamWriteBytes  = 256 << 10
	deliveredRowCount = 1024
	heartbeatInterval = 100 * time.Millisecond
)

var (
	errMalformedResponse = errors.New("malformed query response")
	errUnknownShards     = errors.New("the node lacks an abbreviated list of shards")
)

func beginFrame(buffer []byte, frameType byte) []byte {
	return append(buffer[:0], frameType, 0, 0, 0, 0)
}

func encodeRowFrame(buffer []byte, rows []record.Row) []byte {
	return appendRowFrame(buffer[:0], rows)
}

// appendRowFrame appends a complete frameRows.
func appendRowFrame(frames []byte, rows []record.Row) []byte {
	start := len(frames)
	frames = record.AppendPositionedBatch(append(frames, frameRows, 0, 0, 0, 0), rows)
	endFrame(frames[start:])
	return frames
}

// frameWriter sends the frames of one response. It is safe for concurrent use.
type frameWriter struct {
	output      io.Writer
	semaphore   platform.Semaphore
	hasProgress atomic.Bool
	// queuedCount is the workers of the request that wait for the worker budget of the
	// node. They progress while turnCount, if it is not nil, rises.
	queuedCount atomic.Int32
	turnCount   atomic.Pointer[atomic.Uint64]
	// isAlwaysProgressing makes every heartbeat a frameProgress.
	isAlwaysProgressing atomic.Bool
}

// respond calls handle and sends heartbeats until it returns.
func respond(ctx context.Context, output io.Writer, handle func(*frameWriter) error) error {
	writer := &frameWriter{output: output, semaphore: platform.NewSemaphore(1)}
	handled, stopped := make(chan struct{}), make(chan struct{})
	// Most requests end before the first heartbeat, and then start no goroutine.
	firstHeartbeat := time.AfterFunc(heartbeatInterval, func() {
		defer close(stopped)
		writer.sendHeartbeats(ctx, handled)
	})
	err := handle(writer)
	if close(handled); !firstHeartbeat.Stop() {
		<-stopped
	}
	if errors.Is(err, errMemoryExhausted) {
		return writer.writeFrame(ctx, beginFrame(nil, frameOverload))
	} else if errors.Is(err, provisional.ErrUnresolved) {
		return writer.writeFrame(ctx, beginFrame(nil, frameUnresolved))
	} else if errors.Is(err, errUnknownShards) {
		return writer.writeFrame(ctx, beginFrame(nil, frameUnknownShards))
	}
	return err
}

// sendHeartbeats sends one heartbeat at once, and further ones until handled is closed.
func (w *frameWriter) sendHeartbeats(ctx context.Context, handled <-chan struct{}) {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for seenTurnCount := uint64(0); ; {
		if turnCount := w.turnCount.Load(); turnCount != nil {
			previous := seenTurnCount
			if seenTurnCount = turnCount.Load(); seenTurnCount != previous && w.queuedCount.Load() > 0 {
				w.recordProgress()
			}
		}
		frameType := byte(frameAlive)
		if w.hasProgress.Swap(false) || w.isAlwaysProgressing.Load() {
			frameType = frameProgress
		}
		if w.writeFrame(ctx, beginFrame(nil, frameType)) != nil {
			return
		}
		select {
		case <-handled:
			return
		case <-ticker.C:
		}
	}
}

func (w *frameWriter) recordProgress() {
	if !w.hasProgress.Load() {
		w.hasProgress.Store(true)
	}
}

// endFrame completes the header of frame, which beginFrame started.
func endFrame(frame []byte) []byte {
	binary.LittleEndian.PutUint32(frame[1:], uint32(len(frame)-frameHeaderBytes))
	return frame
}

func (w *frameWriter) writeFrame(ctx context.Context, frame []byte) error {
	return w.writeBytes(ctx, endFrame(frame))
}

func (w *frameWriter) writeBytes(ctx context.Context, frames []byte) error {
	if err := w.semaphore.Acquire(ctx); err != nil {
		return err
	}
	defer w.semaphore.Release()
	_, err := w.output.Write(frames)
	return err
}

// writeResult sends all of result, and then report.
func (w *frameWriter) writeResult(ctx context.Context, report fanout.Report, result *partialResult) error {
	rows := make([]record.Row, len(result.top.entries))
	for index, entry := range result.top.entries {
		rows[index] = *entry.row
	}
	if len(result.top.resources) > 0 {
		record.GroupByLargeResource(rows)
	}
	// Each write wakes the receiver, so the frames of a small result share one.
	var frame, pending []byte
	addFrame := func() (err error) {
		if len(pending) == 0 && len(frame) >= minWriteBytes {
			return w.writeBytes(ctx, endFrame(frame))
		}
		if pending = append(pending, endFrame(frame)...); len(pending) >= minWriteBytes || frame[0] == frameSummary {
			err, pending = w.writeBytes(ctx, pending), pending[:0]
		}
		return err
	}
	var previousResource []byte
	for len(rows) > 0 {
		rowCount := 0
		for sizeBytes := 0; rowCount < len(rows) && sizeBytes < rowFrameBytes; rowCount++ {
			row := &rows[rowCount]
			if sizeBytes += measureRow(row); result.top.sharesResourceOf(row) && record.EqualBytes(row.Resource, previousResource) {
				sizeBytes -= len(row.Resource)
			}
			previousResource = row.Resource
		}
		frame = encodeRowFrame(frame, rows[:rowCount])
		if err := addFrame(); err != nil {
			return err
		}
		rows = rows[rowCount:]
	}
	// Small frames let the receiver refuse a result before it holds all of it.
	groups := &result.groups
	frame = beginFrame(slices.Grow(frame[:0], min(len(groups.Keys)+4*len(groups.Counters), rowFrameBytes)), frameGroups)
	for index, counter := range groups.Counters {
		frame = expression.AppendGroup(frame, groups.GetKey(index), counter)
		if index+1 == len(groups.Counters) || len(frame) >= rowFrameBytes {
			if err := addFrame(); err != nil {
				return err
			}
			frame = beginFrame(frame, frameGroups)
		}
	}
	payload, err := json.Marshal(summary{Report: report, Next: result.top.next, Count: result.count})
	if err != nil {
		return err
	}
	frame = append(beginFrame(frame, frameSummary), payload...)
	return addFrame()
}

// readFrame reads one frame. The payload reuses buffer.
func readFrame(input io.Reader, buffer []byte) (frameType byte, payload []byte, err error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return 0, nil, err
	}
	size := int(binary.LittleEndian.Uint32(header[1:]))
	if size > maxFrameBytes {
		return 0, nil, fmt.Errorf("%w: frame of %d bytes", errMalformedResponse, size)
	}
	payload = slices.Grow(buffer[:0], size)[:size]
	_, err = io.ReadFull(input, payload)
	return header[0], payload, err
}

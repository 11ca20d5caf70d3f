package query

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// hedgeDelay is how long a node may show no progress before another replica
	// is asked too. It spans two heartbeats.
	hedgeDelay = 250 * time.Millisecond
	// silenceTimeout ends a call that has received no frame.
	silenceTimeout = 3 * time.Second
	// progressTimeout ends a call that has received only frameAlive.
	progressTimeout = 10 * time.Second
	// suspicionPeriod is how long a node that failed or stalled is asked last.
	suspicionPeriod = 10 * time.Second
)

var (
	errSilent     = errors.New("the node does not answer")
	errNoProgress = errors.New("the node makes no progress")
)

// call is one request to one node.
type call struct {
	node    cluster.NodeID
	method  transport.StreamMethod[scanRequest]
	request scanRequest
	// memory, if not nil, is charged for the result.
	memory *reservation
	// firstFrameTimeout replaces silenceTimeout until a frame arrives, unless it is 0.
	firstFrameTimeout time.Duration
	// deadline, unless zero, ends the call with errPartialTimeout.
	deadline time.Time
	// onProgress, if not nil, is called for each frame other than frameAlive.
	onProgress func()
	// receiver gets the rows of operationStream. onRows, if not nil, is called before it does.
	receiver *rowReceiver
	onRows   func()
}

// fatalError marks an error that another replica cannot cure.
type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

func isFatal(err error) bool {
	_, isMarked := errors.AsType[fatalError](err)
	return isMarked || status.Is(err, status.InvalidArgument) || status.Is(err, status.LimitExceeded) || status.Is(err, status.StaleLayout)
}

// execute makes the call. The result has an outcome for each partition.
func (e *Engine) execute(ctx context.Context, call call) (*partialResult, error) {
	callContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if !call.deadline.IsZero() {
		if !time.Now().Before(call.deadline) {
			return nil, errPartialTimeout
		}
		defer time.AfterFunc(time.Until(call.deadline), func() { cancel(errPartialTimeout) }).Stop()
	}
	if call.receiver != nil {
		call.receiver.beginCall()
	}
	result, err := e.readResponse(callContext, call, cancel)
	if isSilent := err != nil && errors.Is(context.Cause(callContext), errSilent); err == nil || isSilent {
		e.recordSilence(call.node, isSilent)
	}
	if err == nil || isFatal(err) || ctx.Err() != nil {
		return result, err
	}
	if cause := context.Cause(callContext); cause != nil {
		err = cause
	}
	if !errors.Is(err, errPartialTimeout) {
		e.suspectNode(call.node)
	}
	return nil, fmt.Errorf("node %s: %w", e.cluster.Map().GetNodeName(call.node), err)
}

func (e *Engine) readResponse(ctx context.Context, call call, cancel context.CancelCauseFunc) (_ *partialResult, err error) {
	if call.firstFrameTimeout == 0 {
		call.firstFrameTimeout = silenceTimeout
	}
	progressTimer := time.AfterFunc(call.firstFrameTimeout, func() { cancel(errSilent) })
	defer progressTimer.Stop()
	stream, err := call.method.Open(ctx, e.transport, transport.To(call.node), &call.request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()

	result := newPartialResult(call.request.Task)
	var chargedBytes int
	defer func() {
		if err != nil {
			_ = call.memory.add(-chargedBytes) // Only growth can fail.
		}
	}()
	lastProgress := time.Now()
	var (
		payload     []byte
		pendingRows []record.Row
	)
	bufferBytes := 4096
	if call.receiver != nil {
		bufferBytes = streamWriteBytes / 2
	}
	input := bufio.NewReaderSize(stream, bufferBytes)
	for {
		var frameType byte
		if frameType, payload, err = readFrame(input, payload); err != nil {
			return nil, err
		}
		// The time that call.receiver takes is not the silence of the node.
		progressTimer.Stop()
		switch frameType {
		case frameAlive:
			if time.Since(lastProgress) > progressTimeout {
				return nil, errNoProgress
			}
		case frameRows:
			if contentBytes := record.MeasureBatchContent(payload); contentBytes > LargeFrameBytes {
				chargedBytes += contentBytes
				err, pendingRows, payload = call.receiveLargeFrame(ctx, payload, contentBytes, result, pendingRows), nil, nil
			} else {
				pendingRows, err = call.receiveRows(payload, result, pendingRows, hasBufferedRowFrame(input))
			}
		case frameGroups:
			err = result.groups.addBinary(payload)
		case frameOverload:
			err = fatalError{errMemoryExhausted}
		case frameSummary:
			progressTimer.Reset(silenceTimeout)
			return result, receiveSummary(payload, result, call.request.Targets, input)
		}
		if err != nil {
			return nil, err
		}
		addedBytes := result.measure() - chargedBytes
		chargedBytes += addedBytes
		if err := call.memory.add(addedBytes); err != nil {
			return nil, fatalError{err}
		}
		if frameType != frameAlive {
			lastProgress = time.Now()
			if call.onProgress != nil {
				call.onProgress()
			}
		}
		progressTimer.Reset(silenceTimeout)
	}
}

func hasBufferedRowFrame(input *bufio.Reader) bool {
	header, _ := input.Peek(min(frameHeaderBytes, input.Buffered())) // It reads nothing.
	return len(header) == frameHeaderBytes && header[0] == frameRows && frameHeaderBytes+int(binary.LittleEndian.Uint32(header[1:])) <= input.Buffered()
}

// receiveLargeFrame is receiveRows for a payload that decodes to contentBytes, which
// it charges first. A stream has no budget, and waits for its turn instead.
func (c *call) receiveLargeFrame(ctx context.Context, payload []byte, contentBytes int, result *partialResult, pendingRows []record.Row) error {
	if err := c.memory.add(contentBytes); err != nil {
		return fatalError{err}
	}
	if c.receiver != nil && c.receiver.admitLargeFrame != nil {
		if c.onRows != nil {
			c.onRows()
		}
		release, err := c.receiver.admitLargeFrame(ctx)
		if err != nil {
			return err
		}
		defer release()
	}
	_, err := c.receiveRows(payload, result, pendingRows, false)
	return err
}

// receiveRows adds the rows of payload to result, or delivers them after pendingRows. If hasNextFrame,
// it may instead return all of them, as the pendingRows of that frame.
func (c *call) receiveRows(payload []byte, result *partialResult, pendingRows []record.Row, hasNextFrame bool) ([]record.Row, error) {
	var batch record.Batch
	if err := record.DecodePositionedBatch(&batch, payload); err != nil {
		return nil, err
	}
	rows := batch.Rows
	if c.receiver == nil {
		for index := range rows {
			result.top.add(topEntry{key: result.top.getKey(&rows[index]), row: &rows[index]})
		}
		return nil, nil
	}
	if pendingRows != nil {
		rows = append(slices.Grow(pendingRows, deliveredRowCount-len(pendingRows)), rows...)
	}
	// The size of the content bounds the memory of rows that compress well.
	if hasNextFrame && len(rows)+len(batch.Rows) <= deliveredRowCount && len(batch.Buffer) <= len(batch.Rows)*rowFrameBytes/deliveredRowCount {
		return rows, nil
	}
	if c.onRows != nil {
		c.onRows()
	}
	if err := c.receiver.deliverRows(rows); err != nil {
		return nil, fatalError{err}
	}
	return nil, nil
}

func receiveSummary(payload []byte, result *partialResult, targets []target, stream io.Reader) error {
	var summary summary
	if err := json.Unmarshal(payload, &summary); err != nil {
		return errMalformedResponse
	}
	missingCount := 0
	for _, target := range targets {
		if target.isPartition() {
			missingCount++
		}
	}
	for _, outcome := range summary.Outcomes {
		if len(outcome.Shards) == 0 {
			missingCount--
		}
	}
	if missingCount != 0 {
		return errMalformedResponse
	}
	result.outcomes, result.count = summary.Outcomes, summary.Count
	if summary.Next != nil {
		result.top.exclude(*summary.Next)
	}
	// Reading to the end lets the transport reuse the connection.
	_, err := io.Copy(io.Discard, stream)
	return err
}

func (e *Engine) suspectNode(node cluster.NodeID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.suspectedAt[node] = time.Now()
}

func (e *Engine) isSuspected(node cluster.NodeID) bool {
	if e.cluster.IsDown(node) {
		return true
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	suspectedAt, found := e.suspectedAt[node]
	if found && time.Since(suspectedAt) > suspicionPeriod {
		delete(e.suspectedAt, node)
		return false
	}
	return found
}

// listStorageNodes returns the nodes with an active storage replica of
// partition, in the order of the map but with suspected nodes last.
func (e *Engine) listStorageNodes(id cluster.PartitionID) []cluster.NodeID {
	partition := e.cluster.Map().FindPartition(id)
	if partition == nil {
		return nil
	}
	return cluster.OrderForFailover(partition.ListStorageNodes(), e.isSuspected)
}

// callSpill makes call, which has one target, at the leader of that partition.
// It fails after sourceTimeout without progress. The outcome is a success.
func (e *Engine) callSpill(ctx context.Context, call call) (*partialResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(sourceTimeout, cancel)
	defer timer.Stop()
	call.method, call.request.FromSpill, call.deadline = scanMethod, true, time.Time{}
	call.onProgress = func() { timer.Reset(sourceTimeout) }
	call.onRows = func() { timer.Stop() }
	var result *partialResult
	err := e.router.CallLeader(ctx, call.request.Targets[0].Partition, func(ctx context.Context, leader cluster.NodeID) (err error) {
		call.node = leader
		if result, err = e.execute(ctx, call); err != nil {
			return err
		}
		return result.findFailure()
	})
	if err != nil {
		return nil, fmt.Errorf("spill: %w", err)
	}
	return result, nil
}

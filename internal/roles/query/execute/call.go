package execute

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/query/plan"
)

// mergedResult is the result of a task over some targets.
type mergedResult = fanout.Result[*partialResult]

// scanClient is the fanout.Operation of one task.
type scanClient struct {
	transport *transport.Transport
	task      *plan.Task
	// memory, unless nil, is charged for the results.
	memory *reservation
	// borrowsRows is that of a query.ScanRequest.
	borrowsRows bool
}

func (c *scanClient) NewValue() *partialResult { return newPartialResult(c.task) }

// Merge frees most of the memory of second, because the nodes mostly report the same groups.
func (c *scanClient) Merge(first, second *partialResult) (*partialResult, error) {
	separateBytes := first.measure() + second.measure()
	if err := first.merge(second); err != nil {
		return first, err
	}
	return first, c.memory.add(first.measure() - separateBytes)
}

func (c *scanClient) Discard(result *partialResult) {
	_ = c.memory.add(-result.measure()) // Only growth can fail.
}

func (c *scanClient) Call(ctx context.Context, call *fanout.Call) (mergedResult, error) {
	response := &responseReader{memory: c.memory, result: mergedResult{Value: c.NewValue()}}
	err := c.send(ctx, call, response, resultReadBytes)
	if err != nil {
		_ = c.memory.add(-response.chargedBytes) // Only growth can fail.
	}
	return response.result, err
}

// streamRows is a fanout.Stream.Call.
func (c *scanClient) streamRows(ctx context.Context, call *fanout.Call, receiver *fanout.Receiver) (fanout.Report, error) {
	response := &responseReader{receiver: receiver, borrowsRows: c.borrowsRows, result: mergedResult{Value: c.NewValue()}}
	err := c.send(ctx, call, response, streamWriteBytes/2)
	return response.result.Report, err
}

// streamAllRows is streamRows for an export, which waits for provisional entries as it does through an outage.
func (c *scanClient) streamAllRows(ctx context.Context, call *fanout.Call, receiver *fanout.Receiver) (fanout.Report, error) {
	report, err := c.streamRows(ctx, call, receiver)
	if errors.Is(err, provisional.ErrUnresolved) {
		return fanout.NewFailedReport(call.Targets, provisional.ErrUnresolved), nil
	}
	return report, err
}

// send makes call, and passes the frames of the response to response.
func (c *scanClient) send(ctx context.Context, call *fanout.Call, response *responseReader, bufferBytes int) error {
	// An export reads each of its lists once.
	if c.task.Stream.UnneededOffsets == nil {
		abbreviated := call.Abbreviate()
		if err := c.sendRequest(ctx, call, abbreviated, response, bufferBytes); abbreviated.OmittedShards == nil || !errors.Is(err, errUnknownShards) {
			return err
		}
	}
	return c.sendRequest(ctx, call, call.Request, response, bufferBytes)
}

func (c *scanClient) sendRequest(ctx context.Context, call *fanout.Call, request fanout.Request, response *responseReader, bufferBytes int) error {
	method := scanMethod
	if call.IsDelegated {
		method = delegateMethod
	}
	stream, err := method.Open(ctx, c.transport, transport.To(call.Node), &scanRequest{Task: c.task, Origin: provisional.FindOrigin(ctx), Request: request})
	if err != nil {
		return err
	}
	defer stream.Close()
	response.input = bufio.NewReaderSize(stream, bufferBytes)
	for frameType := byte(0); frameType != frameSummary; {
		if frameType, response.payload, err = readFrame(response.input, response.payload); err != nil {
			return err
		}
		if err := call.HandleFrame(frameType != frameAlive, func() error { return response.handleFrame(ctx, frameType) }); err != nil {
			return err
		}
	}
	// Reading to the end lets the transport reuse the connection.
	_, err = io.Copy(io.Discard, response.input)
	return err
}

// responseReader decodes the frames of one response.
type responseReader struct {
	input *bufio.Reader
	// payload is that of the current frame.
	payload []byte
	result  mergedResult
	// memory, unless nil, has chargedBytes for result.
	memory       *reservation
	chargedBytes int
	// receiver, unless nil, gets the rows in place of result. pendingRows are delivered with those of the next frame.
	receiver    *fanout.Receiver
	pendingRows []record.Row
	// With borrowsRows, each frame is decoded into batch and delivered alone.
	borrowsRows bool
	batch       record.Batch
}

func (r *responseReader) handleFrame(ctx context.Context, frameType byte) (err error) {
	switch frameType {
	case frameRows:
		if contentBytes := record.MeasureBatchContent(r.payload); contentBytes > LargeFrameBytes {
			err = r.receiveLargeFrame(ctx, contentBytes)
		} else {
			err = r.receiveRows(hasBufferedRowFrame(r.input))
		}
	case frameGroups:
		err = r.result.Value.groups.AddBinary(r.payload)
	case frameOverload:
		err = fanout.MarkFatal(errMemoryExhausted)
	case frameUnresolved:
		err = fanout.MarkFatal(provisional.ErrUnresolved)
	case frameUnknownShards:
		err = errUnknownShards
	case frameSummary:
		return r.receiveSummary()
	}
	if err != nil {
		return err
	}
	return r.charge(r.result.Value.measure() - r.chargedBytes)
}

func (r *responseReader) charge(addedBytes int) error {
	r.chargedBytes += addedBytes
	return fanout.MarkFatal(r.memory.add(addedBytes))
}

func hasBufferedRowFrame(input *bufio.Reader) bool {
	header, _ := input.Peek(min(frameHeaderBytes, input.Buffered())) // It reads nothing.
	return len(header) == frameHeaderBytes && header[0] == frameRows && frameHeaderBytes+int(binary.LittleEndian.Uint32(header[1:])) <= input.Buffered()
}

// receiveLargeFrame is receiveRows for a payload that decodes to contentBytes, which
// it charges first. A stream has no budget, and waits for a slot instead.
func (r *responseReader) receiveLargeFrame(ctx context.Context, contentBytes int) error {
	if err := r.charge(contentBytes); err != nil {
		return err
	}
	if r.receiver != nil {
		release, err := r.receiver.AdmitLargeFrame(ctx)
		if err != nil {
			return err
		}
		defer release()
	}
	err := r.receiveRows(false)
	r.payload, r.batch = nil, record.Batch{}
	return err
}

// receiveRows adds the rows of r.payload to r.result, or delivers them after r.pendingRows.
// If hasNextFrame, it may instead add them to r.pendingRows.
func (r *responseReader) receiveRows(hasNextFrame bool) error {
	if r.borrowsRows {
		if err := record.DecodePositionedBatch(&r.batch, r.payload); err != nil {
			return err
		}
		return r.receiver.DeliverRows(r.batch.Rows)
	}
	var batch record.Batch
	if err := record.DecodePositionedBatch(&batch, r.payload); err != nil {
		return err
	}
	rows := batch.Rows
	if r.receiver == nil {
		top := &r.result.Value.top
		for index := range rows {
			top.add(topEntry{key: top.getKey(&rows[index]), row: &rows[index]})
		}
		return nil
	}
	if r.pendingRows != nil {
		rows, r.pendingRows = append(slices.Grow(r.pendingRows, deliveredRowCount-len(r.pendingRows)), rows...), nil
	}
	// The size of the content bounds the memory of rows that compress well.
	if hasNextFrame && len(rows)+len(batch.Rows) <= deliveredRowCount && len(batch.Buffer) <= len(batch.Rows)*rowFrameBytes/deliveredRowCount {
		r.pendingRows = rows
		return nil
	}
	return r.receiver.DeliverRows(rows)
}

func (r *responseReader) receiveSummary() error {
	var summary summary
	if err := json.Unmarshal(r.payload, &summary); err != nil {
		return errMalformedResponse
	}
	r.result.Report, r.result.Value.count = summary.Report, summary.Count
	if summary.Next != nil {
		r.result.Value.top.exclude(*summary.Next)
	}
	return nil
}

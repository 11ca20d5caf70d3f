package discovery

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

// A delegate only multiplies a call. It has no state and makes no failover: the
// caller repeats by itself whatever has not succeeded, so it alone judges a failure.

// leaderStepMethod runs a step on the leaders of several partitions. The response has those that succeed within delegateTimeout.
var leaderStepMethod = transport.NewMethod[leaderStepRequest, []leaderResult]("discovery.call_leaders")

// delegateTimeout spans a cut and a build.
const delegateTimeout = 4 * time.Second

type leaderStepRequest struct {
	Step       leaderStep       `json:"step"`
	Partitions []partitionStart `json:"partitions"`
}

func (s *server) handleLeaderStep(ctx context.Context, _ cluster.NodeID, request *leaderStepRequest) (*[]leaderResult, error) {
	ctx, cancel := context.WithTimeout(ctx, delegateTimeout)
	defer cancel()
	var (
		mutex   sync.Mutex
		calls   sync.WaitGroup
		results []leaderResult
	)
	startedAt := time.Now()
	for _, partition := range request.Partitions {
		calls.Go(func() {
			// The caller repeats a call that fails.
			_ = s.router.CallLeader(ctx, partition.ID, func(ctx context.Context, leader cluster.NodeID) error {
				result, err := request.Step.callLeader(ctx, s.transport, leader, partition)
				if result.Latency = time.Since(startedAt); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					results = append(results, result)
				}
				return err
			})
		})
	}
	calls.Wait()
	return &results, nil
}

// forwardRead passes each of request.Nodes to its node, and all their frames to output.
func (s *server) forwardRead(ctx context.Context, request *readRequest, output *frameWriter) error {
	calls, done := sync.WaitGroup{}, make(chan struct{})
	for index := range request.Nodes {
		calls.Go(func() {
			single := *request
			single.Nodes = request.Nodes[index : index+1]
			if err := s.copyFrames(ctx, &single, output); err != nil {
				_ = output.writeFailure(single.Nodes[0].Node, err) // If this fails too, the caller lacks a result.
			}
		})
	}
	go func() {
		calls.Wait()
		close(done)
	}()
	for {
		select {
		case <-done:
			return nil
		case <-time.After(progressInterval):
			_ = output.writeFrame(newFrame()) // Without it, the caller would take a silent member for a silent delegate.
		}
	}
}

// copyFrames sends request to its only node. It fails after frameTimeout without a frame.
func (s *server) copyFrames(ctx context.Context, request *readRequest, output *frameWriter) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silenceTimer := time.AfterFunc(frameTimeout, cancel)
	defer silenceTimer.Stop()
	stream, err := readMethod.Open(transport.WithFailover(ctx), s.transport, transport.To(request.Nodes[0].Node), request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for frame := newFrame(); ; silenceTimer.Reset(frameTimeout) {
		if frame, err = readFrame(stream, frame); err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a broken connection.
			return nil
		} else if err != nil {
			return err
		}
		silenceTimer.Stop()
		if err := output.writeFrame(frame); err != nil {
			return err
		}
	}
}

// frameWriter lets several goroutines write whole frames to one stream.
type frameWriter struct {
	mutex  platform.Semaphore
	output io.Writer
}

func newFrameWriter(output io.Writer) *frameWriter {
	return &frameWriter{mutex: platform.NewSemaphore(1), output: output}
}

// writeFrame completes the header of frame, which starts with a result of newFrame.
func (w *frameWriter) writeFrame(frame []byte) error {
	finishFrame(frame)
	w.mutex.AcquireUninterruptibly()
	defer w.mutex.Release()
	_, err := w.output.Write(frame)
	return err
}

func (w *frameWriter) writeFailure(node cluster.NodeID, cause error) error {
	return w.writeFrame(appendResult(newFrame(), &nodeResult{Node: node, Error: status.FromError(cause)}))
}

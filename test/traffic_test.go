package test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/workload"
	"github.com/torvik/tombline/test/harness"
)

// trafficStreamCount is the number of batches that traffic keeps in flight.
const trafficStreamCount = 16

// traffic sends a workload in the background and retries each batch until it is acknowledged.
type traffic struct {
	t     *testing.T
	group errgroup.Group
	// remainingBatchCount is the number of batches that may still be started.
	remainingBatchCount atomic.Int64
	// recordCount is the number of acknowledged records, rejected ones included.
	recordCount atomic.Int64
}

// trafficOptions configures startTraffic.
type trafficOptions struct {
	// firstStream separates the batches from those of other traffic of the same workload.
	firstStream int
	batchCount  int
	// recordsPerSecond limits the rate, unless it is 0.
	recordsPerSecond int
	// onAck, if set, is called for each batch, one call at a time.
	onAck func(*workload.Batch, client.Ack)
}

// startTraffic sends the batches of load directly to the partition leaders, which it learns from nodes.
func startTraffic(t *testing.T, nodes []*harness.Node, load *workload.Workload, options trafficOptions) *traffic {
	t.Helper()
	config := client.SenderConfig{DirectRouting: true, Backoff: client.Backoff{Max: 500 * time.Millisecond}}
	for _, node := range nodes {
		config.URLs = append(config.URLs, node.HTTPURL)
	}
	sender, err := client.NewSender(config)
	if err != nil {
		t.Fatal(err)
	}
	running := &traffic{t: t}
	running.remainingBatchCount.Store(int64(options.batchCount))
	t.Cleanup(func() {
		_ = running.group.Wait() // The context of t is canceled by now.
		sender.Close()
	})
	var interval time.Duration
	if options.recordsPerSecond > 0 {
		interval = time.Second * time.Duration(trafficStreamCount*load.Config().BatchSize) / time.Duration(options.recordsPerSecond)
	}
	var ackMutex sync.Mutex
	for stream := options.firstStream; stream < options.firstStream+trafficStreamCount; stream++ {
		running.group.Go(func() error {
			generator := load.NewGenerator(uint64(stream))
			var batch workload.Batch
			for index := 0; running.remainingBatchCount.Add(-1) >= 0; index++ {
				startedAt := time.Now()
				generator.Next(&batch, startedAt)
				ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
				ack, err := sender.Send(ctx, client.Batch{ID: fmt.Sprint(load.RunID(), "-", stream, "-", index), Signal: client.Signal(batch.Signal.String()), Body: batch.Body})
				cancel()
				if err != nil {
					return err
				}
				running.recordCount.Add(int64(len(batch.Riders)))
				if options.onAck != nil {
					ackMutex.Lock()
					options.onAck(&batch, ack)
					ackMutex.Unlock()
				}
				time.Sleep(interval - time.Since(startedAt))
			}
			return nil
		})
	}
	return running
}

// waitUntilSent returns when every batch is acknowledged.
func (r *traffic) waitUntilSent() {
	r.t.Helper()
	if err := r.group.Wait(); err != nil {
		r.t.Fatalf("send the workload: %v", err)
	}
}

// stop starts no more batches and returns when those in flight are acknowledged.
func (r *traffic) stop() {
	r.t.Helper()
	r.remainingBatchCount.Store(0)
	r.waitUntilSent()
}

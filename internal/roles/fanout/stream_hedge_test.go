package fanout

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestStreamHedgesASlowOrHungNode(t *testing.T) {
	for _, injected := range []fault{isSlow, sendsOnlyHeartbeats} {
		runCluster(t, 4, func(t *testing.T, c *modelCluster) {
			c.commitRound(lastOffset, 4)
			c.setFault(injected, firstStorageID)
			startedAt := time.Now() // The time is virtual.
			if c.requireEachRowOnce(c.streamAll(nil, nil)); time.Since(startedAt) > 4*HedgeDelay || !c.coordinator.isSuspected(firstStorageID) {
				t.Errorf("with fault %d the stream took %v, expected at most %v and a suspected node", injected, time.Since(startedAt), 4*HedgeDelay)
			}
		})
	}
}

func TestStreamOfEquallySlowNodesIsNotHedged(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *modelCluster) {
		c.commitRound(lastOffset, 4)
		c.setFault(isSlow, firstStorageID, firstStorageID+1, firstStorageID+2, firstStorageID+3)
		c.coordinator.config.ObserveFailover = func() { t.Error("a call is hedged") }
		c.requireEachRowOnce(c.streamAll(nil, nil))
	})
}

// runHedgedStream streams the only shard of c. The first call pauses until it is hedged. respond gets 0 for that call, and 1 for the next.
func (c *modelCluster) runHedgedStream(visit VisitFunc, respond func(ctx context.Context, callIndex int, deliver func(...record.Row) error) error) error {
	c.commitRound(lastOffset, 1)
	var mutex sync.Mutex
	var nodes []cluster.NodeID
	_, err := c.coordinator.RunStream(c.t.Context(), Stream{Visit: visit, Call: func(ctx context.Context, call *Call, receiver *Receiver) (Report, error) {
		_, report, _ := c.readCopies(call)
		if call.Targets[0].IsPartition() {
			return report, nil
		}
		mutex.Lock()
		callIndex := len(nodes)
		nodes = append(nodes, call.Node)
		if mutex.Unlock(); callIndex == 0 {
			time.Sleep(HedgeDelay + time.Millisecond)
		}
		return report, respond(ctx, callIndex, func(rows ...record.Row) error {
			return call.HandleFrame(true, func() error { return receiver.DeliverRows(rows) })
		})
	}}, c.layouts.Layout(), []Target{{Partition: 0}, {Partition: 1}, {Partition: 2}, {Partition: 3}})
	return err
}

func TestVisitErrorOfTheLosingCallFailsTheStream(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *modelCluster) {
		errRefused := errors.New("the row is refused")
		err := c.runHedgedStream(func([]record.Row, layout.Round) error {
			time.Sleep(50 * time.Millisecond)
			return errRefused
		}, func(_ context.Context, callIndex int, deliver func(...record.Row) error) error {
			time.Sleep(time.Duration(callIndex) * 10 * time.Millisecond)
			return deliver(record.Row{Position: record.Position{Offset: 1}})
		})
		if !errors.Is(err, errRefused) {
			t.Errorf("RunStream() = %v, expected %v", err, errRefused)
		}
	})
}

func TestLargeTargetContinuesOnlyItsFasterCall(t *testing.T) {
	const frameCount, frameRowCount = 100, maxHedgedRowCount / 20
	for fasterIndex := range 2 {
		runCluster(t, 4, func(t *testing.T, c *modelCluster) {
			var rowCount int
			var sentCounts [2]int
			require.NoError(t, c.runHedgedStream(func(rows []record.Row, _ layout.Round) error {
				rowCount += len(rows)
				return nil
			}, func(ctx context.Context, callIndex int, deliver func(...record.Row) error) (err error) {
				for count := &sentCounts[callIndex]; err == nil && *count < frameCount; *count++ {
					rows := make([]record.Row, frameRowCount)
					for index := range rows {
						rows[index].Position = record.Position{Offset: 1, Ordinal: uint32(*count*frameRowCount + index)}
					}
					if err = platform.Sleep(ctx, map[bool]time.Duration{true: 10, false: 15}[callIndex == fasterIndex]*time.Millisecond); err == nil {
						err = deliver(rows...)
					}
				}
				return err
			}))
			if rowCount != frameCount*frameRowCount || sentCounts[fasterIndex] != frameCount || sentCounts[1-fasterIndex] > 11 {
				t.Errorf("%d rows are visited of %v frames, expected %d, and at most 11 frames of the slower call", rowCount, sentCounts, frameCount*frameRowCount)
			}
		})
	}
}

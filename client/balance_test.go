package client

import (
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"
)

func TestNewIngestIDsAvoidASlowPartitionUntilItRecovers(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	synctest.Test(t, func(t *testing.T) {
		const partitionCount, slotCount, fairCount = 8, 8192, 250
		const normalLatency = 30 * time.Millisecond
		sender := newTestSender(t, SenderConfig{DirectRouting: true})
		for partition := range uint16(partitionCount) {
			sender.router.routing.Ranges = append(sender.router.routing.Ranges,
				RoutingRange{FirstSlot: partition * slotCount, LastSlot: partition*slotCount + slotCount - 1, Partition: uint32(partition)})
		}
		// Partition 0 answers after latency, or never if that is 0.
		expectBatchCount := func(latency time.Duration, minCount, maxCount int) {
			t.Helper()
			batchCount := 0
			for range partitionCount * fairCount {
				ingestID := sender.NewIngestID()
				end, delay := sender.router.findPartition(ingestID).latency.beginBatch(), normalLatency
				if sender.router.routing.FindRange(ingestID).Partition == 0 {
					batchCount, delay = batchCount+1, latency
				}
				if delay > 0 {
					time.Sleep(delay)
					end()
				}
			}
			if batchCount < minCount || batchCount > maxCount {
				t.Errorf("at a latency of %v, partition 0 got %d batches, expected %d to %d", latency, batchCount, minCount, maxCount)
			}
		}
		expectBatchCount(normalLatency*5/4, fairCount*3/4, fairCount*5/4)
		expectBatchCount(normalLatency*10, 1, fairCount/4)
		expectBatchCount(normalLatency, fairCount*3/4, fairCount*5/4)
		expectBatchCount(0, 1, fairCount/4)
	})
}

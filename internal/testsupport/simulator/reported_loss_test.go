package simulator

import (
	"testing"
	"time"

	"github.com/torvik/tombline/client"
)

func TestReportedLossCoversOnlyItsOffsetsWindowsAndCounts(t *testing.T) {
	batch := SentBatch{Position: "0:10", SentAt: time.Unix(100, 0), AcknowledgedAt: time.Unix(101, 0)}
	during := client.WindowPeriod{OldestArrival: time.Unix(90, 0), NewestArrival: time.Unix(110, 0)}
	later := client.WindowPeriod{OldestArrival: time.Unix(110, 0), NewestArrival: time.Unix(120, 0)}
	for _, test := range []struct {
		recovery client.Recovery
		expected uint64
	}{
		{client.Recovery{MayBeLostAfter: new(uint64(9))}, 50},
		{client.Recovery{MayBeLostAfter: new(uint64(10))}, 0},
		{client.Recovery{Partition: 1, MayBeLostAfter: new(uint64(9))}, 0},
		{client.Recovery{LostAfter: 5, LostThrough: new(uint64(10))}, 50},
		{client.Recovery{LostAfter: 5, LostThrough: new(uint64(9))}, 0},
		{client.Recovery{DamagedRanges: []client.DamagedRange{{After: 9, Through: 12, MaxLostRecordCount: new(int64(7))}, {After: 12, Through: 20}}}, 7},
		{client.Recovery{DamagedRanges: []client.DamagedRange{{After: 9, Through: 12}}}, 50},
		{client.Recovery{WindowLosses: []client.WindowLoss{{WindowPeriod: during, MaxDamagedRecordCount: 7}}}, 7},
		{client.Recovery{WindowLosses: []client.WindowLoss{{WindowPeriod: during, LostShardCount: 1, EstimatedLostRecordCount: 3}}}, 50},
		{client.Recovery{WindowLosses: []client.WindowLoss{{WindowPeriod: during, LostShardCount: 1, LinksLost: true}}}, 0},
		{client.Recovery{WindowLosses: []client.WindowLoss{{WindowPeriod: later, EstimatedLostRecordCount: 3, MaxDamagedRecordCount: 7}}}, 0},
	} {
		if actual := batch.BoundReportedLoss([]client.Recovery{test.recovery}, 50); actual != test.expected {
			t.Errorf("BoundReportedLoss(%+v) = %d, expected %d", test.recovery, actual, test.expected)
		}
	}
}

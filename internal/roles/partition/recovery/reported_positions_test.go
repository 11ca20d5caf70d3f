package recovery

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

func TestOnlyTheUnconfirmedTailOfASeedReportsOtherPositions(t *testing.T) {
	origin := &cluster.Partition{
		LogRecoveryCount: 1, MayBeLostAfter: []logpos.Offset{50}, StorageSuffixes: []cluster.OffsetRange{{After: 50, Through: 55}},
		RecoveredLogSuffixes: []cluster.RecoveredLogSuffix{{SeedThrough: 60, MayBeDeposed: true}},
	}
	for offset, isChanged := range map[logpos.Offset]bool{50: false, 55: false, 56: true, 60: true, 61: false, partitionrpc.ComputeOffset(1, 56): false} {
		reported := GetReportedOffset(origin, offset)
		if stored := restoreStoredOffset(&protocol.AppendResponse{Offset: reported}).Offset; stored != offset || (reported != offset) != isChanged {
			t.Errorf("offset %d is reported as %d and restored as %d, expected a change: %t", offset, reported, stored, isChanged)
		}
	}
}

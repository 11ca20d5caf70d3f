package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestOutcomeFilesExpireByTheArrivalOfTheirBatches(t *testing.T) {
	const fileCount = 200
	files := writeOutcomes(t, vfs.NewMem(), 0, 0)
	for offset := logpos.Offset(1); offset <= fileCount; offset++ {
		outcomes := &partitionrpc.Outcomes{After: offset - 1, History: partitionrpc.History{Through: offset}}
		outcomes.AddRecord(&idempotency.LoggedRecord{LogOffset: offset, Record: idempotency.Record{ArrivalSeconds: uint64(offset)}})
		require.NoError(t, files.appendOutcomes(outcomes))
		files.closeFile()
	}
	var expiry outcomeExpiry
	for _, step := range [][2]int64{{-100, 1}, {1, 1}, {2, 2}, {50, 50}, {50, 50}, {1000, fileCount - minOutcomeFileCount + 1}} {
		cutoffSeconds, expectedOffset := step[0], logpos.Offset(step[1])
		require.NoError(t, files.dropThrough(expiry.findExpiredOffset(files, time.Unix(cutoffSeconds, 0)), minOutcomeFileCount))
		page, err := files.readPage(0)
		if require.NoError(t, err); page[0].Through != expectedOffset {
			t.Errorf("the first offset after the cutoff %d is %d, expected %d", cutoffSeconds, page[0].Through, expectedOffset)
		}
	}
}

package idempotency

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/testsupport/require"
)

const smallReserveBytes = 8 << 20

// smallReserveFS has only smallReserveBytes for the write-ahead logs in /database. It reports that, but fails no write.
type smallReserveFS struct{ vfs.FS }

func (f smallReserveFS) measureLogs() (logBytes uint64) {
	names, _ := f.List("/database") // A missing directory has no logs.
	for _, name := range names {
		if info, err := f.Stat("/database/" + name); err == nil && strings.HasSuffix(name, ".log") {
			logBytes += uint64(info.Size())
		}
	}
	return logBytes
}

func (f smallReserveFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const totalBytes = 1 << 30
	availableBytes := smallReserveBytes - min(f.measureLogs(), smallReserveBytes)
	return vfs.DiskUsage{AvailBytes: availableBytes, UsedBytes: totalBytes - availableBytes, TotalBytes: totalBytes}, nil
}

// The commits overwrite one key, so the content of the database does not grow.
func TestWriteAheadLogsLeaveHalfOfASmallReserve(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		fs, value := smallReserveFS{vfs.NewMem()}, make([]byte, 32<<10)
		database, peakBytes := openDatabase(t, fs, "/database"), uint64(0)
		for range 4 * smallReserveBytes / len(value) {
			batch := database.NewBatch()
			require.NoError(t, errors.Join(batch.Set([]byte{chunkKeyVersion}, value, nil), database.Commit(batch, pebble.Sync), batch.Close()))
			synctest.Wait()
			peakBytes = max(peakBytes, fs.measureLogs())
		}
		if peakBytes > smallReserveBytes/2 {
			violation = fmt.Errorf("the write-ahead logs have taken %d of %d free bytes, expected at most half", peakBytes, smallReserveBytes)
		}
	})
	require.ExpectFailure(t, "the write-ahead logs of a database can use up a small disk reserve", violation)
}

package diskspace

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type fixedSpaceFS struct {
	vfs.FS
	availableBytes uint64
}

func (f fixedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes, TotalBytes: 1 << 40}, nil
}

func TestLinkBacklogLimitFallsWithTheFreeSpace(t *testing.T) {
	const reserveBytes = 256 << 20
	for availableBytes, expected := range map[uint64]int64{reserveBytes: math.MaxInt64, reserveBytes / 4: 16 << 20, reserveBytes/4 - 1: 256 << 10} {
		if actual := NewMonitor(fixedSpaceFS{availableBytes: availableBytes}, "", reserveBytes).GetLinkBacklogLimit(); actual != expected {
			t.Errorf("GetLinkBacklogLimit() = %d with %d free bytes, expected %d", actual, availableBytes, expected)
		}
	}
}

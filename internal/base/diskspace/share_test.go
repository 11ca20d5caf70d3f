package diskspace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestShareIsChargedOnlyForItsOwnGrowthBelowTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		share := NewShare(NewMonitor(fs, "/", 640))
		for _, step := range []struct {
			name                      string
			availableBytes, sizeBytes int64
			isExhausted               bool
		}{
			{"a start below the reserve", 400, 5000, true},
			{"space returns", 900, 5000, false},
			{"growth down to the reserve", 640, 5260, false},
			{"a quarter", 480, 5420, false},
			{"more than a quarter", 470, 5430, true},
			{"expiry", 570, 5330, false},
			{"space returns again", 900, 5330, false},
			{"another writer fills the disk", 0, 5335, false},
			{"it leaves a little", 100, 5335, false},
			{"half of that", 40, 5395, true},
		} {
			fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(step.availableBytes), TotalBytes: 1 << 20})
			if time.Sleep(time.Second); share.IsExhausted(step.sizeBytes) != step.isExhausted {
				t.Errorf("IsExhausted() = %t after %+v", !step.isExhausted, step)
			}
		}
	})
}

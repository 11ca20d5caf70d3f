package partition

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

func TestOnlyOverwrittenBatchesUseTheHeadroomOfTheLog(t *testing.T) {
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 12 << 20, TotalBytes: 1 << 30})
	r := &replica{host: &Host{Config: Config{Disk: diskspace.NewMonitor(fs, "/", 32<<20)}}}
	for _, test := range []struct {
		offset     uint64
		bodyBytes  int
		isAccepted bool
	}{{0, 1 << 10, true}, {0, 6 << 20, false}, {7, 1 << 10, false}} {
		request := &AppendRequest{Body: make([]byte, test.bodyBytes), resentOutcome: idempotency.AppendRecord(nil, &idempotency.Record{Offset: test.offset})}
		if err := r.checkResendSpace(request); (err == nil) != test.isAccepted {
			t.Errorf("checkResendSpace() = %v for %+v", err, test)
		}
	}
}

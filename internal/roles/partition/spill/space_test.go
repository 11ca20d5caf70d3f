package spill

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
)

func TestOnlyOverwrittenBatchesUseTheHeadroomOfTheLog(t *testing.T) {
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 12 << 20, TotalBytes: 1 << 30})
	w := &Writer{log: &raftlog.Log{Node: &raftlog.Node{Disk: diskspace.NewMonitor(fs, "/", 32<<20)}}}
	for _, test := range []struct {
		isOverwritten bool
		bodyBytes     int
		isAccepted    bool
	}{{true, 1 << 10, true}, {true, 6 << 20, false}, {false, 1 << 10, false}} {
		request := &protocol.ResendRequest{Batch: protocol.AppendRequest{Body: make([]byte, test.bodyBytes)}, IsOverwritten: test.isOverwritten}
		if err := w.CheckResendSpace(request); (err == nil) != test.isAccepted {
			t.Errorf("checkResendSpace() = %v for %+v", err, test)
		}
	}
}

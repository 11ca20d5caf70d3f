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

func TestFollowerSpillsTheBatchesThatPrecedeItsRefusal(t *testing.T) {
	const reserveBytes, rangeBytes = 32 << 20, 1 << 20
	for _, test := range []struct {
		availableBytes, spillBytes int64
		isAtLimit, hasSpace        bool
	}{
		{28 << 20, 100 << 20, false, true},
		{23 << 20, 100 << 20, true, true},
		{8 << 20, 100 << 20, true, true},
		{4 << 20, 100 << 20, true, false},
		// Another writer has filled the disk, so the leaders continue and the log needs the headroom.
		{8 << 20, 1 << 20, false, false},
	} {
		fs := vfs.NewMem()
		fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(test.availableBytes), TotalBytes: 1 << 30})
		disk := diskspace.NewMonitor(fs, "/", reserveBytes)
		w := &Writer{log: &raftlog.Log{Node: &raftlog.Node{Disk: disk}}, limits: NewLimits(disk, 1<<30, func() int64 { return test.spillBytes })}
		if err := w.checkRangeSpace(rangeBytes); (err == nil) != test.hasSpace || w.isAtLimit(err != nil) != test.isAtLimit {
			t.Errorf("checkRangeSpace() = %v and isAtLimit() = %t, expected %+v", err, w.isAtLimit(err != nil), test)
		}
	}
}

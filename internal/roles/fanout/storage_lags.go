package fanout

import (
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
)

const (
	// Storage lags if it has not taken the end of a spill after maxPullDuration.
	maxPullDuration = 2 * time.Second
	// A lag that no read of the spill has confirmed for lagExpiry is forgotten.
	lagExpiry = 10 * time.Second
)

// storageLags lists the partitions whose storage replicas are behind their spill. It only
// decides which of the two a read asks first. The zero value is ready for concurrent use.
type storageLags struct {
	mutex       sync.Mutex
	byPartition map[cluster.PartitionID]spillEnd
}

// spillEnd is the last offset of a spill at one time.
type spillEnd struct {
	through logpos.Offset
	readAt  time.Time
}

func (l *storageLags) isLagging(partition cluster.PartitionID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	end, isFound := l.byPartition[partition]
	return isFound && time.Since(end.readAt) < lagExpiry
}

// recordSpill takes the result of a spill, which has dropped what storage holds.
func (l *storageLags) recordSpill(spill TargetResult) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch earlier, isFound := l.byPartition[spill.Partition]; {
	case spill.Start >= spill.Through || isFound && spill.Start >= earlier.through && time.Since(earlier.readAt) < 2*maxPullDuration:
		delete(l.byPartition, spill.Partition)
	case !isFound || time.Since(earlier.readAt) >= maxPullDuration:
		if l.byPartition == nil {
			l.byPartition = map[cluster.PartitionID]spillEnd{}
		}
		l.byPartition[spill.Partition] = spillEnd{spill.Through, time.Now()}
	}
}

func (l *storageLags) forgetPartition(partition cluster.PartitionID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.byPartition, partition)
}

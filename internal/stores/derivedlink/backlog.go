package derivedlink

import (
	"errors"
	"math"
	"sync/atomic"
)

// storedLinkBytes is about the size of a link in its file.
const storedLinkBytes = 64

// ErrBacklogFull is the error of a removal that can wait, and needs a derived link for which there is no space.
var ErrBacklogFull = errors.New("the derived links that wait for their link tombstones have used their share of a disk reserve")

// Backlog measures the links in the Queues of one node. Those are committed without any further
// removal, and a record whose trace has a link tombstone needs none, so a removal can wait for them.
type Backlog struct {
	// GetLimitBytes, unless nil, returns the size above which the Backlog is full. It is negative while that of the ledger is full.
	GetLimitBytes func() int64

	sizeBytes atomic.Int64
}

// CheckSpace returns ErrBacklogFull or nil.
func (b *Backlog) CheckSpace() error {
	if b.GetLimitBytes != nil && b.sizeBytes.Load() > b.GetLimitBytes() {
		return ErrBacklogFull
	}
	return nil
}

// IsLimited reports whether CheckSpace can fail.
func (b *Backlog) IsLimited() bool {
	return b.GetLimitBytes != nil && b.GetLimitBytes() < math.MaxInt64
}

// chargeLocked adds sizeBytes to group and to the Backlog.
func (q *Queue) chargeLocked(group *linkGroup, sizeBytes int64) {
	group.sizeBytes += sizeBytes
	q.config.Backlog.sizeBytes.Add(sizeBytes)
}

func (q *Queue) releaseLocked(groups []*linkGroup) {
	for _, group := range groups {
		q.chargeLocked(group, -group.sizeBytes)
	}
}

// Close removes the links of q from its Backlog. Their files stay.
func (q *Queue) Close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseLocked(q.groups)
}

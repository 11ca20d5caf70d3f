package replicaset

import (
	"errors"
	"syscall"

	"github.com/torvik/tombline/internal/stores/store"
)

// The values of cluster.Acknowledgement.Cause.
const (
	CauseNoLeader  = "no_leader"
	CauseLagging   = "lagging"
	CauseScrubbing = "scrubbing"
	CauseDiskFull  = "disk_full"
	CauseCorrupt   = "corrupt"
	CauseDiverged  = "diverged"
	CauseIOError   = "io_error"

	CauseLinkBacklog = "link_backlog"
)

// ClassifyError returns the cause that a disk error stands for.
func ClassifyError(err error) string {
	if errors.Is(err, syscall.ENOSPC) {
		return CauseDiskFull
	}
	return CauseIOError
}

// ExplainStore returns what holds back the watermark of a store in
// storeStatus, or inputCause if it only waits for its input.
func ExplainStore(storeStatus store.SetStatus, isScrubbing bool, inputCause string) string {
	switch {
	case storeStatus.CorruptRangeCount > 0:
		return CauseCorrupt
	case errors.Is(storeStatus.Err, store.ErrLinkBacklogFull) && !errors.Is(storeStatus.Err, syscall.ENOSPC):
		return CauseLinkBacklog
	case storeStatus.Err != nil:
		return ClassifyError(storeStatus.Err)
	case isScrubbing:
		return CauseScrubbing
	}
	return inputCause
}

package replicaset

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/torvik/tombline/internal/stores/store"
)

func TestFailedScrubReportsAFullDisk(t *testing.T) {
	for scrubError, expected := range map[error]string{syscall.ENOSPC: "disk_full", syscall.EIO: "io_error"} {
		if cause := ExplainStore(store.SetStatus{Err: fmt.Errorf("scrub: %w", scrubError)}, true, CauseLagging); cause != expected {
			t.Errorf("ExplainStore() = %q after %v, expected %q", cause, scrubError, expected)
		}
	}
}

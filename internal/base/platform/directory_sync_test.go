package platform

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestRetryOfAFailedDirectorySyncFails(t *testing.T) {
	injected, failureCount := error(syscall.EIO), 0
	failingOnce := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) (err error) {
		if operation.Kind == errorfs.OpFileSync {
			err, injected = injected, nil
		}
		return err
	}))
	filesystem := GuardDirectorySyncs(failingOnce, func(error) { failureCount++ })
	for attempt := range 2 {
		if err := RemoveDirectory(filesystem, "/export"); !errors.Is(err, syscall.EIO) || failureCount != 1 {
			t.Fatalf("attempt %d returns %v after %d calls of fail, expected EIO and 1", attempt, err, failureCount)
		}
	}
}

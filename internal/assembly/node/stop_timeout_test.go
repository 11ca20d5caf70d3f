package node

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// blockingFS blocks the creation of a directory until released is closed.
type blockingFS struct {
	vfs.FS
	released chan struct{}
}

func (f blockingFS) MkdirAll(string, os.FileMode) error {
	<-f.released
	return os.ErrClosed
}

func TestStopThatWaitsForTheDiskFailsTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := blockingFS{vfs.NewMem(), make(chan struct{})}
		env := simnet.New(1).AddHost("n1").NewEnv(fs)
		var hasFailed atomic.Bool
		env.Fail = func(error) { hasFailed.Store(true) }
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		go func() { _ = Run(ctx, env, Options{DataDirectory: "/data", StopTimeout: time.Minute}) }()
		time.Sleep(time.Hour + time.Minute/2)
		for _, expected := range []bool{false, true} {
			if hasFailed.Load() != expected {
				t.Errorf("Env.Fail was called = %t, expected %t", !expected, expected)
			}
			time.Sleep(time.Minute)
		}
		close(fs.released)
	})
}

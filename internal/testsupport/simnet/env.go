package simnet

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/base/platform"
)

// NewEnv returns an environment on h and fs, with a new metrics registry and
// no log output. Its Fail panics.
//
// To model a power loss, call h.Crash, then CrashClone on a crashable fs, then
// close the node; start the next boot on the clone and a new host from AddHost.
func (h *Host) NewEnv(fs vfs.FS) platform.Env {
	return platform.Env{
		FS:      fs,
		Network: h,
		Now:     time.Now,
		Logger:  slog.New(slog.DiscardHandler),
		Metrics: prometheus.NewRegistry(),
		Phases:  new(phasetrace.Recorder),
		Fail:    func(err error) { panic(err) },
	}
}

// Package platform holds what a node takes from its machine: filesystem,
// network, wall clock, logger and metrics registry. Tests replace them to run a
// whole cluster in one process; timers come from package time, which
// testing/synctest makes virtual.
package platform

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/base/phasetrace"
)

// Network opens TCP connections or simulated ones.
type Network interface {
	Listen(ctx context.Context, address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Env is the environment of one node.
type Env struct {
	FS      vfs.FS
	Network Network
	// Now returns the wall clock time, which may be wrong by hours and may jump.
	// Use it for times that are stored or shown, and time.Since for timeouts.
	Now     func() time.Time
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Phases may be nil except in the environment of a whole node.
	Phases *phasetrace.Recorder
	// Fail stops the node after an error that makes its durable state unknown,
	// such as a failed fsync. It may return; the caller then acknowledges nothing.
	Fail func(error)
	// ReadCPUTimes, unless nil, returns the times of the cores that the process may run on.
	ReadCPUTimes func() (CPUTimes, error)
	// MeasureRunQueueDelay, unless nil, returns the recent mean wait of a runnable goroutine for a core.
	MeasureRunQueueDelay func() time.Duration
	// ObserveStep, unless nil, is called before and after each peer method and control
	// command, on its goroutine, so that a simulation can inject a fault there.
	ObserveStep func(name string, isFinished bool)
}

// BeginStep reports the start of the step name to e.ObserveStep.
func (e *Env) BeginStep(name string) {
	if e.ObserveStep != nil {
		e.ObserveStep(name, false)
	}
}

// EndStep reports the end of the step name to e.ObserveStep.
func (e *Env) EndStep(name string) {
	if e.ObserveStep != nil {
		e.ObserveStep(name, true)
	}
}

// NewSystemEnv returns the environment of this machine with a new metrics
// registry and no log output. Its Fail panics.
func NewSystemEnv() Env {
	return Env{
		FS:      descriptorWaitingFS{vfs.Default},
		Network: tcpNetwork{},
		Now:     time.Now,
		Logger:  slog.New(slog.DiscardHandler),
		Metrics: prometheus.NewRegistry(),
		Phases:  new(phasetrace.Recorder),
		Fail:    func(err error) { panic(err) },

		ReadCPUTimes:         readCPUTimes,
		MeasureRunQueueDelay: new(runQueueMeter).measureDelay,
	}
}

type tcpNetwork struct{}

// Listen declines Multipath TCP, which Go accepts by default. On such a socket
// TCP_INFO describes only the first subflow, and older kernels keep sending after
// a close with SO_LINGER 0, so an erasure could not stop a response (I9).
func (tcpNetwork) Listen(ctx context.Context, address string) (net.Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	return config.Listen(ctx, "tcp", address)
}

func (tcpNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

package cli

import (
	"context"
	"os/signal"
	"syscall"
)

// ignoreTerminalSignals keeps a node running when its terminal closes, a log rotation
// sends SIGHUP, or the reader of its standard error exits.
func ignoreTerminalSignals() { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }

// cancelOnHangup lets "tombline dev" stop its nodes when its terminal closes, unless it runs under nohup.
func cancelOnHangup(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

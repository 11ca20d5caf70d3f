package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

// minSignalInterval separates two signals. timeout(1) sends one to its child and again to its process group.
const minSignalInterval = 100 * time.Millisecond

// watchSignals returns contexts that end at the first and at the second termination
// signal. Until stop is called, neither such a signal nor a closed stderr ends the process.
func watchSignals(progress io.Writer) (first, second context.Context, stop func()) {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM, syscall.SIGQUIT)
	if !signal.Ignored(syscall.SIGHUP) { // nohup(1) ignores it.
		signal.Notify(signals, syscall.SIGHUP)
	}
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	second, cancelSecond := context.WithCancelCause(context.Background())
	first, cancelFirst := context.WithCancelCause(second)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		var firstTime time.Time
		for received := range signals {
			if firstTime.IsZero() {
				firstTime = time.Now()
				cancelFirst(fmt.Errorf("the run received the signal %q", received))
				fmt.Fprintln(progress, "the load ends and open operations continue; a second signal cancels them")
			} else if time.Since(firstTime) >= minSignalInterval {
				cancelSecond(fmt.Errorf("%w by the second signal %q", context.Canceled, received))
			}
		}
	})
	return first, second, func() {
		signal.Stop(signals)
		signal.Stop(brokenPipes)
		close(signals)
		watcher.Wait()
		cancelSecond(nil)
	}
}

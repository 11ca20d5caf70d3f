package main

import (
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestProcessSurvivesTwoSignals(t *testing.T) {
	first, second, stop := watchSignals(io.Discard)
	defer stop()
	process, err := os.FindProcess(os.Getpid())
	require.NoError(t, err)
	require.NoError(t, process.Signal(syscall.SIGTERM))
	<-first.Done()
	time.Sleep(minSignalInterval)
	require.NoError(t, second.Err())
	require.NoError(t, process.Signal(os.Interrupt))
	<-second.Done()
}

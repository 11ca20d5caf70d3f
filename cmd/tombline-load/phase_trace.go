package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/loadtools/load"
)

// startPhaseTrace sets config.Phases, and appends its spans to the file at path until stop. An empty path starts nothing.
func startPhaseTrace(path string, config *load.ServicesConfig) (stop func() error, err error) {
	if path == "" {
		return func() error { return nil }, nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("--phase-file: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	recorder, result := new(phasetrace.Recorder), make(chan error)
	config.Phases = recorder
	go func() { result <- errors.Join(recorder.Stream(ctx, 0, file), file.Close()) }()
	return func() error {
		cancel()
		return <-result
	}, nil
}

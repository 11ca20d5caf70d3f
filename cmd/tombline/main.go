// Command tombline runs a Tombline node or a local cluster, and is the client of its API.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/torvik/tombline/internal/commands/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, cli.NewRootCommand(), os.Args[1:], os.Stdout, os.Stderr))
}

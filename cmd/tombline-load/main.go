// Command tombline-load generates load for a Tombline cluster and checks its answers.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/internal/base/buildinfo"
)

func main() {
	root := &cobra.Command{
		Use:          "tombline-load",
		Short:        "Generate load for a Tombline cluster and check its answers",
		Long:         "Generate load for a Tombline cluster and check its answers.\n\nThe exit code is 1 if the run fails or finds a broken promise.",
		Version:      buildinfo.GetVersion(),
		SilenceUsage: true,
	}
	root.AddCommand(newServicesCommand(), newPhonesCommand(), newPhoneProcessCommand(), newMergeCommand(), newBenchCommand(), newDay30Command(), newVerifyCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

// printReport prints report and returns an error if violationCount is not 0.
func printReport(output io.Writer, report interface{ WriteText(io.Writer) error }, asJSON bool, violationCount int) (err error) {
	if asJSON {
		err = json.NewEncoder(output).Encode(report)
	} else {
		err = report.WriteText(output)
	}
	if violationCount > 0 {
		err = errors.Join(err, fmt.Errorf("found %d violations", violationCount))
	}
	return err
}

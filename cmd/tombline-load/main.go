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
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/buildinfo"
	"github.com/torvik/tombline/internal/loadtools/load"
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

func newMergeCommand() *cobra.Command {
	var asJSON bool
	var retention time.Duration
	var tokenFile string
	var sinceUnixSeconds int64
	var target load.Target
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the outputs of \"services --json\" from generators that ran at the same time",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			reports := make([]*load.ServicesReport, len(paths))
			for index, path := range paths {
				content, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				reports[index] = &load.ServicesReport{}
				if err := json.Unmarshal(content, reports[index]); err != nil {
					return fmt.Errorf("decode %s: %w", path, err)
				}
				if reports[index].Start.IsZero() {
					return fmt.Errorf("%s is no output of \"services --json\"", path)
				}
			}
			merged := load.MergeReports(reports)
			merged.DropPeriodsBefore(time.Unix(sinceUnixSeconds, 0))
			var err error
			if len(target.URLs) > 0 && tokenFile != "" {
				target.Token, err = client.ReadTokenFile(tokenFile)
			}
			if len(target.URLs) > 0 && err == nil {
				err = load.VerifyPeriods(command.Context(), target, merged, retention)
			}
			return errors.Join(err, printReport(command.OutOrStdout(), merged, asJSON, merged.ViolationCount))
		},
	}
	flags := command.Flags()
	flags.BoolVar(&asJSON, "json", false, "print JSON, with the series of seconds")
	flags.StringSliceVar(&target.URLs, "url", nil, "base URLs of the nodes, to check the stored counts of generators that ran with --retention")
	flags.DurationVar(&retention, "retention", 0, "retention of the cluster")
	flags.Int64Var(&sinceUnixSeconds, "since", 0, "compare only the periods from this Unix time on, as after the loss of a generator with its report")
	flags.StringVar(&tokenFile, "token-file", os.Getenv("TOMBLINE_TOKEN_FILE"), "file that holds the bearer token ($TOMBLINE_TOKEN_FILE)")
	flags.StringVar(&target.CAFile, "ca-file", os.Getenv("TOMBLINE_CA_FILE"), "PEM file with the CA certificates for https ($TOMBLINE_CA_FILE)")
	flags.DurationVar(&target.Timeout, "timeout", 3*time.Minute, "timeout of the count of each signal")
	command.MarkFlagsRequiredTogether("url", "retention")
	return command
}

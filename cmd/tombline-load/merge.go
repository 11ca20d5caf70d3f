package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/load"
)

func newMergeCommand() *cobra.Command {
	var asJSON bool
	var retention time.Duration
	var tokenFile string
	var intervals []string
	var target load.Target
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the outputs of \"services --json\" from generators that ran at the same time",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			merged, err := mergeFiles(paths)
			if err != nil {
				return err
			}
			for _, text := range intervals {
				if err := addInterval(merged, text); err != nil {
					return err
				}
			}
			if len(target.URLs) > 0 && tokenFile != "" {
				target.Token, err = client.ReadTokenFile(tokenFile)
			}
			if len(target.URLs) > 0 && err == nil {
				err = load.VerifyPeriods(command.Context(), target, merged, retention)
			}
			merged.AddError(err)
			return errors.Join(merged.Err(), printReport(command.OutOrStdout(), merged, asJSON, merged.ViolationCount))
		},
	}
	flags := command.Flags()
	flags.BoolVar(&asJSON, "json", false, "print JSON, with the series of seconds")
	flags.StringArrayVar(&intervals, "period", nil, "also print the figures of `NAME=FROM,TO`, in Unix seconds with TO exclusive; repeatable")
	flags.StringSliceVar(&target.URLs, "url", nil, "base URLs of the nodes, to check the stored counts of generators that ran with --retention")
	flags.DurationVar(&retention, "retention", 0, "retention of the cluster")
	flags.StringVar(&tokenFile, "token-file", os.Getenv("TOMBLINE_TOKEN_FILE"), "file that holds the bearer token ($TOMBLINE_TOKEN_FILE)")
	flags.StringVar(&target.CAFile, "ca-file", os.Getenv("TOMBLINE_CA_FILE"), "PEM file with the CA certificates for https ($TOMBLINE_CA_FILE)")
	flags.DurationVar(&target.Timeout, "timeout", 3*time.Minute, "timeout of the count of each signal")
	command.MarkFlagsRequiredTogether("url", "retention")
	return command
}

func readServicesReport(path string) (*load.ServicesReport, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	report := &load.ServicesReport{}
	if err := json.Unmarshal(content, report); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	if report.Start.IsZero() {
		return nil, fmt.Errorf("%s is no output of \"services --json\"", path)
	}
	return report, nil
}

// mergeFiles merges the reports at paths. An unreadable one is an error in the result.
func mergeFiles(paths []string) (*load.ServicesReport, error) {
	var reports []*load.ServicesReport
	var readErrors []error
	for _, path := range paths {
		if report, err := readServicesReport(path); err != nil {
			readErrors = append(readErrors, err)
		} else {
			reports = append(reports, report)
		}
	}
	if len(reports) == 0 {
		return nil, errors.Join(readErrors...)
	}
	merged := load.MergeReports(reports)
	for _, err := range readErrors {
		merged.AddError(err)
	}
	return merged, nil
}

// addInterval adds to report the interval that text, a value of --period, describes.
func addInterval(report *load.ServicesReport, text string) error {
	name, bounds, _ := strings.Cut(text, "=")
	var from, to float64
	if _, err := fmt.Sscanf(bounds+"\n", "%f,%f\n", &from, &to); err != nil || int64(from) >= int64(to) {
		return fmt.Errorf("--period %q is malformed, expected NAME=FROM,TO in ascending Unix seconds", text)
	}
	report.AddInterval(name, int64(from), int64(to))
	return nil
}

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/internal/loadtools/bench"
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run the benchmark suite on clusters of its own and print the table of targets",
		Example: `  tombline-load bench --quick
  taskset -c 4-5 tombline-load bench --cpus 0-3 --only ingest,queries --victoria-traces ./victoria-traces --victoria-logs ./victoria-logs`,
		Args: cobra.NoArgs,
	}
	var config bench.Config
	var isQuick bool
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&config.Scenarios, "only", nil, "scenarios to run, of "+strings.Join(bench.ListScenarios(), ", ")+" (default all)")
	flags.BoolVar(&isQuick, "quick", false, "small defaults that test the suite: 1 repeat, time scale 0.1, 1 million records, 100,000 tombstones")
	flags.IntVar(&config.RepeatCount, "repeats", 3, "runs of each measurement")
	flags.Float64Var(&config.TimeScale, "time-scale", 1, "factor for the duration of every load")
	flags.IntVar(&config.RecordCount, "records", 50_000_000, "spans and log records that the queries read")
	flags.IntVar(&config.TombstoneCount, "tombstones", 10_000_000, "tombstones of the scenario \"tombstones\"")
	addBenchmarkFlags(command, &config)
	flags.StringVar(&config.Baseline, "baseline", "", "an earlier tombline program to compare ingest and the scenario \"last-hour\" with")
	flags.BoolVar(&config.SkipErasures, "skip-erasures", false, "file no erasures in the phone and overload scenarios, for a --tombline that keeps linked records")
	flags.StringVar(&config.VictoriaTraces, "victoria-traces", "", "the VictoriaTraces program")
	flags.StringVar(&config.VictoriaLogs, "victoria-logs", "", "the VictoriaLogs program")
	flags.StringVar(&config.Prometheus, "prometheus", "", "the Prometheus program, version 3")
	flags.StringVar(&config.QueryPattern, "queries", "", "regular expression that selects the queries of the scenarios \"reads...\" by name")
	flags.StringVar(&config.PeerDatasetDirectory, "peer-dataset-dir", "", "directory that keeps the peers' copy of the queried records for later runs")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if isQuick {
			setFlagDefaults(command, map[string]string{"repeats": "1", "time-scale": "0.1", "records": "1000000", "tombstones": "100000"})
		}
		if err := prepareBenchmark(command, &config); err != nil {
			return err
		}
		table, err := bench.Run(command.Context(), config)
		if table != nil {
			err = errors.Join(err, table.WriteMarkdown(command.OutOrStdout()))
		}
		return err
	}
	return command
}

func newDay30Command() *cobra.Command {
	command := &cobra.Command{
		Use:   "day30",
		Short: "Measure unit costs and a compressed month on clusters of its own, and project them to 30 days of 3.1M records/s",
		Long: `Measure unit costs and a compressed month on clusters of its own, and project them to 30 days of 3.1M records/s.

Without --cpus, three quarters of the CPUs run clusters, four CPUs each. The exit code is 1 if an answer
is wrong, or with --strict if a prediction of the model is off by over 25%.`,
		Example: "  tombline-load day30 --baseline ./tombline-0.1",
		Args:    cobra.NoArgs,
	}
	var config bench.Day30Config
	var isQuick, isStrict bool
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&config.Variants, "workloads", bench.ListDay30Variants(), "rider models; \"late\" is scattered with device and session IDs and 1% late links")
	flags.BoolVar(&isQuick, "quick", false, "small defaults that test the command")
	flags.BoolVar(&isStrict, "strict", false, "fail if a prediction is off by over 25%")
	flags.IntVar(&config.DenseRiderCount, "dense-riders", 23_328, "riders of the dense block, at 1,364 rows each; a full block has 46,000")
	flags.IntVar(&config.MonthWindowCount, "month-windows", 720, "windows that the compressed month retains")
	flags.DurationVar(&config.WindowPeriod, "window-period", 300*time.Millisecond, "real time of a window of the compressed month")
	flags.IntVar(&config.SampleCount, "samples", 10, "erasures of each series; lookups and searches take three times as many")
	flags.Float64Var(&config.TimeScale, "time-scale", 1, "factor for the duration of the ingest load")
	flags.Float64Var(&config.RebuildMegabytesPerSecond, "rebuild-rate", 0, "MB/s at which one node takes copies of a lost one (default: as measured)")
	flags.StringVar(&config.Baseline, "baseline", "", "a tombline program that does not regroup, to compare with")
	addBenchmarkFlags(command, &config.Config)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if isQuick {
			setFlagDefaults(command, map[string]string{
				"workloads": "late", "dense-riders": "108", "month-windows": "16", "window-period": "700ms", "samples": "2", "time-scale": "0.03",
			})
		}
		if err := prepareBenchmark(command, &config.Config); err != nil {
			return err
		}
		report, err := bench.RunDay30(command.Context(), config)
		if report == nil {
			return err
		}
		if missCount := report.CountMispredictions(); isStrict && missCount > 0 {
			err = errors.Join(err, fmt.Errorf("%d predictions are off by over 25%%", missCount))
		}
		return errors.Join(err, report.WriteMarkdown(command.OutOrStdout()))
	}
	return command
}

func addBenchmarkFlags(command *cobra.Command, config *bench.Config) {
	flags := command.Flags()
	flags.StringVar(&config.Tombline, "tombline", "", "the tombline program (default: the one beside this program)")
	flags.StringArrayVar(&config.CPUSets, "cpus", nil, "CPU `LIST` for the servers, as for taskset; repeat it to run scenarios side by side")
	flags.StringVar(&config.Directory, "dir", os.TempDir(), "directory for temporary data")
	flags.IntVar(&config.BasePort, "base-port", 16000, "first loopback port; each CPU list takes up to 200")
}

// setFlagDefaults sets each flag of values that the command line lacks.
func setFlagDefaults(command *cobra.Command, values map[string]string) {
	for name, value := range values {
		if !command.Flags().Changed(name) {
			cobra.CheckErr(command.Flags().Set(name, value))
		}
	}
}

func prepareBenchmark(command *cobra.Command, config *bench.Config) error {
	if config.Tombline == "" {
		executable, err := os.Executable()
		if err != nil {
			return fmt.Errorf("find the default of --tombline: %w", err)
		}
		config.Tombline = filepath.Join(filepath.Dir(executable), "tombline")
	}
	config.Progress = command.ErrOrStderr()
	debug.SetGCPercent(gcPercent)
	return nil
}

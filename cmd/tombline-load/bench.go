package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"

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
	flags.StringArrayVar(&config.CPUSets, "cpus", nil, "CPU `LIST` for the servers, as for taskset; repeat it to run scenarios side by side")
	flags.IntVar(&config.RepeatCount, "repeats", 3, "runs of each measurement")
	flags.Float64Var(&config.TimeScale, "time-scale", 1, "factor for the duration of every load")
	flags.IntVar(&config.RecordCount, "records", 50_000_000, "spans and log records that the queries read")
	flags.IntVar(&config.TombstoneCount, "tombstones", 10_000_000, "tombstones of the scenario \"tombstones\"")
	flags.StringVar(&config.Tombline, "tombline", "", "the tombline program (default: the one beside this program)")
	flags.StringVar(&config.Baseline, "baseline", "", "an earlier tombline program to compare ingest with")
	flags.StringVar(&config.VictoriaTraces, "victoria-traces", "", "the VictoriaTraces program")
	flags.StringVar(&config.VictoriaLogs, "victoria-logs", "", "the VictoriaLogs program")
	flags.StringVar(&config.PeerDatasetDirectory, "peer-dataset-dir", "", "directory that keeps the peers' copy of the queried records for later runs")
	flags.StringVar(&config.Directory, "dir", os.TempDir(), "directory for temporary data")
	flags.IntVar(&config.BasePort, "base-port", 16000, "first loopback port; each CPU list takes 200")
	command.RunE = func(command *cobra.Command, _ []string) error {
		for name, value := range map[string]string{"repeats": "1", "time-scale": "0.1", "records": "1000000", "tombstones": "100000"} {
			if isQuick && !flags.Changed(name) {
				cobra.CheckErr(flags.Set(name, value))
			}
		}
		if config.Tombline == "" {
			executable, err := os.Executable()
			if err != nil {
				return fmt.Errorf("find the default of --tombline: %w", err)
			}
			config.Tombline = filepath.Join(filepath.Dir(executable), "tombline")
		}
		config.Progress = command.ErrOrStderr()
		debug.SetGCPercent(gcPercent)
		table, err := bench.Run(command.Context(), config)
		if table != nil {
			err = errors.Join(err, table.WriteMarkdown(command.OutOrStdout()))
		}
		return err
	}
	return command
}

package main

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

const (
	closedLoopConcurrency = 32
	openLoopConcurrency   = 1024
	// gcPercent trades memory for fewer collections, which would show as latency.
	gcPercent = 300
)

func newServicesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "services",
		Short: "Send the traffic of 4,000 services, measure the cluster and verify what it stored",
		Example: `  tombline-load services --cluster-file data/cluster.json --duration 60s --erasure-rate 0.25
  tombline-load services --cluster-file data/cluster.json --rate 200000 --lookup-rate 5 --search-rate 1`,
		Args: cobra.NoArgs,
	}
	common := addCommonFlags(command, workload.DefaultBatchSize)
	var config load.ServicesConfig
	flags := command.Flags()
	flags.DurationVar(&config.Duration, "duration", 30*time.Second, "time to send for; unlimited if only --records is given")
	flags.Int64Var(&config.RecordLimit, "records", 0, "stop after this many records and points")
	flags.Float64Var(&config.Rate, "rate", 0, "spans and log records a second in an open loop (default: closed loop)")
	flags.IntVar(&config.Concurrency, "concurrency", 0, fmt.Sprintf("batches in flight (default %d, or at most %d with --rate)", closedLoopConcurrency, openLoopConcurrency))
	flags.IntVar(&config.GeneratorCount, "generators", min(runtime.GOMAXPROCS(0), 4), "goroutines that generate batches")
	flags.Uint64Var(&config.FirstStream, "first-stream", 0, "first stream index; machines that share --seed need disjoint ranges of --generators streams")
	flags.IntVar(&common.workload.RiderCount, "riders", workload.DefaultRiderCount, "number of riders")
	flags.StringVar((*string)(&common.workload.RiderModel), "rider-model", string(workload.Scattered), "scattered over the month, or rides of 20 minutes")
	traits, realistic := &common.workload.Traits, workload.RealisticTraits
	flags.BoolVar(&traits.NamesRootOnly, "name-root-only", realistic.NamesRootOnly, "name the rider in the root span only, not in two thirds of the spans")
	flags.BoolVar(&traits.DeviceAndSessionIDs, "device-and-session-ids", realistic.DeviceAndSessionIDs, "add device.id and session.id to the riders' root spans")
	flags.Float64Var(&traits.LateRootFraction, "late-root-fraction", realistic.LateRootFraction, "share of the riders' root spans that are sent after their trace")
	flags.DurationVar(&traits.MaxLateRootDelay, "late-root-delay", realistic.MaxLateRootDelay, "longest delay of a late root span")
	flags.Float64Var(&traits.TwoRiderFraction, "two-rider-fraction", realistic.TwoRiderFraction, "share of the riders' traces that name a second rider")
	flags.Float64Var(&traits.SharedFraction, "shared-fraction", realistic.SharedFraction, "share of the traces that name 12 riders or more")
	flags.Float64Var(&traits.MergedKeyFraction, "merged-key-fraction", 0, "share of the spans with a rider that use a second subject key, which the first erasure merges into user.id")
	flags.Float64Var(&traits.NonPersonFraction, "non-person-fraction", realistic.NonPersonFraction, "share of the spans without a rider that have a placeholder or an expression as user.id, and of the resources with process.user.id")
	flags.Float64Var(&traits.WrongClockFraction, "wrong-clock-fraction", realistic.WrongClockFraction, "share of the riders whose clock is wrong by up to two years")
	flags.BoolVar(&common.workload.Phones, "phone-batches", false, "each batch comes from one phone; use it with --batch-size 10")
	flags.Float64Var(&common.workload.ReplayFraction, "replay-fraction", 0.02, "share of the records whose event time is up to six hours old")
	flags.Float64Var(&config.RetryFraction, "retry-fraction", 0.05, "share of the requests that repeat an acknowledged batch")
	flags.IntVar(&config.TombstoneCount, "tombstones", 0, "tombstones to load before the run")
	flags.Float64Var(&config.ErasedFraction, "erased-fraction", workload.DefaultErasedFraction, "share of the records that name a rider who is erased before the run; 0 by default with --verify=false")
	flags.Float64Var(&config.ErasureRate, "erasure-rate", 0, "erasures a second, of riders of this run; 20,000 a day is 0.23")
	flags.Float64Var(&config.ProbeRate, "probe-rate", 0.5, "freshness probes a second; 0 by default with --verify=false")
	flags.Float64Var(&config.LookupRate, "lookup-rate", 0, "trace and rider lookups a second")
	flags.Float64Var(&config.SearchRate, "search-rate", 0, "service searches, text searches and grouped counts a second")
	flags.BoolVar(&config.Verify, "verify", true, "check the answers and the stored counts; turn it off to drive another store")
	flags.IntSliceVar(&common.pids, "pids", nil, "local server processes whose CPU time counts (default: from --cluster-file, else as the nodes report it)")
	flags.DurationVar(&config.SettleTime, "settle-time", 5*time.Second, "least time from the last answer to the reading of CPU time")
	flags.BoolVar(&config.SkipUsage, "skip-usage", false, "neither wait for the servers to settle nor read their CPU time; one of many generators is enough for that")
	flags.BoolVar(&config.SkipCounts, "skip-counts", false, "check the answers but not the stored counts, which scans the records of all generators")
	flags.DurationVar(&config.Retention, "retention", 0, "retention of the cluster, if records can expire during the run: count by periods of event time")
	phasePath := flags.String("phase-file", "", "append the phase trace of the batches to this file")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := common.resolve(); err != nil {
			return err
		}
		if common.workload.RiderCount < 1 {
			return fmt.Errorf("--riders is %d, expected at least 1", common.workload.RiderCount)
		}
		if model := common.workload.RiderModel; model != workload.Scattered && model != workload.Rides {
			return fmt.Errorf("--rider-model is %q, expected scattered or rides", model)
		}
		config.Target, config.Workload, config.PIDs, config.Progress = common.target, common.workload, common.pids, command.ErrOrStderr()
		if config.RecordLimit > 0 && !flags.Changed("duration") {
			config.Duration = 0
		}
		if !config.Verify && !flags.Changed("probe-rate") {
			config.ProbeRate = 0
		}
		if !config.Verify && !flags.Changed("erased-fraction") {
			config.ErasedFraction = 0
		}
		if !flags.Changed("concurrency") {
			config.Concurrency = closedLoopConcurrency
			if config.Rate > 0 {
				config.Concurrency = openLoopConcurrency
			}
		}
		debug.SetGCPercent(gcPercent)
		platform.TuneRuntime()
		stopTrace, err := startPhaseTrace(*phasePath, &config)
		if err != nil {
			return err
		}
		report, err := load.RunServices(command.Context(), config)
		err = errors.Join(err, stopTrace())
		if report == nil {
			return err
		}
		return errors.Join(err, printReport(command.OutOrStdout(), report, common.asJSON, report.ViolationCount))
	}
	return command
}

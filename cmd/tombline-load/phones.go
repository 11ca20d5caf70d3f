package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/internal/loadtools/load"
)

const (
	phoneProcessCommandName = "phone-process"
	phoneBatchSize          = 10
)

func newPhonesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "phones",
		Short:   "Run phones that buffer to disk, crash and replay across erasures, and verify the outcome",
		Example: "  tombline-load phones --cluster-file data/cluster.json --phones 2000 --tombstones 1000000",
		Args:    cobra.NoArgs,
	}
	common := addCommonFlags(command, phoneBatchSize)
	var config load.PhonesConfig
	flags := command.Flags()
	flags.StringVar(&config.Directory, "dir", os.TempDir(), "existing directory for the buffers and journals")
	flags.IntVar(&config.ProcessCount, "processes", 4, "sender processes")
	flags.IntVar(&config.PhoneCount, "phones", 400, "phones in all processes together")
	flags.IntVar(&config.RoundCount, "rounds", 2, "times that each phone goes offline and replays")
	flags.IntVar(&config.OnlineBatchCount, "online-batches", 4, "batches that a phone sends in a round before it goes offline")
	flags.IntVar(&config.OfflineBatchCount, "offline-batches", 12, "batches that a phone buffers in a round, spread over six hours of event time")
	flags.Float64Var(&config.EraseFraction, "erase-fraction", 0.2, "share of the riders that are erased in each round")
	flags.Float64Var(&config.RetryFraction, "retry-fraction", 0.05, "share of the batches that are sent again, half at once and half late")
	flags.DurationVar(&config.LateRetryDelay, "late-retry-delay", 5*time.Second, "time from the replay to the late retries")
	flags.Float64Var(&config.CrashProbability, "crash-probability", 0.002, "chance that a process is killed after it buffers or sends a batch")
	flags.IntVar(&config.TombstoneCount, "tombstones", 0, "tombstones to load before the run")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := common.resolve(); err != nil {
			return err
		}
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		config.Target, config.Workload, config.Progress = common.target, common.workload, command.ErrOrStderr()
		config.Command = []string{executable, phoneProcessCommandName}
		report, err := load.RunPhones(command.Context(), config)
		if err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), report, common.asJSON, report.ViolationCount)
	}
	return command
}

func newPhoneProcessCommand() *cobra.Command {
	return &cobra.Command{
		Use:    phoneProcessCommandName,
		Short:  "Run one sender process of the phones command",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return load.RunPhoneProcess(command.Context(), command.InOrStdin())
		},
	}
}

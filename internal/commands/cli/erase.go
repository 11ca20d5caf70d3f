package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

type eraseFlags struct {
	reference, idempotencyKey   string
	allowNewKey, wait, dryRun   bool
	timeout                     time.Duration
	file, resultsFile           string
	columnMappings              []string
	ignoreOtherColumns, literal bool
	includeRelated              bool
	relatedFile, defaultKey     string
}

func newEraseCommand() *cobra.Command {
	var flags eraseFlags
	command := &cobra.Command{
		Use:   "erase {KEY=VALUE... | --file FILE}",
		Short: "Erase every record that names a person",
		Long: `Erase every record that names a person, and drop those that arrive later. An erasure is permanent.

The KEY=VALUE arguments form one erasure. With --file, each row of a CSV or JSON Lines file is one. Its columns
are subject keys (user.id, user.email, ...) or the pair "key" and "value", and optionally "reference".
Running the same file twice files nothing twice. The exit code is 1 if a row was refused.`,
		Example: `  tombline erase user.id=r-1 device.id=d-9 --reference CASE-1042 --wait
  tombline erase --file requests.csv --dry-run
  tombline erase --file requests.csv --column "Rider=user.id" --wait --results results.csv`,
		Args:              refuseMistypedSubcommand,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	options := addClientFlags(command)
	command.RunE = options.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		switch {
		case (flags.file == "") == (len(arguments) == 0):
			return newUsageError("expected either KEY=VALUE arguments or --file")
		case flags.file == "" && flags.resultsFile != "":
			return newUsageError("--results needs --file")
		case flags.file == "" && (flags.defaultKey != "" || len(flags.columnMappings) > 0 || flags.ignoreOtherColumns):
			return newUsageError("--key, --column and --ignore-other-columns need --file")
		case flags.relatedFile != "" && (flags.file == "" || !flags.dryRun):
			return newUsageError("--related needs --file and --dry-run")
		}
		if flags.includeRelated || flags.relatedFile != "" {
			flag := "--related"
			if flags.includeRelated {
				flag = "--include-related"
			}
			if err := requireRiderServices(command.Context(), apiClient, flag); err != nil {
				return err
			}
		}
		if flags.file != "" {
			return eraseFile(command, apiClient, options, flags)
		}
		return eraseSubjects(command, apiClient, options, flags, arguments)
	})
	flagSet := command.Flags()
	flagSet.StringVar(&flags.reference, "reference", "", "case number for the receipt, which must not name the person; with --file, for rows without one")
	flagSet.StringVar(&flags.idempotencyKey, "idempotency-key", "", "a repeated command with this key returns the first erasure")
	flagSet.BoolVar(&flags.allowNewKey, "allow-new-key", false, "make an unknown key a subject key, permanently; needs the scope admin")
	flagSet.BoolVar(&flags.wait, "wait", false, "return when the erasures are completed")
	flagSet.Var((*durationFlag)(&flags.timeout), "timeout", "stop waiting after this time (default: no limit)")
	flagSet.BoolVar(&flags.dryRun, "dry-run", false, "count the matching records, list the identifiers beside KEY=VALUE and erase nothing; needs the scope query")
	flagSet.BoolVar(&flags.includeRelated, "include-related", false, `also erase the identifiers that --dry-run lists as occurring with nobody else; needs "rider-services declare" and the scope query`)
	flagSet.StringVar(&flags.relatedFile, "related", "", "in a dry run of --file, write the identifiers that occur only beside each row to this file, as input for --file")
	flagSet.StringVar(&flags.file, "file", "", `CSV or JSON Lines file with one erasure a row, or "-" for standard input`)
	flagSet.StringVar(&flags.resultsFile, "results", "", "write the result of each row to this CSV file instead of a table")
	flagSet.StringVar(&flags.defaultKey, "key", "", `the subject key of a list without a header, or of a column with a title such as "Rider ID"`)
	flagSet.StringArrayVar(&flags.columnMappings, "column", nil, `NAME=KEY: read column NAME as subject key KEY or as "reference", or skip it with "ignore"; repeatable`)
	flagSet.BoolVar(&flags.ignoreOtherColumns, "ignore-other-columns", false, "skip the columns that are no subject key")
	flagSet.BoolVar(&flags.literal, "literal", false, "accept values that look like a placeholder, a list or the work of a spreadsheet, such as null or 1.23E+15, and after a restore those that do not fit their value_pattern")
	command.MarkFlagsMutuallyExclusive("dry-run", "wait")
	// A repeated command would find no related identifier, and so conflict with the first.
	command.MarkFlagsMutuallyExclusive("file", "idempotency-key", "include-related")
	command.AddCommand(newEraseStatusCommand(options), newEraseListCommand(options), newEraseLookupCommand(options), newEraseSummaryCommand(options), newEraseDropsCommand(options))
	return command
}

func eraseSubjects(command *cobra.Command, apiClient *client.Client, options *clientOptions, flags eraseFlags, arguments []string) error {
	ctx := command.Context()
	subjects, err := parseSubjects(arguments)
	if err != nil {
		return err
	}
	request := client.ErasureRequest{Subjects: subjects, Reference: flags.reference, AllowNewKey: flags.allowNewKey, Literal: flags.literal, IdempotencyKey: flags.idempotencyKey}
	row, err := previewRequest(ctx, apiClient, request, flags.dryRun || flags.includeRelated)
	if err != nil {
		return err
	}
	if flags.dryRun {
		return printDryRun(command, options, row)
	}
	if flags.includeRelated {
		unshared, err := selectRelated(command.ErrOrStderr(), row)
		if err != nil {
			return err
		}
		request.Subjects = append(request.Subjects, unshared...)
	}
	erasure, err := apiClient.FileErasure(ctx, request)
	if err != nil {
		return err
	}
	return showErasure(command, apiClient, options, erasure, flags)
}

// previewRequest passes request through the reader of files, which knows the mistakes of typed and pasted values.
func previewRequest(ctx context.Context, apiClient *client.Client, request client.ErasureRequest, countMatches bool) (*client.ErasureFileRow, error) {
	line, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	response, err := apiClient.EraseFile(ctx, client.ErasureFileRequest{Content: line, DryRun: true, CountMatches: countMatches, FindRelated: countMatches})
	switch {
	case err != nil:
		return nil, err
	case len(response.Rows) != 1:
		return nil, fmt.Errorf("the server returned %d rows, expected 1", len(response.Rows))
	case response.Rows[0].State == client.RowRefused:
		return nil, newUsageError("%s. Nothing was erased", optionsAsFlags.Replace(response.Rows[0].Error))
	}
	return &response.Rows[0], nil
}

// showErasure prints erasure, after waiting for it if flags say so. It prints the last status even if the wait fails.
func showErasure(command *cobra.Command, apiClient *client.Client, options *clientOptions, erasure *client.Erasure, flags eraseFlags) error {
	var waitError error
	if flags.wait && erasure.State != client.ErasureCompleted {
		fmt.Fprintf(command.ErrOrStderr(), "Waiting for erasure %s to complete.\n", erasure.ID)
		ctx, cancel := withOptionalTimeout(command.Context(), flags.timeout)
		defer cancel()
		var latest *client.Erasure
		if latest, waitError = waitWithProgress(ctx, apiClient, erasure.ID, command.ErrOrStderr()); latest != nil {
			erasure = latest
		}
		if errors.Is(waitError, context.DeadlineExceeded) {
			waitError = &exitError{code: exitUnavailable, err: fmt.Errorf("erasure %s is not completed after --timeout %s; it continues in the cluster", erasure.ID, flags.timeout)}
		}
	}
	if options.json {
		return errors.Join(printJSON(command.OutOrStdout(), erasure), waitError)
	}
	return errors.Join(printErasure(command.OutOrStdout(), erasure), waitError)
}

// waitWithProgress is WaitForErasure with a progress bar, and a line whenever an operator is needed for a new reason.
func waitWithProgress(ctx context.Context, apiClient *client.Client, id string, output io.Writer) (*client.Erasure, error) {
	bar, reportedReason := newProgressBar(output, "Consumers acknowledged"), ""
	defer bar.finish()
	return apiClient.WatchErasure(ctx, id, func(erasure *client.Erasure) {
		if erasure.NeedsOperator && erasure.Reason != reportedReason {
			reportedReason = erasure.Reason
			bar.finish()
			fmt.Fprintf(output, "An operator is needed: %s. Run \"tombline erase status %s\" for the remedy.\n", erasure.Reason, id)
		}
		var consumerCount int
		for _, progress := range erasure.Progress {
			consumerCount += progress.ConsumerCount
		}
		bar.update(int64(consumerCount-erasure.BlockerCount), int64(consumerCount))
	})
}

func withOptionalTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout <= 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}

func printErasure(output io.Writer, erasure *client.Erasure) error {
	fields := newTable(output)
	fields.addRow("ID:", erasure.ID)
	fields.addRow("Reference:", erasure.Reference)
	fields.addRow("State:", erasure.State)
	fields.addRow("Requested:", erasure.RequestedAt.Format(time.RFC3339))
	if erasure.CompletedAt != nil {
		fields.addRow("Completed:", erasure.CompletedAt.Format(time.RFC3339))
		addRemovedRecords(fields, erasure.RemovedRecords)
	} else {
		fields.addRow("Reason:", erasure.Reason)
		fields.addRow("Needs operator:", erasure.NeedsOperator)
	}
	if err := fields.flush(); err != nil || !erasure.NeedsOperator {
		return err
	}
	fmt.Fprintln(output)
	blockers := newTable(output, "CONSUMER", "NODE", "PARTITION", "CAUSE", "SINCE")
	var actions []string
	for _, blocker := range erasure.Blockers {
		partition := ""
		if blocker.Partition != nil {
			partition = fmt.Sprint(*blocker.Partition)
		}
		blockers.addRow(blocker.Consumer, blocker.Node, partition, blocker.Cause, formatRelativeTime(blocker.Since, time.Now()))
		if action := blocker.Node + ": " + blocker.Action; !slices.Contains(actions, action) {
			actions = append(actions, action)
		}
	}
	if err := blockers.flush(); err != nil {
		return err
	}
	if hiddenCount := erasure.BlockerCount - len(erasure.Blockers); hiddenCount > 0 {
		fmt.Fprintf(output, "... and %s more\n", formatCount(hiddenCount))
	}
	_, err := fmt.Fprintf(output, "\nActions:\n  %s\n", strings.Join(actions, "\n  "))
	return err
}

func newEraseStatusCommand(options *clientOptions) *cobra.Command {
	var flags eraseFlags
	var showsDrops bool
	command := &cobra.Command{
		Use:   "status ID",
		Short: "Show the state of an erasure and what blocks it",
		Example: `  tombline erase status er-17-3fa9c1d2 --wait --timeout 5m
  tombline erase status er-17-3fa9c1d2 --drops`,
		ValidArgsFunction: options.completeFromCluster(listErasureIDs),
		Args:              requireArguments,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
			if showsDrops {
				return showDrops(command, apiClient, options, arguments[0])
			}
			erasure, err := apiClient.GetErasure(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			return showErasure(command, apiClient, options, erasure, flags)
		}),
	}
	command.Flags().BoolVar(&flags.wait, "wait", false, "return when the erasure is completed")
	command.Flags().Var((*durationFlag)(&flags.timeout), "timeout", "stop waiting after this time (default: no limit)")
	command.Flags().BoolVar(&showsDrops, "drops", false, "show the later arrivals that the erasure has dropped instead, by service")
	command.MarkFlagsMutuallyExclusive("drops", "wait")
	return command
}

func newEraseListCommand(options *clientOptions) *cobra.Command {
	var state, cursor string
	var limit int
	command := &cobra.Command{
		Use:   "list",
		Short: "List erasures, newest first",
		Example: `  tombline erase list --state blocked
  tombline erase list --search 1042 --since 2027-01-01 --json`,
		Args: cobra.NoArgs,
	}
	parseFlags := addErasureFilterFlags(command)
	command.RunE = options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		filter, err := parseFlags()
		if err != nil {
			return err
		}
		if limit < 1 {
			return newUsageError("--limit is %d, expected at least 1", limit)
		}
		listed := client.ErasurePage{Erasures: []client.Erasure{}, NextCursor: &cursor}
		for listed.NextCursor != nil && len(listed.Erasures) < limit {
			filter.State, filter.Cursor, filter.Limit = state, *listed.NextCursor, limit-len(listed.Erasures)
			page, err := apiClient.ListErasures(command.Context(), filter)
			if err != nil {
				return err
			}
			listed.Erasures, listed.NextCursor = append(listed.Erasures, page.Erasures...), page.NextCursor
		}
		if options.json {
			return printJSON(command.OutOrStdout(), listed)
		}
		err = printErasureTable(command.OutOrStdout(), listed.Erasures)
		if listed.NextCursor != nil {
			fmt.Fprintf(command.ErrOrStderr(), "There are more: continue with --cursor %s.\n", *listed.NextCursor)
		}
		return err
	})
	command.Flags().StringVar(&state, "state", "", "only blocked or completed erasures")
	command.Flags().StringVar(&cursor, "cursor", "", "continue an earlier list")
	completeFlag(command, "state", client.ErasureBlocked, client.ErasureCompleted)
	command.Flags().IntVar(&limit, "limit", 50, "number of erasures to list")
	return command
}

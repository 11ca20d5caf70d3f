package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

// addErasureFilterFlags adds the flags that select erasures, and returns the function that parses them.
func addErasureFilterFlags(command *cobra.Command) func() (client.ErasureFilter, error) {
	var filter client.ErasureFilter
	var since, until string
	flags := command.Flags()
	flags.StringVar(&filter.Reference, "reference", "", "only erasures with this reference")
	flags.StringVar(&filter.Search, "search", "", "only erasures whose reference contains this text, whatever the letter case and the punctuation")
	flags.StringVar(&since, "since", "", "earliest time of the request: an age such as 30d, a UTC date with an optional time, or RFC 3339")
	flags.StringVar(&until, "until", "", "end of the times of the request, exclusive, in the forms of --since")
	return func() (_ client.ErasureFilter, err error) {
		now := time.Now()
		if filter.Start, err = parseTime(since, now); err == nil {
			filter.End, err = parseTime(until, now)
		}
		return filter, err
	}
}

func parseSubjects(arguments []string) (subjects []client.Subject, err error) {
	for index, argument := range arguments {
		key, value, found := strings.Cut(argument, "=")
		if !found || key == "" || strings.TrimSpace(value) == "" {
			return nil, newUsageError("argument %d is not KEY=VALUE, such as user.id=r-1", index+1)
		}
		subjects = append(subjects, client.Subject{Key: key, Value: value})
	}
	return subjects, nil
}

func formatRemovedCount(removed client.RemovedRecords) string {
	switch {
	case removed.RemovedRecordCount == nil:
		return "unknown"
	case removed.RemovedRecordCountIsLowerBound:
		return "at least " + formatCount(*removed.RemovedRecordCount)
	}
	return formatCount(*removed.RemovedRecordCount)
}

// addRemovedRecords adds the counts of a completed erasure to fields.
func addRemovedRecords(fields *table, removed client.RemovedRecords) {
	fields.addRow("Removed records:", formatRemovedCount(removed))
	if removed.KeptSharedTraceCount > 0 {
		fields.addRow("Shared traces kept:", formatCount(removed.KeptSharedTraceCount))
	}
}

func printErasureTable(output io.Writer, erasures []client.Erasure) error {
	rows := newTable(output, "ID", "STATE", "REFERENCE", "REQUESTED", "REMOVED", "REASON")
	for _, erasure := range erasures {
		removed := ""
		if erasure.CompletedAt != nil {
			removed = formatRemovedCount(erasure.RemovedRecords)
		}
		rows.addRow(erasure.ID, erasure.State, erasure.Reference, formatRelativeTime(erasure.RequestedAt, time.Now()), removed, erasure.Reason)
	}
	return rows.flush()
}

func newEraseLookupCommand(options *clientOptions) *cobra.Command {
	return &cobra.Command{
		Use:               "lookup KEY=VALUE...",
		Short:             "Find the erasures that cover a person",
		Example:           "  tombline erase lookup user.id=r-1 user.email=ada@example.com",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
			subjects, err := parseSubjects(arguments)
			if err != nil {
				return err
			}
			results, err := apiClient.LookUpSubjects(command.Context(), subjects)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			if options.json {
				return printJSON(output, map[string]any{"results": results})
			}
			for index := 0; err == nil && index < len(results); index++ {
				verdict := map[bool]string{false: "not erased", true: "erased"}[results[index].IsErased]
				isCompleted := func(erasure client.Erasure) bool { return erasure.State == client.ErasureCompleted }
				if len(results[index].Erasures) > 0 && !slices.ContainsFunc(results[index].Erasures, isCompleted) {
					verdict = "filed for erasure, which is not completed"
				}
				if _, err = fmt.Fprintf(output, "Argument %d (%s) is %s.\n", index+1, subjects[index].Key, verdict); len(results[index].Erasures) > 0 {
					err = printErasureTable(output, results[index].Erasures)
				}
			}
			return err
		}),
	}
}

func newEraseSummaryCommand(options *clientOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "summary",
		Short:   "Show the totals of the erasures of a period",
		Example: "  tombline erase summary --since 2027-01-01 --until 2027-04-01",
		Args:    cobra.NoArgs,
	}
	parseFlags := addErasureFilterFlags(command)
	command.RunE = options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		filter, err := parseFlags()
		if err != nil {
			return err
		}
		summary, err := apiClient.SummarizeErasures(command.Context(), filter)
		if err != nil {
			return err
		}
		if options.json {
			return printJSON(command.OutOrStdout(), summary)
		}
		fields := newTable(command.OutOrStdout())
		fields.addRow("Erasures:", formatCount(summary.ErasureCount))
		fields.addRow("Completed:", formatCount(summary.CompletedCount))
		fields.addRow("Completed without a record:", formatCount(summary.WithoutRecordsCount))
		fields.addRow("Removed records:", formatRemovedCount(client.RemovedRecords{
			RemovedRecordCount: &summary.RemovedRecordCount, RemovedRecordCountIsLowerBound: summary.RemovedRecordCountIsLowerBound,
		}))
		if summary.CompletedCount > 0 {
			fields.addRow("Time to complete:", fmt.Sprintf("median %.1f s, longest %.1f s", summary.MedianCompletionSeconds, summary.MaxCompletionSeconds))
		}
		if !summary.OldestBlockedAt.IsZero() {
			fields.addRow("Oldest blocked erasure:", summary.OldestBlockedAt.Format(time.RFC3339))
		}
		return fields.flush()
	})
	return command
}

func newEraseDropsCommand(options *clientOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "drops",
		Short:   "Show which services still send records of erased people",
		Long:    `Show which services still send records of erased people. For one erasure, use "tombline erase status ID --drops".`,
		Example: "  tombline erase drops",
		Args:    cobra.NoArgs,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
			return showDrops(command, apiClient, options, "")
		}),
	}
}

// showDrops prints the drops of the erasure with id, or of all if id is empty.
func showDrops(command *cobra.Command, apiClient *client.Client, options *clientOptions, id string) error {
	drops, err := apiClient.GetDrops(command.Context(), id)
	if err != nil {
		return err
	}
	summary := fmt.Sprintf("%s later records were dropped.", formatCount(drops.DroppedRecordCount))
	if len(drops.EarlierErasures) > 0 {
		summary += fmt.Sprintf(" Those of the subjects that were erased before count for %s.", strings.Join(drops.EarlierErasures, ", "))
	}
	if err := printResult(command, options, drops, summary); err != nil || options.json || len(drops.Services) == 0 {
		return err
	}
	rows := newTable(command.OutOrStdout(), "SERVICE", "DROPPED", "LAST")
	for _, service := range drops.Services {
		last := ""
		if !service.LastDroppedAt.IsZero() {
			last = formatRelativeTime(service.LastDroppedAt, time.Now())
		}
		rows.addRow(cmp.Or(service.ServiceName, "(unnamed)"), formatCount(service.DroppedRecordCount), last)
	}
	return rows.flush()
}

// describeDryRun returns the lines that follow a match count, which can be a small part of what the erasure removes.
func describeDryRun(rows ...client.ErasureFileRow) (lines []string) {
	var matchCount, linkedCount, mentionCount, keptTraceCount uint64
	var qualifier, searchScope string
	var keys []string
	for _, row := range rows {
		matchCount, linkedCount = matchCount+getMatchCount(row), linkedCount+*cmp.Or(row.LinkedCount, new(uint64))
		mentionCount, keptTraceCount = mentionCount+*cmp.Or(row.MentionCount, new(uint64)), keptTraceCount+*cmp.Or(row.KeptSharedTraceCount, new(uint64))
		if row.LinkedCountIsEstimate {
			qualifier = "an estimated "
		} else if row.LinkedCountIsLowerBound || row.MatchCount != nil && row.LinkedCount == nil {
			qualifier = cmp.Or(qualifier, "at least ")
		}
		for _, key := range row.UndeclaredKeys {
			keys = append(keys, strconv.Quote(key))
		}
		if row.UndeclaredKeysArePartial {
			searchScope = ", in a sample of the records"
		}
	}
	addCount := func(description string, count uint64) {
		lines = append(lines, fmt.Sprintf("%s: %s%s.", description, qualifier, formatCount(count)))
	}
	if matchCount > 0 || linkedCount > 0 || qualifier != "" {
		addCount("An erasure also removes the other spans and logs of the person's traces", linkedCount)
	}
	if mentionCount > 0 {
		addCount("Matching records that only mention an identifier, and may be about something else", mentionCount)
	}
	if keptTraceCount > 0 {
		addCount("Shared traces that keep records, because they name more than 8 people", keptTraceCount)
	}
	if slices.Sort(keys); len(keys) > 0 {
		lines = append(lines, fmt.Sprintf("Undeclared attribute keys that hold an identifier%s: %s. If one names the person, add it as an alias before the erasure.",
			searchScope, strings.Join(slices.Compact(keys), ", ")))
	}
	return lines
}

// printDryRun prints the dry run of KEY=VALUE arguments.
func printDryRun(command *cobra.Command, options *clientOptions, row *client.ErasureFileRow) error {
	summary := fmt.Sprintf("%s records match. Nothing was erased.", formatCount(*row.MatchCount))
	if row.ErasedBy != "" {
		summary = fmt.Sprintf("Already erased by %s. %s", row.ErasedBy, summary)
	}
	summary = strings.Join(append([]string{summary}, describeDryRun(*row)...), "\n")
	if err := printResult(command, options, row, summary); err != nil || options.json || len(row.Related) == 0 {
		return err
	}
	return printRelatedOfDryRun(command.OutOrStdout(), row)
}

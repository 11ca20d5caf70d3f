package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

const (
	// maxPageSize is the largest limit of one query.
	maxPageSize = 10_000
	// maxCellLength is the number of characters after which a table cuts a text.
	maxCellLength      = 100
	maxNamedShardCount = 8
	tableTimeLayout    = "2006-01-02T15:04:05.000Z"
)

type queryOptions struct {
	*clientOptions
	selection      *selectionOptions
	limit          int
	all            bool
	cursor         string
	order          string
	allowPartial   bool
	partialTimeout time.Duration
	listsKeys      bool
	measure        string
	count          bool
	groupBy        []string
	step           time.Duration
	traceID        string
}

func newQueryCommand() *cobra.Command {
	options := &queryOptions{}
	command := &cobra.Command{
		Use:   "query [FILTER...]",
		Short: "Search or count records, or show a trace",
		Long:  "Search records; count or measure them by group; list their keys; or show one trace.\n\n" + filterSyntax,
		Example: `  tombline query user.id=r-1 --since 15m
  tombline query service.name=payments status=error 'duration_ms>500'
  tombline query --signal logs 'severity>=WARN' 'body~timeout' --all --json
  tombline query --count --group-by service.name --step 5m --since 1h
  tombline query status=error --group-by service.name --since 15m
  tombline query --group-by service.name --measure duration_ms --since 15m
  tombline query service.name=payments --order slowest --since 15m
  tombline query --signal metrics name=queue.depth --measure .value --step 1m --since 1h
  tombline query --trace 4bf92f3577b34da6a3ce929d0e0e4736`,
	}
	options.clientOptions, options.selection = addClientFlags(command), addSelectionFlags(command)
	command.RunE = options.withClient(options.runQuery)
	flags := command.Flags()
	flags.IntVarP(&options.limit, "limit", "n", 100, "number of records")
	flags.BoolVar(&options.all, "all", false, "print every matching record; with --json, one record on each line")
	flags.StringVar(&options.cursor, "cursor", "", "continue an earlier search")
	flags.BoolVar(&options.allowPartial, "allow-partial", false, "answer without the records that cannot be read")
	flags.Var((*durationFlag)(&options.partialTimeout), "partial-timeout", "how long --allow-partial waits for storage, up to 25s (default 5s)")
	flags.StringVar(&options.order, "order", client.OrderNewest, "newest, oldest or, for spans, slowest")
	flags.BoolVar(&options.listsKeys, "keys", false, "list the attribute keys of the records")
	flags.StringVar(&options.measure, "measure", "", "add the mean and the percentiles of the numbers under this key to a count")
	flags.BoolVar(&options.count, "count", false, "count the records")
	flags.StringSliceVar(&options.groupBy, "group-by", nil, "count by these keys")
	flags.Var((*durationFlag)(&options.step), "step", "count by time buckets of this width")
	flags.StringVar(&options.traceID, "trace", "", "show the trace with this ID; with --json, as OTLP JSON")
	for _, countFlag := range []string{"count", "group-by", "step", "measure"} {
		command.MarkFlagsMutuallyExclusive(countFlag, "trace", "keys", "all", "limit")
		command.MarkFlagsMutuallyExclusive(countFlag, "trace", "keys", "order")
	}
	return command
}

func (o *queryOptions) runQuery(command *cobra.Command, apiClient *client.Client, arguments []string) error {
	selection, err := o.selection.parse(arguments)
	if err != nil {
		return err
	}
	request := client.QueryRequest{Selection: selection, Cursor: o.cursor, AllowPartial: o.allowPartial}
	if o.partialTimeout != 0 {
		request.PartialTimeout = o.partialTimeout.String()
	}
	switch {
	case o.traceID != "" && len(arguments) > 0:
		return newUsageError("--trace takes no filters: use the filter trace_id=ID instead")
	case o.traceID != "":
		return o.showTrace(command, apiClient, request)
	case o.listsKeys:
		return o.showKeys(command, apiClient, request)
	case o.count || len(o.groupBy) > 0 || o.step != 0 || o.measure != "":
		return o.showCount(command, apiClient, request)
	case o.limit < 1:
		return newUsageError("--limit is %d, expected at least 1", o.limit)
	}
	request.Order = o.order
	return o.showRecords(command, apiClient, request)
}

func warnIfPartial(command *cobra.Command, coverage client.Coverage) {
	if len(coverage.MissingShards) > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: the answer lacks shards, which have records of every partition, among them %v. --json lists up to 1,000.\n",
			coverage.MissingShards[:min(len(coverage.MissingShards), maxNamedShardCount)])
	} else if coverage.Partial {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: the answer lacks records of the partitions %v.\n", coverage.MissingPartitions)
	}
}

func (o *queryOptions) showRecords(command *cobra.Command, apiClient *client.Client, request client.QueryRequest) error {
	output := command.OutOrStdout()
	merged := client.QueryResponse{Records: []json.RawMessage{}}
	for {
		if request.Limit = maxPageSize; !o.all {
			request.Limit = min(o.limit-len(merged.Records), maxPageSize)
		}
		page, err := apiClient.Query(command.Context(), request)
		if err != nil {
			return err
		}
		warnIfPartial(command, page.Coverage)
		if merged.NextCursor = page.NextCursor; page.Partial {
			merged.Coverage = page.Coverage
		}
		switch {
		case !o.all:
			merged.Records = append(merged.Records, page.Records...)
		case o.json:
			err = printLines(output, page.Records)
		default:
			err = printRecords(output, request.Signal, page.Records)
		}
		if err != nil {
			return err
		}
		if page.NextCursor == nil || len(merged.Records) >= o.limit {
			break
		}
		request.Cursor = *page.NextCursor
	}
	switch {
	case o.all:
		return nil
	case o.json:
		return printJSON(output, merged)
	case merged.NextCursor != nil:
		defer fmt.Fprintf(command.ErrOrStderr(), "More records match: add --cursor %s, or --all.\n", *merged.NextCursor)
	case len(merged.Records) == 0:
		fmt.Fprintf(command.ErrOrStderr(), "No %s match.\n", request.Signal)
		return nil
	}
	return printRecords(output, request.Signal, merged.Records)
}

func printLines(output io.Writer, lines []json.RawMessage) error {
	var buffer bytes.Buffer
	for _, line := range lines {
		buffer.Write(line)
		buffer.WriteByte('\n')
	}
	_, err := buffer.WriteTo(output)
	return err
}

// flatRecord holds the members of a record that the tables show.
type flatRecord struct {
	Time         time.Time                  `json:"time"`
	TraceID      string                     `json:"trace_id"`
	SpanID       string                     `json:"span_id"`
	ParentSpanID string                     `json:"parent_span_id"`
	Name         string                     `json:"name"`
	Status       string                     `json:"status"`
	DurationMs   float64                    `json:"duration_ms"`
	Severity     string                     `json:"severity"`
	Body         json.RawMessage            `json:"body"`
	Type         string                     `json:"type"`
	Value        json.RawMessage            `json:"value"`
	Count        json.RawMessage            `json:"count"`
	Attributes   map[string]json.RawMessage `json:"attributes"`
	Resource     map[string]json.RawMessage `json:"resource"`
	Events       []struct {
		Attributes map[string]json.RawMessage `json:"attributes"`
	} `json:"events"`
}

func decodeRecords(encoded []json.RawMessage) ([]flatRecord, error) {
	records := make([]flatRecord, len(encoded))
	for index := range records {
		if err := json.Unmarshal(encoded[index], &records[index]); err != nil {
			return nil, fmt.Errorf("decode record %d: %w", index, err)
		}
	}
	return records, nil
}

// formatJSONValue returns a string without its quotes, and any other value as JSON.
func formatJSONValue(value json.RawMessage) string {
	var text string
	if json.Unmarshal(value, &text) != nil {
		return string(value)
	}
	return text
}

func truncateCell(text string) string {
	if characters := []rune(text); len(characters) > maxCellLength {
		return string(characters[:maxCellLength-1]) + "…"
	}
	return text
}

func (r *flatRecord) getServiceName() string { return formatJSONValue(r.Resource["service.name"]) }

func (r *flatRecord) formatDuration() string { return fmt.Sprintf("%.1fms", r.DurationMs) }

func (r *flatRecord) formatAttributes() string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(r.Attributes)) {
		pairs = append(pairs, key+"="+formatJSONValue(r.Attributes[key]))
	}
	return truncateCell(strings.Join(pairs, " "))
}

func printRecords(output io.Writer, signal string, encoded []json.RawMessage) error {
	records, err := decodeRecords(encoded)
	if err != nil {
		return err
	}
	headers := map[string][]string{
		"traces": {"NAME", "DURATION", "STATUS", "TRACE ID"}, "logs": {"SEVERITY", "BODY"}, "metrics": {"NAME", "TYPE", "VALUE"},
	}
	table := newTable(output, slices.Concat([]string{"TIME", "SERVICE"}, headers[signal], []string{"ATTRIBUTES"})...)
	for _, record := range records {
		cells := []any{record.Time.UTC().Format(tableTimeLayout), record.getServiceName()}
		switch signal {
		case "traces":
			cells = append(cells, truncateCell(record.Name), record.formatDuration(), record.Status, record.TraceID)
		case "logs":
			cells = append(cells, record.Severity, truncateCell(formatJSONValue(record.Body)))
		default:
			value := formatJSONValue(record.Value)
			if record.Count != nil {
				value = "count=" + formatJSONValue(record.Count)
			}
			cells = append(cells, truncateCell(record.Name), record.Type, value)
		}
		table.addRow(append(cells, record.formatAttributes())...)
	}
	return table.flush()
}

func (o *queryOptions) showTrace(command *cobra.Command, apiClient *client.Client, request client.QueryRequest) error {
	getTrace := apiClient.GetTrace
	if request.AllowPartial {
		getTrace = apiClient.GetPartialTrace
	}
	// The lookup also validates the ID and reports a missing trace.
	trace, err := getTrace(command.Context(), o.traceID)
	if err != nil {
		return err
	}
	if o.json {
		return printJSON(command.OutOrStdout(), trace)
	}
	request.Limit, request.Cursor = maxPageSize, ""
	request.Selection = client.Selection{Signal: "traces", Filters: []client.Filter{{Key: "trace_id", Op: "eq", Value: o.traceID}}}
	var encoded []json.RawMessage
	for {
		page, err := apiClient.Query(command.Context(), request)
		if err != nil {
			return err
		}
		warnIfPartial(command, page.Coverage)
		if encoded = append(encoded, page.Records...); page.NextCursor == nil {
			break
		}
		request.Cursor = *page.NextCursor
	}
	spans, err := decodeRecords(encoded)
	if err != nil {
		return err
	}
	if err := printSpanTree(command.OutOrStdout(), spans); err != nil {
		return err
	}
	printStackTraces(command.OutOrStdout(), spans)
	fmt.Fprintf(command.ErrOrStderr(), "Its logs: tombline query --signal logs --order oldest trace_id=%s\n", o.traceID)
	return nil
}

// printStackTraces prints those of the exception events of spans, without the characters that control a terminal.
func printStackTraces(output io.Writer, spans []flatRecord) {
	for _, span := range spans {
		for _, event := range span.Events {
			if stackTrace := formatJSONValue(event.Attributes["exception.stacktrace"]); stackTrace != "" {
				fmt.Fprintln(output, strings.Map(func(character rune) rune {
					if character == '\n' || character == '\t' || unicode.IsPrint(character) {
						return character
					}
					return -1
				}, fmt.Sprintf("\nException in %s of %s:\n%s", span.Name, span.getServiceName(), stackTrace)))
			}
		}
	}
}

// maxIndentDepth keeps a deep trace within the width of a terminal.
const maxIndentDepth = 20

// printSpanTree prints each span once, below its parent if the trace has that.
func printSpanTree(output io.Writer, spans []flatRecord) error {
	slices.SortStableFunc(spans, func(first, second flatRecord) int { return first.Time.Compare(second.Time) })
	children, hasSpan := map[string][]int{}, map[string]bool{}
	for index, span := range spans {
		children[span.ParentSpanID], hasSpan[span.SpanID] = append(children[span.ParentSpanID], index), span.SpanID != ""
	}
	table := newTable(output, "SPAN", "SERVICE", "START", "DURATION", "STATUS", "ATTRIBUTES")
	isPrinted := make([]bool, len(spans))
	var addSpan func(index, depth int)
	addSpan = func(index, depth int) {
		if isPrinted[index] {
			return
		}
		isPrinted[index] = true
		span := &spans[index]
		table.addRow(strings.Repeat("  ", min(depth, maxIndentDepth))+truncateCell(cmp.Or(span.Name, span.SpanID)), span.getServiceName(),
			fmt.Sprintf("+%.1fms", span.Time.Sub(spans[0].Time).Seconds()*1000), span.formatDuration(), span.Status, span.formatAttributes())
		if span.SpanID != "" {
			for _, child := range children[span.SpanID] {
				addSpan(child, depth+1)
			}
		}
	}
	for index, span := range spans {
		if !hasSpan[span.ParentSpanID] {
			addSpan(index, 0)
		}
	}
	// The spans that remain are their own ancestors.
	for index := range spans {
		addSpan(index, 0)
	}
	return table.flush()
}

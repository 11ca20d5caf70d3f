package cli

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

var statisticsHeaders = []string{"MEAN", "MIN", "P50", "P90", "P95", "P99", "MAX"}

func (o *queryOptions) showCount(command *cobra.Command, apiClient *client.Client, selected client.QueryRequest) error {
	request := client.CountRequest{QueryRequest: selected, GroupBy: o.groupBy, Measure: o.measure}
	headers := slices.Clone(o.groupBy)
	if o.step != 0 {
		request.Step, headers = o.step.String(), slices.Insert(headers, 0, "TIME")
	}
	response, err := apiClient.Count(command.Context(), request)
	if err != nil {
		return err
	}
	warnIfPartial(command, response.Coverage)
	if o.json {
		return printJSON(command.OutOrStdout(), response)
	}
	if len(headers) == 0 && o.measure == "" {
		_, err := fmt.Fprintln(command.OutOrStdout(), response.Count)
		return err
	}
	if headers = append(headers, "COUNT"); o.measure != "" {
		headers = append(headers, statisticsHeaders...)
	}
	table := newTable(command.OutOrStdout(), headers...)
	for _, group := range response.Groups {
		var cells []any
		if group.Time != nil {
			cells = append(cells, group.Time.Format(time.RFC3339Nano))
		}
		for _, key := range o.groupBy {
			value, err := json.Marshal(group.Keys[key])
			if err != nil {
				return err
			}
			cells = append(cells, truncateCell(formatJSONValue(value)))
		}
		if cells = append(cells, formatCount(group.Count)); o.measure != "" {
			cells = append(cells, formatStatistics(group.Statistics)...)
		}
		table.addRow(cells...)
	}
	return table.flush()
}

// formatStatistics returns a cell for each of statisticsHeaders. statistics may be nil.
func formatStatistics(statistics *client.Statistics) []any {
	cells := slices.Repeat([]any{""}, len(statisticsHeaders))
	if statistics == nil {
		return cells
	}
	if statistics.Sum != nil {
		cells[0] = fmt.Sprintf("%.6g", *statistics.Sum/float64(statistics.Count))
	}
	for index, value := range []float64{statistics.Min, statistics.P50, statistics.P90, statistics.P95, statistics.P99, statistics.Max} {
		cells[1+index] = fmt.Sprintf("%.6g", value)
	}
	return cells
}

func (o *queryOptions) showKeys(command *cobra.Command, apiClient *client.Client, request client.QueryRequest) error {
	response, err := apiClient.ListKeys(command.Context(), request)
	if err != nil {
		return err
	}
	warnIfPartial(command, response.Coverage)
	if o.json {
		return printJSON(command.OutOrStdout(), response)
	}
	table := newTable(command.OutOrStdout(), "KEY", "OF")
	for _, key := range response.AttributeKeys {
		table.addRow(truncateCell(key), "record")
	}
	for _, key := range response.ResourceKeys {
		table.addRow(truncateCell(key), "resource")
	}
	return table.flush()
}

package cli

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/torvik/tombline/client"
)

// optionsAsFlags rewrites the names of request fields in the error of a row.
var optionsAsFlags = strings.NewReplacer("set literal", "pass --literal", "allow_new_key", "--allow-new-key")

func formatMatchCount(row client.ErasureFileRow) string {
	if row.MatchCount == nil {
		return ""
	}
	return strconv.FormatUint(*row.MatchCount, 10)
}

func (j *fileJob) printTable(output io.Writer, isDryRun bool) error {
	header := "ID"
	if isDryRun {
		header = "MATCHES"
	}
	rows := newTable(output, "LINE", "STATE", header, "REFERENCE")
	for _, result := range j.results {
		rows.addRow(result.Line, result.State, cmp.Or(result.ID, formatMatchCount(result)), result.Reference)
	}
	return rows.flush()
}

func (j *fileJob) writeCSV(output io.Writer) error {
	writer := csv.NewWriter(output)
	// The writer keeps its first error for Error. The byte order mark makes spreadsheets read UTF-8.
	_ = writer.Write([]string{"\ufeffline", "state", "id", "replayed", "reference", "match_count", "error"})
	for _, result := range j.results {
		_ = writer.Write([]string{
			strconv.Itoa(result.Line), result.State, result.ID, strconv.FormatBool(result.Replayed),
			quoteSpreadsheetText(result.Reference), formatMatchCount(result), quoteSpreadsheetText(result.Error),
		})
	}
	writer.Flush()
	return writer.Error()
}

// convertibleText matches what a spreadsheet would evaluate, or convert to a number, a date or a Boolean.
var convertibleText = regexp.MustCompile(`(?i)^\s*([-=+@.($0-9]|(true|false)$|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-/ ]?[0-9]+$)`)

// quoteSpreadsheetText returns a cell that a spreadsheet shows as text.
func quoteSpreadsheetText(text string) string {
	if !convertibleText.MatchString(text) {
		return text
	}
	return `="` + strings.ReplaceAll(text, `"`, `""`) + `"`
}

// printSummary names each refused row and counts the others.
func (j *fileJob) printSummary(rowCount int, isDryRun bool) (refusedCount int) {
	counts := map[string]int{}
	var replayedCount, unmatchedCount int
	var matchCount uint64
	for _, result := range j.results {
		counts[result.State]++
		switch {
		case result.State == client.RowRefused:
			fmt.Fprintf(j.messages, "Line %d was refused: %s.\n", result.Line, optionsAsFlags.Replace(result.Error))
		case result.Replayed:
			replayedCount++
		case result.MatchCount != nil && *result.MatchCount == 0:
			unmatchedCount++
		case result.MatchCount != nil:
			matchCount += *result.MatchCount
		}
	}
	fmt.Fprintf(j.messages, "Rows: %s. Refused: %s. ", formatCount(rowCount), formatCount(counts[client.RowRefused]))
	if isDryRun {
		fmt.Fprintf(j.messages, "Matching records: %s. Rows without a match: %s. Nothing was erased.\n", formatCount(matchCount), formatCount(unmatchedCount))
	} else {
		fmt.Fprintf(j.messages, "Filed: %s (%s of them earlier). Completed: %s.\n",
			formatCount(counts[client.ErasureBlocked]+counts[client.ErasureCompleted]), formatCount(replayedCount), formatCount(counts[client.ErasureCompleted]))
	}
	return counts[client.RowRefused]
}

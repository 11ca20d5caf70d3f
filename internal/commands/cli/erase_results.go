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
var optionsAsFlags = strings.NewReplacer("set literal", "pass --literal", "allow_new_key", "--allow-new-key", "default_key", "--key")

func formatMatchCount(row client.ErasureFileRow) string {
	if row.MatchCount == nil {
		return ""
	}
	return strconv.FormatUint(*row.MatchCount, 10)
}

func describeErasedRow(row client.ErasureFileRow) string {
	if row.ErasedBy == "" {
		return ""
	}
	return "already erased by " + row.ErasedBy
}

func (j *fileJob) printTable(output io.Writer, isDryRun bool) error {
	header := "ID"
	if isDryRun {
		header = "MATCHES"
	}
	rows := newTable(output, "LINE", "STATE", header, "REFERENCE")
	for _, result := range j.results {
		rows.addRow(result.Line, result.State, cmp.Or(result.ID, describeErasedRow(result), formatMatchCount(result)), result.Reference)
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

func getMatchCount(row client.ErasureFileRow) uint64 {
	if row.MatchCount == nil {
		return 0
	}
	return *row.MatchCount
}

// listPeople returns, for each person in the accepted rows, their row with the most matching records.
func listPeople(rows []client.ErasureFileRow) (people []client.ErasureFileRow) {
	indexByLine := map[int]int{}
	for _, row := range rows {
		if row.State == client.RowRefused {
			continue
		}
		index, isListed := indexByLine[row.SamePersonAsLine]
		if !isListed {
			index, people = len(people), append(people, row)
		} else if getMatchCount(row) > getMatchCount(people[index]) {
			people[index] = row
		}
		// The first line of the person may have been refused.
		indexByLine[row.Line], indexByLine[cmp.Or(row.SamePersonAsLine, row.Line)] = index, index
	}
	return people
}

// printSummary names each refused row and counts the others.
func (j *fileJob) printSummary(rowCount int, isDryRun bool) (refusedCount int) {
	counts := map[string]int{}
	var replayedCount, unmatchedCount, erasedCount int
	for _, result := range j.results {
		counts[result.State]++
		switch {
		case result.State == client.RowRefused:
			fmt.Fprintf(j.messages, "Line %d was refused: %s.\n", result.Line, optionsAsFlags.Replace(result.Error))
		case result.Replayed:
			replayedCount++
		case result.ErasedBy != "":
			erasedCount++
		case result.MatchCount != nil && *result.MatchCount == 0 && *cmp.Or(result.LinkedCount, new(uint64)) == 0:
			unmatchedCount++
		}
	}
	people := listPeople(j.results)
	var matchCount uint64
	for _, person := range people {
		matchCount += getMatchCount(person)
	}
	fmt.Fprintf(j.messages, "Rows: %s. Refused: %s. ", formatCount(rowCount), formatCount(counts[client.RowRefused]))
	if len(people) < len(j.results)-counts[client.RowRefused] {
		fmt.Fprintf(j.messages, "People: %s. ", formatCount(len(people)))
	}
	if erasedCount > 0 {
		fmt.Fprintf(j.messages, "Already erased: %s. ", formatCount(erasedCount))
	}
	if isDryRun {
		fmt.Fprintf(j.messages, "Matching records: %s. Rows without a match: %s. Nothing was erased.\n", formatCount(matchCount), formatCount(unmatchedCount))
		for _, line := range describeDryRun(people...) {
			fmt.Fprintln(j.messages, line)
		}
		if len(people) > 1 && matchCount > 1 {
			fmt.Fprintln(j.messages, "These totals add the counts of each person, so a record or a trace of two of them counts twice.")
		}
	} else {
		fmt.Fprintf(j.messages, "Filed: %s (%s of them earlier). Completed: %s.\n",
			formatCount(counts[client.ErasureBlocked]+counts[client.ErasureCompleted]), formatCount(replayedCount), formatCount(counts[client.ErasureCompleted]))
	}
	return counts[client.RowRefused]
}

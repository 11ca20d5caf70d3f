package cli

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"os"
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

func describeErasedRow(row client.ErasureFileRow) string {
	if row.ErasedBy == "" {
		return ""
	}
	return "already erased by " + row.ErasedBy
}

// writeRelated writes a JSON Lines file with a request for each row that has related identifiers of its own.
func (j *fileJob) writeRelated(path string) error {
	var content bytes.Buffer
	var writtenCount, totalCount int
	for _, result := range j.results {
		subjects := listUnshared(&result)
		writtenCount, totalCount = writtenCount+len(subjects), totalCount+len(result.Related)+result.OmittedRelatedCount
		if len(subjects) > 0 {
			_ = json.NewEncoder(&content).Encode(client.ErasureRequest{Subjects: subjects, Reference: result.Reference, Literal: true}) // It holds only strings.
		}
	}
	fmt.Fprintf(j.messages, "Related identifiers: %s, of which %s occur with nobody else and go to %s. Erase that file too, and then delete it.\n",
		formatCount(totalCount), formatCount(writtenCount), path)
	return os.WriteFile(path, content.Bytes(), 0o600)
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

// printSummary names each refused row and counts the others.
func (j *fileJob) printSummary(rowCount int, isDryRun bool) (refusedCount int) {
	counts := map[string]int{}
	var replayedCount, unmatchedCount, erasedCount int
	var matchCount uint64
	for _, result := range j.results {
		counts[result.State]++
		switch {
		case result.State == client.RowRefused:
			fmt.Fprintf(j.messages, "Line %d was refused: %s.\n", result.Line, optionsAsFlags.Replace(result.Error))
		case result.Replayed:
			replayedCount++
		case result.ErasedBy != "":
			erasedCount++
		case result.MatchCount != nil && *result.MatchCount == 0:
			unmatchedCount++
		case result.MatchCount != nil:
			matchCount += *result.MatchCount
		}
	}
	fmt.Fprintf(j.messages, "Rows: %s. Refused: %s. ", formatCount(rowCount), formatCount(counts[client.RowRefused]))
	if erasedCount > 0 {
		fmt.Fprintf(j.messages, "Already erased: %s. ", formatCount(erasedCount))
	}
	if isDryRun {
		fmt.Fprintf(j.messages, "Matching records: %s. Rows without a match: %s. Nothing was erased.\n", formatCount(matchCount), formatCount(unmatchedCount))
		if matchCount > 0 {
			fmt.Fprintln(j.messages, describeLinkedRecords(j.results...))
		}
	} else {
		fmt.Fprintf(j.messages, "Filed: %s (%s of them earlier). Completed: %s.\n",
			formatCount(counts[client.ErasureBlocked]+counts[client.ErasureCompleted]), formatCount(replayedCount), formatCount(counts[client.ErasureCompleted]))
	}
	return counts[client.RowRefused]
}

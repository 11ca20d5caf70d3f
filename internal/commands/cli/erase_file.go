package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

const (
	// The rows of one request. Counting a row takes three queries for each of its subjects.
	filingPageRowCount   = client.MaxErasureBatchSize
	countingPageRowCount = 200
	blockedPageSize      = 1000
	// The cost of counting a row is unknown, so pages grow until one takes targetPageDuration.
	// A page of several rows is given up after pageTimeout, because it delays the completion of erasures.
	targetPageDuration = 5 * time.Second
	pageTimeout        = 20 * time.Second
	maxPageGrowth      = 4
	// eraseRetryTimeout bounds the retries of one call while the cluster is unavailable.
	eraseRetryTimeout = time.Minute
)

// fileJob erases the rows of one file. results has the rows that the cluster has answered.
type fileJob struct {
	client   *client.Client
	messages io.Writer
	results  []client.ErasureFileRow
}

func eraseFile(command *cobra.Command, apiClient *client.Client, options *clientOptions, flags eraseFlags) error {
	ctx := command.Context()
	content, err := readInputFile(command, flags.file)
	if err != nil {
		return err
	}
	request, err := flags.newFileRequest(content)
	if err != nil {
		return err
	}
	if err := cmp.Or(checkOutputPath("--results", flags.resultsFile, flags.file), checkOutputPath("--related", flags.relatedFile, flags.file)); err != nil {
		return err
	}
	job := &fileJob{client: apiClient, messages: command.ErrOrStderr()}
	// An unreadable file must not truncate the results of an earlier run.
	probe := request
	probe.DryRun, probe.CountMatches, probe.FindRelated, probe.Limit = true, false, false, 1
	summary, err := apiClient.EraseFile(ctx, probe)
	if apiError, ok := errors.AsType[*client.APIError](err); ok && apiError.StatusCode == http.StatusBadRequest {
		return newUsageError("%s: %s. Nothing was erased", flags.file, optionsAsFlags.Replace(apiError.Message))
	} else if err != nil {
		return err
	}
	// The first line of a list can be a title that gives the other lines another meaning than --key, such as "Driver ID".
	if flags.defaultKey != "" && len(summary.Rows) > 0 && summary.Rows[0].State == client.RowRefused {
		first := summary.Rows[0]
		return newUsageError("%s: with --key the first row must be valid, and line %d is refused: %s. Nothing was erased", flags.file, first.Line, optionsAsFlags.Replace(first.Error))
	}
	for _, note := range summary.Notes {
		fmt.Fprintf(job.messages, "Note: %s.\n", note)
	}
	var resultsFile *os.File
	if flags.resultsFile != "" {
		if resultsFile, err = os.Create(flags.resultsFile); err != nil {
			return newUsageError("%w", err)
		}
	}

	if err = job.sendRows(ctx, request, summary.RowCount); err == nil && flags.wait {
		waitContext, cancel := withOptionalTimeout(ctx, flags.timeout)
		defer cancel()
		err = job.waitForRows(waitContext)
	}

	if resultsFile != nil {
		err = errors.Join(err, job.writeCSV(resultsFile), resultsFile.Close())
	}
	if err == nil && flags.relatedFile != "" {
		err = job.writeRelated(flags.relatedFile)
	}
	if options.json {
		err = errors.Join(err, printJSON(command.OutOrStdout(), map[string]any{"results": job.results}))
	} else if resultsFile == nil {
		err = errors.Join(err, job.printTable(command.OutOrStdout(), flags.dryRun))
	}
	if refusedCount := job.printSummary(summary.RowCount, flags.dryRun); err == nil && refusedCount > 0 {
		err = &exitError{code: exitFailure}
	}
	return err
}

func (f *eraseFlags) newFileRequest(content []byte) (client.ErasureFileRequest, error) {
	request := client.ErasureFileRequest{
		Content: content, DefaultKey: f.defaultKey, Columns: map[string]string{}, IgnoreOtherColumns: f.ignoreOtherColumns, Reference: f.reference,
		Literal: f.literal, AllowNewKey: f.allowNewKey, DryRun: f.dryRun, CountMatches: f.dryRun, FindRelated: f.relatedFile != "",
	}
	if len(content) > client.MaxErasureFileBytes {
		return request, newUsageError("the file has %d bytes, expected at most %d: split it", len(content), client.MaxErasureFileBytes)
	}
	for _, mapping := range f.columnMappings {
		separator := strings.LastIndex(mapping, "=")
		if separator < 1 || separator == len(mapping)-1 {
			return request, newUsageError("--column %q is not NAME=KEY", mapping)
		}
		request.Columns[mapping[:separator]] = mapping[separator+1:]
	}
	return request, nil
}

// readInputFile returns the content of the file at path, or of standard input if path is "-".
func readInputFile(command *cobra.Command, path string) ([]byte, error) {
	if path == "-" {
		return io.ReadAll(command.InOrStdin())
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return content, nil
}

func checkOutputPath(flag, path, inputPath string) error {
	existing, existingError := os.Stat(path)
	if input, err := os.Stat(inputPath); err == nil && existingError == nil && os.SameFile(input, existing) {
		return newUsageError("%s names the input file", flag)
	}
	return nil
}

// retryWhileUnavailable starts no attempt after eraseRetryTimeout. The idle timeout of the client bounds each.
func retryWhileUnavailable(ctx context.Context, attempt func(context.Context) error) error {
	retryContext, cancel := context.WithTimeout(ctx, eraseRetryTimeout)
	defer cancel()
	return client.Backoff{}.Retry(retryContext, func() error { return attempt(ctx) })
}

// sendRows files or counts the rowCount rows of request, one page at a time.
func (j *fileJob) sendRows(ctx context.Context, request client.ErasureFileRequest, rowCount int) error {
	label := "Filing"
	if request.Limit = filingPageRowCount; request.DryRun {
		label, request.Limit = "Counting", 1
	}
	progress := newProgressBar(j.messages, label)
	defer progress.finish()
	for request.Offset < rowCount {
		if err := retryWhileUnavailable(ctx, func(ctx context.Context) error { return j.sendPage(ctx, &request) }); err != nil {
			return fmt.Errorf("the last %d rows have no result (it is safe to run the command again): %w", rowCount-request.Offset, err)
		}
		progress.update(int64(len(j.results)), int64(rowCount))
	}
	return nil
}

// sendPage appends the answer to request to j.results, and sets the Offset and the Limit of request for the next call.
func (j *fileJob) sendPage(ctx context.Context, request *client.ErasureFileRequest) error {
	page := *request
	if page.DryRun && page.Limit > 1 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, pageTimeout)
		defer cancel()
		request.Limit = 1
	}
	startedAt := time.Now()
	response, err := j.client.EraseFile(ctx, page)
	if err != nil {
		return err
	}
	j.results = append(j.results, response.Rows...)
	if request.Offset += page.Limit; page.DryRun {
		growth := float64(targetPageDuration) / float64(max(time.Since(startedAt), targetPageDuration/maxPageGrowth))
		request.Limit = min(max(int(growth*float64(page.Limit)), 1), countingPageRowCount)
	}
	return nil
}

// waitForRows returns when every filed row is completed. Erasures complete out of
// order if one needs a rule backfill, so the list of blocked ones decides.
func (j *fileJob) waitForRows(ctx context.Context) error {
	progress := newProgressBar(j.messages, "Completing")
	defer progress.finish()
	var newest client.ErasureFileRow
	for _, result := range j.results {
		if result.State == client.ErasureBlocked && result.Sequence > newest.Sequence {
			newest = result
		}
	}
	for id := newest.ID; id != ""; {
		if last, err := j.client.WaitForErasure(ctx, id); err != nil {
			if last != nil {
				return fmt.Errorf("%w: %s", err, last.Reason)
			}
			return err
		}
		blocked, err := j.listBlockedIDs(ctx)
		if err != nil {
			return err
		}
		id = ""
		doneCount := len(j.results)
		for index := range j.results {
			if result := &j.results[index]; blocked[result.ID] {
				id = result.ID
				doneCount--
			} else if result.State == client.ErasureBlocked {
				result.State = client.ErasureCompleted
			}
		}
		progress.update(int64(doneCount), int64(len(j.results)))
	}
	return nil
}

func (j *fileJob) listBlockedIDs(ctx context.Context) (map[string]bool, error) {
	blocked := map[string]bool{}
	filter := client.ErasureFilter{State: client.ErasureBlocked, Limit: blockedPageSize}
	for {
		var page *client.ErasurePage
		err := retryWhileUnavailable(ctx, func(ctx context.Context) (err error) {
			page, err = j.client.ListErasures(ctx, filter)
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, erasure := range page.Erasures {
			blocked[erasure.ID] = true
		}
		if page.NextCursor == nil {
			return blocked, nil
		}
		filter.Cursor = *page.NextCursor
	}
}

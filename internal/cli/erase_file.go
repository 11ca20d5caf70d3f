package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/record"
)

const (
	// eraseBatchSize is far below the limit of the API, so that progress shows and rows may have many subjects.
	eraseBatchSize = 2000
	// eraseRetryTimeout bounds the retries of one call while the cluster is unavailable.
	eraseRetryTimeout       = time.Minute
	maxConcurrentCountCalls = 8
)

// The states of a row, besides those of an erasure.
const (
	rowRefused  = "refused"
	rowNotFiled = "not_filed"
	rowDryRun   = "dry_run"
)

// rowResult is the outcome of one row. It holds no subject value.
type rowResult struct {
	Line       int     `json:"line"`
	State      string  `json:"state"`
	ID         string  `json:"id,omitempty"`
	Sequence   uint64  `json:"sequence,omitempty"`
	Replayed   bool    `json:"replayed,omitempty"`
	Reference  string  `json:"reference,omitempty"`
	MatchCount *uint64 `json:"match_count,omitempty"`
	Error      string  `json:"error,omitempty"`
}

// fileJob erases the rows of one file. results has one element for each row.
type fileJob struct {
	client   *client.Client
	messages io.Writer
	rows     []erasureRow
	results  []rowResult
}

func eraseFile(command *cobra.Command, apiClient *client.Client, options *clientOptions, flags eraseFlags) error {
	ctx := command.Context()
	content, err := readInputFile(command, flags.file)
	if err != nil {
		return err
	}
	rules, err := apiClient.GetRules(ctx)
	if err != nil {
		return err
	}
	spellings := listKeySpellings(rules.Rules)
	rows, notes, err := readErasureFile(content, spellings, flags.format)
	if err != nil {
		return newUsageError("%s: %w. Nothing was erased", flags.file, err)
	}
	job := &fileJob{client: apiClient, messages: command.ErrOrStderr(), rows: rows}
	for _, note := range notes {
		fmt.Fprintf(job.messages, "Note: %s.\n", note)
	}
	job.prepareRows(flags, spellings)
	var resultsFile *os.File
	if flags.resultsFile != "" {
		if resultsFile, err = createResultsFile(flags.resultsFile, flags.file); err != nil {
			return err
		}
	}

	if flags.dryRun {
		err = job.countRows(ctx)
	} else if err = job.fileRows(ctx); err == nil && flags.wait {
		waitContext, cancel := withOptionalTimeout(ctx, flags.timeout)
		defer cancel()
		err = job.waitForRows(waitContext)
	}

	if resultsFile != nil {
		err = errors.Join(err, job.writeCSV(resultsFile), resultsFile.Close())
	}
	if options.json {
		err = errors.Join(err, printJSON(command.OutOrStdout(), map[string]any{"results": job.results}))
	} else if resultsFile == nil {
		err = errors.Join(err, job.printTable(command.OutOrStdout(), flags.dryRun))
	}
	if refusedCount := job.printSummary(flags.dryRun); err == nil && refusedCount > 0 {
		err = &exitError{code: exitFailure}
	}
	return err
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

func createResultsFile(path, inputPath string) (*os.File, error) {
	existing, existingError := os.Stat(path)
	if input, err := os.Stat(inputPath); err == nil && existingError == nil && os.SameFile(input, existing) {
		return nil, newUsageError("--results names the input file")
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return file, nil
}

func listKeySpellings(rules client.Rules) []string {
	var spellings []string
	for _, rule := range rules.Keys {
		spellings = append(append(spellings, rule.Key), rule.Aliases...)
	}
	return spellings
}

func checkSubjectKeys(spellings []string, request client.ErasureRequest) error {
	for index, subject := range request.Subjects {
		if !request.AllowNewKey && !slices.Contains(spellings, subject.Key) {
			return fmt.Errorf("the key of subject %d is none of %s; --allow-new-key adds it permanently", index+1, strings.Join(spellings, ", "))
		}
	}
	return nil
}

// prepareRows completes the requests and refuses the invalid ones.
func (j *fileJob) prepareRows(flags eraseFlags, spellings []string) {
	j.results = make([]rowResult, len(j.rows))
	for index := range j.rows {
		row := &j.rows[index]
		row.request.AllowNewKey = row.request.AllowNewKey || flags.allowNewKey
		row.request.Reference = cmp.Or(row.request.Reference, flags.reference)
		// The order of the columns must not change the idempotency key or its payload.
		slices.SortFunc(row.request.Subjects, func(a, b client.Subject) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value)) })
		if row.request.IdempotencyKey == "" {
			row.request.IdempotencyKey = deriveIdempotencyKey(row.request)
		}
		j.results[index] = rowResult{Line: row.line, State: rowNotFiled, Reference: row.request.Reference}
		if row.err = cmp.Or(row.err, checkSubjectKeys(spellings, row.request)); row.err != nil {
			j.results[index].State, j.results[index].Error = rowRefused, row.err.Error()
		}
	}
}

// deriveIdempotencyKey depends on the content of a row and not on its position,
// so that a corrected or extended file files only what is new.
func deriveIdempotencyKey(request client.ErasureRequest) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%+q %+q", request.Reference, request.Subjects))
	return "file-" + hex.EncodeToString(digest[:16])
}

func (j *fileJob) listPendingRows() []int {
	var indexes []int
	for index := range j.results {
		if j.results[index].State == rowNotFiled {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func retryWhileUnavailable(ctx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, eraseRetryTimeout)
	defer cancel()
	return client.Backoff{}.Retry(ctx, func() error { return attempt(ctx) })
}

func (j *fileJob) fileRows(ctx context.Context) error {
	pending, doneCount := j.listPendingRows(), 0
	progress := newProgressBar(j.messages, "Filing")
	defer progress.finish()
	for indexes := range slices.Chunk(pending, eraseBatchSize) {
		requests := make([]client.ErasureRequest, len(indexes))
		for position, index := range indexes {
			requests[position] = j.rows[index].request
		}
		var answers []client.ErasureResult
		err := retryWhileUnavailable(ctx, func(ctx context.Context) (err error) {
			answers, err = j.client.FileErasures(ctx, requests)
			return err
		})
		if err != nil {
			return fmt.Errorf("file the rows from line %d on (it is safe to run the command again): %w", j.rows[indexes[0]].line, err)
		}
		for position, answer := range answers {
			result := &j.results[indexes[position]]
			if answer.Error != nil {
				result.State, result.Error = rowRefused, answer.Error.Message
			} else if answer.Erasure != nil {
				result.State, result.ID, result.Sequence, result.Replayed = answer.State, answer.ID, answer.Sequence, answer.Replayed
			}
		}
		doneCount += len(indexes)
		progress.update(int64(doneCount), int64(len(pending)))
	}
	return nil
}

// waitForRows returns when every filed row is completed. Erasures complete out of
// order if one needs a rule backfill, so the list of blocked ones decides.
func (j *fileJob) waitForRows(ctx context.Context) error {
	progress := newProgressBar(j.messages, "Completing")
	defer progress.finish()
	var newest rowResult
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
	filter := client.ErasureFilter{State: client.ErasureBlocked, Limit: eraseBatchSize}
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

func (j *fileJob) countRows(ctx context.Context) error {
	pending := j.listPendingRows()
	progress := newProgressBar(j.messages, "Counting")
	defer progress.finish()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCountCalls)
	for position := 0; position < len(pending) && groupContext.Err() == nil; position++ {
		row, result := &j.rows[pending[position]], &j.results[pending[position]]
		group.Go(func() error {
			matchCount, err := countMatches(groupContext, j.client, row.request.Subjects)
			if err != nil {
				return fmt.Errorf("count the records of line %d: %w", row.line, err)
			}
			result.State, result.MatchCount = rowDryRun, &matchCount
			return nil
		})
		progress.update(int64(position), int64(len(pending)))
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// countMatches counts the records that name one of subjects. Each count excludes
// the earlier subjects that had a match, as far as the limit on filters allows.
func countMatches(ctx context.Context, apiClient *client.Client, subjects []client.Subject) (uint64, error) {
	const maxExclusionCount = 63
	var total uint64
	for _, signal := range record.Signals {
		var exclusions []client.Filter
		for _, subject := range subjects {
			previousTotal := total
			var request client.CountRequest
			request.Signal, request.Filters = signal.String(), append([]client.Filter{{Key: subject.Key, Op: "eq", Value: subject.Value}}, exclusions...)
			err := retryWhileUnavailable(ctx, func(ctx context.Context) error {
				response, err := apiClient.Count(ctx, request)
				if err == nil {
					total += response.Count
				}
				return err
			})
			if err != nil {
				return 0, err
			}
			if total > previousTotal && len(exclusions) < maxExclusionCount {
				exclusions = append(exclusions, client.Filter{Key: subject.Key, Op: "ne", Value: subject.Value})
			}
		}
	}
	return total, nil
}

package verify

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/torvik/tombline/client"
)

func (r *Recorder) newSubjectSelector(subjectIndex int) *Selector {
	return &Selector{Signal: signals[r.drawInt(len(signals))], EndBatch: unboundedBatch, Subject: subjectIndex}
}

// drawBatchIndex favors the newest batches and those that must just have become queryable.
func (r *Recorder) drawBatchIndex() int {
	batchCount := r.countBatches()
	recentCount := int(2 * QueryableDelay.Seconds() * r.config.BatchRate)
	if r.drawInt(3) == 0 {
		recentCount = batchCount
	}
	return max(batchCount-1-r.drawInt(min(recentCount, batchCount)), 0)
}

// drawRangeSelector selects up to maxBatchCount batches, by their index or by event time.
func (r *Recorder) drawRangeSelector(maxBatchCount int) *Selector {
	end := r.drawBatchIndex() + 1
	selector := &Selector{Signal: signals[r.drawInt(len(signals))], FirstBatch: max(end-1-r.drawInt(maxBatchCount), 0), EndBatch: end, Subject: noSubject}
	if r.drawInt(4) != 0 {
		selector.StartTime, selector.EndTime = time.Duration(selector.FirstBatch)*batchTimeStep, time.Duration(end)*batchTimeStep
		selector.FirstBatch, selector.EndBatch = 0, unboundedBatch
	}
	return selector
}

func (r *Recorder) readAtRandom(ctx context.Context) {
	switch r.drawInt(6) {
	case 0, 1:
		r.mutex.Lock()
		subjectIndex := r.drawSubjectLocked()
		r.mutex.Unlock()
		r.search(ctx, r.newSubjectSelector(subjectIndex))
	case 2:
		r.search(ctx, r.drawRangeSelector(100))
	case 3:
		r.count(ctx, r.drawRangeSelector(400), r.drawInt(2) == 0)
	default:
		r.lookUpTrace(ctx, r.drawBatchIndex())
	}
}

func (r *Recorder) search(ctx context.Context, selector *Selector) {
	r.searchPages(ctx, selector, []int{37, 100, 10_000}[r.drawInt(3)])
}

// searchPages reads each page from another node, and reports whether it reached the end.
func (r *Recorder) searchPages(ctx context.Context, selector *Selector, limit int) bool {
	const maxFailureCount = 3
	input := client.QueryRequest{Selection: r.newSelection(selector), Limit: limit}
	whole := Operation{Kind: KindQuery, Selector: selector, Start: r.readClock(), Status: http.StatusOK}
	for failureCount := 0; failureCount < maxFailureCount && ctx.Err() == nil; {
		page := Operation{Kind: KindPage, Selector: selector}
		var output struct {
			Records    []returnedRecord `json:"records"`
			NextCursor *string          `json:"next_cursor"`
			Partial    bool             `json:"partial"`
		}
		r.call(ctx, &page, newPostRequest("/api/v1/query", input), &output)
		r.addRecords(&page, output.Records)
		if output.Partial || len(output.Records) > limit {
			page.Defect = fmt.Sprintf("a page has partial=%t and %d records, expected false and at most %d", output.Partial, len(output.Records), limit)
		}
		r.record(&page)
		if !page.isSuccess() {
			failureCount++
			continue
		}
		whole.Records = append(whole.Records, page.Records...)
		if output.NextCursor == nil {
			whole.Node, whole.End = page.Node, page.End
			r.record(&whole)
			return true
		}
		input.Cursor = *output.NextCursor
	}
	return false
}

// count counts the records of each batch, and reports whether it got an answer.
func (r *Recorder) count(ctx context.Context, selector *Selector, allowPartial bool) bool {
	operation := Operation{Kind: KindCount, Selector: selector, BatchCounts: map[int]int{}}
	defer r.record(&operation)
	var output struct {
		Count  int `json:"count"`
		Groups []struct {
			Keys  map[string]int `json:"keys"`
			Count int            `json:"count"`
		} `json:"groups"`
		client.Coverage
	}
	r.call(ctx, &operation, newPostRequest("/api/v1/count", client.CountRequest{
		QueryRequest: client.QueryRequest{Selection: r.newSelection(selector), AllowPartial: allowPartial}, GroupBy: []string{batchKey},
	}), &output)
	sum := 0
	for _, group := range output.Groups {
		operation.BatchCounts[group.Keys[batchKey]] += group.Count
		sum += group.Count
	}
	if sum != output.Count {
		operation.Defect = fmt.Sprintf("count is %d, but the groups add up to %d", output.Count, sum)
	}
	if output.Partial && allowPartial {
		operation.MissingPartitions = output.MissingPartitions
	}
	return operation.isSuccess()
}

func (r *Recorder) lookUpTrace(ctx context.Context, batchIndex int) {
	operation := Operation{Kind: KindTrace, Selector: &Selector{Signal: signalTraces, FirstBatch: batchIndex, EndBatch: batchIndex + 1, Subject: noSubject}}
	defer r.record(&operation)
	_, body := r.call(ctx, &operation, newGetRequest("/api/v1/traces/"+r.getTraceID(batchIndex).String()), nil)
	if operation.isSuccess() {
		records, err := decodeOTLPJSON(signalTraces, body)
		if r.addRecords(&operation, records); err != nil {
			operation.Defect = "the answer cannot be decoded: " + err.Error()
		}
	}
}

// readEverything searches and counts all batches.
func (r *Recorder) readEverything(ctx context.Context) {
	const batchesPerRead = 5000
	batchCount := r.countBatches()
	for first := 0; first < batchCount; first += batchesPerRead {
		for _, signal := range signals {
			selector := &Selector{Signal: signal, FirstBatch: first, EndBatch: first + batchesPerRead, Subject: noSubject}
			retryUntil(ctx, func() bool { return r.searchPages(ctx, selector, 5000) && r.count(ctx, selector, false) })
		}
	}
}

package verify

import (
	"context"
	"encoding/json"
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
		r.mutex.Lock()
		trace := max(r.drawOldTraceLocked(), 1)
		r.mutex.Unlock()
		r.lookUpTrace(ctx, trace)
	}
}

func (r *Recorder) search(ctx context.Context, selector *Selector) {
	r.searchPages(ctx, selector, []int{37, 100, 10_000}[r.drawInt(3)])
}

// searchPages reads each page from another node, and returns the records if it reached the end.
func (r *Recorder) searchPages(ctx context.Context, selector *Selector, limit int) (records []RecordID, isWhole bool) {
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
			return whole.Records, true
		}
		input.Cursor = *output.NextCursor
	}
	return nil, false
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

// readRandomHistogram counts all records of a signal, or those of a time range that may end within a second.
func (r *Recorder) readRandomHistogram(ctx context.Context) {
	selector := &Selector{Signal: signals[r.drawInt(len(signals))], EndBatch: unboundedBatch, Subject: noSubject}
	selector.IsErrorOnly = selector.Signal == signalTraces && r.drawInt(2) == 0
	if alignment := []time.Duration{0, time.Nanosecond, time.Second}[r.drawInt(3)]; alignment != 0 {
		end := r.epoch.Add(time.Duration(r.drawBatchIndex()) * batchTimeStep)
		start := end.Add(-time.Duration(1+r.drawInt(1000)) * batchTimeStep)
		selector.StartTime, selector.EndTime = start.Truncate(alignment).Sub(r.epoch), end.Truncate(alignment).Sub(r.epoch)
	}
	r.readHistogram(ctx, selector, []int64{0, 1, 3}[r.drawInt(3)])
}

// readHistogram counts the records of each time bucket, and reports whether it got an answer.
func (r *Recorder) readHistogram(ctx context.Context, selector *Selector, stepSeconds int64) bool {
	operation := Operation{Kind: KindHistogram, Selector: selector, StepSeconds: stepSeconds, BucketCounts: map[int64]int{}}
	defer r.record(&operation)
	input := client.CountRequest{QueryRequest: client.QueryRequest{Selection: r.newSelection(selector)}, GroupBy: []string{"service.name"}}
	if stepSeconds != 0 {
		input.Step = fmt.Sprintf("%ds", stepSeconds)
	}
	var output client.CountResponse
	r.call(ctx, &operation, newPostRequest("/api/v1/count", input), &output)
	var sum uint64
	for _, group := range output.Groups {
		var bucket int64
		if group.Time != nil {
			bucket = group.Time.Unix()
		}
		operation.BucketCounts[bucket] += int(group.Count)
		if group.Keys["service.name"] == r.getServiceName() {
			sum += group.Count
		}
	}
	if sum != output.Count {
		operation.Defect = fmt.Sprintf("count is %d, but the groups of the selected service add up to %d", output.Count, sum)
	}
	return operation.isSuccess()
}

// lookUpTrace uses the native API, or one time in four that of Jaeger.
func (r *Recorder) lookUpTrace(ctx context.Context, trace int) {
	operation := Operation{Kind: KindTrace, Selector: &Selector{Signal: signalTraces, EndBatch: unboundedBatch, Subject: noSubject, Trace: trace}}
	defer r.record(&operation)
	var output struct {
		Result json.RawMessage `json:"result"`
	}
	if traceID := r.getTraceID(trace).String(); r.drawInt(4) == 0 {
		r.call(ctx, &operation, newGetRequest("/jaeger/api/v3/traces/"+traceID), &output)
	} else {
		_, output.Result = r.call(ctx, &operation, newGetRequest("/api/v1/traces/"+traceID), nil)
	}
	if operation.isSuccess() {
		records, err := decodeOTLPJSON(signalTraces, output.Result)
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
			retryUntil(ctx, func() bool {
				_, isWhole := r.searchPages(ctx, selector, 5000)
				return isWhole && r.count(ctx, selector, false)
			})
		}
	}
	for _, signal := range signals {
		selector := &Selector{Signal: signal, EndBatch: unboundedBatch, Subject: noSubject}
		retryUntil(ctx, func() bool { return r.readHistogram(ctx, selector, 1) })
	}
}

package verify

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// compatibleBatchCount keeps the records of one read below lokiLimit.
	compatibleBatchCount, lokiLimit = 100, 5000
	// eventTimeRange covers the event times of all batches up to any one, replays included.
	eventTimeRange          = 12 * time.Hour
	recordLabel, batchLabel = "verify_record", "verify_batch"
)

// compatibleAnswer is an answer of the Loki or the Prometheus API.
type compatibleAnswer struct {
	Data struct {
		Result []struct {
			Stream map[string]string `json:"stream"`
			Metric map[string]string `json:"metric"`
			// Each sample is a time and a value, and each log entry a time and a line.
			Value  [2]any   `json:"value"`
			Values [][2]any `json:"values"`
		} `json:"result"`
	} `json:"data"`
}

// hasSubjectLabel reports whether record id has its rider under SubjectKey itself.
func hasSubjectLabel(id RecordID, batch *Batch) bool {
	variant := getSubjectVariant(id)
	return (variant == 0 || variant == 4) && !batch.getContext(id.ordinal()).IsKeyless && !batch.getContext(id.ordinal()).IsMention
}

// readCompatibleAtRandom makes one request to the Loki or the Prometheus API.
func (r *Recorder) readCompatibleAtRandom(ctx context.Context) {
	end := r.drawBatchIndex() + 1
	selector := &Selector{Signal: signals[1+r.drawInt(2)], FirstBatch: max(end-compatibleBatchCount, 0), EndBatch: end, Subject: noSubject}
	if r.drawInt(3) == 0 {
		r.mutex.Lock()
		selector.Subject = r.drawRiderLocked()
		r.mutex.Unlock()
	}
	switch {
	case selector.Signal == signalMetrics:
		r.searchPrometheus(ctx, selector)
	case selector.Subject == noSubject && r.drawInt(2) == 0:
		r.countLoki(ctx, selector)
	default:
		r.searchLoki(ctx, selector)
	}
}

// formatMatchers returns the label matchers of selector, and a time after all of its records.
func (r *Recorder) formatMatchers(selector *Selector) (matchers string, end time.Time) {
	var batchIndexes []string
	for batchIndex := selector.FirstBatch; batchIndex < selector.EndBatch; batchIndex++ {
		batchIndexes = append(batchIndexes, strconv.Itoa(batchIndex))
	}
	matchers = fmt.Sprintf("service_name=%q,%s=~%q", r.getServiceName(), batchLabel, strings.Join(batchIndexes, "|"))
	if selector.Subject != noSubject {
		matchers += fmt.Sprintf(",user_id=%q", formatSubject(r.config.Name, selector.Subject))
	}
	return "{" + matchers + "}", r.epoch.Add(time.Duration(selector.EndBatch)*batchTimeStep + time.Second)
}

func (r *Recorder) searchLoki(ctx context.Context, selector *Selector) {
	operation := Operation{Kind: KindLokiQuery, Selector: selector}
	defer r.record(&operation)
	matchers, end := r.formatMatchers(selector)
	var output compatibleAnswer
	r.call(ctx, &operation, newGetRequest("/loki/api/v1/query_range?"+url.Values{
		"query": {matchers}, "limit": {strconv.Itoa(lokiLimit)},
		"start": {end.Add(-eventTimeRange).Format(time.RFC3339Nano)}, "end": {end.Format(time.RFC3339Nano)},
	}.Encode()), &output)
	for _, stream := range output.Data.Result {
		for _, entry := range stream.Values {
			// A malformed time reads as 0, which addRecords reports.
			nanoseconds, _ := strconv.ParseInt(fmt.Sprint(entry[0]), 10, 64)
			r.addLabeledRecord(&operation, stream.Stream, time.Unix(0, nanoseconds), time.Nanosecond)
		}
	}
}

func (r *Recorder) countLoki(ctx context.Context, selector *Selector) {
	operation := Operation{Kind: KindLokiCount, Selector: selector, BatchCounts: map[int]int{}}
	defer r.record(&operation)
	matchers, end := r.formatMatchers(selector)
	var output compatibleAnswer
	r.call(ctx, &operation, newGetRequest("/loki/api/v1/query?"+url.Values{
		"query": {fmt.Sprintf("sum by (%s) (count_over_time(%s[%v]))", batchLabel, matchers, eventTimeRange)}, "time": {end.Format(time.RFC3339Nano)},
	}.Encode()), &output)
	for _, series := range output.Data.Result {
		var batchIndex, count int
		if _, err := fmt.Sscan(fmt.Sprint(series.Metric[batchLabel], " ", series.Value[1]), &batchIndex, &count); err != nil {
			operation.Defect = "a series has no batch or no count: " + err.Error()
		}
		operation.BatchCounts[batchIndex] += count
	}
}

// searchPrometheus reads raw samples. Each point has a series of its own, and its RecordID as its value.
func (r *Recorder) searchPrometheus(ctx context.Context, selector *Selector) {
	operation := Operation{Kind: KindPrometheusQuery, Selector: selector}
	defer r.record(&operation)
	matchers, end := r.formatMatchers(selector)
	var output compatibleAnswer
	r.call(ctx, &operation, newGetRequest("/prometheus/api/v1/query?"+url.Values{
		"query": {fmt.Sprintf("verify%s[%v]", matchers, eventTimeRange)}, "time": {end.Format(time.RFC3339Nano)},
	}.Encode()), &output)
	for _, series := range output.Data.Result {
		for _, sample := range series.Values {
			seconds, _ := sample[0].(float64)
			r.addLabeledRecord(&operation, series.Metric, time.UnixMilli(int64(math.Round(seconds*1000))), time.Millisecond)
			if sample[1] != series.Metric[recordLabel] {
				operation.Defect = fmt.Sprintf("record %s has the value %v", series.Metric[recordLabel], sample[1])
			}
		}
	}
}

// addLabeledRecord is addRecords for a record with labels and a time that is truncated to resolution.
func (r *Recorder) addLabeledRecord(operation *Operation, labels map[string]string, timestamp time.Time, resolution time.Duration) {
	attributes := map[string]any{"labels": labels}
	if id, err := strconv.Atoi(labels[recordLabel]); err == nil {
		attributes[recordKey] = id
		if sent := r.epoch.Add(getEventTime(RecordID(id))); sent.Truncate(resolution).Equal(timestamp) {
			timestamp = sent
		}
	}
	encoded, _ := json.Marshal(attributes) // Strings and integers are encodable.
	r.addRecords(operation, []returnedRecord{{Time: timestamp, Attributes: encoded, Resource: encoded}})
}

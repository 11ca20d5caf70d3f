package load

import (
	"context"
	"fmt"
	"io"
	"maps"
	"text/tabwriter"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

// PhonesReport is the result of RunPhones. Its record counts include metric points.
type PhonesReport struct {
	RunID            string `json:"run_id"`
	PhoneCount       int    `json:"phone_count"`
	ErasedRiderCount int    `json:"erased_rider_count"`
	CrashCount       int64  `json:"crash_count"`
	BatchCount       int64  `json:"batch_count"`
	// RetryCount is the answers to batches that had been acknowledged before.
	RetryCount int64 `json:"retry_count"`
	// RetryAcrossErasureCount is the retries, after an erasure, of a batch that was stored before it.
	RetryAcrossErasureCount int64 `json:"retry_across_erasure_count"`
	StoredRecordCount       int64 `json:"stored_record_count"`
	// DroppedRecordCount is the sum of the drop counts of the erasures.
	DroppedRecordCount int64 `json:"dropped_record_count"`
	// The journals put DroppedRecordCount in this range. It is one number unless
	// attempts failed, because a failed attempt may have arrived.
	MinDroppedRecordCount int64 `json:"min_dropped_record_count"`
	MaxDroppedRecordCount int64 `json:"max_dropped_record_count"`
	Violations
}

// WriteText prints r.
func (r *PhonesReport) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "phones\t%d, of which %d erased; %d process crashes\n", r.PhoneCount, r.ErasedRiderCount, r.CrashCount)
	fmt.Fprintf(table, "batches\t%d, and %d retries; %d of those repeated a batch from before its erasure\n", r.BatchCount, r.RetryCount, r.RetryAcrossErasureCount)
	fmt.Fprintf(table, "stored\t%d records\n", r.StoredRecordCount)
	fmt.Fprintf(table, "dropped\t%d records; the senders recorded %d to %d\n", r.DroppedRecordCount, r.MinDroppedRecordCount, r.MaxDroppedRecordCount)
	r.writeResult(table, true)
	return table.Flush()
}

// riderCounts holds a number of records by user.id.
type riderCounts map[string]int64

func (r *phonesRun) verify(ctx context.Context) (*PhonesReport, error) {
	report := &PhonesReport{RunID: r.workload.RunID(), PhoneCount: r.config.PhoneCount, ErasedRiderCount: len(r.erasures), CrashCount: r.crashCount.Load()}
	entries := map[workload.Rider][]journalEntry{}
	for processIndex := range r.config.ProcessCount {
		processEntries, err := readJournal(getJournalPath(r.config.Directory, processIndex))
		if err != nil {
			return nil, err
		}
		maps.Copy(entries, processEntries)
	}
	expectedCounts := map[client.Signal]riderCounts{client.SignalTraces: {}, client.SignalLogs: {}, client.SignalMetrics: {}}
	for rider := range workload.Rider(r.config.PhoneCount) {
		minDroppedCount, maxDroppedCount := r.verifyAnswers(report, rider, entries[rider])
		if erasure, isErased := r.erasures[rider]; isErased {
			if err := r.verifyDropCount(ctx, report, erasure.id, minDroppedCount, maxDroppedCount); err != nil {
				return nil, err
			}
			continue
		}
		for _, entry := range entries[rider] {
			if entry.Kind == entryBuffered {
				expectedCounts[entry.Signal][r.workload.RiderID(rider)] += int64(r.config.Workload.BatchSize)
			}
		}
	}
	for _, signal := range record.Signals {
		if err := r.verifyStoredRecords(ctx, report, signal, expectedCounts[client.Signal(signal.String())]); err != nil {
			return nil, err
		}
	}
	return report, nil
}

// verifyAnswers checks the journal of one phone and returns the range of the
// number of its records that arrived after its erasure.
func (r *phonesRun) verifyAnswers(report *PhonesReport, rider workload.Rider, entries []journalEntry) (minDroppedCount, maxDroppedCount int64) {
	batchSize := int64(r.config.Workload.BatchSize)
	erasure, isErased := r.erasures[rider]
	firstAcks := map[int]client.Ack{}
	for _, entry := range entries {
		if entry.Kind != entryAcknowledged {
			continue
		}
		var droppedCount int64
		if isErased && entry.Stage >= erasure.firstStage {
			droppedCount = batchSize
		}
		minDroppedCount += droppedCount
		maxDroppedCount += droppedCount + batchSize*int64(entry.Ack.AttemptCount-1)
		firstAck, isRetry := firstAcks[entry.BatchIndex]
		if !isRetry {
			firstAcks[entry.BatchIndex] = entry.Ack
			report.BatchCount++
			if entry.Ack.RejectedCount != droppedCount || (entry.Ack.Replayed && entry.Ack.AttemptCount == 1) {
				report.addViolation("batch %d of phone %d got %+v, expected a first answer with %d rejected records", entry.BatchIndex, rider, entry.Ack, droppedCount)
			}
			continue
		}
		report.RetryCount++
		if firstAck.RejectedCount < droppedCount {
			report.RetryAcrossErasureCount++
		}
		if !isSameAnswer(firstAck, entry.Ack) {
			report.addViolation("a retry of batch %d of phone %d got %+v, expected a replay of %+v", entry.BatchIndex, rider, entry.Ack, firstAck)
		}
	}
	if expectedCount := r.config.RoundCount * (r.config.OnlineBatchCount + r.config.OfflineBatchCount); len(firstAcks) != expectedCount {
		report.addViolation("phone %d delivered %d batches, expected %d", rider, len(firstAcks), expectedCount)
	}
	return minDroppedCount, maxDroppedCount
}

func (r *phonesRun) verifyDropCount(ctx context.Context, report *PhonesReport, erasureID string, minCount, maxCount int64) error {
	droppedCount, err := call(ctx, r.connection, func(ctx context.Context, node *client.Client) (uint64, error) {
		return node.GetDroppedRecordCount(ctx, erasureID)
	})
	if err != nil {
		return fmt.Errorf("read the drop count of erasure %s: %w", erasureID, err)
	}
	report.DroppedRecordCount += int64(droppedCount)
	report.MinDroppedRecordCount += minCount
	report.MaxDroppedRecordCount += maxCount
	if int64(droppedCount) < minCount || int64(droppedCount) > maxCount {
		report.addViolation("erasure %s counts %d dropped records, expected %d to %d", erasureID, droppedCount, minCount, maxCount)
	}
	return nil
}

// verifyStoredRecords compares the records of each rider with expected, which has no erased rider.
func (r *phonesRun) verifyStoredRecords(ctx context.Context, report *PhonesReport, signal record.Signal, expected riderCounts) error {
	var expectedTotal uint64
	for _, count := range expected {
		expectedTotal += uint64(count)
	}
	request := client.CountRequest{QueryRequest: newEqualityQuery(signal, workload.RunKey, r.workload.RunID()), GroupBy: []string{workload.RiderKey}}
	var response *client.CountResponse
	if _, err := r.connection.waitUntil(ctx, func() (_ bool, err error) {
		response, err = r.connection.count(ctx, request)
		return err == nil && response.Count >= expectedTotal, err
	}); err != nil {
		return err
	}
	report.StoredRecordCount += int64(response.Count)
	stored := riderCounts{}
	for _, group := range response.Groups {
		stored[fmt.Sprint(group.Keys[workload.RiderKey])] = int64(group.Count)
	}
	for rider := range workload.Rider(r.config.PhoneCount) {
		if riderID := r.workload.RiderID(rider); stored[riderID] != expected[riderID] {
			_, isErased := r.erasures[rider]
			report.addViolation("the cluster holds %d records of %v from phone %d (erased: %t), expected %d", stored[riderID], signal, rider, isErased, expected[riderID])
		}
	}
	if response.Count != expectedTotal {
		report.addViolation("the cluster holds %d records of %v, expected %d", response.Count, signal, expectedTotal)
	}
	return nil
}

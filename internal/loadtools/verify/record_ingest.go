package verify

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"
	"go.opentelemetry.io/collector/pdata/plog/plogotlp"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
)

// addBatch creates a batch. It conflicts with the batch that has ingestID, unless
// that is empty. Otherwise it has a new ID or, one time in ten, none.
func (r *Recorder) addBatch(ingestID string) (batchIndex int, batch Batch) {
	return r.addFilledBatch(ingestID, r.fillBatchLocked)
}

// addFilledBatch is addBatch with the records that fillLocked adds. That may replace the signal.
func (r *Recorder) addFilledBatch(ingestID string, fillLocked func(*Batch)) (batchIndex int, batch Batch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batchIndex = len(r.batches)
	if ingestID == "" && r.random.IntN(10) != 0 {
		ingestID = fmt.Sprintf("verify-%s-%d", r.config.Name, batchIndex)
	}
	batch = Batch{IngestID: ingestID, Signal: signals[r.random.IntN(5)/2]}
	if fillLocked(&batch); r.config.HasMalformedRecords {
		markMalformedRecords(batchIndex, &batch)
	}
	r.batches = append(r.batches, batch)
	r.openBatches[batchIndex] = true
	return batchIndex, batch
}

// markMalformedRecords selects about one in malformedInterval of the records with a trace. No stored record shows what those name under a later alias, so none has one.
func markMalformedRecords(batchIndex int, batch *Batch) {
	const malformedInterval = 13
	for ordinal := range batch.Contexts {
		id, context := newRecordID(batchIndex, ordinal), &batch.Contexts[ordinal]
		context.IsMalformed = context.Trace != 0 && id%malformedInterval == 0 && getSubjectVariant(id) != addedAliasVariant
	}
}

// drawSubjectLocked favors the subjects that were just erased or are about to be.
// Some are erased much later, when their records are in merged segments.
func (r *Recorder) drawSubjectLocked() int {
	switch r.random.IntN(8) {
	case 0:
		return r.random.IntN(r.nextSubject + 1)
	case 1, 2:
		return r.nextSubject + r.random.IntN(256)
	default:
		return max(r.nextSubject-4, 0) + r.random.IntN(16)
	}
}

func (r *Recorder) drawRiderLocked() int {
	subjectIndex := r.drawSubjectLocked()
	if getSubjectKey(subjectIndex) != SubjectKey {
		subjectIndex++
	}
	return subjectIndex
}

func (r *Recorder) drawSessionLocked() int {
	return r.drawSubjectLocked()/sessionInterval*sessionInterval + sessionRemainder
}

func (r *Recorder) getBatch(batchIndex int) (Batch, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if batchIndex < 0 || batchIndex >= len(r.batches) {
		return Batch{}, false
	}
	return r.batches[batchIndex], true
}

func (r *Recorder) countBatches() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.batches)
}

// sendNewBatch delivers a new batch. Sometimes a duplicate or a conflicting batch races with it, or vetoed mentions follow.
func (r *Recorder) sendNewBatch(ctx context.Context) {
	batchIndex, batch := r.addBatch("")
	var group sync.WaitGroup
	defer group.Wait()
	switch variant := r.drawInt(25); {
	case variant == 0:
		group.Go(func() { r.sendBatch(ctx, batchIndex) })
	case variant == 1 && batch.IngestID != "":
		rivalIndex, _ := r.addBatch(batch.IngestID)
		group.Go(func() { r.deliverBatch(ctx, rivalIndex) })
	case variant == 2:
		// A failed attempt stays unresolved until a late retry.
		r.sendBatch(ctx, batchIndex)
		return
	case variant >= 22:
		group.Go(func() { r.sendVetoedMentions(ctx) })
	}
	r.deliverBatch(ctx, batchIndex)
}

// resendOldBatch repeats a batch from any time in the run, or reuses its ID.
func (r *Recorder) resendOldBatch(ctx context.Context) {
	batchCount := r.countBatches()
	batchIndex := r.drawInt(batchCount)
	if r.drawInt(2) == 0 {
		batchIndex = batchCount - 1 - r.drawInt(min(batchCount, 100))
	}
	batch, found := r.getBatch(batchIndex)
	if !found {
		return
	}
	if batch.IngestID != "" && r.drawInt(5) == 0 {
		batchIndex, _ = r.addBatch(batch.IngestID)
	}
	r.sendBatch(ctx, batchIndex)
}

func (r *Recorder) deliverBatch(ctx context.Context, batchIndex int) {
	retryUntil(ctx, func() bool { return r.sendBatch(ctx, batchIndex) })
}

// resolveBatches delivers the open batches, and repeats a sample of the others.
func (r *Recorder) resolveBatches(ctx context.Context) {
	const sampleSize = 100
	r.mutex.Lock()
	batchIndexes := slices.Sorted(maps.Keys(r.openBatches))
	for batchIndex := 0; batchIndex < len(r.batches); batchIndex += 1 + len(r.batches)/sampleSize {
		batchIndexes = append(batchIndexes, batchIndex)
	}
	r.mutex.Unlock()
	runParallel(len(batchIndexes), func(index int) { r.deliverBatch(ctx, batchIndexes[index]) })
}

func compressGzip(data []byte) []byte {
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.StatelessCompression) // The level is valid.
	_, _ = writer.Write(data)                                                // A buffer does not fail.
	_ = writer.Close()
	return compressed.Bytes()
}

// sendBatch makes one attempt and reports whether its answer is definite.
func (r *Recorder) sendBatch(ctx context.Context, batchIndex int) bool {
	batch, _ := r.getBatch(batchIndex)
	payload, contentType, err := r.encodeBatch(batchIndex, batch)
	if err != nil {
		panic(fmt.Errorf("encode batch %d: %w", batchIndex, err))
	}
	operation := Operation{Kind: KindIngest, Batch: batchIndex}
	defer r.record(&operation)
	var header http.Header
	var body []byte
	if len(r.config.GRPCConnections) > 0 && contentType != jsonContentType && r.drawInt(2) == 0 {
		header, body = r.callGRPC(ctx, &operation, batch, payload)
	} else {
		input := request{method: http.MethodPost, path: "/v1/" + batch.Signal, contentType: contentType, idempotencyKey: batch.IngestID, body: payload}
		// The attempts of one batch differ in their compression, which is no conflict.
		if r.drawInt(2) == 0 {
			input.contentEncoding, input.body = "gzip", compressGzip(payload)
		}
		header, body = r.call(ctx, &operation, input, nil)
	}
	if operation.isUnknown() {
		return false
	}
	if operation.isSuccess() {
		operation.Position, operation.Digest = header.Get("Tombline-Position"), computeDigest(body)
		operation.IsReplayed = header.Get("Idempotent-Replayed") == "true"
		if operation.RejectedCount, err = decodeRejectedCount(batch.Signal, contentType, body); err != nil {
			operation.Defect = "the answer cannot be decoded: " + err.Error()
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.openBatches, batchIndex)
	return true
}

func decodeRejectedCount(signal, contentType string, body []byte) (int, error) {
	decode := func(response interface {
		UnmarshalJSON([]byte) error
		UnmarshalProto([]byte) error
	}) error {
		if contentType == jsonContentType {
			return response.UnmarshalJSON(body)
		}
		return response.UnmarshalProto(body)
	}
	switch signal {
	case signalTraces:
		response := ptraceotlp.NewExportResponse()
		err := decode(response)
		return int(response.PartialSuccess().RejectedSpans()), err
	case signalLogs:
		response := plogotlp.NewExportResponse()
		err := decode(response)
		return int(response.PartialSuccess().RejectedLogRecords()), err
	default:
		response := pmetricotlp.NewExportResponse()
		err := decode(response)
		return int(response.PartialSuccess().RejectedDataPoints()), err
	}
}

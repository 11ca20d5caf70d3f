package verify

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/torvik/tombline/client"
)

const (
	exportsPath = "/api/v1/exports"
	// exportLifetime is how long an export is followed through erasures and faults.
	exportLifetime     = 25 * time.Second
	exportPollInterval = time.Second
	// An export at slowRowsPerSecond runs through several erasures, and can outlast a short link horizon.
	slowRowsPerSecond = 10
)

// followedExport is an export and what has been downloaded of it. One goroutine uses it.
type followedExport struct {
	id, format string
	selector   *Selector
	// parts holds every part that a status has listed, and records the content of those downloaded, by URL.
	parts   map[string]client.ExportPart
	records map[string][]RecordID
	// checkedRevision is the newest revision that the history has in whole.
	checkedRevision int
}

// followNewExport exports the newest batches, whose subjects are about to be
// erased. It downloads each revision, and old parts again, and deletes the export.
func (r *Recorder) followNewExport(ctx context.Context) {
	selector := &Selector{Signal: signals[r.drawInt(len(signals))], EndBatch: unboundedBatch, Subject: noSubject}
	batchCount := r.countBatches()
	selector.StartTime, selector.EndTime = time.Duration(batchCount-300)*batchTimeStep, time.Duration(batchCount+100)*batchTimeStep
	limitedRate := 200
	if r.config.HasSlowExports && batchCount%2 == 1 {
		limitedRate = slowRowsPerSecond
	}
	export := r.createExport(ctx, selector, client.ExportRequest{RowsPerPart: 100, RowsPerSecond: []int{0, 0, limitedRate}[r.drawInt(3)]})
	if export == nil {
		return
	}
	for deadline := time.Now().Add(exportLifetime); time.Now().Before(deadline) && sleep(ctx, exportPollInterval); {
		if state := r.pollExport(ctx, export); state == client.ExportFailed || state == client.ExportExpired {
			break
		}
		r.downloadOldPart(ctx, export)
	}
	r.deleteExport(ctx, export)
	r.downloadOldPart(ctx, export)
}

// exportEverything downloads one whole revision of each signal.
func (r *Recorder) exportEverything(ctx context.Context) {
	for _, signal := range signals {
		var export *followedExport
		selector := &Selector{Signal: signal, EndBatch: unboundedBatch, Subject: noSubject}
		if retryUntil(ctx, func() bool {
			if export == nil {
				export = r.createExport(ctx, selector, client.ExportRequest{RowsPerPart: 10_000})
			}
			if export != nil && r.pollExport(ctx, export) == client.ExportFailed {
				export = nil
			}
			return export != nil && export.checkedRevision != 0
		}) {
			r.deleteExport(ctx, export)
		}
	}
}

func (r *Recorder) createExport(ctx context.Context, selector *Selector, input client.ExportRequest) *followedExport {
	input.Selection, input.Format = r.newSelection(selector), []string{client.FormatParquet, client.FormatOTLPJSON}[r.drawInt(2)]
	operation := Operation{Kind: KindExportCreate}
	defer r.record(&operation)
	var status client.Export
	if r.call(ctx, &operation, newPostRequest(exportsPath, input), &status); !operation.isSuccess() {
		return nil
	}
	operation.Export = status.ID
	return &followedExport{
		id: status.ID, format: input.Format, selector: selector,
		parts: map[string]client.ExportPart{}, records: map[string][]RecordID{},
	}
}

func (r *Recorder) deleteExport(ctx context.Context, export *followedExport) {
	retryUntil(ctx, func() bool {
		operation := Operation{Kind: KindExportDelete, Export: export.id}
		defer r.record(&operation)
		var status client.Export
		r.call(ctx, &operation, request{method: http.MethodDelete, path: exportsPath + "/" + export.id}, &status)
		operation.ExportState = status.State
		return !operation.isUnknown()
	})
}

// pollExport reads the status, downloads the new parts that it lists and returns
// its state, which is empty after an error.
func (r *Recorder) pollExport(ctx context.Context, export *followedExport) string {
	operation := Operation{Kind: KindExportStatus, Export: export.id}
	var status client.Export
	r.call(ctx, &operation, newGetRequest(exportsPath+"/"+export.id), &status)
	operation.ExportState, operation.Revision, operation.Error = status.State, status.Revision, operation.Error+status.Reason
	if status.State != client.ExportReady && len(status.Parts) > 0 {
		operation.Defect = fmt.Sprintf("an export in state %q lists %d parts", status.State, len(status.Parts))
	}
	r.record(&operation)
	if status.State != client.ExportReady {
		return status.State
	}
	revision := operation
	revision.Kind, revision.Selector = KindRevision, export.selector
	isWhole := true
	for _, part := range status.Parts {
		export.parts[part.URL] = part
		if _, found := export.records[part.URL]; !found && !r.downloadPart(ctx, export, part) {
			isWhole = false
		}
		revision.Records = append(revision.Records, export.records[part.URL]...)
	}
	if isWhole {
		if int64(len(revision.Records)) != status.RowCount {
			revision.Defect = fmt.Sprintf("row_count is %d, but the parts have %d rows", status.RowCount, len(revision.Records))
		}
		export.checkedRevision = status.Revision
		r.record(&revision)
	}
	return status.State
}

// downloadOldPart downloads a part of any revision, withdrawn or not.
func (r *Recorder) downloadOldPart(ctx context.Context, export *followedExport) {
	if urls := slices.Sorted(maps.Keys(export.parts)); len(urls) > 0 {
		r.downloadPart(ctx, export, export.parts[urls[r.drawInt(len(urls))]])
	}
}

func (r *Recorder) downloadPart(ctx context.Context, export *followedExport, part client.ExportPart) bool {
	operation := Operation{Kind: KindDownload, Export: export.id, Part: part.URL, Selector: export.selector}
	defer r.record(&operation)
	_, body := r.call(ctx, &operation, newGetRequest(part.URL), nil)
	if !operation.isSuccess() {
		return false
	}
	operation.Digest = computeDigest(body)
	records, err := decodePart(export, body)
	r.addRecords(&operation, records)
	if digest := sha256.Sum256(body); hex.EncodeToString(digest[:]) != part.SHA256 || int64(len(body)) != part.SizeBytes {
		operation.Defect = "the part does not have the listed size and SHA-256"
	} else if err != nil {
		operation.Defect = "the part cannot be decoded: " + err.Error()
	} else if int64(len(records)) != part.RowCount {
		operation.Defect = fmt.Sprintf("the part has %d rows, expected %d", len(records), part.RowCount)
	}
	export.records[part.URL] = operation.Records
	return true
}

func decodePart(export *followedExport, body []byte) (records []returnedRecord, err error) {
	if export.format == client.FormatOTLPJSON {
		for line := range bytes.Lines(body) {
			lineRecords, err := decodeOTLPJSON(export.selector.Signal, line)
			if err != nil {
				return nil, err
			}
			records = append(records, lineRecords...)
		}
		return records, nil
	}
	rows, err := parquet.Read[struct {
		Time       int64  `parquet:"time_unix_nano"`
		Attributes []byte `parquet:"attributes"`
		Resource   []byte `parquet:"resource"`
	}](bytes.NewReader(body), int64(len(body)))
	for _, row := range rows {
		records = append(records, returnedRecord{Time: time.Unix(0, row.Time), Attributes: row.Attributes, Resource: row.Resource})
	}
	return records, err
}

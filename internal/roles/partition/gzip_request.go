package partition

import (
	"bytes"
	"fmt"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/inflate"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
)

// The gzip body of a request is about as small as its encoded rows. So it travels to the leader
// as it came, and is logged as it came if each of its bytes is in a row that passed the
// tombstones (I2). That saves encoding and decoding the rows: see journal/stock-traffic.md.

const (
	// gzipPayloadMarker takes the place of the version of encoded rows. The signal and the body follow.
	gzipPayloadMarker      = 0
	gzipPayloadHeaderBytes = 2
	// maxGzipBodyBytes is the largest decompressed body, with the copies of its scopes, that travels as it came.
	maxGzipBodyBytes = largeBatchBytes / 2
)

// ErrNeedsBody is the error of an append whose Gzip the leader did not accept. Nothing was stored.
var ErrNeedsBody = &status.Error{Code: status.UnsupportedMediaType, Message: "the leader needs the decompressed body"}

// MeasureGzip returns the size that the gzip body input states, or 0 if input is no value for AppendRequest.Gzip.
func MeasureGzip(input []byte) (bodyBytes int) {
	// A body that has hardly shrunk would be larger than its encoded rows.
	if bodyBytes, isPlausible := inflate.GetStatedSize(input); isPlausible && bodyBytes <= maxGzipBodyBytes && 4*len(input) <= 3*bodyBytes {
		return bodyBytes
	}
	return 0
}

// inflatedRequest is a copy of a request with the fields that follow from its Gzip.
type inflatedRequest struct {
	AppendRequest
	buffer        *bufferpool.Buffer
	reservedBytes int64
}

// inflateRequest completes request, whose memory is reserved. The caller must release it even after an error.
func (h *Host) inflateRequest(request *inflatedRequest) (err error) {
	bodyBytes := MeasureGzip(request.Gzip)
	request.buffer = bufferpool.GetEmpty(bodyBytes)
	if request.Body, err = inflate.AppendPlainGzip(request.buffer.Bytes, request.Gzip); err != nil || len(request.Body) != bodyBytes {
		return ErrNeedsBody
	}
	if request.ScopeCopyBytes = otlp.MeasureScopeCopies(request.Signal, request.Body); !request.CanTravelAsGzip() {
		return ErrNeedsBody
	}
	rowBytes := int64(forwardedCopyCount * request.ScopeCopyBytes)
	if !request.IDIsDerived {
		request.RecordCount, request.PayloadDigest = uint32(otlp.CountRecords(request.Signal, request.Body)), h.DigestPayload(request.Signal, request.Body)
		rowBytes += int64(request.RecordCount) * int64(record.RowBytes)
	}
	// Waiting for more of the budget while holding a part could block every request.
	if rowBytes > 0 && !h.forwardedBudget.TryAcquire(rowBytes) {
		return ErrNeedsBody
	}
	request.reservedBytes += rowBytes
	return nil
}

// CanTravelAsGzip reports whether r, whose Body is set, is small enough for Gzip. No replica can tell
// from a logged gzip body that its rows are large.
func (r *AppendRequest) CanTravelAsGzip() bool {
	return len(r.Body)+r.ScopeCopyBytes <= maxGzipBodyBytes
}

// releaseRequest frees the body of request. If isStarted, it keeps and returns half of the reservation:
// the log entry can be a thousandth of the rows, so nothing else bounds those until the commit.
func (h *Host) releaseRequest(request *inflatedRequest, isStarted bool) (keptBytes int64) {
	if request.buffer.Release(); isStarted {
		keptBytes = request.reservedBytes / 2
	}
	h.forwardedBudget.Release(request.reservedBytes - keptBytes)
	return keptBytes
}

// encodeGzipEntry returns a new batch entry with header and the Gzip of request.
func encodeGzipEntry(header []byte, request *AppendRequest) []byte {
	data := bytes.Join([][]byte{header, {gzipPayloadMarker, byte(request.Signal)}, request.Gzip}, nil)
	inflate.ClearPlainGzipHeader(data[len(data)-len(request.Gzip):])
	return data
}

func isGzipPayload(payload []byte) bool {
	return len(payload) > gzipPayloadHeaderBytes && payload[0] == gzipPayloadMarker
}

// decodePayload replaces the rows of batch with those of the payload of a batch entry.
func decodePayload(batch *record.Batch, payload []byte) error {
	if !isGzipPayload(payload) {
		return record.DecodeBatch(batch, payload)
	}
	input := payload[gzipPayloadHeaderBytes:]
	body, err := inflate.AppendPlainGzip(make([]byte, 0, MeasureGzip(input)), input)
	if err == nil {
		err = otlp.ParseStored(batch, record.Signal(payload[1]), body)
	}
	if err != nil {
		batch.Reset()
		return fmt.Errorf("%w: %w", record.ErrCorruptBatch, err)
	}
	return nil
}

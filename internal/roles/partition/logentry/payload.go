package logentry

import (
	"bytes"
	"fmt"

	"github.com/torvik/tombline/internal/base/inflate"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
)

// The gzip body of a request is about as small as its encoded rows. So it travels to the leader
// as it came, and is logged as it came if each of its bytes is in a row that passed the
// tombstones (I2). That saves encoding and decoding the rows: see journal/measurements/stock-traffic.md.

const (
	// LargeBatchBytes is the decompressed size above which a node decodes one batch at a time, and builds one
	// segment with such batches at a time. A batch exists in several copies on its way into a segment.
	LargeBatchBytes = 16 << 20
	// MaxGzipBodyBytes is the largest decompressed body, with the copies of its scopes, that is logged as it came.
	MaxGzipBodyBytes = LargeBatchBytes / 2

	// gzipPayloadMarker replaces the version of encoded rows. The signal and the body follow.
	gzipPayloadMarker      = 0
	gzipPayloadHeaderBytes = 2
)

// MeasureGzip returns the size that the gzip body input states, or 0 if input cannot be logged as it came.
func MeasureGzip(input []byte) (bodyBytes int) {
	// A body that has hardly shrunk would be larger than its encoded rows.
	if bodyBytes, isPlausible := inflate.GetStatedSize(input); isPlausible && bodyBytes <= MaxGzipBodyBytes && 4*len(input) <= 3*bodyBytes {
		return bodyBytes
	}
	return 0
}

// AppendGzipPayload appends to dst the payload with the gzip body input.
func AppendGzipPayload(dst []byte, signal record.Signal, input []byte) []byte {
	return append(append(dst, gzipPayloadMarker, byte(signal)), input...)
}

// FindGzipBody returns the gzip body of payload, or nil if payload is encoded rows.
func FindGzipBody(payload []byte) []byte {
	if len(payload) <= gzipPayloadHeaderBytes || payload[0] != gzipPayloadMarker {
		return nil
	}
	return payload[gzipPayloadHeaderBytes:]
}

// EncodeGzipBatch returns a new batch entry with header and the gzip body input, whose own header it clears.
func EncodeGzipBatch(header []byte, signal record.Signal, input []byte) []byte {
	data := bytes.Join([][]byte{header, {gzipPayloadMarker, byte(signal)}, input}, nil)
	inflate.ClearPlainGzipHeader(data[len(data)-len(input):])
	return data
}

// DecodePayload replaces the rows of batch with those of the payload of a batch entry.
func DecodePayload(batch *record.Batch, payload []byte) error {
	input := FindGzipBody(payload)
	if input == nil {
		return record.DecodeBatch(batch, payload)
	}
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

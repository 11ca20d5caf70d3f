// Package batches holds the rows of batches in memory: decoded from a request and filtered against the
// tombstones, decoded from a log entry, or collected for the next segment. It makes no remote call (I3).
package batches

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/traffic"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Decoded is one batch on its way into the log.
type Decoded struct {
	Linked
	Parsed otlp.ParseResult
	// View is the tombstones that the rows were filtered against.
	View        *tombstone.View
	Drops       []logentry.DropCount
	ErasedCount int
	// Rules, unless nil, makes Filter remove the rows of its dropped services too, and count them in DroppedCount.
	Rules        *settings.IngestRules
	DroppedCount int
	// MayBeErased, unless nil, makes Filter remove the rows that it accepts too. They count in ErasedCount, but for no erasure.
	MayBeErased func(*tombstone.View, *record.Row) (bool, error)
	// OmittedCount is the number of those rows.
	OmittedCount int
	// Services is set by Filter, with a sample for each run of rows that share a resource. Its names alias the rows.
	Services []traffic.ServiceSample
	// IsRepeatable is set for a batch without an ingest ID whose payload can also be that of another batch.
	IsRepeatable bool
	// IsDuplicate is set for a retry, whose rows are counted and not stored.
	IsDuplicate bool
	// IsModified is true if Filter has removed a row or an exemplar.
	IsModified bool
	// DroppedLinks is the encoded link rows of the removed rows, or nil. It includes resentLinks.
	DroppedLinks []byte

	// rejectedRows are the records that only link their traces.
	rejectedRows []record.Row
	// hasResolvedTraces is set once a row has another TraceID than in the request.
	hasResolvedTraces bool
	formerTraces      []formerTrace
	// isResent is set for a batch of a lost history, which gets erasedLinks.
	isResent    bool
	resentLinks []byte
	resentDrops []logentry.DropCount
	erasedLinks []erasedLink
	sequences   []logpos.Sequence
	buffer      []byte
}

var decodedPool = sync.Pool{New: func() any { return new(Decoded) }}

// AcquireDecoded returns an empty Decoded, which the caller must release.
func AcquireDecoded() *Decoded { return decodedPool.Get().(*Decoded) }

func (d *Decoded) reset() {
	d.Batch.Reset()
	d.View, d.Drops, d.ErasedCount, d.IsModified, d.DroppedLinks = nil, d.Drops[:0], 0, false, nil
	clear(d.Services)
	d.Services, d.DroppedCount, d.OmittedCount = d.Services[:0], 0, 0
	d.isResent, d.resentLinks, d.resentDrops, d.erasedLinks = false, nil, nil, nil
	d.rejectedRows, d.hasResolvedTraces, d.formerTraces = nil, false, nil
}

// Release recycles the buffers of d. The next request finds them in the CPU cache.
func (d *Decoded) Release() {
	if protocol.IsPoolable(&d.Batch) && cap(d.namings) <= link.MaxValueCount*protocol.MaxPooledRowCount {
		d.reset()
		d.ProbeLimit, d.IsDuplicate, d.Rules, d.MayBeErased = 0, false, nil, nil
		decodedPool.Put(d)
	}
}

// Load replaces the rows of d with those of request. resend is nil, or the ResendRequest that request is a part of.
func (d *Decoded) Load(request *protocol.AppendRequest, resend *protocol.ResendRequest) (err error) {
	if d.reset(); resend != nil {
		d.isResent, d.resentLinks, d.resentDrops = true, resend.DroppedLinks, resend.Drops
	}
	if d.Parsed, err = request.DecodeRows(&d.Batch); err != nil {
		return err
	}
	if d.Parsed.RejectedRowCount > len(d.Batch.Rows) {
		return fmt.Errorf("%w: %d of %d rows are rejected", record.ErrCorruptBatch, d.Parsed.RejectedRowCount, len(d.Batch.Rows))
	}
	d.separateRejectedRows(len(d.Batch.Rows) - d.Parsed.RejectedRowCount)
	d.IsRepeatable = request.IDIsDerived && mayBeEmittedTwice(d.Batch.Rows)
	return nil
}

// separateRejectedRows moves the rows after the first acceptedCount to d.rejectedRows.
func (d *Decoded) separateRejectedRows(acceptedCount int) {
	d.rejectedRows = append(d.rejectedRows, d.Batch.Rows[acceptedCount:]...)
	d.Batch.Rows = slices.Delete(d.Batch.Rows, acceptedCount, len(d.Batch.Rows))
}

// HasContent reports whether the entry of d adds a row or a link row to a segment.
func (d *Decoded) HasContent() bool { return len(d.Batch.Rows)+len(d.DroppedLinks) > 0 }

// EncodeEntry returns the log entry of the rows that are left. It aliases neither d nor request.
func (d *Decoded) EncodeEntry(request *protocol.AppendRequest, idempotencyRecord *idempotency.Record) []byte {
	drops := d.Drops
	if len(d.resentDrops) > 0 {
		drops = logentry.CombineDrops(slices.Concat(d.resentDrops, drops))
	}
	d.buffer = logentry.AppendBatchHeader(d.buffer[:0], idempotencyRecord, !d.IsRepeatable, drops, d.DroppedLinks, len(d.Batch.Rows))
	switch isUnchanged := !d.IsModified && !d.hasResolvedTraces && d.Parsed.RejectedRowCount == 0; {
	case len(d.Batch.Rows) == 0:
	case request.Gzip != nil && d.Parsed.IsLossless && isUnchanged:
		return logentry.EncodeGzipBatch(d.buffer, request.Signal, request.Gzip)
	case request.Rows != nil && isUnchanged:
		return bytes.Join([][]byte{d.buffer, request.Rows.Payload}, nil)
	default:
		d.buffer = record.AppendBatch(d.buffer, d.Batch.Rows)
	}
	data := d.buffer
	if len(data) > logentry.LargeBatchBytes {
		d.buffer = nil
		return data
	}
	return bytes.Clone(data)
}

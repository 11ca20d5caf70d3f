package ingest

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// A gateway has acknowledged its request, and would discard it on a 413. So the node halves such a request until
// each part is within the limits. The ID of a part follows from the payload of the request and from its range of
// record keys, so equal parts are distinct batches and a retry stores none twice. The keys keep a trace in one part:
// an identity in a later part would be too late to veto a mention of an erased subject. If the trace exceeds a limit by
// itself, each of its parts carries its evidence (trace_evidence.go).
//
// The limit on subjects depends on the rules, so a retry could find that a range fits after its halves were stored.
// Therefore an empty batch takes the ID of a range before its halves are sent, and makes any other use of it a conflict.

// errPayloadIDConflict is the conflict of an ID that the client has not chosen.
var errPayloadIDConflict = status.Errorf(status.Unavailable, "the batch was split for a gateway: send it through one, or send smaller batches")

// needsSplit reports whether err, the result of submitting r, requires its halves instead.
func (r submission) needsSplit(err error) bool {
	return r.isSplittable && (status.Is(err, status.TooLarge) || errors.Is(err, errPayloadIDConflict))
}

// requestSplitter stores one request in parts.
type requestSplitter struct {
	service *Service
	memory  *reservation
	request submission
	slicer  *otlp.Slicer
	digest  protocol.Digest
	// total sums the counts of the stored parts, and has the position of the last.
	total protocol.AppendResponse
	// refusal is the error of the first record that exceeds a limit by itself.
	refusal error
	// evidence is not nil while the parts of one trace are stored.
	evidence *protocol.Evidence
}

// submitInParts stores the records of request, which has failed with cause and has left the admission window.
// After an error too, the response, unless nil, counts the stored parts.
func (s *Service) submitInParts(ctx context.Context, memory *reservation, request submission, cause error) (*protocol.AppendResponse, error) {
	// One part at a time is in memory.
	if err := memory.grow(len(request.body) + otlp.KeyBytes*otlp.CountRecords(request.signal, request.body)); err != nil {
		return nil, err
	}
	slicer, err := otlp.NewSlicer(request.signal, request.body)
	if err != nil {
		return nil, err
	}
	splitter := &requestSplitter{service: s, memory: memory, request: request, slicer: slicer, digest: s.digester.digestPayload(request.signal, request.body)}
	splitter.total.Replayed = true
	err = splitter.splitRange(ctx, splitter.digest, otlp.AllKeys, cause)
	return &splitter.total, cmp.Or(err, splitter.refusal)
}

// splitRange stores the halves of the records that keys selects, whose batch has id and has failed with cause.
func (r *requestSplitter) splitRange(ctx context.Context, id protocol.Digest, keys otlp.KeyRange, cause error) error {
	bounds := r.slicer.NarrowRange(keys)
	if bounds.First >= bounds.Last {
		r.refusal = cmp.Or(r.refusal, cause)
		return nil
	}
	// Of the empty batches, only the first of a trace carries its evidence.
	var newEvidence *protocol.Evidence
	if r.evidence == nil && bounds.HasOneTraceHash() {
		defer r.memory.shrinkTo(r.memory.neededBytes)
		evidence, err := r.selectEvidence(ctx, bounds)
		if err != nil {
			return err
		}
		r.evidence, newEvidence = &evidence, &evidence
		defer func() { r.evidence = nil }()
	}
	if _, err := r.submitPart(ctx, id, nil, newEvidence); status.Is(err, status.TooLarge) {
		// A gateway would discard the request on a 413.
		return status.Errorf(status.Unavailable, "the rules have changed while the request was split: %v", err)
	} else if err != nil {
		return err
	}
	lower, upper := bounds.Split()
	if err := r.storeRange(ctx, lower); err != nil {
		return err
	}
	return r.storeRange(ctx, upper)
}

func (r *requestSplitter) storeRange(ctx context.Context, keys otlp.KeyRange) error {
	name := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(r.digest[:], keys.First), keys.Last)
	id := r.service.digester.digest(partIDDomain, name)
	body, err := r.slicer.SliceRecords(keys)
	if err != nil {
		return err
	}
	response, err := r.submitPart(ctx, id, body, r.evidence)
	if status.Is(err, status.TooLarge) && r.evidence != nil && otlp.CountRecords(r.request.signal, body) == 1 {
		// The empty batch of the trace has logged the evidence, and one record links no other in its batch.
		response, err = r.submitPart(ctx, id, body, nil)
	}
	if r.request.needsSplit(err) {
		return r.splitRange(ctx, id, keys, err)
	} else if err != nil {
		return err
	}
	total := &r.total
	total.Partition, total.Offset, total.Replayed = response.Partition, response.Offset, total.Replayed && response.Replayed
	total.RecordCount += response.RecordCount
	total.StoredCount += response.StoredCount
	total.ErasedCount += response.ErasedCount
	total.DroppedCount += response.DroppedCount
	total.MalformedCount += response.MalformedCount
	total.MalformedCause = cmp.Or(total.MalformedCause, response.MalformedCause)
	return nil
}

// submitPart stores body under id, with evidence unless that is nil. Each part waits for the admission window, so a long request delays no other sender.
func (r *requestSplitter) submitPart(ctx context.Context, id protocol.Digest, body []byte, evidence *protocol.Evidence) (*protocol.AppendResponse, error) {
	s, sentAt := r.service, time.Now()
	permit, err := s.admission.enqueue(r.request.caller, 0)
	if err != nil {
		return nil, err
	}
	var response *protocol.AppendResponse
	reservedBytes := r.memory.neededBytes
	part := submission{caller: r.request.caller, signal: r.request.signal, partID: &id, body: body, permit: permit}
	if evidence != nil {
		part.evidence = *evidence
	}
	if err = s.admission.waitForWindow(ctx, permit, 0, len(body)); err == nil {
		response, err = s.submit(ctx, r.memory, part)
	}
	s.admission.finish(permit, len(body), response != nil && !response.Replayed)
	r.memory.shrinkTo(reservedBytes)
	if status.Is(err, status.Conflict) {
		return nil, errPayloadIDConflict
	} else if err != nil {
		return nil, err
	}
	return response, s.settlePendingMarkers(ctx, response, sentAt)
}

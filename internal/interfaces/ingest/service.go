// Package ingest receives OTLP over HTTP and gRPC, and forwards each request to
// the leader of the partition that its ingest ID routes to.
//
// Invariants:
//   - The payload digest covers the signal and the decompressed body as they
//     arrived, before any conversion or filtering (I1).
//   - A success is answered only with the answer of a partition leader, except
//     for an empty request without an ingest ID.
//   - Every transient fault is status.Unavailable, because senders discard a
//     batch on most other answers.
//   - Memory is reserved from one budget before it is allocated. Nothing waits
//     for the budget, and no byte of a request outlives its handler.
//   - A request that admission refuses has not been decompressed or parsed.
package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"net/http"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/roles/traffic"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// MaxBodyBytes is the default and the maximum of Config.MaxBodyBytes.
	MaxBodyBytes = 64 << 20
	// DefaultBudgetBytes is the default of Config.BudgetBytes.
	DefaultBudgetBytes = 256 << 20

	// appendTimeout covers a failover of the leader. A large body gets one more
	// second for each appendBytesPerSecond.
	appendTimeout        = 5 * time.Second
	appendBytesPerSecond = 4 << 20
	// rerouteDelay spaces the attempts while a slot moves between partitions.
	rerouteDelay = 50 * time.Millisecond
)

// Config configures a Service.
type Config struct {
	// ClusterKey keys the digests of payloads and ingest IDs.
	ClusterKey [32]byte
	View       cluster.View
	Router     *routing.Router
	Transport  *transport.Transport
	Meter      *traffic.Meter
	Restorer   *recovery.Restorer
	// GetTombstones returns the current tombstones and rules of this node.
	GetTombstones func() *tombstone.View
	// CommitLinkTombstones returns nil once no read can return a record that
	// protocol.AppendResponse.PendingMarkers links, and otherwise status.Unavailable.
	CommitLinkTombstones func(ctx context.Context, id cluster.PartitionID, markers string, witnessedSequence logpos.Sequence, sentAt time.Time) error
	// FindLocalTarget is that of protocol.Forwarder.
	FindLocalTarget func() *protocol.Target
	// MustShedConnections, unless nil, reports whether other nodes would serve the senders better. It must not block.
	MustShedConnections func() bool
	// MaxBodyBytes bounds a body, both before and after decompression.
	MaxBodyBytes int
	// BudgetBytes bounds the memory of the requests in flight.
	BudgetBytes int64
}

// Service serves ingest on one node. It runs no goroutine of its own.
type Service struct {
	config        Config
	logger        *slog.Logger
	phases        *phasetrace.Recorder
	digester      *digester
	limiter       *traffic.Limiter
	admission     *admission
	forwarder     *protocol.Forwarder
	budget        budget
	decompressors *decompressors
	metrics       *metrics
	restorations  *restorationLimiter
	shedder       *connectionShedder
}

// New returns a Service. A zero limit in config takes its default.
func New(env platform.Env, config Config) (*Service, error) {
	config.MaxBodyBytes = cmp.Or(config.MaxBodyBytes, MaxBodyBytes)
	config.BudgetBytes = cmp.Or(config.BudgetBytes, DefaultBudgetBytes)
	if config.MaxBodyBytes < 0 || config.MaxBodyBytes > MaxBodyBytes {
		return nil, fmt.Errorf("ingest body limit is %d bytes, expected 1 to %d", config.MaxBodyBytes, MaxBodyBytes)
	}
	if config.BudgetBytes < int64(config.MaxBodyBytes) {
		return nil, fmt.Errorf("ingest budget is %d bytes, expected at least the body limit of %d", config.BudgetBytes, config.MaxBodyBytes)
	}
	decompressors, err := newDecompressors()
	if err != nil {
		return nil, err
	}
	s := &Service{config: config, logger: env.Logger, phases: env.Phases, digester: newDigester(config.ClusterKey), decompressors: decompressors}
	s.budget.limitBytes = config.BudgetBytes
	s.forwarder = protocol.NewForwarder(config.View, config.Router, config.Transport)
	s.forwarder.FindLocalTarget = config.FindLocalTarget
	s.limiter = traffic.NewLimiter(config.View, config.Transport)
	s.admission = newAdmission(config.BudgetBytes, platform.GetCoreCount())
	s.restorations = newRestorationLimiter(config.BudgetBytes)
	s.shedder = newConnectionShedder(env, config.MustShedConnections, platform.GetCoreCount())
	s.metrics = newMetrics(env, &s.budget, s.admission)
	return s, nil
}

// submission is one request, whichever protocol carried it.
type submission struct {
	// caller is the name of the token.
	caller string
	signal record.Signal
	isJSON bool
	// ingestID is empty if the sender gave none.
	ingestID string
	// isSplittable lets a request beyond the limits be stored in parts. partID, unless nil, is the ID of such a part.
	isSplittable bool
	partID       *protocol.Digest
	evidence     protocol.Evidence
	// body is decompressed.
	body []byte
	// gzip, unless nil, is protocol.AppendRequest.Gzip.
	gzip   []byte
	permit *admissionPermit
}

func (s submission) hashCaller() uint32 { return crc32.ChecksumIEEE([]byte(s.caller)) }

// receive reads the body of request from source and submits it. A batch that has left pending markers
// then waits until they are settled (I14), outside the admission window and without its buffers.
func (s *Service) receive(source *requestBody, declaredBytes int64, encoding compression, request submission) (response *protocol.AppendResponse, err error) {
	if declaredBytes > int64(s.config.MaxBodyBytes) {
		return nil, s.newTooLargeError("the body")
	}
	charge, err := s.limiter.Admit(s.config.Meter.DigestToken(request.caller), estimateBodyBytes(int(declaredBytes), encoding))
	if err != nil {
		return nil, err
	}
	sentAt := time.Now()
	if response, err = s.receiveBatch(source, declaredBytes, encoding, request); response != nil {
		charge.Correct(int(response.RecordCount))
	} else {
		charge.Refund()
	}
	response.RecordPhase(s.phases, "receive", 0, sentAt)
	if err == nil {
		err = s.settlePendingMarkers(source.request.Context(), response, sentAt)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// settlePendingMarkers waits for the pending markers of response, which may be nil, to a batch that was sent after sentAt.
func (s *Service) settlePendingMarkers(ctx context.Context, response *protocol.AppendResponse, sentAt time.Time) error {
	if response == nil || response.PendingMarkers == "" {
		return nil
	}
	defer response.RecordPhase(s.phases, "late_links", 0, s.phases.StartSpan())
	memory := &reservation{budget: &s.budget}
	defer memory.release()
	if err := memory.grow(requestOverheadBytes + parseExpansionFactor*len(response.PendingMarkers)); err != nil {
		return err
	}
	return s.config.CommitLinkTombstones(ctx, response.Partition, response.PendingMarkers, response.WitnessedSequence, sentAt)
}

// estimateBodyBytes returns the likely decompressed size of a body of wireBytes, which is -1 if it is unknown.
func estimateBodyBytes(wireBytes int, encoding compression) int {
	if wireBytes < 0 {
		wireBytes = defaultInitialBytes
	}
	if encoding != compressionNone {
		return typicalRatio * wireBytes
	}
	return wireBytes
}

func (s *Service) receiveBatch(source *requestBody, declaredBytes int64, encoding compression, request submission) (response *protocol.AppendResponse, err error) {
	permit, err := s.admission.enqueue(request.caller, declaredBytes)
	if err != nil {
		return nil, err
	}
	request.permit = permit
	bodyBytes := 0
	defer func() {
		source.decompressedBytes = bodyBytes
		s.admission.finish(permit, bodyBytes, response != nil && !response.Replayed)
	}()
	memory := &reservation{budget: &s.budget}
	defer memory.release()
	if err := memory.grow(requestOverheadBytes); err != nil {
		return nil, err
	}
	body := &bodyBuffer{memory: memory, admitGrowth: func(bufferBytes int, isFirst bool) error {
		return s.admission.growBuffer(permit, bufferBytes, isFirst)
	}}
	defer body.release()
	// A waiting request has read its body: unread, it would hold the flow-control window of its HTTP/2 connection.
	if err := s.readBody(body, source, declaredBytes); err != nil {
		return nil, err
	}
	ctx, receivedBytes := source.request.Context(), len(body.getBytes())
	if encoding == compressionGzip && !request.isJSON {
		bodyBytes = logentry.MeasureGzip(body.getBytes())
	}
	if err := s.admission.waitForWindow(ctx, permit, receivedBytes, cmp.Or(bodyBytes, estimateBodyBytes(receivedBytes, encoding))); err != nil {
		return nil, err
	}
	if bodyBytes > 0 && bodyBytes <= s.config.MaxBodyBytes {
		reservedBytes := memory.neededBytes
		if response, err := s.submitGzip(ctx, memory, request, body.getBytes(), bodyBytes); !status.Is(err, protocol.ErrNeedsBody.Code) && !request.needsSplit(err) {
			return response, err
		}
		memory.shrinkTo(reservedBytes)
	}
	if err := s.decompressBody(body, encoding); err != nil {
		return nil, err
	}
	request.body, bodyBytes = body.getBytes(), len(body.getBytes())
	reservedBytes := memory.neededBytes
	if response, err = s.submit(ctx, memory, request); !request.needsSplit(err) {
		return response, err
	}
	memory.shrinkTo(reservedBytes)
	s.admission.finish(permit, bodyBytes, false)
	return s.submitInParts(ctx, memory, request, err)
}

// submit stores the records of request. The response is nil for an empty
// request without an ingest ID.
func (s *Service) submit(ctx context.Context, memory *reservation, request submission) (*protocol.AppendResponse, error) {
	isIDDerived := request.ingestID == "" && request.partID == nil
	if len(request.body) == 0 && isIDDerived {
		return nil, nil
	}
	forwarded := &protocol.AppendRequest{
		Signal:        request.signal,
		CallerHash:    request.hashCaller(),
		IDIsDerived:   isIDDerived,
		PayloadDigest: s.digester.digestPayload(request.signal, request.body),
		Body:          request.body,
		Gzip:          request.gzip,
		Evidence:      request.evidence,

		SendsRejectedRows: subject.TraceMatcherGate.IsOpen(s.config.View.Map().ClusterVersion),
	}
	forwarded.ID = forwarded.PayloadDigest
	if request.partID != nil {
		forwarded.ID = *request.partID
	} else if !isIDDerived {
		forwarded.ID = s.digester.digestIngestID(request.ingestID)
	}
	response, err := s.convertAndAppend(ctx, memory, request, forwarded)
	if !isDefectOfPayload(err) {
		return response, err
	}
	// The ID decides first, whichever node has found the defect: an earlier release may have stored the batch (I1).
	response, lookupErr := s.callPartition(ctx, forwarded, 0, func(id cluster.PartitionID, deadline time.Time) (*protocol.AppendResponse, error) {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		return protocol.Lookup(ctx, s.config.Router, s.config.Transport, &protocol.LookupRequest{Partition: id, ID: forwarded.ID, PayloadDigest: forwarded.PayloadDigest})
	})
	if status.Is(lookupErr, status.NotFound) {
		return nil, err
	} else if lookupErr != nil {
		return nil, convertAppendError(lookupErr, forwarded.IDIsDerived)
	}
	return response, nil
}

// convertAndAppend completes forwarded, which has the digests and the body of request, and returns the answer of its leader.
func (s *Service) convertAndAppend(ctx context.Context, memory *reservation, request submission, forwarded *protocol.AppendRequest) (*protocol.AppendResponse, error) {
	if request.isJSON && len(request.body) > 0 {
		var err error
		if forwarded.Body, err = s.convertJSON(memory, request); err != nil {
			return nil, err
		}
	}
	recordCount := otlp.CountRecords(request.signal, forwarded.Body)
	if recordCount > otlp.MaxRowCount {
		return nil, otlp.ErrTooManyRows
	}
	forwarded.RecordCount, forwarded.ScopeCopyBytes = uint32(recordCount), otlp.MeasureScopeCopies(request.signal, forwarded.Body)
	if !forwarded.CanTravelAsGzip() {
		forwarded.Gzip = nil
	}
	if err := memory.grow(parseExpansionFactor*(len(forwarded.Body)+forwarded.ScopeCopyBytes+request.evidence.ByteCount) + record.RowBytes*(recordCount+len(request.evidence.Rows))); err != nil {
		return nil, err
	}
	return s.appendRequest(ctx, memory, request.permit, forwarded, len(request.body))
}

// convertJSON returns the protobuf form of the body of request. If that is the larger one, it reserves more memory and starts again.
func (s *Service) convertJSON(memory *reservation, request submission) ([]byte, error) {
	const growthFactor = 4
	for reservedBytes, maxBytes := 0, len(request.body); reservedBytes < s.config.MaxBodyBytes; reservedBytes, maxBytes = maxBytes, growthFactor*maxBytes {
		maxBytes = min(maxBytes, s.config.MaxBodyBytes)
		if err := memory.grow(jsonExpansionFactor * (maxBytes - reservedBytes)); err != nil {
			return nil, err
		}
		if body, err := otlp.ConvertJSONWithin(request.signal, request.body, maxBytes); !errors.Is(err, otlp.ErrOutputLimit) {
			return body, err
		}
	}
	return nil, s.newTooLargeError("converted to protobuf, the body")
}

// appendRequest returns the answer of the leader to forwarded, whose sender's body has bodyBytes.
func (s *Service) appendRequest(ctx context.Context, memory *reservation, permit *admissionPermit, forwarded *protocol.AppendRequest, bodyBytes int) (*protocol.AppendResponse, error) {
	startedAt := time.Now()
	forwarded.HoldObserver = permit
	response, err := s.callPartition(ctx, forwarded, bodyBytes+forwarded.ScopeCopyBytes+forwarded.Evidence.ByteCount, func(id cluster.PartitionID, deadline time.Time) (*protocol.AppendResponse, error) {
		forwarded.Partition = id
		return s.forwarder.Append(ctx, forwarded, deadline)
	})
	if err != nil {
		return nil, addRetryDelay(convertAppendError(err, forwarded.IDIsDerived), err, time.Since(startedAt))
	}
	if forwarded.Binding != nil {
		response.RecordPhase(s.phases, "divert", 0, startedAt)
	}
	if response.PartialLossCount > 0 {
		if err := s.restoreBatch(ctx, memory, permit, forwarded, response, bodyBytes); err != nil {
			return nil, err
		}
	}
	s.metrics.recordResponse(forwarded.Signal, bodyBytes, response)
	return response, nil
}

// callPartition runs call for the partition that holds the slot of forwarded.ID. If that responds with a binding,
// it makes forwarded follow that, and runs call again. Its timeout grows with sizeBytes.
func (s *Service) callPartition(ctx context.Context, forwarded *protocol.AppendRequest, sizeBytes int,
	call func(id cluster.PartitionID, deadline time.Time) (*protocol.AppendResponse, error),
) (response *protocol.AppendResponse, err error) {
	deadline := time.Now().Add(appendTimeout + time.Duration(sizeBytes/appendBytesPerSecond)*time.Second)
	for {
		id, isPlaced := s.config.View.Map().RouteSlot(idempotency.GetSlot(forwarded.ID))
		if !isPlaced {
			return nil, status.Errorf(status.Unavailable, "the cluster has no partitions yet: it is waiting for nodes to join")
		}
		if response, err = call(id, deadline); err == nil && response.Binding != nil {
			forwarded.FollowBinding(response.Binding)
			continue
		}
		if !status.Is(err, status.OutOfRange) || time.Until(deadline) <= rerouteDelay || platform.Sleep(ctx, rerouteDelay) != nil {
			return response, err
		}
	}
}

func isTransient(err error) bool {
	return status.FromError(err).Code.HTTPStatus() == http.StatusServiceUnavailable
}

func isDefectOfPayload(err error) bool {
	return status.Is(err, status.InvalidArgument) || status.Is(err, status.TooLarge)
}

// convertAppendError lets through only the codes that blame the request.
func convertAppendError(err error, isIDDerived bool) error {
	switch converted := status.FromError(err); {
	case isDefectOfPayload(converted) || converted.Code == protocol.ErrNeedsBody.Code:
		return converted
	case converted.Code == status.Conflict && isIDDerived:
		return errPayloadIDConflict
	case converted.Code == status.Conflict:
		return status.Errorf(status.Conflict, "this Idempotency-Key was already used for another payload, so nothing was stored. "+
			"Each batch needs its own key: if the key is in the static header configuration of an exporter, remove it there; "+
			"without a key, retries are recognized by their payload")
	default:
		return status.Errorf(status.Unavailable, "%s", converted.Message)
	}
}

func (s *Service) newTooLargeError(description string) error {
	return status.Errorf(status.TooLarge, "%s exceeds the limit of %d bytes: send smaller batches", description, s.config.MaxBodyBytes)
}

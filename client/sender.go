package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/protobuf/encoding/protowire"
)

// Signal is an OTLP signal.
type Signal string

// The signals.
const (
	SignalTraces  Signal = "traces"
	SignalLogs    Signal = "logs"
	SignalMetrics Signal = "metrics"
)

const (
	positionHeader        = "Tombline-Position"
	rejectedHeader        = "Tombline-Rejected"
	replayedHeader        = "Idempotent-Replayed"
	protobufContentType   = "application/x-protobuf"
	defaultAttemptTimeout = 10 * time.Second
	maxIngestIDBytes      = 255
)

// Batch is one OTLP request with its ingest ID.
type Batch struct {
	// ID is the Idempotency-Key: at most 255 printable ASCII characters without
	// spaces. If it is empty, Sender.Send and Buffer.Append choose a random one.
	ID     string
	Signal Signal
	// Body is a protobuf Export*ServiceRequest, not compressed.
	Body []byte
}

// prepare validates b and gives it an ID if it has none.
func (b *Batch) prepare() error {
	if _, ok := grpcMethods[b.Signal]; !ok {
		return fmt.Errorf("signal %q is invalid: expected traces, logs or metrics", b.Signal)
	}
	if len(b.ID) > maxIngestIDBytes || strings.ContainsFunc(b.ID, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return fmt.Errorf("ingest ID is invalid: expected at most %d printable ASCII characters without spaces", maxIngestIDBytes)
	}
	if b.ID == "" {
		b.ID = rand.Text()
	}
	return nil
}

// Ack is the answer to a batch that the cluster has made durable.
type Ack struct {
	// Position is "PARTITION:OFFSET".
	Position string
	// Replayed reports that the cluster had the batch already and repeated its first answer.
	Replayed bool
	// RejectedCount records were erased, malformed or of a dropped service. Message names the cause.
	RejectedCount int64
	Message       string
	// AttemptCount is the number of requests that Send made. It is set on error too.
	AttemptCount int
}

// IsRejected reports whether err is a node's refusal of the batch itself (HTTP 400, 409 or 413),
// so that no later attempt can succeed. The same status from a proxy does not count.
func IsRejected(err error) bool {
	apiError, ok := errors.AsType[*APIError](err)
	return ok && !apiError.isFromIntermediary &&
		slices.Contains([]int{http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge}, apiError.StatusCode)
}

// attributeRejection returns apiError, the error of an ingest request. If that resembles a rejection
// but rejectionCode, the value of rejectedHeader, is empty, it marks it as not from a node.
func attributeRejection(apiError *APIError, rejectionCode string) *APIError {
	if rejectionCode == "" && IsRejected(apiError) {
		apiError.isFromIntermediary = true
		apiError.Message += "; no node has examined the batch: check the address and the limits of any proxy"
	}
	return apiError
}

// SenderConfig configures a Sender.
type SenderConfig struct {
	// URLs are the base URLs of any nodes. The default is DefaultURL.
	URLs []string
	// GRPCAddresses, if not empty, selects OTLP/gRPC to these HOST:PORT addresses.
	// URLs then serve only routing. TLS is used if the first of URLs is https.
	GRPCAddresses []string
	// Token, CAFile and HTTPClient are as in Config.
	Token      string
	CAFile     string
	HTTPClient *http.Client
	// Gzip sends fewer bytes. It is off because it costs CPU on both ends (journal/decisions/ingest-cpu.md).
	// Turn it on over a slow or metered link.
	Gzip bool
	// OmitIngestID sends no ingest ID, like a stock exporter. A retry is then recognized by its
	// payload, and DirectRouting does not find the leader. It is off because two equal batches are
	// then stored as one (journal/decisions/payload-digest.md). Turn it on to measure what stock exporters cost.
	OmitIngestID bool
	// DirectRouting sends each batch to the leader of its partition instead of the configured
	// nodes in turn, which saves the cluster one hop (journal/decisions/ingest-cpu.md). It is off because a
	// load balancer hides the nodes. Turn it on if each is reachable at its advertised address.
	DirectRouting bool
	// ReconnectAnywhere replaces a closed gRPC connection with one to a random one of GRPCAddresses, as a TCP load
	// balancer does, so a busy node can shed this sender (journal/decisions/shedding-connections.md). It is off because
	// the nodes then get unequal shares of one sender. Turn it on if many senders use machines of unequal speed.
	ReconnectAnywhere bool
	// Paths replaces the OTLP/HTTP path of a signal.
	Paths map[Signal]string
	// Headers are added to each ingest request, as metadata with gRPC. They
	// cannot replace the ingest ID, the content type or the encoding of a batch.
	Headers map[string]string
	// AttemptTimeout bounds one request. The default is 10 s. While requests are slow
	// or time out, a batch gets up to one more second for each KiB.
	AttemptTimeout time.Duration
	Backoff        Backoff
}

// Sender delivers batches. It is safe for concurrent use.
type Sender struct {
	config SenderConfig
	client *Client
	router *router
	// grpc is nil with OTLP/HTTP.
	grpc    *grpcExporter
	timeout attemptTimeout
}

// NewSender returns a Sender for config. It opens no connection.
func NewSender(config SenderConfig) (*Sender, error) {
	if len(config.URLs) == 0 {
		config.URLs = []string{DefaultURL}
	}
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, defaultAttemptTimeout)
	sender := &Sender{config: config, timeout: attemptTimeout{base: config.AttemptTimeout}}
	if config.ReconnectAnywhere && (len(config.GRPCAddresses) == 0 || config.DirectRouting) {
		return nil, errors.New("ReconnectAnywhere needs GRPCAddresses and excludes DirectRouting")
	}
	var err error
	if sender.client, err = New(Config{URL: config.URLs[0], Token: config.Token, CAFile: config.CAFile, HTTPClient: config.HTTPClient}); err != nil {
		return nil, err
	}
	if len(config.GRPCAddresses) > 0 {
		if sender.grpc, err = newGRPCExporter(config, sender.client.usesTLS()); err != nil {
			return nil, err
		}
	}
	if sender.router, err = newRouter(config, sender.client); err != nil {
		return nil, err
	}
	return sender, nil
}

// Close releases the connections. No call of Send may be in progress.
func (s *Sender) Close() error {
	s.router.close()
	if s.config.HTTPClient == nil {
		s.client.httpClient.CloseIdleConnections()
	}
	if s.grpc != nil {
		return s.grpc.close()
	}
	return nil
}

// Send delivers batch. It retries transient faults under the same ingest ID, on
// other nodes, until ctx ends. After an error the batch may be stored or not;
// sending it again with the same ID is safe. The caller must not modify
// batch.Body afterwards, because an abandoned attempt may still read it.
func (s *Sender) Send(ctx context.Context, batch Batch) (Ack, error) {
	if batch.ID == "" {
		batch.ID = s.NewIngestID()
	}
	if err := batch.prepare(); err != nil {
		return Ack{}, err
	}
	if s.config.Gzip && s.grpc == nil {
		var compressed bytes.Buffer
		compressed.Grow(len(batch.Body) / 2)
		if err := compressGzip(&compressed, batch.Body); err != nil {
			return Ack{}, err
		}
		batch.Body = compressed.Bytes()
	}
	var ack Ack
	var target *endpoint
	var untrusted []*endpoint
	attemptCount, hasTimedOut := 0, false
	var ticket gateTicket
	if partition := s.router.findPartition(batch.ID); partition != nil {
		ticket.gate = &partition.gate
		defer partition.latency.beginBatch()()
	}
	defer ticket.release()
	err := s.config.Backoff.Retry(ctx, func() (err error) {
		if err := ticket.wait(ctx); err != nil {
			return err
		}
		attemptCount++
		target = s.router.pickEndpoint(batch.ID, target)
		startedAt, timeout := time.Now(), s.timeout.get(len(batch.Body))
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if s.grpc != nil {
			ack, err = s.grpc.export(attemptContext, target.address, batch, s.config.OmitIngestID)
		} else {
			ack, err = s.exportHTTP(attemptContext, target.address, batch, hasTimedOut)
		}
		duration := time.Since(startedAt)
		if hasTimedOut = err != nil && duration >= timeout; hasTimedOut || err == nil {
			s.timeout.recordAttempt(len(batch.Body), duration)
		}
		if ctx.Err() == nil {
			s.router.reportResult(target, err)
			ticket.reportResult(err)
		}
		if isCertificateError(err) {
			if untrusted = append(untrusted, target); s.router.hasOtherEndpoint(untrusted) {
				return errors.New(err.Error()) // Without its type the error is transient, so another node gets the batch.
			}
		}
		return err
	})
	ack.AttemptCount = attemptCount
	return ack, err
}

// Deliver is Send for Buffer.Drain. It succeeds only if a node has stored the batch,
// whereas Send accepts the success of any OTLP server.
func (s *Sender) Deliver(ctx context.Context, batch Batch) error {
	ack, err := s.Send(ctx, batch)
	// An empty request without an ID has no position.
	if err == nil && ack.Position == "" && (len(batch.Body) > 0 || !s.config.OmitIngestID) {
		return &APIError{StatusCode: http.StatusOK, Message: "the response has no " + positionHeader + " header: it is not from a node, or a proxy has removed the header"}
	}
	return err
}

// RefreshRouting reads the partition leaders now. Send also refreshes them, in
// the background.
func (s *Sender) RefreshRouting(ctx context.Context) error { return s.router.refresh(ctx) }

// exportHTTP makes one attempt. If isLastOnConnection, later ones use another connection:
// HTTP/2 keeps one whose requests time out.
func (s *Sender) exportHTTP(ctx context.Context, baseURL string, batch Batch, isLastOnConnection bool) (Ack, error) {
	path := cmp.Or(s.config.Paths[batch.Signal], "/v1/"+string(batch.Signal))
	request, err := s.client.withBaseURL(baseURL).NewRequest(ctx, http.MethodPost, path, bytes.NewReader(batch.Body))
	if err != nil {
		return Ack{}, err
	}
	// net/http silently resends a request that has an Idempotency-Key and a
	// GetBody. Without GetBody, Ack.AttemptCount bounds the number of arrivals.
	request.GetBody, request.Close = nil, isLastOnConnection
	for name, value := range s.config.Headers {
		request.Header.Set(name, value)
	}
	request.Header.Del("Content-Encoding")
	request.Header.Set("Content-Type", protobufContentType)
	if request.Header.Set(idempotencyKeyHeader, batch.ID); s.config.OmitIngestID {
		request.Header.Del(idempotencyKeyHeader)
	}
	if s.config.Gzip {
		request.Header.Set("Content-Encoding", "gzip")
	}
	response, err := s.client.httpClient.Do(request)
	if err != nil {
		return Ack{}, err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return Ack{}, attributeRejection(readAPIError(response), response.Header.Get(rejectedHeader))
	}
	if strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
		return Ack{}, &APIError{StatusCode: response.StatusCode, Message: "the answer is a web page, such as that of a captive portal, expected an OTLP response"}
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if err != nil {
		return Ack{}, fmt.Errorf("read the answer of %s: %w", baseURL, err)
	}
	return newAck(response.Header.Get(positionHeader), response.Header.Get(replayedHeader), body), nil
}

// newAck decodes the headers and the protobuf Export*ServiceResponse of an answer.
func newAck(position, replayed string, body []byte) Ack {
	partialSuccess, _ := findProtobufField(body, 1)
	_, rejectedCount := findProtobufField(partialSuccess, 1)
	message, _ := findProtobufField(partialSuccess, 2)
	return Ack{Position: position, Replayed: replayed == "true", RejectedCount: int64(rejectedCount), Message: string(message)}
}

// findProtobufField returns the first field of message with number, as bytes or
// as a varint. Both results are zero if it is absent or message is malformed.
func findProtobufField(message []byte, number protowire.Number) (content []byte, varint uint64) {
	for len(message) > 0 {
		fieldNumber, wireType, length := protowire.ConsumeField(message)
		if length < 0 {
			break
		}
		if fieldNumber == number {
			_, _, tagLength := protowire.ConsumeTag(message)
			switch wireType {
			case protowire.BytesType:
				content, _ = protowire.ConsumeBytes(message[tagLength:])
			case protowire.VarintType:
				varint, _ = protowire.ConsumeVarint(message[tagLength:])
			}
			break
		}
		message = message[length:]
	}
	return content, varint
}

var gzipWriters = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // Only an invalid level is an error.
	return writer
}}

func compressGzip(output io.Writer, data []byte) error {
	writer := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(writer)
	writer.Reset(output)
	_, err := writer.Write(data)
	return errors.Join(err, writer.Close())
}

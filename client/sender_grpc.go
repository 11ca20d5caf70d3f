package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

var grpcMethods = map[Signal]string{
	SignalTraces:  "/opentelemetry.proto.collector.trace.v1.TraceService/Export",
	SignalLogs:    "/opentelemetry.proto.collector.logs.v1.LogsService/Export",
	SignalMetrics: "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export",
}

// httpStatusByGRPCCode follows the retry rules of OTLP. Any other code is 500.
var httpStatusByGRPCCode = map[codes.Code]int{
	codes.InvalidArgument:   http.StatusBadRequest,
	codes.Unauthenticated:   http.StatusUnauthorized,
	codes.PermissionDenied:  http.StatusForbidden,
	codes.Unimplemented:     http.StatusNotFound,
	codes.AlreadyExists:     http.StatusConflict,
	codes.ResourceExhausted: http.StatusRequestEntityTooLarge,
	codes.Unavailable:       http.StatusServiceUnavailable,
	codes.Canceled:          http.StatusServiceUnavailable,
	codes.Aborted:           http.StatusServiceUnavailable,
	codes.OutOfRange:        http.StatusServiceUnavailable,
	codes.DataLoss:          http.StatusServiceUnavailable,
	codes.DeadlineExceeded:  http.StatusGatewayTimeout,
}

// grpcExporter keeps one connection to each address.
type grpcExporter struct {
	dialOptions []grpc.DialOption
	credentials credentials.TransportCredentials
	metadata    metadata.MD
	// reconnectAddresses is nil without SenderConfig.ReconnectAnywhere.
	reconnectAddresses []string

	mutex       sync.Mutex
	connections map[string]*grpcConnection
	// targets has the address that replaces a configured one.
	targets map[string]string
}

// grpcConnection is closed by its last call once it has left grpcExporter.connections.
type grpcConnection struct {
	*grpc.ClientConn
	callCount int
	// isUsed is set once a call has ended. A connection that is not ready has then been closed or has failed.
	isUsed     bool
	handshakes *handshakeRecorder
}

// handshakeRecorder keeps the certificate error of the last handshake, which gRPC reports only as UNAVAILABLE.
type handshakeRecorder struct {
	credentials.TransportCredentials
	certificateError atomic.Pointer[tls.CertificateVerificationError]
}

func (r *handshakeRecorder) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, authInfo, err := r.TransportCredentials.ClientHandshake(ctx, authority, socket)
	certificateError, _ := errors.AsType[*tls.CertificateVerificationError](err)
	r.certificateError.Store(certificateError)
	return secured, authInfo, err
}

func newGRPCExporter(config SenderConfig, usesTLS bool) (*grpcExporter, error) {
	transportCredentials := insecure.NewCredentials()
	if usesTLS {
		tlsConfig, err := LoadTLSConfig(config.CAFile)
		if err != nil {
			return nil, err
		}
		transportCredentials = credentials.NewTLS(tlsConfig)
	}
	reconnectBackoff := backoff.DefaultConfig
	reconnectBackoff.MaxDelay = endpointCooldown
	exporter := &grpcExporter{
		credentials: transportCredentials,
		metadata:    metadata.New(config.Headers),
		connections: map[string]*grpcConnection{},
		dialOptions: []grpc.DialOption{
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnectBackoff, MinConnectTimeout: config.AttemptTimeout}),
			grpc.WithDefaultCallOptions(grpc.ForceCodec(rawCodec{})),
		},
	}
	if config.ReconnectAnywhere {
		exporter.reconnectAddresses, exporter.targets = config.GRPCAddresses, map[string]string{}
	}
	exporter.metadata.Delete(idempotencyKeyHeader)
	if config.Token != "" {
		exporter.metadata.Set("authorization", "Bearer "+config.Token)
	}
	if config.Gzip {
		//nolint:staticcheck // The replacement is a global registry, which a library must not modify.
		exporter.dialOptions = append(exporter.dialOptions, grpc.WithCompressor(gzipCompressor{}), grpc.WithDecompressor(grpc.NewGZIPDecompressor()))
	}
	return exporter, nil
}

// acquireConnection returns the connection to address. The caller must release it.
func (e *grpcExporter) acquireConnection(address string) (*grpcConnection, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if connection := e.connections[address]; connection != nil {
		if e.reconnectAddresses == nil || !connection.isUsed || connection.GetState() == connectivity.Ready {
			connection.callCount++
			return connection, nil
		}
		if e.retireConnectionLocked(address); connection.callCount == 0 {
			_ = connection.Close() // It fails only for a closed connection.
		}
	}
	handshakes := &handshakeRecorder{TransportCredentials: e.credentials}
	connection, err := grpc.NewClient("passthrough:///"+cmp.Or(e.targets[address], address), append(slices.Clip(e.dialOptions), grpc.WithTransportCredentials(handshakes))...)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	e.connections[address] = &grpcConnection{ClientConn: connection, callCount: 1, handshakes: handshakes}
	return e.connections[address], nil
}

// releaseConnection ends a call. After a timeout later calls get a new connection, which a load balancer may give another node.
func (e *grpcExporter) releaseConnection(address string, connection *grpcConnection, hasTimedOut bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if hasTimedOut && e.connections[address] == connection {
		e.retireConnectionLocked(address)
	}
	connection.isUsed = true
	if connection.callCount--; connection.callCount == 0 && e.connections[address] != connection {
		_ = connection.Close() // It fails only for a closed connection.
	}
}

func (e *grpcExporter) retireConnectionLocked(address string) {
	if delete(e.connections, address); e.reconnectAddresses != nil {
		e.targets[address] = e.reconnectAddresses[rand.IntN(len(e.reconnectAddresses))]
	}
}

func (e *grpcExporter) close() (err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, connection := range e.connections {
		err = errors.Join(err, connection.Close())
	}
	clear(e.connections)
	return err
}

func (e *grpcExporter) export(ctx context.Context, address string, batch Batch, omitsID bool) (Ack, error) {
	connection, err := e.acquireConnection(address)
	if err != nil {
		return Ack{}, err
	}
	if ctx = metadata.NewOutgoingContext(ctx, e.metadata); !omitsID {
		ctx = metadata.AppendToOutgoingContext(ctx, idempotencyKeyHeader, batch.ID)
	}
	var body []byte
	var header, trailer metadata.MD
	err = connection.Invoke(ctx, grpcMethods[batch.Signal], &batch.Body, &body, grpc.Header(&header), grpc.Trailer(&trailer))
	if e.releaseConnection(address, connection, status.Code(err) == codes.DeadlineExceeded); err != nil {
		if certificateError := connection.handshakes.certificateError.Load(); certificateError != nil {
			return Ack{}, fmt.Errorf("connect to %s: %w", address, certificateError)
		}
		return Ack{}, attributeRejection(convertGRPCError(err), strings.Join(trailer.Get(rejectedHeader), ""))
	}
	return newAck(strings.Join(header.Get(positionHeader), ""), strings.Join(header.Get(replayedHeader), ""), body), nil
}

func convertGRPCError(err error) *APIError {
	grpcStatus := status.Convert(err)
	apiError := &APIError{StatusCode: http.StatusInternalServerError, Message: grpcStatus.Message()}
	if httpStatus, ok := httpStatusByGRPCCode[grpcStatus.Code()]; ok {
		apiError.StatusCode = httpStatus
	}
	for _, detail := range grpcStatus.Details() {
		if retryInfo, ok := detail.(*errdetails.RetryInfo); ok {
			apiError.RetryAfter = max(retryInfo.GetRetryDelay().AsDuration(), time.Millisecond)
			if grpcStatus.Code() == codes.ResourceExhausted {
				apiError.StatusCode = http.StatusTooManyRequests
			}
		}
	}
	return apiError
}

// rawCodec passes encoded messages, of type *[]byte, through gRPC.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }

func (rawCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = slices.Clone(data)
	return nil
}

type gzipCompressor struct{}

func (gzipCompressor) Type() string { return "gzip" }

func (gzipCompressor) Do(output io.Writer, data []byte) error { return compressGzip(output, data) }

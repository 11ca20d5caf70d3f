package ingest

import (
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/unaryhttp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

const (
	grpcContentType = "application/grpc"
	// grpcPrefixBytes precede a message: a compression flag and a big-endian length.
	grpcPrefixBytes = 5
	grpcIdleTimeout = 5 * time.Minute
)

var grpcAcceptedEncodings = strings.ReplaceAll(acceptedEncodings, " ", "")

// errCompressionFlag has the gRPC code INTERNAL, as the protocol requires.
var errCompressionFlag = status.Errorf(status.InvalidArgument, "the compression flag of the message does not agree with grpc-encoding")

var errCallEnded = status.Errorf(status.Unavailable, "the call has ended before its message was read")

var errTooManyCalls = status.Errorf(status.Unavailable, "the node is running its limit of gRPC calls: retry")

var signalByGRPCPath = map[string]record.Signal{
	"/opentelemetry.proto.collector.trace.v1.TraceService/Export":     record.Traces,
	"/opentelemetry.proto.collector.logs.v1.LogsService/Export":       record.Logs,
	"/opentelemetry.proto.collector.metrics.v1.MetricsService/Export": record.Metrics,
}

// NewGRPCServer returns an OTLP/gRPC server that checks tokens as mux does. It serves TLS with
// tlsConfig, or plaintext if that is nil. It speaks the unary gRPC protocol itself, so that
// it sees the length of a message before it allocates for it: see journal/decisions/ingest-admission.md.
func (s *Service) NewGRPCServer(mux *api.Mux, tlsConfig *tls.Config) *unaryhttp.Server {
	if tlsConfig = tlsConfig.Clone(); tlsConfig != nil {
		tlsConfig.NextProtos = []string{"h2"}
	}
	overloadHeader := http.Header{"Content-Type": {grpcContentType}}
	setGRPCError(overloadHeader, new(http.Request), errTooManyCalls)
	return &unaryhttp.Server{
		Handler:   http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.serveGRPC(w, r, mux) }),
		TLSConfig: tlsConfig, IOTimeout: readTimeout, IdleTimeout: grpcIdleTimeout, OverloadHeader: overloadHeader, Logger: s.logger,
	}
}

func (s *Service) serveGRPC(w http.ResponseWriter, r *http.Request, mux *api.Mux) {
	if mediaType := getMediaType(r); r.Method != http.MethodPost || (mediaType != grpcContentType && mediaType != grpcContentType+"+proto") {
		api.WriteError(w, r, status.Errorf(status.UnsupportedMediaType, "this port serves OTLP/gRPC: send OTLP/HTTP to the HTTP port"))
		return
	}
	header := w.Header()
	header["Content-Type"] = []string{grpcContentType}
	if r.Header["Grpc-Encoding"] != nil {
		header["Grpc-Accept-Encoding"] = []string{grpcAcceptedEncodings}
	}
	start := time.Now()
	var err error
	if signal, isExport := signalByGRPCPath[r.URL.Path]; isExport {
		err = s.serveGRPCExport(w, r, mux, signal, start)
	} else {
		err = serveGRPCProbe(w, r, mux.CheckReady())
	}
	if err == nil {
		return
	}
	if setGRPCError(header, r, err); api.ConvertError(err).Code == status.Unavailable {
		mux.CloseFailingConnection(header, start)
	}
}

func (s *Service) serveGRPCExport(w http.ResponseWriter, r *http.Request, mux *api.Mux, signal record.Signal, start time.Time) error {
	caller, err := mux.Authorize(r.Header.Get("Authorization"), api.ScopeIngest)
	if err == nil {
		err = mux.CheckTenant(r.Header, api.ScopeIngest)
	}
	if err != nil {
		return err
	}
	source := newRequestBody(w, r, start)
	response, err := s.receiveGRPC(source, caller, signal)
	s.countForToken(caller, source, response, err)
	s.metrics.recordRequest(signal, protocolGRPC, start, response, err)
	s.shedder.closeConnectionIfDue(w.Header())
	if err != nil {
		setRejectionHeader(w.Header(), err)
		return err
	}
	setResultHeaders(w.Header(), response)
	writeGRPCMessage(w, appendProtobufResponse(make([]byte, grpcPrefixBytes), response))
	return nil
}

// writeGRPCMessage sends a success. It sets the first grpcPrefixBytes of message, which must be zero.
func writeGRPCMessage(w http.ResponseWriter, message []byte) {
	w.Header()[http.TrailerPrefix+"Grpc-Status"] = []string{"0"}
	binary.BigEndian.PutUint32(message[1:], uint32(len(message)-grpcPrefixBytes))
	_, _ = w.Write(message) // A sender that misses the response retries.
}

func (s *Service) receiveGRPC(source *requestBody, caller string, signal record.Signal) (*protocol.AppendResponse, error) {
	if source.request.Context().Err() != nil {
		return nil, errCallEnded
	}
	header := source.request.Header
	encoding, err := parseCompression(header.Get("Grpc-Encoding"))
	if err != nil {
		return nil, err
	}
	var prefix [grpcPrefixBytes]byte
	switch _, err := io.ReadFull(source, prefix[:]); {
	case err != nil && errors.Is(source.err, io.EOF):
		return nil, status.Errorf(status.InvalidArgument, "the request has no message")
	case err != nil:
		return nil, status.Errorf(status.Unavailable, "read the message: %v", err)
	case prefix[0] == 0:
		encoding = compressionNone
	case prefix[0] != 1 || encoding == compressionNone:
		return nil, errCompressionFlag
	}
	length := int64(binary.BigEndian.Uint32(prefix[1:]))
	return s.receive(source, length, encoding, submission{caller: caller, signal: signal, ingestID: header.Get(ingestIDHeader)})
}

// setGRPCError makes header a trailers-only response to r.
func setGRPCError(header http.Header, r *http.Request, err error) {
	failure := api.ConvertError(err)
	code := getGRPCCode(failure.Code)
	if errors.Is(err, errCompressionFlag) {
		code = codes.Internal
	} else if errors.Is(err, errUnknownService) {
		code = codes.NotFound
	}
	header.Set("Grpc-Status", strconv.Itoa(int(code)))
	header.Set("Grpc-Message", escapeGRPCMessage(failure.Message))
	header.Set("Grpc-Status-Details-Bin", base64.RawStdEncoding.EncodeToString(encodeProtobufStatus(code, failure.Message, getRetrySeconds(r, err))))
}

// escapeGRPCMessage percent-encodes what a header value cannot hold.
func escapeGRPCMessage(message string) string {
	var escaped strings.Builder
	for _, character := range []byte(message) {
		if character < ' ' || character > '~' || character == '%' {
			fmt.Fprintf(&escaped, "%%%02X", character)
		} else {
			escaped.WriteByte(character)
		}
	}
	return escaped.String()
}

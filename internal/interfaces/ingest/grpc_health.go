package ingest

import (
	"encoding/binary"
	"io"
	"net/http"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/wire"
)

const (
	grpcHealthCheckPath = "/grpc.health.v1.Health/Check"
	// maxHealthRequestBytes bounds a HealthCheckRequest, which holds the name of a service.
	maxHealthRequestBytes = 1 << 10
	// The values of HealthCheckResponse.ServingStatus.
	healthServing, healthNotServing = 1, 2
)

// errUnknownService has the gRPC code NOT_FOUND, as the health checking protocol requires.
var errUnknownService = status.Errorf(status.NotFound, "the service is unknown, expected the empty name or an OTLP service")

// serveGRPCProbe responds to a call of any method other than Export, without a token. readinessErr is nil if the node is ready.
// A load balancer that probes an unknown method expects UNIMPLEMENTED, so a node that is not ready returns UNAVAILABLE.
func serveGRPCProbe(w http.ResponseWriter, r *http.Request, readinessErr error) error {
	switch {
	case r.URL.Path == grpcHealthCheckPath:
	case readinessErr != nil:
		return readinessErr
	default:
		return status.Errorf(status.NotFound, "this port serves only the Export methods of OTLP traces, logs and metrics, and grpc.health.v1.Health/Check")
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(readTimeout)) // The server supports it.
	request, err := io.ReadAll(io.LimitReader(r.Body, maxHealthRequestBytes))
	if err != nil || len(request) < grpcPrefixBytes || request[0] != 0 || int(binary.BigEndian.Uint32(request[1:])) != len(request)-grpcPrefixBytes {
		return status.Errorf(status.InvalidArgument, "expected one uncompressed HealthCheckRequest of less than %d bytes", maxHealthRequestBytes)
	}
	service := string(wire.FindPayload(request[grpcPrefixBytes:], 1))
	if _, isKnown := signalByGRPCPath["/"+service+"/Export"]; !isKnown && service != "" {
		return errUnknownService
	}
	servingStatus := uint64(healthServing)
	if readinessErr != nil {
		servingStatus = healthNotServing
	}
	writeGRPCMessage(w, wire.AppendScalar(make([]byte, grpcPrefixBytes), 1, wire.Varint, servingStatus))
	return nil
}

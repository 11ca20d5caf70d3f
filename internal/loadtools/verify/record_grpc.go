package verify

import (
	"context"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

var grpcMethods = map[string]string{
	signalTraces:  "/opentelemetry.proto.collector.trace.v1.TraceService/Export",
	signalLogs:    "/opentelemetry.proto.collector.logs.v1.LogsService/Export",
	signalMetrics: "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export",
}

// convertGRPCCode returns the Operation.Status of code. A failed connection also
// has the code Unavailable.
func convertGRPCCode(code codes.Code) int {
	switch code {
	case codes.OK:
		return http.StatusOK
	case codes.AlreadyExists:
		return http.StatusConflict
	case codes.Unavailable:
		return http.StatusServiceUnavailable
	case codes.Canceled, codes.DeadlineExceeded:
		return 0
	default:
		return http.StatusInternalServerError
	}
}

// callGRPC is like call, for the protobuf payload of batch.
func (r *Recorder) callGRPC(ctx context.Context, operation *Operation, batch Batch, payload []byte) (http.Header, []byte) {
	ctx, cancel := context.WithTimeout(ctx, r.config.RequestTimeout)
	defer cancel()
	if batch.IngestID != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "idempotency-key", batch.IngestID)
	}
	if r.config.Token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+r.config.Token)
	}
	// As unknown fields, both messages keep the bytes that they have over HTTP.
	var input, output emptypb.Empty
	input.ProtoReflect().SetUnknown(payload)
	var answerMetadata metadata.MD
	connection := r.config.GRPCConnections[r.drawInt(len(r.config.GRPCConnections))]
	operation.Node, operation.IsGRPC, operation.Start = connection.Target(), true, r.readClock()
	err := connection.Invoke(ctx, grpcMethods[batch.Signal], &input, &output, grpc.Header(&answerMetadata))
	operation.End, operation.Status = r.readClock(), convertGRPCCode(status.Code(err))
	if err != nil {
		operation.Error = err.Error()
		r.checkEcho(operation, []byte(operation.Error))
	}
	header, body := http.Header{}, output.ProtoReflect().GetUnknown()
	for key, values := range answerMetadata {
		header[http.CanonicalHeaderKey(key)] = values
	}
	r.checkEcho(operation, body)
	return header, body
}

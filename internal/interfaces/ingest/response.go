package ingest

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/traffic"
)

// setResultHeaders sets the headers, or gRPC metadata, of a success.
func setResultHeaders(header http.Header, response *protocol.AppendResponse) {
	if response == nil {
		return
	}
	position := strconv.AppendUint(make([]byte, 0, 32), uint64(response.Partition), 10)
	header["Tombline-Position"] = []string{string(strconv.AppendUint(append(position, ':'), uint64(response.Offset), 10))}
	if response.Replayed {
		header["Idempotent-Replayed"] = []string{"true"}
	}
}

// setRejectionHeader marks an error that the batch itself has caused. By it a sender
// tells the refusal of a node from the same status of a proxy, and may delete the batch.
func setRejectionHeader(header http.Header, err error) {
	if code := status.FromError(err).Code; code == status.InvalidArgument || code == status.Conflict || code == status.TooLarge {
		header.Set("Tombline-Rejected", string(code))
	}
}

// describeRejections returns the partial success of response. It depends only on
// what the idempotency record holds, so a replay gets the same bytes.
func describeRejections(response *protocol.AppendResponse) (rejectedCount uint64, message string) {
	if response == nil {
		return 0, ""
	}
	var causes []string
	if response.ErasedCount > 0 {
		causes = append(causes, fmt.Sprintf("%d dropped because they match an erased subject", response.ErasedCount))
	}
	if response.DroppedCount > 0 {
		causes = append(causes, fmt.Sprintf("%d dropped because an operator has stopped the ingest of their service", response.DroppedCount))
	}
	if response.MalformedCount > 0 {
		causes = append(causes, fmt.Sprintf("%d rejected as malformed (%s)", response.MalformedCount, response.MalformedCause))
	}
	if len(causes) == 0 {
		return 0, ""
	}
	return uint64(response.ErasedCount) + uint64(response.DroppedCount) + uint64(response.MalformedCount), "some records were not stored: " + strings.Join(causes, "; ")
}

// appendProtobufResponse appends an Export*ServiceResponse, which is empty after a full success.
func appendProtobufResponse(dst []byte, response *protocol.AppendResponse) []byte {
	rejectedCount, message := describeRejections(response)
	if rejectedCount == 0 {
		return dst
	}
	partialSuccess := wire.AppendBytes(wire.AppendScalar(nil, 1, wire.Varint, rejectedCount), 2, message)
	return wire.AppendBytes(dst, 1, partialSuccess)
}

func encodeJSONResponse(signal record.Signal, response *protocol.AppendResponse) []byte {
	rejectedCount, message := describeRejections(response)
	if rejectedCount == 0 {
		return []byte("{}")
	}
	countField := [...]string{record.Traces: "rejectedSpans", record.Logs: "rejectedLogRecords", record.Metrics: "rejectedDataPoints"}[signal]
	return fmt.Appendf(nil, `{"partialSuccess":{"%s":"%d","errorMessage":%s}}`, countField, rejectedCount, quoteJSON(message))
}

func quoteJSON(text string) []byte {
	quoted, _ := json.Marshal(text) // Every string can be encoded.
	return quoted
}

func getGRPCCode(code status.Code) codes.Code {
	switch code {
	case status.InvalidArgument:
		return codes.InvalidArgument
	case status.Unauthenticated:
		return codes.Unauthenticated
	case status.PermissionDenied:
		return codes.PermissionDenied
	case status.Conflict:
		return codes.AlreadyExists
	case status.TooLarge:
		return codes.ResourceExhausted
	case status.UnsupportedMediaType, status.NotFound, status.MethodNotAllowed:
		return codes.Unimplemented
	}
	return codes.Unavailable
}

// stockRetrySeconds is the retry delay of a request without an ingest ID, which no stock exporter sends. Some exporters
// use the delay instead of their backoff, and their five retries must still cover the 10 s of an export.
const stockRetrySeconds = 2

// maxLimitRetrySeconds lets a sender notice soon that the limit of its token is lifted.
const maxLimitRetrySeconds = 30

// An append that has failed after minFailoverWait has already spent a part of stockRetrySeconds, and its partition has a new leader soon.
const minFailoverWait = 800 * time.Millisecond

// retryDelayError is a transient error with its own retry delay.
type retryDelayError struct {
	error
	seconds int
}

func (e retryDelayError) Unwrap() error { return e.error }

// addRetryDelay returns err with the delay that suits cause, the error with which an append has failed after elapsed.
func addRetryDelay(err, cause error, elapsed time.Duration) error {
	switch {
	case status.Is(cause, status.Overloaded):
		return retryDelayError{err, drawQueueRetrySeconds()}
	case isTransient(err) && elapsed >= minFailoverWait:
		return retryDelayError{err, int(api.RetryDelay.Seconds())}
	}
	return err
}

func drawQueueRetrySeconds() int {
	return minQueueRetrySeconds + int(platform.RandomUint64()%(maxQueueRetrySeconds-minQueueRetrySeconds+1))
}

// getRetrySeconds returns the delay that the sender of r should leave after the transient err.
func getRetrySeconds(r *http.Request, err error) int {
	if errors.Is(err, errQueueFull) {
		return drawQueueRetrySeconds()
	}
	if delayed, hasDelay := errors.AsType[retryDelayError](err); hasDelay {
		return delayed.seconds
	}
	seconds := int(api.RetryDelay.Seconds())
	if r.Header.Get(ingestIDHeader) == "" {
		seconds = stockRetrySeconds
	}
	if limited, isLimitError := errors.AsType[*traffic.LimitError](err); isLimitError {
		return min(max(seconds, int(math.Ceil(limited.Delay.Seconds()))), maxLimitRetrySeconds)
	}
	return seconds
}

const retryInfoType = "type.googleapis.com/google.rpc.RetryInfo"

// encodeProtobufStatus returns a google.rpc.Status. Only UNAVAILABLE has a RetryInfo.
func encodeProtobufStatus(code codes.Code, message string, retrySeconds int) []byte {
	encoded := wire.AppendScalar(nil, 1, wire.Varint, uint64(code))
	encoded = wire.AppendBytes(encoded, 2, strings.ToValidUTF8(message, "?"))
	if code == codes.Unavailable {
		retryInfo := wire.AppendBytes(nil, 1, wire.AppendScalar(nil, 1, wire.Varint, uint64(retrySeconds)))
		encoded = wire.AppendBytes(encoded, 3, wire.AppendBytes(wire.AppendBytes(nil, 1, retryInfoType), 2, retryInfo))
	}
	return encoded
}

func encodeJSONStatus(failure *status.Error) []byte {
	return fmt.Appendf(nil, `{"code":%d,"message":%s}`, getGRPCCode(failure.Code), quoteJSON(failure.Message))
}
